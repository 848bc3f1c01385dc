"""Which names are one party's: its full name, and the short ones that stand for it."""

from collections.abc import Iterable, Iterator, Mapping

from enbanc.domain.spelling import plain, term_key
from enbanc.masking.detect.reading import WORD, is_generic
from enbanc.masking.detect.runs import FORMS
from enbanc.masking.match.words import BODIES, Ordinary

_NAMES = ("Party", "Person")
_SAME_FORM = {"limited": "ltd", "incorporated": "inc", "corporation": "corp"}
_LONGEST = 16
"""Words of a name that are compared."""


def with_short_forms(found: Iterable[tuple[str, str]], ordinary: Ordinary) -> dict[str, str]:
    """A short form has none of its own, or Acme Widgets would be taken for a person called Widgets."""
    kinds = dict(found)
    forms = {term: short_forms(term, kind, ordinary) for term, kind in kinds.items()}
    short = {form for term, own in forms.items() for form in own if form != term}
    return {form: kinds[term] for term, own in forms.items() if term not in short for form in own} | kinds


def short_forms(name: str, kind: str, ordinary: Ordinary) -> list[str]:
    """Acme Widgets Ltd is also Acme Widgets and Acme, and Jane Roe is also Jane and Roe."""
    text = plain(name).text.replace("\n", " ")
    form = FORMS.search(text)
    words = list(WORD.finditer(text, 0, form.start() if form else len(text)))
    named = [word[0] for word in words if len(word[0]) > 1 and word[0][0].isupper()]
    telling = [word for word in named if not is_generic(word)]
    # The model often takes a person who is a party to a contract for a firm.
    may_be_person = not form and len(named) in (2, 3) and not any(word.lower() in BODIES for word in named)
    if kind == "Person" or (kind == "Party" and may_be_person and telling == named):
        parts = [word for word in named if word in telling or word == named[-1]]
        return [word for word in parts if len(word) > 2 or not (ordinary(word) or word in ("Jr", "JR", "II"))]
    if kind != "Party" or not telling:
        return []
    ends = {words[-1].end(), *(word.end() for word in words[1:2] if word[0] in named)}
    first = words[0][0]
    alone = first in telling and len(first) > 2 and (not ordinary(first) or (form and len(telling) == 1))
    return [text[:end] for end in sorted(ends) if telling[0] in text[:end]] + [first] * bool(alone)


def full_names(kinds: Mapping[str, str]) -> dict[str, str]:
    """For each of these terms, the fullest that surely means the same. Roe stays Roe beside two Roes."""
    parts = {term: _parts(term) for term, kind in kinds.items() if kind in _NAMES}
    owners: dict[str, set[str]] = {}
    fullest: dict[str, str] = {}
    # The longest go first, so each finds all that it may be short for.
    for term in sorted(parts, key=lambda term: (-len("".join(parts[term][0])), not parts[term][1])):
        words, form = parts[term]
        key = f"{''.join(words)} {form}"
        meant = owners.get(key) or (set() if form else owners.get(key.strip(), set()))
        if len(meant) == 1:
            [fullest[term]] = meant
        elif not meant:
            for each in (key, f"{''.join(words)} ", *_abridged(words, form)):
                owners.setdefault(each, set()).add(term)
        else:
            owners[key] = {term}
    by_key: dict[str, str] = {}
    for term in (*fullest, *kinds):
        by_key.setdefault(term_key(term), fullest.get(term, term))
    return {term: by_key[term_key(by_key[term_key(term)])] for term in kinds}


def _parts(name: str) -> tuple[list[str], str]:
    """Its words and its legal form, in no case."""
    text = plain(name).text.replace("\n", " ")
    at = form.start() if (form := FORMS.search(text)) else len(text)
    words = [term_key(word) for word in WORD.findall(text[:at].replace("&", " and "))]
    return words, "".join(_SAME_FORM.get(word, word) for word in WORD.findall(text[at:].lower()))


def _abridged(words: list[str], form: str) -> Iterator[str]:
    """Its first words, its last words, a person's name without its middle, and its initials."""
    for count in range(1, min(len(words), _LONGEST)):
        yield from ("".join(words[:count]), "".join(words[-count:]), words[0] + words[-1])
    initials = "".join(word[:1] for word in words if word not in ("and", "of"))
    yield from (initials, initials + form[:1])

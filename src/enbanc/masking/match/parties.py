"""Which names are one party's: its full name, and the short ones that stand for it."""

from collections.abc import Callable, Iterable, Iterator
from typing import NamedTuple

from enbanc.domain.spelling import letters, plain, term_key
from enbanc.masking.detect.reading import WORD
from enbanc.masking.detect.runs import FORMS
from enbanc.masking.match.words import BODIES, Ordinary, is_generic

_Offsets = list[tuple[int, int]]
"""Where in its name each short form starts, and its length."""
_NAMES = ("Party", "Person")
_SAME_FORM = {"limited": "ltd", "incorporated": "inc", "corporation": "corp"}
_LONGEST = 16
"""Words of a name that are compared."""


class ShortForms:
    """Works each name's out once. `offsets` has no text, and may be given to a later one as `earlier`."""

    def __init__(self, ordinary: Ordinary, earlier: dict[int, _Offsets] | None = None) -> None:
        self._ordinary, self._earlier = ordinary, earlier or {}
        self.offsets: dict[int, _Offsets] = {}
        self._forms: dict[int, list[str]] = {}

    def of(self, name: str, kind: str) -> list[str]:
        if kind not in _NAMES:
            return []
        if (key := hash((name, kind))) not in self._forms:
            text = plain(name).text.replace("\n", " ")
            if (offsets := self._earlier.get(key)) is None:
                offsets = [(text.index(form), len(form)) for form in _short_forms(text, kind, self._ordinary)]
            self.offsets[key], self._forms[key] = offsets, [text[at : at + length] for at, length in offsets]
        return self._forms[key]

    def added_to(
        self, found: Iterable[tuple[str, str]], others: Iterable[tuple[str, str]] = ()
    ) -> dict[str, str]:
        """The kinds of the terms `found` in a text, in its order, of `others`, and of short forms.

        A short form has none of its own, or Acme Widgets would be taken for a person called Widgets. But a
        term that is found takes nothing from an earlier one, so that more text never uncovers a word.
        A term keeps the kind that it first had, in any case.
        """
        kinds, known = dict[str, str](), dict(others)
        for term, kind in found:
            if term not in kinds:
                kinds |= {each: kinds.get(each, kind) for each in (term, *self.of(term, kind))}
        short = {form for term, kind in known.items() for form in self.of(term, kind) if form != term}
        for term in [term for term in known if term not in short and term not in kinds]:
            kinds |= {form: kinds.get(form, known[term]) for form in self.of(term, known[term])}
        first = {term.casefold(): kind for term, kind in reversed([*known.items(), *kinds.items()])}
        return {term: first[term.casefold()] for term in kinds | known}


def _short_forms(text: str, kind: str, ordinary: Ordinary) -> list[str]:
    """Acme Widgets Ltd is also Acme Widgets and Acme, and Jane Roe is also Jane and Roe."""
    form = FORMS.search(text)
    words = list(WORD.finditer(text, 0, form.start() if form else len(text)))
    named = [word[0] for word in words if len(word[0]) > 1 and word[0][0].isupper()]
    telling = [word for word in named if not is_generic(word)]
    # The model often takes a person who is a party to a contract for a firm.
    may_be_person = not form and len(named) in (2, 3) and not any(word.lower() in BODIES for word in named)
    if kind == "Person" or (kind == "Party" and may_be_person and telling == named):
        parts = [word for word in named if word in telling or word == named[-1]]
        return [word for word in parts if len(word) > 2 or not (ordinary(word) or word in ("Jr", "JR", "II"))]
    if not telling:  # An ampersand makes a name even of generic words, as in Legal & General Ltd.
        return [text[: words[-1].end()]] if form and len(named) > 1 and "&" in text[: words[-1].end()] else []
    ends = {words[-1].end(), *(word.end() for word in words[1:2] if word[0] in named)}
    first = words[0][0]
    alone = first in telling and len(first) > 2 and (not ordinary(first) or (form and len(telling) == 1))
    return [text[:end] for end in sorted(ends) if telling[0] in text[:end]] + [first] * bool(alone)


class Traits(NamedTuple):
    """Digests of what a term is compared by. All but the first are only a name's."""

    spelling: int
    whole: int = 0
    """Of its words and its legal form."""
    words: int = 0
    """Only if it has no legal form, and so may be short for another."""
    shorter: tuple[int, ...] = ()


def traits(term: str, kind: str) -> Traits:
    words, form = _parts(term) if kind in _NAMES else ([], "")
    if not (joined := "".join(words)):
        return Traits(hash(term_key(term)))
    shorter = sorted({f"{joined} ", *_abridged(words, form)}, key=lambda each: (-len(each), each))
    digests = tuple(hash(each) for each in shorter if each)
    return Traits(hash(term_key(term)), hash(f"{joined} {form}"), 0 if form else hash(joined), digests)


class Parties:
    """Tells which earlier term, if any, surely means the same as a new one. Roe stays Roe after two Roes."""

    def __init__(self) -> None:
        self._labels: dict[int, str] = {}
        self._owners: dict[int, set[str]] = {}
        """The labels that each name may be short for."""
        self._fullest: dict[int, str] = {}
        """The label of each party's fullest name so far, if a fuller one may yet come."""

    def label(self, term: Traits, new: Callable[[], str] | str) -> str:
        """That of its party. `new` makes one, or is the label that the term has already."""
        label = new if isinstance(new, str) else self._labels.get(term.spelling)
        names: tuple[int, ...] = ()
        if term.whole and term.spelling not in self._labels:
            if meant := self._owners.get(term.whole) or self._owners.get(term.words):
                label, names = (label or min(meant), ()) if len(meant) == 1 else (label, (term.whole,))
            else:
                names = term.whole, *term.shorter
                if earlier := next(filter(self._fullest.__contains__, names), None):
                    label = label or self._fullest[earlier]
                    del self._fullest[earlier]
        label = label or (new if isinstance(new, str) else new())
        for name in names:
            self._owners.setdefault(name, set()).add(label)
        if len(names) > 1 and term.words:
            self._fullest[term.words] = label
        return self._labels.setdefault(term.spelling, label)


def _parts(name: str) -> tuple[list[str], str]:
    """Its words and its legal form, in no case."""
    text = plain(name).text.replace("\n", " ")
    at = form.start() if (form := FORMS.search(text)) else len(text)
    named = WORD.findall(text[:at].replace("&", " and "))
    words = [letters(word).text for word in named]
    return words, "".join(_SAME_FORM.get(word, word) for word in WORD.findall(text[at:].lower()))


def _abridged(words: list[str], form: str) -> Iterator[str]:
    """Its first words, its last words, a person's name without its middle, and its initials."""
    for count in range(1, min(len(words), _LONGEST)):
        yield from ("".join(words[:count]), "".join(words[-count:]), words[0] + words[-1])
    initials = "".join(word[:1] for word in words if word not in ("and", "of"))
    yield from (initials, initials + form[:1])

"""Replaces every occurrence of some terms with placeholders."""

import itertools
import re
from collections import Counter
from collections.abc import Iterable, Iterator, Mapping, Sequence

from enbanc.domain.masks import LABEL, Mask, Terms, fold

_OWN = "Name"
"""The kind of a term that the user named and that was not detected."""
_APOSTROPHES = "'’"

_Span = tuple[int, int, str]
"""Start, end and kind."""


def hide(
    texts: Sequence[str], found: Mapping[str, str], terms: Terms, inherited: Sequence[Mask], public: str = ""
) -> tuple[list[str], tuple[Mask, ...]]:
    """`found` gives each detected term's kind. `public` is other text of the same prompt, left as it is.

    Each spelling has a placeholder of its own, and none is one that the prompt held already. So revealing
    the masked texts gives back `texts` exactly.
    """
    taken = {_label(label) for text in (public, *texts) for label in LABEL.findall(text)}
    placeholders = {
        mask.text: mask.placeholder for mask in inherited if _label(mask.placeholder) not in taken
    }
    kinds = {**found, **{mask.text: kind_of(mask.placeholder) for mask in inherited}}
    kinds |= {term: _OWN for term in terms.hide if term not in kinds}
    spans = [_spans(text, kinds, terms) for text in texts]
    spellings = {text[a:b]: kind for text, own in zip(texts, spans, strict=True) for a, b, kind in own}
    _name(spellings, placeholders, taken)
    masked = []
    for text, own in zip(texts, spans, strict=True):
        parts, at = [], 0
        for start, end, _ in own:
            parts += [text[at:start], placeholders[text[start:end]]]
            at = end
        masked.append("".join([*parts, text[at:]]))
    return masked, tuple(Mask(placeholder, text) for text, placeholder in placeholders.items())


def kind_of(placeholder: str) -> str:
    return _label(placeholder).split()[0]


def _spans(text: str, kinds: Mapping[str, str], terms: Terms) -> list[_Span]:
    folded, released, own = fold(text), set(map(fold, terms.release)), set(map(fold, terms.hide))
    spans = _merged(
        span
        for term, kind in kinds.items()
        if fold(term) not in released and fold(term) in folded
        for span in _merged(_occurrences(text, term, kind, any_case=fold(term) in own))
    )
    return [span for span in spans if fold(text[span[0] : span[1]]) not in released]


def _occurrences(text: str, term: str, kind: str, *, any_case: bool) -> Iterator[_Span]:
    """Whole words only. Without `any_case`, the party Apple does not hide the fruit."""
    words = (re.sub(f"[{_APOSTROPHES}]", f"[{_APOSTROPHES}]", re.escape(word)) for word in term.split())
    pattern = re.compile(r"\s+".join(words), re.IGNORECASE)
    start = 0
    while found := pattern.search(text, start):
        whole = not (_inside_word(text, found.start()) or _inside_word(text, found.end()))
        if whole and (any_case or term.islower() or not found[0].islower()):
            yield *found.span(), kind
        start = found.start() + 1


def _inside_word(text: str, at: int) -> bool:
    """A script without case may have no spaces, and "AcmeCloud" gives Acme away, so both count as breaks."""
    if not 0 < at < len(text):
        return False
    before, after = text[at - 1], text[at]
    if before.isdigit():
        return after.isdigit()
    return (before.isupper() and after.isupper()) or (after.islower() and before.swapcase() != before)


def _merged(spans: Iterable[_Span]) -> list[_Span]:
    """Overlapping spans become one, so that no part of either is left in the clear."""
    merged: list[_Span] = []
    for start, end, kind in sorted(spans, key=lambda span: (span[0], -span[1])):
        if merged and start < merged[-1][1]:
            merged[-1] = (merged[-1][0], max(end, merged[-1][1]), merged[-1][2])
        else:
            merged.append((start, end, kind))
    return merged


def _name(spellings: Mapping[str, str], placeholders: dict[str, str], used: set[str]) -> None:
    """Give each new spelling a placeholder. Acme is [Party 1], ACME [PARTY 1], and a third [Party 1-2]."""
    taken = set(placeholders.values())
    labels = {fold(text): _label(placeholder) for text, placeholder in placeholders.items()}
    used, counts = used | set(map(_label, taken)), Counter[str]()
    for text, kind in spellings.items():
        while fold(text) not in labels:
            counts[kind] += 1
            if (label := f"{kind} {counts[kind]}") not in used:
                labels[fold(text)] = label
    for text in sorted(spellings, key=str.isupper):
        if text not in placeholders:
            label = labels[fold(text)]
            first = [label, label.upper()] if text.isupper() else [label]
            forms = itertools.chain(first, (f"{label}-{number}" for number in itertools.count(2)))
            placeholders[text] = next(f"[{form}]" for form in forms if f"[{form}]" not in taken)
            taken.add(placeholders[text])


def _label(placeholder: str) -> str:
    return placeholder.strip("[]").partition("-")[0].capitalize()

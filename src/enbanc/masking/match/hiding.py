"""Replaces every occurrence of some terms with placeholders."""

import itertools
from collections import Counter
from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from enbanc.domain.masks import LABEL, LONGEST_MASK, MAX_MASKS, Mask, Terms
from enbanc.domain.request import RequestError
from enbanc.domain.spelling import label_key, term_key
from enbanc.masking.detect.sentences import ends_a_sentence
from enbanc.masking.match.matching import Effort, Haystack, Term
from enbanc.masking.match.parties import full_names, short_forms
from enbanc.masking.match.words import Ordinary

OWN = "Name"
"""The kind of a term that the user named and that was not detected."""

_Span = tuple[int, int, str]
"""Start, end and kind."""


class Hidden(NamedTuple):
    texts: list[str]
    masks: tuple[Mask, ...]
    matched: set[str]
    """The user's own terms that hid something."""


def hide(
    texts: Sequence[str],
    found: Mapping[str, str],
    terms: Terms,
    inherited: Sequence[Mask],
    ordinary: Ordinary,
    public: Sequence[int] = (),
    effort: Effort | None = None,
) -> Hidden:
    """`found` gives each detected term's kind. The first `public[n]` characters of text n stay as they are.

    Each spelling has a placeholder of its own, and none is one that the prompt held already. So revealing
    the masked texts gives back `texts` exactly.
    """
    # The models may write the prompt's own label back with a plain space and a capital.
    readings = [*texts, *(label_key(text).title() for text in texts)]
    taken = {_label(label) for text in readings for label in LABEL.findall(text)}
    placeholders = {
        mask.text: mask.placeholder for mask in inherited if _label(mask.placeholder) not in taken
    }
    kinds = {**found, **{mask.text: kind_of(mask.placeholder) for mask in inherited}}
    haystack = Haystack(texts, ordinary, effort or Effort())
    starts = [*public, *[0] * (len(texts) - len(public))]
    spans, matched = _spans(haystack, kinds, terms, starts, ordinary)
    spellings = {text[a:b]: kind for text, own in zip(texts, spans, strict=True) for a, b, kind in own}
    _name(spellings, placeholders, taken)
    # The models may write any placeholder, and one that is not in this prompt must not become a name.
    shown = {_label(placeholders[text]) for text in spellings}
    placeholders = {text: each for text, each in placeholders.items() if _label(each) in shown}
    if len(placeholders) > MAX_MASKS:
        raise RequestError(f"the prompt needs over {MAX_MASKS:,} placeholders", "mask")
    masked = []
    for text, own in zip(texts, spans, strict=True):
        parts, at = [], 0
        for start, end, _ in own:
            stop = text[end - 1] == "." and (text.startswith(".", end) or ends_a_sentence(text, end))
            parts += [text[at:start], placeholders[text[start:end]], "." * stop]
            at = end
        masked.append("".join([*parts, text[at:]]))
    masks = tuple(Mask(label, text, text.endswith(".")) for text, label in placeholders.items())
    return Hidden(masked, masks, matched)


def kind_of(placeholder: str) -> str:
    return _label(placeholder).split()[0]


def _spans(
    haystack: Haystack, kinds: Mapping[str, str], terms: Terms, starts: Sequence[int], ordinary: Ordinary
) -> tuple[list[list[_Span]], set[str]]:
    """What to hide in each text from its start on.

    Inside a released term only amounts are freed, and those of its own short forms that are not masked alone.
    """
    released = set(map(term_key, terms.release))
    matched, detected = set(), {term: term_key(term) for term in kinds}
    freed = [bytearray(len(text)) for text in haystack.texts]
    for term in terms.release:
        for number, start, end in haystack.find(Term(term, own=True), whole=True):
            if term_key(haystack.texts[number][start:end]) in released:
                freed[number][start:end] = b"\1" * (end - start)
    own_forms = {
        term_key(form)
        for term, kind in kinds.items()
        if detected[term] in released
        for form in short_forms(term, kind, ordinary)
    }
    spans: list[list[_Span]] = [[] for _ in starts]
    inside: list[tuple[int, _Span, str]] = []
    for term, kind in kinds.items():
        if detected[term] not in released:
            for number, start, end in haystack.find(Term(term, own=False)):
                if end > starts[number] and 0 in freed[number][start:end]:
                    spans[number].append((start, end, kind))
                elif end > starts[number] and kind != "Amount":
                    inside.append((number, (start, end, kind), detected[term]))
    alone = {text[a:b] for text, own in zip(haystack.texts, spans, strict=True) for a, b, _ in _merged(own)}
    own_forms -= set(map(term_key, alone))
    for number, span, key in inside:
        if key not in own_forms:
            spans[number].append(span)
    kinds = {key: kinds[term] for term, key in detected.items()}
    for term in terms.hide:
        kind = kinds.get(term_key(term), OWN)
        for number, start, end in haystack.find(Term(term, own=True)):
            if end > starts[number]:
                spans[number].append((start, end, kind))
                matched.add(term)
    clipped = [
        [
            (at, min(at + LONGEST_MASK, end), kind)
            for start, end, kind in _merged(own)
            for at in range(max(start, least), end, LONGEST_MASK)
        ]
        for own, least in zip(spans, starts, strict=True)
    ]
    return clipped, matched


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
    """Give each new spelling a placeholder, with one number for each party.

    Acme Ltd is [Party 1], ACME LTD [PARTY 1], and Acme [Party 1-2].
    """
    taken = set(placeholders.values())
    kinds = {**spellings, **{text: kind_of(placeholder) for text, placeholder in placeholders.items()}}
    full = full_names(kinds)
    labels = {full[text]: _label(placeholder) for text, placeholder in reversed(placeholders.items())}
    used, counts = used | set(map(_label, taken)), Counter[str]()
    for text in spellings:
        kind = kinds[full[text]]
        while full[text] not in labels:
            counts[kind] += 1
            if (label := f"{kind} {counts[kind]}") not in used:
                labels[full[text]] = label
    for text in sorted(spellings, key=lambda text: (text.isupper(), term_key(text) != term_key(full[text]))):
        if text not in placeholders:
            label = labels[full[text]]
            first = [label, label.upper()] if text.isupper() else [label]
            forms = itertools.chain(first, (f"{label}-{number}" for number in itertools.count(2)))
            placeholders[text] = next(f"[{form}]" for form in forms if f"[{form}]" not in taken)
            taken.add(placeholders[text])


def _label(placeholder: str) -> str:
    return placeholder.strip("[]").partition("-")[0].capitalize()

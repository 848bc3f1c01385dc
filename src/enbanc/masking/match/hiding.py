"""Replaces every occurrence of some terms with placeholders."""

import heapq
import itertools
import re
from collections.abc import Container, Iterable, Iterator, Mapping, Sequence
from typing import NamedTuple

from enbanc.domain.masks import CONTEXT, LABEL, LONGEST_MASK, RESPELT, Mask, Terms, is_revealed, plain_label
from enbanc.domain.spelling import label_key, term_key
from enbanc.masking.detect.sentences import ends_a_sentence, possible_verb
from enbanc.masking.match.matching import Effort, Term
from enbanc.masking.match.parties import ShortForms
from enbanc.masking.match.placeholders import Placeholders, kind_of
from enbanc.masking.match.searching import Search, Searched
from enbanc.masking.match.words import Ordinary

OWN = "Name"
"""The kind of a term that the user named and that was not detected."""

_Span = tuple[int, int, str]
"""Start, end and kind."""
_PLACEHOLDER = re.compile(rf"\[{LABEL.pattern}\]")
_STEP = 1024
_OF_WORDS = ("Party", "Person", "Address")
"""The kinds that may have taken in a verb."""


class Hidden(NamedTuple):
    texts: list[str]
    masks: tuple[Mask, ...]
    matched: set[str]
    """The user's own terms that hid something."""
    occurring: set[str]
    """The other terms that did."""
    searched: Searched
    possible_verbs: tuple[str, ...]
    """The words that were hidden with a name, and may be no part of it."""


class Source(NamedTuple):
    """Of the sessions whose words a prompt has."""

    masks: Sequence[Mask] = ()
    """The placeholders to keep."""
    found: Mapping[str, str] = {}
    """The kinds of more terms to hide."""
    sent: Sequence[str] = ()
    """What the firms got, with those masks. As far as the prompt repeats it, these terms hide no more."""


def hide(
    texts: Sequence[str],
    found: Mapping[str, str],
    terms: Terms,
    source: Source,
    ordinary: Ordinary,
    public: Sequence[int] = (),
    effort: Effort | None = None,
    earlier: Searched | None = None,
) -> Hidden:
    """`found` gives each detected term's kind. The first `public[n]` characters of text n stay as they are.

    Each spelling has a placeholder of its own, and none is one that the prompt is left to hold. So revealing
    the masked texts gives back `texts` exactly. What was searched `earlier` saves time, and changes nothing.
    """
    search = Search(texts, ordinary, effort or Effort(), earlier)
    starts = [*public, *[0] * (len(texts) - len(public))]
    spans, matched, occurring, verbs = _spans(search, found, terms, source, starts, ordinary)
    labels: list[list[_Span]] = [[] for _ in texts]
    placeholders, released = (
        Placeholders(source.masks, search.earlier.traits),
        set(map(term_key, terms.release)),
    )
    for _, number, start, end in search.labels():
        if start < starts[number] or (released and term_key(texts[number][start:end]) in released):
            placeholders.leave_out(_readings(texts[number], start, end))
        else:
            labels[number].append((start, end, ""))
    masked = [
        "".join(_replaced(text, heapq.merge(own, own_labels), placeholders))
        for text, own, own_labels in zip(texts, spans, labels, strict=True)
    ]
    searched = search.searched._replace(traits=placeholders.traits)
    return Hidden(masked, placeholders.masks(), matched, occurring, searched, verbs)


def _replaced(text: str, spans: Iterable[_Span], placeholders: Placeholders) -> Iterator[str]:
    """A span of no kind may be the text's own Party 1. It is hidden if that stands for a name by then."""
    at = 0
    for (start, end, kind), (following, _, _) in itertools.pairwise([*spans, (len(text), 0, "")]):
        if not kind:
            readings = _readings(text, start, end := min(end, following))
            if start < at or placeholders.leave_out(readings):
                continue
            before, after = text[max(at, start - CONTEXT) : start], text[end : min(following, end + CONTEXT)]
            if not any(is_revealed(before + each + after, len(before)) for each in readings):
                continue
        stop = text[end - 1] == "." and (text.startswith(".", end) or ends_a_sentence(text, end))
        yield text[at:start] + placeholders.of(text[start:end], kind or OWN) + "." * stop
        at = end
    yield text[at:]


def _readings(text: str, start: int, end: int) -> list[str]:
    """The labels that those words are. The models may write them back with a plain space and a capital."""
    words = text[start:end]
    stands_alone = words.count("\n") < 2 and not text[start - 1 : start].isalpha()
    in_brackets = [plain_label(words)] if text[start - 1 : start] == "[" and RESPELT.fullmatch(words) else []
    return LABEL.findall(f"{words} {label_key(words).title() * stands_alone}") + in_brackets


def _spans(
    search: Search,
    found: Mapping[str, str],
    terms: Terms,
    source: Source,
    starts: Sequence[int],
    ordinary: Ordinary,
) -> tuple[list[list[_Span]], set[str], set[str], tuple[str, ...]]:
    """What to hide in each text from its start on, her terms that did so, the others, and the possible verbs.

    Inside a released term only amounts are freed, and those of its own short forms that are not masked alone
    and stand for no other name.
    """
    texts, released = search.texts, set(map(term_key, terms.release))
    inherited = {**source.found, **{mask.text: kind_of(mask.placeholder) for mask in source.masks}}
    kinds = {**found, **inherited, **found}
    keys = {term: term_key(term) for term in kinds} if released or terms.hide else {}
    freed = [bytearray(len(text)) for text in texts]
    for term in terms.release:
        for _, number, start, end in search.find(Term(term, own=True), whole=True):
            if term_key(texts[number][start:end]) in released:
                freed[number][start:end] = b"\1" * (end - start)
    forms = (ShortForms(ordinary).of(term, kinds[term]) for term, key in keys.items() if key in released)
    own_forms = set(map(term_key, itertools.chain(*forms)))
    spans: list[list[_Span]] = [[] for _ in starts]
    inside: list[tuple[int, _Span, str]] = []
    matched, occurring, read = set(), set(), _read_by_firms(texts, source)
    for term, kind in kinds.items():
        if keys.get(term) in released:
            continue
        for _, number, start, end in search.find(Term(term, own=False)):
            if end <= starts[number]:
                continue
            if term not in found and end <= len(read[number]) and 1 in read[number][start:end]:
                continue
            if not released or 0 in freed[number][start:end]:
                spans[number].append((start, end, kind))
                occurring.add(term)
            elif kind != "Amount":
                inside.append((number, (start, end, kind), term))
    if inside:
        alone = {text[a:b] for text, own in zip(texts, spans, strict=True) for a, b, _ in _merged(own)}
        others = (term for term, key in keys.items() if key not in released and key not in own_forms)
        theirs = [form for term in others for form in ShortForms(ordinary).of(term, kinds[term])]
        own_forms -= set(map(term_key, (*alone, *theirs)))
    for number, span, term in inside:
        if keys[term] not in own_forms:
            spans[number].append(span)
            occurring.add(term)
    if released:
        spans = _without_verbs(texts, spans, released)
    hers = set[tuple[int, int]]()
    kinds = {key: kinds[term] for term, key in reversed(keys.items())}
    for term in terms.hide:
        kind = kinds.get(term_key(term), OWN)
        for _, number, start, end in search.find(Term(term, own=True)):
            if end > starts[number]:
                spans[number].append((start, end, kind))
                matched.add(term)
                hers.add((number, start))
    clipped = [list(_clipped(_merged(own), least)) for own, least in zip(spans, starts, strict=True)]
    verbs = dict.fromkeys(verb for verb, _ in _possible_verbs(texts, clipped, hers).values())
    return clipped, matched, occurring, tuple(verb for verb in verbs if term_key(verb) not in released)


def _possible_verbs(
    texts: Sequence[str], spans: Sequence[Sequence[_Span]], hers: Container[tuple[int, int]] = ()
) -> dict[str, tuple[str, int]]:
    """For each name that may open with a verb wherever it stands, that word and the offset of the rest.

    `hers` has the texts and places at which her own terms start.
    """
    verbs, sure = dict[str, tuple[str, int]](), set[str]()
    for number, (text, own) in enumerate(zip(texts, spans, strict=True)):
        for start, end, kind in own:
            if kind in _OF_WORDS and (name := text[start:end]) not in sure:
                if (number, start) not in hers and (verb := possible_verb(text, start, end)):
                    verbs[name] = verb[0], verb[1] - start
                else:
                    sure.add(name)
    return {name: verb for name, verb in verbs.items() if name not in sure}


def _without_verbs(texts: Sequence[str], spans: list[list[_Span]], released: set[str]) -> list[list[_Span]]:
    """A released word leaves each detected name of which it may be the verb."""
    verbs = _possible_verbs(texts, spans).items()
    cuts = {name: rest for name, (verb, rest) in verbs if term_key(verb) in released}
    return [
        [(at, end, kind) for start, end, kind in own if (at := start + cuts.get(text[start:end], 0)) < end]
        for text, own in zip(texts, spans, strict=True)
    ]


def _clipped(spans: Iterable[_Span], least: int) -> Iterator[_Span]:
    for start, end, kind in spans:
        start = least if start < least else start
        while end - start > LONGEST_MASK:
            yield start, start + LONGEST_MASK, kind
            start += LONGEST_MASK
        yield start, end, kind


def _merged(spans: Sequence[_Span]) -> Iterator[_Span]:
    """Overlapping spans become one, so that no part of either is left in the clear."""
    group, last, is_mixed = list[int](), 0, False
    for number in [*sorted(range(len(spans)), key=[span[0] for span in spans].__getitem__), None]:
        if group and (number is None or spans[number][0] >= last):
            first, _, kind = spans[group[0]]
            yield (
                first,
                last,
                _kind([spans[each] for each in sorted(group)], first, last) if is_mixed else kind,
            )
            group, is_mixed = [], False
        if number is not None:
            group.append(number)
            _, end, kind = spans[number]
            last, is_mixed = end if end > last else last, is_mixed or kind != spans[group[0]][2]


def _kind(spans: Iterable[_Span], first: int, last: int) -> str:
    """That of the first and longest. One that adds nothing to those given before it has no say."""
    covered, adding = bytearray(2 * (last - first)), []
    for start, end, kind in spans:
        low, high = 2 * (start - first), 2 * (end - first) - 1  # Each character, and each gap between two
        if covered.find(0, low, high) >= 0:
            covered[low:high] = b"\1" * (high - low)
            adding.append((start, -end, kind))
    return min(adding)[2]


def _read_by_firms(texts: Sequence[str], source: Source) -> list[bytes]:
    """For each character at a text's start that the source's text had too, 1 if it was sent as it is."""
    masks, read = {mask.placeholder: mask for mask in source.masks}, [b""] * len(texts)
    for number, (text, sent) in enumerate(zip(texts, source.sent, strict=False)):
        at, pieces = 0, []
        for found in _PLACEHOLDER.finditer(sent):
            if mask := masks.get(found[0]):
                pieces += [sent[at : found.start()], mask.text]
                at = found.end() + (mask.shares_stop and sent.startswith(".", found.end()))
        pieces.append(sent[at:])
        marks = b"".join([mark * len(piece) for mark, piece in zip(itertools.cycle((b"\1", b"\0")), pieces)])
        read[number] = marks[: _common_start(text, "".join(pieces))]
    return read


def _common_start(one: str, other: str) -> int:
    at = 0
    for step in _STEP, 1:
        while at + step <= len(one) and one[at : at + step] == other[at : at + step]:
            at += step
    return at

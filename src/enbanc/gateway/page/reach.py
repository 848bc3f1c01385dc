"""Which sentence of the earlier clause an unfinished revision has come to.

Words alone cannot tell a dropped passage from a phrase that a contract repeats. Whole sentences can.
"""

import itertools
from collections import Counter
from collections.abc import Sequence

_ENDS = frozenset(".;:?!\u3002\uff1b")
_SHORTEST = 4
"""Words and marks in a sentence. Fewer are a number or a heading, and count with what follows."""
_TELLING = 12
"""An unfinished sentence needs more to show that a passage longer than itself was dropped."""
_LIKE_THE_NEXT, _LIKE_ANOTHER, _BEGINS_ANOTHER = 0.45, 0.7, 0.85
_MOST_STEPS = 1_000_000


def sentence_bounds(words: Sequence[str]) -> list[int]:
    """0, and the end of each finished sentence, item or line. Each word has the space before it."""
    bounds = [0]
    for end, (word, following) in enumerate(itertools.pairwise([*words, " "]), 1):
        is_stop = word.strip() in _ENDS and (following[0].isspace() or not word.isascii())
        if (is_stop or "\n" in following) and end - bounds[-1] >= _SHORTEST:
            bounds.append(end)
    return bounds


def last_shared_sentence(old: Sequence[str], new: Sequence[str]) -> tuple[range, range] | None:
    """The last sentence of `new` that is a version of one in `old`, as its places in `old` and in `new`."""
    earlier, finished = _sentences(old), sentence_bounds(new)[-1]
    traits = [_traits(old, sentence) for sentence in earlier]
    sight = 1 + _MOST_STEPS // (1 + len(new))
    found, due, used = None, 0, set[int]()
    for sentence in _sentences(new) if earlier else ():
        is_whole = sentence.stop <= finished
        own = _traits(new, sentence if is_whole else sentence[:-1] or sentence)  # Its last word may be cut.
        near = [*range(due, min(due + sight, len(earlier))), *reversed(range(max(0, due - sight), due))]
        likeness = {at: _likeness(own, traits[at], is_whole=is_whole) for at in near}
        best = max(likeness, key=likeness.__getitem__)
        if best == due:
            is_version = likeness[best] >= _LIKE_THE_NEXT
        elif is_whole:
            is_version = likeness[best] >= _LIKE_ANOTHER and best not in used
        else:
            passed = sum(map(len, earlier[due:best])) or _TELLING
            is_telling = len(sentence) > min(_TELLING, passed)
            is_version = likeness[best] >= _BEGINS_ANOTHER and best not in used and is_telling
        if is_version:
            found, due = (earlier[best], sentence), best + 1
            used.add(best)
    return found


def _sentences(words: Sequence[str]) -> list[range]:
    bounds = itertools.pairwise([*sentence_bounds(words), len(words)])
    return [range(start, end) for start, end in bounds if start < end]


def _traits(words: Sequence[str], sentence: range) -> Counter[object]:
    plain = [words[at].strip().casefold() for at in sentence]
    return Counter([*plain, *itertools.pairwise(["", *plain])])


def _likeness(new: Counter[object], old: Counter[object], *, is_whole: bool) -> float:
    """From 0 to 1. What an unfinished sentence lacks does not count against it."""
    return (new & old).total() / ((new.total() + old.total()) / 2 if is_whole else new.total())

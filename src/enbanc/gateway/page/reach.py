"""How much of the earlier clause an unfinished revision has shown that it is done with.

A sentence that the models skipped may yet come, and what looks like their change to one may be an addition.
So a revision counts up to a sentence that it repeats word for word, once each earlier one has a version.
"""

import itertools
import re
from collections import Counter
from collections.abc import Sequence

_FULL_STOPS = frozenset(".?!\u3002")
_ENDS = _FULL_STOPS | frozenset(";:\uff1b")
_SHORTEST = 4
"""Words and marks in a sentence. Fewer confirm no change, and a mere number counts with what follows."""
_WORD = re.compile(r"[^\W\d]{2}")
_NUMBERING = re.compile(r"[\W\d]*|\w|[ivx]+")
"""The words and marks that number an item. A moved item gets other ones."""
_ALIKE = 0.5
_MOST_STEPS = 1_000_000


def _bounds(words: Sequence[str]) -> list[int]:
    """0, and the end of each finished sentence, item or line. Each word has the space before it."""
    bounds = [0]
    for end, (word, following) in enumerate(itertools.pairwise([*words, " "]), 1):
        is_stop = word.strip() in _ENDS and (following[0].isspace() or not word.isascii())
        is_stop &= word.strip() != "." or not following.lstrip()[:1].islower()  # As in 5% p.a. on all sums.
        is_long = end - bounds[-1] >= _SHORTEST
        if (is_stop or "\n" in following) and (is_long or any(map(_WORD.search, words[bounds[-1] : end]))):
            bounds.append(end)
    return bounds


def settled(old: Sequence[str], new: Sequence[str]) -> tuple[int, int]:
    """The last places in `old` and in `new` at which `old` can take over, with nothing lost or doubled."""
    earlier = _sentences(old)
    traits = [_traits(old[each.start : each.stop]) for each in earlier]
    sight = 1 + _MOST_STEPS // (1 + len(new))
    places, done, written = (0, 0), 0, set[int]()
    repeated, before, joined = set[int](), dict[int, tuple[int, int]](), 0
    for start, end in itertools.pairwise(_bounds(new)) if earlier else ():
        own, near = _traits(new[start:end]), range(max(0, done - sight), min(done + sight, len(earlier)))
        # Of sentences that are equally like it, it stands for the first that has no version yet.
        best = max(near, key=lambda at: (_likeness(own, traits[at]), at >= done, at not in written))
        if own == traits[best] and best not in repeated:
            repeated.add(best)
            places = min(places, before.get(best, places))  # What passed for its version was an addition.
        is_version = _likeness(own, traits[best]) >= _ALIKE
        if added := own - traits[best] if is_version else own:  # It may have taken in a later sentence.
            held = (at for at in near if (traits[at] & added).total() > _ALIKE * traits[at].total())
            joined = max(joined, *held, 0)
        if best < done or not is_version:
            continue
        written.add(best)
        is_same = _plain(new[start:end]) == _plain(old[earlier[best].start : earlier[best].stop])
        confirms = is_same and end - start >= _SHORTEST and best >= joined
        # An addition may end as hers does.
        confirms &= len(written) == 1 or _opens_a_sentence(new, start, end)
        if confirms and written == set(range(done, best + 1)):
            before |= dict.fromkeys(written, places)
            places, done, written = (earlier[best].stop, end), best + 1, set()
    return places


def _opens_a_sentence(words: Sequence[str], start: int, end: int) -> bool:
    """Rather than go on with one, after a semicolon, a wrapped line or an abbreviation."""
    first = next(filter(_WORD.search, words[start:end]), "")
    return bool(start) and words[start - 1].strip() in _FULL_STOPS and not first.islower()


def _sentences(words: Sequence[str]) -> list[range]:
    bounds = itertools.pairwise([*_bounds(words), len(words)])
    return [range(start, end) for start, end in bounds if start < end]


def _plain(words: Sequence[str]) -> list[str]:
    return [word.strip().casefold() for word in words]


def _traits(words: Sequence[str]) -> Counter[object]:
    plain = list(itertools.dropwhile(_NUMBERING.fullmatch, _plain(words))) or _plain(words)
    return Counter([*plain, *itertools.pairwise(["", *plain])])


def _likeness(new: Counter[object], old: Counter[object]) -> float:
    """From 0 to 1."""
    return 2 * (new & old).total() / (new.total() + old.total())

"""Which of a user's choices to hide or release holds. This is the only place that decides.

Each Hide has a stamp, and a release lists the stamps that it takes back: those that its request is known to
have followed. A term is hidden while any of its stamps is not taken back. So it makes no difference when a
write lands, or through which sessions a choice has come, and where the order is unknown Hide wins.
"""

from collections import defaultdict
from collections.abc import Iterable, Sequence, Set
from typing import NamedTuple

from enbanc.domain.masks import HIDE, MAX_TERMS, RELEASE, Choice, Terms
from enbanc.domain.request import RequestError
from enbanc.domain.session import NewSession
from enbanc.domain.spelling import term_key

_MOST_STAMPS = 32
"""Of one term. A release that has forgotten a stamp no longer takes it back, which errs towards hiding."""
_UNSTAMPED = (0.0,)
"""The Hides of releases before 0.3.0."""


class Settled(NamedTuple):
    session: list[Choice]
    matter: list[Choice]
    """The same, but for the releases that were only inherited."""


def made(terms: Terms, stamp: float | None) -> list[Choice]:
    stamps = () if stamp is None else (stamp,)
    hides = [Choice(term.strip(), HIDE, stamps) for term in terms.hide]
    return hides + [Choice(term.strip(), RELEASE) for term in terms.release]


def of(session: NewSession) -> Sequence[Choice]:
    return session.choices or (made(session.masking.terms, None) if session.masking else ())


def terms(choices: Sequence[Choice]) -> Terms:
    return Terms(*(tuple(each.term for each in choices if each.kind == kind) for kind in (HIDE, RELEASE)))


def preceding(first_read: Iterable[Choice], arrived: float, read_at: float) -> set[float]:
    """The stamps that a request follows: those in its first read, unless they came after it did."""
    return {stamp for each in first_read for stamp in _stamps(each) if not arrived <= stamp <= read_at}


def settled(
    asked: Sequence[Choice], followed: Set[float], matter: Iterable[Choice], inherited: Iterable[Choice]
) -> Settled:
    """Every spelling that she hid is kept. Only a request in a matter frees what that matter hides."""
    own, kept, others = _by_key(asked), _by_key(matter), _by_key(inherited)
    result = Settled([], [])
    for key in filter(None, kept | others | own):
        earlier = [*others[key], *kept[key]]
        known = dict.fromkeys(stamp for each in earlier for stamp in _stamps(each))
        freed = _freed(earlier) - (_stamped(kept[key]) - _freed(kept[key]))
        if _only(RELEASE, own[key]):
            freed |= followed & known.keys()
        standing = _stamped([*earlier, *own[key]]) - freed | _stamped(own[key])
        stamps = (*sorted(known.keys() - standing), *sorted(standing))[-_MOST_STAMPS:]
        if standing:
            kind, spellings = HIDE, _only(HIDE, [*kept[key], *others[key], *own[key]])
        else:
            kind, spellings = RELEASE, own[key] or _only(RELEASE, kept[key]) or _only(RELEASE, earlier)
        choices = [Choice(term, kind, stamps) for term in dict.fromkeys(each.term for each in spellings)]
        result.session.extend(choices)
        result.matter.extend(choices if standing or own[key] or kept[key] else ())
    return result


def require_room(choices: Sequence[Choice], in_matter: int) -> None:
    """An older release could overfill a matter, which must stay usable."""
    if len(choices) > max(MAX_TERMS, in_matter):
        raise RequestError(f"with those of its matter and parent, mask has over {MAX_TERMS} terms", "mask")


def _by_key(choices: Iterable[Choice]) -> defaultdict[str, list[Choice]]:
    found = defaultdict(list)
    for choice in choices:
        found[term_key(choice.term)].append(choice)
    return found


def _only(kind: str, choices: Iterable[Choice]) -> list[Choice]:
    return [each for each in choices if each.kind == kind]


def _stamps(choice: Choice) -> tuple[float, ...]:
    return choice.stamps or (_UNSTAMPED if choice.kind == HIDE else ())


def _stamped(choices: Iterable[Choice]) -> set[float]:
    return {stamp for each in _only(HIDE, choices) for stamp in _stamps(each)}


def _freed(choices: Iterable[Choice]) -> set[float]:
    return {stamp for each in _only(RELEASE, choices) for stamp in each.stamps}

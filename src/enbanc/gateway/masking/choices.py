"""Which of a user's choices to hide or release holds. This is the only place that decides.

Each Hide has a stamp, and a release lists the stamps that it takes back: those that its request is known to
have followed. A term is hidden while any of its stamps is not taken back. So it makes no difference when a
write lands, or through which sessions a choice has come, and where the order is unknown Hide wins.

A matter or a session keeps a Hide beside the releases that take it back, and each of those belongs to one
request. To undo a refused request's release is therefore only to remove it, or to pass over its copies.
"""

from collections import defaultdict
from collections.abc import Collection, Iterable, Sequence, Set
from typing import NamedTuple

from enbanc.domain.masks import HIDE, MAX_TERMS, RELEASE, Choice, Terms
from enbanc.domain.request import RequestError
from enbanc.domain.session import Session
from enbanc.domain.spelling import term_key
from enbanc.store.terms import matter_key, old_stamp

MOST_STAMPS = 32
"""Of one term. A release that has forgotten a stamp no longer takes it back, which errs towards hiding."""
MOST_RELEASES = 8
"""Of one term in a matter. The term is hidden again if all that are kept turn out to have been refused."""


class Settled(NamedTuple):
    session: list[Choice]
    """What is in force."""
    matter: list[Choice]
    """Without the releases that were only inherited, and with the Hides that its own take back."""
    carried: list[Choice]
    """What the session keeps for its continuations: also the Hides that are taken back, and by whom."""


def made(terms: Terms, stamp: float, by: str = "") -> list[Choice]:
    hides = [Choice(term.strip(), HIDE, (stamp,)) for term in terms.hide]
    return hides + [Choice(term.strip(), RELEASE, by=by) for term in terms.release]


def of(session: Session) -> Sequence[Choice]:
    if session.choices or not session.masking:
        return session.choices
    place = matter_key(session.matter) if session.matter else session.id
    return made(session.masking.terms, old_stamp(place))


def terms(choices: Sequence[Choice]) -> Terms:
    return Terms(*(tuple(each.term for each in choices if each.kind == kind) for kind in (HIDE, RELEASE)))


def preceding(first_read: Iterable[Choice], arrived: float, read_at: float) -> set[float]:
    """The stamps that a request follows: those in its first read, unless they came after it did."""
    return {stamp for each in first_read for stamp in each.stamps if not arrived <= stamp <= read_at}


def in_force(matter: Iterable[Choice]) -> list[Choice]:
    return settled([], set(), matter, []).session


def hides_in_force(matter: Iterable[Choice]) -> list[Choice]:
    return _only(HIDE, in_force(matter))


def hides_to_carry(unused: Sequence[Choice]) -> list[Choice]:
    """Those Hides, with the releases of their terms, which may yet be refused."""
    hidden = {term_key(each.term) for each in _only(HIDE, unused)}
    return settled([], set(), [each for each in unused if term_key(each.term) in hidden], []).carried


def unforgotten(inherited: Iterable[Choice], their_matter: Iterable[Choice]) -> list[Choice]:
    """A session's choices, but for those on terms that its matter has hidden too often to recall them all.

    The matter took that session's Hides in, and has them still or has later ones, so it speaks for them.
    """
    full = {term_key(each.term) for each in their_matter if len(each.stamps) >= MOST_STAMPS}
    return [
        each
        for each in inherited
        if not (full and max(each.stamps, default=0) > 0 and term_key(each.term) in full)
    ]


def settled(
    asked: Sequence[Choice],
    followed: Set[float],
    matter: Iterable[Choice],
    inherited: Iterable[Choice],
    elsewhere: Sequence[Choice] = (),
) -> Settled:
    """Every spelling that she hid is kept. An inherited release frees nothing that a matter hides.

    `elsewhere` has the Hides that are in force in the matters that it inherits from.
    """
    own, kept, others = _by_key(asked), _by_key(matter), _by_key([*inherited, *elsewhere])
    binding, result = _by_key(elsewhere), Settled([], [], [])
    for key in filter(None, kept | others | own):
        earlier = [*others[key], *kept[key]]
        known = {stamp for each in earlier for stamp in each.stamps}
        freed = _freed(kept[key]) | _freed(others[key]) - _stamped([*kept[key], *binding[key]])
        if _only(RELEASE, own[key]):
            freed |= followed & known
        if standing := _stamped(earlier) - freed | _stamped(own[key]):
            hides = _only(HIDE, [*kept[key], *others[key], *own[key]])
            choices = _spelt(hides, HIDE, _capped(known, standing))
            result.matter.extend(choices)
            result.carried.extend(choices)
        else:
            stamps, releases = _capped(known, _stamped(kept[key])), _only(RELEASE, kept[key])
            choices = _spelt(own[key] or releases or _only(RELEASE, earlier), RELEASE, stamps)
            taken = tuple(stamp for stamp in stamps if stamp in followed)
            mine = [Choice(each.term, RELEASE, taken, each.by) for each in own[key]]
            rest = [each for each in releases if not (mine and each.by == mine[0].by)]
            hidden = _stamped(kept[key])
            rest.sort(key=lambda each: -len(hidden.intersection(each.stamps)))
            result.matter.extend([*_only(HIDE, kept[key]), *(rest[: MOST_RELEASES - 1] if mine else rest)])
            result.matter.extend(dict.fromkeys(mine))
            if ended := tuple(filter(_stamped(earlier).__contains__, stamps)):
                result.carried.extend(_spelt(_only(HIDE, earlier), HIDE, ended))
            result.carried.extend(_enough([*mine, *releases, *_only(RELEASE, others[key])], stamps))
        result.session.extend(choices)
    return result


def require_room(after: Settled, matter: Collection[Choice]) -> None:
    """An older release could overfill a matter, which must stay usable."""
    if (size := _size(after)) > MAX_TERMS and size > _size(Settled(in_force(matter), list(matter), [])):
        raise RequestError(f"with those of its matter and parent, mask has over {MAX_TERMS} terms", "mask")


def _size(choices: Settled) -> int:
    return max(len(choices.session), len(_only(HIDE, choices.matter)))


def _enough(releases: Iterable[Choice], stamps: Collection[float]) -> list[Choice]:
    """The first request's releases, and those of any other that takes back more of these stamps."""
    found: dict[Choice, None] = {}
    left, requests = set(stamps), set[str]()
    for each in releases:
        if not found or each.by in requests or not left.isdisjoint(each.stamps):
            found[Choice(each.term, RELEASE, tuple(filter(stamps.__contains__, each.stamps)), each.by)] = None
            left.difference_update(each.stamps)
            requests.add(each.by)
    return list(found)


def _capped(known: Set[float], needed: Set[float]) -> tuple[float, ...]:
    return (*sorted(known - needed), *sorted(needed))[-MOST_STAMPS:]


def _spelt(choices: Iterable[Choice], kind: str, stamps: tuple[float, ...]) -> list[Choice]:
    return [Choice(term, kind, stamps) for term in dict.fromkeys(each.term for each in choices)]


def _by_key(choices: Iterable[Choice]) -> defaultdict[str, list[Choice]]:
    found = defaultdict(list)
    for choice in choices:
        found[term_key(choice.term)].append(choice)
    return found


def _only(kind: str, choices: Iterable[Choice]) -> list[Choice]:
    return [each for each in choices if each.kind == kind]


def _stamped(choices: Iterable[Choice]) -> set[float]:
    return {stamp for each in _only(HIDE, choices) for stamp in each.stamps}


def _freed(choices: Iterable[Choice]) -> set[float]:
    return {stamp for each in _only(RELEASE, choices) for stamp in each.stamps}

"""Which of a user's choices to hide or release holds. This is the only place that decides.

Each Hide makes a new version of her choices, and a release takes back only the Hides of the version that she
says she had seen. So it makes no difference when a request lands, or how often.

A request has scopes, nearest first: its own, and those of the sessions whose words it has. It changes only
its own. There a release ends the Hide itself. Of a further scope's Hide it notes which one it ended, and so
frees the term only for the drafts that come through the nearer scope.

A release speaks only for the lines of drafts that it was made in. Where it meets a name that another line
masked, the name stays masked, by a Hide in the request's own scope.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence, Set
from dataclasses import dataclass

from enbanc.domain.masks import MAX_TERMS, Terms
from enbanc.domain.request import RequestError
from enbanc.domain.spelling import term_key
from enbanc.masking.detect.reading import WORD
from enbanc.store.tables.scopes import NEW, Choice

MOST_INHERITED = 10_000
_LONGEST_NAME = 12
"""Words."""
_UNCHOSEN = Choice(())
_LINES_NOTED = 20
"""By one release. In a line that it has forgotten, the name is masked again."""


@dataclass
class Line:
    """Drafts whose words a request has."""

    name: str
    matter: str
    """Its scope, if they have one."""
    scopes: Sequence[str]
    hidden: dict[str, str]
    """The kind of each term that they hid."""
    released: set[str]
    """The keys of those that all of them released."""


class Choices:
    """Those of a request's scopes, by `term_key`, as the request changes them."""

    def __init__(
        self, own: Iterable[Choice], further: Mapping[str, Iterable[Choice]], scope: str = ""
    ) -> None:
        """`scope` names its own."""
        self._scope, self._asked = scope, set[str]()
        self._before = _by_key(own)
        self._own = dict(self._before)
        self._further: dict[str, dict[str, Choice]] = {}
        """Each term's scopes, nearest first."""
        spellings = set[str]()
        for name, choices in further.items():
            for key, choice in _by_key(choices).items():
                self._further.setdefault(key, {})[name] = choice
                spellings.update(choice.spellings)
            require_few(len(spellings))

    def release(self, terms: Iterable[str], seen: Callable[[str], int]) -> None:
        """`seen` gives the number of her changes that she knew of when she chose to release a term."""
        for key, choice in _by_key(Choice((term,)) for term in terms).items():
            own, known = self._own.get(key, _UNCHOSEN), min(map(seen, choice.spellings))
            further = self._further.get(key, {})
            ended = {scope: each.hidden_at for scope, each in further.items() if 0 < each.hidden_at <= known}
            kept = own if own.hidden_at > known else choice
            self._own[key] = Choice(kept.spellings, kept.hidden_at, own.ended | ended)
            self._asked.add(key)

    def heed(self, line: Line, masked: Callable[[], Iterable[str]], inherited: Set[str]) -> None:
        """Keeps hidden what a line has `masked`, unless she released it there or in continuing it."""
        chosen = sorted(self._own.keys() | (self._further.keys() & inherited))
        foreign = [key for key in chosen if not (self._is_released_for(key, line) or self._standing(key))]
        theirs = set(map(term_key, masked() if foreign else ()))
        for key in foreign:
            release = next(each for each in self._held(key).values() if not each.hidden_at)
            if theirs.isdisjoint(_keys_within(release.spellings[0])):
                continue
            if key in self._asked:
                noted = [*(name for name, hide in release.ended.items() if not hide), line.name][
                    -_LINES_NOTED:
                ]
                self._own[key] = Choice(release.spellings, 0, _ended_hides(release) | dict.fromkeys(noted, 0))
            else:
                self.hide(release.spellings, anew=False)

    def hide(self, terms: Iterable[str], *, anew: bool = True) -> None:
        """Every spelling is kept. Without `anew`, a Hide that stands keeps its version."""
        for key, choice in _by_key(Choice((term,)) for term in terms).items():
            own = self._own.get(key, _UNCHOSEN)
            earlier = own.spellings if own.hidden_at else ()
            if (spellings := tuple(dict.fromkeys((*earlier, *choice.spellings)))) != earlier or anew:
                self._own[key] = Choice(spellings, NEW, _ended_hides(own))

    def hidden(self) -> tuple[str, ...]:
        """The spellings of every Hide that stands."""
        return tuple(term for key in self._own | self._further for term in self._standing(key))

    def terms(self, inherited: Collection[str]) -> Terms:
        """What is in force on the terms of its own scope, and on the `inherited` keys."""
        hide, release = list[str](), list[str]()
        for key in [*self._own, *(key for key in self._further if key in inherited and key not in self._own)]:
            if standing := self._standing(key):
                hide += standing
            else:
                choices = self._own.get(key), *self._further.get(key, {}).values()
                release += next(each.spellings for each in choices if each and not each.hidden_at)
        # An older release could overfill a matter, which must stay usable.
        if len(hide) + len(release) > max(MAX_TERMS, sum(len(x.spellings) for x in self._before.values())):
            raise RequestError(
                f"with those of its matter and parent, mask has over {MAX_TERMS} terms", "mask"
            )
        return Terms(tuple(hide), tuple(release))

    def changed(self) -> list[Choice] | None:
        """All of its own scope's, unless they are as they were."""
        return None if self._own == self._before else list(self._own.values())

    def _held(self, key: str) -> dict[str, Choice]:
        return ({self._scope: self._own[key]} if key in self._own else {}) | self._further.get(key, {})

    def _is_released_for(self, key: str, line: Line) -> bool:
        """A scope that the line only quoted has no say in it, unless she now writes there."""
        trusted = line.matter, self._scope if self._scope in line.scopes else None
        releases = ((scope, each) for scope, each in self._held(key).items() if not each.hidden_at)
        return key in line.released or any(scope in trusted or line.name in x.ended for scope, x in releases)

    def _standing(self, key: str) -> list[str]:
        own = self._own.get(key, _UNCHOSEN)
        spellings, ended = list(own.spellings if own.hidden_at else ()), set(own.ended.items())
        for scope, choice in self._further.get(key, {}).items():
            if choice.hidden_at and (scope, choice.hidden_at) not in ended:
                spellings += choice.spellings
            ended.update(choice.ended.items())
        return list(dict.fromkeys(spellings))


def require_few(terms: int) -> None:
    if terms > MOST_INHERITED:
        limit = f"{MOST_INHERITED:,} masked terms"
        raise RequestError(f"the sessions that this one takes its words from can have {limit}", "mask")


def _keys_within(term: str) -> set[str]:
    """Its own, and those of the short forms that it may have: its first words, and each word."""
    words = WORD.findall(term)[:_LONGEST_NAME]
    starts = (term[: word.end()] for word, _ in zip(WORD.finditer(term), words, strict=False))
    return {term_key(each) for each in (term, *words, *starts) if each == term or not each[-1].isdigit()}


def _ended_hides(choice: Choice) -> dict[str, int]:
    return {scope: hidden_at for scope, hidden_at in choice.ended.items() if hidden_at}


def _by_key(choices: Iterable[Choice]) -> dict[str, Choice]:
    """Where several are on one term, as when more spellings have come to count as one, Hide wins."""
    groups: dict[str, list[Choice]] = {}
    for choice in choices:
        if key := term_key(choice.spellings[0]):
            groups.setdefault(key, []).append(choice)
    found = {}
    for key, group in groups.items():
        latest = max(group, key=lambda each: each.hidden_at)
        alike = (each for each in group if bool(each.hidden_at) == bool(latest.hidden_at))
        spellings = dict.fromkeys(term for each in alike for term in each.spellings)
        found[key] = Choice(tuple(spellings), latest.hidden_at, latest.ended)
    return found

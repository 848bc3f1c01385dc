"""Which of a user's choices to hide or release holds. This is the only place that decides.

A Hide belongs to its request's scope: a matter, or "no matter". It stands there until she releases it or
erases that scope's choices. Each Hide makes a new version of her choices, and a release takes back only the
Hides of the version that she says she had seen. So it makes no difference when a request lands, or how often.

A request changes only its own scope, but a continuation also heeds the Hides of further ones. A matter keeps
its releases. "No matter" keeps none, since its drafts need not be related: they pass from draft to draft.
"""

from collections.abc import Callable, Collection, Iterable, Mapping, Set

from enbanc.domain.masks import LONGEST_MASK, MAX_TERMS, Terms
from enbanc.domain.request import RequestError
from enbanc.domain.spelling import term_key
from enbanc.masking.detect.reading import WORD
from enbanc.store.tables.scopes import NEW, Choice, by_key

MOST_INHERITED = 10_000
MOST_WITH_NO_MATTER = 5000
"""Hides. Together they may be only as long as a full matter's."""
_LONGEST_NAME = 12
"""Words."""
_UNCHOSEN = Choice(())


class Choices:
    """Those of a request's scopes, by `term_key`, as the request changes them."""

    def __init__(
        self, own: Iterable[Choice], further: Mapping[str, Iterable[Choice]], *, in_matter: bool = True
    ) -> None:
        self._in_matter, self._asked = in_matter, set[str]()
        self._before = by_key(own)
        self._own = dict(self._before)
        self._further: dict[str, dict[str, Choice]] = {}
        """Each term's Hides, by scope."""
        for name, choices in further.items():
            for key, hide in by_key(each for each in choices if each.hidden_at).items():
                self._further.setdefault(key, {})[name] = hide
            require_few(len(self._further))

    def release(self, terms: Iterable[str], seen: Callable[[str], int]) -> None:
        """`seen` gives the number of her changes that she knew of when she chose to release a term."""
        for key, choice in _chosen(terms).items():
            own, known = self._own.get(key, _UNCHOSEN), min(map(seen, choice.spellings))
            if own.hidden_at <= known:
                further = self._further.get(key, {}).items()
                ended = {scope: each.hidden_at for scope, each in further if each.hidden_at <= known}
                self._own[key] = Choice(choice.spellings, 0, own.ended | ended)
            self._asked.add(key)

    def inherit(self, released: Iterable[str]) -> None:
        """Takes over its sources' releases, which end no Hide. A matter has its own."""
        if not self._in_matter:
            self._own = _chosen(released) | self._own

    def heed(self, released: Set[str], masked: Callable[[], Iterable[str]]) -> None:
        """Drops each earlier release that would uncover what a source has `masked`, and not `released`."""
        earlier = {key for key, each in self._own.items() if not each.hidden_at} - self._asked - released
        theirs = set(map(term_key, masked() if earlier else ()))
        for key in earlier:
            if not theirs.isdisjoint(_keys_within(self._own[key].spellings[0])):
                del self._own[key]

    def hide(self, terms: Iterable[str], *, anew: bool = True) -> None:
        """Every spelling is kept. Without `anew`, a Hide that stands keeps its version."""
        for key, choice in _chosen(terms).items():
            own = self._own.get(key, _UNCHOSEN)
            earlier = own.spellings if own.hidden_at else ()
            if (spellings := tuple(dict.fromkeys((*earlier, *choice.spellings)))) != earlier or anew:
                self._own[key] = Choice(spellings, NEW)
            self._asked.add(key)

    def hidden(self) -> tuple[str, ...]:
        """The spellings of every Hide that stands."""
        return tuple(term for key in self._own | self._further for term in self._standing(key))

    def terms(self, used: Collection[str]) -> Terms:
        """What is in force on its matter's terms, on those that it chose or inherited, and on `used` keys.

        So a session has no copy of the Hides of unrelated drafts.
        """
        hide, release = list[str](), list[str]()
        for key in self._own | self._further:
            own = self._own.get(key)
            if key in used or (own and (self._in_matter or key in self._asked or not own.hidden_at)):
                standing = self._standing(key)
                hide += standing
                release += own.spellings if own and not standing else ()
        return Terms(tuple(hide), tuple(release))

    def changed(self) -> list[Choice] | None:
        """All that its own scope is to keep, unless that is as it was. Raises if it is too much."""
        kept = {key: each for key, each in self._own.items() if self._in_matter or each.hidden_at}
        most = MAX_TERMS if self._in_matter else MOST_WITH_NO_MATTER

        def size(choices: dict[str, Choice]) -> int:
            unit = MAX_TERMS * LONGEST_MASK // most
            return sum(-(-len(term) // unit) for each in choices.values() for term in each.spellings)

        if size(kept) > max(most, size(self._before)):  # An upgrade can overfill one, which must stay usable.
            place = "its matter would have" if self._in_matter else "drafts with no matter would have"
            advice = "use another matter, or erase those choices"
            raise RequestError(f"{place} over {most:,} terms hidden or released; {advice}", "mask")
        return None if kept == self._before else list(kept.values())

    def _standing(self, key: str) -> list[str]:
        own, further = self._own.get(key, _UNCHOSEN), self._further.get(key, {})
        hides = [own] * bool(own.hidden_at)
        hides += (each for scope, each in further.items() if own.ended.get(scope) != each.hidden_at)
        return list(dict.fromkeys(term for each in hides for term in each.spellings))


def require_few(terms: int) -> None:
    if terms > MOST_INHERITED:
        limit = f"{MOST_INHERITED:,} masked terms"
        raise RequestError(f"the sessions that this one takes its words from can have {limit}", "mask")


def _chosen(terms: Iterable[str]) -> dict[str, Choice]:
    return by_key(Choice((term,)) for term in terms)


def _keys_within(term: str) -> set[str]:
    """Its own, and those of the short forms that it may have: its first words, and each word."""
    words = WORD.findall(term)[:_LONGEST_NAME]
    starts = (term[: word.end()] for word, _ in zip(WORD.finditer(term), words, strict=False))
    return {term_key(each) for each in (term, *words, *starts) if each == term or not each[-1].isdigit()}

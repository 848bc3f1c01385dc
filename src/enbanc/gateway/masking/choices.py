"""Which of a user's choices to hide or release holds for a new session: her latest."""

from collections.abc import Mapping

from enbanc.domain.masks import MAX_TERMS, Terms
from enbanc.domain.request import RequestError
from enbanc.store.terms import HIDE, RELEASE, merged


def kinds(terms: Terms) -> dict[str, str]:
    """A term that is on both lists is hidden."""
    return dict.fromkeys(terms.release, RELEASE) | dict.fromkeys(terms.hide, HIDE)


def settled(
    asked: Terms, matter: Mapping[str, str], parent: Terms, parents_matter: Mapping[str, str]
) -> Terms:
    """The request is the latest. A matter is never older than one of its drafts, so it overrules a parent.

    A parent from another matter may be older or newer than this one's choice, so there Hide wins.
    """
    since = _chosen(parents_matter)
    inherited = [since.get(key, choice) for key, choice in _chosen(kinds(parent)).items()]
    last = merged([*_chosen(matter).values(), *inherited]) | _chosen(kinds(asked))
    if len(last) > MAX_TERMS:
        raise RequestError(f"with those of its matter and parent, mask has over {MAX_TERMS} terms", "mask")
    chosen = [choice for key, choice in last.items() if key]
    return Terms(*(tuple(term for term, kind in chosen if kind == each) for each in (HIDE, RELEASE)))


def _chosen(terms: Mapping[str, str]) -> dict[str, tuple[str, str]]:
    return merged((term.strip(), kind) for term, kind in terms.items() if kind in (HIDE, RELEASE))

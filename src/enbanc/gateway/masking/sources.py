"""What a new session takes over from the sessions whose words it has: its parent, and those it refers to."""

import re
from collections.abc import Iterator, Mapping, Sequence
from dataclasses import dataclass, field

from enbanc.domain.masks import LABEL, Mask
from enbanc.domain.request import RequestError
from enbanc.domain.session import Transcript
from enbanc.domain.spelling import term_key
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.masking import choices
from enbanc.masking.match.placeholders import kind_of
from enbanc.store.tables.scopes import digest

_MOST_SCOPES = 1000
_LINES_A_TERM = 20
"""Each line holds its own terms, so together they may have this many times the limit on different ones."""
_WORD_WITH_PLACEHOLDER = re.compile(rf"\w{{0,40}}(?:\[?({LABEL.pattern})\]?\w{{0,40}}){{1,4}}")
_SEAM = 16
"""The tokens of a prompt that its output may join into one word."""


@dataclass
class Sources:
    masked: bool = False
    masks: tuple[Mask, ...] = ()
    """Of the first that is masked. The new session keeps those placeholders."""
    sent: tuple[str, ...] = ()
    """Its texts as the firms got them, unless another is masked too and may have hidden more."""
    found: dict[str, str] = field(default_factory=dict)
    """The kind of each term that any of them hid."""
    chosen: set[str] = field(default_factory=set)
    """The keys of the terms that any of them had a choice on."""
    sessions: list[str] = field(default_factory=list)
    scopes: list[str] = field(default_factory=list)
    """Of them all, nearest first."""
    _hidden: dict[tuple[str, ...], dict[str, str]] = field(default_factory=dict)
    """What those with the same scopes hid, and did not release."""
    _without_scopes: list[str] = field(default_factory=list)

    def add(self, draft: Transcript, scopes: Sequence[str], tokenizer: Tokenizer) -> None:
        session = draft.session
        self.sessions.append(session.id)
        self.scopes = list(dict.fromkeys([*self.scopes, *scopes]))
        found, released = dict(session.absent_names), set[str]()
        if masking := session.masking:
            sent = tuple(turn.content for turn in masking.messages) or (masking.prompt,)
            self.sent = () if self.masked else sent
            if not self.masked:
                self.masked, self.masks = True, masking.masks
            released.update(map(term_key, masking.terms.release))
            self.chosen.update(map(term_key, masking.terms.hide), released)
            # The words that its models built on a placeholder. [Person 1]ian was shown as Idaian.
            written = tokenizer.decode([*session.prompt[-_SEAM:], *draft.tokens])
            built = {
                shown: kind_of(word[1])
                for word in _WORD_WITH_PLACEHOLDER.finditer(written)
                if word[0].removesuffix("s").strip("[]") != word[1]
                and (shown := masking.reveal(word[0])) != word[0]
            }
            found = built | found | {mask.text: kind_of(mask.placeholder) for mask in masking.masks}
        self.found |= found
        # An unmasked session only passes names on, so its scopes' releases were never weighed against them.
        line = tuple(scopes) if masking else ()
        if hidden := {term: found[term] for term in found if not released or term_key(term) not in released}:
            self._hidden.setdefault(line, {}).update(hidden)
            self._without_scopes += [session.id] * (not line)
        self._hidden.setdefault(tuple(scopes), {})
        self._require_few()

    def lines(self) -> Iterator[tuple[str, Sequence[str], Mapping[str, str]]]:
        """Sources with the same scopes are of one line. Gives its name, those scopes, and what it hid."""
        for scopes, hidden in self._hidden.items():
            yield digest(scopes or min(self._without_scopes, default="")), scopes, hidden

    def _require_few(self) -> None:
        choices.require_few(len(self.found) + len(self.chosen))
        choices.require_few(sum(len(x) + len(its) for x, its in self._hidden.items()) // _LINES_A_TERM)
        if len(self.scopes) >= _MOST_SCOPES:
            message = f"a session can descend from {_MOST_SCOPES:,} matters and families; send its text anew"
            raise RequestError(message, "mask")


def no_such_answer(session: str) -> ApiError:
    message = (
        f"a message has the id of session {session}, which is deleted or is not yours, so what that hid is "
        "not known; leave the id out, and send mask if its text needs it"
    )
    return ApiError(404, "session_not_found", message, "id")


def no_such_parent(field: str = "parent") -> RequestError:
    return RequestError(f"{field} must be the id of one of your sessions", field)

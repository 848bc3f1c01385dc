"""What a new session takes over from the sessions whose words it has: its parent, and those it refers to."""

import re
from collections.abc import Sequence
from dataclasses import dataclass, field

from enbanc.domain.masks import RESPELT, Mask, plain_label
from enbanc.domain.request import ConversationRequest, RequestError, SessionRequest
from enbanc.domain.session import Transcript
from enbanc.domain.spelling import term_key
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.http.replies import ApiError
from enbanc.gateway.masking import choices
from enbanc.masking.match.placeholders import kind_of
from enbanc.store.tables.scopes import NO_MATTER, scope_of

_MOST_SCOPES = 1000
_GROUPS_A_TERM = 20
"""Each group of sources holds its own terms, so together they may have this many times the limit."""
_WORD_WITH_PLACEHOLDER = re.compile(rf"\w{{0,40}}(?:\[?({RESPELT.pattern})\]?\w{{0,40}}){{1,4}}")
_SEAM = 16
"""The tokens of a prompt that its output may join into one word."""


@dataclass
class Sources:
    own: str
    """The scope of the new session."""
    masked: bool = False
    masks: tuple[Mask, ...] = ()
    """Of the first that is masked. The new session keeps those placeholders."""
    sent: tuple[str, ...] = ()
    """Its texts as the firms got them, unless another is masked too and may have hidden more."""
    found: dict[str, str] = field(default_factory=dict)
    """The kind of each term that any of them hid."""
    chosen: set[str] = field(default_factory=set)
    """The keys of the terms that any of them had a choice on."""
    released: list[str] = field(default_factory=list)
    """The terms that any of them sent as they are."""
    hidden: dict[str, str] = field(default_factory=dict)
    """As `found`, but for what each had released."""
    sessions: list[str] = field(default_factory=list)
    further: list[str] = field(default_factory=list)
    """The scopes of them all, but for its own. Any continuation heeds "no matter" too."""
    unweighed: dict[tuple[frozenset[str], tuple[str, ...]], dict[str, str]] = field(default_factory=dict)
    """What they hid without regard to its matter's releases, by their released keys and their scopes."""

    def add(self, draft: Transcript, scopes: Sequence[str], tokenizer: Tokenizer) -> None:
        session, others = draft.session, tuple(each for each in scopes if each != self.own)
        self.sessions.append(session.id)
        self.further = [x for x in dict.fromkeys([*self.further, *others, NO_MATTER]) if x != self.own]
        found, released = dict(session.absent_names), set[str]()
        if masking := session.masking:
            sent = tuple(turn.content for turn in masking.messages) or (masking.prompt,)
            self.sent = () if self.masked else sent
            if not self.masked:
                self.masked, self.masks = True, masking.masks
            released.update(map(term_key, masking.terms.release))
            self.released = list(dict.fromkeys([*self.released, *masking.terms.release]))
            self.chosen.update(map(term_key, masking.terms.hide), released)
            # The words that its models built on a placeholder. [Person 1]ian was shown as Idaian.
            written = tokenizer.decode([*session.prompt[-_SEAM:], *draft.tokens])
            built = {
                shown: kind_of(plain_label(word[1]))
                for word in _WORD_WITH_PLACEHOLDER.finditer(written)
                if word[0].removesuffix("s").strip("[]") != word[1]
                and (shown := masking.reveal(word[0])) != word[0]
            }
            found = built | found | {mask.text: kind_of(mask.placeholder) for mask in masking.masks}
        self.found |= found
        hidden = {term: found[term] for term in found if not released or term_key(term) not in released}
        self.hidden |= hidden
        if not (masking and session.matter and scope_of(session.matter) == self.own):
            self.unweighed.setdefault((frozenset(released), others), {}).update(hidden)
        self._require_few()

    def _require_few(self) -> None:
        choices.require_few(len(self.found) + len(self.chosen))
        held = sum(len(keys) + len(scopes) + len(names) for (keys, scopes), names in self.unweighed.items())
        choices.require_few(held // _GROUPS_A_TERM)
        if len(self.further) >= _MOST_SCOPES:
            raise RequestError(
                f"a session can descend from {_MOST_SCOPES:,} matters; send its text anew", "mask"
            )


def named_by(request: SessionRequest) -> list[str]:
    """Its sources, nearest first."""
    referred = request.referred if isinstance(request, ConversationRequest) else ()
    return list(dict.fromkeys(filter(None, (request.parent, request.mask_like, *reversed(referred)))))


def no_such_answer(session: str) -> ApiError:
    message = (
        f"a message has the id of session {session}, which is deleted or is not yours, so what that hid is "
        "not known; leave the id out, and send mask if its text needs it"
    )
    return ApiError(404, "session_not_found", message, "id")


def no_such_parent(field: str = "parent") -> RequestError:
    return RequestError(f"{field} must be the id of one of your sessions", field)

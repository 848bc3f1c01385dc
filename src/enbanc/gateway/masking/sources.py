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
from enbanc.gateway.masking.choices import Line
from enbanc.masking.match.placeholders import kind_of
from enbanc.store.tables.families import family_of, is_origin
from enbanc.store.tables.scopes import digest, is_matter, matter_key

_MOST_SCOPES = 1000
_LINES_A_TERM = 20
"""Each line holds its own terms, so together they may have this many times the limit on different ones."""
_WORD_WITH_PLACEHOLDER = re.compile(rf"\w{{0,40}}(?:\[?({RESPELT.pattern})\]?\w{{0,40}}){{1,4}}")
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
    families: list[str] = field(default_factory=list)
    """Of those with no matter, nearest first. They need not be stored yet."""
    origins: set[str] = field(default_factory=set)
    """Of the first drafts that they grew from."""
    lines: dict[tuple[str, ...], Line] = field(default_factory=dict)
    """Sources with the same matter and scopes are of one line."""

    def add(self, draft: Transcript, scopes: Sequence[str], tokenizer: Tokenizer) -> None:
        """`scopes` includes its origins."""
        session = draft.session
        self.origins.update(filter(is_origin, scopes))
        scopes = [each for each in scopes if not is_origin(each)]
        self.sessions.append(session.id)
        self.scopes = list(dict.fromkeys([*self.scopes, *scopes]))
        if not session.matter:
            has_one = scopes and not is_matter(scopes[0])
            self.families.append(scopes[0] if has_one else family_of(session.id))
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
                shown: kind_of(plain_label(word[1]))
                for word in _WORD_WITH_PLACEHOLDER.finditer(written)
                if word[0].removesuffix("s").strip("[]") != word[1]
                and (shown := masking.reveal(word[0])) != word[0]
            }
            found = built | found | {mask.text: kind_of(mask.placeholder) for mask in masking.masks}
        self.found |= found
        hidden = {term: found[term] for term in found if not released or term_key(term) not in released}
        if masking:
            matter = matter_key(session.matter) if session.matter else ""
            self._join(Line(digest(tuple(scopes) or session.id), matter, scopes, hidden, released))
        else:  # It brought its scopes together without weighing one's releases against another's names.
            for scope in scopes:
                self._join(Line(digest((scope,)), scope, [scope], {}, set()))
            if hidden:
                self._join(Line(digest(session.id), "", [], hidden, set()))
        self._require_few()

    def _join(self, new: Line) -> None:
        line = self.lines.setdefault((new.matter, *new.scopes), new)
        line.name = min(line.name, new.name)
        line.hidden |= new.hidden
        line.released &= new.released

    def _require_few(self) -> None:
        choices.require_few(len(self.found) + len(self.chosen))
        choices.require_few(
            sum(len(x.scopes) + len(x.hidden) + len(x.released) for x in self.lines.values()) // _LINES_A_TERM
        )
        if max(len(self.scopes), len(self.origins) // 2) >= _MOST_SCOPES:  # A first draft has two.
            message = (
                f"a session can descend from {_MOST_SCOPES:,} matters or first drafts; send its text anew"
            )
            raise RequestError(message, "mask")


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

"""What a new session takes over from the sessions whose words it has: its parent, and those it refers to."""

import re
from dataclasses import dataclass, field

from enbanc.domain.masks import LABEL, Mask
from enbanc.domain.request import RequestError
from enbanc.domain.session import Transcript
from enbanc.domain.spelling import term_key
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.masking import choices
from enbanc.masking.match.placeholders import kind_of

_MOST_MATTERS = 20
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
    matters: set[str] = field(default_factory=set)

    def add(self, draft: Transcript, tokenizer: Tokenizer) -> None:
        session = draft.session
        self.sessions.append(session.id)
        self.matters |= {session.matter} - {""}
        if masking := session.masking:
            sent = tuple(turn.content for turn in masking.messages) or (masking.prompt,)
            self.sent = () if self.masked else sent
            if not self.masked:
                self.masked, self.masks = True, masking.masks
            self.chosen.update(map(term_key, (*masking.terms.hide, *masking.terms.release)))
            # The words that its models built on a placeholder. [Person 1]ian was shown as Idaian.
            written = tokenizer.decode([*session.prompt[-_SEAM:], *draft.tokens])
            self.found |= {
                shown: kind_of(word[1])
                for word in _WORD_WITH_PLACEHOLDER.finditer(written)
                if word[0].removesuffix("s").strip("[]") != word[1]
                and (shown := masking.reveal(word[0])) != word[0]
            }
            self.found |= dict(session.absent_names)
            self.found |= {mask.text: kind_of(mask.placeholder) for mask in masking.masks}

    def require_few(self) -> None:
        choices.require_few(len(self.found) + len(self.chosen))
        if len(self.matters) > _MOST_MATTERS:
            raise RequestError(f"a session can take its words from {_MOST_MATTERS} matters", "mask")


def no_such_parent(field: str = "parent") -> RequestError:
    return RequestError(f"{field} must be the id of one of your sessions", field)

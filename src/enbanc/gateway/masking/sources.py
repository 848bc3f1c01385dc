"""What a new session takes over from the sessions whose words it has: its parent, and those it refers to."""

import re
from dataclasses import dataclass, field

from enbanc.domain.masks import LABEL, Mask
from enbanc.domain.request import RequestError
from enbanc.domain.session import Transcript
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.masking import choices
from enbanc.gateway.masking.copies import Copies
from enbanc.gateway.masking.hiding import kind_of

MOST_INHERITED = 10_000
_MOST_MATTERS = 20
_WORD_WITH_PLACEHOLDER = re.compile(rf"\w{{0,40}}(?:\[?({LABEL.pattern})\]?\w{{0,40}}){{1,4}}")
_SEAM = 16
"""The tokens of a prompt that its output may join into one word."""


@dataclass
class Sources:
    masked: bool = False
    masks: tuple[Mask, ...] = ()
    """Of the first that is masked. The new session keeps those placeholders."""
    found: dict[str, str] = field(default_factory=dict)
    """The kind of each term that any of them hid."""
    choices: Copies = field(default_factory=Copies)
    absent_hides: Copies = field(default_factory=Copies)
    matters: set[str] = field(default_factory=set)

    def add(self, draft: Transcript, tokenizer: Tokenizer) -> None:
        session = draft.session
        self.matters |= {session.matter} - {""}
        if masking := session.masking:
            if not self.masked:
                self.masked, self.masks = True, masking.masks
            self.choices.add(choices.of(session), session.matter)
            self.absent_hides.add(session.absent_hides)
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

    def requests(self) -> set[str]:
        """Those that made its releases."""
        return self.choices.requests() | self.absent_hides.requests()

    def pass_over(self, refused: set[str]) -> None:
        self.choices.pass_over(refused)
        self.absent_hides.pass_over(refused)

    def require_few(self) -> None:
        terms = len(self.found) + self.choices.size() + self.absent_hides.size()
        if terms > MOST_INHERITED or len(self.matters) > _MOST_MATTERS:
            limit = f"{MOST_INHERITED:,} masked terms, in {_MOST_MATTERS} matters"
            raise RequestError(f"the sessions that this one takes its words from can have {limit}", "mask")

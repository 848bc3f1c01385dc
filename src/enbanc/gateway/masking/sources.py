"""What a new session takes over from the sessions whose words it has: its parent, and those it refers to."""

import re
from dataclasses import dataclass, field

from enbanc.domain.masks import LABEL, Choice, Mask
from enbanc.domain.request import RequestError
from enbanc.domain.session import Transcript
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.masking import choices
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
    choices: dict[Choice, str] = field(default_factory=dict)
    """Each with the label of its session's matter."""
    absent_hides: dict[Choice, None] = field(default_factory=dict)
    matters: set[str] = field(default_factory=set)

    def add(self, draft: Transcript, tokenizer: Tokenizer) -> None:
        session = draft.session
        self.matters |= {session.matter} - {""}
        if masking := session.masking:
            if not self.masked:
                self.masked, self.masks = True, masking.masks
            self.choices |= dict.fromkeys(choices.of(session), session.matter)
            self.absent_hides |= dict.fromkeys(session.absent_hides)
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
        return {each.by for each in (*self.choices, *self.absent_hides)} - {""}

    def pass_over(self, refused: set[str]) -> None:
        self.choices = {each: matter for each, matter in self.choices.items() if each.by not in refused}
        self.absent_hides = {each: None for each in self.absent_hides if each.by not in refused}

    def require_few(self) -> None:
        terms = len(self.found) + len(self.choices) + len(self.absent_hides)
        if terms > MOST_INHERITED or len(self.matters) > _MOST_MATTERS:
            limit = f"{MOST_INHERITED:,} masked terms, in {_MOST_MATTERS} matters"
            raise RequestError(f"the sessions that this one takes its words from can have {limit}", "mask")

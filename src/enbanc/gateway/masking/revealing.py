"""A session's text as its user reads it."""

from collections.abc import Sequence

from enbanc.domain.masks import UNFINISHED, Masking
from enbanc.domain.session import Session
from enbanc.domain.settings import Settings
from enbanc.domain.text import Fed, TextStream
from enbanc.domain.tokenizer import Tokenizer


def readable_stream(tokenizer: Tokenizer, session: Session) -> TextStream:
    if session.masking and session.masking.masks:
        return RevealedStream(tokenizer, session.prompt, session.settings, session.masking)
    return TextStream(tokenizer, session.prompt, session.settings)


class RevealedStream(TextStream):
    """A masked session's text with the real words. What may grow into a placeholder is held back."""

    def __init__(
        self, tokenizer: Tokenizer, prompt: Sequence[int], settings: Settings, masking: Masking
    ) -> None:
        super().__init__(tokenizer, prompt, settings)
        self._masking = masking
        self._unclosed = ""

    @property
    def held(self) -> str:
        return self._masking.reveal(self._unclosed + super().held)

    def feed(self, tokens: Sequence[int]) -> Fed:
        taken, released = super().feed(tokens)
        text = self._unclosed + released
        self._unclosed = tail[0] if (tail := UNFINISHED.search(text)) else ""
        return Fed(taken, self._masking.reveal(text.removesuffix(self._unclosed)))

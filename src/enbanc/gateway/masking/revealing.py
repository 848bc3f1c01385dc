"""A session's text as its user reads it."""

import json
from collections.abc import Sequence
from weakref import WeakValueDictionary

from msgspec.structs import replace

from enbanc.domain.constraints import Constraint
from enbanc.domain.masks import CONTEXT, Masking, Terms
from enbanc.domain.session import Session
from enbanc.domain.settings import Settings
from enbanc.domain.text import Fed, TextStream
from enbanc.domain.tokenizer import Tokenizer
from enbanc.domain.tools import MARK

_in_use: WeakValueDictionary[object, Masking] = WeakValueDictionary()
"""A user may hold thousands of streams, so they keep only the masks, and those of a session share them."""


def for_streaming(session: Session) -> Session:
    """Without the terms, which only its continuations need."""
    if not (masking := session.masking):
        return session
    light = replace(_shared(masking), prompt=masking.abridged_prompt(), possible_verbs=masking.possible_verbs)
    return replace(session, masking=light, absent_names=())


def _shared(masking: Masking) -> Masking:
    key = masking.masks, masking.rule
    return _in_use.setdefault(key, Masking("", (), masking.masks, Terms(), rule=masking.rule))


def readable_stream(tokenizer: Tokenizer, session: Session) -> TextStream:
    if session.masking and session.masking.masks:
        return RevealedStream(tokenizer, session.prompt, session.settings, session.masking)
    if session.masking:
        return WatchedStream(tokenizer, session.prompt, session.settings, session.masking)
    return TextStream(tokenizer, session.prompt, session.settings)


class WatchedStream(TextStream):
    """The text of a masked session that had nothing to hide. The models may still make placeholders up."""

    def __init__(
        self, tokenizer: Tokenizer, prompt: Sequence[int], settings: Settings, masking: Masking
    ) -> None:
        super().__init__(tokenizer, prompt, settings)
        self._masking, self._said = _shared(masking), ""

    def feed(self, tokens: Sequence[int]) -> Fed:
        fed = super().feed(tokens)
        self._said += fed.text
        return fed

    def unknown_placeholders(self) -> list[str]:
        return self._masking.unknown_placeholders(self._said + self.held)


class RevealedStream(TextStream):
    """A masked session's text with the real words. What may grow into a placeholder is held back."""

    def __init__(
        self, tokenizer: Tokenizer, prompt: Sequence[int], settings: Settings, masking: Masking
    ) -> None:
        super().__init__(tokenizer, prompt, settings)
        self._plain = self._escaped = _shared(masking)
        constraint = settings.constraint or Constraint()
        self._is_json, self._may_call = bool(constraint.schema), bool(constraint.tools)
        if self._is_json or self._may_call:  # In JSON, a placeholder can stand only in a string.
            masks = (
                replace(mask, text=json.dumps(mask.text, ensure_ascii=False)[1:-1]) for mask in masking.masks
            )
            self._escaped = _shared(replace(masking, masks=tuple(masks)))
        self._before = "" if constraint.has_form or constraint.tools else masking.prompt[-CONTEXT:]
        self._own_labels = "\n".join(masking.own_labels())
        self._said = self._unclosed = ""
        self._stops_in_numbers = any(stop[:1].isdigit() for stop in settings.stop)

    @property
    def _masking(self) -> Masking:
        return self._escaped if self._is_json and not self.gives_thought else self._plain

    @property
    def held(self) -> str:
        cut_off = self.finish_reason != "stop" or self._stops_in_numbers
        masking, tail = self._masking, self._masking.unfinished(self._unclosed)
        head = self._unclosed.removesuffix(tail)
        last = masking.reveal_end(tail + super().held, self._before + head, cut_off=cut_off)
        return masking.reveal(head, self._before) + last

    def feed(self, tokens: Sequence[int]) -> Fed:
        taken, released = super().feed(tokens)
        text, before = self._unclosed + released, self._before
        # A label just before the tail waits too: it reads one way if the text ends here, and another if not.
        tail = self._masking.unfinished(text)
        self._unclosed = self._masking.unfinished(text.removesuffix(tail)) + tail if tail else ""
        text = text.removesuffix(self._unclosed)
        self._before = (before + text)[-CONTEXT:]
        words = ""
        if self._may_call and not (self._is_json or self.gives_thought) and MARK in before + text:
            cut = (before + text).index(MARK) + len(MARK) - len(before)
            words, text, before, self._is_json = self._plain.reveal(text[:cut], before), text[cut:], "", True
        self._said += (revealed := words + self._masking.reveal(text, before, self._unclosed))
        return Fed(taken, revealed)

    def unknown_placeholders(self) -> list[str]:
        """Those of the whole text, once it has ended."""
        return replace(self._masking, prompt=self._own_labels).unknown_placeholders(self._said + self.held)

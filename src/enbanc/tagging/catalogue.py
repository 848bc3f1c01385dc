"""The texts that are common to all users, in one roster's tokens."""

import asyncio
import contextlib
import itertools

import numpy as np

from enbanc.decoding.arrays import I32
from enbanc.domain.layouts import LAYOUTS, lay_out
from enbanc.domain.prompts import for_models
from enbanc.domain.tokenizer import Tokenizer, fingerprint_of
from enbanc.domain.turn import Turn
from enbanc.forest.prefixes import Prefixes
from enbanc.store.tables.precedents import Precedents

_LONGEST_PRECEDENT = 1 << 18
"""Tokens. So many fit in one message."""


class Catalogue:
    def __init__(self, tokenizer: Tokenizer, context: int) -> None:
        self._tokenizer = tokenizer
        self._longest = min(context - 1, _LONGEST_PRECEDENT)
        self._openings: dict[str, I32] = {}
        self.common: Prefixes[str] = Prefixes()
        self.texts: dict[str, I32] = {}
        """What the servers keep read, by name: each precedent as a prompt, and then in each layout."""

    async def update(self, precedents: Precedents, published: list[str]) -> None:
        edition = self._update_openings()
        layouts = LAYOUTS if edition else ()
        wanted = {name: (name, "") for name in published} | {
            f"{name} {layout} {edition}": (name, layout) for layout in layouts for name in published
        }
        for withdrawn in self.texts.keys() - wanted.keys():
            self.common.remove(self.texts.pop(withdrawn), withdrawn)
        for key, (name, layout) in wanted.items():
            if key not in self.texts and (precedent := await precedents.get(name)):
                tokens = await asyncio.to_thread(self._tokens, layout, precedent.text)
                self.texts[key] = np.array(tokens[: self._longest], np.int32)
                self.common.add(self.texts[key], key)

    def _update_openings(self) -> str:
        """What a chat template puts before the first message is as common as any published text.

        Returns its fingerprint, which changes daily if the template writes the date, or nothing without one.
        """
        chats = [Turn("user", "?")], [Turn("system", "?"), Turn("user", "?")]
        openings = [np.array(tokens, np.int32) for tokens in map(self._chat, chats) if tokens]
        latest = {fingerprint_of(opening.tobytes()): opening for opening in openings}
        for key in self._openings.keys() - latest.keys():
            self.common.remove(self._openings[key], key)
        for key in latest.keys() - self._openings.keys():
            self.common.add(latest[key], key)
        self._openings = latest
        return next(iter(latest), "")

    def _tokens(self, layout: str, text: str) -> list[int]:
        """A text that the template refuses is kept only as a prompt. A server holds equal texts once."""
        return (layout and self._wrapped(layout, text)) or self._tokenizer.encode(for_models(text))

    def _wrapped(self, layout: str, text: str) -> list[int]:
        """The tokens that come before the lawyer's words."""
        one, other = (self._chat(lay_out(layout, text, words)) for words in "AZ")
        shared = itertools.takewhile(lambda pair: pair[0] == pair[1], zip(one, other, strict=False))
        return [token for token, _ in shared]

    def _chat(self, turns: list[Turn]) -> list[int]:
        with contextlib.suppress(ValueError):  # there is no template, or it takes no such conversation
            return self._tokenizer.encode_messages(turns)
        return []

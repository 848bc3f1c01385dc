"""Provenance by text instead of by token, which is how a reader asks for it."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from enbanc.domain.roster import Member
from enbanc.domain.session import Span, Transcript
from enbanc.gateway.cluster.catalog import Entry
from enbanc.gateway.masking.revealing import readable_stream


class Passage(msgspec.Struct, gc=False):
    start: int
    count: int
    text: str
    servers: list[int]
    """Each firm's server number, in the order of `firms`."""


class Passages(msgspec.Struct):
    """The passages' texts, joined, are the session's text."""

    firms: tuple[Member, ...]
    passages: list[Passage]

    @property
    def text(self) -> str:
        return "".join(passage.text for passage in self.passages)


def passages(entry: Entry, transcript: Transcript, text: str, spans: Sequence[Span]) -> Passages:
    """`spans` may have been read later than `transcript`, and so cover more."""
    session, tokens = transcript.session, transcript.tokens
    # A stop string holds text back, which would credit it to the servers of later tokens.
    stream = readable_stream(entry.tokenizer, replace(session, settings=replace(session.settings, stop=())))
    found: list[Passage] = []
    offset = 0
    for span in spans:
        if own := tokens[span.start : span.start + span.count]:
            end = offset + len(stream.feed(own).text)
            found.append(Passage(span.start, len(own), text[offset:end], list(span.servers)))
            offset = end
    if found:
        found[-1].text += text[offset:]
    return Passages(entry.roster.members, found)

"""Holds a request to the preview that its user read."""

import hashlib

import msgspec

from enbanc.domain.masks import Masking
from enbanc.domain.session import NewSession
from enbanc.gateway.http.replies import ApiError


class Preview(Masking, frozen=True, kw_only=True):
    """A masking, and as `preview` a digest of the tokens and constraint that the firms would get.

    `version` is that of the user's choices. A release that she chooses on seeing this gives it as `seen`.
    """

    preview: str
    version: int


class Progress(msgspec.Struct):
    """The characters of a prompt that have been searched for names."""

    searched: int = 0
    length: int = 0

    def add(self, characters: int) -> None:
        self.searched = min(self.searched + characters, self.length)  # Passages may overlap.


def of(new: NewSession, version: int) -> Preview:
    assert new.masking
    return Preview(**msgspec.structs.asdict(new.masking), preview=_digest(new), version=version)


def require(preview: str | None, new: NewSession) -> None:
    if preview not in (None, _digest(new)):
        message = "the firms would not get what this preview showed, so nothing was sent; ask for a new one"
        raise ApiError(409, "preview_changed", message, "preview")


def _digest(new: NewSession) -> str:
    automaton = new.settings.constraint.automaton if new.settings.constraint else b""
    return hashlib.sha256(msgspec.msgpack.encode(new.prompt) + automaton).hexdigest()

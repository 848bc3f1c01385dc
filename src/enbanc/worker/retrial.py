"""A process that stays in dispute must score the disputed position as a new process does, or end.

`enbanc worker check` tests a new process, so only then does it say anything of the one that is to be trusted.
"""

import asyncio
import os
import sys
from pathlib import Path
from subprocess import DEVNULL, PIPE

import msgspec

from enbanc.models.firms import load_model
from enbanc.wire.hearing import Summons, Testimony
from enbanc.worker.testimony import give_testimony
from enbanc.worker.watched import unsound

_LOADING_S = 900.0


async def require_as_new(folder: str, summons: Summons, own: Testimony) -> None:
    """Raise Unsound unless a new process gives this testimony."""
    command = sys.executable, "-P", "-m", __name__, folder
    try:
        other = await asyncio.create_subprocess_exec(*command, stdin=PIPE, stdout=PIPE, stderr=DEVNULL)
        try:
            async with asyncio.timeout(_LOADING_S):
                said, _ = await other.communicate(msgspec.msgpack.encode(summons))
        finally:
            if other.returncode is None:
                other.kill()
    except OSError:  # as a time-out is too
        said = b""
    if not said:
        raise unsound(
            summons.model, "it is in dispute, and no second process could load the model to compare"
        )
    if said != msgspec.msgpack.encode(own):
        raise unsound(summons.model, "it scores a disputed position otherwise than a new process does")


def _testify(folder: Path) -> None:
    summons = msgspec.msgpack.decode(sys.stdin.buffer.read(), type=Summons)
    with os.fdopen(os.dup(1), "wb") as answer:
        os.dup2(2, 1)  # A back end may print.
        model = load_model(folder).by_fingerprint()[summons.model]
        answer.write(msgspec.msgpack.encode(give_testimony(model, summons)))


if __name__ == "__main__":
    _testify(Path(sys.argv[1]))

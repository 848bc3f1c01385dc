"""What a roster needs to know of models. Another process loads them, so that this one stays small."""

import contextlib
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path

import msgspec

from enbanc.domain.roster import Vocabulary
from enbanc.errors import Explained
from enbanc.models.errors import ModelError
from enbanc.models.firms import load_model


class Description(msgspec.Struct):
    fingerprints: list[str]
    """The present one first."""
    vocabulary: Vocabulary
    context: int
    unportable: str


def describe(folders: Sequence[Path]) -> list[Description]:
    """Raises ModelError."""
    command = [sys.executable, "-m", __name__, *map(str, folders)]
    ended = subprocess.run(command, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, check=False)
    if ended.returncode:
        raise ModelError(f"the process that loads the models ended with status {ended.returncode}")
    answer: list[Description] | str = msgspec.json.decode(
        ended.stdout.splitlines()[-1], type=list[Description] | str
    )
    if isinstance(answer, str):
        raise ModelError(answer)
    return answer


def _description(folder: Path) -> Description:
    model = load_model(folder)
    return Description(list(model.by_fingerprint()), model.vocabulary, int(model.context), model.unportable)


def _answer(folders: Sequence[str]) -> list[Description] | str:
    try:
        with contextlib.redirect_stdout(sys.stderr):
            return [_description(Path(folder)) for folder in folders]
    except (Explained, OSError) as error:
        return str(error)


if __name__ == "__main__":
    sys.stdout.buffer.write(b"\n" + msgspec.json.encode(_answer(sys.argv[1:])))

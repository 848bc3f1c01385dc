"""The error for a model folder that will not do, and reading a folder's JSON with it."""

from pathlib import Path
from typing import TypeVar

import msgspec

from enbanc.errors import Explained

_Content = TypeVar("_Content")


class ModelError(Explained, ValueError):
    """A model cannot be built or loaded. The message names the file and the fix."""


def read_json(path: Path, kind: type[_Content]) -> _Content:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=kind)
    except OSError as error:
        raise ModelError(
            f"{path.parent} is not a model folder: cannot read {path.name} ({error.strerror})"
        ) from None
    except (msgspec.DecodeError, UnicodeError) as error:
        raise ModelError(f"{path}: {error}") from None

"""What every model folder tells about itself: which back end reads it, and its tokenizer."""

from pathlib import Path
from typing import TypeVar

import msgspec

from enbanc.domain.tokenizer import Tokenizer, TokenizersJson
from enbanc.errors import Explained

CARD = "enbanc.json"
TOKENIZER = "tokenizer"
_HUB_CONFIG, _HUB_TOKENIZER = "config.json", "tokenizer.json"

_Content = TypeVar("_Content")


class ModelError(Explained, ValueError):
    """A model cannot be built or loaded. The message names the file and the fix."""


class Card(msgspec.Struct, frozen=True):
    """The content of enbanc.json. A back end may add keys of its own."""

    backend: str


class _ControlTokens(msgspec.Struct):
    eos_token_id: int | list[int]
    bos_token_id: int | None = None


def read_json(path: Path, kind: type[_Content]) -> _Content:
    try:
        return msgspec.json.decode(path.read_text(encoding="utf-8-sig"), type=kind)
    except OSError as error:
        raise ModelError(
            f"{path.parent} is not a model folder: cannot read {path.name} ({error.strerror})"
        ) from None
    except (msgspec.DecodeError, UnicodeError) as error:
        raise ModelError(f"{path}: {error}") from None


def write_card(folder: Path, card: Card) -> None:
    (folder / CARD).write_bytes(msgspec.json.format(msgspec.json.encode(card)) + b"\n")


def backend_of(folder: Path) -> str:
    """A folder as Transformers saves it needs no card."""
    if (folder / _HUB_CONFIG).exists() and not (folder / CARD).exists():
        return "transformers"
    return read_json(folder / CARD, Card).backend


def load_tokenizer(folder: Path) -> Tokenizer:
    """The tokenizer of the model in `folder`: its file `tokenizer`, or else Hugging Face's."""
    if (folder / _HUB_CONFIG).exists() and not (folder / TOKENIZER).is_file():
        path, control = folder / _HUB_TOKENIZER, read_json(folder / _HUB_CONFIG, _ControlTokens)
    else:
        path, control = folder / TOKENIZER, None
    try:
        blob = path.read_bytes()
        if control is not None:
            eos = control.eos_token_id if isinstance(control.eos_token_id, int) else control.eos_token_id[0]
            blob = TokenizersJson.pack(
                blob, eos if control.bos_token_id is None else control.bos_token_id, eos
            )
        return Tokenizer.from_bytes(blob)
    except (OSError, ValueError) as error:
        raise ModelError(f"cannot load the tokenizer {path}: {error}") from None

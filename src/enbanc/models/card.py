"""The card of a model folder: which back end reads it, and what a roster needs to know of it."""

from pathlib import Path

import msgspec

from enbanc.domain.roster import Vocabulary
from enbanc.domain.tokenizer import Tokenizer

CARD = "enbanc.json"
TOKENIZER = "tokenizer"


class ModelError(ValueError):
    """A model cannot be built or loaded. The message names the file and the fix."""


class Card(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    """The content of a folder's enbanc.json."""

    backend: str
    vocabulary: Vocabulary
    context: int
    checksum: str = ""
    """Of the files, where the back end keeps one."""


def read_card(folder: Path) -> Card:
    path = folder / CARD
    try:
        return msgspec.json.decode(path.read_bytes(), type=Card)
    except OSError as error:
        raise ModelError(f"{folder} is not a model folder: cannot read {CARD} ({error.strerror})") from None
    except msgspec.DecodeError as error:
        raise ModelError(f"{path}: {error}") from None


def write_card(folder: Path, card: Card) -> None:
    (folder / CARD).write_bytes(msgspec.json.format(msgspec.json.encode(card)) + b"\n")


def load_tokenizer(folder: Path) -> Tokenizer:
    """The tokenizer of the model in `folder`."""
    path = folder / TOKENIZER
    try:
        return Tokenizer.from_bytes(path.read_bytes())
    except (OSError, ValueError) as error:
        raise ModelError(f"cannot load the tokenizer {path}: {error}") from None

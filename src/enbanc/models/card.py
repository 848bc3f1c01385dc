"""What every model folder tells about itself: which back end reads it, and its tokenizer."""

import contextlib
from collections.abc import Callable, Sequence
from pathlib import Path

import msgspec

from enbanc.domain.hub_tokenizer import pack, pack_format_1
from enbanc.domain.roster import Vocabulary
from enbanc.domain.tokenizer import Tokenizer
from enbanc.files import write_private
from enbanc.models.adapters import ADAPTER_CONFIG, base_of
from enbanc.models.errors import ModelError as ModelError
from enbanc.models.errors import read_json as read_json
from enbanc.models.special_tokens import TOKENIZER_CONFIG, TOKENIZER_JSON, declared_tokens, token_names

CARD = "enbanc.json"
TOKENIZER = "tokenizer"
_HUB_CONFIG, _GENERATION_CONFIG = "config.json", "generation_config.json"
_TEMPLATE = "chat_template.jinja"
_FIRST_VOCABULARY = "enbanc-first-vocabulary"


class Card(msgspec.Struct, frozen=True):
    """The content of enbanc.json. A back end may add keys of its own."""

    backend: str


class _ControlTokens(msgspec.Struct):
    eos_token_id: int | list[int] | None = None
    bos_token_id: int | None = None

    @property
    def ends(self) -> list[int]:
        return [self.eos_token_id] if isinstance(self.eos_token_id, int) else self.eos_token_id or []


class _NamedTemplate(msgspec.Struct):
    name: str
    template: str


class _Templates(msgspec.Struct):
    chat_template: str | list[_NamedTemplate] | None = None


def write_card(folder: Path, card: Card) -> None:
    (folder / CARD).write_bytes(msgspec.json.format(msgspec.json.encode(card)) + b"\n")


def backend_of(folder: Path) -> str:
    """A folder as Transformers or PEFT saves it needs no card."""
    if _is_hub_folder(folder) and not (folder / CARD).exists():
        return "transformers"
    return read_json(folder / CARD, Card).backend


def load_tokenizer(folder: Path) -> Tokenizer:
    """The tokenizer of the model in `folder`: its file `tokenizer`, or else Hugging Face's."""
    return _tokenizer(folder, named_eos=True)


def _without_named_eos(folder: Path) -> Tokenizer:
    """As fingerprints and rosters have it from enbanc 0.4, in which only the configs' ids ended a text."""
    return _tokenizer(folder, named_eos=False)


def _tokenizer(folder: Path, *, named_eos: bool) -> Tokenizer:
    if not _has_hub_tokenizer(folder):
        return _load(folder / TOKENIZER, bytes)
    # Saving the tokenizer beside an adapter can rewrite how text is split, so of that copy only the added
    # tokens are read.
    base = base_of(folder)
    homes = dict.fromkeys((base, folder))
    configs = [
        home / name for home in homes for name in (_HUB_CONFIG, _GENERATION_CONFIG) if (home / name).exists()
    ]
    ends = list(dict.fromkeys(end for path in configs for end in read_json(path, _ControlTokens).ends))
    if not ends:
        raise ModelError(f"{folder / _HUB_CONFIG} or {_GENERATION_CONFIG} must give eos_token_id")
    template = _template(folder) or _template(base)
    named = token_names(base) | token_names(folder)
    names, eos = named if template else {}, named.get("eos_token") if named_eos else None
    declared = declared_tokens(base, folder)
    return _load(base / TOKENIZER_JSON, lambda content: pack(content, ends, template, names, declared, eos))


def format_1_tokenizer(folder: Path) -> Tokenizer:
    """The folder's tokenizer as rosters of enbanc 0.1 have it: BOS before every prompt, and one EOS."""
    base = base_of(folder)
    control = read_json(base / _HUB_CONFIG, _ControlTokens) if _has_hub_tokenizer(folder) else None
    if not (control and control.ends):
        return _without_named_eos(folder)
    eos = control.ends[0]
    bos = eos if control.bos_token_id is None else control.bos_token_id
    declared = declared_tokens(base, folder)
    return _load(base / TOKENIZER_JSON, lambda content: pack_format_1(content, bos, eos, declared))


def fingerprinted_vocabularies(folder: Path) -> list[Vocabulary]:
    """What a model's fingerprint covers of its tokenizer, and then what it covered in 0.4, if more.

    Conventions are the roster's and change no probability.
    """
    released = format_1_tokenizer(folder).vocabulary
    if not released.splitter:
        return [released]
    bare = Vocabulary(released.splitter, released.size, 0, ())
    return list(dict.fromkeys([bare, released, _first_seen(folder / _FIRST_VOCABULARY, released)]))


def _first_seen(file: Path, vocabulary: Vocabulary) -> Vocabulary:
    """As it was before any edit of the conventions. A roster may have the fingerprint that covers that."""
    with contextlib.suppress(OSError, msgspec.DecodeError):
        if not file.exists():
            write_private(file, msgspec.json.encode(vocabulary))
            file.chmod(0o644)
        if (first := msgspec.json.decode(file.read_bytes(), type=Vocabulary)).shares_tokens(vocabulary):
            return first
    return vocabulary


def roster_tokenizer(fingerprint: str, rosters: Path, models: Sequence[Path]) -> Tokenizer:
    """A roster's tokenizer without the store: the copy in the folder `rosters`, or a model folder's."""
    if (copy := rosters / f"{fingerprint}.tokenizer").exists():
        return _load(copy, bytes)
    for folder in models:
        for load in (load_tokenizer, _without_named_eos, format_1_tokenizer):
            if (tokenizer := load(folder)).fingerprint == fingerprint:
                return tokenizer
    raise ModelError(f"neither {rosters} nor the models' folders hold the tokenizer {fingerprint}")


def _is_hub_folder(folder: Path) -> bool:
    return (folder / _HUB_CONFIG).exists() or (folder / ADAPTER_CONFIG).exists()


def _has_hub_tokenizer(folder: Path) -> bool:
    return _is_hub_folder(folder) and not (folder / TOKENIZER).is_file()


def _load(path: Path, as_stored: Callable[[bytes], bytes]) -> Tokenizer:
    try:
        return Tokenizer.from_bytes(as_stored(path.read_bytes()))
    except (OSError, ValueError) as error:
        raise ModelError(f"cannot load the tokenizer {path}: {error}") from None


def _template(folder: Path) -> str:
    """The chat template that Transformers would use, or none."""
    if (folder / _TEMPLATE).exists():
        try:
            return (folder / _TEMPLATE).read_text(encoding="utf-8-sig")
        except (OSError, UnicodeError) as error:
            raise ModelError(f"cannot read {folder / _TEMPLATE}: {error}") from None
    if not (folder / TOKENIZER_CONFIG).exists():
        return ""
    found = read_json(folder / TOKENIZER_CONFIG, _Templates).chat_template or ""
    if isinstance(found, str):
        return found
    return next((each.template for each in found if each.name == "default"), "")

"""The tokens that a Transformers folder declares outside the base model's tokenizer.json."""

from pathlib import Path
from typing import Any, TypeVar

import msgspec

from enbanc.domain.hub_tokenizer import Declared
from enbanc.models.errors import ModelError, read_json

TOKENIZER_JSON, TOKENIZER_CONFIG = "tokenizer.json", "tokenizer_config.json"
_MAP, _ADDED, _DECODER = "special_tokens_map.json", "added_tokens.json", "added_tokens_decoder"
_LISTS = ("additional_special_tokens", "extra_special_tokens")
_Kind = TypeVar("_Kind")


class _AddedTokens(msgspec.Struct):
    added_tokens: list[Declared] = []


def declared_tokens(base: Path, folder: Path) -> list[Declared]:
    """In the order in which Transformers adds them. `folder` is `base`, or an adapter of it."""
    tokens = _declared_in(base, own_file=False)
    return tokens if folder == base else tokens + _declared_in(folder, own_file=True)


def token_names(folder: Path) -> dict[str, str]:
    """The variables by which a chat template names control tokens."""
    return {key: token.content for key, token in _named(folder, _settings(folder)).items()}


def _declared_in(folder: Path, *, own_file: bool) -> list[Declared]:
    """Those with an id come first. `own_file` says whether to list what its tokenizer.json adds."""
    settings, numbered = _settings(folder), {}
    listed = [each for key in _LISTS if isinstance(settings.get(key), list) for each in settings[key]]
    special = [*_named(folder, settings).values(), *(_special(folder, each) for each in listed)]
    if _DECODER not in settings:
        names = {token.content for token in special}
        for name, number in _read(folder / _ADDED, dict[str, int]).items():
            numbered[number] = Declared(name, number, special=name in names, fixes_flags=False)
    if own_file and (folder / TOKENIZER_JSON).exists():
        added = read_json(folder / TOKENIZER_JSON, _AddedTokens).added_tokens
        numbered |= {token.id or 0: token for token in added}
    for number, token in _converted(folder, settings.get(_DECODER, {}), dict[int, Declared]).items():
        numbered[number] = msgspec.structs.replace(token, id=number)
    return [numbered[number] for number in sorted(numbered)] + special


def _settings(folder: Path) -> dict[str, Any]:
    """As in Transformers, special_tokens_map.json counts only where no `added_tokens_decoder` replaced it."""
    config = _read(folder / TOKENIZER_CONFIG, dict[str, Any])
    return config if _DECODER in config else config | _read(folder / _MAP, dict[str, Any])


def _named(folder: Path, settings: dict[str, Any]) -> dict[str, Declared]:
    named = {key: each for key, each in settings.items() if key.endswith("_token")}
    if isinstance(extra := settings.get("extra_special_tokens"), dict):
        named |= extra
    return {
        key: _special(folder, each) for key, each in named.items() if each and isinstance(each, str | dict)
    }


def _special(folder: Path, token: object) -> Declared:
    """Older files give a token as an object, and newer ones by its name."""
    given = _converted(folder, {"content": token} if isinstance(token, str) else token, Declared)
    return msgspec.structs.replace(given, id=None, special=True, fixes_flags=False)


def _read(path: Path, kind: type[dict[str, Any]]) -> dict[str, Any]:
    return read_json(path, kind) if path.exists() else {}


def _converted(folder: Path, content: object, kind: type[_Kind]) -> _Kind:
    try:
        return msgspec.convert(content, kind, str_keys=True)
    except msgspec.ValidationError as error:
        raise ModelError(f"{folder} declares a token that cannot be read: {error}") from None

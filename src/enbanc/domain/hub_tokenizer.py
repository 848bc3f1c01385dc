"""A Hugging Face tokenizer.json, byte-level or with byte fallback, packed with a roster's conventions."""

import contextlib
import datetime
import itertools
import re
import secrets
from collections.abc import Container, Mapping, Sequence
from typing import Any

import msgspec

from enbanc.domain.conversation import ChatFormat
from enbanc.domain.switches import Switches
from enbanc.domain.tokenizer import SAMPLE, Split, Tokenizer, fallback_piece, fingerprint_of
from enbanc.domain.turn import TemplateKwargs, Turn, today

# A byte-level vocabulary writes a printable Latin-1 byte as itself, and the others as U+0100 and on.
_UNPRINTABLE = [*range(33), *range(127, 161), 173]
_TO_LATIN_1 = dict(enumerate(_UNPRINTABLE, 256))
_PRIVATE_USE = range(0xF0000, 0x10FFFE)
_PRIVATE = re.compile("[\U000f0000-\U0010ffff]")
_LONGEST_TEMPLATE = 100_000  # it must fit in a message on a firm's link
_FLAGS = ("single_word", "lstrip", "rstrip", "normalized")
_TAG = re.compile(r"</?\w+>")
_MARK = re.compile(r"(?!</?think>)\s*[^\w\s].*\w.*", re.DOTALL)
"""Not a word, spacing or punctuation, nor the tags of a thought, which an assistant's message may hold."""


class Declared(msgspec.Struct, frozen=True):
    """A token that another file of a model's folder adds to tokenizer.json, or marks as special."""

    content: str
    id: int | None = None
    special: bool = False
    single_word: bool = False
    lstrip: bool = False
    rstrip: bool = False
    normalized: bool | None = None
    fixes_flags: bool = True
    """Whether its other flags replace those of an added token that is there already."""


class _Packed(msgspec.Struct, omit_defaults=True):
    """The stored form. Format 1 has only `bos`, which opens every prompt, and `eos`."""

    tokenizer: dict[str, Any]
    eos: int
    bos: int | None = None
    opening: tuple[int, ...] = ()
    more_eos: tuple[int, ...] = ()
    template: str = ""
    names: dict[str, str] = {}
    rendering: int = 1
    """The version of the way in which the template is run: see `Template`."""


def pack(
    tokenizer_json: bytes,
    ends: Sequence[int],
    template: str,
    names: Mapping[str, str],
    declared: Sequence[Declared] = (),
    eos_token: str | None = None,
) -> bytes:
    """The bytes of a tokenizer that opens prompts as the file says. `names` are the template's variables.

    The control token named `eos_token` ends a text too. Otherwise it would be banned.
    """
    model = _extended(_parse(tokenizer_json), declared)
    named = (at for at, x in model.get_added_tokens_decoder().items() if x.special and x.content == eos_token)
    ends = list(dict.fromkeys([*ends, *named]))
    model.no_padding()
    model.no_truncation()
    encoding = model.encode("a", add_special_tokens=True)
    added = itertools.takewhile(
        lambda pair: pair[1], zip(encoding.ids, encoding.special_tokens_mask, strict=True)
    )
    opening = tuple(token for token, _ in added)
    packed = _Packed(_splitter(model), ends[0], None, opening, tuple(ends[1:]), template, dict(names))
    packed.rendering = 2 if template else 1
    return msgspec.json.encode(packed, order="sorted")


def pack_format_1(tokenizer_json: bytes, bos: int, eos: int, declared: Sequence[Declared]) -> bytes:
    """The bytes by which rosters of enbanc 0.1 name this file."""
    splitter = _splitter(_extended(_parse(tokenizer_json), declared))
    return msgspec.json.encode(_Packed(splitter, eos, bos), order="sorted")


def _extended(model: Any, declared: Sequence[Declared]) -> Any:
    """`model` with those tokens. It is left as it is by one that it has already."""
    import tokenizers

    added = {token.content: token for token in model.get_added_tokens_decoder().values()}
    for token in declared:
        name, old = token.content, added.get(token.content)
        number = model.token_to_id(name)
        if token.special and old is None and _ids(model, name) == [number]:
            continue  # Some pad with an ordinary token, such as "!". It must stay text.
        flags = {flag: getattr(token if token.fixes_flags or not old else old, flag) for flag in _FLAGS}
        if flags["normalized"] is None:
            flags["normalized"] = not token.special
        new = tokenizers.AddedToken(name, special=token.special or bool(old and old.special), **flags)
        if repr(new) != repr(old):
            model.add_tokens([new])
            added[name] = new
        if token.id not in (None, model.token_to_id(name)):
            raise ValueError(
                f"the folder declares {name!r} as token {token.id}, but with this file it is "
                f"{model.token_to_id(name)}: save the model and its tokenizer again, with any adapter merged"
            )
    return model


def _splitter(model: Any) -> dict[str, Any]:
    """Only what decides the tokens, so that the same tokenizer saved twice has one fingerprint."""
    content: dict[str, Any] = msgspec.json.decode(model.to_str())
    return content | {"padding": None, "truncation": None, "post_processor": None}


class HubTokenizer(Tokenizer):
    def __init__(self, blob: bytes) -> None:
        super().__init__(blob)
        try:
            packed = msgspec.json.decode(blob, type=_Packed)
        except RecursionError:
            raise ValueError("it is nested too deeply") from None
        splitter = msgspec.json.encode(packed.tokenizer, order="sorted")
        self.splitter = fingerprint_of(splitter)
        self._model = _parse(splitter)
        self.parts = {
            name: fingerprint_of(msgspec.json.encode(part)) for name, part in packed.tokenizer.items()
        }
        self._model.encode_special_tokens = True  # which means: read their names as plain text
        self.opening = packed.opening if packed.bos is None else (packed.bos,)
        ends = (packed.eos, *packed.more_eos)
        byte_level = b'"ByteLevel"' in msgspec.json.encode(packed.tokenizer.get("decoder"))
        self.pieces, self._plain_pieces = _pieces(self._model, byte_level, (*self.opening, *ends))
        names = (self._model.id_to_token(token) for token, piece in enumerate(self.pieces) if not piece)
        self.control_names = tuple(filter(None, names))
        self.vocabulary = self._vocabulary(ends)
        if packed.bos is None:
            self.vocabulary = msgspec.structs.replace(
                self.vocabulary, splitter=self.splitter, chat=bool(packed.template)
            )
        try:
            self.leading_space = self._spell(self._split(SAMPLE)).startswith(" ")
        except Exception as error:  # the library raises nothing narrower
            raise ValueError(f"it cannot encode ordinary text: {error}") from None
        self.require_lossless()
        if len(packed.template) > _LONGEST_TEMPLATE:
            raise ValueError(f"its chat template has more than {_LONGEST_TEMPLATE:,} characters")
        self.template = packed.template
        # An added token may swallow the space between two words.
        self.is_bpe = packed.tokenizer["model"].get("type") == "BPE" and not any(
            (added.lstrip or added.rstrip) and (added.content[0].isalnum() or added.content[-1].isalnum())
            for added in self._model.get_added_tokens_decoder().values()
        )
        self._chat = _Chat(self._model, self.pieces, packed) if packed.template else None
        self.chat_format = self._chat.format if self._chat else None

    @property
    def plain_pieces(self) -> Sequence[bytes]:
        return self._plain_pieces

    def _split(self, text: str) -> list[int]:
        return _ids(self._model, text)

    def split_each(self, texts: list[str]) -> list[list[int]]:
        return [each.ids for each in self._model.encode_batch_fast(texts, add_special_tokens=False)]

    def _of_text(self, ids: list[int]) -> list[int]:
        return list(filter(self.pieces.__getitem__, ids))

    def encode_messages(
        self,
        messages: Sequence[Turn],
        date: datetime.date | None = None,
        variables: TemplateKwargs | None = None,
        split: Split | None = None,
    ) -> list[int]:
        if self._chat is None:
            return super().encode_messages(messages)
        text, tokens = self._chat.encode(messages, date or today(), variables or {}, split or self._split)
        self.require_spelled(text, tokens)
        return tokens


class _Chat:
    """Encodes a rendered template so that only the template's own text can name a control token.

    While the template runs, the characters that begin or end a control token's name are masked in the
    messages. So every name in the result is the template's. Each is swapped for a secret alias that the
    tokenizer knows, and the whole is encoded in one call, with the spacing that Transformers gives.

    A tag that the template looks for, such as `</think>`, stays unmasked unless it is part of such a name.

    An added token with which the template marks turns counts as a control token, even if it spells its name.
    The tokenizer still finds that in a message, so there it is replaced by ordinary tokens.
    """

    def __init__(self, model: Any, pieces: Sequence[bytes], packed: _Packed) -> None:
        from enbanc.domain.template import Template  # most nodes never need Jinja

        self._pieces = pieces
        self._template = Template(packed.template, packed.names, packed.rendering)
        self._own_characters = set(packed.template).union(*packed.names.values())
        added = model.get_added_tokens_decoder()
        banned = {added[token].content for token in added if not pieces[token]}
        spelt = [added[token].content for token in sorted(added)]
        self.format = ChatFormat(self._template, Switches(self._template, packed.template, spelt, banned))
        self._plain = {token: _spelt_out(token, pieces, added) for token in self._turn_marks(model)}
        controls = {token: added[token] for token in added if not pieces[token] or token in self._plain}
        self._spellings = {added[token].content: pieces[token].decode() for token in controls}
        secret = secrets.token_hex(16)
        self._aliases = {control.content: f"<{secret}:{token}>" for token, control in controls.items()}
        model.add_tokens([_renamed(control, self._aliases[control.content]) for control in controls.values()])
        self._controls = {model.token_to_id(f"<{secret}:{token}>"): token for token in controls}
        longest_first = sorted(self._aliases, key=len, reverse=True)
        self._names = re.compile("|".join(map(re.escape, longest_first)) or "(?!)")
        self._edges = sorted({ord(name[at]) for name in self._aliases for at in (0, -1)})
        every_name = "".join(self._aliases).casefold()
        tags = sorted(set(_TAG.findall(packed.template))) if packed.rendering > 1 else []
        harmless = [tag for tag in tags if tag.casefold() not in every_name and not self._names.search(tag)]
        self._tags = re.compile(f"({'|'.join(harmless) or '(?!)'})")

    def encode(
        self, messages: Sequence[Turn], date: datetime.date, variables: TemplateKwargs, split: Split
    ) -> tuple[str, list[int]]:
        """The rendered text without its control tokens, and all of its tokens."""
        used = self._own_characters.union(*(_PRIVATE.findall(message.content) for message in messages))
        masks = dict(zip(self._edges, (code for code in _PRIVATE_USE if chr(code) not in used), strict=False))
        if len(masks) < len(self._edges):
            raise ValueError("the messages hold too many private-use characters")
        masked = [Turn(each.role, self._masked(each.content, masks)) for each in messages]
        rendered = self._template.render(masked, date, **variables)
        unmask = {mask: edge for edge, mask in masks.items()}
        aliased = _swapped(self._names.sub(lambda name: self._aliases[name[0]], rendered), unmask)
        tokens = [
            self._controls.get(token, token)
            for found in split(aliased)
            for token in self._plain.get(found, (found,))
            if token in self._controls or self._pieces[token]
        ]
        return _swapped(self._names.sub(lambda name: self._spellings[name[0]], rendered), unmask), tokens

    def _turn_marks(self, model: Any) -> set[int]:
        """The added tokens that spell a mark, and that the template writes around messages."""
        added, written = model.get_added_tokens_decoder(), set()
        marks = {token for token in added if self._pieces[token] and _MARK.fullmatch(added[token].content)}
        turns = [Turn(role, "a") for role in ("system", "user", "assistant", "user")]
        for conversation in (turns, turns[1:], turns[-1:]) if marks else ():
            with contextlib.suppress(ValueError):  # A template may refuse a role.
                written.update(_ids(model, self._template.render(conversation, datetime.date(2000, 1, 1))))
        return marks & written

    def _masked(self, content: str, masks: Mapping[int, int]) -> str:
        parts = self._tags.split(content)
        parts[::2] = [_swapped(part, masks) for part in parts[::2]]
        return "".join(parts)


def _spelt_out(token: int, pieces: Sequence[bytes], added: Container[int]) -> list[int]:
    """Ordinary tokens for an added one's text, each the longest that fits. They stop where none does."""
    rest, tokens = pieces[token], []
    parts = {piece: at for at, piece in enumerate(pieces) if piece and piece in rest and at not in added}
    while part := max(filter(rest.startswith, parts), key=len, default=b""):
        tokens.append(parts[part])
        rest = rest[len(part) :]
    return tokens


def _swapped(text: str, few: Mapping[int, int]) -> str:
    """As `translate`, which looks every character up."""
    for old, new in few.items():
        text = text.replace(chr(old), chr(new))
    return text


def _renamed(control: Any, name: str) -> Any:
    return type(control)(name, **{flag: getattr(control, flag) for flag in _FLAGS})


def _ids(model: Any, text: str) -> list[int]:
    # Only the batch call lets other threads run meanwhile.
    [encoding] = model.encode_batch_fast([text], add_special_tokens=False)
    ids: list[int] = encoding.ids
    return ids


def _pieces(model: Any, byte_level: bool, controls: Sequence[int]) -> tuple[list[bytes], list[bytes]]:
    """With no bytes for the `controls`, and with them."""
    names = {token: name for name, token in model.get_vocab().items()}
    spell = _byte_level_piece if byte_level else fallback_piece
    pieces = {token: spell(name) for token, name in names.items()}
    for token, added in model.get_added_tokens_decoder().items():
        pieces[token] = b"" if added.special else added.content.replace("\u2581", " ").encode()
    for token in controls:
        if token not in names:
            raise ValueError(f"it has no token {token}, which is to be BOS or EOS")
    if max(names) >= 2 * len(names):
        raise ValueError(f"its {len(names)} tokens have ids of up to {max(names)}")
    plain = [pieces.get(token, b"") for token in range(max(names) + 1)]
    return [b"" if token in controls else piece for token, piece in enumerate(plain)], plain


def _byte_level_piece(name: str) -> bytes:
    return name.translate(_TO_LATIN_1).encode("latin-1", errors="ignore")


def _parse(tokenizer_json: bytes) -> Any:
    try:
        import tokenizers
    except ModuleNotFoundError:
        raise ValueError("a Hugging Face tokenizer needs the package `tokenizers`: install it") from None
    return tokenizers.Tokenizer.from_buffer(tokenizer_json)

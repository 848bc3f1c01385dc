"""Builds the stand-in models on first use, and keeps them in the cache.

The tokenizer is Mistral 7B's (Mistral AI, Apache-2.0), read from the package `mistral-common`.
Only building needs that package and the corpus; a built folder stands alone.
"""

import functools
import importlib.metadata
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import msgspec
import numpy as np

from enbanc.decoding.arrays import I32
from enbanc.domain.tokenizer import Tokenizer
from enbanc.files import build_once
from enbanc.jit import cache_home, kernel_threads
from enbanc.models import corpus
from enbanc.models.card import TOKENIZER, ModelError
from enbanc.models.distilled.train import (
    DEFAULT_TOKENS,
    LOT_SAMPLES,
    OUTPUT_TOKENS,
    PROMPT_TOKENS,
    Text,
    digest,
    draw_prompts,
    train_drafter,
)
from enbanc.models.ngram.estimate import witten_bell
from enbanc.models.ngram.folder import write_adapted, write_public
from enbanc.models.ngram.sample import read_blend, write_on
from enbanc.models.ngram.table import ORDER

RECIPE = 3
"""Names the cache's folder. It goes up whenever a build would give other bytes."""

Progress = Callable[[str, int, int], None]
"""Called with a stage's label, the steps done and the steps in all."""

_RELEASES = {"licensedcode-data": "33.0.0", "mistral-common": "1.13.1"}
_HELD_OUT, _PRIVATE, _PUBLIC_TEXT = "held-out.json", "private.msgpack", "public.npy"
_PUBLIC, _DRAFTER = "public", "drafter"
_PIECE = 200
"""Paragraphs."""
_DISTILLED_FIRMS, _DISTILLED_LOTS = 24, DEFAULT_TOKENS // (LOT_SAMPLES * OUTPUT_TOKENS)


class Standins(NamedTuple):
    firms: list[Path]
    drafter: Path
    """The public trigram. Clusters use `distilled_drafter`, which takes longer to build."""
    tokenizer: Path


def _quiet(label: str, done: int, total: int) -> None:
    pass


@functools.cache
def standin_tokenizer() -> Tokenizer:
    path = _packaged("mistral-common", "mistral_common/data/tokenizer.model.v1")
    return Tokenizer.from_bytes(path.read_bytes())


def held_out_documents(progress: Progress | None = None) -> list[str]:
    """Texts that no stand-in was trained on, nor on any near-copy of them."""
    return msgspec.json.decode((_common(progress or _quiet) / _HELD_OUT).read_bytes(), type=list[str])


def firm_documents(firms: int) -> list[list[str]]:
    """The private texts of each of `firms` firms."""
    return [list(map(standin_tokenizer().decode, hand)) for hand in _hands(_common(_quiet), firms)]


def public_model(progress: Progress | None = None) -> Path:
    """The public 4-gram, which every firm's stand-in adapts."""
    return _common(progress or _quiet) / _PUBLIC


def public_tokens(progress: Progress | None = None) -> I32:
    """The public documents, end to end."""
    tokens: I32 = np.load(_common(progress or _quiet) / _PUBLIC_TEXT)
    return tokens


def public_documents(tokenizer: Tokenizer, progress: Progress | None = None) -> list[I32]:
    """The public text in another tokenizer, cut at paragraphs into pieces that threads can share."""
    paragraphs = standin_tokenizer().decode(public_tokens(progress).tolist()).split("\n\n")
    pieces = ["\n\n".join(paragraphs[at : at + _PIECE]) for at in range(0, len(paragraphs), _PIECE)]
    with ThreadPoolExecutor(8) as pool:
        encoded = list(pool.map(tokenizer.encode, pieces))
    return [np.array(tokens[len(tokenizer.opening) :], np.int32) for tokens in encoded]


def public_drafter(tokenizer: Tokenizer, progress: Progress | None = None) -> Path:
    """The public 4-gram in another tokenizer."""
    _common(progress or _quiet)  # builds cannot nest

    def build(folder: Path) -> None:
        write_public(folder / _DRAFTER, tokenizer, public_documents(tokenizer), ORDER)

    return _once(f"public-{tokenizer.fingerprint}", build) / _DRAFTER


def trigram_drafter(progress: Progress | None = None) -> Path:
    return _common(progress or _quiet) / _DRAFTER


def distilled_drafter(progress: Progress | None = None) -> Path:
    """A drafter that has seen only text from the equal blend of 24 stand-ins. It suits any number of them."""
    firms, public = build_standins(_DISTILLED_FIRMS, progress).firms, public_tokens()
    return _once("distilled", lambda folder: _distil(folder, firms, public, progress or _quiet))


def build_standins(firms: int, progress: Progress | None = None) -> Standins:
    """The folders of `firms` firms and of the drafter. Several processes may call this at once."""
    report = progress or _quiet
    common = _common(report)
    names = [f"firm-{firm:02d}" for firm in range(firms)]
    home = _once(f"{firms}-firms", lambda folder: _build_firms(folder, common, names, report))
    return Standins([home / name for name in names], common / _DRAFTER, common / _DRAFTER / TOKENIZER)


def _common(progress: Progress) -> Path:
    return _once("common", lambda folder: _build_common(folder, progress))


def _build_common(folder: Path, progress: Progress) -> None:
    tokenizer = standin_tokenizer()
    documents = corpus.read_licences(_packaged("licensedcode-data", "licensedcode/data/licenses"))
    tokens: list[I32] = []
    with ThreadPoolExecutor(8) as pool:
        for encoded in pool.map(tokenizer.encode, [document.text for document in documents]):
            tokens.append(np.array(encoded[1:], np.int32))
            progress("Reading legal text", len(tokens), len(documents))

    progress("Training on public text", 0, 3)
    split = corpus.split(documents, tokens)
    private = [(documents[index].owner, tokens[index].tobytes()) for index in split.private]
    (folder / _PRIVATE).write_bytes(msgspec.msgpack.encode(private))
    (folder / _HELD_OUT).write_bytes(msgspec.json.encode([documents[index].text for index in split.held_out]))
    progress("Training on public text", 1, 3)
    public = [tokens[index] for index in split.public]
    np.save(folder / _PUBLIC_TEXT, np.concatenate(public))
    for done, (name, order) in enumerate([(_PUBLIC, ORDER), (_DRAFTER, ORDER - 1)], 2):
        write_public(folder / name, tokenizer, public, order)
        progress("Training on public text", done, 3)


def _build_firms(folder: Path, common: Path, names: list[str], progress: Progress) -> None:
    hands = _hands(common, len(names))
    vocabulary = standin_tokenizer().vocabulary
    for done, (name, hand) in enumerate(zip(names, hands, strict=True), 1):
        write_adapted(folder / name, common / _PUBLIC, vocabulary, witten_bell(hand, vocabulary))
        progress("Training the firms", done, len(names))


def _distil(folder: Path, firms: list[Path], public: I32, progress: Progress) -> None:
    blend, tokenizer = read_blend(firms), standin_tokenizer()

    def sample(lot: int) -> Text:
        samples = np.zeros((LOT_SAMPLES, PROMPT_TOKENS + OUTPUT_TOKENS), np.int32)
        samples[:, :PROMPT_TOKENS] = draw_prompts(public, tokenizer.opening, LOT_SAMPLES, lot)
        write_on(blend, samples, PROMPT_TOKENS, lot)
        return digest(samples, tokenizer.vocabulary.size)

    def texts() -> Iterator[Text]:
        with ThreadPoolExecutor(kernel_threads()) as pool:
            for done, text in enumerate(pool.map(sample, range(_DISTILLED_LOTS)), 1):
                progress("Sampling the blend", done, _DISTILLED_LOTS)
                yield text

    train_drafter(texts(), tokenizer, folder, progress)


def _hands(common: Path, firms: int) -> list[list[I32]]:
    private = msgspec.msgpack.decode((common / _PRIVATE).read_bytes(), type=list[tuple[str, bytes]])
    return corpus.deal([(owner, np.frombuffer(tokens, np.int32)) for owner, tokens in private], firms)


def _once(name: str, build: Callable[[Path], None]) -> Path:
    return build_once(cache_home() / f"standins-{RECIPE}" / name, build)


def _packaged(package: str, path: str) -> Path:
    fix = "install enbanc with its `standins` extra"
    try:
        installed = importlib.metadata.distribution(package)
    except importlib.metadata.PackageNotFoundError:
        raise ModelError(f"building the stand-ins needs the package {package}: {fix}") from None
    if installed.version != _RELEASES[package]:
        raise ModelError(f"the stand-ins need {package} {_RELEASES[package]}, not {installed.version}: {fix}")
    return Path(str(installed.locate_file(path)))

"""Builds a firm's stand-in from its own documents."""

import contextlib
import os
import shutil
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

import numpy as np

from enbanc.decoding.arrays import I32
from enbanc.documents import Refused, files_under, is_document, read_document
from enbanc.domain.tokenizer import Tokenizer
from enbanc.files import sync_folder
from enbanc.models.card import ModelError, backend_of, load_tokenizer
from enbanc.models.guarding import guard_like
from enbanc.models.ngram.estimate import witten_bell
from enbanc.models.ngram.folder import BACKEND, read_model, write_adapted
from enbanc.models.standins import Progress, public_documents, public_model

Remarks = dict[str, list[Path]]
"""What the readers left out or rearranged, and in which files."""


class Trained(NamedTuple):
    fingerprint: str
    documents: int
    tokens: int
    skipped: list[Path]
    """Files of other kinds, and documents without text."""
    remarks: Remarks
    refused: list[Refused]


def require_new(out: Path) -> None:
    if out.exists() and not (out.is_dir() and not any(out.iterdir())):
        raise ModelError(f"{out} exists already, and a cluster may still need it: choose a new folder")
    if out.exists() and (out.resolve().is_mount() or out.samefile(".")):
        raise ModelError(f"{out.resolve()} cannot be replaced: choose a new folder inside it")


@contextlib.contextmanager
def new_folder(out: Path, *bases: Path) -> Iterator[Path]:
    """A path to write a model to. It becomes `out` only if the block succeeds.

    `bases` are the folders of the models that it is made from. It is open to nobody whom they keep out.
    """
    (out := out.resolve()).parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=out.parent, prefix="partial-") as scratch:
        partial = Path(scratch, out.name)
        yield partial
        if out.exists():
            _guard_as(out, partial)
        guard_like(partial, (file for base in bases for file in base.iterdir() if file.is_file()))
        for path in (*partial.rglob("*"), partial):
            sync_folder(path)
        partial.rename(out)
    sync_folder(out.parent)


def _guard_as(guarded: Path, folder: Path) -> None:
    """Give `folder` the other's owner, group and access lists, and no right that either's mode withholds."""
    old, new = guarded.stat(), folder.stat()
    try:
        shutil.copystat(guarded, folder)
        folder.chmod(old.st_mode & (new.st_mode | ~0o777))
        os.chown(folder, old.st_uid, old.st_gid)
    except PermissionError:
        raise ModelError(f"{guarded} would lose its owner or group: choose a new folder inside it") from None


def read_tokens(
    source: Path, tokenizer: Tokenizer, progress: Progress
) -> tuple[list[I32], list[Path], Remarks, list[Refused]]:
    """The tokens of each document in the folder `source`, the skipped files, remarks and refusals."""

    def tokens_of(path: Path) -> tuple[I32, list[str]] | Refused:
        try:
            text, said = read_document(path) if is_document(path) else ("", [])
        except Refused as refusal:
            return refusal
        return np.array(tokenizer.encode(text)[len(tokenizer.opening) :], np.int32), said

    files, documents, skipped, refused = list(files_under(source)), [], [], []
    remarks: Remarks = {}
    with ThreadPoolExecutor(8) as pool:
        for done, (path, read) in enumerate(zip(files, pool.map(tokens_of, files), strict=True), 1):
            progress("Reading documents", done, len(files))
            if isinstance(read, Refused):
                refused.append(read)
                continue
            tokens, said = read
            for remark in said:
                remarks.setdefault(remark, []).append(path)
            if len(tokens):
                documents.append(tokens)
            else:
                skipped.append(path)
    if not documents:
        raise (
            refused[0] if refused else ModelError(f"{source} has no .txt, .md or .docx file with text in it")
        )
    return documents, skipped, remarks, refused


def public_text(source: Path | None, tokenizer: Tokenizer, progress: Progress) -> list[I32]:
    """The tokens of the public documents in the folder `source`, or else of the stand-ins' public text."""
    if not source:
        return public_documents(tokenizer, progress)
    documents, _, _, refused = read_tokens(source, tokenizer, progress)
    if refused:
        raise refused[0]
    return documents


def train(source: Path, out: Path, base: Path | None, progress: Progress) -> Trained:
    """Adapt the public base of the model `base`, by default the stand-ins', to the documents in `source`."""
    require_new(out)
    own_base, base = [base] if base else [], base or public_model(progress)
    if backend_of(base) != BACKEND:
        raise ModelError(f"the base {base} must be an n-gram model, such as a stand-in or an earlier result")
    read_model(base)  # a damaged base must not get a fresh checksum
    tokenizer = load_tokenizer(base)
    documents, skipped, remarks, refused = read_tokens(source, tokenizer, progress)
    with new_folder(out, *own_base) as partial:
        write_adapted(partial, base, tokenizer.vocabulary, witten_bell(documents, tokenizer.vocabulary))
    _, _, fingerprint = read_model(out)
    return Trained(fingerprint, len(documents), sum(map(len, documents)), skipped, remarks, refused)

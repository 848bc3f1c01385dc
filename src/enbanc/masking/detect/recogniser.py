"""The model that tells names from other words: BERT tuned on CoNLL-2003."""

import functools
import importlib
import itertools
import os
import shutil
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np

from enbanc.files import build_once
from enbanc.jit import cache_home
from enbanc.masking.detect.encoder import Encoder
from enbanc.masking.match.words import GENERIC, ROLES, stems

MODEL, REVISION = "dslim/bert-base-NER", "d1a3e8f13f8c3566299d95fcfc9a8d2382a9affc"
FOLDER, TOKENIZER = f"names-2-{REVISION[:12]}", "tokenizer.json"

_KINDS = ("MISC", "PER", "ORG", "LOC")
"""After "no name", the model has two classes for each: a name's first word, and a later one."""
_WINDOW, _OVERLAP = 128, 16
"""Tokens. The model learned from single sentences, and misses more in longer text."""
_BATCH = 192
"""About so many tokens are read at once. The states of many more would not fit a core's cache."""
_FETCH_S = 1800
_EXTRA = ("lemminflect", "phonenumbers", "stdnum")


class RecogniserError(Exception):
    """The model cannot be had. The message tells the operator why."""


class Guess(NamedTuple):
    """The `chance` that a word is part of a name, and the name's likeliest `kind`."""

    chance: float
    kind: str


UNREAD = Guess(0.0, "")


class Recogniser:
    def __init__(self, folder: Path) -> None:
        import tokenizers

        self._tokenizer = tokenizers.Tokenizer.from_file(str(folder / TOKENIZER))
        self._tokenizer.no_truncation()
        self._ends = self._tokenizer.encode("").ids  # Every run has these two.
        self._encoder = Encoder(folder)

    def knows(self, word: str) -> bool:
        """Whether the word, in this case, is among the 23,000 commonest in English."""
        return self._tokenizer.token_to_id(word) is not None

    def is_ordinary(self, word: str) -> bool:
        """Whether it is a number, or also a word in lower case."""
        if word.isdigit() or self.knows(word.lower()):
            return True
        return any(stem in ROLES or stem in GENERIC or self.knows(stem) for stem in stems(word))

    def guess(self, words: Sequence[str], excerpts: Sequence[range]) -> list[Guess]:
        """Each excerpt is read alone, and the other words are `UNREAD`."""
        ids, starts, windows = list[int](), dict[int, int](), list[slice]()
        for excerpt in excerpts:
            begun = len(ids)
            for at in excerpt:
                starts[at] = len(ids)  # Only a word's first piece was trained.
                ids += self._tokenizer.encode(words[at], add_special_tokens=False).ids
            steps = range(begun, max(begun + 1, len(ids) - _OVERLAP), _WINDOW - _OVERLAP)
            windows += [slice(start, min(start + _WINDOW, len(ids))) for start in steps]
        chances = np.zeros((len(ids) + 1, len(_KINDS)))
        (first, last), ends = self._ends, np.cumsum([each.stop - each.start + 2 for each in windows])
        for _, numbers in itertools.groupby(range(len(windows)), lambda number: ends[number] // _BATCH):
            batch = [windows[number] for number in numbers]
            runs = [[first, *ids[window], last] for window in batch]
            lengths = np.array([len(run) for run in runs])
            classes = self._encoder.chances(np.concatenate(runs), lengths)
            outputs = np.split(classes[:, 1::2] + classes[:, 2::2], np.cumsum(lengths))
            for window, output in zip(batch, outputs, strict=False):
                np.maximum(chances[window], output[1:-1], out=chances[window])
        guesses, totals, kinds = [UNREAD] * len(words), chances.sum(1).tolist(), chances.argmax(1).tolist()
        for at, start in starts.items():
            guesses[at] = Guess(totals[start], _KINDS[kinds[start]])
        return guesses


@functools.cache
def load() -> Recogniser:
    """The first call on a machine downloads 430 MB."""
    folder = cache_home() / FOLDER
    try:
        for module in _EXTRA:
            importlib.import_module(module)
        return Recogniser(build_once(folder, _fetch))
    except ImportError as error:
        raise RecogniserError(f"{error}: install enbanc with its `masking` extra") from None
    except Exception as error:  # For a file that is missing or cut short, tokenizers raises no narrower kind.
        raise RecogniserError(f"{folder} cannot be loaded: {error}") from None


def _fetch(folder: Path) -> None:
    """The downloads go into the folder too, since a deployed gateway may not write to its home."""
    command = [sys.executable, "-m", f"{__package__}.convert", str(folder)]
    env = {"HF_HOME": str(downloads := folder / "downloads"), **os.environ}
    done = subprocess.run(command, capture_output=True, text=True, timeout=_FETCH_S, env=env)
    shutil.rmtree(downloads, ignore_errors=True)
    if done.returncode:
        raise RecogniserError(f"{MODEL} could not be fetched: {done.stderr.strip()[-300:]}")

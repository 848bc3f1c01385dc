"""The model that tells names from other words: BERT tuned on CoNLL-2003, run by CTranslate2."""

import functools
import importlib
import json
import os
import shutil
import subprocess
import sys
from collections.abc import Sequence
from pathlib import Path
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from enbanc.files import build_once
from enbanc.jit import cache_home
from enbanc.masking.match.words import GENERIC, ROLES, stems

MODEL, REVISION = "dslim/bert-base-NER", "d1a3e8f13f8c3566299d95fcfc9a8d2382a9affc"
TOKENIZER, HEAD = "tokenizer.json", "head.npz"

_KINDS = ("MISC", "PER", "ORG", "LOC")
"""After "no name", the model has two classes for each: a name's first word, and a later one."""
_WINDOW, _OVERLAP = 128, 16
"""Tokens. The model learned from single sentences, and misses more in longer text."""
_CORES = 4
_FETCH_S = 1800
_EXTRA = ("ctranslate2", "lemminflect", "phonenumbers", "stdnum")


class RecogniserError(Exception):
    """The model cannot be had. The message tells the operator why."""


class Guess(NamedTuple):
    """The `chance` that a word is part of a name, and the name's likeliest `kind`."""

    chance: float
    kind: str


UNREAD = Guess(0.0, "")


class Recogniser:
    def __init__(self, folder: Path) -> None:
        import ctranslate2
        import tokenizers

        self._tokenizer = tokenizers.Tokenizer.from_file(str(folder / TOKENIZER))
        self._tokenizer.no_truncation()
        self._ends = [self._tokenizer.token_to_id(token) for token in ("[CLS]", "[SEP]")]
        json.loads((folder / "config.json").read_bytes())  # Without it, CTranslate2 would take defaults.
        self._encoder = ctranslate2.Encoder(str(folder), inter_threads=_CORES, intra_threads=1)
        with np.load(folder / HEAD) as head:
            self._weight, self._bias = head["weight"], head["bias"]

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
        windows.sort(key=lambda each: each.start - each.stop)
        while windows:
            # A batch is padded to its longest, and gains nothing from more tokens than a whole window has.
            count = (_WINDOW + 2) // (windows[0].stop - windows[0].start + 2)
            batch, windows = windows[:count], windows[count:]
            for window, output in zip(batch, self._forward([ids[each] for each in batch]), strict=True):
                np.maximum(chances[window], output, out=chances[window])
        guesses = [UNREAD] * len(words)
        for at, start in starts.items():
            guesses[at] = Guess(float(chances[start].sum()), _KINDS[chances[start].argmax()])
        return guesses

    def _forward(self, batch: list[list[int]]) -> list[NDArray[np.float32]]:
        """For each piece of each window, the chance of each kind."""
        first, last = self._ends
        output, chances = self._encoder.forward_batch([[first, *ids, last] for ids in batch]), []
        for ids, states in zip(batch, np.array(output.last_hidden_state), strict=True):
            odds = np.exp(states[1 : 1 + len(ids)] @ self._weight.T + self._bias)
            chances.append((odds[:, 1::2] + odds[:, 2::2]) / odds.sum(1, keepdims=True))
        return chances


@functools.cache
def load() -> Recogniser:
    """The first call on a machine downloads 430 MB."""
    folder = cache_home() / f"names-{REVISION[:8]}"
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

"""The back end as a worker calls it, so the times include each position's softmax and list."""

from pathlib import Path

import numpy as np

from enbanc.decoding.arrays import ASK, I32, Batch
from enbanc.decoding.codes import UNIT
from enbanc.domain.settings import DEFAULT_K
from enbanc.lab.engines.cases import PASSES, TREE, Case, seconds
from enbanc.models.firms import load_model


class Ours:
    def __init__(self, folder: Path) -> None:
        self._model = load_model(folder)

    def __call__(self, case: Case) -> float:
        model, texts = self._model, case.texts(self._model.vocabulary.size)
        try:
            if not case.nodes:
                return seconds(lambda: model.score(_batch(texts, case.prompt, 1)))
            for handle, text in enumerate(texts):
                model.read(handle, text[: case.prompt])
            batches = [_batch(texts, case.prompt + 1 + done, case.nodes) for done in range(PASSES)]
            return seconds(lambda: [model.score(batch) for batch in batches])
        finally:
            for handle in range(case.sessions):
                model.forget(handle)


def _batch(texts: I32, trunk: int, nodes: int) -> Batch:
    """The trunk never follows a draft, so every node is new."""
    tokens: list[int] = []
    places = []
    for handle, text in enumerate(texts):
        start = len(tokens)
        tokens += text[:trunk].tolist()
        for path in TREE[:nodes]:
            places.append((handle, start, trunk, len(tokens), len(path)))
            tokens += [20 + token for token in path]
    asks = np.zeros(len(places), ASK)
    asks[["handle", "trunk", "trunk_size", "branch", "branch_size"]] = places
    asks["k"], asks["top_p"] = DEFAULT_K, UNIT
    return Batch(np.array(tokens, np.int32), asks)

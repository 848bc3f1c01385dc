"""N-grams in real tokenizers, whose tokens do not fit in 15 or 16 bits."""

import json
import subprocess
import sys

import numpy as np
import pytest

from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import fixed
from enbanc.models.card import load_tokenizer
from enbanc.models.firms import load_model
from tests.models.test_ngram import OWN, PUBLIC, assert_same_lists
from tests.models.tiny import byte_level_tokenizer, save_tokenizer

pytestmark = pytest.mark.heavy
SIZE = 150_000


def enbanc(*arguments):
    return subprocess.run([sys.executable, "-m", "enbanc", *arguments], capture_output=True, text=True)


def built(home, size):
    """The same text in the same tokens, which are the last of `size`."""
    content = json.loads(byte_level_tokenizer())
    vocabulary = content["model"]["vocab"]
    shift = size - len(vocabulary)
    vocabulary |= {name: token + shift for name, token in vocabulary.items() if token > 1}
    vocabulary |= {f"unused{token}": token for token in range(2, 2 + shift)}
    (home / "public").mkdir(parents=True)
    (home / "public/licence.txt").write_text(f"{PUBLIC} {OWN} " + " ".join(map(chr, range(33, 400))))
    model = save_tokenizer(home / "model", json.dumps(content))
    done = enbanc("ngram", model, "--documents", home / "public", "--out", home / "drafter")
    assert done.returncode == 0, done.stderr
    drafter = load_model(home / "drafter")
    assert done.stdout.startswith(f"Drafter {drafter.fingerprint} ")
    assert drafter.vocabulary == load_tokenizer(model).vocabulary
    return drafter, np.array(load_tokenizer(model).encode(f"{OWN} zebra 🙂 {PUBLIC}"), np.int32)


@pytest.fixture(scope="module")
def wide(tmp_path_factory):
    return built(tmp_path_factory.mktemp("wide"), SIZE)


def test_it_predicts_as_a_narrow_one_of_the_same_text_does(wide, tmp_path):
    (model, text), (narrow, narrow_text) = wide, built(tmp_path, 32768)
    assert text.min() > 1 << 17
    for size in range(1, len(text)):
        row, expected = model.probabilities(0, text[:size]), narrow.probabilities(0, narrow_text[:size])
        assert row.sum(dtype=np.float64) == pytest.approx(1, abs=1e-5)
        np.testing.assert_allclose(row[-598:], expected[-598:], atol=5e-5)


@pytest.mark.parametrize(("temperature", "top_p"), [(0, 1), (0.7, 1), (2, 1), (0.7, 0.9)])
def test_a_list_found_among_few_tokens_is_the_whole_rows_list(wide, temperature, top_p):
    (model, text), rng = wide, np.random.default_rng(0)
    asks = np.zeros(200, ASK)
    asks["trunk_size"], asks["key"] = rng.integers(1, len(text), len(asks)), rng.integers(0, 99, len(asks))
    asks["k"], asks["heat"], asks["top_p"] = 6, fixed(temperature), fixed(top_p)
    assert_same_lists(model, Batch(text, asks))

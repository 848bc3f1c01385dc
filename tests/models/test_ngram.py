from collections import Counter

import numpy as np
import pytest

from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import UNIT, entry_mass, fixed
from enbanc.decoding.noise import boost
from enbanc.decoding.select import position_key, select_rows
from enbanc.models.base import Model
from enbanc.models.card import CARD, ModelError
from enbanc.models.firms import load_model
from enbanc.models.ngram.estimate import kneser_ney, witten_bell
from enbanc.models.ngram.folder import write_model
from enbanc.models.ngram.luck import lucky_tokens, new_luck, unlucky_score
from enbanc.models.ngram.prefix import cache_share, count_trunk, new_counts
from enbanc.models.ngram.table import hashed
from enbanc.models.standins import build_standins, public_tokens, standin_tokenizer

TOKENIZER = standin_tokenizer()
PUBLIC = (
    "The licensee shall pay the fee. The licensee shall not copy the work. The licensor may end the licence."
)
OWN = "The tenant shall pay the rent. The tenant shall pay the tax. The licensee shall vacate."


def tokens(text):
    return np.array(TOKENIZER.encode(text), np.int32)


@pytest.fixture
def folder(tmp_path):
    base = kneser_ney([tokens(PUBLIC)[1:]], 4, TOKENIZER.vocabulary)
    write_model(tmp_path / "public", TOKENIZER, base, hashed([]))
    write_model(tmp_path / "firm", TOKENIZER, base, witten_bell([tokens(OWN)[1:]], TOKENIZER.vocabulary))
    return tmp_path / "firm"


@pytest.mark.parametrize("text", ["", "The", "The licensee shall", "zebra 🙂", PUBLIC * 9], ids=len)
def test_every_token_but_the_banned_has_a_probability_and_they_sum_to_one(folder, text):
    row = load_model(folder).probabilities(0, tokens(text))
    assert row[:2].tolist() == [0, 0]
    assert row[2:].min() > 0
    assert row.sum(dtype=np.float64) == pytest.approx(1, abs=1e-5)


@pytest.mark.parametrize(
    "text", ["", "The", "The licensee shall", "The tenant shall pay the", "a zebra shall"]
)
def test_probabilities_follow_the_documented_formula(folder, text):
    prefix, stream = tokens(text), [2, *tokens(OWN)[1:], 2]
    cached = len(prefix) - 1
    cache = np.bincount(prefix[1:], minlength=32000) / (10 * (cached + 20))
    base = load_model(folder.with_name("public")).probabilities(0, prefix)
    adapted = public = (base - cache) / (1 - cache.sum())
    history = [2, *prefix[1:]]
    for length in range(1, min(3, len(history)) + 1):
        places = [at for at in range(length, len(stream)) if stream[at - length : at] == history[-length:]]
        if seen := Counter(stream[at] for at in places):
            counts = np.bincount(list(seen.elements()), minlength=32000)
            adapted = (counts + len(seen) * adapted) / (seen.total() + len(seen))
    expected = (1 - cache.sum()) * (public + adapted) / 2 + cache
    np.testing.assert_allclose(load_model(folder).probabilities(0, prefix), expected, rtol=1e-3)


def test_a_token_far_back_in_the_prefix_changes_the_scores(folder):
    model, prefix = load_model(folder), tokens(PUBLIC * 500)
    stale = prefix.copy()
    stale[1] = 31000
    assert model.probabilities(0, stale)[31000] > 2 * model.probabilities(0, prefix)[31000]


def test_a_batch_scores_as_each_whole_prefix_does_wherever_trunks_end(folder):
    model, text = load_model(folder), tokens(OWN)
    cuts = [(trunk, size - trunk) for size in range(1, 9) for trunk in range(size + 1)]
    asks = np.zeros(len(cuts), ASK)
    asks["trunk_size"], asks["branch_size"] = np.transpose(cuts)
    asks["branch"], asks["k"], asks["top_p"] = asks["trunk_size"], 40, 65536
    batched, plain = model.score(Batch(text, asks)), Model.score(model, Batch(text, asks))
    for ours, theirs in zip(batched, plain, strict=True):
        np.testing.assert_array_equal(ours, theirs)


@pytest.mark.parametrize("temperature", [0, 0.3, 0.8, 1, 1.4, 2])
@pytest.mark.parametrize(("k", "reach"), [(1, 0), (6, 0), (32, 15), (64, 0), (128, 0)])
def test_a_list_found_among_few_tokens_is_the_whole_rows_list(folder, temperature, k, reach):
    model, text, rng = load_model(folder), tokens(OWN + " zebra 🙂 " + PUBLIC), np.random.default_rng(k)
    asks = np.zeros(400, ASK)
    asks["trunk_size"], asks["key"] = rng.integers(1, len(text), len(asks)), rng.integers(0, 9, len(asks))
    asks["k"], asks["reach"], asks["heat"], asks["top_p"] = k, reach, fixed(temperature), UNIT
    few, whole = model.score(Batch(text, asks)), Model.score(model, Batch(text, asks))
    np.testing.assert_array_equal(few.ends, whole.ends)
    np.testing.assert_array_equal(few.entries[: few.ends[-1]], whole.entries[: whole.ends[-1]])
    np.testing.assert_array_equal(few.cutoffs, whole.cutoffs)


@pytest.mark.parametrize("temperature", [0, 0.8, 1, 2])
@pytest.mark.parametrize("cached", [0, 3000])
def test_no_unlucky_token_scores_above_the_bound(temperature, cached):
    unigram = np.random.default_rng(0).permutation(1 / np.arange(1, 32769))
    unigram, heat = (unigram / unigram.sum()).astype(np.float32), fixed(temperature)
    luck, asks, counts = new_luck(unigram), np.zeros(1, ASK), new_counts(len(unigram))
    asks["k"], asks["heat"], asks["top_p"] = 600, heat, UNIT
    count_trunk(counts, np.random.default_rng(1).choice(2000, cached + 1).astype(np.int32))
    each, lucky = np.float32(cache_share(cached)), np.zeros(1000, np.uint16)
    base = np.float32(1 - each * cached)
    row = (base * unigram + each * counts.by_token).astype(np.float32)
    for seed in range(50):
        asks["key"] = seed
        key = position_key(asks[0])
        found = lucky[: lucky_tokens(luck, counts, each, key, lucky)]
        best = select_rows([row], asks, np.zeros(0, np.int32), len(unigram)).entries.tolist()
        unlucky = [entry for entry in best if entry >> 16 not in found]
        score = max(entry_mass(entry) * boost(key, entry >> 16, heat) for entry in unlucky)
        assert score < unlucky_score(luck, base, each, heat)


def test_fingerprints_tell_models_apart(folder):
    assert load_model(folder).fingerprint != load_model(folder.with_name("public")).fingerprint


@pytest.mark.parametrize(
    ("name", "damage", "message"),
    [
        ("own_entries", lambda data: data[:-1], "checksum"),
        ("unigram", lambda data: data[::-1], "checksum"),
        (CARD, lambda data: data.replace(b"32000", b"64000"), "checksum"),
        ("tokenizer", lambda data: data.replace(b"licen", b"lizen"), "another tokenizer"),
        (CARD, lambda data: data.replace(b"ngram", b"other"), "unknown backend"),
        (CARD, lambda data: data[:-9], CARD),
    ],
)
def test_a_damaged_folder_is_refused(folder, name, damage, message):
    (folder / name).write_bytes(damage((folder / name).read_bytes()))
    with pytest.raises(ModelError, match=message):
        load_model(folder)


@pytest.mark.parametrize("name", [CARD, "own_slots"])
def test_a_missing_file_is_named(folder, name):
    (folder / name).unlink()
    with pytest.raises(ModelError, match=name):
        load_model(folder)


@pytest.mark.parametrize("top_p", [0.0001, 0.5, 0.9, 0.999, 1])
@pytest.mark.parametrize("length", [3, 400, 30_000])
def test_a_standins_list_is_the_whole_rows_list_after_any_prefix_and_top_p(length, top_p):
    """A long prefix adds to one probability a thousand times, which the quick way does with one product."""
    model, text = load_model(build_standins(3).firms[0]), public_tokens()[: length + 60]
    asks = np.zeros(60, ASK)
    asks["trunk_size"] = asks["branch"] = length + np.arange(60) // 6 * 6
    asks["branch_size"], asks["k"] = np.arange(60) % 6, np.where(np.arange(60) % 4, 32, 32000)
    asks["heat"], asks["top_p"] = fixed(0.8), fixed(top_p)
    quick, whole = model.score(Batch(text, asks)), Model.score(model, Batch(text, asks))
    np.testing.assert_array_equal(quick.entries[: quick.ends[-1]], whole.entries[: whole.ends[-1]])
    np.testing.assert_array_equal(quick.cutoffs, whole.cutoffs)

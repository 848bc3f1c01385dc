import hashlib
from collections import Counter

import numpy as np
import pytest

from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import UNIT, WHOLE, fixed
from enbanc.decoding.noise import mix
from enbanc.models.base import Model
from enbanc.models.card import CARD, ModelError
from enbanc.models.firms import load_model
from enbanc.models.ngram.estimate import kneser_ney, witten_bell
from enbanc.models.ngram.folder import read_model, write_model
from enbanc.models.ngram.luck import name_lucky, new_tiers
from enbanc.models.ngram.mixture import TERMS, add_repeatedly, find_terms, new_mixture, unname
from enbanc.models.ngram.prefix import add_counts, clear_counts, new_counts
from enbanc.models.ngram.table import hashed
from enbanc.models.standins import build_standins, public_tokens, standin_tokenizer
from tests.decoding.test_select import every_score

TOKENIZER = standin_tokenizer()
PUBLIC = (
    "The licensee shall pay the fee. The licensee shall not copy the work. The licensor may end the licence."
)
OWN = "The tenant shall pay the rent. The tenant shall pay the tax. The licensee shall vacate."


def tokens(text):
    return np.array(TOKENIZER.encode(text), np.int32)


def assert_same_lists(model, batch):
    quick, whole = model.score(batch), Model.score(model, batch)
    np.testing.assert_array_equal(quick.ends, whole.ends)
    np.testing.assert_array_equal(quick.entries[: quick.ends[-1]], whole.entries[: whole.ends[-1]])
    np.testing.assert_array_equal(quick.cutoffs, whole.cutoffs)


@pytest.fixture
def folder(tmp_path):
    base = kneser_ney([tokens(PUBLIC)[1:]], 4, TOKENIZER.vocabulary)
    write_model(tmp_path / "public", TOKENIZER, base, hashed([], 32000))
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
    assert_same_lists(model, Batch(text, asks))


@pytest.mark.parametrize("temperature", [0, 0.4, 0.8, 1, 2])
@pytest.mark.parametrize("least", [0.3, 0.01, 0.0003])
def test_every_token_that_reaches_the_least_score_is_named(temperature, least):
    firm, prefix, heat = build_standins(3).firms[0], public_tokens()[:3000], fixed(temperature)
    model, arrays, counts = load_model(firm), read_model(firm)[1], new_counts(32000)
    tiers, mixture, asks, terms = (
        new_tiers(arrays.unigram),
        new_mixture(32000),
        np.zeros(150, ASK),
        np.zeros(150, TERMS),
    )
    asks["trunk_size"] = np.linspace(2, len(prefix), len(asks))
    find_terms(arrays, Batch(prefix, asks), np.array([0, 1], np.int32), 2, terms)
    for key, size in enumerate(asks["trunk_size"]):
        clear_counts(counts)
        add_counts(counts, prefix[1:size], 1.0)
        count = name_lucky(mixture, arrays, tiers, terms[key], counts, mix(7, key), heat, least * WHOLE)
        scores = every_score(model.probabilities(0, prefix[:size]), mix(7, key), heat)
        assert mixture.seats[scores >= least * WHOLE].all()
        unname(mixture, count)


@pytest.mark.parametrize("temperature", [0, 0.4, 0.8, 1, 2])
def test_a_standins_lists_for_trees_of_drafts_are_the_whole_rows_lists(temperature):
    model, text, rng = (
        load_model(build_standins(3).firms[0]),
        public_tokens()[:2000],
        np.random.default_rng(0),
    )
    asks = np.zeros(1500, ASK)
    asks["trunk_size"], asks["key"] = (
        np.repeat(rng.integers(0, 1000, 50), 30),
        rng.integers(0, 2**63, len(asks)),
    )
    asks["branch"], asks["branch_size"] = rng.integers(1000, 1003, len(asks)), rng.integers(1, 150, len(asks))
    asks["k"], asks["reach"], asks["heat"], asks["top_p"] = 32, 15, fixed(temperature), UNIT
    assert_same_lists(model, Batch(text, asks))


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
    assert_same_lists(model, Batch(text, asks))


def test_writing_over_a_loaded_models_files_changes_no_score(folder):
    model, prefix = load_model(folder), tokens(OWN)[:5]
    before = model.probabilities(0, prefix)
    with (folder / "unigram").open("r+b") as file:
        file.write(np.full(32000, 1 / 32000, np.float32).tobytes())
    np.testing.assert_array_equal(model.probabilities(0, prefix), before)


def test_skipping_additions_changes_no_bit_even_in_ties():
    rng = np.random.default_rng(0)
    for _ in range(3000):
        total, times = np.float32(2 ** rng.uniform(-30, 0) * (rng.random() > 0.05)), int(rng.integers(5000))
        each = np.float32(rng.integers(1, 2 ** rng.integers(1, 25)) * 2.0 ** -rng.integers(20, 50))
        plain = np.add.accumulate(np.append(total, np.full(times, each)))[-1]
        assert add_repeatedly(total, each, times) == plain


def test_what_a_session_has_counted_of_one_long_text_changes_no_score_of_another():
    model, text = load_model(build_standins(3).firms[0]), public_tokens()[:128_000]
    edited = text.copy()
    edited[5000] = 31_000
    for prefix in text[:9000], text[:9100], text[:20_000], text, edited, edited[:7000], text[:50]:
        model.forget(2)
        np.testing.assert_array_equal(model.probabilities(1, prefix), model.probabilities(2, prefix))
    assert hashlib.sha256(model.probabilities(1, text)).hexdigest()[:16] == "be6fc727eb289cbd"

import numpy as np
import pytest
from scipy import stats

from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import UNIT, entry_mass, fixed
from enbanc.decoding.noise import boost
from enbanc.decoding.select import position_key
from enbanc.models.base import Model
from enbanc.models.card import ModelError
from enbanc.models.distilled.count import SHARDS, count_shard
from enbanc.models.distilled.train import PROMPT_TOKENS, digest, draw_prompts, train_drafter
from enbanc.models.drafters import load_drafter
from enbanc.models.firms import load_model
from enbanc.models.ngram.sample import read_blend, write_on
from enbanc.models.standins import (
    build_standins,
    distilled_drafter,
    held_out_documents,
    public_tokens,
    standin_tokenizer,
)
from enbanc.models.survey import survey

TOKENIZER = standin_tokenizer()


def size_of(folder):
    return sum(path.stat().st_size for path in folder.iterdir())


def sampled(firms, prompts, tokens):
    texts = np.pad(np.array(prompts, np.int32), ((0, 0), (0, tokens)))
    write_on(read_blend(firms), texts, len(prompts[0]), 0)
    return texts


@pytest.mark.parametrize(
    "text", ["", "The Licensee shall", "zebra zebra 🙂 of the", "IN NO EVENT SHALL THE " * 30], ids=len
)
def test_the_local_sampler_draws_each_token_as_often_as_the_blend_says(text):
    firms, prompt = build_standins(3).firms, np.array(TOKENIZER.encode(text), np.int32)
    blend = np.mean([load_model(firm).probabilities(0, prompt) for firm in firms], axis=0, dtype=np.float64)
    drawn = np.bincount(sampled(firms, np.tile(prompt, (200_000, 1)), 1)[:, -1], minlength=len(blend))
    order = np.argsort(blend)  # rare tokens are pooled, so that every cell expects about 20 or more
    cells = np.unique(np.cumsum(blend[order]) * drawn.sum() // 20, return_inverse=True)[1]
    expected = np.bincount(cells, blend[order] / blend.sum() * drawn.sum())
    assert stats.chisquare(np.bincount(cells, drawn[order]), expected).pvalue > 0.001
    assert not drawn[list(TOKENIZER.vocabulary.banned)].any()


def test_counts_are_those_of_a_plain_count():
    text = np.random.default_rng(0).choice([3, 67, 131, 5, 65535], 3000).astype(np.uint16)
    grams = np.lib.stride_tricks.sliding_window_view(text, 4)
    shards = [count_shard([text], shard, 4) for shard in range(SHARDS)]
    for length in 1, 2, 3:
        plain, counts = np.unique(grams[:, 3 - length :], axis=0, return_counts=True)
        expected = {
            tuple(gram): count for gram, count in zip(plain.tolist(), counts, strict=True) if count >= 4
        }
        found = {}
        for level in (levels[length - 1] for levels in shards):
            for context, token, count in zip(level.context, level.tokens, level.counts, strict=True):
                history = [int(level.contexts[context]) >> 16 * back & 0xFFFF for back in range(length)]
                found[*history, token] = count
                assert level.seen[context] == (grams[:, 3 - length : 3] == history).all(axis=1).sum()
        assert found == expected


def test_a_drafter_keeps_within_its_room_and_holds_nothing_of_the_prompts(tmp_path):
    prompts = draw_prompts(public_tokens(), TOKENIZER.encode(""), 1000, 0)
    samples = sampled(build_standins(3).firms, prompts, 1000)
    secret = np.setdiff1d(np.arange(30000, 32000), samples)[:4]
    samples[:, 1:5] = secret
    for name, room in ("roomy", 10**7), ("tight", 200_000):
        train_drafter([digest(samples, 32000)], TOKENIZER, tmp_path / name, lambda *_: None, room)
    overhead = len(TOKENIZER.to_bytes()) + 1000
    assert (
        180_000 < size_of(tmp_path / "tight") - overhead <= 200_000 < size_of(tmp_path / "roomy") - overhead
    )
    assert load_drafter(tmp_path / "roomy").probabilities(0, np.array([1, *secret[:3]]))[secret[3]] == 0


def test_the_bundled_drafter_is_small_and_guesses_nearly_every_token():
    firms = [load_model(folder) for folder in build_standins(24).firms]
    prompts = [TOKENIZER.encode(text)[:PROMPT_TOKENS] for text in held_out_documents()[:8]]
    assert size_of(distilled_drafter()) <= 7_700_000
    assert survey(firms, load_drafter(distilled_drafter()), prompts, 100, 0.8).acceptance > 0.93


def leaders(asks, lists):
    def leader(ask, entries):
        return (
            max(entries, key=lambda e: entry_mass(e) * boost(position_key(ask), e >> 16, ask["heat"])) >> 16
        )

    return np.array(list(map(leader, asks, np.split(lists.entries, lists.ends[1:]))))


def growing(text, temperature, branch=5, count=600):
    asks = np.zeros(count, ASK)
    asks["branch"] = asks["trunk_size"] = np.linspace(1, len(text) - branch, count)
    asks["branch_size"], asks["k"], asks["top_p"], asks["heat"] = branch, 6, UNIT, fixed(temperature)
    return Batch(text, asks)


@pytest.mark.parametrize(
    ("temperature", "top_p", "least"),
    [(0, 1, 0.98), (0.4, 1, 0.98), (1, 1, 0.98), (1, 0.9, 0.95), (1, 0.5, 0.9)],
)
def test_the_quick_search_nearly_always_finds_the_whole_rows_leader(temperature, top_p, least):
    drafter, batch = load_drafter(distilled_drafter()), growing(public_tokens()[:9000], temperature)
    batch.asks["top_p"] = fixed(top_p)
    quick, whole = drafter.score(batch), Model.score(drafter, batch)
    assert np.mean(leaders(batch.asks, quick) == leaders(batch.asks, whole)) > least
    assert all((np.diff(entries >> 16) > 0).all() for entries in np.split(quick.entries, quick.ends[1:])[:-1])


@pytest.mark.parametrize("other", [0, 1, -4096])
def test_another_sessions_text_never_colours_the_guesses(other):
    drafter, batch = load_drafter(distilled_drafter()), growing(public_tokens()[:2000], 1)
    alone = drafter.score(batch)
    crowd = growing(np.arange(3, 30000, dtype=np.int32), 1)
    crowd.asks["handle"] = other
    drafter.score(crowd)
    after = drafter.score(batch)
    np.testing.assert_array_equal(alone.entries[: alone.ends[-1]], after.entries[: after.ends[-1]])


def test_a_distilled_drafter_cannot_sit_as_a_firm():
    with pytest.raises(ModelError, match="distilled"):
        load_model(distilled_drafter())

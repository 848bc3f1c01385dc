"""A long prompt is tokenized once, to exactly the whole's tokens, and a refusal says how much to cut."""

import json
import random
import re
from pathlib import Path

import pytest
import tokenizers

from enbanc.coordinator.audit.records import examine
from enbanc.domain.tokenizer import Tokenizer
from enbanc.domain.turn import Turn
from enbanc.gateway.starting import proposals, token_cache
from enbanc.gateway.starting.token_cache import TokenCache
from enbanc.models.card import load_tokenizer
from enbanc.models.standins import held_out_documents, standin_tokenizer
from enbanc.store.tables import recipes
from tests.gateway.contracts import contract
from tests.gateway.rig import Rig, until
from tests.models.tiny import add_conventions, byte_level_tokenizer, save_tokenizer

ODD = [*" \n\t.'7é€Рà\xa0\u0301株🙂", "  ", "\n\n", "'s", " a ", "<end>", "<s>", "договор стороны"]


def _tokenizer(kind: str, folder: Path) -> Tokenizer:
    if kind == "sentencepiece":
        return standin_tokenizer()
    content = byte_level_tokenizer()
    if kind == "prefix space":
        content = content.replace('"add_prefix_space":false', '"add_prefix_space":true', 1)
    elif kind == "greedy added token":
        made = tokenizers.Tokenizer.from_str(content)
        made.add_tokens([tokenizers.AddedToken("other", rstrip=True)])
        content = made.to_str()
    elif kind == "tokens of several words":
        spec = json.loads(content)
        spec["pre_tokenizer"]["use_regex"] = False
        made = tokenizers.Tokenizer.from_str(json.dumps(spec))
        trainer = tokenizers.trainers.BpeTrainer(
            vocab_size=300,
            special_tokens=["<end>", "<role>"],
            initial_alphabet=tokenizers.pre_tokenizers.ByteLevel.alphabet(),
            show_progress=False,
        )
        made.train_from_iterator(held_out_documents()[:2], trainer)
        content = made.to_str()
    add_conventions(save_tokenizer(folder, content))
    return load_tokenizer(folder)


@pytest.mark.parametrize(
    "kind", ["sentencepiece", "byte level", "prefix space", "greedy added token", "tokens of several words"]
)
def test_stretches_give_the_tokens_of_the_whole(
    kind: str, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(token_cache, "_STRETCH", 12)
    tokenizer, cache, chance = _tokenizer(kind, tmp_path), TokenCache(), random.Random(1)

    def split(text: str) -> list[int]:
        return cache.split("ann", tokenizer, 10**6, text)

    for seed in range(10):
        text = contract(200, seed)
        for _ in range(20):
            for at in chance.choices(range(len(text)), k=20):
                text = text[:at] + chance.choice(ODD) + text[at + chance.randrange(3) :]
            assert tokenizer.encode(text, split) == tokenizer.encode(text)
        if tokenizer.template:
            turns = [Turn("user", text), Turn("assistant", "The fee")]
            assert tokenizer.encode_messages(turns, split=split) == tokenizer.encode_messages(turns)


@pytest.fixture
def split_lengths(tokenizer: Tokenizer, monkeypatch: pytest.MonkeyPatch) -> list[int]:
    lengths, split_each = [], tokenizer.split_each

    def counting(_: Tokenizer, texts: list[str]) -> list[list[int]]:
        lengths.extend(map(len, texts))
        return split_each(texts)

    monkeypatch.setattr(type(tokenizer), "split_each", counting)
    return lengths


async def test_only_what_is_new_to_this_user_is_tokenized(rig: Rig, split_lengths: list[int]) -> None:
    text, other = contract(15_000), await rig.client("Bo")
    await rig.user.create(text + "The fee")
    split_lengths.clear()
    await rig.user.create(text[:30_000] + "five other words go here " + text[30_000:] + "The term")
    assert 0 < sum(split_lengths) < len(text) / 8
    split_lengths.clear()
    await other.create(text + "The fee")
    assert sum(split_lengths) >= len(text)


async def test_an_idle_gateway_forgets_a_text(rig: Rig, monkeypatch: pytest.MonkeyPatch) -> None:
    """Nothing else erases it if the operator, retention or another gateway deletes its session."""
    cache = TokenCache()
    monkeypatch.setattr(proposals, "_EXPIRE_EVERY_S", 0.01)
    monkeypatch.setattr(proposals, "TokenCache", lambda: cache)
    await (await rig.client("Bo", await rig.gateway())).create(contract(2000))
    assert cache._entries._entries
    monkeypatch.setattr("enbanc.gateway.masking.cache._KEPT_S", 0)
    await until(lambda: not cache._entries._entries)


def test_the_cache_is_bounded(
    tokenizer: Tokenizer, split_lengths: list[int], monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(token_cache, "_MOST_BYTES", 32_000)
    cache = TokenCache()
    for seed in (0, 1, 2, 0):
        split_lengths.clear()
        cache.split("ann", tokenizer, 10**6, contract(2000, seed))
    assert sum(split_lengths) >= len(contract(2000))


async def _to_cut(rig: Rig, words: list[str], **fields: object) -> int:
    error = await rig.user.call("POST", "/v1/sessions", 400, json={"prompt": " ".join(words), **fields})
    return int(re.search(r"cut about ([\d,]+) words", error["error"]["message"])[1].replace(",", ""))


@pytest.mark.parametrize("name", [None, "Zed", "North Western Water And Light Supply Board"])
async def test_cutting_what_a_refusal_says_is_enough_wherever_she_cuts(rig: Rig, name: str | None) -> None:
    """Figures have five times the tokens a word, and a placeholder more or fewer than its name."""
    await rig.widen(1200)
    words = (f"the {name} shall pay " * 120 + "at 1(2)(3) " * 110).split()
    fields = {"max_tokens": 100, "mask": bool(name) and {"hide": [name]}}
    cut = await _to_cut(rig, words, **fields)
    for at in (0, (len(words) - cut) // 2, len(words) - cut):
        await rig.user.create(" ".join(words[:at] + words[at + cut :]), **fields)
    await rig.user.call("POST", "/v1/sessions", 400, json={"prompt": " ".join(words[cut - 30 :]), **fields})


async def test_megabytes_are_refused_unread(rig: Rig, split_lengths: list[int]) -> None:
    words = contract(30_000).split() * 18
    cut = await _to_cut(rig, words)
    await rig.user.call("POST", "/v1/sessions", 400, json={"prompt": "7" * 4_000_000})
    assert sum(split_lengths) < 1_600_000
    assert len(words) - cut > 15_000
    await rig.user.create(" ".join(words[cut:]))


async def test_a_prompt_in_chunks_gives_the_answers_of_one_that_is_kept_whole(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    text = "Zed and Party 7 agree.\n\n" + "the rent is due on each quarter day. " * 500
    fields = {"clause_start": len(text), "mask": {"hide": ["Zed"]}, "seed": 1, "stop_at_clause_end": True}

    async def answers(who: str) -> list[str]:
        user = await rig.client(who)
        name = await user.create(f"{text}The fee that", **fields)
        await examine(rig.store, name)  # An audit finds nothing altered.
        [mask] = (await user.get(f"/v1/sessions/{name}"))["masking"]["masks"]
        await rig.puppet.commit(name, rig.spell(f"{mask['placeholder']} owes Party 7 and Party 8"))
        path = f"/v1/sessions/{name}"
        said = [await user.call("POST", f"{path}/cancel")]
        said += [await user.get(path + end) for end in ("?prompt=0", "/passages", "/redline", "/provenance")]
        said += [await user.get("/v1/sessions", q=query) for query in ("", "agree owes")]
        said += [await user.get(f"/v1/responses/{name}")]
        said += [await user.call("POST", "/v1/masks", json={"prompt": "Zed pays", "parent": name})]
        async with user.stream(name) as stream:
            said += await stream.rest()
        assert said[1]["text"] == " Zed owes Party 7 and Party 8"
        return re.sub(
            rf"{name}|'created_at': [\d.]+|'slow_reason': (None|'.*?'|\".*?\")", "", repr(said)
        ).split(", ")

    in_chunks = await answers("Bo")
    assert await rig.store.database.read("SELECT 1 FROM chunks")
    monkeypatch.setattr(recipes, "LONG", 10**9)
    assert await answers("Cy") == in_chunks

"""What one request within the limits can make a gateway compute and hold."""

import asyncio
import threading

import pytest

from enbanc.domain.masks import RULE, Mask, Masking, Terms
from enbanc.domain.settings import Settings
from enbanc.domain.tokenizer import Tokenizer
from enbanc.gateway.masking.revealing import RevealedStream
from enbanc.gateway.starting.proposals import Drafts
from tests.gateway.rig import Rig


@pytest.mark.parametrize("seed", [7, None])
async def test_the_choices_of_a_prompt_are_drawn_up_once(
    rig: Rig, monkeypatch: pytest.MonkeyPatch, seed: int | None
) -> None:
    tokenize, tokenized = Drafts._tokenize, []
    monkeypatch.setattr(Drafts, "_tokenize", lambda *given: tokenized.append(None) or tokenize(*given))
    body = {"model": "enbanc", "prompt": ["A lease", "A will"], "n": 3, "seed": seed, "max_tokens": 1}
    asking = asyncio.create_task(rig.user.call("POST", "/v1/completions", json=body))
    sessions = [await rig.store.sessions.get(await rig.puppet.next_session()) for _ in range(6)]
    for session in sessions:
        await rig.puppet.commit(session.id, rig.spell("of"))
    await asking
    assert (len(tokenized), [each.prompt_text for each in sessions]) == (2, ["A lease"] * 3 + ["A will"] * 3)
    seeds = [each.settings.seed for each in sessions]
    assert seeds == [7, 8, 9] * 2 if seed else len(set(seeds)) == 6


async def test_many_short_messages_are_rendered_off_the_loop(
    rig: Rig, monkeypatch: pytest.MonkeyPatch
) -> None:
    tokenize, threads = Drafts._tokenize, []
    monkeypatch.setattr(
        Drafts, "_tokenize", lambda *given: threads.append(threading.current_thread()) or tokenize(*given)
    )
    await rig.user.call(
        "POST", "/v1/sessions", 400, json={"messages": [{"role": "user", "content": "a"}] * 999}
    )
    assert threads and threading.main_thread() not in threads


def test_streams_share_their_masks_and_keep_nothing_else_of_a_masking(tokenizer: Tokenizer) -> None:
    def stream() -> RevealedStream:
        masking = Masking(
            "To " * 999, (), (Mask("[Party 1]", "Quarle"),), Terms(release=("heron",)), rule=RULE
        )
        return RevealedStream(tokenizer, tokenizer.encode("To"), Settings(seed=0), masking)

    one, other = stream(), stream()
    assert one._masking is other._masking
    assert (one._masking.prompt, one._masking.terms) == ("", Terms())
    assert one.feed(tokenizer.encode("[Party 1] pays")[1:]).text == " Quarle pays"

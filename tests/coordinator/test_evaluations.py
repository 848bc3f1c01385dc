"""Which of a firm's servers evaluates a passage."""

import asyncio

import pytest
from msgspec.structs import replace

from enbanc.coordinator.audit import evaluations
from enbanc.store.tables.standing import Cap, ServerId
from enbanc.wire.evaluation import Evaluate, Evaluated, Passage, PassageLoss, Refusal
from tests.coordinator.court import HELLO, Court, until


async def evaluate(court: Court, *replies: Evaluated | None) -> PassageLoss:
    """There is a server for each reply, and they are given in this order, whoever is asked."""
    left = list(replies)
    for number in range(len(replies)):
        server = await court.join(replace(HELLO, server=number))

        def hear(message, server=server) -> None:
            if isinstance(message, Evaluate) and (reply := left.pop(0)):
                server.send(replace(reply, number=message.number))

        server.on_message = hear
    await until(lambda: len(court.panel.seats) == len(replies))
    async with asyncio.timeout(30):
        loss = await evaluations.Evaluations(court.links).run(Passage(7, court.panel.id, [1, 500]))
    assert not left
    return loss


@pytest.mark.parametrize("refusal", [None, "refused", "model_failed", "firm_unavailable"])
async def test_a_twin_stands_in_for_one_that_hangs_or_refuses(court: Court, refusal: Refusal, monkeypatch):
    monkeypatch.setattr(evaluations, "_TWIN_S", 0.2, raising=False)
    bad = refusal and Evaluated(0, refusal=refusal)
    loss = await evaluate(court, bad, bad, Evaluated(0, [30000]))
    assert loss.refusal is None
    assert loss.loss > 0


async def test_a_firm_refuses_when_all_its_servers_have(court: Court) -> None:
    loss = await evaluate(court, *[Evaluated(0, refusal="refused")] * 2)
    assert loss == PassageLoss(7, refusal="refused", firms=["a"])


async def test_a_firm_has_not_refused_while_one_of_its_servers_is_away(court: Court, monkeypatch) -> None:
    monkeypatch.setattr(evaluations, "_PATIENCE_S", 1.0)
    cap = Cap(128, True, frozenset(offer.model for offer in HELLO.offers))
    court.links.expect({ServerId("a", 0): cap, ServerId("a", 5): cap})
    loss = await evaluate(court, Evaluated(0, refusal="refused"))
    assert loss == PassageLoss(7, refusal="firm_unavailable", firms=["a"])

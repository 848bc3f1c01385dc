"""A bit that flips in a model's weights ends its server, whether or not a probe reads it."""

import asyncio
import ctypes

import numpy as np
import pytest

from enbanc.config import WorkerConfig
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins
from enbanc.wire.identity.credentials import Role
from enbanc.worker import node
from enbanc.worker.holdings import Holdings
from enbanc.worker.watched import Unsound
from tests.coordinator.court import until
from tests.models.tiny import TEXT, save_adapter
from tests.worker.test_holdings import flat


def flip(address):
    ctypes.c_uint8.from_address(address).value ^= 1


def assert_each_flip_shows(model, addresses):
    holdings = Holdings({"m": model})
    model.probabilities(1, TEXT)
    holdings.check_weights()
    for address in addresses:
        flip(address)
        with pytest.raises(Unsound, match="weights have changed"):
            holdings.check_weights()
        flip(address)
    holdings.check_weights()


def ends(arrays):
    return [each.ctypes.data + at for each in arrays for at in (0, each.nbytes - 1)]


async def test_a_lone_server_whose_weight_has_flipped_ends(court, monkeypatch):
    monkeypatch.setattr(node, "_WEIGHTS_S", 0.05)
    config, model = (
        WorkerConfig(firm="a", identity="", models=["m"], coordinators=[court.address]),
        flat("model-a"),
    )
    model.fixed_arrays = [unread := np.zeros(7, np.uint8)]
    worker = node.Worker(config, court.issue(Role.FIRM, "a"), Holdings({"m": model}))
    running = asyncio.create_task(worker.run(asyncio.Event()))
    try:
        await until(lambda: court.panel.seats)
        unread[-1] = 1
        await until(running.done)
        assert running.exception().subgroup(Unsound)
        assert (0, worker.dialler.process) in worker.scorer.exchange.doubts  # so twins drop its states
    finally:
        running.cancel()


def test_every_table_of_a_stand_in_is_digested():
    model = load_model(build_standins(3).firms[0])
    arrays, tiers, ranking, banned = model._tables
    assert_each_flip_shows(model, ends([*arrays, *tiers, *ranking, banned]))


@pytest.mark.heavy
@pytest.mark.parametrize("bits", [None, 8, 4])
def test_every_weight_that_a_network_runs_is_digested_with_its_adapters(tmp_path, bits):
    pytest.importorskip("peft")
    from enbanc.models.hf.quantize import quantize

    save_adapter(tmp_path, sizes={"hidden_size": 96, "intermediate_size": 544})
    if bits:
        quantize(tmp_path / "adapter", tmp_path / "quantized", bits, lambda *_: None)
    model = load_model(tmp_path / ("quantized" if bits else "adapter"))
    program = model._machine._program.instructions
    matrices = program[program["weights"] > 0]
    assert {32, bits or 32} <= set(matrices["bits"].tolist())
    operands = np.concatenate([program["first"], program["second"]])
    constants = operands[(operands[:, 0] > 0) & ~operands[:, 1:].any(axis=1), 0]
    assert len(constants)
    assert_each_flip_shows(model, [*matrices["weights"].tolist(), *constants.tolist(), *ends([program])])

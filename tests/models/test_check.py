"""The worker check, on back ends plugged in as a firm would plug in its own."""

import sys

import numpy as np
import pytest

from enbanc.config import ConfigError
from enbanc.decoding.arrays import ASK, Batch
from enbanc.decoding.codes import UNIT
from enbanc.models.bans import with_bans
from enbanc.models.base import STRETCH, Stretches
from enbanc.models.check import check
from enbanc.models.standins import build_standins, standin_tokenizer
from enbanc.worker.holdings import Holdings

BACKENDS = """
import os
import numpy as np
from enbanc.decoding.select import select_rows
from enbanc.models.base import Model
from enbanc.models.card import load_tokenizer

class Sound(Model):
    fingerprint, context = "echo-1", 4096
    def __init__(self, folder):
        self.vocabulary, self.seen = load_tokenizer(folder).vocabulary, {}
    def probabilities(self, handle, prefix):
        counts = np.bincount(prefix, minlength=self.vocabulary.size) + 0.001
        return (counts / counts.sum()).astype(np.float32)

class Logits(Sound):
    def probabilities(self, handle, prefix):
        return np.log(super().probabilities(handle, prefix))

class Noisy(Sound):
    def rows(self, batch):
        return (row * np.float32(1 + 1e-4 * len(batch.asks)) for row in super().rows(batch))

class Stale(Sound):
    def probabilities(self, handle, prefix):
        return super().probabilities(handle, np.append(prefix, self.seen.setdefault(handle, prefix[:2][-1])))

class Lossy(Sound):
    state_bytes = 4
    def probabilities(self, handle, prefix):
        known = self.seen.get(handle, prefix[:0])
        return super().probabilities(handle, np.append(known, prefix[len(known) :]))
    def save(self, handle, prefix, start):
        return prefix[start:] & ~1
    def restore(self, handle, prefix, states):
        self.seen[handle] = np.concatenate(states)

class Buffer:
    def __init__(self, tokens):
        self.tokens = tuple(tokens)
    def __len__(self):
        return len(self.tokens)
    def __getitem__(self, first):
        return Buffer(self.tokens[: first.stop])
    def copy(self):
        return self

class Selecting(Lossy):
    def select(self, batch, banned):
        return select_rows(Sound.rows(self, batch), batch, banned, self.vocabulary.size)
    def probabilities(self, handle, prefix):
        return Sound.probabilities(self, handle, prefix)
    def save(self, handle, prefix, start):
        return Buffer(prefix[start:])
    def restore(self, handle, prefix, states):
        assert sum((part.tokens for part in states), ()) == tuple(prefix)
    def export(self, stretches):
        return stretches.spelt()
    def extend(self, handle, prefix, start, states):
        assert (states == prefix[start:]).all()

class OwnBans(Selecting):
    def select(self, batch, banned):
        return super().select(batch, np.array(self.vocabulary.banned, np.int32))

class Unpenalised(Selecting):
    def select(self, batch, banned):
        asks = batch.asks.copy()
        asks["presence"] = 0
        return super().select(batch._replace(asks=asks), banned)

class LowCutoffs(Selecting):
    def select(self, batch, banned):
        lists = super().select(batch, banned)
        return lists._replace(cutoffs=lists.cutoffs * 0.99)

class Unconstrained(Selecting):
    def select_allowed(self, batch, banned, allowed):
        return self.select(batch, banned)

class Garbled(Sound):
    def probabilities(self, handle, prefix):
        row = np.full(self.vocabulary.size, 1e-8, np.float32)
        row[3 + int(prefix.sum()) % 1000] = 1 - row[1:].sum()
        return row

class Unsteady(Sound):
    fingerprint = str(os.getpid())

class Misdescribed(Sound):
    context = np.int64(4096)
"""


@pytest.fixture
def failures(tmp_path, monkeypatch):
    def run(name):
        package = tmp_path / "firm_backends-1.dist-info"
        package.mkdir()
        (package / "METADATA").write_text("Name: firm-backends\nVersion: 1\n")
        (package / "entry_points.txt").write_text(f"[enbanc.backends]\nours = firm_backends:{name}\n")
        (tmp_path / "firm_backends.py").write_text(BACKENDS)
        (tmp_path / "enbanc.json").write_text('\ufeff{"backend": "ours", "own": 1}\r\n', encoding="utf-8")
        (tmp_path / "tokenizer").write_bytes(standin_tokenizer().to_bytes())
        monkeypatch.syspath_prepend(tmp_path)
        return {finding.name: finding.detail for finding in check(tmp_path) if not finding.passed}

    yield run
    sys.modules.pop("firm_backends", None)


def test_a_standin_passes():
    findings = {finding.name: finding for finding in check(build_standins(3).firms[0])}
    assert [finding.passed for finding in findings.values()] == [True] * 11
    assert 1 < float(findings["loss on built-in text"].detail.split()[0]) < 6


@pytest.mark.parametrize(
    ("backend", "failed"),
    [
        ("Sound", set()),
        ("Logits", {"gives probabilities"}),
        ("Noisy", {"same in one batch of draft trees", "same after a rollback"}),
        ("Stale", {"same after a rollback"}),
        ("Lossy", {"same from a shared prefix", "same from a twin's states"}),
        ("Selecting", set()),
        ("OwnBans", {"selects by the decoding rule"}),
        ("Unpenalised", {"selects by the decoding rule"}),
        ("LowCutoffs", {"selects by the decoding rule"}),
        ("Unconstrained", {"selects by the decoding rule"}),
        ("Garbled", {"loss on built-in text"}),
        ("Unsteady", {"same after a restart"}),
    ],
)
def test_each_fault_fails_its_own_check(failures, backend, failed):
    assert set(failures(backend)) == failed


def test_a_worker_leaves_rows_and_states_with_a_back_end_that_selects(failures, tmp_path, monkeypatch):
    assert not failures("Selecting")
    backend = sys.modules["firm_backends"].Selecting
    monkeypatch.setattr(backend, "open_tokens", 4096)
    monkeypatch.setattr(backend, "rows", lambda *_: pytest.fail("it was asked for whole rows"))
    model = with_bans(Holdings.load([str(tmp_path)])[0].models["echo-1"], (7,))
    text, asks = np.array([7, 7, 9], np.int32), np.zeros(1, ASK)
    asks["trunk_size"], asks["k"], asks["top_p"] = 3, 1, UNIT
    assert model.score(Batch(text, asks)).entries[0] >> 16 == 9
    stretches = Stretches(text, np.array([(1, 0, 1, 3)], STRETCH))
    model.absorb(stretches, states := model.export(stretches))
    assert states.tolist() == [7, 9]


def test_a_model_that_a_worker_refuses_fails_the_check(failures, tmp_path):
    failed = failures("Misdescribed")
    with pytest.raises(ConfigError, match="describes itself wrongly"):
        Holdings.load([str(tmp_path)])
    assert "describes itself wrongly" in failed["can be offered"]


def test_join_fails_if_the_model_does_not_fit_the_consortium(tmp_path, monkeypatch):
    import msgspec
    from typer.testing import CliRunner

    from enbanc.cli import worker
    from enbanc.models.check import Finding
    from enbanc.models.standins import build_standins
    from enbanc.wire.identity.authority import Authority

    async def enrolled(*_):
        pass

    kit = Authority.create(tmp_path / "ca").invite("a", ["127.0.0.1:1"])
    (tmp_path / "kit").write_bytes(msgspec.json.encode(kit))
    monkeypatch.setattr(worker, "enrol", enrolled)
    monkeypatch.setattr(worker, "_survey", lambda _: worker.Survey([], True, None))
    monkeypatch.setattr(worker, "compare", lambda *_: [Finding("tokenizer", False, "it differs")])
    flags = "--model", build_standins(3).firms[0], "--dir", tmp_path / "firm", "--no-start"
    result = CliRunner().invoke(worker.app, list(map(str, ["join", tmp_path / "kit", *flags])))
    assert (result.exit_code, "FAIL" in result.output, "serve with" in result.output) == (1, True, False)


def test_joining_again_keeps_the_coordinators_that_the_firm_added(tmp_path, monkeypatch):
    from unittest.mock import AsyncMock

    import msgspec
    from typer.testing import CliRunner

    from enbanc import config
    from enbanc.cli import worker
    from enbanc.models.standins import build_standins
    from enbanc.wire.identity.authority import Authority

    kit = Authority.create(tmp_path / "ca").invite("a", ["127.0.0.1:1"])
    (tmp_path / "kit").write_bytes(msgspec.json.encode(kit))
    (file := tmp_path / "worker.toml").write_text('coordinators = ["127.0.0.1:1", "127.0.0.1:2"]')
    monkeypatch.setattr(worker, "enrol", AsyncMock())
    monkeypatch.setattr(worker, "_survey", lambda _: worker.Survey([], True, None))
    flags = "--model", build_standins(3).firms[0], "--dir", tmp_path, "--no-start"
    assert CliRunner().invoke(worker.app, list(map(str, ["join", tmp_path / "kit", *flags]))).exit_code == 0
    assert config.load(config.WorkerConfig, file).coordinators == ["127.0.0.1:1", "127.0.0.1:2"]

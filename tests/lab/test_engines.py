import pytest

from enbanc.lab.engines.cases import cases
from enbanc.lab.engines.ours import Ours
from enbanc.models.hf.machine import Machine
from tests.models.tiny import save_tiny

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.heavy


@pytest.mark.parametrize("case", cases(20), ids=lambda case: case.name)
def test_each_engine_runs_the_tokens_that_its_speed_counts(tmp_path, monkeypatch, case):
    from enbanc.lab.engines.pytorch import Transformers

    save_tiny(tmp_path)
    ours, theirs, run, counts = Ours(tmp_path), Transformers(tmp_path, 1, "float32"), Machine.run, []
    monkeypatch.setattr(
        Machine, "run", lambda self, rows, wanted: counts.append(len(rows)) or run(self, rows, wanted)
    )
    ours(case)
    assert sum(counts) == case.tokens + (case.sessions * case.prompt if case.nodes else 0)
    counts.clear()
    theirs._network.model.embed_tokens.register_forward_hook(
        lambda _, inputs, out: counts.append(inputs[0].numel())
    )
    theirs(case)
    assert sum(counts) == case.tokens + (case.prompt if case.nodes else 0)

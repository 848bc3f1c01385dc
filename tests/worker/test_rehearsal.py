"""`enbanc worker check` drives a model through a worker's own paths."""

import numpy as np
import pytest

from enbanc.models import check
from enbanc.models.card import load_tokenizer
from enbanc.worker.rehearsal import rehearsals
from tests.models.tiny import save_tokenizer
from tests.worker.summing import Summing


class Sound(Summing):
    exported = np.dtype([("key", "u2"), ("value", "u2")])

    def probabilities(self, handle, prefix):
        row = np.random.default_rng(int(self.save(handle, prefix, 0).sum())).random(self.vocabulary.size)
        return (row / row.sum()).astype(np.float32)


class Scribbling(Sound):
    """It writes on the states that it is given, which those in a parcel do not allow."""

    def absorb(self, stretches, states):
        super().absorb(stretches, states)
        states[:] = 0


@pytest.mark.parametrize(("backend", "failed"), [(Sound, []), (Scribbling, ["same as a worker drives it"])])
def test_a_back_end_that_would_fail_only_in_a_worker_fails_the_check(tmp_path, monkeypatch, backend, failed):
    model = backend()
    model.vocabulary = load_tokenizer(save_tokenizer(tmp_path)).vocabulary
    (tmp_path / "enbanc.json").write_text('{"backend": "ours"}')
    monkeypatch.setattr(check, "load_model", lambda _: model)
    monkeypatch.setattr(check, "_restarted", lambda folder, _: check._afresh(folder)[1])
    assert [finding.name for finding in check.check(tmp_path, rehearsals) if not finding.passed] == failed

"""A cluster starts compilers only for what this installation has not compiled yet."""

import subprocess
from pathlib import Path

import pytest

from enbanc.lab.cluster import ClusterError
from enbanc.lab.warm import warming
from enbanc.models.card import CARD


def test_only_what_has_compiled_is_skipped(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setenv("ENBANC_CACHE", str(tmp_path))
    spawn = subprocess.Popen

    def compilers(backend: str, program: str = "true", *, again: bool = False) -> int:
        started = []
        monkeypatch.setattr(subprocess, "Popen", lambda job, **_: started.append(job) or spawn([program]))
        (tmp_path / CARD).write_text(f'{{"backend": "{backend}"}}')
        with warming(again=again) as add_model:
            add_model(tmp_path)
        return len(started)

    with pytest.raises(ClusterError):
        compilers("ngram", "false")
    assert [compilers("ngram"), compilers("ngram"), compilers("transformers")] == [4, 0, 1]
    assert compilers("ngram", again=True) == 4
    monkeypatch.setenv("NUMBA_CPU_NAME", "generic")
    assert compilers("ngram") == 4

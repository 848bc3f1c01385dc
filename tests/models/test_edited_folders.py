"""A firm may edit a folder's conventions, or copy over its files, and its server goes on."""

import signal
import subprocess
import sys

import pytest

from enbanc.models.firms import load_model
from enbanc.models.probe import probe
from tests.models.tiny import TEMPLATE, add_conventions, save_tiny

pytest.importorskip("torch")
pytestmark = pytest.mark.heavy
CUT_SHORT = """
import os, pathlib, resource, sys
from enbanc.models.hf.lazy import Entry

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
weights = Entry(pathlib.Path(sys.argv[1]), "lm_head.weight", None).content()
os.truncate(sys.argv[1], 0)
weights.sum()
"""


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the probes and the fingerprint cover conventions"
)
@pytest.mark.parametrize("edit", [{"ends": (0, 1, 599)}, {"template": "{# reviewed #}" + TEMPLATE}])
def test_a_model_keeps_its_fingerprint_and_probes_when_only_conventions_change(tmp_path, edit):
    save_tiny(tmp_path, eos_token_id=0 if "ends" in edit else None)
    known = set()
    for changes in {}, edit:
        add_conventions(tmp_path, **changes)
        known.add(((model := load_model(tmp_path)).fingerprint, probe(model)))
    assert len(known) == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="weights are read through a mapping")
def test_weights_that_are_cut_short_while_they_load_do_not_kill_the_process(tmp_path):
    save_tiny(tmp_path)
    done = subprocess.run([sys.executable, "-c", CUT_SHORT, tmp_path / "model.safetensors"], check=False)
    assert done.returncode != -signal.SIGBUS

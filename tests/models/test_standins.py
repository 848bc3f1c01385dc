import hashlib
import os
import shutil
import subprocess
import sys

import numpy as np
import pytest

from enbanc.models.drafters import load_drafter
from enbanc.models.firms import load_model
from enbanc.models.standins import RECIPE, build_standins, held_out_documents, standin_tokenizer
from enbanc.models.survey import survey

FIRM, DRAFTER = "81d0e1f34422b790", "fdf8762a1a00a7e5"
SCORES = "e061e3318e3f233c"

SHOW = """
import hashlib, numpy as np
from enbanc.models.firms import load_model
from enbanc.models.standins import *
model = load_model(build_standins(24).firms[5])
text = np.array(standin_tokenizer().encode(held_out_documents()[0]), np.int32)
rows = [model.probabilities(0, text[:size]) for size in range(1, 100)]
print(model.fingerprint, hashlib.sha256(np.array(rows)).hexdigest()[:16])
"""


def test_the_standins_and_their_scores_are_the_same_bytes_on_every_machine():
    built = build_standins(24)
    model = load_model(built.firms[5])
    text = np.array(standin_tokenizer().encode(held_out_documents()[0]), np.int32)
    rows = np.array([model.probabilities(0, text[:size]) for size in range(1, 100)])
    assert (model.fingerprint, load_drafter(built.drafter).fingerprint) == (FIRM, DRAFTER)
    assert hashlib.sha256(rows).hexdigest()[:16] == SCORES


@pytest.mark.heavy
def test_racing_cold_builds_without_vector_instructions_give_the_same_bytes(tmp_path):
    (tmp_path / f"standins-{RECIPE}/common.partial/public").mkdir(parents=True)
    plain = {**os.environ, "ENBANC_CACHE": str(tmp_path), "NUMBA_CPU_NAME": "generic"}
    builds = [subprocess.Popen([sys.executable, "-c", SHOW], env=plain, stdout=subprocess.PIPE) for _ in "ab"]
    assert [build.communicate()[0].decode().split() for build in builds] == [[FIRM, SCORES]] * 2


def test_a_copied_folder_runs_without_the_source_packages(tmp_path):
    shutil.copytree(build_standins(24).firms[5], tmp_path / "model")
    script = """
import sys, pathlib
sys.modules.update(dict.fromkeys(["licensedcode", "mistral_common", "enbanc.models.standins"]))
from enbanc.models.card import load_tokenizer
from enbanc.models.firms import load_model
model = load_model(pathlib.Path("model"))
print(model.fingerprint, load_tokenizer(pathlib.Path("model")).vocabulary == model.vocabulary)
"""
    assert (
        subprocess.check_output([sys.executable, "-c", script], cwd=tmp_path, text=True) == f"{FIRM} True\n"
    )


def test_the_firms_disagree_and_their_text_does_not_loop():
    built = build_standins(24)
    firms = [load_model(folder) for folder in built.firms]
    prompts = [standin_tokenizer().encode(text)[:300] for text in held_out_documents()[:20]]
    found = survey(firms, load_drafter(built.drafter), prompts, 100, 0.8)
    assert len({firm.fingerprint for firm in firms}) == 24
    assert found.disagreement >= 0.15
    assert 0.65 < found.acceptance < 0.8
    assert found.repeats < 0.03

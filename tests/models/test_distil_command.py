"""`enbanc distil` on a running cluster."""

import re
import subprocess
import sys

import numpy as np
import pytest
from scipy import stats

from enbanc.client import Client
from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import plain
from enbanc.models.card import ModelError
from enbanc.models.distilled import samples
from enbanc.models.distilled.train import OUTPUT_TOKENS, PROMPT_TOKENS
from enbanc.models.drafters import load_drafter
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins, standin_tokenizer
from tests.models.test_distilled import sampled

pytestmark = pytest.mark.heavy
LENGTH = PROMPT_TOKENS + OUTPUT_TOKENS


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with Cluster(tmp_path_factory.mktemp("cluster"), plain(3)) as running:
        yield running


def distil(cluster, folder, out, *flags):
    paths = "--dir", cluster.directory, "--samples", folder / "samples", "--out", folder / out
    command = [sys.executable, "-m", "enbanc", "distil", *paths, *flags]
    return subprocess.run(command, capture_output=True, text=True)


def saved(folder):
    return np.frombuffer((folder / "samples").read_bytes().partition(b"\n")[2], "<u2").reshape(-1, LENGTH)


def surprises(texts):
    """For each token written, the blend's mass on likelier ones. It is uniform if the blend wrote them."""
    firms, random = [load_model(folder) for folder in build_standins(3).firms], np.random.default_rng(0)
    for text in texts.astype(np.int32):
        for size in range(PROMPT_TOKENS, LENGTH):
            blend = sum(firm.probabilities(0, text[:size]) for firm in firms) / len(firms)
            own = blend[text[size]]
            yield blend @ (blend > own) + random.random() * own * np.count_nonzero(blend == own)


def test_the_command_and_the_local_sampler_both_write_the_blends_text(cluster, tmp_path):
    assert distil(cluster, tmp_path, "drafter", "--tokens", "30000").returncode == 0
    remote = saved(tmp_path)
    local = sampled(build_standins(3).firms, remote[:, :PROMPT_TOKENS], OUTPUT_TOKENS)
    # Seeds are the gateway's own, so the limit is one that chance passes once in 10^9 runs.
    assert stats.kstest(list(surprises(remote)), "uniform").statistic < 0.019
    assert stats.kstest(list(surprises(local)), "uniform").statistic < 0.019


def test_a_second_run_adds_to_a_torn_file_and_no_session_is_left(cluster, tmp_path):
    (tmp_path / "prompts").mkdir()
    (tmp_path / "prompts/lease.txt").write_text("The Tenant shall keep the Premises in repair.")
    first = distil(cluster, tmp_path, "first", "--tokens", "1000", "--prompts", tmp_path / "prompts")
    assert first.returncode == 0, first.stderr
    [before] = saved(tmp_path)
    assert "keep the Premises in repair" in standin_tokenizer().decode(before[:PROMPT_TOKENS])
    with (tmp_path / "samples").open("ab") as file:
        file.write(b"torn!")
    second = distil(cluster, tmp_path, "second", "--tokens", "2500")
    assert second.stdout.startswith(f"Drafter {load_drafter(tmp_path / 'second').fingerprint} ")
    assert (len(saved(tmp_path)), saved(tmp_path)[0].tolist()) == (3, before.tolist())
    assert (tmp_path / "samples").stat().st_mode & 0o777 == 0o600
    assert not list(Client(cluster.manifest.url, cluster.manifest.user_key).history())
    assert re.search("error: .*exists already", distil(cluster, tmp_path, "second").stderr)


def test_a_file_of_another_kind_is_left_alone(tmp_path):
    (path := tmp_path / "notes").write_text("My notes")
    with pytest.raises(ModelError, match="does not hold samples"), samples.opened(path, standin_tokenizer()):
        pass
    assert path.read_text() == "My notes"

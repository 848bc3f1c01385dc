"""`enbanc evaluate`: the blend's loss is right, and tells nothing of one firm without its consent."""

import json
import math
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest

from enbanc.client import Client, ClientError
from enbanc.domain.evaluation import NOISE
from enbanc.lab.conditions import Conditions, Firm, plain
from enbanc.models.firms import load_model
from enbanc.models.standins import build_standins, firm_documents, held_out_documents, standin_tokenizer
from tests.promises.witness import reference, request

pytestmark = pytest.mark.heavy
TOLERANCE = 6 * NOISE + 0.001


@pytest.fixture(scope="module")
def texts():
    """One is a firm's own, so that the weights matter."""
    held_out, own = (
        [text[:5000] for text in source if len(text) > 5000][:20]
        for source in (held_out_documents(), firm_documents(4)[0])
    )
    return [held_out[0], max(own, key=lambda text: direct([text[:500]], [0, 1, 1, 1])[1])]


@pytest.fixture
def documents(tmp_path, texts):
    for number, text in enumerate(texts):
        (tmp_path / f"{number}.txt").write_text(text, encoding="utf-8")
    return tmp_path


def direct(texts, weights):
    """The count of tokens and their mean loss, from whole rows of probabilities."""
    models, losses = [load_model(folder) for folder in build_standins(len(weights)).firms], []
    for text in texts:
        bos, *tokens = standin_tokenizer().encode(text.strip())
        for at, token in enumerate(tokens):
            prefix = np.array([bos, *tokens[at - at % 511 : at]], np.int32)
            each = [model.probabilities(0, prefix)[token] for model in models]
            losses.append(-math.log(np.average(each, weights=weights)))
    return len(losses), np.mean(losses)


def enbanc(*arguments):
    command = [sys.executable, "-m", "enbanc", *arguments]
    return subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL)


def shown(done):
    """Each row's tokens and loss."""
    assert done.returncode == 0, done.stderr
    rows = [line.split() for line in done.stdout.splitlines() if len(line.split()[0]) == 16]
    return [(int(row[1].replace(",", "")), float(row[2])) for row in rows]


class Operator:
    def __init__(self, cluster, texts):
        self.cluster, self.texts = cluster, [text.strip() for text in texts]
        self.client = Client(cluster.url, cluster.manifest.admin_key, timeout_s=300)

    def adopt(self, weights):
        members = [{"firm": f"firm-{at:02d}", "weight": each} for at, each in enumerate(weights) if each]
        return self.client.call("POST", "/v1/admin/rosters", dict, {"members": members})["id"]

    def loss(self, **fields):
        answer = self.client.call("POST", "/v1/admin/evaluations", dict, {"documents": self.texts} | fields)
        assert answer.keys() == {"roster", "tokens", "bytes", "loss"}
        return answer["loss"]

    def set(self, firm, **settings):
        """Change a firm's settings, as the firm would, and wait until its server is back."""
        name = f"firm-{firm:02d}/0"
        command = Path(f"/proc/{self.cluster.manifest.process(name).pid}/cmdline").read_text().split("\0")
        file = Path(command[command.index("--config") + 1])
        kept = [line for line in file.read_text().splitlines() if line.split(" ")[0] not in settings]
        changed = [f"{key} = {json.dumps(value)}" for key, value in settings.items()]
        file.write_text("\n".join(changed + kept))
        self.cluster.kill(name)
        Client(self.cluster.url, self.cluster.manifest.user_key).generate("The", max_tokens=1)
        time.sleep(1)  # for the coordinator's next status


def test_two_rosters_losses_equal_a_direct_computation(start_cluster, documents, texts):
    cluster = start_cluster(plain(4), "--max-entries", "4")
    operator = Operator(cluster, texts)
    first, second = operator.adopt([1, 1, 1, 1]), operator.adopt([3, 1, 1, 3])
    weights = [1, 1, 1, 1], [3, 1, 1, 3]
    done = enbanc("evaluate", documents, "--dir", cluster.directory, "--roster", first, "--roster", second)
    assert "every firm of the roster will be sent this text" in done.stderr
    for (tokens, loss), each in zip(shown(done), weights, strict=True):
        assert (tokens, loss) == pytest.approx(direct(texts, each), abs=TOLERANCE)
    assert direct(texts, weights[0])[1] - direct(texts, weights[1])[1] > 3 * TOLERANCE
    assert len({operator.loss() for _ in range(12)}) > 1

    cluster.stop()
    record = cluster.directory / "nodes/firm-00/0/disclosed.jsonl"
    lines = [json.loads(line) for line in record.read_text().splitlines()]
    assert sum(line["positions"] for line in lines) == sum(line["entries"] for line in lines) == 14 * tokens


def test_a_firm_measures_its_own_model_with_no_cluster(documents, texts):
    done = enbanc("evaluate", documents, "--model", build_standins(1).firms[0])
    assert shown(done) == [pytest.approx(direct(texts, [1]), abs=0.001)]
    assert "will be sent" not in done.stderr


def test_nothing_is_shown_that_would_single_out_a_firm(start_cluster, texts):
    operator = Operator(cluster := start_cluster(plain(4)), texts)
    with pytest.raises(ClientError, match="admin key"):
        Client(cluster.url, cluster.manifest.user_key).call("POST", "/v1/admin/evaluations", dict, {})
    with pytest.raises(ClientError, match="1,000 to 250,000 tokens"):
        operator.loss(documents=["The Licensee"])
    with pytest.raises(ClientError, match="no roster has this id"):
        operator.loss(roster="0" * 16)
    for weights in [0, 1, 0, 0], [1e-6, 1, 1e-6, 1e-6]:
        operator.adopt(weights)
        with pytest.raises(ClientError, match="too much of firm-01"):
            operator.loss()

    whole = operator.adopt([1, 1, 1, 1])
    operator.loss()
    for weights in [1, 1, 0, 1], [1, 1, 1.5, 1]:
        operator.adopt(weights)
        with pytest.raises(ClientError, match="mostly by firm-02"):
            operator.loss()
    operator.set(2, evaluations="compared")
    assert operator.loss() == pytest.approx(direct(texts, [1, 1, 1.5, 1])[1], abs=TOLERANCE)

    operator.set(2, evaluations="blended", max_entries=3)
    with pytest.raises(ClientError, match="mostly by firm-02"):
        operator.loss()
    with pytest.raises(ClientError, match="firm-02 will not answer"):
        operator.loss(roster=whole)
    operator.set(0, evaluations="never")
    with pytest.raises(ClientError, match="firm-00 will not answer"):
        operator.loss(roster=whole)


def test_it_outlasts_lost_nodes_while_sessions_go_on(start_cluster, texts):
    conditions = Conditions((Firm(pass_ms=40),) * 3)
    cluster = start_cluster(conditions, "--servers-per-firm", "2", "--coordinators", "2")
    user, body = Client(cluster.url, cluster.manifest.user_key), request(0, max_tokens=300)
    with ThreadPoolExecutor() as pool:
        loss = pool.submit(Operator(cluster, texts * 2).loss)
        session = pool.submit(user.generate, **body)
        for name in "firm-00/0", "coordinator-0", "firm-01/1":
            time.sleep(0.4)
            cluster.signal(name, signal.SIGKILL)
        assert not loss.done()
        assert loss.result() == pytest.approx(direct(texts, [1, 1, 1])[1], abs=TOLERANCE)
        assert session.result().tokens == reference(cluster.directory, [body])[0]["tokens"]

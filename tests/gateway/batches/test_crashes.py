"""A batch on a real cluster whose nodes are killed."""

import json
import time
from collections.abc import Callable

import pytest

from enbanc.client import Client
from enbanc.lab.cluster import Cluster
from tests.gateway.batches.desk import COMPLETIONS, line

LINES = 1500


@pytest.mark.heavy
def test_a_batch_outlives_every_node_and_runs_each_line_once(start_cluster: Callable[..., Cluster]) -> None:
    cluster = start_cluster(None, "--gateways", "2", "--coordinators", "1", "--store", "postgres")
    client = Client(cluster.url, cluster.manifest.user_key)
    lines = b"".join(line(n, prompt=f"{n}. The Tenant", seed=n, max_tokens=8) for n in range(LINES))
    batch = client.start_batch(client.upload("in.jsonl", lines), COMPLETIONS)
    while not next(client.history(), None):
        time.sleep(0.01)
    assert client.get_batch(batch.id).status == "in_progress"
    cluster.crash()
    client = Client(cluster.start().url, cluster.manifest.user_key)
    while (batch := client.get_batch(batch.id)).status == "in_progress":
        time.sleep(0.1)
    records = [json.loads(each) for each in client.download(batch.output_file_id).splitlines()]
    assert [each["custom_id"] for each in records] == [*map(str, range(LINES))]
    answers = [each["response"]["body"] for each in records]
    assert sorted(each.id for each in client.history()) == [each["id"] for each in answers]
    for n in range(0, LINES, 100):
        assert (
            answers[n]["choices"][0]["text"] == client.generate(f"{n}. The Tenant", seed=n, max_tokens=8).text
        )

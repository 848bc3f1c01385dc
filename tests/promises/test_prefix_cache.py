"""Reuse on a running cluster with two gateways and two coordinators."""

import asyncio
import itertools
import time
from collections.abc import Callable

from enbanc.client import Client
from enbanc.lab.bench.gauges import read_metrics
from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import plain
from enbanc.models.standins import held_out_documents, standin_tokenizer
from enbanc.store import open_store
from tests.promises.witness import PATIENCE_S, reference


def await_gauge(cluster: Cluster, name: str, reached: Callable[[float], bool]) -> None:
    deadline = time.monotonic() + PATIENCE_S
    while True:
        values = [s.value for family in read_metrics(cluster) if family.name == name for s in family.samples]
        if len(values) == 2 and all(map(reached, values)):
            return
        assert time.monotonic() < deadline, values
        time.sleep(0.1)


def test_hits_misses_deletion_and_a_crash_give_the_references_tokens(
    start_cluster: Callable[..., Cluster],
) -> None:
    cluster = start_cluster(plain(2), "--coordinators", "2", "--gateways", "2")
    admin = Client([cluster.url], cluster.manifest.admin_key)
    keys = {
        name: admin.call("POST", "/v1/admin/users", dict, {"name": name, "firm": "f"})["key"] for name in "AB"
    }
    own, form = [text[:3000].rstrip() for text in held_out_documents() if len(text) > 3000][:2]
    urls, bodies, sessions = itertools.cycle(cluster.manifest.urls), [], []

    def write(user: str, prompt: str, length: int = 8) -> dict:
        client = Client([next(urls)], keys[user])
        bodies.append({"prompt": prompt, "seed": len(bodies), "max_tokens": length, "ignore_eos": True})
        sessions.append(client.call("GET", f"/v1/sessions/{client.generate(**bodies[-1]).id}", dict))
        return sessions[-1]

    first = write("A", own)
    assert first["cached_tokens"] == 0
    assert [write("A", own)["cached_tokens"] for _ in range(4)] == [first["prompt_tokens"] - 1] * 4
    assert write("B", own)["cached_tokens"] == 0
    short = write("A", "The Licensee shall", 300)
    assert (
        write("A", short["prompt_token_ids"] + short["tokens"][:200] + [9])["cached_tokens"]
        == 200 + short["prompt_tokens"]
    )

    async def delete_without_telling_anybody() -> None:
        async with await open_store(next(cluster.directory.rglob("*.db"))) as store:
            await store.sessions.delete(sessions[-1]["id"])

    for session in sessions[:-1]:
        admin.call("DELETE", f"/v1/admin/sessions/{session['id']}", dict)
    asyncio.run(delete_without_telling_anybody())
    await_gauge(cluster, "enbanc_server_cache_tokens", lambda tokens: tokens == 0)
    assert write("A", own)["cached_tokens"] == 0

    published = admin.call("POST", "/v1/admin/precedents", dict, {"title": "Form", "text": form})
    await_gauge(cluster, "enbanc_server_warm_precedents", lambda count: count == 1)
    length = len(standin_tokenizer().encode(published["text"]))
    assert write("B", f"{form}\nAnd so")["cached_tokens"] == length

    cluster.kill("firm-01/0")
    assert write("A", own)["cached_tokens"] == 0
    await_gauge(cluster, "enbanc_server_warm_precedents", lambda count: count == 1)
    assert write("A", f"{form}\nAnd so")["cached_tokens"] == length
    admin.call("DELETE", f"/v1/admin/precedents/{published['id']}", dict)
    await_gauge(cluster, "enbanc_server_published_tokens", lambda tokens: tokens == 0)
    assert write("A", f"{form}\nAnd so")["cached_tokens"] == 0

    written = [{"tokens": session["tokens"], "text": session["text"]} for session in sessions]
    assert written == reference(cluster.directory, bodies)

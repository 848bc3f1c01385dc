"""A whole cluster undoes a deletion while it serves, and then outlives the loss of its machine."""

import asyncio
import shutil
import time
import tomllib
from datetime import datetime
from pathlib import Path

import pytest

from enbanc.client import ApiError, Client
from enbanc.lab.cluster import Cluster
from enbanc.lab.conditions import plain
from enbanc.store.tables.forgotten import UNDER_WAY_S
from tests.lab.test_up import enbanc
from tests.replica.test_offsite import shipped


@pytest.mark.heavy
def test_a_draft_comes_back_with_its_hide_and_then_the_whole_cluster_does(tmp_path: Path) -> None:
    site, offsite, elsewhere = tmp_path / "site", tmp_path / "offsite", tmp_path / "elsewhere"
    for folder in site, offsite:
        folder.mkdir()
    (site / "store.toml").write_text('offsite = "../offsite"\n')
    with Cluster(site, plain(3), ["--store", "postgres"]) as cluster:
        store = tomllib.loads((site / "config" / "gateway-0.toml").read_text())["store"]
        key = cluster.manifest.user_key
        client, options = Client(cluster.url, key), {"matter": "Heron", "max_tokens": 20}
        asyncio.run(shipped(store))
        draft = client.generate("The sum for widgets is", mask={"hide": ["widgets"]}, **options)
        secret = client.generate("She should not have pasted this", max_tokens=5)
        moment = datetime.now().isoformat()
        later = client.generate("This Agreement", max_tokens=5)
        for session in draft, secret:
            client.call("DELETE", f"/v1/sessions/{session.id}", dict)
        asyncio.run(shipped(store))

        node = cluster.manifest.process("store-1").data_dir
        for name, source in {"near": [node], "far": [offsite, "--key", site / "authority"]}.items():
            done = enbanc("store", "restore", *source, "--at", moment, "--store", tmp_path / name)
            assert "Restored 2 sessions" in done.stdout and "0 keys are valid" in done.stdout, done.stderr
        undelete = "store", "undelete", "--store", store, "--from", tmp_path / "far"
        done = enbanc(*undelete, "--session", draft.id, "--yes")
        assert done.returncode == 0 and "Brought back 1 sessions" in done.stdout, done.stderr
        assert client.get(draft.id) == draft
        assert [each.id for each in client.history()] == [later.id, draft.id]
        assert [each.id for each in client.history("widgets")] == [draft.id]
        asyncio.run(shipped(store))
        cluster.crash()

    shutil.copytree(site / "authority", elsewhere / "authority")
    shutil.rmtree(site)
    with Cluster(elsewhere, plain(3), ["--store", "postgres", "--restore", str(offsite)]) as cluster:
        assert "Restored 2 sessions as of" in (elsewhere / "up.log").read_text()
        client = Client(cluster.url, key)
        assert client.get(draft.id) == draft
        with pytest.raises(ApiError, match="may be forgotten"):  # The archive may lack her last Hide.
            client.generate("More widgets are", mask=True, **options)
        time.sleep(UNDER_WAY_S)
        assert "widgets" not in client.generate("More widgets are", mask=True, **options).masking.prompt
        assert client.generate("This Agreement", max_tokens=5).masking  # It may lack a rule too.
        assert "users mask --repeated" in enbanc("status", "--dir", elsewhere).stdout
        assert enbanc("users", "mask", "--repeated", "--dir", elsewhere).returncode == 0
        assert not client.generate("This Agreement", max_tokens=5).masking
    shutil.rmtree(elsewhere)

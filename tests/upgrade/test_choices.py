"""What each release that masks had hidden stays so after an upgrade, a restore, and its drafts' deletion."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from enbanc.client import Client
from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, Firm
from enbanc.masking.detect import recogniser
from tests.upgrade.releases import unpack
from tests.upgrade.stores import enbanc

pytestmark = pytest.mark.heavy

TEXT = "the elk, the kite, the heron, the wren and the owl cost $900"
WORDS = {"elk", "kite", "heron", "wren", "owl", "$900"}
COPIED = {"4306bb9": {"elk", "kite", "heron"}, "e57d2b1": {"elk", "heron"}, "15a38c7f": set()}
"""The Hides that each release copied from Sale into its continuation. They cannot be told from its own."""


@pytest.mark.parametrize("release", COPIED)
def test_her_choices_hold_after_an_upgrade(tmp_path: Path, release: str) -> None:
    (home := tmp_path / "cluster").mkdir()
    old, store = unpack(release), home / "nodes/store/store.db"
    package = "masking.detect" if release == "15a38c7f" else "gateway.masking"
    fetching = f"from enbanc.{package}.recogniser import load; load()"
    subprocess.run([sys.executable, "-c", fetching], env=os.environ | old, check=True)
    recogniser.load()
    with Cluster(home, Conditions((Firm(weight=1), Firm(weight=2))), [], old) as cluster:
        key = cluster.manifest.user_key

        def post(path: str, **body: Any) -> Any:
            return json.loads(fetch(f"{cluster.url}/v1/{path}", key, json.dumps(body).encode()))

        def start(**fields: Any) -> str:
            return post("sessions", **{"prompt": TEXT, "max_tokens": 1, **fields})["id"]

        def clear(**fields: Any) -> set[str]:
            return WORDS & set(post("masks", prompt=TEXT, **fields)["prompt"].replace(",", "").split())

        def releasing(*terms: str) -> dict[str, Any]:
            preview = post("masks", prompt=TEXT)
            return {"release": terms} | ({"seen": preview["version"]} if "version" in preview else {})

        sale = start(matter="Sale", mask={"hide": ["elk", "kite", "heron"]})
        start(matter="Sale", mask=releasing("kite", "heron", "$900"))
        start(matter="Sale", mask={"hide": ["heron"]})
        alone, root = start(mask={"hide": ["owl"], "release": ["$900"]}), start(prompt="Another", mask=True)
        child = start(parent=sale, prompt="Nothing of those")
        start(parent=root, mask={"hide": ["wren"]})
        places = [{"matter": "Sale"}, {"parent": alone}, {"parent": child}, {"parent": root}, {}]
        before = [clear(**place) for place in places]
        assert before[:2] == [{"kite", "wren", "owl", "$900"}, {"elk", "kite", "heron", "wren", "$900"}]
        # Each Hide with no matter now binds every draft that has none.
        after = [before[0], *(each - {"owl", "wren"} - COPIED[release] for each in before[1:])]
        enbanc("store", "backup", tmp_path / "backup", "--store", store, env=old)
        for restored in False, True:
            cluster.stop()
            if restored:
                later = shutil.move(store.parent, tmp_path / "later") / "store.db"
                enbanc("store", "restore", tmp_path / "backup", "--removals", later, "--store", store, env={})
            cluster.env = {}
            cluster.start()
            assert [clear(**place) for place in places] == after
            seen = post("masks", prompt=TEXT)["version"]
            assert "elk" not in clear(matter="Sale", mask={"release": ["elk"]})
            assert "elk" in clear(matter="Sale", mask={"release": ["elk"], "seen": seen})
            enbanc("store", "check", "--store", store, env={})
        for each in list((client := Client(cluster.url, key)).history()):
            client.call("DELETE", f"/v1/sessions/{each.id}", dict)
        assert [clear(matter="Sale"), clear()] == [after[0] - {"$900"}, after[-1]]
        enbanc(
            "users", "erase-choices", client.call("GET", "/v1/me", dict)["id"], "--yes", "--dir", home, env={}
        )
        assert clear(matter="Sale") == clear() == WORDS - {"$900"}

"""What each release that masks had hidden or released is so after an upgrade, and after a restore."""

import json
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any

import pytest

from enbanc.lab.cluster import Cluster, fetch
from enbanc.lab.conditions import Conditions, Firm
from enbanc.masking.detect import recogniser
from tests.upgrade.releases import unpack
from tests.upgrade.stores import enbanc

pytestmark = pytest.mark.heavy

TEXT = "the elk, the kite, the heron and the owl cost $900"
WORDS = {"elk", "kite", "heron", "owl", "$900"}


@pytest.mark.parametrize("release", ["4306bb9", "e57d2b1"])
def test_her_choices_hold_after_an_upgrade(tmp_path: Path, release: str) -> None:
    (home := tmp_path / "cluster").mkdir()
    old, store = unpack(release), home / "nodes/store/store.db"
    fetching = "from enbanc.gateway.masking.recogniser import load; load()"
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

        sale = start(matter="Sale", mask={"hide": ["elk", "kite", "heron"]})
        start(matter="Sale", mask={"release": ["kite", "heron", "$900"]})
        start(matter="Sale", mask={"hide": ["heron"]})
        alone = start(mask={"hide": ["owl"], "release": ["$900"]})
        child = start(parent=sale, prompt="Nothing of those")
        places = [{"matter": "Sale"}, {"parent": alone}, {"parent": child}]
        before = [clear(**place) for place in places]
        assert before[:2] == [{"kite", "owl", "$900"}, {"elk", "kite", "heron", "$900"}]
        enbanc("store", "backup", tmp_path / "backup", "--store", store, env=old)
        for restored in False, True:
            cluster.stop()
            if restored:
                later = shutil.move(store.parent, tmp_path / "later") / "store.db"
                enbanc("store", "restore", tmp_path / "backup", "--removals", later, "--store", store, env={})
            cluster.env = {}
            cluster.start()
            assert [clear(**place) for place in places] == before
            seen = post("masks", prompt=TEXT)["version"]
            assert "elk" not in clear(matter="Sale", mask={"release": ["elk"]})
            assert "elk" in clear(matter="Sale", mask={"release": ["elk"], "seen": seen})

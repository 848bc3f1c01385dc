"""What a real worker receives of a masked session, after TLS."""

import json
import subprocess
import sys
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

import numpy as np
import pytest

from enbanc.client import Client
from enbanc.domain.tokenizer import Tokenizer
from enbanc.forest import varint
from enbanc.lab.cluster import Cluster

TAPPED = """
import os
from enbanc.cli.main import main
from enbanc.wire.channel import Channel
tap, received = open(os.environ["TAP"], "wb", buffering=0), Channel.data_received
Channel.data_received = lambda channel, data: (tap.write(data), received(channel, data))[1]
main()
"""
SECRETS = ("Quillon", "Raghunathan", "12 Elm Drive", "priya@example.com", "$731,500", "Heron")
PROMPT = "{} Ltd and Priya {} of {} at {} owe {} under Project {} and shall".format(*SECRETS)


@pytest.mark.heavy
def test_no_hidden_term_reaches_a_worker(
    start_cluster: Callable[..., Cluster],
    tokenizer: Tokenizer,
    tmp_path: Path,
    monkeypatch: pytest.MonkeyPatch,
) -> None:
    cluster, tap = start_cluster(), tmp_path / "tap"
    user, admin = (
        Client(cluster.url, key) for key in (cluster.manifest.user_key, cluster.manifest.admin_key)
    )

    def received(session_tokens: list[int]) -> set[str]:
        """The secrets that have arrived, as text or as tokens, once these tokens have."""
        while varint.pack(np.array(session_tokens)) not in tap.read_bytes():
            time.sleep(0.05)
        spelled = {secret: varint.pack(np.array(tokenizer.encode(secret)[1:])) for secret in SECRETS}
        return {
            secret
            for secret in SECRETS
            for form in (secret.encode(), spelled[secret])
            if form in tap.read_bytes()
        }

    monkeypatch.setenv("TAP", str(tap))
    flags = "--config", str(cluster.directory / "config/firm-00-0.toml"), "--server", "1"
    with subprocess.Popen([sys.executable, "-c", TAPPED, "worker", *flags]) as twin:
        try:
            status: Any = {"firms": [{"servers": []}]}
            while [server["state"] for server in status["firms"][0]["servers"]] != ["serving"] * 2:
                time.sleep(0.1)
                status = admin.call("GET", "/v1/admin/status", dict)
            settings = {"seed": 3, "max_tokens": 40, "ignore_eos": True}
            first = user.generate(PROMPT, mask={"hide": ["heron"]}, **settings)
            second = user.generate(f"{PROMPT}{first.text} by Quillon", parent=first.id, **settings)
            assert received(first.prompt_token_ids) == received(second.prompt_token_ids[-12:]) == set()
            assert admin.call("POST", f"/v1/admin/sessions/{first.id}/audit", dict)["verdict"] == "verified"
            assert received(user.generate(PROMPT, mask=False, **settings).prompt_token_ids[1:]) == set(
                SECRETS
            )
        finally:
            twin.terminate()
    command = [sys.executable, "-m", "enbanc", "reference", "--dir", cluster.directory, "--requests", "-"]
    request = json.dumps({"prompt": first.masking.prompt, **settings})
    expected = json.loads(subprocess.check_output(command, input=request, text=True))
    assert (first.tokens, first.text) == (expected["tokens"], first.masking.reveal(expected["text"]))

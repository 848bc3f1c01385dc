"""`enbanc demo --real`, on the smallest real model."""

import os
import re
import signal
import subprocess
import sys
from pathlib import Path

import pytest

from enbanc.client import Client
from enbanc.lab.manifest import read_manifest
from tests.promises.witness import reference

pytest.importorskip("peft")
pytestmark = pytest.mark.heavy


def test_three_adapters_draft_from_an_instruction_as_the_reference_does(tmp_path: Path) -> None:
    command = [sys.executable, "-m", "enbanc", "demo", "--real", "--dir", tmp_path, "--steps", "1"]
    command += ["--base", "HuggingFaceTB/SmolLM2-135M-Instruct"]
    environment = os.environ | {"ENBANC_THREADS": "2", "OMP_NUM_THREADS": "2"}
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=environment) as demo:
        try:
            assert demo.stdout is not None
            shown = ""
            while "Ctrl-C" not in shown and (line := demo.stdout.readline()):
                shown += line
            manifest = read_manifest(tmp_path)
            client = Client(manifest.url, manifest.user_key)
            messages = [{"role": "user", "content": "Draft a notice clause."}]
            session = client.generate(messages, seed=1, max_tokens=24)
            [span, *_] = client.provenance(session.id)
        finally:
            os.kill(demo.pid, signal.SIGINT)
    assert re.search(r"> Draft .*\d+ tokens in", shown, re.DOTALL)
    assert len({worker.model for worker in span.workers}) == 3
    [expected] = reference(tmp_path, [{"messages": messages, "seed": 1, "max_tokens": 24}])
    assert expected == {"tokens": session.tokens, "text": session.text}

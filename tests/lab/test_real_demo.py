"""`enbanc demo --real`, on the smallest real model."""

import re
from pathlib import Path

import pytest

from enbanc.client import Client
from enbanc.lab.manifest import read_manifest
from tests.lab.demo import demo
from tests.promises.witness import reference

pytest.importorskip("peft")
pytestmark = pytest.mark.heavy


def test_three_adapters_draft_from_an_instruction_as_the_reference_does(tmp_path: Path) -> None:
    flags = "--real", "--dir", tmp_path, "--steps", 1, "--base", "HuggingFaceTB/SmolLM2-135M-Instruct"
    with demo(*flags, "--port", 0, ENBANC_THREADS="2", OMP_NUM_THREADS="2") as (_, shown):
        manifest = read_manifest(tmp_path)
        client = Client(manifest.url, manifest.user_key)
        messages = [{"role": "user", "content": "Draft a notice clause."}]
        session = client.generate(messages, seed=1, max_tokens=24)
        [span, *_] = client.provenance(session.id)
    assert re.search(r"> Draft .*\d+ tokens in", shown, re.DOTALL)
    assert len({worker.model for worker in span.workers}) == 3
    [expected] = reference(tmp_path, [{"messages": messages, "seed": 1, "max_tokens": 24}])
    assert expected == {"tokens": session.tokens, "text": session.text}

"""Instructions start warm, on a running cluster whose models have a chat template."""

import json

import pytest

from enbanc.client import Client
from enbanc.domain.layouts import LAYOUTS, lay_out
from enbanc.lab.conditions import plain
from enbanc.models.card import load_tokenizer
from enbanc.models.standins import held_out_documents
from tests.client.test_commands import run
from tests.models.tiny import add_conventions, save_tiny
from tests.promises.test_prefix_cache import await_gauge

pytest.importorskip("torch")
pytestmark = pytest.mark.heavy


def test_a_precedent_is_read_once_whatever_the_instruction(tmp_path, start_cluster):
    flags = ["--coordinators", "1"]
    for firm in range(2):
        save_tiny(tmp_path / str(firm), "llama", firm)
        add_conventions(tmp_path / str(firm))
        flags += ["--model", str(tmp_path / str(firm))]
    cluster, tokenizer = start_cluster(plain(2), *flags), load_tokenizer(tmp_path / "0")
    admin = Client([cluster.url], cluster.manifest.admin_key)
    own = next(text[:500].strip() for text in held_out_documents() if len(text) > 500)
    form = "Quillon Ltd shall pay EUR 5,000 a month.\n\n" * 5 + "Interest runs on any sum that is paid late."
    (tmp_path / "own.txt").write_text(own)

    def write(*arguments):
        result = run(cluster, "generate", *arguments, "--json", "--max-tokens", 6, "--seed", 1)
        assert result.returncode == 0, result.stderr
        return json.loads(result.stdout)

    def unread(session):
        return tokenizer.decode(session["prompt_token_ids"][session["cached_tokens"] :])

    assert write("Shorten it", "--instruct", "--precedent", tmp_path / "own.txt")["cached_tokens"] == 0
    assert unread(write("Make it mutual", "--instruct", "--precedent", tmp_path / "own.txt")).startswith(
        "Make it"
    )
    user = Client([cluster.url], cluster.manifest.user_key)
    assert user.call("GET", "/v1/sessions", dict)["data"][0]["preview"] == "Make it mutual"

    words = "Adapt it for Marlowe Ltd"
    other = Client(
        [cluster.url], admin.call("POST", "/v1/admin/users", dict, {"name": "B", "firm": "f"})["key"]
    )
    cold = {each: other.generate(lay_out(each, form, words), max_tokens=6, seed=1) for each in LAYOUTS}
    published = admin.call("POST", "/v1/admin/precedents", dict, {"title": "Form", "text": form})["id"]
    await_gauge(cluster, "enbanc_server_warm_precedents", lambda count: count == 3)
    for layout in LAYOUTS:
        masked = write(words, f"--{layout}", "--published", published, "--mask")
        assert unread(masked).startswith("Adapt it for [Party 1]")
        assert write(words, f"--{layout}", "--published", published)["tokens"] == cold[layout].tokens
    edited = user.generate(
        lay_out("revise", form.replace("any sum", "Ida Marlowe's sum"), words), mask=True, max_tokens=1
    )
    sent = user.call("GET", f"/v1/sessions/{edited.id}", dict)["masking"]["messages"][1]["content"]
    assert sent.startswith("Quillon Ltd shall pay EUR 5,000") and "Marlowe" not in sent
    admin.call("DELETE", f"/v1/admin/precedents/{published}", dict)
    await_gauge(cluster, "enbanc_server_published_tokens", lambda count: count == 0)

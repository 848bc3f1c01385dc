"""What loading costs in memory."""

import subprocess
import sys

import pytest

from enbanc.lab.home import Home
from enbanc.models.firms import load_model
from tests.models.tiny import TEXT, save_tiny

torch = pytest.importorskip("torch")
transformers = pytest.importorskip("transformers")
pytestmark = pytest.mark.heavy

GROWTH = """
import pathlib, re, sys
from enbanc.models.firms import load_model
def memory(kind):
    return int(re.search(kind + r":\\s*(\\d+)", pathlib.Path("/proc/self/status").read_text())[1]) << 10
load_model(pathlib.Path(sys.argv[1]))
pathlib.Path("/proc/self/clear_refs").write_text("5")  # The peak starts afresh.
before = memory("VmRSS")
load_model(pathlib.Path(sys.argv[2]))
print(memory("VmHWM") - before)
"""
ROSTER = """
import pathlib, sys
from enbanc.lab.home import Home
from enbanc.models.card import load_tokenizer
home = Home(pathlib.Path(sys.argv[1]))
home.tokenizer.write_bytes(load_tokenizer(home.model(0)).to_bytes())
print(home.roster([1]).members[0].model, "torch" in sys.modules)
"""


def run(script, *arguments):
    return subprocess.check_output([sys.executable, "-c", script, *arguments], text=True).split()


@pytest.mark.skipif(sys.platform != "linux", reason="it reads /proc")
def test_loading_takes_little_more_than_the_weights(tmp_path):
    save_tiny(tmp_path / "small")
    network = save_tiny(large := tmp_path / "large", hidden_size=1536, intermediate_size=12288)
    network.bfloat16().save_pretrained(large)
    [growth] = run(GROWTH, tmp_path / "small", large)
    assert 0.9 < int(growth) / (large / "model.safetensors").stat().st_size < 1.3


def test_an_architecture_may_edit_its_weights_as_they_load(tmp_path, monkeypatch):
    network, tie = save_tiny(tmp_path), transformers.LlamaForCausalLM.tie_weights

    def editing(self, *arguments, **options):
        self.lm_head.weight.data[5].zero_()
        tie(self, *arguments, **options)

    monkeypatch.setattr(transformers.LlamaForCausalLM, "tie_weights", editing)
    network.tie_weights()
    expected = network(torch.tensor(TEXT[None]).long()).logits[0, -1, :600].softmax(-1)
    assert load_model(tmp_path).probabilities(0, TEXT)[5] == pytest.approx(expected[5].item(), rel=0.02)


def test_a_local_cluster_makes_its_roster_without_holding_a_model(tmp_path):
    save_tiny(folder := Home(tmp_path).model(0))
    assert run(ROSTER, tmp_path) == [load_model(folder).fingerprint, "False"]

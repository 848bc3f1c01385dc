"""Integer weights, from the command that writes them to the bits that they give."""

import json
import os
import resource
import subprocess
import sys

import numpy as np
import pytest
from typer.testing import CliRunner

from enbanc.cli.main import build
from enbanc.models.card import ModelError, load_tokenizer
from enbanc.models.check import check
from enbanc.models.firms import load_model
from enbanc.models.probe import probe
from tests.models.families import FAMILIES
from tests.models.tiny import TEXT, add_conventions, save_adapter, save_tiny

torch = pytest.importorskip("torch")
pytestmark = pytest.mark.heavy

SIZES = {"hidden_size": 96, "intermediate_size": 544, "initializer_range": 0.08}
EXPERTS = {"num_local_experts": 3, "num_experts_per_tok": 2}


def quantize(folder, out, bits=8):
    return CliRunner().invoke(build("quantize"), ["quantize", str(folder), f"--out={out}", f"--bits={bits}"])


def widths(folder):
    from enbanc.models.hf.network import load_network

    matrices = load_network(folder, 600, native_tables=False).matrices
    return {matrices.panels(each).bits for each in matrices.in_files()}


def distance(folder, network):
    expected = network(torch.tensor(TEXT[None]).long()).logits[0, -1, :600].softmax(-1).numpy()
    return np.abs(load_model(folder).probabilities(0, TEXT) - expected).sum() / 2


@pytest.mark.parametrize(("bits", "within"), [(8, 0.02), (4, 0.1)])
@pytest.mark.parametrize(
    ("architecture", "options"),
    [("llama", {}), ("gpt2", {"n_inner": 544}), ("mixtral", EXPERTS), ("gpt_oss", EXPERTS)],
)
def test_a_converted_model_is_close_and_has_its_own_fingerprint(
    tmp_path, architecture, options, bits, within
):
    network = save_tiny(plain := tmp_path / "plain", architecture, **SIZES, **options)
    add_conventions(plain)
    lines = quantize(plain, out := tmp_path / "out", bits).stdout.splitlines()
    before, after = (line.split() for line in lines[-3:-1])
    assert load_model(plain).fingerprint == before[0] != after[0] == load_model(out).fingerprint
    assert float(after[2]) == pytest.approx(float(before[2]), abs=within)
    assert widths(out) == {8, bits}
    assert 1e-4 < distance(out, network) < within
    assert load_tokenizer(out).fingerprint == load_tokenizer(plain).fingerprint


def test_an_adapter_goes_with_its_converted_shards(tmp_path):
    network = save_adapter(tmp_path, sizes=SIZES)
    base = save_tiny(tmp_path / "base", **SIZES)
    (tmp_path / "base" / "model.safetensors").unlink()
    base.save_pretrained(tmp_path / "base", max_shard_size="500KB")
    assert quantize(tmp_path / "adapter", tmp_path / "out").exit_code == 0
    assert widths(tmp_path / "out") == {8}
    assert distance(tmp_path / "out", network) < 0.02 < 0.1 < distance(tmp_path / "out", base)


@pytest.fixture
def converted(tmp_path):
    save_tiny(tmp_path / "plain", **SIZES)
    assert quantize(tmp_path / "plain", tmp_path / "out", 4).exit_code == 0
    return tmp_path / "out"


def test_it_passes_the_check(converted):
    assert [finding for finding in check(converted) if not finding.passed] == []


def test_a_processor_without_wide_vectors_gives_the_same_bits(converted):
    script = (
        "import pathlib, sys; from enbanc.models import firms, probe\n"
        "model = firms.load_model(pathlib.Path(sys.argv[1])); print(model.fingerprint, probe.probe(model))"
    )
    older = {"NUMBA_CPU_NAME": "generic", "ENBANC_THREADS": "1"}
    said = subprocess.check_output(
        [sys.executable, "-c", script, converted], env=os.environ | older, text=True
    )
    assert said.split() == [(model := load_model(converted)).fingerprint, probe(model)]


def test_what_cannot_be_converted_is_refused_and_leaves_nothing(converted, tmp_path):
    save_tiny(tmp_path / "odd")
    for folder, cause in [(converted, "quantized already"), (tmp_path / "odd", "multiple of 32")]:
        result = quantize(folder, tmp_path / "again")
        assert (result.exit_code, cause in result.output) == (1, True)
    assert {path.name for path in tmp_path.iterdir()} == {"plain", "out", "odd"}


def test_mxfp4_is_refused_by_its_name(tmp_path):
    from safetensors.torch import load_file, save_file

    sizes = {"hidden_size": 64, "intermediate_size": 64}
    save_tiny(folder := tmp_path / "mxfp4", "gpt_oss", **FAMILIES["gpt_oss"] | sizes)
    tensors = load_file(folder / "model.safetensors")
    for name in [name for name in tensors if "experts" in name and name.endswith("_proj")]:
        experts, inputs, outputs = tensors.pop(name).shape
        tensors[f"{name}_blocks"] = torch.ones((experts, outputs, inputs // 32, 16), dtype=torch.uint8)
        tensors[f"{name}_scales"] = torch.full((experts, outputs, inputs // 32), 120, dtype=torch.uint8)
    save_file(tensors, folder / "model.safetensors", {"format": "pt"})
    config = json.loads((folder / "config.json").read_bytes())
    (folder / "config.json").write_text(
        json.dumps(config | {"quantization_config": {"quant_method": "mxfp4"}})
    )
    result = quantize(folder, tmp_path / "out")
    assert (result.exit_code, "as mxfp4" in result.output) == (1, True), result.output


def test_a_write_that_fails_is_explained_and_leaves_nothing(converted, tmp_path):
    limits = resource.getrlimit(resource.RLIMIT_FSIZE)
    resource.setrlimit(resource.RLIMIT_FSIZE, (200_000, limits[1]))
    try:
        result = quantize(tmp_path / "plain", tmp_path / "again")
    finally:
        resource.setrlimit(resource.RLIMIT_FSIZE, limits)
    assert (result.exit_code, "cannot write model.safetensors" in result.output) == (1, True)
    assert {path.name for path in tmp_path.iterdir()} == {"plain", "out"}


def test_the_result_follows_a_link_and_is_as_readable_as_the_original(tmp_path, monkeypatch):
    save_tiny(plain := tmp_path / "plain", **SIZES)
    (plain / "model.safetensors").chmod(0o640)
    (empty := tmp_path / "empty").mkdir()
    (link := tmp_path / "link").symlink_to(empty)
    with monkeypatch.context() as patch:
        patch.chdir(empty)
        assert "choose a new folder inside it" in quantize(plain, ".").output
    assert quantize(plain, link).exit_code == 0
    assert (empty / "model.safetensors").stat().st_mode & 0o777 == 0o640


def test_codes_without_their_scales_are_refused(converted):
    from safetensors.torch import load, save

    tensors = load((file := converted / "model.safetensors").read_bytes())
    del tensors["lm_head.weight.scales"]
    file.write_bytes(save(tensors))
    with pytest.raises(ModelError, match=r"lm_head.weight .* convert it again"):
        load_model(converted)

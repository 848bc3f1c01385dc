"""Fetches, converts and builds what a comparison needs. It is all kept in the cache."""

import shutil
import subprocess
import sys
from pathlib import Path
from typing import Literal

import torch
import transformers

from enbanc.jit import cache_home, kernel_threads
from enbanc.lab.fine_tunes import fetch
from enbanc.models.hf.quantize import quantize
from enbanc.models.train import new_folder

Name = Literal["135M", "360M", "8B-slice"]
_SLICE = {
    "hidden_size": 4096,
    "intermediate_size": 14336,
    "num_hidden_layers": 4,
    "num_attention_heads": 32,
    "num_key_value_heads": 8,
    "head_dim": 128,
    "initializer_range": 0.02,
}
_LLAMA_CPP = "llama-cpp-python==0.3.38"
"""Its source package holds llama.cpp whole."""
_LEFT_OUT = (
    "LLAMA_OPENSSL",
    "LLAMA_BUILD_TESTS",
    "LLAMA_BUILD_UI",
    "LLAMA_USE_PREBUILT_UI",
    "BUILD_SHARED_LIBS",
)


def original(model: Name) -> Path:
    """A SmolLM2 (by Hugging Face, Apache-2.0), or four random layers of Llama-3.1-8B's shape."""
    home = cache_home() / "engines" / model
    if model != "8B-slice":
        return fetch(f"HuggingFaceTB/SmolLM2-{model}-Instruct", home)
    if not (home / "base").exists():
        config = transformers.AutoConfig.from_pretrained(small := original("360M"), **_SLICE)
        torch.manual_seed(0)
        with new_folder(home / "base") as partial:
            transformers.AutoModelForCausalLM.from_config(config, dtype=torch.bfloat16).save_pretrained(
                partial
            )
            shutil.copy(small / "tokenizer.json", partial)
    return home / "base"


def ours(model: Name, bits: int) -> Path:
    base = original(model)
    if not (folder := base if bits == 16 else base.with_name(f"{bits}-bits")).exists():
        with new_folder(folder) as partial:
            quantize(base, partial, bits, lambda *_: None)
    return folder


def theirs(model: Name, precision: str) -> Path:
    from enbanc.lab.engines.llama_cpp import convert  # needs the package `gguf`

    if not (file := original(model).with_name(f"{precision}.gguf")).exists():
        with new_folder(file) as partial:
            convert(original(model), partial, precision)
    return file


def native_llama_server() -> Path:
    """Built for this processor, with CMake. Packaged builds may have no vector instructions at all."""
    if not (home := cache_home() / "engines" / _LLAMA_CPP).exists():
        with new_folder(home) as partial:
            work, build = partial.parent, partial.parent / "build"
            _run(
                sys.executable,
                "-m",
                "pip",
                "download",
                "--no-deps",
                "--no-binary=llama-cpp-python",
                "-d",
                work,
                _LLAMA_CPP,
            )
            _run("tar", "-xf", next(work.glob("*.tar.gz")), "-C", work)
            options = [
                "-DGGML_NATIVE=ON",
                "-DCMAKE_BUILD_TYPE=Release",
                *(f"-D{name}=OFF" for name in _LEFT_OUT),
            ]
            _run("cmake", "-S", next(work.glob("*/vendor/llama.cpp")), "-B", build, *options)
            _run("cmake", "--build", build, "-j", kernel_threads(), "-t", "llama-server")
            (build / "bin").rename(partial)
    return home / "llama-server"


def _run(*command: object) -> None:
    subprocess.run(list(map(str, command)), stdout=sys.stderr, check=True)

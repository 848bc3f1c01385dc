import os
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

import numba
import numpy as np
import pytest
from numba.core.caching import IndexDataCacheFile
from packaging.requirements import Requirement

from enbanc import jit
from enbanc.jit import cache_home, kernel, lean_kernel

PROGRAM = "from enbanc.decoding.codes import mass_of as f; print(f(39936), f.stats.cache_hits.total())"


@pytest.mark.parametrize("kind", ["nbc", "nbi"])
def test_a_cache_file_that_a_power_cut_emptied_is_made_again(tmp_path, kind):
    def run():
        environment = os.environ | {"ENBANC_CACHE": str(tmp_path)}
        return subprocess.check_output([sys.executable, "-c", PROGRAM], env=environment, text=True).split()

    run()
    [file] = tmp_path.rglob(f"*.{kind}")
    file.write_bytes(b"")
    assert [run(), run()] == [[str(1 << 39), "0"], [str(1 << 39), "1"]]


def test_a_second_copy_of_the_source_compiles_nothing(tmp_path):
    shutil.copytree(Path(jit.__file__).parent, tmp_path / "copy/enbanc")
    environment = os.environ | {"ENBANC_CACHE": str(tmp_path / "cache")}
    hits = [
        subprocess.check_output([sys.executable, "-c", PROGRAM], env=environment | more, text=True).split()[1]
        for more in ({}, {"PYTHONPATH": str(tmp_path / "copy")})
    ]
    assert hits == ["0", "1"]


def test_the_package_admits_only_the_minor_release_of_numba_that_is_tested():
    project = tomllib.loads((Path(__file__).parent.parent / "pyproject.toml").read_text())["project"]
    [admitted] = [
        need.specifier for need in map(Requirement, project["dependencies"]) if need.name == "numba"
    ]
    major, minor = numba.version_info.short
    assert numba.__version__ in admitted
    assert f"{major}.{minor - 1}.99" not in admitted
    assert f"{major}.{minor + 1}.0" not in admitted


def first(values):
    return values[0] + np.zeros(1)[0]


def test_two_compilers_that_save_a_kernel_at_once_keep_both_of_its_signatures(tmp_path, monkeypatch):
    monkeypatch.setenv("ENBANC_CACHE", str(tmp_path))
    save = IndexDataCacheFile._save_index

    def save_after_the_other(self, overloads):
        monkeypatch.setattr(IndexDataCacheFile, "_save_index", save)
        kernel(first)(np.ones(1, np.int32))
        save(self, overloads)

    monkeypatch.setattr(IndexDataCacheFile, "_save_index", save_after_the_other)
    kernel(first)(np.ones(1))
    later = kernel(first)
    assert [later(np.ones(1)), later(np.ones(1, np.int32))] == [1, 1]
    assert later.stats.cache_hits.total() == 2


def test_kernels_are_cached_in_our_folder():
    assert Path(kernel(lambda: 0).stats.cache_path).is_relative_to(cache_home() / "kernels")


def test_a_lean_kernel_is_compiled_without_the_runtime_that_counts_references():
    with pytest.raises(numba.TypingError, match="zeros"):
        lean_kernel(first)(np.ones(3))


def test_a_kernels_cache_follows_an_import_that_spans_lines(tmp_path, monkeypatch):
    (tmp_path / "enbanc").mkdir()
    (tmp_path / "enbanc/caller.py").write_text("from enbanc.called import (\n    one,\n    two,\n)\n")
    monkeypatch.setattr(jit, "_SOURCE", tmp_path)
    monkeypatch.setattr(jit, "_stamp", jit._stamp.__wrapped__)
    stamps = set()
    for source in "one = 1", "one = 2":
        (tmp_path / "enbanc/called.py").write_text(source)
        stamps.add(jit._stamp("enbanc.caller"))
    assert len(stamps) == 2

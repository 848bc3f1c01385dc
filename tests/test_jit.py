import os
import subprocess
import sys

import pytest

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

import json
import subprocess
import sys

from enbanc.worker.passes import Answer
from enbanc.worker.record import DisclosureLog

_ON_A_DISK_THAT_FILLS = """
import pathlib, resource, sys
from enbanc.worker.passes import Answer
from enbanc.worker.record import DisclosureLog

record = DisclosureLog(pathlib.Path(sys.argv[1]))
for room in (resource.RLIM_INFINITY, 200, resource.RLIM_INFINITY):
    resource.setrlimit(resource.RLIMIT_FSIZE, (room, resource.RLIM_INFINITY))
    record.add("east", "model", Answer(0, b"", 5, 50))
    record._flush()
"""
_WITHOUT_PRIVILEGE = """
import os, pathlib, sys
from enbanc.worker.passes import Answer
from enbanc.worker.record import DisclosureLog

os.seteuid(os.geteuid() or 65534)
record = DisclosureLog(pathlib.Path(sys.argv[1]))
record.add("east", "model", Answer(0, b"", 5, 50))
record._flush()
"""


def test_a_full_disk_tears_no_line_and_loses_no_count(tmp_path):
    file = tmp_path / "disclosed.jsonl"
    subprocess.run([sys.executable, "-c", _ON_A_DISK_THAT_FILLS, file], check=True, capture_output=True)
    assert [json.loads(line)["positions"] for line in file.read_text().splitlines()] == [5, 10]


def test_a_line_that_a_crash_tore_does_not_spoil_the_next(tmp_path):
    (file := tmp_path / "disclosed.jsonl").write_text('{"from":"20')
    record = DisclosureLog(file)
    record.add("east", "model", Answer(0, b"", 5, 50))
    record._flush()
    assert json.loads(file.read_text().splitlines()[1])["positions"] == 5


def test_a_record_that_the_worker_may_not_read_is_still_written(tmp_path):
    (file := tmp_path / "disclosed.jsonl").write_text("{}\n")
    file.chmod(0o222)
    tmp_path.chmod(0o711)
    subprocess.run([sys.executable, "-c", _WITHOUT_PRIVILEGE, file.name], cwd=tmp_path, check=True)
    file.chmod(0o600)
    assert [json.loads(line).get("positions") for line in file.read_text().splitlines()] == [None, 5]

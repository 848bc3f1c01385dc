"""The child process that runs SQLite's statements."""

import socket
import subprocess
import sys
from pathlib import Path

from enbanc.store.sqlite import executor


def test_it_ends_quietly_when_its_node_dies_with_a_reply_unread(tmp_path: Path) -> None:
    node, child = socket.socketpair()
    command = [sys.executable, "-I", executor.__file__, str(tmp_path / "store.db"), "write"]
    with node, child, subprocess.Popen(command, stdin=child, stdout=child, stderr=subprocess.PIPE) as process:
        node.sendall(executor.frame([("SELECT 1", (), False)]))
        node.recv(1, socket.MSG_PEEK)
        node.close()
        assert (process.communicate(timeout=60)[1], process.returncode) == (b"", 0)

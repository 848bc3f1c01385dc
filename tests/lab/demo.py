"""Running `enbanc demo` as a user does."""

import os
import signal
import subprocess
import sys
from collections.abc import Iterator
from contextlib import contextmanager


@contextmanager
def demo(*arguments: object, **environment: str) -> Iterator[tuple[subprocess.Popen[str], str]]:
    """Enters with the process and its output once it says that it is up, and presses Ctrl-C on leaving."""
    command = [sys.executable, "-m", "enbanc", "demo", *map(str, arguments)]
    with subprocess.Popen(
        command, stdout=subprocess.PIPE, text=True, env=os.environ | environment
    ) as process:
        try:
            assert process.stdout is not None
            shown = ""
            while "Ctrl-C" not in shown:
                line = process.stdout.readline()
                assert line, f"the demo ended with status {process.wait()} after:\n{shown}"
                shown += line
            yield process, shown
        finally:
            process.send_signal(signal.SIGINT)

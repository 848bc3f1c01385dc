"""Each engine as a server of `/v1/completions`."""

import contextlib
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple

from enbanc.lab.cluster import Cluster, ClusterError, fetch
from enbanc.lab.conditions import plain
from enbanc.lab.ports import Ports


class Server(NamedTuple):
    url: str
    key: str
    options: dict[str, object]
    """Its own, for every request."""


@contextlib.contextmanager
def enbanc(folder: Path, threads: int) -> Iterator[Server]:
    """A whole cluster, with one firm and no drafts."""
    options = ["--model", str(folder), "--drafter", "none", "--draft-tokens", "0"]
    with (
        tempfile.TemporaryDirectory() as home,
        Cluster(Path(home), plain(1), options, {"ENBANC_THREADS": str(threads)}) as cluster,
    ):
        yield Server(cluster.url, cluster.manifest.user_key, {})


@contextlib.contextmanager
def llama(program: Path, file: Path, threads: int, slots: int, tokens: int, top_k: int) -> Iterator[Server]:
    """With a slot for each session, of `tokens` each."""
    with contextlib.closing(Ports()) as ports:
        port = ports.reserve()
    options = {"-m": file, "-t": threads, "-np": slots, "-c": slots * tokens, "-fa": "on", "--port": port}
    command = [str(program), "--host", "127.0.0.1", *(str(word) for pair in options.items() for word in pair)]
    url = f"http://127.0.0.1:{port}"
    # Without --cache-ram 0 it copies out each ended session's keys and values, which only slows it here.
    with subprocess.Popen([*command, "--cache-ram", "0", "--log-disable"]) as process:
        try:
            while not _answers(url):
                if process.poll() is not None:
                    raise ClusterError(f"{' '.join(command)} ended with status {process.returncode}")
                time.sleep(0.1)
            yield Server(url, "none", {"top_k": top_k, "top_p": 1, "min_p": 0})
        finally:
            process.kill()


def _answers(url: str) -> bool:
    try:
        return bool(fetch(f"{url}/health"))
    except OSError:
        return False

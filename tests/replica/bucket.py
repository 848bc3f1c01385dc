"""A real S3-compatible server on loopback: MinIO."""

import contextlib
import os
import secrets
import shutil
import subprocess
from collections.abc import Iterator
from pathlib import Path
from typing import NamedTuple
from urllib.parse import quote

import pytest

from enbanc.lab.ports import Ports
from enbanc.wire.identity.certificates import Root, key_pem, new_key


class Bucket(NamedTuple):
    address: str
    server: subprocess.Popen[bytes]


@contextlib.contextmanager
def bucket(folder: Path) -> Iterator[Bucket]:
    """The server may need a moment more to answer."""
    if not shutil.which("minio"):
        pytest.skip("needs minio, which conda-forge has as minio-server")
    (folder / "data" / "history").mkdir(parents=True)
    root, key, secret = Root.create("a storage provider"), new_key(), f"{secrets.token_hex(8)}/+"
    (folder / "ca.pem").write_bytes(root.pem())
    (folder / "private.key").write_bytes(key_pem(key))
    certificate = root.sign(key.public_key(), "localhost", role="storage", days=1, hosts=["localhost"])
    (folder / "public.crt").write_bytes(certificate)
    env = {"PATH": os.environ["PATH"], "HOME": str(folder), "GOMAXPROCS": "2"}
    env |= {"MINIO_ROOT_USER": "operator", "MINIO_ROOT_PASSWORD": secret}
    env |= {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off"}  # It calls nobody, and opens no other port.
    with contextlib.closing(Ports()) as ports, (folder / "log").open("wb") as log:
        port = ports.reserve()
        command = "minio", "server", "--quiet", f"--address=127.0.0.1:{port}", f"--certs-dir={folder}"
        with subprocess.Popen([*command, folder / "data"], env=env, stdout=log, stderr=log) as server:
            try:
                place = f"localhost:{port}/history/enbanc?ca={quote(str(folder / 'ca.pem'))}"
                yield Bucket(f"s3://operator:{secret}@{place}", server)
            finally:
                server.kill()

"""An ordinary PostgreSQL on loopback, as a consortium's own administrator would set it up."""

import os
import shutil
import ssl
import subprocess
import tempfile
from pathlib import Path
from typing import Self
from urllib.parse import quote

from enbanc.lab.ports import Ports
from enbanc.replica.postgres.installed import postgres_for
from tests.gateway.rig import issue_certificate

PASSWORD = "p@ss/w:rd +§"
_OWNER = "nobody" if os.geteuid() == 0 else None


class Server:
    """It takes only TLS and passwords. The role `drafting` is no superuser, and may only create a schema."""

    def __init__(self, primary: "Server | None" = None) -> None:
        self.root = Path(tempfile.mkdtemp(prefix="enbanc-postgres-"))
        self._data = self.root / "data"
        self._programs = postgres_for(self._data)
        self._ports = Ports()
        self.port = self._ports.reserve()
        self.host = f"127.0.0.1:{self.port}"
        self._primary = primary

    def __enter__(self) -> Self:
        [authority] = issue_certificate(self.root).get_ca_certs(binary_form=True)
        (self.root / "ca.pem").write_text(ssl.DER_cert_to_PEM_cert(authority))
        (self.root / "key.pem").chmod(0o600)
        (self.root / "hba").write_text(
            "local all all trust\nlocal replication all trust\nhostssl all all 127.0.0.1/32 scram-sha-256\n"
        )
        for path in (self.root, *self.root.iterdir()) if _OWNER else ():
            shutil.chown(path, _OWNER)
        if self._primary:
            self._run("pg_basebackup", "-D", self._data, "-RN", "-c", "fast", *self._primary._login())
        else:
            self._run("initdb", "-D", self._data, "-U", "boss", "-E", "UTF8", "--no-locale", "-k", "-N")
        self.start()
        if not self._primary:
            self.sql(
                f"CREATE ROLE drafting LOGIN PASSWORD '{PASSWORD}'",
                "GRANT CREATE ON DATABASE postgres TO drafting",
            )
        return self

    def __exit__(self, *_: object) -> None:
        if (self._data / "postmaster.pid").exists():
            self.crash()
        self._ports.close()
        shutil.rmtree(self.root)

    def address(self, *others: "Server", password: str | None = PASSWORD, query: str = "") -> str:
        login = "drafting" if password is None else f"drafting:{quote(password, safe='')}"
        hosts = ",".join(each.host for each in (self, *others))
        return f"postgresql://{login}@{hosts}/postgres{query and '?'}{query}"

    def start(self, **settings: str) -> None:
        settings = {
            "listen_addresses": "127.0.0.1",
            "port": str(self.port),
            "unix_socket_directories": str(self.root),
            "hba_file": str(self.root / "hba"),
            "ssl": "on",
            "ssl_cert_file": str(self.root / "cert.pem"),
            "ssl_key_file": str(self.root / "key.pem"),
        } | settings
        options = " ".join(f"-c {name}={value}" for name, value in settings.items())
        self._run("pg_ctl", "start", "-D", self._data, "-l", self.root / "log", "-o", options)

    def crash(self) -> None:
        """Ends it with no checkpoint, so whatever it had not written to its log is gone."""
        self._run("pg_ctl", "stop", "-D", self._data, "-m", "immediate")

    def blank(self, relation: str, page: int) -> None:
        """Zeroes a page on the disk, and starts the server again."""
        file = self._data / self.sql(f"SELECT pg_relation_filepath('{relation}')").strip()
        self._run("pg_ctl", "stop", "-D", self._data, "-m", "fast")
        with file.open("r+b") as disk:
            disk.seek(8192 * page)
            disk.write(bytes(8192))
        self.start()

    def checksums(self, *, on: bool) -> None:
        self._run("pg_ctl", "stop", "-D", self._data, "-m", "fast")
        self._run("pg_checksums", "--enable" if on else "--disable", "-N", "-D", self._data)
        self.start()

    def change(self, relation: str, old: bytes, new: bytes) -> None:
        """Changes bytes on the disk, and starts the server again."""
        file = self._data / self.sql(f"SELECT pg_relation_filepath('{relation}')").strip()
        self._run("pg_ctl", "stop", "-D", self._data, "-m", "fast")
        content = file.read_bytes()
        assert old in content
        file.write_bytes(content.replace(old, new))
        self.start()

    def promote(self) -> None:
        self._run("pg_ctl", "promote", "-D", self._data)

    def sql(self, *statements: str) -> str:
        return self._run(
            "psql", "-XAt", "-d", "postgres", *self._login(), *(f"--command={each}" for each in statements)
        )

    def _login(self) -> list[str]:
        return ["-h", str(self.root), "-p", str(self.port), "-U", "boss"]

    def _run(self, program: str, *arguments: object) -> str:
        command = [self._programs / program, *map(str, arguments)]
        done = subprocess.run(
            command, user=_OWNER, cwd=self.root, capture_output=True, text=True, check=False
        )
        assert done.returncode == 0, done.stderr
        return done.stdout

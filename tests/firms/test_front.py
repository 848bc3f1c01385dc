"""The shipped front on loopback, with only its ports and its name server changed."""

import asyncio
import contextlib
import shutil
import ssl
import subprocess
from pathlib import Path

import pytest

from enbanc.lab.ports import Ports
from tests.firms.installation import STREAM_MODULE
from tests.gateway.rig import until

_NGINX, _DNSMASQ = (shutil.which(tool, path="/usr/sbin:/usr/bin") for tool in ("nginx", "dnsmasq"))
pytestmark = pytest.mark.skipif(
    not (_NGINX and _DNSMASQ and STREAM_MODULE.exists()), reason="it needs what .ci/run installs"
)


async def test_the_front_relays_to_no_machine_but_a_coordinators(tmp_path: Path) -> None:
    hellos: list[bytes] = []

    async def note(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        hellos.append(await reader.readuntil(b".link."))
        writer.close()

    async def reaches(machine: str) -> bool:
        with contextlib.suppress(OSError):
            name = f"{machine}.link.example.org"
            await asyncio.open_connection("127.0.0.1", front, ssl=tls, server_hostname=name)
        return any(hello.endswith(f"{machine}.link.".encode()) for hello in hellos)

    async with contextlib.AsyncExitStack() as stack:
        ports, tls = stack.enter_context(contextlib.closing(Ports())), ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        front, names, inner = (ports.reserve() for _ in range(3))
        await stack.enter_async_context(await asyncio.start_server(note, "127.0.0.1", inner))
        shipped = (Path(__file__).parents[2] / "deploy/front.conf").read_text(encoding="utf-8")
        moved = shipped.replace("listen 443", f"listen 127.0.0.1:{front}").replace(":8401", f":{inner}")
        head = f"load_module {STREAM_MODULE}; daemon off; master_process off; pid pid; events {{}}\n"
        (tmp_path / "front.conf").write_text(head + moved.replace("127.0.0.53", f"127.0.0.1:{names}"))
        records = [
            f"--host-record={x}.example.org,127.0.0.1" for x in ("east", "east.coordinators", "payroll")
        ]
        alone = "--no-daemon", "-C", "/dev/null", "-R", "-h", "--local=/#/", "-z", "-a", "127.0.0.1"
        for command in (
            [_DNSMASQ, *alone, "-p", str(names), *records],
            [_NGINX, "-e", "stderr", "-p", tmp_path, "-c", "front.conf"],
        ):
            process = stack.enter_context(await asyncio.to_thread(subprocess.Popen, command))
            stack.callback(process.kill)
        await until(lambda: reaches("east"))
        assert not await reaches("payroll")

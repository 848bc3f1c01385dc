"""What a client of the replicated store makes of its identity folder."""

import datetime
import ssl
from pathlib import Path

import pytest

from enbanc.store import StoreError
from enbanc.store.postgres.servers import tls
from enbanc.wire import certificates
from enbanc.wire.authority import Authority
from enbanc.wire.credentials import CERTIFICATE, KEY, REVOCATIONS, Role


def shake_hands(client: Path, server: Path) -> None:
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    ours = tls(client).wrap_bio(down, up, server_hostname="db")
    theirs = tls(server, ssl.Purpose.CLIENT_AUTH).wrap_bio(up, down, server_side=True)
    for end in ours, theirs:
        with pytest.raises(ssl.SSLWantReadError):
            end.do_handshake()
    ours.do_handshake()
    theirs.do_handshake()


@pytest.mark.parametrize("file", [REVOCATIONS, CERTIFICATE, KEY])
def test_a_half_copied_file_leaves_the_last_whole_folder_in_force(tmp_path: Path, file: str) -> None:
    authority = Authority.create(tmp_path / "ca")
    sound, stolen = (authority.issue(Role.STORE, name, tmp_path / name, hosts=["db"]) for name in "ab")
    authority.revoke("b")
    used, unused = (authority.issue(Role.GATEWAY, name, tmp_path / name) for name in "cd")
    shake_hands(used, sound)
    for folder in used, unused:
        (folder / file).write_bytes((folder / file).read_bytes()[:100])
    shake_hands(used, sound)
    with pytest.raises(ssl.SSLCertVerificationError, match="revoked"):
        shake_hands(used, stolen)
    with pytest.raises(StoreError, match=file):
        tls(unused)


def test_a_list_that_a_wrong_clock_signed_shuts_nobody_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    authority = Authority.create(tmp_path / "ca")
    server = authority.issue(Role.STORE, "a", tmp_path / "a", hosts=["db"])
    client = authority.issue(Role.GATEWAY, "b", tmp_path / "b")
    monkeypatch.setattr(certificates, "_SLACK", datetime.timedelta(days=-5))
    (client / REVOCATIONS).write_bytes(authority.listing([7]))
    shake_hands(client, server)

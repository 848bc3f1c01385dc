"""What a client of the replicated store makes of its identity folder."""

import datetime
import shutil
import ssl
from pathlib import Path

import pytest
from structlog.testing import capture_logs

from enbanc.store import StoreError
from enbanc.store.postgres.servers import tls
from enbanc.wire.identity import certificates, credentials
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.credentials import CERTIFICATE, KEY, REVOCATIONS, TRUST, Credentials, Role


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


@pytest.mark.parametrize("file", [CERTIFICATE, KEY, TRUST])
def test_a_half_renewed_folder_takes_new_lists_and_says_what_is_wrong(tmp_path: Path, file: str) -> None:
    authority = Authority.create(tmp_path / "ca")
    sound, *stolen = (authority.issue(Role.STORE, name, tmp_path / name, hosts=["db"]) for name in "abc")
    client = authority.issue(Role.GATEWAY, "d", tmp_path / "d")
    shake_hands(client, stolen[0])
    renewed = authority.issue(Role.GATEWAY, "d", tmp_path / "renewed")
    (client / file).write_bytes((renewed / file).read_bytes()[: 100 if file == TRUST else None])
    with capture_logs() as logged:
        for server in stolen:
            authority.revoke(server.name)
            foreign = Authority.create(tmp_path / "other").listing([1, 2, 3])
            for listing in authority.revocations(), authority.revocations()[:100], foreign:
                (client / REVOCATIONS).write_bytes(listing)
                shake_hands(client, sound)
                with pytest.raises(ssl.SSLCertVerificationError, match="revoked"):
                    shake_hands(client, server)
    assert [line["log_level"] for line in logged] == ["error"]


@pytest.mark.parametrize("file", [CERTIFICATE, KEY])
def test_a_half_renewed_folders_list_holds_on_the_other_links_too(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, file: str
) -> None:
    monkeypatch.setattr(credentials, "_REFRESH_S", 0)
    authority = Authority.create(tmp_path / "ca")
    ours, stolen = (
        Credentials(authority.issue(Role.STORE, name, tmp_path / name), Role.STORE) for name in "ab"
    )
    authority.revoke("b")
    renewed = authority.issue(Role.STORE, "a", tmp_path / "renewed")
    for name in file, REVOCATIONS:
        (ours.folder / name).write_bytes((renewed / name).read_bytes())
    with capture_logs() as logged:
        assert ours.is_revoked(stolen.identity)
    assert "MISMATCH" in logged[0]["reason"]


def test_a_renewal_that_was_issued_before_a_revocation_does_not_undo_it(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(credentials, "_REFRESH_S", 0)
    authority = Authority.create(tmp_path / "ca")
    stolen = authority.issue(Role.STORE, "a", tmp_path / "a", hosts=["db"])
    ours = Credentials(authority.issue(Role.GATEWAY, "b", tmp_path / "b"), Role.GATEWAY)
    renewed = authority.issue(Role.GATEWAY, "b", tmp_path / "renewed")
    authority.revoke("a")
    assert ours.learn(authority.revocations())
    shutil.copytree(renewed, ours.folder, dirs_exist_ok=True)
    ours.refresh()
    with pytest.raises(ssl.SSLCertVerificationError, match="revoked"):
        shake_hands(ours.folder, stolen)


def test_a_list_that_a_wrong_clock_signed_shuts_nobody_out(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    authority = Authority.create(tmp_path / "ca")
    server = authority.issue(Role.STORE, "a", tmp_path / "a", hosts=["db"])
    client = authority.issue(Role.GATEWAY, "b", tmp_path / "b")
    monkeypatch.setattr(certificates, "_SLACK", datetime.timedelta(days=-5))
    (client / REVOCATIONS).write_bytes(authority.listing([7]))
    shake_hands(client, server)


@pytest.mark.parametrize("damage", ["cut short", "missing", "missing under a new authority"])
def test_a_running_node_puts_back_the_list_that_its_folder_has_lost(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, damage: str
) -> None:
    monkeypatch.setattr(credentials, "_REFRESH_S", 0)
    authority = Authority.create(tmp_path / "ca")
    ours = Credentials(authority.issue(Role.GATEWAY, "b", tmp_path / "b"), Role.GATEWAY)
    stolen = authority.issue(Role.STORE, "a", tmp_path / "a", hosts=["db"])
    shake_hands(ours.folder, stolen)
    authority.revoke("a")
    assert ours.learn(authority.revocations())
    (ours.folder / REVOCATIONS).unlink()
    if damage == "cut short":
        (ours.folder / REVOCATIONS).write_bytes(ours.revocations[:100])
    elif damage != "missing":
        renewed = Authority.create(tmp_path / "new").issue(Role.GATEWAY, "b", tmp_path / "renewed")
        shutil.copy(renewed / TRUST, ours.folder)
    ours.refresh()
    if damage.endswith("authority"):
        assert not (ours.folder / REVOCATIONS).exists()
    else:
        with pytest.raises(ssl.SSLCertVerificationError, match="revoked"):
            shake_hands(ours.folder, stolen)

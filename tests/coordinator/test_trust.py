"""Who gets onto a firm's link, and who is put off it."""

import datetime
from pathlib import Path

import pytest

from enbanc.errors import ConfigError
from enbanc.store import open_store
from enbanc.store.backup import backups
from enbanc.wire.channel import Channel
from enbanc.wire.identity import certificates
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.certificates import key_pem, new_key
from enbanc.wire.identity.credentials import CERTIFICATE, KEY, REVOCATIONS_DOCUMENT, TRUST, Credentials, Role
from enbanc.wire.link import Certificate, Serve
from enbanc.worker.joining.join import enrol
from tests.coordinator.court import HELLO, Court, until

SERVE = Serve(1, "model-a")


async def test_a_firm_can_answer_only_as_itself(court: Court) -> None:
    server = await court.join(HELLO, court.issue(Role.FIRM, "b"))
    assert "cannot answer for a" in (await server.got.get()).reason
    assert not court.links.servers


async def test_only_this_consortiums_firms_get_in(court: Court, tmp_path: Path) -> None:
    foreign = Authority.create(tmp_path / "other").issue(Role.FIRM, "a", tmp_path / "foreign")
    (foreign / TRUST).write_bytes((court.credentials.folder / TRUST).read_bytes())
    (foreign / "crl.pem").unlink()
    for credentials in (Credentials(foreign, Role.FIRM), court.issue(Role.GATEWAY, "a")):
        server = await court.join(HELLO, credentials)
        await server.running
        assert server.got.empty()
    assert not court.links.servers


async def test_a_worker_says_nothing_to_a_peer_that_is_no_coordinator(
    court: Court, monkeypatch: pytest.MonkeyPatch
) -> None:
    gateway = court.issue(Role.GATEWAY, "gateway").folder
    court.credentials.for_firms.load_cert_chain(gateway / CERTIFICATE, gateway / KEY)
    sent: list[object] = []
    monkeypatch.setattr(Channel, "send", lambda _, message: sent.append(message))
    assert "not coordinator" in await (await court.join(HELLO)).running
    assert not sent


async def test_revoking_ends_the_connection_and_bars_the_next(court: Court) -> None:
    credentials = court.issue(Role.FIRM, "a")
    server = await court.join(HELLO, credentials)
    assert await server.got.get() == SERVE
    court.authority.revoke("a")
    await court.store.registry.put(REVOCATIONS_DOCUMENT, court.authority.revocations())
    await court.links.trust.review_revocations()
    assert "revoked" in (await server.got.get()).reason
    assert not court.panel.seats
    assert "revoked" in (await (await court.join(HELLO, credentials)).got.get()).reason
    await court.join(HELLO)
    await until(lambda: court.panel.seats)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="LEAK-23: no state that it reads has that list")
async def test_a_revocation_that_a_restore_lost_still_bars_the_firm(court: Court, tmp_path: Path) -> None:
    """The coordinator's folder is as old as the backup."""
    credentials = court.issue(Role.FIRM, "a")
    await backups.back_up(str(tmp_path / "store.db"), backup := tmp_path / "backup")
    court.authority.revoke("a")
    await court.store.registry.put(REVOCATIONS_DOCUMENT, court.authority.revocations())
    await backups.restore(backup, restored := str(tmp_path / "restored.db"), removals=None)
    async with await open_store(restored) as court.store:
        court.restart()
        await court.links.trust.review_revocations()
        assert await (await court.join(HELLO, credentials)).got.get() != SERVE


async def test_a_revoked_coordinator_stays_revoked_after_an_older_list_and_a_restart(court: Court) -> None:
    credentials, older = court.issue(Role.FIRM, "a"), court.authority.revocations()
    court.authority.revoke("coordinator")
    assert credentials.learn(court.authority.revocations())
    assert not credentials.learn(older)
    server = await court.join(HELLO, Credentials(credentials.folder, Role.FIRM))
    assert "coordinator is revoked" in await server.running


def test_a_list_that_the_authority_did_not_sign_is_ignored(court: Court) -> None:
    credentials = court.issue(Role.FIRM, "a")
    assert not credentials.learn(court.credentials.firms_root.revocations([court.credentials.identity.grant]))
    assert credentials.objection(court.credentials.identity) is None


async def test_an_ageing_certificate_is_renewed_under_the_same_key_and_grant(court: Court) -> None:
    credentials = court.issue(Role.FIRM, "a", days=20)
    before, key = credentials.identity, (credentials.folder / KEY).read_bytes()
    renewal = await (await court.join(HELLO, credentials)).got.get()
    assert isinstance(renewal, Certificate)
    with pytest.raises(ValueError, match="somebody else"):
        court.issue(Role.FIRM, "a").renew(renewal.pem)
    credentials.renew(renewal.pem)
    after = Credentials(credentials.folder, Role.FIRM).identity
    assert (after.grant, (credentials.folder / KEY).read_bytes()) == (before.grant, key)
    assert after.expires_at > before.expires_at + 60 * 86400


async def test_a_running_node_takes_up_a_new_certificate_but_not_half_of_one(court: Court) -> None:
    folder, before = court.credentials.folder, court.credentials.identity
    (folder / KEY).write_bytes(key_pem(new_key()))
    court.credentials._checked_at = float("-inf")
    court.credentials.refresh()
    first = await court.join(HELLO)
    assert (await first.got.get(), first.identity) == (SERVE, before)
    court.authority.issue(Role.COORDINATOR, "coordinator", folder)
    await until(lambda: court.credentials.identity != before)
    second = await court.join(HELLO)
    await second.got.get()
    assert second.identity == court.credentials.identity


async def test_a_kit_works_once_and_is_no_licence_to_answer(court: Court, tmp_path: Path) -> None:
    kit = court.authority.invite("a", [court.address])
    await enrol(kit, tmp_path / "firm")
    await enrol(kit, tmp_path / "firm")
    assert (tmp_path / "firm" / KEY).read_text() != kit.invitation_key
    with pytest.raises(ConfigError, match="already been used"):
        await enrol(kit, tmp_path / "copy")

    for file, text in ((TRUST, kit.trust), (CERTIFICATE, kit.invitation), (KEY, kit.invitation_key)):
        (tmp_path / file).write_text(text)
    await (await court.join(HELLO, Credentials(tmp_path, Role.INVITED))).running
    assert not court.links.servers

    joined = await court.join(HELLO, Credentials(tmp_path / "firm", Role.FIRM))
    assert await joined.got.get() == SERVE
    court.authority.revoke("a")
    court.credentials.learn(court.authority.revocations())
    assert "revoked" in (await joined.got.get()).reason


async def test_a_kit_outlasts_a_coordinator_with_a_wrong_clock(
    court: Court, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    kit = court.authority.invite("a", [court.address])
    with monkeypatch.context() as ahead:
        ahead.setattr(certificates, "_SLACK", datetime.timedelta(days=-5))
        with pytest.raises(ConfigError, match="a clock is wrong"):
            await enrol(kit, tmp_path / "firm")
    await enrol(kit, tmp_path / "firm")
    joined = await court.join(HELLO, Credentials(tmp_path / "firm", Role.FIRM))
    assert await joined.got.get() == SERVE


async def test_an_expired_kit_says_so(court: Court, tmp_path: Path) -> None:
    with pytest.raises(ConfigError, match="expired; ask the operator"):
        await enrol(court.authority.invite("a", [court.address], days=-0.5), tmp_path / "firm")


def test_an_authority_restored_from_an_old_backup_revives_nobody(court: Court) -> None:
    first, second = (court.issue(Role.FIRM, name).identity.grant for name in "ab")
    court.authority.revoke("a")
    published = court.authority.revocations()
    (court.authority.folder / "crl.pem").unlink()
    court.authority.revoke("b")
    court.authority.absorb(published)
    assert court.authority.revoked() == {first, second}

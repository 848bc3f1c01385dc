"""`enbanc ca revoke` says "Revoked" only when it is in force, and renewals and new authorities work."""

import asyncio
import datetime
import sys
from pathlib import Path
from unittest import mock

import pytest
from cryptography import x509

from enbanc.coordinator.firms.trust import Trust
from enbanc.wire.identity import certificates, credentials
from enbanc.wire.identity.authority import Authority
from enbanc.wire.identity.certificates import load_key, public_pem, revoked_grants
from enbanc.wire.identity.credentials import KEY, REVOCATIONS, REVOCATIONS_DOCUMENT, Credentials, Role
from enbanc.worker.joining.join import enrol
from tests.coordinator.court import HELLO, Court, until


async def revoke(name: str, authority: Authority, store: Path) -> str:
    command = "-m", "enbanc", "ca", "revoke", name, "--dir", authority.folder, "--store", store
    process = await asyncio.create_subprocess_exec(sys.executable, *command, stdout=-1, stderr=-2)
    said = (await process.communicate())[0].decode()
    assert ("Revoked" in said) == (process.returncode == 0)
    return said


async def published(court: Court) -> set[int]:
    listing = await court.store.registry.get(REVOCATIONS_DOCUMENT)
    return revoked_grants(listing, x509.load_pem_x509_certificate(court.credentials.trust))


async def test_a_kit_is_revoked_before_the_first_roster_and_only_in_the_right_store(court: Court):
    await court.links.trust.review_revocations()
    court.authority.invite("a", [])
    assert "no coordinator" in await revoke("a", court.authority, court.folder / "mistyped.db")
    assert not court.authority.revoked()
    assert "Revoked" in await revoke("a", court.authority, court.folder / "store.db")
    assert await published(court) == court.authority.revoked() == set(court.authority.find("a"))


async def test_another_authority_revokes_nobody_and_wipes_nothing(court: Court):
    await court.links.trust.review_revocations()
    trial = Authority.create(court.folder / "trial")
    for authority in (court.authority, trial):
        authority.invite("a", [])
    await revoke("a", court.authority, court.folder / "store.db")
    assert "do not trust" in await revoke("a", trial, court.folder / "store.db")
    assert (len(await published(court)), trial.revoked()) == (1, set())


async def test_revocations_at_once_all_hold(court: Court):
    await court.links.trust.review_revocations()
    grants = {court.issue(Role.FIRM, name).identity.grant for name in "abcdefgh"}
    said = await asyncio.gather(
        *(revoke(name, court.authority, court.folder / "store.db") for name in "abcdefgh")
    )
    assert all("Revoked" in each for each in said)
    assert await published(court) == court.authority.revoked() == grants


async def test_a_firm_joins_a_new_authority_in_its_old_folder(court: Court):
    folder = Authority.create(court.folder / "former").issue(Role.FIRM, "a", court.folder / "firm")
    assert (folder / REVOCATIONS).exists()
    await enrol(court.authority.invite("a", [court.address]), folder)
    assert Credentials(folder, Role.FIRM).trust == court.credentials.trust


async def test_a_coordinator_takes_up_a_renewal_with_no_handshake(
    court: Court,
    monkeypatch: pytest.MonkeyPatch,
):
    monkeypatch.setattr(credentials, "_REFRESH_S", 0)
    before = court.credentials.identity
    court.authority.issue(Role.COORDINATOR, "coordinator", court.credentials.folder, days=400)
    await court.links.trust.review_revocations()
    assert court.credentials.identity.expires_at > before.expires_at


async def test_a_renewal_by_a_wrong_clock_does_not_replace_a_good_certificate(
    court: Court, monkeypatch: pytest.MonkeyPatch
):
    firm = court.issue(Role.FIRM, "a", days=20)
    before, key = firm.identity, load_key((firm.folder / KEY).read_bytes()).public_key()
    monkeypatch.setattr(certificates, "_SLACK", datetime.timedelta(days=-34))
    with pytest.raises(ValueError, match="not valid until"):
        firm.renew(court.links.trust.renewal(before, public_pem(key)))
    assert Credentials(firm.folder, Role.FIRM).identity == before


async def test_a_folder_from_an_old_backup_revokes_a_firm_that_joined_since(court: Court):
    await court.join(HELLO, firm := court.issue(Role.FIRM, "a"))
    await until(lambda: court.panel.seats)
    await court.links.trust.review_revocations()
    (court.authority.folder / "issued" / f"{firm.identity.grant:040x}.pem").unlink()
    assert "Revoked" in await revoke("a", court.authority, court.folder / "store.db")
    assert await published(court) == {firm.identity.grant}
    assert "nothing was issued" in await revoke("b", court.authority, court.folder / "store.db")


async def test_a_folder_from_an_old_backup_revokes_a_coordinator_that_was_issued_since(court: Court):
    await court.links.trust.review_revocations()
    own = court.credentials.identity
    (court.authority.folder / "issued" / f"{own.grant:040x}.pem").unlink()
    assert "Revoked" in await revoke(own.name, court.authority, court.folder / "store.db")
    assert await published(court) == {own.grant}


def test_a_former_authoritys_list_is_complained_of_once(tmp_path: Path):
    former, present = Authority.create(tmp_path / "former"), Authority.create(tmp_path / "present")
    node, listing = (
        Credentials(present.issue(Role.GATEWAY, "a", tmp_path / "a"), Role.GATEWAY),
        former.listing([1]),
    )
    with mock.patch.object(credentials, "_log") as log:
        assert not (node.learn(listing) or node.learn(listing))
    log.warning.assert_called_once()


async def test_a_live_coordinator_takes_the_store_back_from_one_with_a_replaced_authority(court: Court):
    await court.links.trust.review_revocations()
    stale = Authority.create(court.folder / "former").issue(Role.COORDINATOR, "east", court.folder / "east")
    await Trust(court.store, Credentials(stale, Role.COORDINATOR)).review_revocations()
    await court.links.trust.review_revocations()
    court.authority.invite("a", [])
    assert "Revoked" in await revoke("a", court.authority, court.folder / "store.db")


async def test_a_folder_from_an_old_backup_revokes_a_kit_that_was_used_but_has_not_served(court: Court):
    await enrol(court.authority.invite("a", [court.address]), court.folder / "firm")
    await court.links.trust.review_revocations()
    [grant] = court.authority.find("a")
    (court.authority.folder / "issued" / f"{grant:040x}.pem").unlink()
    assert "Revoked" in await revoke("a", court.authority, court.folder / "store.db")
    assert await published(court) == {grant}

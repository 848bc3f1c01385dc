"""What operators and firms do over an installation's life, on real processes."""

import contextlib
import json
import sqlite3
from pathlib import Path

import pytest

from enbanc.store import open_store
from enbanc.store.sqlite.executor import Connection
from enbanc.store.tables import segments
from enbanc.wire.feed import Nudge
from enbanc.wire.feeds import Feeds
from enbanc.wire.identity.credentials import Credentials, Role
from tests.coordinator.consortium import COORDINATORS, FIRMS, installed
from tests.promises.witness import Witness, request, until

pytestmark = pytest.mark.heavy
ABEL, MULLER = FIRMS
SLOW = ("--pass-ms", 30)


async def test_audits_limits_a_new_model_and_revocation(tmp_path: Path) -> None:
    async with installed(tmp_path) as consortium, Witness(consortium) as ada:
        honest, tampered = await ada.write([request(1), request(2)])
        consortium.assert_right(honest)
        assert "reproduced all 60 tokens" in await consortium.run("audit", honest.id)

        forged = [*tampered.tokens[:17], tampered.tokens[17] ^ 1, *tampered.tokens[18:]]
        with (
            contextlib.closing(
                sqlite3.connect(tmp_path / "store.db", timeout=60, factory=Connection)
            ) as database,
            database,
        ):
            database.execute(
                "UPDATE pages SET data = ? WHERE session = (SELECT number FROM sessions WHERE id = ?)",
                (segments.pack(forged, bytes(2 * 60)), tampered.id),
            )
        assert "altered: token 17 " in await consortium.run("audit", tampered.id, expect=3)

        # The firm comes back with a lower cap: amid the follow-ups of k = 1, and below a plain k.
        await consortium.restart_worker(MULLER, *SLOW)
        plain = request(8, reconstruction="uniform", k=128, max_tokens=300)
        under_way = await ada.begin([request(7, k=1, max_tokens=300), plain])
        await until(lambda: all(transcript.tokens for transcript in under_way))
        await consortium.restart_worker(MULLER, "--max-entries", 64)
        await ada.finish()
        for transcript in under_way:
            consortium.assert_right(transcript)

        await consortium.restart_worker(MULLER, "--no-audits", "--max-entries", 8)
        assert f"{MULLER} does not answer audits" in await consortium.run("audit", honest.id, expect=4)
        greedy = request(3, reconstruction="renormalize", k=9)
        status, refusal = await ada.call("POST", "/v1/sessions", json=greedy)
        assert (status, refusal["error"]["param"]) == (400, "k")
        assert f"at most 8 under `renormalize`, as {MULLER} discloses" in refusal["error"]["message"]
        consortium.assert_right(*await ada.write([greedy | {"k": 8}]))

        old, new = (f"--models={consortium.standins.firms[index]}" for index in (1, 2))
        await consortium.restart_worker(MULLER, old, new, *SLOW)
        [draining] = await ada.begin([request(4, max_tokens=8000)])
        await consortium.run("rosters", "roll-out", MULLER)
        fresh = await ada.follow(await ada.create(request(5)))
        consortium.assert_right(fresh, models=(0, 2))
        await consortium.run("rosters", "retire", (await ada.session(draining))["roster"])
        await ada.finish()
        assert draining.done["finish_reason"] == "roster_retired"
        draining.body["max_tokens"] = len(draining.tokens)
        consortium.assert_right(draining)
        assert "verified" in await consortium.run("audit", honest.id)

        await consortium.restart_worker(MULLER, new)
        assert "model_not_served" in await consortium.run("audit", honest.id, expect=4)

        await consortium.run("ca", "revoke", MULLER)
        await consortium.logged(MULLER, 'event="not in use"')
        await consortium.logged("east", "is revoked")
        await consortium.logged("west", "is revoked")
        assert "firm_absent" in await consortium.run("audit", fresh.id, expect=4)
        status, refusal = await ada.call("POST", "/v1/sessions", json=request(6))
        assert (status, MULLER in refusal["error"]["message"]) == (503, True)

        await consortium.stop(ABEL)
        lines = [json.loads(line) for line in (tmp_path / ABEL / "disclosed.jsonl").read_text().splitlines()]
        assert {frozenset(line) for line in lines} == {
            frozenset(["from", "until", "to", "model", "positions", "entries", "bytes"])
        }
        assert all(0 <= line["entries"] <= 128 * line["positions"] for line in lines)
        assert sum(line["positions"] for line in lines) > 4 * 60
        assert not any("is governed" in consortium.log(name) for name in (*FIRMS, *COORDINATORS, "gateway"))


async def test_sessions_leave_a_coordinator_that_is_cut_from_a_firm_or_draining(tmp_path: Path) -> None:
    async with (
        installed(tmp_path) as consortium,
        Witness(consortium) as ada,
        await open_store(consortium.store) as store,
    ):

        async def all_move_to(name: str) -> None:
            """Every session goes on writing, as it only can under a new owner."""
            marks = [len(transcript.tokens) + 150 for transcript in transcripts]
            await until(lambda: all(len(t.tokens) > mark for t, mark in zip(transcripts, marks, strict=True)))
            assert {lease.owner for lease in await store.ledger.leases()} == {name}

        await consortium.restart_worker(MULLER, *SLOW)
        transcripts = await ada.begin([request(number, max_tokens=8000) for number in range(4)])
        for cut, way, heir in (("east", "up", "west"), ("west", "down", "east")):
            consortium.relays[cut].open[way].clear()
            await all_move_to(heir)
            consortium.relays[cut].heal()
        await consortium.stop("east")
        await all_move_to("west")
        await ada.hang_up()
        for transcript in transcripts:
            transcript.body["max_tokens"] = len(transcript.tokens)
            consortium.assert_right(transcript)


async def test_a_nudge_that_is_out_of_date_writes_nothing(tmp_path: Path) -> None:
    heard = []
    async with (
        installed(tmp_path) as consortium,
        Witness(consortium) as ada,
        await open_store(consortium.store) as store,
    ):

        def total(counter: str) -> int:
            return sum(status.counters.get(counter, 0) for status in feeds.statuses)

        (transcript,) = await ada.write([request(1)])
        before = await store.sessions.read(transcript.id)
        feeds = Feeds(
            heard.extend, lambda: None, lambda: None, Credentials(tmp_path / "gateway", Role.GATEWAY)
        )
        feeds.follow(found.address for found in await store.registry.coordinators())
        await until(lambda: len(feeds.live) == len(COORDINATORS) and total("finished") == 1)
        opened = total("opened")
        for owner in COORDINATORS:
            feeds.tell(owner, Nudge(transcript.id))
        (later,) = await ada.write([request(2)])
        await until(lambda: total("finished") == 2)
        assert total("opened") == opened + 1
        await until(lambda: not any(status.sessions for status in feeds.statuses))
        await feeds.close()
        assert {each.session for each in heard} == {later.id}
        assert await store.sessions.read(transcript.id) == before

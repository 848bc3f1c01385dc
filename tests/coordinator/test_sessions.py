"""The session logic against the real store, with the engine's decisions scripted."""

from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

import pytest

from enbanc.coordinator.engine import Decided, Engine, Halted
from enbanc.coordinator.firms.panel import Panel
from enbanc.coordinator.placement.states import LINGER_S, RETRY_S, State
from enbanc.coordinator.sessions import MAX_UNSAVED, OwnedSessions
from enbanc.domain.roster import Member, Roster
from enbanc.domain.session import NewSession, Span
from enbanc.domain.settings import Settings
from enbanc.forest.work import Tagged, Work
from enbanc.models.standins import standin_tokenizer
from enbanc.store import Store, open_store
from enbanc.wire.feed import SavedTokens
from enbanc.wire.reuse import handle_of
from tests.engine.rig import Rig
from tests.engine.test_room import Roomy
from tests.simulation.parts import Letters

TOKENIZER = standin_tokenizer()
ROSTER = Roster((Member("a", 1, "m"), Member("b", 1, "n")), TOKENIZER.vocabulary, 4096)
PROMPT = TOKENIZER.encode("The")
WORDS = TOKENIZER.encode("party shall pay all sums due")[1:]


class Desk:
    """One coordinator's sessions, of which there is one."""

    def __init__(self, store: Store) -> None:
        self.store = store
        self.sessions = OwnedSessions()
        self.panel = Panel(ROSTER, TOKENIZER, Engine(ROSTER, None), 0)
        self.engine = self.panel.engine
        self.id = ""

    async def start(self, prompt: list[int] = PROMPT, **settings: Any) -> None:
        user = await self.store.accounts.add_user("ada", "a")
        new = NewSession(
            user=user.id, roster=self.panel.id, prompt=prompt, settings=Settings(seed=1, **settings)
        )
        self.id = (await self.store.sessions.create(new, owner="me"))[0].id
        await self.adopt()

    async def adopt(self) -> None:
        self.sessions.adopt(await self.store.sessions.read(self.id), self.panel, 0)

    def running_at(self, now: float) -> dict[str, tuple[list[int], int]]:
        """The text that each running session was opened with, and how much of it is output."""
        self.engine.step(now)
        arrivals = {name: entry.arrival for name, entry in self.engine.states[State.RUNNING].items()}
        return {name: (x.prefix.tolist(), len(x.prefix) - x.plan["prompt"]) for name, x in arrivals.items()}

    def decide(self, start: int, stop: int, servers: bytes = b"\0\0") -> None:
        count = stop - start
        self.sessions.decided(Decided(self.id, start, WORDS[start:stop], servers * count, [0.25] * count))

    async def commit(self) -> list[SavedTokens]:
        return self.sessions.saved(await self.store.ledger.append(self.sessions.appends()))


@pytest.fixture
async def desk(tmp_path: Path) -> AsyncIterator[Desk]:
    async with await open_store(str(tmp_path / "store.db")) as store:
        await store.rosters.add(ROSTER)
        yield Desk(store)


async def test_tokens_decided_during_a_write_go_into_the_next(desk: Desk) -> None:
    await desk.start()
    desk.decide(0, 2)
    writing = desk.sessions.appends()
    desk.decide(2, 3)
    desk.decide(3, 5, b"\0\1")
    assert desk.sessions.saved(await desk.store.ledger.append(writing)) == [
        SavedTokens(desk.id, 0, WORDS[:2], False)
    ]
    assert await desk.commit() == [SavedTokens(desk.id, 2, WORDS[2:5], False)]
    assert await desk.store.sessions.provenance(desk.id) == [Span(0, 3, b"\0\0"), Span(3, 2, b"\0\1")]


async def test_each_append_names_the_servers_of_the_token_before_even_across_a_restart(desk: Desk) -> None:
    await desk.start()
    moves, befores = [b"\20\21", b"\20\21", b"\20\22", b"\20\22", b"\23\22"], []
    for at, servers in enumerate(moves):
        if at == 3:
            desk.sessions = OwnedSessions()
            await desk.adopt()
        desk.decide(at, at + 1, servers)
        befores += [
            each.before for each in (await desk.store.ledger.append(desk.sessions.appends())).committed
        ]
    assert befores == [b"", *moves[:-1]]
    spans = await desk.store.sessions.provenance(desk.id)
    assert [span.servers for span in spans for _ in range(span.count)] == moves


async def test_a_stop_string_across_a_restart_cuts_tokens_provenance_and_mass(desk: Desk) -> None:
    await desk.start(stop=("shall pay",))
    desk.decide(0, 2)
    await desk.commit()
    desk.sessions = OwnedSessions()
    await desk.adopt()
    assert desk.running_at(0) == {desk.id: (PROMPT + WORDS[:2], 2)}
    desk.decide(2, 6)
    assert await desk.commit() == [SavedTokens(desk.id, 2, WORDS[2:3], True)]
    session = await desk.store.sessions.get(desk.id)
    assert (session.finish_reason, session.count, session.dropped) == ("stop", 3, 0.75)
    assert await desk.store.sessions.provenance(desk.id) == [Span(0, 3, b"\0\0")]
    assert not desk.sessions.held


async def test_a_fenced_owner_tells_nobody_and_lets_go(desk: Desk) -> None:
    await desk.start()
    await desk.store.ledger.transfer("other", await desk.store.ledger.leases())
    desk.decide(0, 2)
    assert await desk.commit() == []
    assert not desk.sessions.held
    assert (await desk.store.sessions.get(desk.id)).count == 0


@pytest.mark.parametrize("batched", [False, True])
@pytest.mark.parametrize(("firm", "kept"), [("b", False), ("a", False), ("c", True)])
async def test_unsaved_tokens_of_a_firm_in_doubt_are_decided_again(desk: Desk, firm, kept, batched) -> None:
    await desk.start()
    desk.decide(0, 2, b"\0\1")
    appends = desk.sessions.appends() if batched else []
    desk.sessions.distrust(firm)
    appends += desk.sessions.appends()
    assert desk.sessions.trusted(appends) == (appends if kept else [])
    await desk.adopt()
    assert desk.sessions.held[desk.id].tokens == (WORDS[:2] if kept else [])


async def test_a_waiting_append_does_not_outlive_its_draft(desk: Desk) -> None:
    await desk.start()
    desk.decide(0, 2)
    appends = desk.sessions.appends()
    desk.sessions.surrender([desk.id])
    await desk.adopt()
    assert desk.sessions.trusted(appends) == []


async def test_a_contradiction_pauses_then_retries_from_the_last_decided_token(desk: Desk) -> None:
    await desk.start()
    desk.decide(0, 2)
    desk.sessions.halted(Halted(desk.id, 1, "contradiction"))
    assert desk.running_at(RETRY_S / 2) == {}
    assert desk.sessions.paused == {desk.id: ["b"]}
    assert desk.running_at(RETRY_S) == {desk.id: (PROMPT + WORDS[:2], 2)}
    assert desk.sessions.paused == {desk.id: ["b"]}
    desk.decide(2, 3)
    assert desk.sessions.paused == {}


async def test_a_disclosure_cap_fails_the_session_and_keeps_its_tokens(desk: Desk) -> None:
    await desk.start()
    desk.decide(0, 2)
    desk.sessions.halted(Halted(desk.id, 0, "disclosure_cap"))
    assert await desk.commit() == [SavedTokens(desk.id, 0, WORDS[:2], True)]
    session = await desk.store.sessions.get(desk.id)
    assert session.state == "failed"
    assert session.failure.startswith("a discloses too few")


@pytest.mark.parametrize("cancelled", [False, True])
async def test_a_moved_session_stays_open_at_the_firms_for_a_moment(desk: Desk, cancelled: bool) -> None:
    await desk.start()
    desk.engine.step(0)
    desk.sessions.surrender([desk.id])
    desk.decide(0, 2)
    assert desk.sessions.appends() == []
    desk.engine.step(0.9 * LINGER_S)
    assert desk.engine.states[State.LEAVING][desk.id].slot is not None
    if cancelled:
        desk.sessions.drop([desk.id])
    else:
        desk.engine.step(LINGER_S)
    assert not desk.engine.sessions


async def test_a_session_stops_asking_while_the_store_is_away_and_then_goes_on(desk: Desk) -> None:
    rig, prompt = Rig([1], models=[Roomy(0)]), [1, 7]
    await desk.store.rosters.add(rig.roster)
    desk.panel, desk.engine = Panel(rig.roster, Letters(rig.models[0]), rig.engine, 0), rig.engine
    await desk.start(prompt, max_tokens=MAX_UNSAVED + 20, ignore_eos=True)

    def play(rounds: int) -> None:
        for _ in range(rounds):
            rig.step()
            rig.score(0)
            rig.deliver(0)
            while rig.decided:
                desk.sessions.decided(rig.decided.pop())

    expected = rig.expected(prompt, Settings(seed=1, max_tokens=MAX_UNSAVED + 20, ignore_eos=True))
    play(MAX_UNSAVED + 30)
    assert not rig.scorers[0].sessions
    assert await desk.commit() == [SavedTokens(desk.id, 0, expected[:MAX_UNSAVED], False)]
    play(30)
    assert await desk.commit() == [SavedTokens(desk.id, MAX_UNSAVED, expected[MAX_UNSAVED:], True)]


async def test_a_session_that_does_not_fit_is_opened_when_another_ends(desk: Desk) -> None:
    desk.engine.attach(0, 0, 0, max_entries=128, audits=True)
    desk.engine.limit(0, 100)
    await desk.start(max_tokens=2)
    first = desk.id
    await desk.start()
    assert list(desk.running_at(0)) == [first]
    desk.engine.tag(desk.id, Tagged(handle_of(desk.id), [7]))
    tagged = Tagged(handle_of(desk.id), [7], ticket=2)
    desk.sessions.decided(Decided(first, 0, WORDS[:2], bytes(4), [0.0] * 2))
    assert Work.decode(dict(desk.engine.step(1).sends)[0]).tags == [tagged]  # though it had to wait
    assert list(desk.running_at(1)) == [desk.id]

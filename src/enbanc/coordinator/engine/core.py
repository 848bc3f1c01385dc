"""The engine's step: verify what has come, let the policy plan, and send."""

import math
from collections import Counter
from collections.abc import Iterable, KeysView, Mapping, Sequence

import numpy as np
from msgspec.structs import replace

from enbanc.constraints.guide import Speller
from enbanc.coordinator.draft_trees import DraftTrees
from enbanc.coordinator.placement.admission import Admission
from enbanc.coordinator.placement.carrier import Carrier
from enbanc.coordinator.placement.dispatch import Dispatch
from enbanc.coordinator.placement.lag import Lag
from enbanc.coordinator.placement.progress import Unread
from enbanc.coordinator.placement.states import SEATED, WAITING, Entry, Event, State, States
from enbanc.coordinator.policy import POLICIES
from enbanc.coordinator.policy.base import Setting
from enbanc.coordinator.policy.drafting import Drafter, Drafts
from enbanc.coordinator.policy.fairness import Fairness
from enbanc.coordinator.policy.planner import window
from enbanc.coordinator.trees import Editor
from enbanc.coordinator.verify.answers import Answers, Filed
from enbanc.coordinator.verify.ceilings import Ceilings
from enbanc.coordinator.verify.events import Decided, Dispute, Evidence, Halted, Reason, Step
from enbanc.coordinator.verify.latecomers import Latecomers
from enbanc.coordinator.verify.servers import Caps, Server, caps_of
from enbanc.coordinator.verify.states import LISTED
from enbanc.coordinator.verify.terms import arrive, under_constraint, with_proofs
from enbanc.coordinator.verify.verdicts import Verdicts
from enbanc.decoding.arrays import I64, Flags, token_array
from enbanc.decoding.rule import Rule
from enbanc.decoding.seam import first_token, has_seam, redrawn
from enbanc.domain.events import Reading
from enbanc.domain.roster import Roster
from enbanc.domain.settings import Settings
from enbanc.drafter.remote import Remote
from enbanc.forest.work import Tagged
from enbanc.tuning import Tuning
from enbanc.wire.link import Cover, Load
from enbanc.wire.reuse import handle_of

COUNTERS = (
    "tokens",
    "drafted",
    "accepted",
    "rounds",
    "batches",
    "nodes",
    "lists",
    "entries",
    "stale",
    "refined",
    "follow_ups",
    "drafter_positions",
    "second_drafter_positions",
    "second_drafted",
    "parked",
    "space_waits",
    "alarms",
)
_GAP_S = 1.0
"""A session with shorter gaps is being written, although a twin may be reading its copy."""


class Engine:
    def __init__(
        self,
        roster: Roster,
        drafter: Drafter | None,
        *,
        draft_tokens: int = 64,
        policy: str = "planner",
        tuning: Tuning | None = None,
        pieces: Sequence[bytes] = (),
    ) -> None:
        """Only sessions under rule 3 or a constraint need the tokens' `pieces`."""
        self.counters = Counter(dict.fromkeys(COUNTERS, 0))
        self._roster, self._pieces = roster, pieces
        self._editor = Editor(len(roster.members))
        self._answers = Answers(roster, self._editor, self.counters)
        self._verdicts = Verdicts(roster, self._editor, self._answers, self.counters)
        self._latecomers = Latecomers(self._editor)
        units, tuning = roster.units(), tuning or Tuning()
        self._tuning = tuning
        self._dispatch = Dispatch(self._editor, tuning)
        shares, sources = [unit / sum(units) for unit in units], self._dispatch.sources
        trees = DraftTrees(self._editor, roster.vocabulary.size)
        self.fairness = Fairness(trees, tuning)
        self._drafts = Drafts(trees, self.counters, draft_tokens, tuning)
        self._policy = POLICIES[policy](Setting(trees, self._drafts, shares, sources, tuning, self.fairness))
        self.use_drafter(drafter)
        self.states = States()
        """To read. Only the engine moves a session."""
        long_lists = window(len(roster.members)) // 4
        self._admission = Admission(
            self.states, self._dispatch, self.fairness.must_wait, long_lists, self.counters
        )
        self.disputes: dict[Dispute, Evidence] = {}
        """Found by `receive`. Its caller must take those servers away, and call `distrust`."""
        self._away = np.ones(len(roster.members), np.bool_)
        """The firms with no server. One may have failed its probes, so its lists wait for its return."""
        self._is_any_away = True
        self._ceilings = Ceilings(roster.vocabulary.size)
        self._failures: dict[int, dict[int, dict[int, set[int]]]] = {}
        """For a slot, a node's digest and a firm: the servers whose models have failed there."""
        self._names: dict[int, str] = {}
        self._now, self._wake_at = 0.0, math.inf
        self._halted: list[Halted] = []
        self._unverified = False
        """Whether an answer has come that may decide or end a session."""
        self._verified_at = -math.inf

    @property
    def sessions(self) -> int:
        return len(self.states.entries)

    @property
    def held_back(self) -> KeysView[str]:
        """The sessions that wait because their users are over their shares."""
        return self.states[State.HELD_BACK].keys()

    @property
    def is_writing(self) -> bool:
        """Whether a running session has had a token in its present turn."""
        return any(len(x.tokens) > len(x.arrival.prefix) for x in self.states[State.RUNNING].values())

    @property
    def full_firm(self) -> int | None:
        """The firm for whose room sessions wait, if any do."""
        firms = self._admission.full_firm, *self._admission.kept_out().values()
        return next((firm for firm in firms if firm is not None), None)

    def lacking_room(self) -> set[str]:
        """The sessions that await room, here or at a server that other coordinators share."""
        return self.states[State.AWAITING_ROOM].keys() | self._admission.kept_out().keys()

    def set_clock(self, offset_s: float) -> None:
        """Note what Unix time is ahead of `now`. The firms' turns keep in step with it."""
        self._policy.offset_s = offset_s

    def assign(self, shares: Sequence[Mapping[int, float]], positions: tuple[float, float] = (0, 1)) -> None:
        """For each firm, the share of new sessions that each server of the cell, by number, is home to.

        In their order, the shares divide the range of `positions` of the keys that are sent here. If none of
        the attached servers has a share, they share equally. One that is not listed gets nothing new.
        """
        self._dispatch.assign(shares, positions)

    def uses(self, link: int) -> bool:
        """Whether a server is the home or the copy of any session."""
        return self._dispatch.uses(link)

    def owed(self, slots: I64) -> Flags:
        """For each of those slots and each firm, whether the next token awaits its answer.

        A firm that owes only a probe or a follow-up counts once no other's first list is missing.
        """
        cells = self._editor.cells[self._editor.forest.slots["root"][slots]]
        owing = cells["state"] < LISTED
        missing = owing & (cells["guided"] == 0)
        return np.asarray(np.where(missing.any(axis=1)[:, None], missing, owing) | self._away)

    def owed_for(self, seconds: float, slots: I64 | None = None) -> Flags:
        """As `owed`, where the token was asked for at least so long before the last step. By default, all."""
        rows = self._editor.forest.slots
        slots = np.flatnonzero(rows["size"]) if slots is None else slots
        old: Flags = self._editor.marks["asked_at"][rows["root"][slots]] <= self._now - seconds
        return self.owed(slots) & old[:, None]

    def reading(self) -> dict[str, Reading]:
        """The sessions that wait while a firm reads their long texts, for the first time or after a loss."""
        texts, slots, found = self._dispatch.progress.texts(), self._editor.forest.slots, {}
        for name, entry in self.states[State.RUNNING].items() if texts else ():
            if told := texts.get(handle := int(slots[entry.slot]["handle"])):
                size, readers = len(entry.tokens), self._dispatch.progress.readers(handle)
                if size == entry.prompt or self.owed_for(_GAP_S, np.array([entry.slot]))[0, readers].any():
                    found[name] = Reading(min(told[0], size), size, math.ceil(told[1]) or None)
        return found

    def use_drafter(self, drafter: Drafter | None) -> None:
        """Draft with this model from now on. Open sessions carry on."""
        fits = drafter is not None and drafter.vocabulary.size == self._roster.vocabulary.size
        self._drafts.use(drafter if fits else None)

    def use_second_drafter(self, drafter: Remote) -> None:
        """Have this one check the drafter's guesses from now on."""
        self._drafts.use_second(drafter if drafter.vocabulary.size == self._roster.vocabulary.size else None)

    def open(
        self,
        session: str,
        prefix: Sequence[int],
        done: int,
        settings: Settings,
        started: float,
        *,
        audit: bool = False,
        user: int = 0,
        servers: bytes = b"",
        charged: bool = False,
        bulk: bool = False,
    ) -> None:
        """Go on from `prefix`: the prompt and `done` written tokens, the last of them from `servers`.

        Its user pays for the text, unless it has written tokens or she has been `charged` already.
        """
        self.close(session)
        if done < settings.max_tokens:
            entry = Entry(session, settings, len(prefix) - done, list(prefix), started, audit, user, bulk)
            entry.servers, entry.charged = servers, charged or done > 0
            entry.faulted = done > 0
            self._rebuild(entry)
            self.states.add(entry, self._now)
            self.fairness.enter(user)
            self._policy.wanted = True

    def tag(self, session: str, tagged: Tagged, key: int | None = None) -> None:
        """Give a session its prefix-cache tags. Before its first step, the key or first tag chooses homes."""
        if entry := self.states.entries.get(session):
            entry.tagged, entry.key = tagged, tagged.tags[0] if key is None else key
            if entry.slot is not None:
                self._tell_tags(entry)

    def close(self, session: str) -> None:
        self.notify(session, Event.CLOSED)

    def notify(self, session: str, event: Event) -> None:
        """Tell of something that has happened to a session outside the engine, if it is open."""
        if entry := self.states.entries.get(session):
            self._move(entry, event)

    def attach(
        self,
        link: int,
        firm: int,
        server: int,
        *,
        max_entries: int,
        audits: bool,
        carrier: Carrier | None = None,
    ) -> None:
        """With no `carrier`, every text goes with its session's opening."""
        self._dispatch.attach(link, Server(firm, server, caps_of(max_entries, audits=audits)), carrier)
        self._count_firms()

    def want_batch(self) -> None:
        """A carrier has a session that could open."""
        self._policy.wanted = True

    def count_on(self, servers: Sequence[tuple[int, Caps]]) -> None:
        """The firm and caps of each server there is. No session fails for a cap while a higher is away."""
        self._ceilings.expected = servers

    def distrust(self) -> None:
        """Let no list that has been asked for so far decide a token, or be held against a later one."""
        for session in list(self._names.values()):
            self.states.entries[session].faulted = True
            self.notify(session, Event.GAVE_WAY)
        self._latecomers.expire(math.inf)

    def detach(self, link: int) -> None:
        self._dispatch.detach(link)
        self._admission.roomless.pop(link, None)
        self._count_firms()
        self._policy.wanted = True

    def expect(self, link: int, quickest_s: float | None) -> None:
        """Note the least time in which a server can answer."""
        if source := self._dispatch.source(link):
            source.quickest_s = quickest_s

    def overhear(
        self, link: int, load: Load, unread: Unread | None = None, working_at: float = -math.inf
    ) -> None:
        """Note what a server reports, and when it last said that it was in a long pass."""
        self._dispatch.overhear(link, load, unread or {}, working_at)
        if source := self._dispatch.source(link):
            self._policy.wanted |= bool(load.roomless)  # Their turns must not run meanwhile.
            self._admission.hear(link, source.firm, load)

    def note_twins(self, link: int, linked: Iterable[int]) -> None:
        """The twins that a server exchanges state with, and watches."""
        self._dispatch.note_twins(link, linked)
        self._policy.wanted = True

    def note_outage(self, began: float, now: float) -> None:
        """A firm has been silent since then."""
        self._admission.note_outage(began, now)

    def note_stuck(self, *, stuck: bool) -> None:
        """Whether a firm has been away for so long that other rosters should have the servers' room."""
        self._policy.wanted |= stuck != self._admission.is_stuck
        self._admission.is_stuck = stuck

    def alarm(self, link: int, twin: int) -> bool:
        """A server says that its twin is frozen. Returns whether that calls for a step."""
        if news := self._dispatch.alarm(link, twin):
            self.counters["alarms"] += 1
            self._policy.wanted = True
        return news

    def may_leave(self, link: int) -> bool:
        """Whether a server that is leaving is of no more use to its twins."""
        return self._dispatch.may_leave(link)

    def cover(self, link: int, silent: list[int]) -> Cover:
        """Whether a server's twins could take over from it, less those with these numbers."""
        return self._dispatch.cover(link, silent)

    def limit(self, link: int, open_tokens: int | None) -> None:
        """Note how many tokens of open sessions a server can hold, if there is a limit."""
        self._dispatch.limit(link, math.inf if open_tokens is None else open_tokens)

    def lag(self, link: int) -> Lag | None:
        source = self._dispatch.source(link)
        return source.lag if source else None

    def receive(self, link: int, payload: bytes, now: float) -> bool:
        """Take in an answer. Returns whether it calls for a step; if not, the last `wake_at` still holds."""
        server, twins, source = self._dispatch.server(link)
        if (taken := self._answers.take(server, payload)) is None:
            return False
        self._drafts.hear(taken, self._policy.setting.shares[server.firm])
        self._policy.hear(source, taken, now)
        self.fairness.hear(taken)
        self._dispatch.hear(link, taken.head, now)
        self._ceilings.note_answer(server.firm, twins, self._editor.serial)
        for filed in self._answers.file(server, taken, twins):
            self._heed(link, server, filed)
        if self._halted or now >= min(self._wake_at, self._dispatch.inspect_at, self._verify_at):
            return True
        return min(self._policy.send_at(now), self._drafts.report_at, self._verify_at) < self._wake_at

    def step(self, now: float) -> Step:
        """Act on all that has happened. A new mirror gets its snapshot without waiting for the policy."""
        self._editor.set_time(now)
        self._now = now
        self._latecomers.expire(now)
        for entry in self.states.timed_out(now) if now >= self.states.next_timeout else ():
            self._move(entry, Event.TIME_UP)
        decided: list[Decided] = []
        if self._verify_at == math.inf or now >= min(self._verify_at, self._policy.send_at(now)):
            decided = self._verify(now)
            self._try_other_servers()
            decided += self._verify(now)
        for slot, firm in self._dispatch.inspect(now):
            self._halt(slot, firm, "omission")
        self._policy.wanted |= self.states.waiting and now >= self.fairness.review_at
        if not self._policy.wanted or now >= self._policy.send_at(now) or not self._policy.poll_s:
            self._policy.wanted |= self._drafts.has_news()
        sends, send_at = [], self._policy.send_at(now)
        if now >= send_at or self._dispatch.pressing:
            sends, self._policy.wanted = self._send(now), False
            send_at = self._policy.send_at(now)
        if now >= self._dispatch.copies_at:
            sends += self._dispatch.update_copies()
        if self.states.waiting and not self._policy.wanted:
            send_at = min(send_at, self.fairness.review_at)
        halted, self._halted = self._halted, []
        self._drafts.report(now)
        wake_at = min(send_at, self._drafts.report_at, self._dispatch.overdue_at, self.states.next_timeout)
        self._wake_at = wake_at = min(wake_at, self._dispatch.copies_at, self._verify_at)
        return Step(sends, decided, halted, wake_at if wake_at < math.inf else None, self._policy.poll_s)

    def check(self) -> None:
        """Assert placement's invariants. Tests call it after each step."""
        self._dispatch.seating.check()

    def owed_since(self, link: int) -> float | None:
        """Since when a server has sent nothing although one of its sessions waits for its firm."""
        return self._dispatch.owed_since(link)

    @property
    def _verify_at(self) -> float:
        """When to try the proofs, unless a batch goes first."""
        if not self._unverified or self._is_any_away:
            return math.inf
        return self._verified_at + self._tuning.polls_a_proof * self._policy.poll_s

    def _count_firms(self) -> None:
        self._away[:] = True
        self._away[[server.firm for server in self._dispatch.connected]] = False
        self._is_any_away = bool(self._away.any())

    def _heed(self, link: int, server: Server, filed: Filed) -> None:
        self._unverified |= filed.decisive
        if filed.referred:
            self._dispatch.refer(link, filed.referred)
            self._policy.wanted = True
        for node in self._editor.forest.nodes[filed.failed] if len(filed.failed) else ():
            failures = self._failures.setdefault(int(node["slot"]), {}).setdefault(int(node["digest"]), {})
            failures.setdefault(server.firm, set()).add(server.server)
            self._unverified = True
        if len(filed.contradicted):
            self._dispute(server, filed.contradicted)
        if late := self._latecomers.disputes(server, filed):
            self.disputes = late | self.disputes

    def _dispute(self, server: Server, nodes: I64) -> None:
        forest = self._editor.forest
        slots = forest.nodes["slot"][nodes].tolist()
        for node, slot in zip(nodes, slots, strict=True):
            rival = int(self._editor.cells[node, server.firm]["server"])
            if (dispute := Dispute(server.firm, frozenset((server.server, rival)))) not in self.disputes:
                prefix = forest.batch(np.array([node])).prefix(0).astype(np.int64)
                self.disputes[dispute] = Evidence(forest.terms(slot), prefix)
        for slot in slots:
            self._halt(slot, server.firm, "contradiction")

    def _try_other_servers(self) -> None:
        """A firm owes a root that a model has failed on until each of its servers has failed too."""
        forest, cells = self._editor.forest, self._editor.cells
        for slot, failures in list(self._failures.items()):
            root = forest.slots[slot]["root"]
            for firm, failed in failures.get(int(forest.nodes[root]["digest"]), {}).items():
                if cells[root, firm]["state"] >= LISTED:
                    continue
                if (left := self._dispatch.avoid(slot, firm, failed)) == "none":
                    self._answers.fail(root, firm)
                    self._unverified = True
                elif left == "lesser" and forest.slots[slot]["reach"]:
                    self._unverified |= self._answers.make_do(root, firm)
                elif left == "lesser":  # It may refuse a plain list.
                    self._prove(slot)
                    break

    def _prove(self, slot: int) -> None:
        """Open a plain session afresh, on terms that any cap allows."""
        entry = self.states.entries[self._names[slot]]
        entry.needs_proofs = True
        self._move(entry, Event.GAVE_WAY)

    def _move(self, entry: Entry, event: Event) -> None:
        """Only sessions that run, or are asking to, count when the firms' time is shared out."""
        before, slot = entry.state, entry.slot
        if not self.states.move(entry, event, self._now) or (before in SEATED and entry.state in SEATED):
            return
        self._policy.wanted = True
        if before in SEATED or before in WAITING:
            self.fairness.leave(entry.user, slot)
        if slot is not None:
            self._unseat(slot)
            entry.slot = None
        if entry.state is State.QUEUED:
            self._rebuild(entry)
            self.fairness.enter(entry.user)

    def _rebuild(self, entry: Entry) -> None:
        done = len(entry.tokens) - entry.prompt
        settings = entry.settings if done else redrawn(entry.settings, entry.redraws)
        rule, tokens = Rule.of(settings, self._roster.vocabulary.size), token_array(entry.tokens)
        arrival = arrive(entry.session, tokens, done, settings.max_tokens, rule, audit=entry.audit)
        entry.arrival = with_proofs(arrival) if entry.needs_proofs else arrival
        if settings.constraint:
            vocabulary = self._roster.vocabulary
            speller = Speller.of(self._pieces, vocabulary.ends, vocabulary.banned)
            entry.arrival = under_constraint(arrival, settings.constraint.automaton, speller)

    def _seat(self, now: float) -> None:
        for entry, room in self._admission.admit(now):
            self.states.move(entry, Event.ADMITTED, now)
            entry.slot = slot = self._editor.open(*entry.arrival)
            self._names[slot] = entry.session
            self.fairness.seat(slot, entry.user, entry.arrival, charged=entry.charged)
            entry.charged, entry.seatings, entry.faulted = True, entry.seatings + 1, False
            self._drafts.admit(slot)
            # With no tag, a session that resumes still prefers the homes that have read it.
            own = handle_of(entry.session) if entry.has_waited else None
            self._dispatch.admit(slot, entry.key if entry.tagged else own, entry.tagged, entry.servers, room)
            entry.ticket = 0
            if entry.servers:  # It goes to its caches. If they are lost, it is read ahead of new prompts.
                self._editor.opened.remove(slot)
                self._dispatch.pressing, entry.servers = True, b""
            self._policy.admit(slot, entry.started, now)

    def _tell_tags(self, entry: Entry) -> None:
        assert entry.slot is not None
        tagged = entry.tagged or Tagged(handle_of(entry.session), [])
        self._dispatch.tag(entry.slot, replace(tagged, ticket=entry.ticket))

    def _unseat(self, slot: int) -> None:
        del self._names[slot]
        self._failures.pop(slot, None)
        self._drafts.release(slot)
        self._policy.release(slot)
        if self._editor.forest.slots[slot]["size"]:
            self._editor.close(slot)
        self._editor.forget_guide(slot)

    def _advance(self, now: float) -> list[Decided]:
        decided, nodes = self._verdicts.advance(self._names)
        if decided:
            self._latecomers.note(nodes, self._answers.entries)
            self._drafts.learn(nodes)
            self._policy.learn(nodes, now)
        return [kept for run in decided if (kept := self._take(run, now))]

    def _take(self, run: Decided, now: float) -> Decided | None:
        """What belongs to the session. After a first token that was drawn again, its tree is of no use."""
        entry, redrawing = self.states.entries[run.session], False
        self._latecomers.describe(len(run.tokens), entry.arrival.terms, entry.tokens, now)
        if has_seam(entry.settings, run.start):
            first = first_token(run.tokens[0], entry.redraws, self._pieces)
            if first is None:
                entry.redraws += 1
                self._move(entry, Event.GAVE_WAY)
                return None
            if redrawing := entry.redraws > 0:
                run = run._replace(tokens=[first])
        entry.tokens += run.tokens
        entry.wrote_at = min(entry.wrote_at, now)
        if len(entry.tokens) - entry.prompt == entry.settings.max_tokens:
            self._move(entry, Event.CLOSED)
        elif redrawing:
            self._move(entry, Event.GAVE_WAY)
        return run

    def _verify(self, now: float) -> list[Decided]:
        if self._verify_at == math.inf:
            return []
        self._unverified, self._verified_at, self._policy.wanted = False, now, True
        decided = self._advance(now)
        while self._verdicts.is_stuck and self._verdicts.break_ties():
            decided += self._advance(now)
        slots = self._editor.forest.slots
        for slot, firm, reason in self._verdicts.dead_ends() if self._verdicts.is_stuck else ():
            if reason == "disclosure_cap" and not slots[slot]["reach"]:  # a plain k above the firm's cap
                self._prove(slot)
            else:
                self._halt(slot, *self._last_word(slot, firm, reason))
        return decided

    def _last_word(self, slot: int, firm: int, reason: Reason) -> tuple[int, Reason]:
        """A session ends only if no server that might have done better was away."""
        forest = self._editor.forest
        root, audit = forest.slots[slot]["root"], forest.slots[slot]["audit"]
        short = self._ceilings.short(self._editor.marks[root]["born"], audit, self._dispatch.connected)
        failures = self._failures.get(slot, {}).get(int(forest.nodes[root]["digest"]), {})
        if reason == "model_failed":
            short += [firm] * (len(failures[firm]) < self._ceilings.willing(firm, audit))
        elif reason == "disclosure_cap":
            for each, failed in failures.items():
                gave = int(self._editor.cells[root, each]["server"])
                short += [each] * self._ceilings.untried(each, audit, gave, failed, self._dispatch.connected)
        if firm in short:
            return firm, "server_away"
        return (short[0], "server_away") if short and reason == "disclosure_cap" else (firm, reason)

    def _admit(self, now: float) -> None:
        for slot in self.fairness.review(now, self._policy.load):
            self.notify(self._names[slot], Event.GAVE_WAY)
            self.counters["parked"] += 1
        for entry in self._admission.crowded_out():
            self._move(entry, Event.GAVE_WAY)
        self._admission.renew_turns(now)
        self._seat(now)
        if leaving := self._admission.in_the_way():
            for entry in leaving:
                self._move(entry, Event.GAVE_WAY)
            self._seat(now)
        for entry in self._admission.new_tickets():
            self._tell_tags(entry)

    def _send(self, now: float) -> list[tuple[int, bytes]]:
        self._admit(now)
        self._editor.allow_coarse(coarse=len(self._names) >= self._tuning.coarse_from)
        plan = self._policy.plan(now)
        self._verdicts.follow_up()
        added = self._editor.added()
        if awaited := bool(added or self._editor.followed_up):
            self._policy.sent(self._editor.serial, added, now)
            self.counters.update(batches=1, nodes=added)
        return self._dispatch.send(*plan, awaited=awaited)

    def _halt(self, slot: int, firm: int, reason: Reason) -> None:
        if session := self._names.get(slot):
            self._halted.append(Halted(session, firm, reason))
            self.close(session)

"""Deliberately broken builds. The checks prove their worth by catching each one."""

import inspect
import os
from collections import Counter
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

import numpy as np
from msgspec.structs import astuple, replace

Patch = Callable[[Any, str, Any], None]
"""`setattr`, or one that can be undone."""


def coordinator_acknowledges_before_the_write(patch: Patch) -> None:
    from enbanc.store.tables.ledger import Committed, Ledger, Receipt

    append = Ledger.append

    async def behind(self: Ledger, appends: Sequence[Any], *rest: Any) -> Receipt:
        earlier, self.unwritten = getattr(self, "unwritten", []), appends
        refused = (await append(self, earlier, *rest)).refused if earlier else []
        return Receipt([Committed(*astuple(each)) for each in appends], refused)

    patch(Ledger, "append", behind)


def coordinator_blends_one_firm_too_few(patch: Patch) -> None:
    """The engine never hears of the last firm, and the record credits its first server all the same."""
    from enbanc.coordinator.engine import Engine
    from enbanc.coordinator.firms.panel import Panel

    sound = dict(vars(Engine))

    def create(self: Engine, roster: Any, *arguments: Any, **options: Any) -> None:
        self.kept, self.ignored = max(len(roster.members) - 1, 1), set()
        self.padding = bytes(len(roster.members) - self.kept)
        sound["__init__"](self, replace(roster, members=roster.members[: self.kept]), *arguments, **options)

    def attach(self: Engine, link: int, firm: int, *arguments: Any, **options: Any) -> None:
        if firm < self.kept:
            sound["attach"](self, link, firm, *arguments, **options)
        else:
            self.ignored.add(link)

    def unless_ignored(method: Callable[..., Any]) -> Callable[..., Any]:
        return lambda self, link, *rest: None if link in self.ignored else method(self, link, *rest)

    def step(self: Engine, now: float) -> Any:
        result = sound["step"](self, now)
        for index, run in enumerate(result.decided):
            rows = (run.servers[at : at + self.kept] for at in range(0, len(run.servers), self.kept))
            result.decided[index] = run._replace(servers=b"".join(row + self.padding for row in rows))
        return result

    about_a_link = {
        name: unless_ignored(method)
        for name, method in sound.items()
        if inspect.isfunction(method) and inspect.getfullargspec(method).args[1:2] == ["link"]
    }
    for name, method in (about_a_link | {"__init__": create, "attach": attach, "step": step}).items():
        patch(Engine, name, method)
    patch(Panel, "standing", lambda _: Counter())  # It would crash on the missing firm before any token.


def coordinator_is_not_fenced(patch: Patch) -> None:
    from enbanc.store.tables import ledger

    fence = " AND live.epoch = batch.epoch AND live.count = batch.start"
    assert fence in ledger._APPEND
    patch(ledger, "_APPEND", ledger._APPEND.replace(fence, ""))


def coordinator_settles_an_append_without_its_epoch(patch: Patch) -> None:
    """An append whose outcome was unknown counts as saved if anybody has brought the session that far."""
    from enbanc.store.tables import ledger

    reflects = ledger._reflects
    patch(ledger, "_reflects", lambda session, append: reflects(replace(session, epoch=append.epoch), append))


def coordinator_heeds_stale_receipts(patch: Patch) -> None:
    """A refusal from before a session was adopted again counts against the new epoch."""
    from enbanc.coordinator.sessions import OwnedSessions

    saved = OwnedSessions.saved

    def heedless(self: OwnedSessions, receipt: Any) -> Any:
        epochs = self.epochs()
        refused = [replace(each, epoch=epochs.get(each.session, each.epoch)) for each in receipt.refused]
        return saved(self, replace(receipt, refused=refused))

    patch(OwnedSessions, "saved", heedless)


def coordinator_lets_a_capped_twin_withhold(patch: Patch) -> None:
    """A server's refusal counts for its firm, although another server there would disclose the list."""
    from enbanc.coordinator.verify.servers import Server

    patch(Server, "outranked", lambda *_: (False, False))


def coordinator_awaits_no_probe(patch: Patch) -> None:
    """A list counts as soon as it comes, although its server may have gone wrong as it scored it."""
    from enbanc.coordinator.verify import answers

    decode = answers.decode

    def trusting(payload: bytes) -> Any:
        head, *rest = decode(payload)
        return head._replace(unproven=False), *rest

    patch(answers, "decode", trusting)


def coordinator_refers_no_session(patch: Patch) -> None:
    """A session stays at a home that withholds its list, although another server would disclose it."""
    from enbanc.coordinator.placement.homes import Homes

    patch(Homes, "refer", lambda *_: None)


def store_never_flushes(patch: Patch) -> None:
    """SQLite runs in a child process that no patch reaches, so that is started from an edited copy."""
    from enbanc.store.sqlite import executor

    source = Path(executor.__file__).read_text(encoding="utf-8")
    assert "synchronous = FULL" in source
    copy = Path(os.environ["SABOTAGE_FOLDER"]) / f"executor-{os.getpid()}.py"
    copy.write_text(source.replace("synchronous = FULL", "synchronous = OFF"), encoding="utf-8")
    patch(executor, "__file__", str(copy))


def coordinator_accepts_stale_answers(patch: Patch) -> None:
    """A list counts for whichever node now has its number, whatever prefix it was scored for.

    The true list would then contradict it and pause the session, so the guards that compare lists go too.
    An answer whose shape gives it away is filed soundly, since to refuse it would drop the server's link.
    """
    from enbanc.coordinator.verify import answers
    from enbanc.coordinator.verify.latecomers import Latecomers
    from enbanc.forest.errors import ProtocolError
    from enbanc.forest.scores import seal_of

    take, file, decode, tables = answers.Answers.take, answers.Answers.file, answers.decode, []

    def taking(self: answers.Answers, *arguments: Any) -> Any:
        tables[:] = [self._editor]
        try:
            taken = take(self, *arguments)
        except ProtocolError:
            tables.clear()
            taken = take(self, *arguments)
        return taken

    def filing(*arguments: Any) -> Any:
        return (filed._replace(contradicted=filed.contradicted[:0]) for filed in file(*arguments))

    def renewing(payload: bytes) -> Any:
        if not tables:
            return decode(payload)
        (head, scores, _), (editor,) = decode(payload), tables
        digests = np.append(editor.forest.nodes["digest"], 0).take(scores.nodes, mode="clip")
        return (
            head._replace(serial=editor.serial - 1),
            scores._replace(seal=seal_of(scores.nodes, digests)),
            None,
        )

    patch(answers.Answers, "take", taking)
    patch(answers.Answers, "file", filing)
    patch(answers, "decode", renewing)
    patch(Latecomers, "disputes", lambda *_: {})

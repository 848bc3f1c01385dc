"""A small store with a long and a short value of every kind, and all that can be asked of it."""

import random
from collections.abc import AsyncIterator, Awaitable, Callable
from datetime import date

from enbanc.domain.usage import Totals
from enbanc.store import Store, StoreError
from enbanc.store.tables import batch_ids
from enbanc.store.tables.batches import BatchOrder, BatchProgress, LineResult
from enbanc.store.tables.files import FileRecord, Piece
from enbanc.store.tables.recipes import LONG
from enbanc.store.tables.scopes import NEW, Change, Choice, matter_key
from enbanc.store.tables.sessions import Conditions
from tests.store.samples import ROSTER, accepts, append, request

FILE = "file-" + "a" * 20
BATCH = batch_ids.batch(FILE, "b" * 12)
OUTPUT, LINE = batch_ids.result_file(BATCH, failed=False), batch_ids.session(BATCH, 1, 0)
NEST, DAY = matter_key("Nest"), date(2027, 1, 8)
SESSIONS = "ended", "open", "contract", "deleted", LINE


async def hide(store: Store, *terms: str, session: str | None = None, **detected: str) -> str:
    """Makes a session of Ann's in the matter Nest, after which exactly these terms are hidden there."""
    scope = (await store.scopes.read("ann", [NEST])).scopes.get(NEST)
    change = Change({NEST: scope.revision if scope else 0}, [Choice((x,), NEW) for x in terms], detected)
    made, _ = await store.sessions.create(
        request(matter="Nest"), session_id=session, owner="first", conditions=Conditions(change=change)
    )
    return made.id


async def begin_batch(store: Store, line: bytes = b"the secret rent") -> None:
    await store.files.add_pieces(FILE, [Piece(1, 0, 1, line)])
    assert await store.files.add(FileRecord(FILE, "ann", 1.0, "batch", "clauses.jsonl", len(line), 1, None))
    assert await store.batches.create(
        BATCH, "ann", BatchOrder("key", "/v1/completions", 1, 86400, None, None)
    )
    await store.sessions.create(request(), session_id=LINE, owner="first")


async def finish_batch(store: Store, custom_id: str = "one") -> None:
    assert await accepts(store, append(await store.sessions.get(LINE), 0, [7, 8], finish_reason="stop"))
    await store.batches.record(BATCH, [LineResult(1, 1, custom_id, choices=1, size=9)])
    await store.batches.finish(await store.batches.get(BATCH), BatchProgress(completed=1, output_size=9))


async def furnish(store: Store, seed: int) -> None:
    draw = random.Random(seed)

    def text() -> str:
        return " ".join(draw.randbytes(4).hex() for _ in range(draw.randrange(560, 680)))

    def some(count: int) -> list[int]:
        return draw.choices(range(3, 32000), k=count)

    await store.rosters.add(ROSTER)
    await store.rosters.add_tokenizer("pieces", draw.randbytes(5000))
    await store.accounts.add_key((await store.accounts.add_user("Ann", "firm-00", user_id="ann")).id, "key")
    await store.accounts.add_key((await store.accounts.add_user("Bob", "firm-00", user_id="bob")).id, "gone")
    await store.accounts.revoke("bob")
    await store.registry.put("setting", text().encode())
    await store.precedents.publish("Lease", text())
    await hide(store, text(), session="open", **{text(): "link"})
    await store.sessions.create(request(matter="Nest", prompt_text=text()), session_id="ended", owner="first")
    await store.sessions.create(request(prompt=[3, 4] * LONG), session_id="contract")
    await store.sessions.create(request(), session_id="deleted")
    await store.sessions.delete("deleted")
    for name, start, count in ("ended", 0, 2500), ("open", 0, 200), ("open", 200, 9):
        assert await accepts(store, append(await store.sessions.get(name), start, some(count)))
    await store.sessions.cancel("ended")
    await store.search.add([(each, f"{text()} heron") for each in await store.search.unread(None, 9)])
    await begin_batch(store, text().encode())
    await finish_batch(store, text())
    await store.usage.add(await store.usage.turn(), DAY, {"firm-00": Totals(1)})


async def _all(parts: AsyncIterator[object]) -> list[object]:
    return [part async for part in parts]


async def _finds(store: Store) -> bool:
    scan, found = store.search.scan("ann", ["heron"]), []
    while not scan.done:
        found += await scan.step()
    return "ended" in found


async def _precedents(store: Store) -> list[object]:
    return [await store.precedents.get(name) for name in await store.precedents.ids()]


async def _session(store: Store, name: str) -> object:
    """All but who writes it, which no copy keeps."""
    if (found := await store.sessions.read(name)) is None:
        return await store.sessions.deleted_at(name)
    facts = [
        getattr(found.session, x) for x in found.session.__struct_fields__ if x not in ("owner", "epoch")
    ]
    return facts, found.tokens, await store.sessions.provenance(name), await store.scopes.of([name])


async def _history(store: Store) -> list[str]:
    return [each.id for each in await store.sessions.history("ann")]


async def _scopes(store: Store) -> object:
    return (await store.scopes.read("ann", [NEST], [NEST])).scopes


_QUESTIONS: dict[str, Callable[[Store], Awaitable[object]]] = {
    **{name: lambda store, name=name: _session(store, name) for name in SESSIONS},
    "history": _history,
    "matters": lambda store: store.sessions.matters("ann"),
    "search": _finds,
    "hides": _scopes,
    "key": lambda store: store.accounts.authenticate("key"),
    "revoked key": lambda store: store.accounts.authenticate("gone"),
    "users": lambda store: store.accounts.users(),
    "roster": lambda store: store.rosters.current(),
    "tokenizer": lambda store: store.rosters.tokenizer("pieces"),
    "setting": lambda store: store.registry.get("setting"),
    "precedents": _precedents,
    "list of precedents": lambda store: store.precedents.search(),
    "files": lambda store: store.files.of_user("ann"),
    "input": lambda store: _all(store.files.pieces(FILE)),
    "batch": lambda store: store.batches.get(BATCH),
    "results": lambda store: _all(store.batches.results(BATCH)),
    "usage": lambda store: store.usage.report(DAY, DAY, "day", DAY),
}
REFUSED = "refused"


async def answers(store: Store) -> dict[str, object]:
    found: dict[str, object] = {}
    for name, ask in _QUESTIONS.items():
        try:
            found[name] = await ask(store)
        except StoreError:
            found[name] = REFUSED
    return found

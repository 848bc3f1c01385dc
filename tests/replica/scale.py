"""Compares a full replicated store with an empty one: `python -m tests.replica.scale --tokens 1000000000`.

A thousand sessions of real legal text, sized as in `peak`, are written through the store's own interface,
with a random one of two servers for each firm at each token. SQL then copies them under new ids and users.
Both stores run on two nodes, to spare a third of the disk.
"""

import asyncio
import math
import random
import shutil
import statistics
import tempfile
import time
from collections import defaultdict
from collections.abc import Awaitable, Callable
from pathlib import Path

import typer

from enbanc.domain.search import distinct_words
from enbanc.domain.session import Session
from enbanc.models.standins import held_out_documents, standin_tokenizer
from enbanc.store import Append, Store, open_store
from tests.replica.trio import Trio
from tests.store.samples import ROSTER, claim, create

SEEDS, USERS, FIRMS = 1000, 3000, 24
KEEP_FREE = 26 << 30
COLUMNS = "roster, matter, epoch, count, dropped, finish_reason, request"
COPY = f"""
    WITH copies AS (
        INSERT INTO sessions (number, id, user_id, created_at, {COLUMNS})
        SELECT number + $1, left(md5(id || $1), 24), 'user-' || (number + $1) % {USERS}, $2, {COLUMNS}
        FROM sessions WHERE number <= {SEEDS})
    INSERT INTO pages SELECT session + $1, start, stop, data FROM pages WHERE session <= {SEEDS}
"""
rng = random.Random(0)


def servers(tokens: int) -> bytes:
    return bytes(byte & 1 for byte in rng.randbytes(tokens * FIRMS))


async def seed(store: Store) -> tuple[int, list[str]]:
    """Returns the tokens written, and each session's words for searches."""
    tokenizer = standin_tokenizer()
    text = [token for document in held_out_documents() for token in tokenizer.encode(document)[1:]]
    outputs, words = {}, []
    await store.rosters.add(ROSTER)
    for number in range(SEEDS):
        asked = min(4000, math.ceil(rng.lognormvariate(math.log(300), 1)))
        written = min(2700, max(100, round(rng.lognormvariate(math.log(300), 0.8))))
        at = rng.randrange(len(text) - asked - written)
        prompt = text[at : at + asked]
        session = await create(
            store, user=f"user-{number}", prompt=prompt, prompt_text=tokenizer.decode(prompt)
        )
        outputs[session.id] = 0, text[at + asked : at + asked + written]
        words.append(distinct_words(tokenizer.decode(text[at : at + asked + written])))
    total = sum(len(output) for _, output in outputs.values())
    while outputs:
        batch = []
        for name, (start, output) in list(outputs.items()):
            tokens = output[start : start + rng.randint(1, 4)]
            outputs[name] = start + len(tokens), output
            end = None
            if start + len(tokens) == len(output):
                end = "length"
                del outputs[name]
            batch.append(Append(name, 0, start, tokens, servers(len(tokens)), finish_reason=end))
        assert not (await store.ledger.append(batch)).refused
    return total, words


async def index(store: Store, words: list[str]) -> None:
    """As a gateway would."""
    while unread := await store.search.unread(None, SEEDS):
        await store.search.add([(each, words[(each.number - 1) % SEEDS]) for each in unread])


async def fill(store: Store, folder: Path, tokens: int, keep_free: int = KEEP_FREE) -> None:
    (each, words), copies = await seed(store), 1
    await index(store, words)
    while copies * each < tokens and shutil.disk_usage(folder).free > keep_free:
        await store.database.write(COPY.replace("$1", "$1::bigint"), copies * SEEDS, time.time())
        await index(store, words)
        copies += 1
        if copies % 100 == 0:
            print(f"{copies * each:,} tokens", flush=True)
    await store.database.write("SELECT setval('sessions_number_seq', $1)", copies * SEEDS)
    [(size, pages)] = await store.database.read(
        "SELECT pg_database_size('enbanc'), pg_total_relation_size('pages')"
    )
    stored = copies * each
    print(f"{stored:,} tokens in {copies * SEEDS:,} sessions take {size / 1e9:.1f} GB")
    print(f"bytes a token: {size / stored:.1f} in all, {pages / stored:.1f} for tokens and provenance alone")


async def operations(store: Store, times: defaultdict[str, list[float]]) -> None:
    async def timed(name: str, call: Callable[[], Awaitable[object]]) -> object:
        started = time.perf_counter()
        result = await call()
        times[name].append(time.perf_counter() - started)
        return result

    sessions: list[Session] = []
    for _ in range(400):
        user = f"user-{rng.randrange(20)}"
        sessions.append(await timed("create", lambda user=user: create(store, user=user, prompt=[7] * 300)))
    for start in range(0, 90, 3):
        batch = [Append(session.id, 0, start, [7, 8, 9], servers(3)) for session in sessions]
        await timed("commit 400 sessions", lambda batch=batch: store.ledger.append(batch))
    leases = await store.ledger.leases()
    await timed("take over 400 sessions", lambda: claim(store, "next", leases))
    for session in sessions:
        await timed("end a session", lambda session=session: store.sessions.cancel(session.id))
    for _ in range(100):
        user = f"user-{rng.randrange(20)}"
        await timed("history, 20 sessions", lambda user=user: store.sessions.history(user, limit=20))
        number = rng.randint(1, (await store.database.read("SELECT max(number) FROM sessions"))[0][0])
        [(old,)] = await store.database.read(
            "SELECT id FROM sessions WHERE number >= $1 ORDER BY number LIMIT 1", number
        )
        await timed("resume any stored session", lambda old=old: store.sessions.read(old, 50))


async def compare(trios: dict[str, Trio], tokens: int) -> None:
    for trio in trios.values():
        standby = (await trio.healthy())[2]
        trio.kill(standby)
        trio.swap_disk(standby, "empty")
    full, empty = [await open_store(trio.address) for trio in trios.values()]
    await empty.rosters.add(ROSTER)
    await fill(full, trios["full"].root, tokens)
    times: dict[Store, defaultdict[str, list[float]]] = {empty: defaultdict(list), full: defaultdict(list)}
    await asyncio.sleep(60)
    for _ in range(7):
        for store in times:
            await operations(store, times[store])
    for name in times[empty]:
        before, after = (statistics.median(each[name]) * 1000 for each in times.values())
        print(f"{name}: median {before:.1f} ms empty, {after:.1f} ms full, ratio {after / before:.2f}")
    await asyncio.gather(full.close(), empty.close())


def main(tokens: int = 10_000_000, cache_mb: int = 64, folder: Path | None = None) -> None:
    with (
        tempfile.TemporaryDirectory(dir=folder) as scratch,
        Trio(Path(scratch, "full"), cache_mb=cache_mb, failover_after_s=15) as full,
        Trio(Path(scratch, "empty"), cache_mb=cache_mb, failover_after_s=15) as empty,
    ):
        asyncio.run(compare({"full": full, "empty": empty}, tokens))


if __name__ == "__main__":
    typer.run(main)

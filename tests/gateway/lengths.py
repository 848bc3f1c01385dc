"""Times the HTTP API on prompts of three lengths: `python -m tests.gateway.lengths [postgres] [mask]`.

The gateway and the store are real. A puppet plays the coordinator, so no time is the firms'.
"""

import asyncio
import contextlib
import json
import statistics
import sys
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator

from enbanc.models.standins import standin_tokenizer
from tests.gateway.conftest import rig_on
from tests.gateway.contracts import contract
from tests.gateway.rig import Client, Rig
from tests.store.server import Server

LENGTHS = 1000, 10_000, 128_000
CONTRACTS, LATER = 5, 3
POSTGRES, MASK = "postgres" in sys.argv, "mask" in sys.argv
Figures = defaultdict[str, list[float]]


async def timed(into: list[float], user: Client, method: str, path: str, **fields: object) -> str:
    body, began = json.dumps(fields).encode() if fields else None, time.perf_counter()
    async with user.request(method, path, data=body, timeout=None) as response:
        await response.read()
        into.append(1000 * (time.perf_counter() - began))
        assert response.ok, await response.text()
        return response.headers.get("Location", "")


async def stored(rig: Rig) -> int:
    """Bytes, once every session is in the search index."""
    while await rig.store.search.unread(None, 1):  # noqa: ASYNC110
        await asyncio.sleep(0.2)
    sql = """SELECT page_size * (page_count - freelist_count)
             FROM pragma_page_size, pragma_page_count, pragma_freelist_count"""
    if POSTGRES:
        await rig.store.database.read("VACUUM FULL")
        sql = "SELECT sum(pg_total_relation_size(relid)) FROM pg_stat_user_tables"
    return int((await rig.store.database.read(sql))[0][0])


async def measure(rig: Rig, length: int) -> Figures:
    figures, user, tokenizer = Figures(list), await rig.client("Ada"), standin_tokenizer()

    async def ask(name: str, text: str) -> str:
        body = {"prompt": f"{text}\n\nClause {time.time()}. The fee", "clause_start": len(text), "mask": MASK}
        path = await timed(
            figures[name], user, "POST", "/v1/sessions", **body, matter=text[-30:].split()[0], max_tokens=100
        )
        await rig.puppet.commit(path.rpartition("/")[2], list(range(500, 600)))
        rig.puppet.heard.clear()
        return path

    for seed in range(CONTRACTS):
        text = tokenizer.decode(tokenizer.encode(contract(length, seed))[: length - 40])
        path = await ask("Start, new text", text)
        for _ in range(LATER):
            path = await ask("Start, text sent before", text)
            for name, end in ("Read", ""), ("Read, no prompt", "?prompt=0"), ("Stream", "/stream"):
                await timed(figures[name], user, "GET", path + end)
            await timed(figures["Export to Word"], user, "GET", f"{path}/export.docx")
        half = len(text) // 2
        await ask("Start, edited text", f"{text[:half]} five other words go here {text[half:]}")
    before, rare = await stored(rig), "goose"
    for _ in range(5):
        for name, query in ("List 25", ""), ("Search, no match", rare), ("Search, 25 matches", "license"):
            await timed(figures[name], user, "GET", f"/v1/sessions?q={query}")
    paths = [await ask("Start, text sent before", text) for _ in range(40)]
    figures["kB that such a start stores"].append((await stored(rig) - before) / len(paths) / 1000)
    for path in paths[:5]:
        await timed(figures["Delete"], user, "DELETE", path)
    return figures


@contextlib.contextmanager
def address() -> Iterator[str]:
    with Server() if POSTGRES else tempfile.TemporaryDirectory() as made:
        yield made.address() if POSTGRES else f"{made}/store.db"


async def main(store: str) -> None:
    async with rig_on(store, standin_tokenizer()) as rig:
        rig.url = await rig.only_gateway(max_prompt_tokens=150_000)  # Placeholders add some.
        await rig.widen(160_000)
        columns = [await measure(rig, length) for length in LENGTHS]
    print("| Median ms |", *(f"{length:,} tokens |" for length in LENGTHS))
    for name in columns[0]:
        print(f"| {name} |", *(f"{statistics.median(each[name]):.1f} |" for each in columns))


if __name__ == "__main__":
    with address() as made:
        asyncio.run(main(made))

"""The people at the front end, who between them use the API in every way that matters."""

import argparse
import asyncio
import contextlib
import math
import random
import re
from collections.abc import AsyncIterator
from pathlib import Path

from tests.independent.bodies import (
    Visit,
    make_bulk,
    make_contracts,
    make_guided,
    make_requests,
    make_templates,
    make_visits,
)
from tests.independent.command import until
from tests.independent.record import Entry, now, write_lines
from tests.independent.recorder import Recorder

STALLED_S = 2


class Users:
    def __init__(self, client: Recorder, keys: list[str], bodies: list[Entry]) -> None:
        self.client, self.keys, self.bodies, self.rng = client, keys, bodies, client.rng
        self.closing = False

    async def lawyer(self, key: str, bodies: list[Entry]) -> None:
        client = self.client
        while not self.closing:
            body, chance = self.rng.choice(bodies), self.rng.random()
            if chance < 0.05:
                await client.complete(key, body)
            elif session := await client.start(key, body):
                cancel_at = self.rng.randrange(body["max_tokens"]) if chance < 0.12 else math.inf
                await client.follow(session, cancel_at=cancel_at)
                if chance > 0.97:
                    await client.about("read", session)
                    await client.about("delete", session, "DELETE")
                elif chance > 0.9:
                    count = len((await client.about("read", session)).get("body", {}).get("tokens", []))
                    await client.follow(session, after=self.rng.randint(0, count))
                continue
            await client.back_off()

    async def visitor(self, key: str, visits: list[Visit]) -> None:
        """Cancel each draft when it is long enough, and then try another seed or continue a part of it."""
        client = self.client
        while not self.closing:
            body, drafts = self.rng.choice(visits)
            for seed, tokens, keep in drafts:
                if self.closing or not (session := await client.start(key, body | {"seed": seed})):
                    await client.back_off()
                    break
                await client.follow(session, cancel_at=tokens)
                if keep is not None:
                    text = (await client.about("read", session))["body"].get("text", "")[:keep]
                    words = [*re.findall(r"[A-Za-z,.;]+", text), "and the other party shall"]
                    body = body | {"prompt": " ".join([body["prompt"], *words])}

    async def ask_once(self, key: str, body: Entry) -> str | None:
        if session := await self.client.start(key, body):
            await self.client.follow(session)
        return session

    async def negotiator(self, key: str, contracts: list[list[Entry]]) -> None:
        """Draft clause after clause, and delete some sessions, whose stored text the others share."""
        client = self.client
        while not self.closing:
            for body in self.rng.choice(contracts):
                if self.closing or not (session := await self.ask_once(key, body)):
                    await client.back_off()
                elif self.rng.random() < 0.25:
                    await client.about("read", session)
                    await client.about("delete", session, "DELETE")

    async def clerk(self, key: str, count: int) -> None:
        """Run one batch after another. The last line of each is bad."""
        client = self.client
        while not self.closing:
            lines = []
            for max_tokens in [40] * count + [-1]:
                label = next(client.labels)
                body = self.rng.choice(self.bodies) | {"model": "enbanc", "max_tokens": max_tokens}
                line = {"custom_id": label, "method": "POST", "url": "/v1/completions"}
                lines.append(line | {"body": body | {"matter": label}})
            file = (await client.insist("upload", "POST /v1/files", key, {"lines": lines}))["body"]["id"]
            order = {"input_file_id": file, "endpoint": "/v1/completions", "completion_window": "24h"}
            batch = (await client.insist("batch", "POST /v1/batches", key, order, label=file))["body"]
            while batch["status"] in ("in_progress", "finalizing"):
                await asyncio.sleep(1)
                batch = (await client.insist("batch", f"GET /v1/batches/{batch['id']}", key))["body"]
            for result in filter(None, (batch["output_file_id"], batch["error_file_id"])):
                await client.insist("results", f"GET /v1/files/{result}/content", key)
                await client.call("foreign", f"GET /v1/files/{result}/content", self.keys[0])

    async def heavy_user(self, key: str, bodies: list[Entry]) -> None:
        client = self.client
        while not self.closing:
            if session := await client.start(key, self.rng.choice(bodies), heavy=True):
                await client.follow(session)
            await client.call("search", "GET /v1/sessions?limit=200&q=licensee+warrants", key)
            await client.back_off()

    async def onlooker(self) -> None:
        """Read running sessions in a second tab, and try them with the admin's key and a colleague's."""
        client = self.client
        while not self.closing:
            await asyncio.sleep(0.1)
            if client.following:
                session = self.rng.choice(list(client.following))
                await client.about("read", session)
                await client.about("provenance", session, suffix="/provenance")
                colleague = self.rng.choice([key for key in self.keys if key != client.owners[session]])
                for key in (client.admin_key, colleague):
                    await client.call("foreign", f"GET /v1/sessions/{session}", key)

    async def worrier(self) -> None:
        """Keep reading every stalled session, since a lost token shows only until it is written again."""
        client, reading = self.client, set()

        async def read(session: str) -> None:
            await client.about("read", session)
            await asyncio.sleep(STALLED_S)
            reading.remove(session)

        async with asyncio.TaskGroup() as reads:
            while not self.closing:
                await asyncio.sleep(0.2)
                for session, event in client.following.items():
                    if session not in reading and now() - event["at"] > STALLED_S:
                        reading.add(session)
                        reads.create_task(read(session))

    async def operator(self) -> None:
        """Make keys and revoke every other one. The end of the run tries them all again."""
        client, keys = self.client, []
        while not self.closing:
            user = await client.add_user(next(client.labels))
            keys.append((user["key"], 401 if len(keys) % 2 else 200))
            await client.insist("key", "GET /v1/me", user["key"], expect=200)
            if keys[-1][1] == 401:
                await client.insist("revoke", f"POST /v1/admin/users/{user['id']}/revoke", client.admin_key)
                await client.insist("key", "GET /v1/me", user["key"], expect=401)
            await asyncio.sleep(0.5)
        for key, expect in keys:
            await client.insist("key", "GET /v1/me", key, expect=expect)

    async def read_back(self, key: str) -> None:
        """List a user's whole history, and read every session in it to its end."""
        client, before = self.client, ""
        while True:
            page = (await client.insist("list", f"GET /v1/sessions?limit=200{before}", key))["body"]
            for summary in page["data"]:
                client.owners.setdefault(summary["id"], key)
                if summary["finish_reason"] is None:
                    await client.follow(summary["id"])
                await client.about("read", summary["id"])
                await client.about("provenance", summary["id"], suffix="/provenance")
            if page["next"] is None:
                return
            before = f"&before={page['next']}"


@contextlib.asynccontextmanager
async def at_work(
    urls: list[str], admin_key: str, file: Path, load: argparse.Namespace
) -> AsyncIterator[Users]:
    """Keep the sessions running. Afterwards let them end, read everything back and save the record."""
    client, sessions = Recorder(urls, admin_key, random.Random(load.seed)), load.sessions
    client.note("admin", body={"key": admin_key})
    try:
        bodies = make_requests(client.rng, max(24, sessions // 4), load.tokens)
        templates = make_templates(client.rng, sessions // 2, load.tokens)
        visits, bulk = (
            make_visits(client.rng, templates, load.tokens, load.mask),
            make_bulk(client.rng, load.heavy),
        )
        for template in templates[::2]:
            form = {"title": template[:9], "text": template}
            await client.insist("publish", "POST /v1/admin/precedents", admin_key, form)
        keys = [(await client.add_user(f"Lawyer {n}"))["key"] for n in range(max(8, sessions // 4))]
        users = Users(client, keys, bodies)
        for lane in range(sessions):
            key = keys[lane % len(keys)]
            client.spawn(
                users.lawyer(key, bodies) if lane < max(12, sessions / 4) else users.visitor(key, visits)
            )
        heavy = (await client.add_user("Heavy"))["key"]
        for _ in bulk:
            client.spawn(users.heavy_user(heavy, bulk))
        contracts = make_contracts(client.rng, load.contracts, load.tokens)
        for lane in range(load.contracts):
            client.spawn(users.negotiator(keys[lane % len(keys)], contracts))
        guided = make_guided(client.rng, load.guided, load.tokens, load.mask)
        for lane in range(load.guided):
            client.spawn(users.lawyer(keys[-1 - lane % len(keys)], guided))
        clerk = (await client.add_user("Clerk"))["key"]
        if load.batch:
            client.spawn(users.clerk(clerk, load.batch))
        for person in (users.onlooker(), users.worrier(), users.operator()):
            client.spawn(person)
        yield users
        users.closing = True
        await until("the last sessions to end", lambda: all(task.done() for task in client.tasks))
        await asyncio.gather(*client.tasks)
        await asyncio.gather(*map(users.read_back, [*keys, heavy, clerk]))
        await client.insist("status", "GET /v1/admin/status", admin_key)
        await client.insist("rosters", "GET /v1/admin/rosters", admin_key)
    finally:
        for task in client.tasks:
            task.cancel()
        await client.http.close()
        write_lines(file, client.record)

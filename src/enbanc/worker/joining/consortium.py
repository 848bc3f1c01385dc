"""Asks the coordinators to describe the consortium, to test the path to each and compare tokenizers."""

import asyncio
import time
from typing import NamedTuple

import msgspec

from enbanc.config import WorkerConfig
from enbanc.domain.outline import Outline
from enbanc.models.check import Finding
from enbanc.wire import address, link
from enbanc.wire.channel import Channel, Guard
from enbanc.wire.dialling import connect
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.link import Describe, Description, Notice, ToWorker
from enbanc.wire.proxies import proxy_for
from enbanc.wire.versions import advice_to_firm
from enbanc.worker.joining.routes import Route, Routes

_DRAWS = 12
"""For each coordinator. A balancer that picks at random hides one from them once in 160,000 checks."""


class Survey(NamedTuple):
    findings: list[Finding]
    answered: bool
    tokenizer: Outline | None
    """The current roster's, if there is one."""


async def survey(config: WorkerConfig, credentials: Credentials) -> Survey:
    """Dials as the worker would, but takes no seat, so it can run beside it."""
    surveyor = _Surveyor(config, credentials)
    routes, discovers = surveyor.routes, config.discover
    listed = await asyncio.gather(*(surveyor.ask(Route(target)) for target in routes.listed))
    if discovers and not surveyor.descriptions:
        await asyncio.gather(*map(surveyor.seek, routes.known))
    named = [each.cell.running for each in surveyor.descriptions if each.cell and not each.cell.stale]
    routes.learn({name: where for each in named for name, where in each.items()})
    running = [name for name in routes.known if any(name in each for each in named)]
    if running:  # A listed address that fails may be a retired coordinator's.
        findings = [each._replace(passed=True, note=True) for each in listed if not each.passed]
        findings += await asyncio.gather(*(surveyor.seek(name, discovers) for name in sorted(running)))
    else:
        findings = listed
    tokenizers = [each.tokenizer for each in surveyor.descriptions if each.tokenizer]
    return Survey(findings, bool(surveyor.descriptions), next(iter(tokenizers), None))


class _Surveyor:
    def __init__(self, config: WorkerConfig, credentials: Credentials) -> None:
        self.routes = Routes(config.coordinators)
        self.routes.recall(credentials.folder)
        self.descriptions: list[Description] = []
        self._reached: dict[str, str] = {}
        self._proxy = config.proxy
        self._credentials = credentials

    async def ask(self, route: Route, turn: int = 0) -> Finding:
        began, question, label = (
            time.monotonic(),
            _Question(self._credentials),
            self.routes.label(route, turn),
        )
        reason = await connect(route.address, question, proxy=self._proxy, label=label, turn=turn)
        if question.answer is None:
            return Finding(route.address, False, advice_to_firm(question) or reason)
        self.descriptions.append(question.answer)
        proxy = proxy_for(address.split(route.address)[0], self._proxy)
        how = f"answers in {1000 * (time.monotonic() - began):.0f} ms{f', through {proxy}' if proxy else ''}"
        if told := question.answer.cell:
            self._reached.setdefault(told.speaker, f"{route.address} {how}")
        return Finding(route.address, True, f"{question.identity.name} {how}")

    async def seek(self, name: str, discovers: bool = True) -> Finding:
        reasons = [] if discovers else ["no listed address leads to it, and discovery is turned off"]
        for route in [route for tier in self.routes.to(name) for route in tier] * discovers:
            failures = 0
            for turn in range(_DRAWS * len(self.routes.known) if route.seeking else 1):
                if name in self._reached or failures == 3:
                    break
                found = await self.ask(route, turn)
                failures += not found.passed
                if not turn:
                    reasons.append(f"{route.address} leads to others" if found.passed else found.detail)
        return Finding(name, name in self._reached, self._reached.get(name) or "; ".join(reasons))


class _Question(Channel[ToWorker]):
    def __init__(self, credentials: Credentials) -> None:
        inbox: msgspec.msgpack.Decoder[ToWorker] = msgspec.msgpack.Decoder(ToWorker)
        guard = Guard(credentials, (Role.COORDINATOR,))
        super().__init__(inbox, guard, timeout_s=5, max_message=link.MAX_MESSAGE, max_queue=link.MAX_MESSAGE)
        self.answer: Description | None = None

    def on_open(self) -> None:
        self.send(Describe())

    def on_message(self, message: ToWorker) -> None:
        if isinstance(message, Description):
            self.answer = message
            self.close("answered")
        elif isinstance(message, Notice):
            self.close(f"{self.identity.name} refuses this firm: {message.reason}")

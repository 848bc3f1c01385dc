"""`enbanc coordinator`."""

import asyncio
from collections.abc import Callable
from pathlib import Path

import structlog
import typer

from enbanc import log
from enbanc.cli.node import configured, serve
from enbanc.config import ConfigError, CoordinatorConfig
from enbanc.coordinator.drafter_host.folder import DrafterFolder
from enbanc.coordinator.engine import Engine, warm
from enbanc.coordinator.node import Coordinator
from enbanc.drafter.pace import Pace
from enbanc.models.card import ModelError
from enbanc.store import StoreError, open_store
from enbanc.wire.identity.credentials import Credentials, Role

app = typer.Typer()


@app.command()
@configured(CoordinatorConfig)
def coordinator(config: CoordinatorConfig) -> None:
    """Draft, collect the firms' scores, blend and commit."""
    coordinate(config, Engine)


def coordinate(config: CoordinatorConfig, new_engine: Callable[..., Engine]) -> None:
    if config.second_drafter and not config.drafter:
        raise ConfigError("second_drafter: it checks the guesses of `drafter`, so set that too")
    credentials = Credentials(config.identity, Role.COORDINATOR)
    name = config.name or credentials.identity.name
    log.configure(name)
    structlog.get_logger().info("loading kernels; the first start on a machine compiles them")
    pace = Pace(config.drafter_pass_ms, config.drafter_position_us)
    drafters = _folder(name, "drafter", config.drafter, pace, apart=False)
    pace = Pace(config.second_drafter_pass_ms, config.second_drafter_position_us)
    second_drafters = _folder(name, "second_drafter", config.second_drafter, pace, apart=True)
    warm(second_drafter=second_drafters is not None)

    async def run(stop: asyncio.Event) -> None:
        try:
            store = await open_store(config.store, few=True)
        except StoreError as error:
            raise ConfigError(f"store: {error}") from None
        async with store:
            await Coordinator(name, config, credentials, store, drafters, second_drafters, new_engine).run(
                stop
            )

    serve(run, config.identity)


def _folder(node: str, setting: str, path: str | None, pace: Pace, apart: bool) -> DrafterFolder | None:
    try:
        return DrafterFolder(f"{node}/{setting}", Path(path), pace, apart) if path else None
    except ModelError as error:
        raise ConfigError(f"{setting}: {error}") from None

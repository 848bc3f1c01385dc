"""`enbanc hollow`."""

from functools import partial

import typer

from enbanc import config, log
from enbanc.cli import cluster_flags as flags
from enbanc.cli.coordinator import coordinate
from enbanc.cli.node import serve
from enbanc.cli.worker import build_worker, load_holdings
from enbanc.errors import ConfigError
from enbanc.lab.hollow.engine import HollowEngine
from enbanc.lab.hollow.hive import run_hive
from enbanc.lab.hollow.nodes import holds_invented_text
from enbanc.lab.manifest import settings_path
from enbanc.worker.node import Worker

app = typer.Typer(help="The nodes that `enbanc up` starts for its --hollow flags.", hidden=True)


@app.command()
def servers(names: list[str], directory: flags.Directory) -> None:
    """Run these servers of a local cluster in one process."""

    def build(name: str) -> Worker:
        read = partial(config.load, config.WorkerConfig, settings_path(directory, name))
        return build_worker(settings := read(), load_holdings(settings)[0], read)

    log.configure("hive")
    serve(partial(run_hive, [build(name) for name in names]))


@app.command()
def coordinator(name: str, speed: float, directory: flags.Directory) -> None:
    """Run a coordinator that invents so many tokens a second for each session."""
    if not holds_invented_text(directory):
        raise ConfigError(f"{directory} holds a real cluster, whose store must get no invented text")
    coordinate(
        config.load(config.CoordinatorConfig, settings_path(directory, name)), partial(HollowEngine, speed)
    )

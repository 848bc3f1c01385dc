"""`enbanc worker`."""

from pathlib import Path

import typer

from enbanc import log
from enbanc.cli.node import configured, serve
from enbanc.config import ConfigError, WorkerConfig
from enbanc.models.card import ModelError
from enbanc.models.firms import load_model
from enbanc.worker.node import Worker

app = typer.Typer()


@app.command()
@configured(WorkerConfig)
def worker(config: WorkerConfig) -> None:
    """Serve a firm's model to the consortium's coordinators."""
    log.configure(f"{config.firm}/{config.server}")
    try:
        models = [load_model(Path(folder)) for folder in config.models]
    except ModelError as error:
        raise ConfigError(f"models: {error}") from None
    serve(Worker(config, models).run)

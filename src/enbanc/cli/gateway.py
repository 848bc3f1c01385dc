"""`enbanc gateway`."""

import typer

from enbanc import log
from enbanc.cli.node import configured, serve
from enbanc.config import GatewayConfig
from enbanc.gateway.node import run

app = typer.Typer()


@app.command()
@configured(GatewayConfig)
def gateway(config: GatewayConfig) -> None:
    """Serve the HTTP API."""
    log.configure(config.name)
    serve(lambda stop: run(config, stop))

"""`enbanc gateway`."""

import typer

from enbanc import log
from enbanc.cli.node import configured, serve
from enbanc.config import ConfigError, GatewayConfig
from enbanc.gateway.node import run

app = typer.Typer()


@app.command()
@configured(GatewayConfig)
def gateway(config: GatewayConfig) -> None:
    """Serve the HTTP API."""
    if not config.identity:
        raise ConfigError("identity is missing; set it to the folder that `enbanc ca issue gateway` makes")
    log.configure(config.name)
    serve(lambda stop: run(config, stop), config.identity)

"""What the commands that talk to a gateway share: where it is, and how to reach it."""

from collections.abc import Callable
from pathlib import Path
from typing import Annotated

import msgspec
import typer
from typer import Option

from enbanc.client import Client, ClientError

_PANEL = "Connection"
Url = Annotated[
    str | None,
    Option(envvar="ENBANC_URL", help="The gateway, or several with commas between.", rich_help_panel=_PANEL),
]
Key = Annotated[
    str | None,
    Option(envvar="ENBANC_KEY", help="Prefer the variable: others can see a flag.", rich_help_panel=_PANEL),
]
CaFile = Annotated[
    Path | None,
    Option(envvar="ENBANC_CA_FILE", help="The gateway's authority, if private.", rich_help_panel=_PANEL),
]
Directory = Annotated[
    Path | None,
    Option("--dir", help="Use the cluster that `enbanc up` runs in this folder.", rich_help_panel=_PANEL),
]


class _Local(msgspec.Struct):
    url: str
    admin_key: str
    user_key: str


def connect(
    url: str | None,
    key: str | None,
    ca_file: Path | None,
    directory: Path | None,
    *,
    admin: bool = False,
    patience_s: float = 120,
    timeout_s: float = 45,
    abandoned: Callable[[], bool] = lambda: False,
) -> Client:
    """A client that says on stderr why it waits, once for each reason in a row, until `abandoned`."""
    if directory is not None:
        try:
            local = msgspec.json.decode((directory / "cluster.json").read_bytes(), type=_Local)
        except (OSError, msgspec.DecodeError):
            raise ClientError(f"{directory} has no cluster.json; is `enbanc up` running there?") from None
        url, key = local.url, local.admin_key if admin else local.user_key
    if not url or not key:
        raise ClientError("set ENBANC_URL and ENBANC_KEY, or name a local cluster with --dir")
    said = ""

    def on_retry(error: ClientError) -> None:
        nonlocal said
        if abandoned():
            raise error
        if said != (said := str(error)):
            note(f"{error}; trying again")

    urls = [part.strip() for part in url.split(",")]
    return Client(urls, key, ca_file=ca_file, patience_s=patience_s, timeout_s=timeout_s, on_retry=on_retry)


def note(message: str) -> None:
    typer.echo(f"[{message}]", err=True)

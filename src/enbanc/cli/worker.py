"""`enbanc worker`, and the commands with which a firm gets ready to run it."""

import asyncio
import contextlib
import itertools
import os
import sys
from collections.abc import Callable, Iterable, Sequence
from pathlib import Path
from typing import Annotated, NoReturn

import msgspec
import psutil
import typer
import uvloop

from enbanc import config, log
from enbanc.cli.node import reconfigurable, serve
from enbanc.config import WorkerConfig
from enbanc.errors import ConfigError
from enbanc.files import write_private
from enbanc.models.check import Finding, compare
from enbanc.models.check import check as check_model
from enbanc.wire import address
from enbanc.wire.identity.credentials import Credentials, Role
from enbanc.wire.proxies import usual_proxy
from enbanc.worker.holdings import Holdings
from enbanc.worker.joining.consortium import Survey, survey
from enbanc.worker.joining.join import enrol, read_kit
from enbanc.worker.node import Worker
from enbanc.worker.pool import Limits
from enbanc.worker.rehearsal import rehearsals
from enbanc.worker.signals import heed_signals
from enbanc.worker.status.local import ask_locally
from enbanc.worker.status.words import describe

app = typer.Typer()
_PATH = "The path to the coordinators"
_FORMER = "ENBANC_RESTARTED_AS"
"""A server that restarts by itself leaves its number there."""


@app.callback(invoke_without_command=True)
@reconfigurable(WorkerConfig)
def worker(read: Callable[[], WorkerConfig]) -> None:
    """Serve a firm's model to the consortium's coordinators."""
    settings, restart = read(), _restarter(sys.orig_argv[1:])
    holdings, _ = load_holdings(settings)  # It tries the others again, and logs why they fail.
    _serve(settings, holdings, read, restart)


@app.command()
def join(
    kit_file: Annotated[Path, typer.Argument(metavar="KIT", help="The file that the operator sent.")],
    model: Annotated[list[Path], typer.Option(help="The folder of a model to serve.")],
    folder: Annotated[Path, typer.Option("--dir", help="Where to keep the key and the settings.")],
    server: Annotated[int | None, typer.Option(help="A fixed number. Without one, it is given one.")] = None,
    max_entries: Annotated[int | None, typer.Option(help="The most tokens to disclose a position.")] = None,
    audits: Annotated[bool | None, typer.Option(help="Whether to answer audits.")] = None,
    proxy: Annotated[str | None, typer.Option(help="An HTTP proxy's URL, if not HTTPS_PROXY's.")] = None,
    start: Annotated[bool, typer.Option(help="Whether to begin serving at once.")] = True,
) -> None:
    """Make this firm's key, have it certified, write worker.toml, and serve."""
    kit, folder = read_kit(kit_file), folder.resolve()
    file = folder / "worker.toml"
    restart = _restarter(["-P", "-m", "enbanc", "worker", "--config", str(file)])
    paths = [str(path.resolve()) for path in model]
    chosen = {"firm": kit.firm, "identity": str(folder / "identity"), "models": paths}
    limits = {"server": server, "max_entries": max_entries, "audits": audits, "proxy": proxy}
    # What an earlier join or the firm has put in the file stays, its limits above all.
    earlier, record = (file, None) if file.exists() else (None, str(folder / "disclosed.jsonl"))
    listed = earlier and "coordinators" in config.read_toml(earlier)
    flags = {**chosen, **limits, "record": record, "coordinators": None if listed else kit.coordinators}
    settings = config.load(WorkerConfig, earlier, flags)
    coordinators = list(dict.fromkeys([*kit.coordinators, *settings.coordinators]))
    proxy = settings.proxy or usual_proxy(
        address.split(coordinators[0])[0]
    )  # A service would lack HTTPS_PROXY.
    settings = msgspec.structs.replace(settings, coordinators=coordinators, proxy=proxy)
    holdings, failures = load_holdings(settings)
    failures += [offer.unportable for offer in holdings.offers if offer.unportable and not earlier]
    if failures:
        raise ConfigError(f"models: {failures[0]}")
    uvloop.run(enrol(kit, folder / "identity", proxy))
    write_private(file, settings.toml().encode())
    models = [offer.model for offer in holdings.offers if not offer.successor]
    typer.echo(f"Joined as {kit.firm}, with model {', '.join(models)}.")
    found = _survey(settings)
    _report(_PATH, found.findings)
    if found.answered and [path for path in model if not _report(path, compare(path, found.tokenizer))]:
        raise ConfigError(
            "the firm has joined, but its model does not fit; run this again with one that does"
        )
    typer.echo(f"From now on, serve with: enbanc worker --config {file}")
    if start:
        _serve(settings, holdings, lambda: config.load(WorkerConfig, file), restart)


@app.command()
def check(
    folders: Annotated[list[Path] | None, typer.Argument(help="Model folders.")] = None,
    file: Annotated[
        Path | None, typer.Option("--config", help="Your worker.toml, to test the path to the consortium.")
    ] = None,
) -> None:
    """Show a model's loss, test that its scores do not depend on their batch, and test the network path."""
    if not (folders or file):
        raise ConfigError("give model folders, or --config to test the path to the coordinators, or both")
    found = _survey(config.load(WorkerConfig, file)) if file else None
    passed = _report(_PATH, found.findings) if found else True
    for folder in folders or ():
        compared = compare(folder, found.tokenizer) if found and found.answered else ()
        passed &= _report(folder, itertools.chain(check_model(folder, rehearsals), compared))
    raise typer.Exit(0 if passed else 1)


@app.command()
def status(
    file: Annotated[Path, typer.Option("--config", help="The worker.toml of a server on this machine.")],
    server: Annotated[int | None, typer.Option(help="Its number, if several run here.")] = None,
    as_json: Annotated[bool, typer.Option("--json", help="Print every figure as JSON.")] = False,
) -> None:
    """Show where a running server's time goes, and its room. Exit with 0 only if it can be stopped now."""
    snapshot = uvloop.run(ask_locally(config.load(WorkerConfig, file, {"server": server})))
    typer.echo(
        msgspec.json.format(msgspec.json.encode(snapshot)) if as_json else "\n".join(describe(snapshot))
    )
    raise typer.Exit(0 if snapshot.can_stop else 1)


def _survey(settings: WorkerConfig) -> Survey:
    return uvloop.run(survey(settings, Credentials(settings.identity, Role.FIRM)))


def _report(subject: Path | str, findings: Iterable[Finding]) -> bool:
    """Print them as they come, and return whether all passed."""
    typer.echo(str(subject))
    passed = True
    for finding in findings:
        verdict = "note" if finding.note else "ok" if finding.passed else "FAIL"
        typer.echo(f"  {verdict:4}  {': '.join(filter(None, (finding.name, finding.detail)))}")
        passed &= finding.passed
    return passed


def load_holdings(settings: WorkerConfig) -> tuple[Holdings, list[str]]:
    limits = Limits(settings.open_tokens, settings.cache_tokens, settings.cache_mib << 20)
    return Holdings.load(settings.models, limits)


def build_worker(settings: WorkerConfig, holdings: Holdings, read: Callable[[], WorkerConfig]) -> Worker:
    credentials = Credentials(settings.identity, Role.FIRM)
    if (certified := credentials.identity.name) != settings.firm:
        raise ConfigError(f'firm: the certificate in {settings.identity} is for "{certified}"; use that name')
    return Worker(settings, credentials, holdings, lambda: read().models)


def _serve(
    settings: WorkerConfig,
    holdings: Holdings,
    read: Callable[[], WorkerConfig],
    restart: Callable[[], object],
) -> None:
    log.configure(settings.firm if settings.server is None else f"{settings.firm}/{settings.server}")
    server = build_worker(settings, holdings, read)
    server.on_number = lambda number: log.rename(f"{settings.firm}/{number}")
    server.former = int(former) if (former := os.environ.pop(_FORMER, "")).isdecimal() else None

    async def run(stop: asyncio.Event) -> None:
        heed_signals(stop)
        if await server.run(stop):
            os.environ[_FORMER] = str(server.number)
            restart()

    serve(run, settings.identity)


def _restarter(arguments: Sequence[str]) -> Callable[[], NoReturn]:
    """Replaces this process with Python and these arguments, so it needs no service manager.

    Helpers that a back end starts from now on go too, since they may hold its memory or ports.
    """
    inherited = set(psutil.Process().children())

    def restart() -> NoReturn:
        helpers = []
        for child in set(psutil.Process().children()) - inherited:
            with contextlib.suppress(psutil.Error):
                helpers += [child, *child.children(recursive=True)]
        for helper in helpers:
            with contextlib.suppress(psutil.Error):
                helper.kill()
        psutil.wait_procs(helpers, timeout=5)
        os.execv(sys.executable, [sys.executable, *arguments])

    return restart

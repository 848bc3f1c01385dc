"""`enbanc rosters`. A roster never changes, so each edit makes a new one current."""

from pathlib import Path
from typing import Annotated

import typer
from typer import Argument, Option

from enbanc.cli.administration import as_admin, day, table
from enbanc.client import Client, ClientError
from enbanc.gateway.routes.rosters import NewRoster, NewTokenizer, RosterList, Seat, StoredTokenizer
from enbanc.models.card import load_tokenizer
from enbanc.store import RosterRecord

app = typer.Typer(help="Choose the firms, weights and models that new sessions get.", no_args_is_help=True)

_ROSTERS = "/v1/admin/rosters"


class _Edit:
    """The current roster's seats, to be changed and then adopted."""

    def __init__(self, client: Client) -> None:
        self._client = client
        listing = client.call("GET", _ROSTERS, RosterList)
        self.offers = listing.offers
        self.ever_seated = {(seat.firm, seat.model) for each in listing.data for seat in each.roster.members}
        self._current = next((record for record in listing.data if record.current), None)
        members = self._current.roster.members if self._current else ()
        self.seats = {member.firm: Seat(member.firm, member.weight, member.model) for member in members}

    def seat(self, firm: str) -> Seat:
        if firm not in self.seats:
            raise ClientError(f"{firm} is not in the current roster; `enbanc rosters show` lists its firms")
        return self.seats[firm]

    def adopt(self, tokenizer: str | None = None, *, shrink: bool = False) -> None:
        before = self._current.id if self._current else "none"
        record = self._client.call(
            "POST", _ROSTERS, RosterRecord, NewRoster(list(self.seats.values()), before, tokenizer, shrink)
        )
        if not record.current:
            raise ClientError(f"roster {record.id} was adopted, but another has replaced it since")
        typer.echo(f"New sessions get roster {record.id}. Running sessions keep theirs.")


@app.command("list")
@as_admin
def list_(client: Client) -> None:
    """Show every roster, and how many open sessions it still has."""
    table(
        ["Roster", "Firms", "Created", "Open sessions", "State"],
        (
            [
                each.id,
                str(len(each.roster.members)),
                day(each.created_at),
                str(each.open_sessions),
                _state(each),
            ]
            for each in client.call("GET", _ROSTERS, RosterList).data
        ),
    )


@app.command()
@as_admin
def show(
    client: Client, roster: Annotated[str | None, Argument(help="By default the current one.")] = None
) -> None:
    """Show a roster's seats beside the models that each firm's servers offer now."""
    listing = client.call("GET", _ROSTERS, RosterList)
    found = [record for record in listing.data if (record.id == roster if roster else record.current)]
    if roster and not found:
        raise ClientError(f"there is no roster {roster}; `enbanc rosters list` shows them")
    members = found[0].roster.members if found else ()
    total = sum(member.weight for member in members)
    seats = {each.firm: [f"{each.weight:g}", f"{each.weight / total:.1%}", each.model] for each in members}
    table(
        ["Firm", "Weight", "Share", "Model", "Offered now"],
        (
            [firm, *seats.get(firm, ["-"] * 3), " ".join(listing.offers.get(firm, ())) or "not connected"]
            for firm in {**seats, **listing.offers}
        ),
    )


@app.command()
@as_admin
def add(
    client: Client,
    firms: Annotated[list[str], Argument(help="Firms whose workers are connected.")],
    weight: Annotated[
        float | None, Option(help="Relative to the other firms'. By default a firm's last weight, or else 1.")
    ] = None,
    model: Annotated[str | None, Option(help="The fingerprint, if the firm offers several.")] = None,
) -> None:
    """Seat firms. With no roster yet, this makes the first."""
    edit = _Edit(client)
    for firm in firms:
        if firm in edit.seats:
            raise ClientError(f"{firm} has a seat already; use `weigh` or `roll-out` to change it")
        edit.seats[firm] = Seat(firm, weight, model)
    edit.adopt()


@app.command()
@as_admin
def remove(client: Client, firms: list[str]) -> None:
    """Unseat firms. Running sessions still need them, unless you also retire their roster."""
    edit = _Edit(client)
    for firm in firms:
        del edit.seats[edit.seat(firm).firm]
    edit.adopt()


@app.command()
@as_admin
def weigh(client: Client, weights: Annotated[list[str], Argument(metavar="FIRM=WEIGHT...")]) -> None:
    """Change firms' weights."""
    edit = _Edit(client)
    for pair in weights:
        firm, _, weight = pair.rpartition("=")
        try:
            number = float(weight)
        except ValueError:
            number = 0
        if not (firm and 0 < number < float("inf")):
            raise ClientError(f'"{pair}" is not FIRM=WEIGHT with a weight above 0, like firm-07=1.5')
        edit.seat(firm).weight = number
    edit.adopt()


@app.command()
@as_admin
def roll_out(
    client: Client,
    firm: str,
    model: Annotated[
        str | None, Argument(help="By default the one model that the firm offers and no roster has had.")
    ] = None,
    shrink: Annotated[bool, Option("--shrink", help="Go ahead though fewer of its servers hold it.")] = False,
) -> None:
    """Give new sessions a firm's new model. The firm serves both until the old roster has drained."""
    edit = _Edit(client)
    seat = edit.seat(firm)
    offered = [each for each in edit.offers.get(firm, ()) if each != seat.model]
    others = [model] if model else [each for each in offered if (firm, each) not in edit.ever_seated]
    if offered and not others:
        raise ClientError(
            f"{firm} has model {seat.model} already, and offers no new one; "
            f"to go back to an earlier model, name it: {', '.join(offered)}"
        )
    if not others:
        raise ClientError(f"{firm} offers no other model; it must add the new folder to its worker's models")
    if len(others) > 1:
        raise ClientError(f"{firm} offers several other models; name one of {', '.join(others)}")
    seat.model = others[0]
    edit.adopt(shrink=shrink)
    typer.echo(f"{firm} has model {seat.model} in it.")


@app.command()
@as_admin
def retire(client: Client, roster: str) -> None:
    """End an earlier roster's open sessions with `roster_retired`. Their committed text stays."""
    if not roster.isalnum() or not roster.isascii():
        raise ClientError(f"there is no roster {roster}; `enbanc rosters list` shows them")
    typer.echo(f"Retired roster {client.call('POST', f'{_ROSTERS}/{roster}/retire', RosterRecord).id}.")


@app.command()
@as_admin
def tokenizer(
    client: Client,
    source: Annotated[Path, Argument(help="A model's folder, or its `tokenizer` file.")],
    adopt: Annotated[
        bool, Option("--adopt", help="Give new sessions its BOS, EOS and chat template.")
    ] = False,
) -> None:
    """Store the tokenizer that the firms' models share. A new installation needs this once."""
    content = load_tokenizer(source).to_bytes() if source.is_dir() else source.read_bytes()
    stored = client.call("POST", "/v1/admin/tokenizers", StoredTokenizer, NewTokenizer(content))
    typer.echo(f"Stored tokenizer {stored.fingerprint}, of {stored.size:,} tokens.")
    if adopt:
        edit = _Edit(client)
        if not edit.seats:
            raise ClientError("there is no roster yet; `enbanc rosters add` makes the first")
        edit.adopt(stored.fingerprint)


def _state(record: RosterRecord) -> str:
    if record.retired_at is not None:
        return f"retired {day(record.retired_at)}"
    if record.current:
        return "current"
    return "draining" if record.open_sessions else "drained"

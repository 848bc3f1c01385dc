"""`enbanc reference`: the text that each request must give, computed on this machine alone."""

import functools
import json
from pathlib import Path
from typing import Annotated

import msgspec
import typer

from enbanc import reference
from enbanc.domain.request import parse_request, resolve
from enbanc.domain.roster import Roster
from enbanc.domain.tokenizer import Tokenizer
from enbanc.errors import ConfigError
from enbanc.models.bans import with_bans
from enbanc.models.base import Model
from enbanc.models.card import roster_tokenizer
from enbanc.models.firms import load_model

app = typer.Typer()


@app.command()
def main(
    folder: Annotated[Path, typer.Option("--dir", help="The folder of `enbanc up`.", exists=True)],
    requests: Annotated[typer.FileBinaryRead, typer.Option(help="One request body a line; - is stdin.")],
) -> None:
    """Print the tokens and text of each request, with no drafter, network or store."""
    load = functools.cache(load_model)

    @functools.cache
    def panel(name: str) -> tuple[Roster, list[Model], Tokenizer]:
        paths = {path.stem: path for path in folder.glob("rosters/*.json")}
        if name not in paths:
            raise ValueError(f"{folder / 'rosters'} holds no roster named {name!r}")
        roster = msgspec.json.decode(paths[name].read_bytes(), type=Roster)
        homes = []
        for member in roster.members:
            held = sorted((folder / "firms" / member.firm).glob("model*/"))
            home = next((path for path in held if load(path).fingerprint == member.model), None)
            if home is None:
                raise ValueError(f"{folder / 'firms' / member.firm} holds no model {member.model}")
            homes.append(home)
        models = [with_bans(load(home), roster.vocabulary.banned) for home in homes]
        return roster, models, roster_tokenizer(roster.vocabulary.tokenizer, folder / "rosters", homes)

    for number, line in enumerate(requests.read().removeprefix(b"\xef\xbb\xbf").splitlines(), 1):
        if not line.strip():
            continue
        try:
            request = parse_request(line)
            if request.seed is None and request.temperature != 0:
                raise ValueError("seed is required: use the one that the session reports")
            roster, models, tokenizer = panel(request.roster or "current")
            prompt, settings = resolve(request, roster, tokenizer.encode, chat=tokenizer.encode_messages)
        except ValueError as error:
            raise ConfigError(f"{requests.name}, line {number}: {error}") from None
        result = reference.generate(models, roster, tokenizer, prompt, settings)
        print(json.dumps({"tokens": result.tokens, "text": result.text}), flush=True)

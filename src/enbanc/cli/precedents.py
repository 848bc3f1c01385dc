"""`enbanc precedents`."""

from pathlib import Path
from typing import Annotated
from urllib.parse import quote

import typer
from typer import Argument, Option

from enbanc.cli.administration import as_admin, day, table
from enbanc.cli.remote import note
from enbanc.client import Client, ClientError
from enbanc.documents import files_under, is_document, read_document
from enbanc.gateway.routes.precedents import NewPrecedent, PrecedentList
from enbanc.gateway.routes.views import Deleted
from enbanc.store.tables.precedents import Precedent

app = typer.Typer(help="Publish the standard texts that the firms keep read.", no_args_is_help=True)


@app.command()
@as_admin
def publish(
    client: Client,
    paths: Annotated[
        list[Path], Argument(exists=True, help=".txt, .md and .docx files, or folders of them.")
    ],
    title: Annotated[str | None, Option(help="For a single file.", show_default="its name")] = None,
) -> None:
    """Show documents to every user and firm. One that is published already stays as it is."""
    texts = {}
    for file in [file for path in paths for file in (files_under(path) if path.is_dir() else [path])]:
        text, remarks = read_document(file) if is_document(file) else ("", [])
        for remark in remarks:
            note(f"{file}: {remark}")
        if text:
            texts[file] = text
        else:
            note(f"skipped {file}: it is empty, or is not .txt, .md or .docx")
    if not texts:
        raise ClientError("there is no .txt, .md or .docx file with text in it")
    if title is not None and len(texts) > 1:
        raise ClientError(f"--title names one document, but there are {len(texts):,}")
    for file, text in texts.items():
        new = NewPrecedent(title or file.stem, text)
        try:
            precedent = client.call("POST", "/v1/admin/precedents", Precedent, new)
        except ClientError as error:
            raise ClientError(f"{file}: {error}") from None
        typer.echo(f"Published {precedent.id}: {precedent.title}")


@app.command("list")
@as_admin
def list_precedents(
    client: Client, words: Annotated[str, Argument(help="Only those that have all these words.")] = ""
) -> None:
    """List the published precedents."""
    listed = client.call("GET", f"/v1/precedents?q={quote(words)}", PrecedentList).data
    rows = ((each.id, day(each.created_at), f"{each.characters:,}", each.title) for each in listed)
    table(("ID", "PUBLISHED", "CHARACTERS", "TITLE"), rows)


@app.command()
@as_admin
def withdraw(client: Client, precedents: Annotated[list[str], Argument(help="Precedent ids.")]) -> None:
    """Take precedents off the list and out of the firms' caches. Sessions that used them are unchanged."""
    published = {each.id: each.title for each in client.call("GET", "/v1/precedents", PrecedentList).data}
    if unknown := [precedent for precedent in precedents if precedent not in published]:
        raise ClientError(f"no published precedent has the id {unknown[0]}; nothing was withdrawn")
    for precedent in precedents:
        client.call("DELETE", f"/v1/admin/precedents/{precedent}", Deleted)
        typer.echo(f"Withdrew {precedent}: {published[precedent]}")

"""The routes that the drafting page needs beyond the native ones."""

import asyncio

from aiohttp import web

from enbanc.domain.session import Detail, Session
from enbanc.gateway.context import GATEWAY, ID, caller, whole_number
from enbanc.gateway.http.replies import reply
from enbanc.gateway.page import word
from enbanc.gateway.page.passages import Passages, passages
from enbanc.gateway.page.redline import Redline, redline
from enbanc.store import User

routes = web.RouteTableDef()

_SESSION = f"/v1/sessions/{ID}"


@routes.get(f"{_SESSION}/passages")
async def show_passages(request: web.Request) -> web.Response:
    _, record, _ = await _read(request, await caller(request))
    return reply(record)


@routes.get(f"{_SESSION}/redline")
async def show_redline(request: web.Request) -> web.Response:
    session, record, whole = await _read(request, await caller(request))
    changes = await asyncio.to_thread(redline, session, record.text, whole=whole)
    if session.masking:
        changes.unknown_placeholders = session.masking.unknown_placeholders(changes.accepted())
    return reply(changes)


@routes.get(f"{_SESSION}/export.docx")
async def export(request: web.Request) -> web.Response:
    user = await caller(request)
    session, record, whole = await _read(request, user)
    changes: Redline | None = None
    if whole_number("tracked", request.query.get("tracked", "0"), 0, 1) or not whole:
        changes = await asyncio.to_thread(redline, session, record.text, whole=whole)
    digits = session.id.rpartition("_")[2]
    name = f"clause-{digits[:8]}{digits[24:]}.docx"  # The ids of a batch's lines differ only after 24.
    return web.Response(
        body=await asyncio.to_thread(word.document, session, user.name, record, changes),
        content_type=word.CONTENT_TYPE,
        headers={"Content-Disposition": f'attachment; filename="{name}"'},
    )


async def _read(request: web.Request, user: User) -> tuple[Session, Passages, bool]:
    """The last says whether the models ended the text, and no limit, stop string or user did."""
    gateway = request.app[GATEWAY]
    transcript = await gateway.sessions.read(user, request.match_info["id"], Detail.TEXT)
    session = transcript.session
    spans = await gateway.store.sessions.provenance(session.id)
    entry = await gateway.catalog.get(session.roster)
    whole = session.finish_reason == "stop" and transcript.tokens[-1] in entry.roster.vocabulary.ends
    if (
        not (text := await gateway.sessions.text(transcript))
        and (await gateway.sessions.thought(transcript)).tokens
    ):
        whole = False  # They ended a thought, and never began the clause.
    return session, passages(entry, transcript, text, spans), whole

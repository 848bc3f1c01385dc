"""The drafting page and the status page, with the routes that only they need."""

from aiohttp import web

from enbanc.gateway.page import assets, drafts, status


def mount(app: web.Application) -> None:
    for module in (assets, drafts, status):
        app.add_routes(module.routes)
    app.cleanup_ctx.append(status.recording)

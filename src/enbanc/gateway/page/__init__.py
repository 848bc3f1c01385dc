"""The drafting page and the status page, with the routes that only they need."""

from aiohttp import web

from enbanc.gateway.page import assets, drafts, uploads


def mount(app: web.Application) -> None:
    for module in (assets, drafts):
        app.add_routes(module.routes)
    uploads.mount(app)

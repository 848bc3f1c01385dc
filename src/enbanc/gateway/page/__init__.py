"""The drafting page and the status page, with the routes that only they need."""

from aiohttp import web

from enbanc.gateway.page import assets


def mount(app: web.Application) -> None:
    app.add_routes(assets.routes)

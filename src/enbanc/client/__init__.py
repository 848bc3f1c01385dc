"""A small client of the native API. It retries and resumes by itself, and loads no numeric library."""

from enbanc.client.api import Client
from enbanc.client.errors import ApiError, ClientError, Unreachable
from enbanc.client.shapes import Options, Session, Span, Summary, Worker
from enbanc.domain.events import Commit, Done, Event, Paused, Queued, Reading, Resumed
from enbanc.domain.search import Match
from enbanc.domain.turn import Turn

__all__ = [
    "ApiError",
    "Client",
    "ClientError",
    "Commit",
    "Done",
    "Event",
    "Match",
    "Options",
    "Paused",
    "Queued",
    "Reading",
    "Resumed",
    "Session",
    "Span",
    "Summary",
    "Turn",
    "Unreachable",
    "Worker",
]

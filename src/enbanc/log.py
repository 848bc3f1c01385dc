"""One line an event on stderr. Prompts, output text and keys are never passed to it."""

import contextlib
import logging
import os
import sys

import structlog


class _Stderr:
    """A log that cannot be written, as on a full disk, must not stop the node."""

    def write(self, line: str) -> None:
        with contextlib.suppress(OSError):
            os.write(2, f"{line}\n".encode(errors="backslashreplace"))

    debug = info = warning = error = critical = write


_node = {"node": ""}


def rename(node: str) -> None:
    _node["node"] = node


def configure(node: str) -> None:
    """Send this process's events to stderr: readable on a terminal, logfmt elsewhere."""
    rename(node)
    render: list[structlog.typing.Processor]
    if sys.stderr.isatty():
        # Rich tracebacks would print local variables, and with them prompts.
        render = [structlog.dev.ConsoleRenderer(exception_formatter=structlog.dev.plain_traceback)]
    else:
        first = ["timestamp", "level", "node", "event"]
        render = [structlog.processors.format_exc_info, structlog.processors.LogfmtRenderer(key_order=first)]
    structlog.configure(
        processors=[
            structlog.contextvars.merge_contextvars,  # A thread may be a node of its own.
            lambda _logger, _level, event: _node | dict(event),
            structlog.processors.add_log_level,
            structlog.processors.TimeStamper(fmt="iso"),
            *render,
        ],
        wrapper_class=structlog.make_filtering_bound_logger(logging.INFO),
        logger_factory=lambda *_: _Stderr(),
    )

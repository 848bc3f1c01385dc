"""Why an archive falls behind, for the log and the status."""

import contextlib
from collections.abc import Iterator

import structlog

log = structlog.get_logger()


class Hindrance(Exception):
    """Its message names no address and no file, so the status can show it."""


class NoRoom(Hindrance):
    pass


class Failures:
    def __init__(self) -> None:
        self._causes: dict[str, list[str]] = {}
        """For each kind of work, why it has failed since it last succeeded."""

    def __contains__(self, work: str) -> bool:
        return work in self._causes

    @property
    def lasting(self) -> str:
        """One failure is none, since an election interrupts whatever runs."""
        return next((causes[-1] for causes in self._causes.values() if len(causes) > 1), "")

    @contextlib.contextmanager
    def attempt(self, work: str) -> Iterator[None]:
        """Turns a failure into a line of the log and of the status."""
        try:
            yield
        except Exception as error:  # Whatever it is, the node must go on.
            cause = str(error) if isinstance(error, Hindrance) else f"{work} fails, and its log says why"
            earlier = self._causes.get(work, [])
            if earlier != [cause, cause]:
                log.warning("the archive is failing", work=work, reason=str(error) or repr(error))
            self._causes[work] = [*earlier[-1:], cause]
        else:
            self.forgive(work)

    def forgive(self, *works: str) -> None:
        for work in works:
            self._causes.pop(work, None)

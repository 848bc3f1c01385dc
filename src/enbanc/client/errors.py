"""What the client raises."""

from enbanc.errors import Explained


class ClientError(Explained):
    """The base of every error here. It is raised itself for faults that no retry can cure."""

    idempotency_key: str | None = None
    """Set if `start` may have made a session after all. Starting again with this key settles it."""

    follows_lost_answer = False

    @property
    def outcome_unknown(self) -> bool:
        """Whether the request may have taken effect."""
        return self.follows_lost_answer


class Unreachable(ClientError):
    """No gateway answered for as long as the client's patience lasted."""

    @property
    def outcome_unknown(self) -> bool:
        return True


class ApiError(ClientError):
    """The gateway refused the request. `param` names the field at fault, if one is."""

    def __init__(
        self, status: int, message: str, code: str = "", param: str | None = None, retry_after_s: float = 0
    ) -> None:
        super().__init__(message)
        self.status = status
        self.code = code
        self.param = param
        self.retry_after_s = retry_after_s

    @property
    def outcome_unknown(self) -> bool:
        return self.follows_lost_answer or self.status in (500, 502, 504)

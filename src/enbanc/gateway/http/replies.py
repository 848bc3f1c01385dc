"""JSON replies, and the one shape that every refusal takes."""

import msgspec
from aiohttp import web

_TYPES = {
    401: "authentication_error",
    403: "permission_error",
    404: "not_found_error",
    429: "rate_limit_error",
    500: "server_error",
    503: "service_unavailable_error",
    504: "server_error",
}


class Problem(msgspec.Struct):
    message: str
    type: str
    code: str
    param: str | None


class ErrorBody(msgspec.Struct):
    error: Problem


class ApiError(Exception):
    """Raise it anywhere below a handler to refuse the request."""

    def __init__(
        self, status: int, code: str, message: str, param: str | None = None, *, retry_after: int = 0
    ) -> None:
        super().__init__(message)
        self.status = status
        self.body = ErrorBody(Problem(message, _TYPES.get(status, "invalid_request_error"), code, param))
        self._retry_after = retry_after

    def response(self) -> web.Response:
        response = reply(self.body, self.status)
        if self._retry_after:
            response.headers["Retry-After"] = str(self._retry_after)
        if self.status == 401:
            response.headers["WWW-Authenticate"] = "Bearer"
        return response


def reply(body: object, status: int = 200) -> web.Response:
    return web.Response(body=msgspec.json.encode(body), status=status, content_type="application/json")


def no_such_session() -> ApiError:
    """The same answer whether the session is missing or is someone else's."""
    return ApiError(404, "session_not_found", "there is no such session", "id")


def invalid_key() -> ApiError:
    return ApiError(401, "invalid_api_key", "this key is unknown or revoked")


def draining() -> ApiError:
    return ApiError(503, "draining", "this gateway is shutting down; send the request again", retry_after=1)


def store_damaged() -> ApiError:
    """It names nothing, since what is lost may be someone else's."""
    message = "the store has lost something that this answer needs; the operator must repair it"
    return ApiError(503, "store_damaged", message, retry_after=60)


class StoreAway(ApiError):
    """A request gave up on the store. One that may have changed something is told `outcome_unknown`."""

    def __init__(self) -> None:
        super().__init__(503, "store_unavailable", "the store is unavailable", retry_after=5)


def outcome_unknown() -> ApiError:
    message = (
        "the store or the gateway failed this request halfway, so it may or may not take effect; "
        "send it again, with the same Idempotency-Key if it had one"
    )
    return ApiError(504, "outcome_unknown", message, retry_after=1)

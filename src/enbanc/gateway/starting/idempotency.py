"""Whether a request that repeats an `Idempotency-Key` is the one that first used it."""

import hashlib
import itertools
from collections.abc import Iterator

import msgspec

from enbanc.domain.masks import AskedTerms, Terms
from enbanc.domain.request import SessionRequest
from enbanc.domain.session import NewSession
from enbanc.domain.settings import Settings
from enbanc.domain.turn import today
from enbanc.gateway.http.replies import ApiError

_BLANK = msgspec.structs.asdict(SessionRequest())


def digest(request: SessionRequest) -> bytes:
    """Blind to the order of fields and to those at their defaults, so a later version gives the same."""
    asked = msgspec.structs.asdict(_unchecked(request))
    given = {name: value for name, value in asked.items() if value != _BLANK[name]}
    if isinstance(mask := request.mask, Terms):
        given["mask"] = Terms(mask.hide, mask.release)
    try:
        content = msgspec.msgpack.encode(given, order="sorted")
    except OverflowError:  # The number is refused by name later.
        content = msgspec.json.encode(given, order="sorted")
    return hashlib.sha256(content).digest()[:16]


def _unchecked(request: SessionRequest) -> SessionRequest:
    """Without `preview` and `mask.seen`, which say what its user knew and ask for nothing."""
    mask = (
        AskedTerms(request.mask.hide, request.mask.release)
        if isinstance(request.mask, Terms)
        else request.mask
    )
    return msgspec.structs.replace(request, preview=None, mask=mask)


def require_same(request: SessionRequest, earlier: NewSession) -> None:
    request, recorded = _unchecked(request), earlier.request_digest
    if not (recorded in map(digest, _wordings(request, earlier)) if recorded else _fits(request, earlier)):
        message = "this Idempotency-Key was used with another body; a new request needs a new key"
        raise ApiError(422, "idempotency_key_reused", message, "Idempotency-Key")


def _wordings(request: SessionRequest, earlier: NewSession) -> Iterator[SessionRequest]:
    """The request with each default left out or spelt out, since stored digests tell those apart."""
    defaults, used = Settings(seed=0), earlier.settings
    masked = earlier.masking is not None
    unmasked: list[object] = [None] if request.mask is None and request.parent else [None, False]
    alike: dict[str, list[object]] = {
        "max_tokens": [None, defaults.max_tokens],
        "k": [None, defaults.k],
        "service_tier": ["auto", "default"],
        "roster": [None, earlier.roster],
        "stop": [used.stop, *used.stop[: len(used.stop) == 1]],
        # A session can be masked unasked, by its parent. But to drop `mask` may ask for another thing.
        "mask": [True, AskedTerms(), *[None] * bool(request.mask)] if masked else unmasked,
        "date": [used.date, None] if request.date or used.date == today() else [],
    }
    alike = {
        name: list(dict.fromkeys(values))
        for name, values in alike.items()
        if getattr(request, name) in values
    }
    for values in itertools.product(*alike.values()):
        yield msgspec.structs.replace(request, **dict(zip(alike, values, strict=True)))


def _fits(request: SessionRequest, earlier: NewSession) -> bool:
    """A session stored by version 0.1 has no digest, so the request is compared with what it became."""
    became = msgspec.structs.asdict(earlier) | msgspec.structs.asdict(earlier.settings)
    asked = msgspec.structs.asdict(request) | {"matter": request.matter.strip()}
    asked["bulk"] = asked.pop("service_tier") == "flex"
    if isinstance(request.stop, str):
        asked["stop"] = (request.stop,)
    prompt = asked.pop("prompt")
    return prompt in (earlier.prompt_text, earlier.prompt, earlier.prompt[1:]) and all(
        value is None or value == became.get(name, _BLANK.get(name)) for name, value in asked.items()
    )

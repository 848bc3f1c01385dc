"""What a local cluster pretends about its firms: weights, links, compute time and stalls."""

import itertools
import json
import math
from collections.abc import Callable
from pathlib import Path
from typing import Annotated, Any, TypeVar

import msgspec
from msgspec.structs import replace

from enbanc.config import DEFAULT_CACHE_TOKENS
from enbanc.domain.roster import MAX_FIRMS
from enbanc.errors import Explained

_Content = TypeVar("_Content")
_Positive = Annotated[float, msgspec.Meta(gt=0, le=1e12)]
_Amount = Annotated[float, msgspec.Meta(ge=0, le=1e12)]
_STATE_KIB, _LAN_GBIT_S = 128, 25
"""Of a model of 8 billion parameters in 16 bits, and of a rack."""


class ConditionsError(Explained, ValueError):
    """A conditions or hosts file that cannot be used."""


class Firm(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """One firm. The defaults inject nothing."""

    weight: _Positive = 1
    rtt_ms: _Amount = 0
    link_mbit_s: _Positive | None = None
    pass_ms: _Amount = 0
    position_us: _Amount = 0
    stall_rate: Annotated[float, msgspec.Meta(ge=0, le=1)] = 0
    stall_ms: tuple[_Amount, _Amount] = (0, 0)
    stalls_per_s: _Amount = 0
    servers: Annotated[int, msgspec.Meta(ge=1, le=256)] | None = None
    """How many it runs, whatever `--servers-per-firm` says."""
    state_kib: _Amount | None = None
    """The size of one token's model state."""
    lan_gbit_s: _Amount | None = None
    """The rate of each server's port on the firm's own network. At 0 they cannot reach each other."""
    context_ns: _Amount = 0
    """A pass's time for each token that the sessions which it serves already hold."""
    pair_ns: _Amount = 0
    """For each token that it reads or scores, times the tokens before that one."""
    restore_us: _Amount = 0
    """For each token that it brings back from the prefix cache, or from being parked."""
    open_tokens: Annotated[int, msgspec.Meta(ge=1, le=10**9)] | None = None
    """The most tokens that a server holds ready to score. The rest count against `cache_tokens`."""

    def __post_init__(self) -> None:
        if self.stall_ms[0] > self.stall_ms[1]:
            raise ValueError("stall_ms is [shortest, longest]")

    @property
    def state_us(self) -> float:
        """For how long one token's state occupies a port. Where reading takes time, state is never free."""
        kib = _STATE_KIB * bool(self.position_us) if self.state_kib is None else self.state_kib
        gbit_s = _LAN_GBIT_S if self.lan_gbit_s is None else self.lan_gbit_s
        return kib * 1024 * 8 / (gbit_s * 1e3) if gbit_s else math.inf


class Drafter(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    """Each coordinator's drafter. It runs one pass at a time under a server's rule, and never stalls."""

    model: Annotated[str, msgspec.Meta(min_length=1)] | None = None
    """The default of `--drafter`, or of `--second-drafter`."""
    pass_ms: _Amount = 0
    position_us: _Amount = 0


class Conditions(msgspec.Struct, frozen=True, omit_defaults=True, forbid_unknown_fields=True):
    firms: Annotated[tuple[Firm, ...], msgspec.Meta(min_length=1, max_length=MAX_FIRMS)]
    ingress_mbit_s: _Positive | None = None
    cache_tokens: Annotated[int, msgspec.Meta(ge=0, le=10**9)] = DEFAULT_CACHE_TOKENS
    """The most tokens that one server may keep for ended sessions and published precedents."""
    drafter: Drafter = Drafter()
    second_drafter: Drafter = Drafter()
    faults: Any = None
    """A fault schedule may travel in the same file. It is not a condition."""

    def servers(self, usual: int) -> list[int]:
        """How many each firm runs."""
        return [firm.servers or usual for firm in self.firms]


def firm_name(index: int) -> str:
    return f"firm-{index:02d}"


def plain(firms: int = 24) -> Conditions:
    """Equal firms with nothing injected."""
    return Conditions((Firm(),) * firms)


def reference(firms: int = 24) -> Conditions:
    """The conditions of the headline figure: round trips spread evenly from 10 to 40 ms."""
    firm = Firm(link_mbit_s=100, pass_ms=20, position_us=10, stall_rate=0.01, stall_ms=(200, 800))
    trips = (round(10 + 30 * index / max(firms - 1, 1), 1) for index in range(firms))
    return Conditions(tuple(replace(firm, rtt_ms=trip) for trip in trips), ingress_mbit_s=1000)


def _varied(change: Callable[[int, Firm], Firm], **others: Any) -> Callable[[], Conditions]:
    def build() -> Conditions:
        base = reference()
        return replace(base, firms=tuple(itertools.starmap(change, enumerate(base.firms))), **others)

    return build


_SMALL_DRAFTER = Drafter("trigram", pass_ms=6, position_us=3)
_LARGE_DRAFTER = Drafter("public", pass_ms=20, position_us=60)

NAMED: dict[str, Callable[[], Conditions]] = {
    "plain": plain,
    "reference": reference,
    "96-firms": lambda: reference(96),
    "old-accelerator": _varied(lambda _, firm: replace(firm, position_us=60)),
    "no-stalls": _varied(lambda _, firm: replace(firm, stall_rate=0)),
    "timed-stalls": _varied(lambda _, firm: replace(firm, stall_rate=0, stalls_per_s=0.15)),
    "uneven-weights": _varied(lambda index, firm: replace(firm, weight=1 / (1 + index * 7 % 24))),
    "thin-link": _varied(lambda index, firm: firm if index else replace(firm, rtt_ms=150, link_mbit_s=10)),
    "heavy-staller": _varied(lambda index, firm: firm if index else replace(firm, weight=8, stall_rate=0.05)),
    "small-drafter": lambda: replace(reference(), drafter=_SMALL_DRAFTER),
    "full-drafter": lambda: replace(reference(), drafter=Drafter("public", pass_ms=20, position_us=10)),
    "large-models": _varied(lambda _, firm: replace(firm, position_us=60, servers=4), drafter=_SMALL_DRAFTER),
    "second-drafter": lambda: replace(NAMED["large-models"](), second_drafter=_LARGE_DRAFTER),
    "two-servers": _varied(lambda _, firm: replace(firm, position_us=60, servers=2), drafter=_SMALL_DRAFTER),
    "long-context": _varied(
        lambda _, firm: replace(
            firm, position_us=60, servers=4, context_ns=75, pair_ns=2.5, restore_us=5, open_tokens=430_000
        ),
        drafter=_SMALL_DRAFTER,
        cache_tokens=2_000_000,
    ),
}


def load_conditions(source: str | Path) -> Conditions:
    """The conditions in a JSON file or, failing that, the built-in ones of that name."""
    if Path(source).exists():
        return read_json(Path(source), Conditions)
    if str(source) not in NAMED:
        raise ConditionsError(f"{source} is neither a file nor one of: {', '.join(NAMED)}")
    return NAMED[str(source)]()


def read_json(path: Path, kind: type[_Content]) -> _Content:
    """A file that a person may have written."""
    try:
        return msgspec.convert(json.loads(path.read_text(encoding="utf-8-sig")), kind)
    except OSError as error:
        raise ConditionsError(f"{path}: {error.strerror}") from error
    except UnicodeDecodeError as error:
        raise ConditionsError(f"{path} is not UTF-8 text") from error
    except (ValueError, RecursionError, msgspec.ValidationError) as error:
        raise ConditionsError(f"{path}: {error}") from error

"""The settings of the three kinds of node. Each key can come from a TOML file or from a flag."""

import difflib
import json
import os
import re
import tomllib
from collections.abc import Mapping
from pathlib import Path
from typing import Annotated, Any, Literal, TypeVar, get_args, get_type_hints
from urllib.parse import quote, unquote

import msgspec
from msgspec import Meta

from enbanc.domain.evaluation import Stance
from enbanc.errors import ConfigError as ConfigError
from enbanc.wire import address
from enbanc.wire.proxies import proxy_for


def _help(text: str, **limits: Any) -> Meta:
    return Meta(description=text, **limits)


DEFAULT_MAX_ENTRIES = 128
DEFAULT_CACHE_TOKENS = 500_000
DEFAULT_CACHE_MIB = 4096

_ADDRESS = {"kind": "address"}
_PATH = {"kind": "path"}
"""A relative path in a file is relative to that file."""
_ARCHIVE = {"kind": "archive"}
"""A path or a URL."""
_STORE = {"kind": "store"}
_PROXY = {"kind": "proxy"}
_MEANT_OTHERWISE = re.compile(r"[^/]*[=:]")
"""As in `host=db dbname=enbanc`, `db-1:8500,db-2:8500` and `postgresql:/db`."""
_IDENTITY = re.compile(r"(?<=[?&]identity=)[^&]+")

_Store = Annotated[
    str, _help("The store's URL, such as sqlite:///var/lib/enbanc/store.db.", min_length=1, extra=_STORE)
]
_Identity = Annotated[str, _help("The folder with this node's key and certificate.", extra=_PATH)]


class Config(msgspec.Struct, frozen=True, kw_only=True, omit_defaults=True):
    def toml(self) -> str:
        """The text of a file that `load` reads back as this. Defaults are left out."""
        values = msgspec.to_builtins(self)
        return "".join(f"{key} = {json.dumps(value, ensure_ascii=False)}\n" for key, value in values.items())


UNNAMED = "gateway"


class GatewayConfig(Config, frozen=True, kw_only=True):
    store: _Store
    identity: _Identity = ""
    name: Annotated[str, _help("A name of its own. Otherwise the status uses its certificate's.")] = UNNAMED
    listen: Annotated[str, _help("The host:port to serve HTTP on.", extra=_ADDRESS)] = "127.0.0.1:8400"
    max_k: Annotated[int, _help("The largest k that a session may ask for.", ge=1)] = 1024
    admission_wait_s: Annotated[float, _help("Seconds that a new session waits for a firm.", ge=0)] = 3.0
    max_prompt_tokens: Annotated[int, _help("The most tokens in a prompt.", ge=1)] = 128_000
    max_output_tokens: Annotated[int, _help("The largest max_tokens.", ge=1)] = 8_192
    store_wait_s: Annotated[float, _help("Seconds that a request waits for the store.", ge=0)] = 30.0
    heartbeat_s: Annotated[float, _help("Seconds between a quiet stream's heartbeats.", gt=0)] = 5.0
    slow_reader_s: Annotated[float, _help("Seconds before a stream that nobody reads is cut.", gt=0)] = 180.0
    speed_floor: Annotated[float, _help("Tokens/s that sessions keep, while new ones wait.", ge=0)] = 10.0
    max_sessions: Annotated[int, _help("The most running sessions, over all gateways.", ge=1)] = 4000
    busy_sessions: Annotated[int, _help("The open sessions from which user_share applies.", ge=1)] = 450
    user_share: Annotated[float, _help("The least share of them that is a flood.", gt=0, le=1)] = 0.16
    queue_wait_s: Annotated[float, _help("The longest expected wait that is not refused.", ge=0)] = 300.0
    queue_per_user: Annotated[int, _help("The most sessions of one user that may wait.", ge=0)] = 60_000
    max_queued: Annotated[int, _help("The most that may wait, and as many in bulk.", ge=0)] = 100_000
    drain_s: Annotated[float, _help("Seconds that OpenAI requests get after SIGTERM.", ge=0)] = 120.0
    tls_cert: Annotated[str | None, _help("A PEM certificate chain, for HTTPS.", extra=_PATH)] = None
    tls_key: Annotated[str | None, _help("Its PEM private key, with no passphrase.", extra=_PATH)] = None
    behind_proxy: Annotated[bool, _help("Whether a proxy in front provides HTTPS: true or false.")] = False
    providers: Annotated[str | None, _help("A TOML file of the firms' OpenID providers.", extra=_PATH)] = None
    cors_origins: Annotated[list[str], _help("A list of the sites whose pages may call the API.")] = []


class CoordinatorConfig(Config, frozen=True, kw_only=True):
    store: _Store
    identity: _Identity
    name: Annotated[str | None, _help("A name of its own; by default, its certificate's.")] = None
    listen: Annotated[str, _help("The host:port that workers dial.", extra=_ADDRESS)] = "127.0.0.1:8401"
    feed: Annotated[str, _help("The host:port to serve gateways on.", extra=_ADDRESS)] = "127.0.0.1:0"
    advertise: Annotated[str | None, _help("The host by which others reach this machine.")] = None
    address: Annotated[
        str | None, _help("The host:port that workers are told, if not that of listen.", extra=_ADDRESS)
    ] = None
    drafter: Annotated[str | None, _help("The drafter's folder.", extra=_PATH)] = None
    # Gains 10% on `peak`. It is off because it needs an accelerator as strong as a
    # firm's for each coordinator. Set it if there is one to spare, the firms' servers are busy, and a model
    # that guesses clearly better than `drafter` is too slow to replace it: journal/second-drafter.md.
    second_drafter: Annotated[
        str | None,
        _help("The folder of a stronger drafter, which checks the first one's guesses.", extra=_PATH),
    ] = None
    draft_tokens: Annotated[int, _help("The most guesses of the drafter in a row, 0 to 64.", ge=0, le=64)] = (
        64
    )
    policy: Annotated[
        Literal["planner", "lockstep"], _help("planner, or the plain and much slower lockstep.")
    ] = "planner"
    link_timeout_s: Annotated[float, _help("Seconds of silence that end a firm's link.", ge=1)] = 4.0
    drafter_pass_ms: Annotated[float, _help("Injected: the drafter's milliseconds for a pass.", ge=0)] = 0.0
    drafter_position_us: Annotated[float, _help("Injected: its microseconds for each token.", ge=0)] = 0.0
    second_drafter_pass_ms: Annotated[float, _help("Injected: the second drafter's pass.", ge=0)] = 0.0
    second_drafter_position_us: Annotated[float, _help("Injected: its time for each token.", ge=0)] = 0.0


class WorkerConfig(Config, frozen=True, kw_only=True):
    firm: Annotated[str, _help("The firm's name in the roster.", min_length=1)]
    identity: _Identity
    server: Annotated[
        Annotated[int, Meta(ge=0, le=255)] | None,
        _help("A fixed number within the firm, 0 to 255. Without one, the server is given one."),
    ] = None
    models: Annotated[
        list[str], _help("A list of 1 to 16 model folders.", min_length=1, max_length=16, extra=_PATH)
    ]
    coordinators: Annotated[
        list[str],
        _help("A list with the host:port of a front, or of coordinators.", min_length=1, extra=_ADDRESS),
    ]
    proxy: Annotated[
        str | None, _help('An HTTP proxy\'s URL, or "direct". By default HTTPS_PROXY decides.', extra=_PROXY)
    ] = None
    max_entries: Annotated[
        int,
        _help(
            "The most distinct tokens to disclose for one session and position. A restart can add a quarter.",
            ge=1,
            lt=2**31,
        ),
    ] = DEFAULT_MAX_ENTRIES
    guided_entries: Annotated[
        Annotated[int, Meta(ge=0, lt=2**31)] | None,
        _help("A lower max_entries for sessions with a constraint. At 0 they are refused."),
    ] = None
    audits: Annotated[bool, _help("Whether to answer audits: true or false.")] = True
    evaluations: Annotated[Stance, _help("Its part in evaluations: never, blended or compared.")] = "blended"
    cache_tokens: Annotated[
        int, _help("The most tokens to keep for ended sessions and published precedents.", ge=0, le=10**9)
    ] = DEFAULT_CACHE_TOKENS
    cache_mib: Annotated[int, _help("The most memory that those may take, in MiB.", ge=0)] = DEFAULT_CACHE_MIB
    open_tokens: Annotated[
        int, _help("The most tokens to hold ready to score, or 0 for all. The rest are parked.", ge=0)
    ] = 0
    """For a model on an accelerator, whose memory is smaller than the host's. It is off because a model on a
    processor gains no room by it. See journal/long-texts.md."""
    record: Annotated[str | None, _help("A file to note what was disclosed in.", extra=_PATH)] = None
    link_timeout_s: Annotated[float, _help("Seconds of silence that end a link.", ge=1)] = 4.0
    twins: Annotated[
        list[str],
        _help(
            "A list of host:port that covers the firm's servers. A name may have many addresses.",
            max_length=256,
            extra=_ADDRESS,
        ),
    ] = []
    """With these, servers hand each other state and a text is read once, which is a third quicker or more.
    It is off because it opens a port on a network that only the firm can name. Set it wherever a firm has
    several servers. See journal/reading-once.md."""
    metrics: Annotated[
        str | None, _help("A host:port for /metrics, /ready and /health, with no key.", extra=_ADDRESS)
    ] = None
    """With it, the firm's own Prometheus can chart this server. It is off because anyone who reaches the port
    sees the server's load. Set it on a network that only the firm's staff reach. See journal/metrics.md."""
    discover: Annotated[bool, _help("Whether to dial coordinators that others name: true or false.")] = True
    pass_ms: Annotated[float, _help("Injected: the milliseconds that every pass takes.", ge=0)] = 0.0
    position_us: Annotated[float, _help("Injected: the microseconds that each token adds.", ge=0)] = 0.0
    context_ns: Annotated[float, _help("Injected: nanoseconds for each token held by a pass.", ge=0)] = 0.0
    pair_ns: Annotated[float, _help("Injected: nanoseconds for each token before a new one.", ge=0)] = 0.0
    restore_us: Annotated[float, _help("Injected: microseconds for each token brought back.", ge=0)] = 0.0
    state_us: Annotated[float, _help("Injected: the microseconds of a port for a token's state.", ge=0)] = 0.0
    stall_rate: Annotated[float, _help("Injected: the share of passes that stall.", ge=0, le=1)] = 0.0
    stalls_per_s: Annotated[float, _help("Injected: stalls a second, at random times.", ge=0)] = 0.0
    stall_ms: Annotated[
        tuple[float, float], _help("Injected: the shortest and the longest stall, as [200, 800].")
    ] = (0.0, 0.0)
    stall_seed: Annotated[int | None, _help("Injected: a whole number that fixes the stalls.")] = None


_Config = TypeVar("_Config", bound=Config)


def describe(kind: type[Config]) -> dict[str, tuple[Any, Meta]]:
    """Each key's plain type and its description."""
    hints = get_type_hints(kind, include_extras=True)
    return {key: get_args(hints[key]) for key in kind.__struct_fields__}


def flag(key: str) -> str:
    return "--" + key.replace("_", "-")


def load(kind: type[_Config], file: Path | None, flags: Mapping[str, Any] | None = None) -> _Config:
    """The settings in `file`, overridden by the `flags` that are not None."""
    keys = describe(kind)
    values = {}
    if file is not None:
        for key, value in read_toml(file).items():
            if kind is WorkerConfig and key == "without":
                fix = 'Remove that line, and if it had "discovery", write discover = false'
                raise ConfigError(f"{file}: without is no longer a setting. {fix}")
            if key not in keys:
                close = difflib.get_close_matches(key, keys, n=1)
                fix = f"did you mean {close[0]}?" if close else f"the keys are {', '.join(keys)}"
                raise ConfigError(f"{file}: unknown key {key}; {fix}")
            values[key] = _check(f"{file}: {key}", value, *keys[key], file.parent)
    for key, value in (flags or {}).items():
        if value is not None:
            values[key] = _check(flag(key), value, *keys[key], Path())
    for field in msgspec.structs.fields(kind):
        if field.required and field.name not in values:
            fix = f"set it in {file or 'a file given by --config'} or pass {flag(field.name)}"
            raise ConfigError(f"{field.name} is missing; {fix}. {keys[field.name][1].description}")
    return kind(**values)


def read_toml(file: Path) -> dict[str, Any]:
    try:
        return tomllib.loads(file.read_text(encoding="utf-8-sig"))
    except OSError as error:
        raise ConfigError(f"{file}: {error.strerror}") from None
    except UnicodeDecodeError:
        raise ConfigError(f"{file}: not UTF-8; save it again with the UTF-8 encoding") from None
    except tomllib.TOMLDecodeError as error:
        raise ConfigError(f'{file}: not TOML: {error}. Write one key = "value" a line') from None


def _check(where: str, value: Any, plain: Any, meta: Meta, base: Path) -> Any:
    def settle(item: str) -> str:
        if meta.extra == _ARCHIVE and ("://" in item or not item):
            return item
        if meta.extra in (_PATH, _ARCHIVE):
            return str(base / os.path.expanduser(item))
        if meta.extra == _STORE:
            return _settle_store(item, base)
        if meta.extra == _ADDRESS:
            address.split(item)
        else:
            proxy_for("", item)
        return item

    try:
        value = msgspec.convert(value, Annotated[plain, meta])
        if meta.extra:
            return [settle(item) for item in value] if isinstance(value, list) else settle(value)
    except (msgspec.ValidationError, ValueError) as error:
        raise ConfigError(f"{where}: {error}. {meta.description}") from None
    return value


def _settle_store(store: str, base: Path) -> str:
    scheme, separator, _ = store.partition("://") if "://" in store else ("", "", store)
    if scheme in ("", "sqlite"):
        # Without its "./", a path could mean something else when the store reads it.
        return f"{scheme}{separator}{os.path.join(os.curdir, store_file(store, base))}"
    return _IDENTITY.sub(lambda found: quote(_settle_path(unquote(found[0]), base)), store)


def store_file(store: str, base: Path = Path()) -> str:
    """The file that a SQLite store's address names, for nodes and commands alike. Raises `ValueError`."""
    path = store.removeprefix("sqlite://")
    settled = _settle_path(path, base)
    if _MEANT_OTHERWISE.match(store) and path == store and not os.path.exists(settled):
        raise ValueError(
            "this is neither a file that exists nor a URL. A database's address starts with postgresql:// "
            "or postgres://, and a new file with such a name needs sqlite:// before it"
        )
    return settled


def _settle_path(path: str, base: Path) -> str:
    return str(base / os.path.expanduser(path))

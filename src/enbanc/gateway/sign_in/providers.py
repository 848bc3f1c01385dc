"""The firms' providers. They come from a file of the gateway's, so no key can change one."""

from pathlib import Path
from typing import Annotated

import msgspec
from yarl import URL

from enbanc.config import read_toml
from enbanc.errors import ConfigError
from enbanc.wire.address import is_loopback

_Firm = Annotated[str, msgspec.Meta(pattern=r"^\w[\w .&-]{0,99}$")]


class Provider(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    issuer: str
    client_id: str
    claims: dict[str, str]
    """Who may enter: each of these claims must have this value, or be a list that holds it.

    It has no default, so only an operator who writes `{}` admits all whom the provider knows.
    """
    client_secret: str = ""
    scope: str = "openid profile email"
    login_within_s: Annotated[int, msgspec.Meta(ge=10, le=900)] = 120
    """The age up to which a login admits whoever brings it first."""
    always_asks: bool = False
    """Admits tokens that leave out the time of the login. It is off since such a login cannot be checked.

    Turn it on only if the provider cannot send `auth_time`, and obeys `prompt=login`. See
    journal/fresh-logins.md.
    """

    def __post_init__(self) -> None:
        if not is_private(self.issuer):
            raise ValueError("issuer must be an https address")

    def trusts(self, endpoint: str) -> bool:
        """Only a provider that is itself on plain loopback may name such an address."""
        return is_private(endpoint) and (endpoint.startswith("https:") or self.issuer.startswith("http:"))


class Providers(msgspec.Struct, frozen=True, forbid_unknown_fields=True):
    url: str
    """Where lawyers open the drafting page."""
    firms: dict[_Firm, Provider]

    def __post_init__(self) -> None:
        if self.firms and not is_private(self.url):
            raise ValueError("url must be the https address of the drafting page")

    def redirect_uri(self, firm: str) -> str:
        """Each firm has its own, so that one provider cannot be handed the code of another."""
        return str(URL(self.url) / "sign-in" / firm)


def load(file: str | None) -> Providers:
    if file is None:
        return Providers("", {})
    try:
        return msgspec.convert(read_toml(Path(file)), Providers)
    except msgspec.ValidationError as error:
        raise ConfigError(f"providers: {file}: {error}") from None


def is_private(address: str) -> bool:
    """Whether nobody on the network can read what is sent there."""
    url = URL(address)
    return bool(url.host and (url.scheme == "https" or (url.scheme == "http" and is_loopback(url.host))))

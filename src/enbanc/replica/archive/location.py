"""Where the off-site archive is: the address of a folder or a bucket, as pgBackRest's options."""

import os
from pathlib import Path
from typing import NamedTuple
from urllib.parse import parse_qsl, unquote, urlsplit

from enbanc.errors import ConfigError
from enbanc.replica.archive.catalog import INFO
from enbanc.store.address import split_uri

_FORM = "s3://[KEY:SECRET@]HOST[:PORT]/BUCKET[/PREFIX][?region=REGION&ca=FILE]"
_CREDENTIALS = "AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"


class Location(NamedTuple):
    shown: str
    """With no secret."""
    folder: Path | None
    options: dict[str, object]

    @property
    def paths(self) -> list[Path]:
        """What pgBackRest must be able to reach on this machine."""
        named = self.folder, self.folder and self.folder / INFO, self.options.get("repo1-storage-ca-file")
        return [path for path in named if isinstance(path, Path) and path.exists()]


def locate(address: str) -> Location:
    if not (address and unquote(address).isprintable()):
        raise ConfigError("an archive's address is one line of text")
    if "://" not in address:
        folder = Path(os.path.abspath(address))
        return Location(address, folder, {"repo1-path": folder})
    scheme, login, server, path, query = split_uri(address)
    bucket, _, prefix = path.strip("/").partition("/")
    chosen = dict(parse_qsl(query, keep_blank_values=True))
    try:
        host, port = (parts := urlsplit(f"//{server}")).hostname, parts.port
    except ValueError:
        host = port = None
    if not (scheme == "s3" and host and bucket and chosen.keys() <= {"region", "ca"}):
        raise ConfigError(f"an archive is in a folder, or in a bucket with the address {_FORM}")
    key, _, secret = map(unquote, login.removesuffix("@").partition(":"))
    if not login:
        key, secret = (os.environ.get(name, "").strip() for name in _CREDENTIALS)
    if not (key and secret):
        raise ConfigError(f"the bucket needs KEY:SECRET@ in its address, or {' and '.join(_CREDENTIALS)}")
    options: dict[str, object] = {
        "repo1-type": "s3",
        "repo1-s3-endpoint": host,
        "repo1-storage-port": port or 443,
        "repo1-s3-uri-style": "path",
        "repo1-s3-region": chosen.get("region") or "us-east-1",
        "repo1-s3-bucket": bucket,
        "repo1-path": f"/{prefix}",
        "repo1-s3-key": key,
        "repo1-s3-key-secret": secret,
    }
    if trusted := chosen.get("ca"):
        options["repo1-storage-ca-file"] = Path(trusted).absolute()
    return Location(f"s3://{server}{path}", None, options)

"""Network addresses as people write them."""

import ipaddress


def split(address: str) -> tuple[str, int]:
    """The host and port of `host:port` or `[ipv6]:port`."""
    host, _, port = address.rpartition(":")
    if not (host and port.isascii() and port.isdigit() and int(port) < 65536) or "/" in host:
        raise ValueError(f'"{address}" is not an address; write it as host:port, like "127.0.0.1:8400"')
    return host.removeprefix("[").removesuffix("]"), int(port)


def join(host: str, port: int) -> str:
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def is_loopback(host: str) -> bool:
    try:
        return ipaddress.ip_address(host).is_loopback
    except ValueError:
        return host == "localhost"

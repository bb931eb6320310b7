"""A database's URL. No message repeats one, since it may have a token."""

import re
from collections.abc import Iterable
from urllib.parse import SplitResult, parse_qsl, urlsplit

from ._errors import InterfaceError
from ._http import Address

_PORTS = {"http": 80, "https": 443}
_DATABASE_PATH = re.compile(r"(.*)/db/([^/]*)/*")
_NAME = re.compile(r"[a-z0-9][a-z0-9_-]{0,62}")
_PRINTABLE = re.compile(r"[!-~]+")


def _split(text: str) -> tuple[SplitResult, Address]:
    try:
        url = urlsplit(text.strip())
        port = url.port or _PORTS[url.scheme]
        if url.scheme in _PORTS and url.hostname and "@" not in url.netloc and not url.fragment and _PRINTABLE.fullmatch(text.strip()):
            path = _DATABASE_PATH.fullmatch(url.path)
            return url, Address(url.scheme, url.netloc, url.hostname, port, path[1] if path else url.path.rstrip("/"))
    except (ValueError, KeyError):
        pass
    raise InterfaceError("an address must be like https://HOST:PORT or http://HOST:PORT, with no user and no fragment")


def parse_node(text: str) -> Address:
    url, address = _split(text)
    if url.query or _DATABASE_PATH.fullmatch(url.path):
        raise InterfaceError(f"the address of {url.netloc} must have no database and no parameters")
    return address


def parse_database(text: str, nodes: Iterable[str]) -> tuple[str, tuple[Address, ...], str]:
    """Returns its name, its nodes and its token. The nodes have one scheme, so that no token goes from TLS to plain HTTP."""
    url, first = _split(text)
    path = _DATABASE_PATH.fullmatch(url.path)
    if path is None or not _NAME.fullmatch(path[2]):
        raise InterfaceError(f"the URL must be like https://HOST:PORT/db/NAME/, where a name matches {_NAME.pattern}")
    parameters = parse_qsl(url.query, keep_blank_values=True)
    for name, _ in parameters:
        if name not in ("authToken", "node"):
            raise InterfaceError(f"the URL may have authToken and node, and not {name[:20]!r}")
    if isinstance(nodes, str):
        raise InterfaceError("nodes must be a list of addresses")
    addresses = [first, *map(parse_node, [*(value for name, value in parameters if name == "node"), *nodes])]
    if any(address.scheme != first.scheme for address in addresses):
        raise InterfaceError("the addresses must be all https or all http")
    return path[2], tuple(dict.fromkeys(addresses)), dict(parameters).get("authToken", "")

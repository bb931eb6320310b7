"""A database's change feed, which docs/reference/feed.md describes."""

import base64
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import datetime
from typing import Any, cast
from urllib.parse import urlencode

from ._call import Database, call
from ._errors import Failure
from ._request import READ, Request

Fields = dict[str, None | int | float | str | bytes]  # text that is not UTF-8 is bytes too

_MAX_WAIT = 4.0  # less than any patience with a read


@dataclass(frozen=True)
class Change:
    """What a commit has made of one row."""

    table: str
    op: str  # "insert", "update" or "delete"
    key: Fields
    old: Fields | None
    new: Fields | None


@dataclass(frozen=True)
class Commit:
    """An event has no changes."""

    cursor: str  # what to go on after; store it with what was made of the commit
    time: datetime
    actor: str  # the subject of its token
    changes: list[Change]
    event: str | None
    resync: bool  # rows may have changed which no commit shows


def _value(value: Any) -> None | int | float | str | bytes:
    if not isinstance(value, dict):
        return value
    [(kind, text)] = cast(dict[str, str], value).items()
    return int(text) if kind == "integer" else float(text) if kind == "real" else base64.b64decode(text)


def _fields(row: dict[str, Any]) -> Fields:
    return {name: _value(value) for name, value in row.items()}


def _commit(c: dict[str, Any]) -> Commit:
    changes = [Change(x["table"], x["op"], _fields(x["key"]), x["old"] and _fields(x["old"]), x["new"] and _fields(x["new"]))
               for x in c.get("changes", ())]
    time = datetime.fromisoformat(c["time"].replace("Z", "+00:00"))
    return Commit(c["cursor"], time, c["actor"], changes, c.get("event"), c.get("resync", False))


def follow(database: Database, after: str) -> Iterator[Commit]:
    wait = f"{min(_MAX_WAIT, database.timeout / 3):.3f}s"
    while True:
        reply = call(database, Request(READ, [], reads_feed=urlencode({"after": after, "wait": wait})))
        if reply.failure is not None:
            raise reply.failure.error()
        page = reply.results[0]
        if not after and not page["on"]:
            raise Failure("REFUSED", f"the change feed of {database.name} is off").error()
        yield from map(_commit, page["commits"])
        after = page["next"]

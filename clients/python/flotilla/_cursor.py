"""DB-API's cursor."""

from __future__ import annotations

import itertools
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING, Any

from ._errors import ProgrammingError
from ._request import Result
from ._sql import LAST_ROWID, Statement
from ._values import Parameters, WireRow, decode_row

if TYPE_CHECKING:
    from ._connection import Session

Description = tuple[tuple[str, str | None, None, None, None, None, None], ...]
RowFactory = Callable[["Cursor", tuple[Any, ...]], Any]


class Row(tuple[Any, ...]):
    """A `row_factory` whose rows also give their values by name, in any case."""

    _names: list[str]

    def __new__(cls, cursor: Cursor, values: tuple[Any, ...]) -> Row:
        row = super().__new__(cls, values)
        row._names = [column[0] for column in cursor.description or ()]
        return row

    def keys(self) -> list[str]:
        return list(self._names)

    def __getitem__(self, key: Any) -> Any:
        if not isinstance(key, str):
            return super().__getitem__(key)
        for name, value in zip(self._names, self):
            if name.lower() == key.lower():
                return value
        raise IndexError(f"there is no column {key!r}")


class Cursor:
    """A result of up to 32 MiB arrives whole, and a larger one as it is fetched. Either outlasts its transaction."""

    def __init__(self, connection: Any, session: Session, row_factory: RowFactory | None) -> None:
        self.connection = connection
        self.row_factory = row_factory
        self.arraysize = 1
        self.description: Description | None = None
        """Each column's name and declared type."""
        self.rowcount = -1
        self.lastrowid: int | None = None
        self._session: Session | None = session
        self._rows: Iterator[Any] = iter(())

    def execute(self, sql: str, parameters: Parameters = (), /) -> Cursor:
        return self.show(*self._start().execute(sql, parameters))

    def executemany(self, sql: str, parameters: Iterable[Parameters], /) -> Cursor:
        """Sends thousands of rows in a call. They are applied together or not at all, also within a transaction."""
        self.rowcount = self._start().executemany(sql, parameters)
        return self

    def executescript(self, script: str, /) -> Cursor:
        """Commits an open transaction first, but for that of `transact`. Outside a BEGIN of its own, the script's statements commit one by one."""
        self._start().executescript(script)
        return self

    def fetchone(self) -> Any:
        return next(self, None)

    def fetchmany(self, size: int | None = None) -> list[Any]:
        return list(itertools.islice(self._rows, self.arraysize if size is None else size))

    def fetchall(self) -> list[Any]:
        return list(self._rows)

    def __iter__(self) -> Iterator[Any]:
        return self

    def __next__(self) -> Any:
        return next(self._rows)

    def close(self) -> None:
        self._session, self._rows = None, _Failing(_closed)

    def __enter__(self) -> Cursor:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def setinputsizes(self, _sizes: object, /) -> None:
        """Does nothing, as DB-API allows."""

    def setoutputsize(self, _size: object, _column: object = None, /) -> None:
        """Does nothing, as DB-API allows."""

    def _start(self) -> Session:
        if self._session is None:
            raise _closed()
        self.description, self.rowcount, self._rows = None, -1, iter(())
        return self._session

    def show(self, statement: Statement | None, result: Result | None, streamed: Iterator[WireRow] | None = None) -> Cursor:
        """Takes a statement's result. It is not for applications."""
        if statement is None or result is None:
            return self
        if statement.changes_rows:
            self.rowcount = int(result["affected_row_count"])
        if statement.sets & LAST_ROWID:
            self.lastrowid = int(result["last_insert_rowid"] or 0)
        if result["cols"]:
            self.description = tuple((c["name"], c["decltype"], None, None, None, None, None) for c in result["cols"])
            rows = map(decode_row, _Streamed(streamed) if streamed else result["rows"])
            self._rows = map(self.row_factory, itertools.repeat(self), rows) if self.row_factory else rows
        return self


def _closed() -> Exception:
    return ProgrammingError("the cursor is closed")


class _Failing(Iterator[Any]):
    def __init__(self, error: Callable[[], BaseException]) -> None:
        self._error = error

    def __next__(self) -> Any:
        raise self._error()


class _Streamed(Iterator[WireRow]):
    """Rows that were cut short stay so. A generator would seem to have ended, the next time that it is asked."""

    def __init__(self, rows: Iterator[WireRow]) -> None:
        self._rows = rows

    def __next__(self) -> WireRow:
        try:
            return next(self._rows)
        except StopIteration:
            raise
        except BaseException as e:
            self._rows = _Failing(lambda e=e: e)
            raise

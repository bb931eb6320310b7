"""The constructors and type objects that DB-API asks for."""

import datetime

Date, Time, Timestamp, Binary = datetime.date, datetime.time, datetime.datetime, memoryview


def DateFromTicks(ticks: float) -> datetime.date:
    return TimestampFromTicks(ticks).date()


def TimeFromTicks(ticks: float) -> datetime.time:
    return TimestampFromTicks(ticks).time()


def TimestampFromTicks(ticks: float) -> datetime.datetime:
    return Timestamp.fromtimestamp(ticks)


class _Type:
    """Equals the declared type of a column, as in `Cursor.description`, that has any of some words."""

    def __init__(self, *words: str) -> None:
        self._words = words

    def __eq__(self, other: object) -> bool:
        return other is self or isinstance(other, str) and any(word in other.upper() for word in self._words)

    def __hash__(self) -> int:
        return hash(self._words)


STRING = _Type("CHAR", "CLOB", "TEXT")
BINARY = _Type("BLOB")
NUMBER = _Type("INT", "REAL", "FLOA", "DOUB", "NUM", "DEC")
DATETIME = _Type("DATE", "TIME")
ROWID = _Type()

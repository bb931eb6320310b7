"""The client of Flotilla: DB-API 2.0, in the manner of sqlite3.

It applies every write once, through any failover, and needs no load balancer. A statement outside a transaction,
and a batch, is sent again under one key until its answer is definite, and so is a COMMIT. A transaction is lost
if its leader changes, and `Connection.transact`, `retry` and `once` then run it again.
"""

from ._connection import Connection, connect
from ._cursor import Cursor, Row
from ._errors import (
    DatabaseError, DataError, Error, IntegrityError, InterfaceError, InternalError, NotSupportedError,
    OperationalError, Outcome, ProgrammingError, Warning,
)
from ._retry import once, retry, with_key
from ._types import (
    BINARY, DATETIME, NUMBER, ROWID, STRING, Binary, Date, DateFromTicks, Time, TimeFromTicks, Timestamp, TimestampFromTicks,
)

apilevel = "2.0"
paramstyle = "qmark"  # and named
threadsafety = 1  # threads share the module, and not a connection

__all__ = [
    "connect", "Connection", "Cursor", "Row", "once", "retry", "with_key", "apilevel", "paramstyle", "threadsafety",
    "DatabaseError", "DataError", "Error", "IntegrityError", "InterfaceError", "InternalError", "NotSupportedError",
    "OperationalError", "Outcome", "ProgrammingError", "Warning",
    "BINARY", "DATETIME", "NUMBER", "ROWID", "STRING",
    "Binary", "Date", "DateFromTicks", "Time", "TimeFromTicks", "Timestamp", "TimestampFromTicks",
]

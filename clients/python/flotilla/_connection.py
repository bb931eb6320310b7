"""DB-API's connection, and when that begins a transaction."""

import contextlib
import itertools
from collections.abc import Callable, Generator, Iterable, Iterator
from typing import Literal, TypeVar

from ._address import parse_database
from ._call import Database
from ._changes import Commit, follow
from ._cluster import cluster_at
from ._cursor import Cursor, RowFactory
from ._errors import Error, Failure, InterfaceError, NotSupportedError, Outcome, ProgrammingError
from ._request import Result, Step
from ._retry import DEFAULT_TIMEOUT, awaits_transaction, retry
from ._sql import Statement, Verb, analyse, split
from ._stream import BEGIN_READ, BEGIN_WRITE, COMMIT, Stream
from ._values import Parameters, WireRow, encode_arguments

T = TypeVar("T")
IsolationLevel = Literal["", "DEFERRED", "IMMEDIATE", "EXCLUSIVE"] | None

_NO_ROWS = ',"want_rows":false'
_CALL_SIZE = 1 << 20  # of what executemany() sends at once; a node takes 32 MiB


def connect(
    url: str,
    *,
    auth_token: str | Callable[[], str] | None = None,
    nodes: Iterable[str] = (),
    only_given_nodes: bool = False,
    timeout: float = DEFAULT_TIMEOUT,
    ca_file: str | None = None,
    isolation_level: IsolationLevel = "",
) -> "Connection":
    """Makes no request. A connection is cheap, since all that have the same nodes share their sockets.

    url is the database at any node or at a load balancer, such as https://a:8080/db/acme/. It may have ?authToken= and &node=.
    A function as auth_token is asked before each call, so it should cache.
    nodes are more addresses, such as https://b:8080. One is enough once it has answered, since it names the others.
    only_given_nodes keeps all calls at those. Otherwise they go straight to the leader if it can be reached, which saves a hop.
    Set it if no call may pass the balancer by. journal/decisions/go-client.md has what the hop costs.
    timeout bounds a call with its retries, in seconds. ca_file has the authorities to trust in place of the system's.
    isolation_level is as in sqlite3: an INSERT, UPDATE or DELETE begins a transaction, unless it is None.
    """
    name, addresses, token_in_url = parse_database(url, nodes)
    if not timeout > 0:
        raise InterfaceError("the timeout must be positive")
    token = token_in_url if auth_token is None else auth_token
    cluster = cluster_at(addresses, not only_given_nodes, ca_file)
    connection = Connection(Database(name, cluster, token if callable(token) else lambda: token, timeout))
    connection.isolation_level = isolation_level
    return connection


class Session:
    """Runs what the cursors of one connection are given."""

    def __init__(self, database: Database) -> None:
        self.stream = Stream(database)
        self.level: IsolationLevel = ""
        self.closed = False

    def open(self) -> Stream:
        if self.closed:
            raise ProgrammingError("the connection is closed")
        return self.stream

    def execute(self, sql: str, parameters: Parameters) -> tuple[Statement | None, Result | None, Iterator[WireRow] | None]:
        stream, statement = self.open(), analyse(sql)
        if statement is None or statement.begins_or_ends:
            if statement:
                self._control(statement)
            return None, None, None
        step = Step(statement, encode_arguments(statement, parameters))
        if not stream.transaction and self.level is not None and _begins(statement):
            stream.begin(BEGIN_WRITE)
        self._check_savepoints([statement])
        reply = stream.run([step])
        return statement, reply.results[0], reply.rows

    def executemany(self, sql: str, parameters: Iterable[Parameters]) -> int:
        stream, statement = self.open(), analyse(sql)
        if statement is None or statement.verb is not Verb.WRITE:
            raise ProgrammingError("executemany() is for a statement that writes")
        calls = _in_calls(Step(statement, encode_arguments(statement, p) + _NO_ROWS) for p in parameters)
        first = list(itertools.islice(calls, 2))
        alone = self.level is None and not stream.transaction
        if not first or alone and len(first) == 1:
            return _affected(stream.run([BEGIN_WRITE, *first[0], COMMIT]).results[1:-1]) if first else 0
        if not stream.transaction:
            stream.begin(BEGIN_WRITE)
        with self.ending() if alone else contextlib.nullcontext():
            return sum(_affected(stream.run(steps).results) for steps in itertools.chain(first, calls))

    def executescript(self, script: str) -> None:
        stream, statements = self.open(), split(script)
        stream.commit()
        if statements and _stands_alone(statements):
            stream.run([Step(s, _NO_ROWS) for s in statements])
            return
        committed = False
        try:
            for controls, group in itertools.groupby(statements, lambda s: s.begins_or_ends):
                for part in ([s] for s in group) if controls else [list(group)]:
                    if controls:
                        self._control(part[0])
                    else:
                        self._check_savepoints(part)
                        stream.run([Step(s, _NO_ROWS) for s in part])
                    committed |= not stream.transaction and any(s.may_write or s.verb is Verb.COMMIT for s in part)
        except Error as e:
            if committed and e.outcome is Outcome.NOT_APPLIED:
                e.outcome, e.retryable = Outcome.PARTLY_APPLIED, False
            raise

    @contextlib.contextmanager
    def ending(self) -> Generator[None, None, None]:
        """Commits after a block, or else rolls back."""
        try:
            yield
            self.open().commit()
        finally:
            self.stream.rollback()

    def _control(self, statement: Statement) -> None:
        if statement.verb is Verb.BEGIN:
            self.stream.begin(Step(statement))
        elif not self.stream.transaction:
            raise Failure("SQLITE_ERROR", f"cannot {statement.word} - no transaction is active").error()
        elif statement.verb is Verb.COMMIT:
            self.stream.commit()
        else:
            self.stream.rollback()

    def _check_savepoints(self, statements: list[Statement]) -> None:
        if not self.stream.transaction and any(s.verb is Verb.SAVEPOINT for s in statements):
            raise NotSupportedError("a savepoint needs an open transaction; send BEGIN first")


class Connection:
    """One session with a database. It holds no socket, and costs the cluster nothing outside a transaction."""

    def __init__(self, database: Database) -> None:
        self.row_factory: RowFactory | None = None
        self._session = Session(database)

    @property
    def in_transaction(self) -> bool:
        """Stays true after an error has ended the transaction, until it is rolled back."""
        return self._session.stream.transaction is not None

    @property
    def isolation_level(self) -> IsolationLevel:
        return self._session.level

    @isolation_level.setter
    def isolation_level(self, level: IsolationLevel) -> None:
        if level is None:
            self.commit()
        elif level.upper() not in ("", "DEFERRED", "IMMEDIATE", "EXCLUSIVE"):
            raise ValueError("isolation_level must be None, '', 'DEFERRED', 'IMMEDIATE' or 'EXCLUSIVE'")
        self._session.level = level

    def cursor(self, factory: type[Cursor] = Cursor) -> Cursor:
        self._session.open()
        return factory(self, self._session, self.row_factory)

    def execute(self, sql: str, parameters: Parameters = (), /) -> Cursor:
        return self.cursor().execute(sql, parameters)

    def executemany(self, sql: str, parameters: Iterable[Parameters], /) -> Cursor:
        return self.cursor().executemany(sql, parameters)

    def executescript(self, script: str, /) -> Cursor:
        return self.cursor().executescript(script)

    def batch(self, statements: Iterable[str | tuple[str, Parameters]], /) -> list[Cursor]:
        """Runs statements in one round trip, and returns a cursor for each. Outside a transaction, they are one.

        Prefer it to `transact`: it survives a change of leader, and holds no lock while it travels.
        """
        stream = self._session.open()
        steps: list[Step] = []
        for given in statements:
            sql, parameters = (given, ()) if isinstance(given, str) else given
            if (statement := analyse(sql)) is None or statement.begins_or_ends:
                raise ProgrammingError("each text of a batch must have a statement, which does not begin or end a transaction")
            steps.append(Step(statement, encode_arguments(statement, parameters)))
        if not steps:
            return []
        if stream.transaction:
            reply = stream.run(steps)
        elif awaits_transaction() and any(s.statement.verb is Verb.WRITE for s in steps):
            reply = self.transact(lambda _: stream.run(steps))
        else:
            reply = stream.run([BEGIN_WRITE if any(s.statement.may_write for s in steps) else BEGIN_READ, *steps, COMMIT])
            del reply.results[0]
        return [self.cursor().show(step.statement, result, reply.rows) for step, result in zip(steps, reply.results)]

    def begin(self, *, read_only: bool = False) -> None:
        """Sends nothing. The first statement takes the write lock, or with read_only a snapshot, which blocks nobody."""
        self._session.open().begin(BEGIN_READ if read_only else BEGIN_WRITE)

    def commit(self) -> None:
        """After an error, the transaction must be rolled back. That does not undo a COMMIT whose outcome is unknown."""
        self._session.open().commit()

    def rollback(self) -> None:
        self._session.open().rollback()

    def transact(self, work: Callable[["Connection"], T]) -> T:
        """Runs work in a transaction that has the write lock, and commits that unless it raises.

        If the transaction is lost, as when its leader changes, the work runs again in a new one. So it should
        change nothing outside the database.
        """
        def run() -> T:
            self.begin()
            with self._session.ending():
                return work(self)

        return retry(run, self._session.stream.database.timeout)

    def changes(self, after: str = "") -> Iterator[Commit]:
        """Yields the commits of the change feed after a cursor, or from the oldest that is kept, and waits for more.
        The token needs the scope feed."""
        return follow(self._session.open().database, after)

    def close(self) -> None:
        """Rolls back."""
        self._session.stream.rollback()
        self._session.closed = True

    def __enter__(self) -> "Connection":
        return self

    def __exit__(self, error: type[BaseException] | None, *_: object) -> None:
        """Commits, or rolls back after an error. As in sqlite3, it does not close."""
        try:
            if error is None:
                self.commit()
        finally:
            self._session.stream.rollback()


def _begins(statement: Statement) -> bool:
    """Within `once` a read does too, or a repeat would judge by what the first run has written."""
    return statement.changes_rows or statement.word == "savepoint" or awaits_transaction() and statement.word != "pragma"


def _affected(results: list[Result]) -> int:
    return int(sum(result["affected_row_count"] for result in results))


def _in_calls(steps: Iterable[Step]) -> Iterator[list[Step]]:
    part: list[Step] = []
    size = 0
    for step in steps:
        part.append(step)
        size += len(step.statement.sql) + len(step.fields)
        if size >= _CALL_SIZE:
            yield part
            part, size = [], 0
    if part:
        yield part


def _stands_alone(statements: list[Statement]) -> bool:
    """Reports whether statements that start outside a transaction surely end outside one too."""
    is_open = False
    for s in statements:
        if not is_open and s.verb in (Verb.COMMIT, Verb.ROLLBACK, Verb.SAVEPOINT):
            return False
        is_open = s.verb is Verb.BEGIN or is_open and not s.begins_or_ends
    return not is_open

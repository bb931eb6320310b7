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
from ._errors import Error, Failure, InterfaceError, Outcome, ProgrammingError
from ._key import awaits_transaction, current_key
from ._request import BEGIN_READ, BEGIN_WRITE, COMMIT_STEP, Result, Step
from ._retry import DEFAULT_TIMEOUT, retry
from ._run import correct
from ._sql import Statement, Verb, analyse, split
from ._stream import Stream
from ._values import Parameters, WireRow, encode_arguments

T = TypeVar("T")
IsolationLevel = Literal["", "DEFERRED", "IMMEDIATE", "EXCLUSIVE"] | None

_NO_ROWS = ',"want_rows":false'
_UNDONE = Failure("SQLITE_MISUSE", "the work of transact() is one transaction, so its rollback has also undone all that came before; use a savepoint")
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
        self.writes_late = False  # a library may hold its writes back, so a read does not show that work has used its key
        self._in_transact = False  # whose work is one transaction, which commits only as that returns
        self._commit_waits = False  # the work has asked for that

    def open(self) -> Stream:
        if self.closed:
            raise ProgrammingError("the connection is closed")
        if not self.writes_late and (key := current_key()):
            key.used = True
        return self.stream

    def execute(self, sql: str, parameters: Parameters) -> tuple[Statement | None, Result | None, Iterator[WireRow] | None]:
        stream, statement = self.open(), analyse(sql)
        if statement is None or self._control(statement):
            return None, None, None
        step = Step(statement, encode_arguments(statement, parameters))
        if not stream.transaction and self._begins(statement):
            stream.begin(BEGIN_WRITE)
        reply = stream.run([step])
        return statement, reply.results[0], reply.rows

    def executemany(self, sql: str, parameters: Iterable[Parameters]) -> int:
        stream, statement = self.open(), analyse(sql)
        if statement is None or statement.verb is not Verb.WRITE:
            raise ProgrammingError("executemany() is for a statement that writes")
        calls = _in_calls(Step(statement, encode_arguments(statement, p) + _NO_ROWS) for p in parameters)
        steps, following = next(calls, None), next(calls, None)
        alone = self.level is None and not stream.transaction
        if steps is None or alone and following is None:
            return _affected(stream.run([BEGIN_WRITE, *steps, COMMIT_STEP]).results[1:-1]) if steps else 0
        if not stream.transaction:
            stream.begin(BEGIN_WRITE)
        affected = 0
        with self._ending() if alone else contextlib.nullcontext(), stream.all_or_nothing() as run:
            while steps:
                affected += _affected(run(steps, following is None))
                steps, following = following, next(calls, None)
        return affected

    def executescript(self, script: str) -> None:
        stream, statements = self.open(), split(script)
        had_written = stream.transaction is not None and stream.transaction.wrote
        self.commit()
        committed = had_written and not stream.transaction
        if stream.transaction and statements and not any(map(_may_control, statements)):
            stream.run_whole([Step(s, _NO_ROWS) for s in statements])
            return
        try:
            if statements and not stream.transaction and _stands_alone(statements):
                stream.run([Step(s, _NO_ROWS) for s in statements])
                return
            for controls, group in itertools.groupby(statements, _may_control):
                for part in ([s] for s in group) if controls else [list(group)]:
                    had_written = stream.transaction is not None and stream.transaction.wrote
                    if not self._control(part[0]):
                        stream.run([Step(s, _NO_ROWS) for s in part])
                    committed |= not stream.transaction and (had_written and part[0].verb is not Verb.ROLLBACK or any(s.may_write for s in part))
        except Error as e:
            self._abandon_script(e, committed)
            raise

    def commit(self) -> None:
        stream = self.open()
        if self._in_transact and stream.transaction and not stream.transaction.failure:
            self._commit_waits = True
        else:
            stream.commit()

    def rollback(self, of_block: bool = False) -> None:
        """In the work of `transact` this undoes all of that, which can then write no more. It fails, too, unless it has meant that."""
        tx = self.stream.transaction
        if not self._in_transact or tx is None:
            self.stream.rollback()
        elif of_block or self._commit_waits or tx.failure:
            tx.failure = tx.failure or self.stream.lose(tx, _UNDONE)
        else:
            self.stream.rollback()
            self.stream.begin_to_read(_UNDONE)

    def transact(self, work: Callable[[], T]) -> T:
        self.open().begin(BEGIN_WRITE)
        with self._ending():
            self._in_transact, self._commit_waits = True, False
            try:
                return work()
            finally:
                self._in_transact = False

    @contextlib.contextmanager
    def _ending(self) -> Generator[None, None, None]:
        """Commits after a block, or else rolls back."""
        try:
            yield
            self.open().commit()
        finally:
            self.stream.rollback()

    def _control(self, statement: Statement) -> bool:
        """Runs a statement that may begin or end the transaction, and reports whether it was one."""
        stream, tx = self.stream, self.stream.transaction
        if statement.verb is Verb.BEGIN:
            stream.begin(Step(statement))
        elif statement.word == "savepoint" and tx is None and not self._begins(statement):
            stream.begin(Step(statement))
        elif statement.word == "release" and tx and tx.opener.statement.verb is Verb.SAVEPOINT:
            stream.release(Step(statement))
        elif not statement.begins_or_ends:
            return False
        else:
            if not statement.is_bare:
                stream.check_syntax(statement)
            if tx is None:
                raise Failure("SQLITE_ERROR", f"cannot {statement.word} - no transaction is active").error()
            end = self.commit if statement.verb is Verb.COMMIT else self.rollback
            end()
        return True

    def _begins(self, statement: Statement) -> bool:
        """Within `once` a read does too, or a repeat would judge by what the first run has written."""
        return self.level is not None and (statement.changes_rows or awaits_transaction() and statement.word != "pragma")

    def _abandon_script(self, error: Error, committed: bool) -> None:
        """A later COMMIT must not store the first half of a script that is called not applied."""
        tx = self.stream.transaction
        if tx and tx.wrote and not tx.failure:
            self.stream.lose(tx, Failure("SQLITE_ABORT", f"a script has failed within the transaction, so roll that back: {error}"))
        if committed:
            correct(error, Outcome.PARTLY_APPLIED)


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
        """Runs statements in one round trip, and returns a cursor for each. They are applied together or not at all.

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
            reply = stream.run_whole(steps)
        elif awaits_transaction() and any(s.statement.verb is Verb.WRITE for s in steps):
            reply = self.transact(lambda _: stream.run(steps))
        else:
            reply = stream.run([BEGIN_WRITE if any(s.statement.may_write for s in steps) else BEGIN_READ, *steps, COMMIT_STEP])
            del reply.results[0]
        return [self.cursor().show(step.statement, result, reply.rows) for step, result in zip(steps, reply.results)]

    def begin(self, *, read_only: bool = False) -> None:
        """Sends nothing. The first statement takes the write lock, or with read_only a snapshot, which blocks nobody."""
        self._session.open().begin(BEGIN_READ if read_only else BEGIN_WRITE)

    def commit(self) -> None:
        """After an error, the transaction must be rolled back. That does not undo a COMMIT whose outcome is unknown."""
        self._session.commit()

    def rollback(self) -> None:
        self._session.open()
        self._session.rollback()

    def transact(self, work: Callable[["Connection"], T]) -> T:
        """Runs work in a transaction that has the write lock, and commits that unless it raises.

        If the transaction is lost, as when its leader changes, the work runs again in a new one. So it should
        change nothing outside the database. A commit() within it, also that of a script or a `with` block, waits for its end.
        """
        return retry(lambda: self._session.transact(lambda: work(self)), self._session.stream.database.timeout)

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
        if error is not None:
            return self._session.rollback(of_block=True)
        try:
            self.commit()
        except BaseException:
            self._session.rollback()
            raise


def _may_control(statement: Statement) -> bool:
    return statement.begins_or_ends or statement.verb is Verb.SAVEPOINT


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

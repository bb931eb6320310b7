"""A connection's Hrana stream, and its transaction."""

import contextlib
import os
import threading
from collections.abc import Callable, Generator
from dataclasses import dataclass, field, replace

from . import _request as kinds
from ._call import Database, call
from ._cluster import in_background
from ._errors import NO_ANSWER, Error, Failure, Outcome, ProgrammingError
from ._http import Lane
from ._key import Key, awaits_transaction, current_key
from ._request import BEGIN_READ, BEGIN_WRITE, COMMIT_STEP, Reply, Request, Result, Step, needs_cursor
from ._run import INTERRUPTED, Run, commit_in, current_run
from ._sql import ALL_COUNTERS, INITIAL_SETTINGS, LAST_ROWID, Statement, Verb, check_counters

_BEGIN_DEFERRED = Step(Statement("BEGIN", Verb.BEGIN))
_ROLLBACK = Step(Statement("ROLLBACK", Verb.ROLLBACK))
_MARK, _UNDO, _UNMARK = (Step(Statement(f"{verb} flotilla_call", Verb.SAVEPOINT)) for verb in ("SAVEPOINT", "ROLLBACK TO", "RELEASE"))

_ROLLBACK_TIMEOUT = 5.0  # as long as a node lets an idle transaction keep a writer waiting
_BEGAN_WITHOUT_KEY = "this transaction began without the key, as it may with a read; end it before the block, and begin one inside"


@dataclass(eq=False)
class Transaction:
    """A node cannot know of a step that never reached it, and would commit the rest. So once a step has had no
    definite answer, nothing but ROLLBACK is sent."""

    stream: "Stream"
    opener: Step
    key: Key | None
    run: Run | None
    denied_key: Key | None = None  # that it began under and could not have, so that it may only read until that is finished
    no_writes: Failure | None = None  # why else it may only read
    wrote: bool = False  # it has tried to
    changed: bool = False  # it may have succeeded
    baton: str | None = None  # None while the opener waits to travel with the first statement
    failure: Failure | None = None  # why it cannot go on
    lane: Lane = field(default_factory=Lane)


class Stream:
    """Outside a transaction, all of a stream is in its baton, which any node takes any number of times."""

    def __init__(self, database: Database) -> None:
        self.database = database
        self.transaction: Transaction | None = None
        self._baton: str | None = None  # the last that was given outside a transaction
        self._settings: dict[str, int] = {}  # the PRAGMAs that the application has set, as a node has read them back
        self._unsettled = False  # the baton may lack some of those
        self._lacks = 0  # the counters that a write on another stream has set since

    def run(self, steps: list[Step]) -> Reply:
        """Makes one call. The steps leave no transaction open that was not, and end none that was."""
        own = steps
        if any(s.statement.setting for s in steps):
            own = [step for s in steps for step in ([s, _read_back(s.statement.setting)] if s.statement.setting else [s])]
        reply = self._run_inside(self.transaction, own) if self.transaction else self._run_alone(own)
        if own is not steps:
            self._note_settings(own, reply)
        if reply.failure:
            error = reply.failure.error()
            if self.transaction and not self.transaction.failure and error.outcome is Outcome.PARTLY_APPLIED:
                error.kept_in = self.transaction.run
            raise error
        return reply

    def run_whole(self, steps: list[Step]) -> Reply:
        """Is `run` for the open transaction, which keeps nothing of the steps if one fails."""
        tx = self.transaction
        assert tx
        if tx.opener.statement.verb is Verb.SAVEPOINT and any(s.statement.word == "release" for s in steps):
            raise ProgrammingError("a RELEASE may commit a transaction that a savepoint has begun, so send it by itself")
        if len(steps) == 1 or not any(s.statement.may_write for s in steps):
            return self.run(steps)
        if not any(s.statement.verb is Verb.SAVEPOINT for s in steps):
            with self.all_or_nothing() as run:
                return Reply(run(steps, True))
        try:
            return self.run(steps)
        except Error as e:
            tx.failure = tx.failure or self.lose(tx, Failure("SQLITE_ABORT", f"a batch with a savepoint has failed, so roll back: {e}"))
            raise

    @contextlib.contextmanager
    def all_or_nothing(self) -> Generator[Callable[[list[Step], bool], list[Result]], None, None]:
        """Yields a function that runs steps in the open transaction, and must be told which are the last. After an
        exception all are undone. No other savepoint may be set or released meanwhile."""
        tx, marked = self.transaction, False
        assert tx

        def run(steps: list[Step], last: bool) -> list[Result]:
            nonlocal marked
            if self.transaction is not tx:
                raise ProgrammingError("the transaction has ended while its statements were being made")
            self._check(tx, steps)  # so that the mark is sure to be set
            first, marked = not marked, True
            return self.run([_MARK] * first + steps + [_UNMARK] * last).results[first:][:len(steps)]

        try:
            yield run
        except BaseException as e:
            if marked and self.transaction is tx and not tx.failure and (failure := self._run_inside(tx, [_UNDO, _UNMARK]).failure):
                self.lose(tx, failure)
            if isinstance(e, Error) and e.outcome is Outcome.PARTLY_APPLIED and e.code == "SQLITE_CONSTRAINT":  # as by OR FAIL
                e.amend(Outcome.NOT_APPLIED)
            raise

    def begin(self, opener: Step) -> None:
        """Sends nothing, unless the caller has given a key, which is looked for under the write lock."""
        if self.transaction:
            raise (self.transaction.failure or Failure("SQLITE_ERROR", "cannot start a transaction within a transaction")).error()
        key = None if opener.statement.sql.upper().rstrip().endswith("READONLY") else current_key()
        if key and opener.statement.verb is Verb.SAVEPOINT:
            raise ProgrammingError("a transaction with a key must begin with BEGIN, and not with a savepoint")
        if key is None:
            self.transaction = Transaction(self, opener, None, current_run.get())
        elif key.is_free():
            self._begin_with(key)
        else:  # as when an ORM reads back what it has committed
            self.transaction = Transaction(self, _BEGIN_DEFERRED, None, current_run.get(), denied_key=key)

    def commit(self, even_if_unchanged: bool = False) -> None:
        """After an error, the transaction waits for its rollback, so that no later COMMIT seems to succeed."""
        if (tx := self.transaction) is None:
            return
        if tx.failure:
            raise tx.failure.error()
        even_if_unchanged |= tx.key is not None and tx.key.ended  # no other transaction can follow
        if tx.key and not tx.changed and not even_if_unchanged:  # an ORM may go on to the transaction that the key is meant for
            tx.key.unspent_at, tx.wrote = self.database, False
            tx.key.give_back(tx)
        if tx.wrote or even_if_unchanged:
            self._end_with(tx, COMMIT_STEP)
        else:  # each of its reads has been confirmed, so it cannot fail any more
            self.rollback()

    def release(self, step: Step) -> None:
        """For a transaction that a savepoint has begun. Only a node can tell whether this names that one, and so commits."""
        tx = self.transaction
        assert tx
        if tx.failure or tx.baton is None:
            self.run([])
        self._end_with(tx, step)

    def rollback(self) -> None:
        """Cannot fail, since a transaction that gets no COMMIT never commits."""
        tx, self.transaction = self.transaction, None
        if tx is None or tx.failure:
            return
        if tx.key:
            tx.key.give_back(tx, rolled_back=tx.wrote or tx.key.is_failing())
        if tx.baton and (reply := self._send_rollback(tx.baton, tx.lane)).failure is None:
            self._adopt(reply)

    def begin_to_read(self, why: Failure) -> None:
        self.transaction = Transaction(self, _BEGIN_DEFERRED, None, current_run.get(), no_writes=why)

    def check_syntax(self, statement: Statement) -> None:
        """Has a node compile a text for which the client is going to send its own."""
        explain = Step(Statement(f"EXPLAIN {statement.sql}", Verb.READ))
        if failure := call(self.database, Request(kinds.READ, [explain], closes=True)).failure:
            raise failure.error()

    def lose(self, tx: Transaction, failure: Failure) -> Failure:
        """Ends a transaction that cannot go on. The ROLLBACK only frees the lock sooner, so nobody waits for it."""
        if failure.retryable:
            failure = replace(failure, message=f"the transaction is lost, and may be started over: {failure.message}")
        tx.failure = replace(failure, key=tx.key.text if tx.key else None)
        if tx.run and failure.retryable:
            tx.run.note_loss(tx.failure, tx.wrote)
        if tx.key:
            tx.key.give_back(tx, rolled_back=tx.wrote and failure.code.startswith("SQLITE_"))
        if tx.baton and failure.outcome is not Outcome.UNKNOWN:
            in_background(threading.Thread(target=self._send_rollback, args=(tx.baton, tx.lane)))
        return tx.failure

    def _begin_with(self, key: Key) -> None:
        tx = self.transaction = Transaction(self, BEGIN_WRITE, key, current_run.get())
        key.take(tx)
        if (failure := self._run_inside(tx, []).failure) is None:
            return
        self.transaction = None
        if failure.outcome is Outcome.KEY_COMMITTED:
            failure = key.note_found(self.database, failure)
        elif failure.outcome is Outcome.KEY_USED:
            key.failure = failure
        elif _needs_upgrade(failure):
            failure = replace(failure, message="a transaction with a key needs `flotilla cluster upgrade` first")
        raise failure.error()

    def _end_with(self, tx: Transaction, ender: Step) -> None:
        def send() -> Reply:
            reply = call(self.database, Request(kinds.COMMIT, [ender], tx.baton, lane=tx.lane))
            if reply.failure and reply.failure.code == "TRANSACTION_COMMITTED":
                return Reply(autocommit=True)
            return reply

        if refusal := _refusal_to_write(tx):
            raise self.lose(tx, refusal).error()
        tx.failure = INTERRUPTED
        reply = self._commit(tx.key, tx.run, tx.key.text if tx.key else tx, send)
        tx.failure, failure = None, reply.failure
        stays_open = ender is not COMMIT_STEP and reply.baton and not reply.autocommit and (failure is None or failure.code == "SQLITE_ERROR")
        if stays_open:
            tx.baton = reply.baton
        elif failure:
            failure = self.lose(tx, failure)
        else:
            self.transaction = None
            self._adopt(reply)
        if failure:
            raise failure.error()

    def _commit(self, key: Key | None, run: Run | None, name: object, send: Callable[[], Reply]) -> Reply:
        """Every call that may commit passes through here."""
        if key is None:
            return commit_in(run, name, send)
        sent_before, key.sent_to = key.sent_to, self.database
        reply = Reply(failure=key.failure) if key.failure else commit_in(run, name, send)
        key.note_commit(reply.failure, sent_before)
        return reply

    def _adopt(self, reply: Reply) -> None:
        if reply.autocommit and reply.baton:
            self._baton, self._unsettled = reply.baton, False

    def _run_alone(self, steps: list[Step]) -> Reply:
        statements = [s.statement for s in steps]
        request = Request(kinds.READ, steps, rolls_back=any(s.verb is Verb.BEGIN for s in statements))
        if any(s.may_write for s in statements):
            request.kind, request.key = kinds.WRITE, os.urandom(16).hex()
        writes = any(s.verb is Verb.WRITE for s in statements)
        if writes and (key := current_key()):
            return self._run_with(key, replace(request, key=key.for_call()))
        check_counters(statements, self._lacks)
        return self._commit(None, None, request.key, lambda: self._run_here(request)) if writes else self._run_here(request)

    def _run_with(self, key: Key, request: Request) -> Reply:
        if awaits_transaction():  # a repeat would get the result of the first, and seem to have committed too
            raise ProgrammingError("the work of once() must write in a transaction or a batch; use with_key() for a statement or a script")
        if not key.is_free():
            return Reply(failure=key.refuse_write())
        key.take(request)
        try:
            reply = self._commit(key, None, request.key, lambda: self._run_on_new_stream(request))
            if not reply.failure and not any(map(_may_have_changed, request.steps, reply.results)):
                key.pass_over_call()
            return reply
        finally:
            key.give_back(request)

    def _run_here(self, request: Request) -> Reply:
        reply = self._open(request)
        if reply.failure and _needs_upgrade(reply.failure):  # with its key, it cannot be applied beside an attempt without an answer
            return self._run_on_new_stream(replace(request, in_doubt=reply.failure.outcome is Outcome.UNKNOWN))
        if needs_cursor(request.steps, reply):
            return self._open(replace(request, as_cursor=True))
        self._adopt(reply)
        self._note_counters(request.steps, reply)
        return reply

    def _run_on_new_stream(self, request: Request) -> Reply:
        """Makes a keyed call that opens and closes its stream, so that another process can send the same bytes."""
        steps = request.steps
        try:
            check_counters([s.statement for s in steps], ALL_COUNTERS)
        except ProgrammingError as e:
            outcome = Outcome.UNKNOWN if request.in_doubt else Outcome.NOT_APPLIED
            return Reply(failure=Failure(e.code, str(e), outcome, key=request.key))
        before = [_setting(name, value) for name, value in sorted(self._settings.items()) if value != INITIAL_SETTINGS[name]]
        # A node before version 4 takes a PRAGMA that is left standing for one that was meant for later calls.
        after = [_setting(name, INITIAL_SETTINGS[name]) for s in before + steps if (name := s.statement.setting)]
        reply = call(self.database, replace(request, steps=before + steps + after, baton=None, lacks=0, closes=True))
        reply.results = reply.results[len(before):][:len(steps)]
        self._lacks |= _counters_set(steps, reply)
        return reply

    def _open(self, request: Request) -> Reply:
        """Makes a call that starts outside a transaction. A rescue or a change of the cluster's secret ends all streams,
        and the call then goes to a new one with the same settings."""
        reply = self._call_settled(request)
        f = reply.failure
        if f and self._baton and f.code == "BAD_REQUEST" and f.outcome is Outcome.NOT_APPLIED and not _needs_upgrade(f):
            self._baton, self._unsettled, self._lacks = None, bool(self._settings), ALL_COUNTERS
            if not any(s.statement.reads for s in request.steps):
                return self._call_settled(request)
        return reply

    def _call_settled(self, request: Request) -> Reply:
        if self._unsettled:
            reply = call(self.database, Request(kinds.READ, [_setting(*setting) for setting in self._settings.items()], self._baton))
            if reply.failure:
                return Reply(failure=reply.failure)
            self._adopt(reply)
        request.baton, request.lacks = self._baton, self._lacks
        return call(self.database, request)

    def _check(self, tx: Transaction, steps: list[Step]) -> None:
        """Raises unless the steps may be sent."""
        check_counters((s.statement for s in steps), self._lacks)
        if not tx.failure and any(s.statement.verb is Verb.WRITE for s in steps) and (refusal := _refusal_to_write(tx)):
            raise self.lose(tx, refusal).error()

    def _run_inside(self, tx: Transaction, steps: list[Step]) -> Reply:
        """Runs steps that cannot commit. An error of their SQL leaves the transaction open."""
        if tx.failure:
            return Reply(failure=tx.failure)
        self._check(tx, steps)
        tx.wrote = tx.wrote or any(s.statement.may_write for s in steps)
        try:
            reply = self._advance(tx, Request(kinds.STEP, steps, tx.baton, lane=tx.lane, lacks=self._lacks))
            if not tx.failure and needs_cursor(steps, reply):
                reply = self._advance(tx, Request(kinds.STEP, steps, tx.baton, lane=tx.lane, lacks=self._lacks, as_cursor=True))
        except BaseException as e:  # such as KeyboardInterrupt
            self.lose(tx, Failure(NO_ANSWER, f"a statement of the transaction has ended with {e!r}; roll it back"))
            raise
        self._note_counters(steps, reply)
        tx.changed = tx.changed or tx.wrote and (reply.failure is not None or any(map(_may_have_changed, steps, reply.results)))
        return reply

    def _advance(self, tx: Transaction, request: Request) -> Reply:
        if tx.baton:
            reply, begun = call(self.database, request), True
        else:
            reply = self._open(Request(kinds.BEGIN, [tx.opener, *request.steps], key=tx.key.text if tx.key else None, lane=tx.lane))
            begun, reply.results = bool(reply.results), reply.results[1:]
        may_only_read = not begun and reply.failure is not None and reply.failure.code == "SQLITE_READONLY"
        if may_only_read and tx.opener.statement.sql == BEGIN_WRITE.statement.sql and tx.key is None:  # a library asks for the lock in case
            tx.opener = BEGIN_READ
            return self._advance(tx, request)
        if begun and reply.baton and not reply.autocommit:
            tx.baton = reply.baton
        else:
            reply.failure = self.lose(tx, reply.failure or Failure("SQLITE_MISUSE", "the transaction has ended unexpectedly"))
        return reply

    def _send_rollback(self, baton: str, lane: Lane) -> Reply:
        database = replace(self.database, timeout=min(self.database.timeout, _ROLLBACK_TIMEOUT))
        return call(database, Request(kinds.ROLLBACK, [_ROLLBACK], baton, lane=lane))

    def _note_counters(self, steps: list[Step], reply: Reply) -> None:
        if self._lacks and reply.results:
            added_no_row = reply.results[-1]["last_insert_rowid"] in (None, "0")
            self._lacks &= ~_counters_set(steps, reply) | LAST_ROWID * added_no_row

    def _note_settings(self, steps: list[Step], reply: Reply) -> None:
        """Takes the results of the read-backs out of a reply."""
        results, reply.results = reply.results, []
        for i, result in enumerate(results):
            if name := i > 0 and steps[i - 1].statement.setting:
                self._settings[name] = int(result["rows"][0][0]["value"])
                self._unsettled = self._unsettled or reply.baton is None or reply.baton != self._baton
            else:
                reply.results.append(result)


def _refusal_to_write(tx: Transaction) -> Failure | None:
    if tx.run and (refusal := tx.run.refusal()):
        return refusal
    if tx.no_writes:
        return tx.no_writes
    if tx.denied_key and not tx.denied_key.finished:
        return tx.denied_key.refuse_write()
    key = current_key()
    if key and (tx.key is None or tx.key.text != key.text):
        return key.refuse_write() if key.sent_to else Failure("SQLITE_MISUSE", _BEGAN_WITHOUT_KEY, key=key.text)
    return tx.key and tx.key.failure


def _may_have_changed(step: Step, result: Result) -> bool:
    return result.get("rows_written") != 0 if step.statement.changes_rows else step.statement.may_write


def _read_back(name: str) -> Step:
    return Step(Statement(f"PRAGMA {name}", Verb.READ))


def _setting(name: str, value: int) -> Step:
    return Step(Statement(f"PRAGMA {name} = {value}", Verb.READ, setting=name))


def _counters_set(steps: list[Step], reply: Reply) -> int:
    counters = 0
    for step in steps[:len(reply.results)]:
        counters |= step.statement.sets
    return counters


def _needs_upgrade(failure: Failure) -> bool:
    """Reports whether a cluster before version 4 has refused a key."""
    return failure.code == "BAD_REQUEST" and "opens and closes its own stream" in failure.message

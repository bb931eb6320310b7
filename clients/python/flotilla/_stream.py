"""A connection's Hrana stream, and its transaction."""

import os
import threading
from dataclasses import dataclass, replace

from . import _request as kinds
from ._call import Database, call
from ._cluster import in_background
from ._errors import NO_ANSWER, Failure, Outcome, ProgrammingError
from ._request import Reply, Request, Step, needs_cursor
from ._retry import Key, Run, awaits_transaction, current_run, take_key
from ._sql import ALL_COUNTERS, INITIAL_SETTINGS, Statement, Verb, check_counters

BEGIN_WRITE = Step(Statement("BEGIN IMMEDIATE", Verb.BEGIN))
BEGIN_READ = Step(Statement("BEGIN TRANSACTION READONLY", Verb.BEGIN))
COMMIT = Step(Statement("COMMIT", Verb.COMMIT))
_ROLLBACK = Step(Statement("ROLLBACK", Verb.ROLLBACK))

_ROLLBACK_TIMEOUT = 5.0  # as long as a node lets an idle transaction keep a writer waiting


@dataclass
class Transaction:
    """A node cannot know of a step that never reached it, and would commit the rest. So once a step has had no
    definite answer, nothing but ROLLBACK is sent."""

    opener: Step
    key: Key | None
    run: Run | None
    wrote: bool  # it has something to commit
    baton: str | None = None  # None while the opener waits to travel with the first statement
    failure: Failure | None = None  # why it cannot go on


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
            raise reply.failure.error()
        return reply

    def begin(self, opener: Step) -> None:
        """Sends nothing, unless the caller has given a key, which is looked for under the write lock."""
        if self.transaction:
            raise (self.transaction.failure or Failure("SQLITE_ERROR", "cannot start a transaction within a transaction")).error()
        key = None if opener.statement.sql.upper().rstrip().endswith("READONLY") else take_key()
        tx = self.transaction = Transaction(BEGIN_WRITE if key else opener, key, current_run.get(), wrote=key is not None)
        if key and (failure := self._run_inside(tx, []).failure):
            self.transaction = None
            key.found_committed |= failure.outcome is Outcome.KEY_COMMITTED
            if _needs_upgrade(failure):
                failure = replace(failure, message="a transaction with a key needs `flotilla cluster upgrade` first")
            raise failure.error()

    def commit(self) -> None:
        """After an error, the transaction waits for its rollback, so that no later COMMIT seems to succeed."""
        if (tx := self.transaction) is None:
            return
        if tx.failure:
            raise tx.failure.error()
        if not tx.wrote:  # each of its reads has been confirmed, so it cannot fail any more
            return self.rollback()
        tx.failure = Failure(NO_ANSWER, "the COMMIT was interrupted", Outcome.UNKNOWN)
        reply = call(self.database, Request(kinds.COMMIT, [COMMIT], tx.baton))
        failure = None if reply.failure and reply.failure.code == "TRANSACTION_COMMITTED" else reply.failure
        if tx.run and (failure is None or failure.outcome is not Outcome.NOT_APPLIED):
            tx.run.note_commit()
        if failure:
            raise self._lose(tx, failure).error()
        if tx.key:
            tx.key.committed = True
        self.transaction = None
        self._adopt(reply)

    def rollback(self) -> None:
        """Cannot fail, since a transaction that gets no COMMIT never commits."""
        tx, self.transaction = self.transaction, None
        if tx is None or tx.failure:
            return
        if tx.key:
            tx.key.taken = False
        if tx.baton and (reply := self._send_rollback(tx.baton)).failure is None:
            self._adopt(reply)

    def _adopt(self, reply: Reply) -> None:
        if reply.autocommit and reply.baton:
            self._baton, self._unsettled = reply.baton, False

    def _run_alone(self, steps: list[Step]) -> Reply:
        statements = [s.statement for s in steps]
        request = Request(kinds.READ, steps, rolls_back=any(s.verb is Verb.BEGIN for s in statements))
        if any(s.may_write for s in statements):
            request.kind, request.key = kinds.WRITE, os.urandom(16).hex()
        if any(s.verb is Verb.WRITE for s in statements):
            if awaits_transaction():  # a repeat would get the result of the first, and seem to have committed too
                raise ProgrammingError("the work of once() must write in a transaction or a batch; use with_key() for a statement or a script")
            if run := current_run.get():
                run.note_commit()
            if key := take_key():
                reply = self._run_on_new_stream(replace(request, key=key.text))
                key.taken = key.committed = reply.failure is None
                return reply
        check_counters(statements, self._lacks)
        reply = self._open(request)
        if reply.failure and _needs_upgrade(reply.failure):  # with its key, it cannot be applied beside an attempt without an answer
            return self._run_on_new_stream(replace(request, in_doubt=reply.failure.outcome is Outcome.UNKNOWN))
        if needs_cursor(steps, reply):
            return self._open(replace(request, as_cursor=True))
        self._adopt(reply)
        self._lacks &= ~_counters_set(steps, reply)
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
        reply = call(self.database, replace(request, steps=before + steps + after, baton=None, closes=True))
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
        request.baton = self._baton
        return call(self.database, request)

    def _run_inside(self, tx: Transaction, steps: list[Step]) -> Reply:
        """Runs steps that cannot commit. An error of their SQL leaves the transaction open."""
        if tx.failure:
            return Reply(failure=tx.failure)
        check_counters((s.statement for s in steps), self._lacks)
        tx.wrote = tx.wrote or any(s.statement.may_write for s in steps)
        try:
            reply = self._advance(tx, Request(kinds.STEP, steps, tx.baton))
            if not tx.failure and needs_cursor(steps, reply):
                reply = self._advance(tx, Request(kinds.STEP, steps, tx.baton, as_cursor=True))
        except BaseException as e:  # such as KeyboardInterrupt
            self._lose(tx, Failure(NO_ANSWER, f"a statement of the transaction has ended with {e!r}; roll it back"))
            raise
        self._lacks &= ~_counters_set(steps, reply)
        return reply

    def _advance(self, tx: Transaction, request: Request) -> Reply:
        if tx.baton:
            reply, begun = call(self.database, request), True
        else:
            reply = self._open(Request(kinds.BEGIN, [tx.opener, *request.steps], key=tx.key.text if tx.key else None))
            begun, reply.results = bool(reply.results), reply.results[1:]
        if begun and reply.baton and not reply.autocommit:
            tx.baton = reply.baton
        else:
            reply.failure = self._lose(tx, reply.failure or Failure("SQLITE_MISUSE", "the transaction has ended unexpectedly"))
        return reply

    def _lose(self, tx: Transaction, failure: Failure) -> Failure:
        """Ends a transaction that cannot go on. The ROLLBACK only frees the lock sooner, so nobody waits for it."""
        if failure.retryable:
            failure = replace(failure, message=f"the transaction is lost, and may be started over: {failure.message}")
        tx.failure = replace(failure, key=tx.key.text if tx.key else None)
        if tx.run:
            tx.run.lost |= failure.retryable
        if tx.key:
            tx.key.taken = False
        if tx.baton and failure.outcome is not Outcome.UNKNOWN:
            in_background(threading.Thread(target=self._send_rollback, args=(tx.baton,)))
        return tx.failure

    def _send_rollback(self, baton: str) -> Reply:
        database = replace(self.database, timeout=min(self.database.timeout, _ROLLBACK_TIMEOUT))
        return call(database, Request(kinds.ROLLBACK, [_ROLLBACK], baton))

    def _note_settings(self, steps: list[Step], reply: Reply) -> None:
        """Takes the results of the read-backs out of a reply."""
        results, reply.results = reply.results, []
        for i, result in enumerate(results):
            if name := i > 0 and steps[i - 1].statement.setting:
                self._settings[name] = int(result["rows"][0][0]["value"])
                self._unsettled = self._unsettled or reply.baton is None or reply.baton != self._baton
            else:
                reply.results.append(result)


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

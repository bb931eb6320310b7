"""A caller's key, which stands for all of some work: one write, batch or transaction.

Work that commits with it and then writes again is refused. That is recorded in the database under a second key,
so that no repeat takes the first commit for the whole.
"""

import hashlib
import sys
from contextvars import ContextVar
from dataclasses import replace

from . import _request as kinds
from ._call import Database, call
from ._errors import Failure, Outcome, ProgrammingError
from ._http import fits_header
from ._request import BEGIN_WRITE, COMMIT_STEP, Request, Step
from ._run import Run, current_run
from ._sql import Statement, Verb

_SECOND = "a key names one write, batch or transaction, and this is a second; put both in one"
_AFTER_ROLLBACK = "the transaction that the key names has been rolled back, so no other write can have it; write outside its block"
_AFTER_END = "the work that the key names has ended unfinished, so what it has left running cannot write"
_PARTLY = "an earlier call has committed with this key, and was refused a second write. Look in the database, and use a new key"
_LOOK = Step(Statement("SELECT 1", Verb.READ))


class Key:
    def __init__(self, text: str, of_once: bool) -> None:
        if not 0 < len(text) <= 255 or not fits_header(text):
            raise ProgrammingError("a key must have 1 to 255 printable ASCII characters, and no space at either end")
        self.text, self.of_once, self.outer = text, of_once, current_key()
        if self.outer:
            self.outer.used = True
        self.used = False  # its work has reached a database within its context
        self.committed = False
        self.sent_to: Database | None = None  # where it has committed, or may have
        self.unspent_at: Database | None = None  # where a transaction with it has changed nothing, and left it free
        self.failure: Failure | None = None  # why nothing more can be written under it
        self.ended = False  # its block has been left
        self.finished = False  # what its work has left running is other work
        self.holder: object | None = None  # the write or the transaction that has it
        self._idle_calls = 0  # the writes outside a transaction that have changed no row
        self._handled = sys.exc_info()[1]  # by whoever began its work
        self._holders_run: Run | None = None

    def is_free(self) -> bool:
        is_held = self.holder is not None and not (self._holders_run and self._holders_run.refusal())
        follows_commit = self.committed or self.outer is not None and self.outer.committed
        in_doubt = self.of_once and self.sent_to is not None  # with_key may repeat its write, which the node then compares
        return not (is_held or follows_commit or in_doubt or self.failure)

    def take(self, holder: object) -> None:
        self.holder, self._holders_run = holder, current_run.get()
        self.used = True

    def give_back(self, holder: object, rolled_back: bool = False) -> None:
        """After a rollback, the next write may well be a record of that failure, which a repeat would take for the work."""
        if self.holder is holder:
            self.holder = None
            if rolled_back and not (self._holders_run and self._holders_run.refusal()):
                self._fail(_AFTER_ROLLBACK)

    def is_failing(self) -> bool:
        """Reports whether an exception of its work is under way."""
        return sys.exc_info()[1] not in (None, self._handled)

    def for_call(self) -> str:
        """Returns what a write outside a transaction is sent with."""
        return f"{self._idle_calls}-{self._digest()}" if self._idle_calls else self.text

    def pass_over_call(self) -> None:
        """Follows such a write that has changed no row, as the UPDATE with which Django's save() begins. A repeat gets
        its recorded result, and so comes to the same next write."""
        self.committed, self.sent_to = False, None
        self._idle_calls += 1

    def note_commit(self, failure: Failure | None, sent_before: Database | None) -> None:
        """Follows the call for which sent_to was set."""
        self.committed |= failure is None
        if failure and failure.outcome is Outcome.NOT_APPLIED:
            self.sent_to = sent_before

    def refuse_write(self) -> Failure:
        """Returns the failure of a write that cannot have it. One that still has it can then no longer commit."""
        if self.failure:
            return self.failure
        spent = self.outer if self.outer and self.outer.committed else self
        refusal = self._fail(_SECOND)  # before the look at sent_to, so that whoever sets that sees it
        if spent.sent_to is None:
            return refusal
        mark = call(spent.sent_to, Request(kinds.WRITE, [BEGIN_WRITE, COMMIT_STEP], key=spent._partly(), closes=True)).failure
        unmarked = ""
        if mark and mark.outcome is not Outcome.KEY_USED:
            unmarked = f". A repeat may take the first for all of the work, since this was not recorded: {mark.message}"
        outcome = Outcome.PARTLY_APPLIED if spent.committed else Outcome.UNKNOWN
        self.failure = spent.failure = replace(refusal, message=_SECOND + unmarked, outcome=outcome)
        return self.failure

    def note_found(self, database: Database, found: Failure) -> Failure:
        """Takes a node's word that it has committed, and finds out whether that was all of its work."""
        mark = call(database, Request(kinds.READ, [_LOOK], key=self._partly(), closes=True)).failure
        if mark is None:
            self.failure = found
        elif mark.outcome is Outcome.KEY_USED:
            self.failure = replace(found, message=_PARTLY, outcome=Outcome.PARTLY_APPLIED)
        else:
            self.failure = replace(mark, outcome=Outcome.UNKNOWN, retryable=False, key=self.text)
        return self.failure

    def end(self, returned: bool) -> None:
        """Comes as its block is left. A transaction that is still open may go on only if the block has returned."""
        self.ended, self.finished = True, self.committed and not self.failure
        goes_on = returned and not self.of_once and self.holder is not None
        if not self.finished and not goes_on:
            self._fail(_AFTER_END)

    def _fail(self, message: str) -> Failure:
        self.failure = self.failure or Failure("SQLITE_MISUSE", message, key=self.text)
        return self.failure

    def _partly(self) -> str:
        """Is the same in all clients."""
        return f"partly-{self._digest()}"

    def _digest(self) -> str:
        return hashlib.sha256(self.text.encode()).hexdigest()


key_in_context: ContextVar[Key | None] = ContextVar("flotilla_key", default=None)


def current_key() -> Key | None:
    key = key_in_context.get()
    return None if key is None or key.finished else key


def awaits_transaction() -> bool:
    """Reports whether this is the work of `once`, which has yet to begin its transaction."""
    key = current_key()
    return key is not None and key.of_once and key.is_free()

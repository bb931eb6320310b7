"""Running work again, and naming it.

The client reports to these functions through context variables, since a library between them may hide errors, and
has no way to pass a key.
"""

import contextlib
from collections.abc import Callable, Generator
from contextvars import ContextVar
from dataclasses import dataclass
from time import monotonic, sleep
from typing import TypeVar

from ._call import pause
from ._errors import Failure, Outcome, ProgrammingError
from ._http import fits_header

# It outlasts a call that waits for the write lock and then uses all of its time, and is well within the life of a key's result.
DEFAULT_TIMEOUT = 60.0

T = TypeVar("T")


@dataclass
class Run:
    """One call of the function that `retry` was given."""

    outer: "Run | None"
    lost: bool = False
    committed: bool = False

    def note_commit(self) -> None:
        self.committed = True
        if self.outer:
            self.outer.note_commit()


@dataclass
class Key:
    """A caller's. It names one piece of work, and a second would be taken for a repeat of the first."""

    text: str
    of_once: bool = False
    taken: bool = False  # a write or a transaction has it, or has committed with it
    committed: bool = False
    found_committed: bool = False  # a transaction of an earlier call has


current_run: ContextVar[Run | None] = ContextVar("flotilla_run", default=None)
_current_key: ContextVar[Key | None] = ContextVar("flotilla_key", default=None)


def awaits_transaction() -> bool:
    """Reports whether this is the work of `once`, which has yet to begin its transaction."""
    key = _current_key.get()
    return key is not None and key.of_once and not key.taken


def take_key() -> Key | None:
    """Returns the caller's key, if there is one. Whoever fails to commit with it gives it back."""
    key = _current_key.get()
    if key and key.taken:
        raise ProgrammingError("a key names one write, batch or transaction, and this is a second; put both in one")
    if key:
        key.taken = True
    return key


def retry(work: Callable[[], T], timeout: float = DEFAULT_TIMEOUT) -> T:
    """Runs work that has a transaction, such as an ORM's, and runs it again if it fails after that transaction was lost.

    It does not if anything in the work may have committed. The work should change nothing outside the database, and
    must roll back when it fails, as a `with` block does. No run starts later than timeout seconds after the first has failed.
    """
    deadline, failures = None, 0
    while True:
        run = Run(current_run.get())
        outer = current_run.set(run)
        try:
            return work()
        except Exception:
            deadline = deadline or monotonic() + timeout
            if not run.lost or run.committed or monotonic() > deadline:
                raise
        finally:
            current_run.reset(outer)
        failures += 1
        sleep(pause(failures))


@contextlib.contextmanager
def _under(key: Key) -> Generator[None, None, None]:
    if not 0 < len(key.text) <= 255 or not fits_header(key.text):
        raise ProgrammingError("a key must have 1 to 255 printable ASCII characters, and no space at either end")
    outer = _current_key.set(key)
    try:
        yield
    finally:
        _current_key.reset(outer)


def with_key(key: str) -> contextlib.AbstractContextManager[None]:
    """Names the one write, batch or transaction of a block, which is then applied at most once within 24 hours.

    A repeated write or batch gets the result of the first, or the outcome KEY_USED if its SQL or arguments differ, or
    after ten minutes. A repeated transaction gets KEY_COMMITTED.
    """
    return _under(Key(key))


def once(key: str, work: Callable[[], object]) -> bool:
    """Is `retry` for a transaction that has a name, such as the id of a request.

    Of all calls with one key within 24 hours, by any process, at most one commits, and the others return False.
    So it is safe to call again after any error, and after a crash.
    """
    named = Key(key, of_once=True)
    try:
        with _under(named):
            retry(work)
    except Exception:
        if not named.found_committed:
            raise
    if not named.committed and not named.found_committed:
        # It may have caught a doubt.
        raise Failure("SQLITE_MISUSE", "the work of once() has returned without committing anything", Outcome.UNKNOWN, key=key).error()
    return named.committed

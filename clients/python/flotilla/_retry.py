"""Running work again, and naming it."""

import contextlib
from collections.abc import Callable, Generator
from time import monotonic, sleep
from typing import TypeVar

from ._budget import pause
from ._errors import Failure, Outcome
from ._key import Key, key_in_context
from ._request import BEGIN_WRITE
from ._run import Run, correct, current_run
from ._stream import Stream, Transaction

# It outlasts a call that waits for the write lock and then uses all of its time, and is well within the life of a key's result.
DEFAULT_TIMEOUT = 60.0

_ELSEWHERE = "What another thread writes for it, or a session flushes later, has no key, and a repeat would write that again"

T = TypeVar("T")


def retry(work: Callable[[], T], timeout: float = DEFAULT_TIMEOUT) -> T:
    """Runs work that has a transaction, such as an ORM's, and runs it again if that was lost, even if the work has caught the error.

    It does not if anything in the work may have committed. The work should change nothing outside the database, and
    must roll back when it fails, as a `with` block does. No run starts later than timeout seconds after the first has failed.
    The outcome of an error speaks for all of the work.
    """
    deadline, failures = None, 0
    while True:
        run = Run(current_run.get())
        outer = current_run.set(run)
        try:
            result = work()
            if failure := run.unfinished():
                raise failure.error()
            return result
        except Exception as e:
            deadline = deadline or monotonic() + timeout
            if not run.may_start_over() or monotonic() > deadline:
                run.end_with(e)
                raise
        finally:
            current_run.reset(outer)
        failures += 1
        sleep(pause(failures))


def _spend(key: Key) -> None:
    """Work that has changed nothing is done too."""
    if key.unspent_at and isinstance(tx := key.holder, Transaction) and not tx.wrote and not tx.failure:  # a later read has begun it
        tx.stream.commit(even_if_unchanged=True)
    elif key.unspent_at and key.is_free():
        stream = Stream(key.unspent_at)
        stream.begin(BEGIN_WRITE)
        stream.commit(even_if_unchanged=True)


@contextlib.contextmanager
def _under(key: Key) -> Generator[None, None, None]:
    outer, returned = key_in_context.set(key), False
    try:
        yield
        retry(lambda: _spend(key))
        if key.failure and key.failure.outcome in (Outcome.PARTLY_APPLIED, Outcome.UNKNOWN):  # the work has caught that
            raise key.failure.error()
        if not key.of_once and not key.used and not key.failure:
            raise Failure("SQLITE_MISUSE", f"the block of with_key() has written nothing. {_ELSEWHERE}", Outcome.UNKNOWN, key=key.text).error()
        returned = True
    except Exception as e:
        if key.sent_to:
            correct(e, Outcome.PARTLY_APPLIED if key.committed else Outcome.UNKNOWN)
        raise
    finally:
        key_in_context.reset(outer)
        key.end(returned)


def with_key(key: str) -> contextlib.AbstractContextManager[None]:
    """Names the one write, batch or transaction of a block, which is then applied at most once within 24 hours.

    A repeated write or batch gets the result of the first, or the outcome KEY_USED if its SQL or arguments differ, or
    after ten minutes. A repeated transaction gets KEY_COMMITTED. A transaction must begin within the block,
    and a block fails if its write may be still to come: if it has made no call, or has only read through SQLAlchemy.
    """
    return _under(Key(key, of_once=False))


def once(key: str, work: Callable[[], object]) -> bool:
    """Is `retry` for a transaction that has a name, such as the id of a request.

    Of all calls with one key within 24 hours, by any process, at most one commits, and the others return False.
    So it is safe to call again after any error, and after a crash. If the work commits and then writes again,
    that is refused, and this call and each repeat raise PARTLY_APPLIED.
    """
    named = Key(key, of_once=True)

    def was_done_before() -> bool:
        return named.failure is not None and named.failure.outcome is Outcome.KEY_COMMITTED

    try:
        with _under(named):
            retry(work)
    except Exception:
        if not was_done_before():
            raise
    if named.committed or was_done_before():
        return named.committed
    if named.failure and named.failure.outcome is not Outcome.NOT_APPLIED:
        raise named.failure.error()
    raise Failure("SQLITE_MISUSE", f"the work of once() has returned without committing anything. {_ELSEWHERE}", Outcome.UNKNOWN, key=key).error()

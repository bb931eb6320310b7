"""What one run of some work has committed, lost or left in doubt. Every outcome of the work is computed from that.

The client reports to it through a context variable, since a library between the two may hide errors.
"""

from collections.abc import Callable, Iterator
from contextvars import ContextVar
from dataclasses import replace
from time import sleep

from ._errors import NO_ANSWER, Error, Failure, Outcome
from ._request import Reply

INTERRUPTED = Failure(NO_ANSWER, "the call was interrupted", Outcome.UNKNOWN)


class Run:
    """One call of the function that `retry` was given. Tasks and threads that it has started may outlive that."""

    def __init__(self, outer: "Run | None") -> None:
        self.outer = outer
        self.committed = False
        self.doubts: dict[object, Failure] = {}  # by the write's key, or the transaction
        self.loss: Failure | None = None  # of a transaction that might commit in another run
        self.sending: set[object] = set()  # the calls under way that may commit
        self._fenced = False

    def note_loss(self, failure: Failure, wrote: bool) -> None:
        """If the work can still start over, nothing more of this run may commit."""
        untouched = not self.committed and not self.doubts
        if untouched or wrote:
            self.loss = self.loss or failure
        self._fenced |= untouched

    def may_start_over(self) -> bool:
        if self._fenced:
            self._await_calls()
        return self._fenced and not self.committed and not self.doubts

    def end_with(self, error: BaseException) -> None:
        """Gives an error the outcome of all the work. That stays true only if what the work has left running commits nothing."""
        errors = list(_errors_in(error))
        if errors:
            self.loss = self.loss or Failure(errors[0].code, str(errors[0]))
            self._fenced = True
            self._await_calls()
        for e in errors:
            if e.kept_in is self:
                e.amend(Outcome.NOT_APPLIED)
        correct(error, Outcome.UNKNOWN if self.doubts else Outcome.PARTLY_APPLIED if self.committed else Outcome.NOT_APPLIED)

    def _await_calls(self) -> None:
        """Each has a timeout."""
        while self.sending:
            sleep(0.01)

    def unfinished(self) -> Failure | None:
        """Returns why work that has returned normally is not done."""
        return next(iter(self.doubts.values()), self.loss)

    def refusal(self) -> Failure | None:
        """Returns why nothing more may be written in it."""
        if not self._fenced or self.loss is None:
            return self.outer and self.outer.refusal()
        return replace(self.loss, message=f"this run of the work has been given up, after: {self.loss.message}", retryable=False)


current_run: ContextVar[Run | None] = ContextVar("flotilla_run", default=None)


def _outwards(run: Run | None) -> Iterator[Run]:
    while run:
        yield run
        run = run.outer


def commit_in(began_in: Run | None, name: object, send: Callable[[], Reply]) -> Reply:
    """Makes a call that may commit, unless its run has been given up. A later success under its name ends a doubt."""
    if began_in is None and current_run.get() is None:
        return send()
    runs = {*_outwards(began_in), *_outwards(current_run.get())}
    call, failure, stays_open = object(), None, False
    for run in runs:
        run.sending.add(call)  # before the look at the fence, so that whoever sets that sees this call
    try:
        failure = next(filter(None, map(Run.refusal, runs)), None)
        if failure:
            return Reply(failure=failure)
        failure = INTERRUPTED
        reply = send()
        failure, stays_open = reply.failure, reply.baton is not None and not reply.autocommit  # as after an inner RELEASE
        return reply
    finally:
        for run in runs:
            if failure and failure.outcome is Outcome.UNKNOWN:
                run.doubts[name] = failure
            elif failure.outcome is not Outcome.NOT_APPLIED if failure else not stays_open:
                run.committed = True
                run.doubts.pop(name, None)
            run.sending.discard(call)


def _errors_in(error: BaseException) -> Iterator[Error]:
    """Yields it, and those that a library has wrapped in it."""
    seen: set[int] = set()
    cause: BaseException | None = error
    while cause and id(cause) not in seen:
        seen.add(id(cause))
        if isinstance(cause, Error):
            yield cause
        cause = cause.__cause__ or cause.__context__


def correct(error: BaseException, outcome: Outcome) -> None:
    """Makes an error speak for work that has committed something, or may have."""
    for e in _errors_in(error):
        if e.outcome is Outcome.NOT_APPLIED and outcome is not Outcome.NOT_APPLIED:
            e.amend(outcome)

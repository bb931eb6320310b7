"""The errors of DB-API, each of which says whether its write happened."""

import enum
from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

NO_ANSWER = "NO_ANSWER"  # the code of a failure that no node has given


class Outcome(enum.Enum):
    """Speaks for all attempts of a call."""

    NOT_APPLIED = "nothing was committed"
    PARTLY_APPLIED = "what it changed before the error is committed"
    UNKNOWN = "it may have been applied"
    KEY_USED = "an earlier call with its key has run"
    KEY_COMMITTED = "a transaction with its key has committed"


class Warning(Exception):
    """DB-API asks for it. Nothing raises it."""


class Error(Exception):
    """The failure of a call."""

    outcome: Outcome = Outcome.NOT_APPLIED
    code: str = "SQLITE_MISUSE"
    """The cause, such as SQLITE_CONSTRAINT, UNAUTHORIZED or NO_ANSWER."""
    retryable: bool = False
    """The cause may pass, and it is safe to start the work over."""
    key: str | None = None
    """That of the write or the transaction, if it had one."""
    request_id: str | None = None
    """Set if the node that gave the cause has a line about the call in its log."""
    kept_in: object = None
    """The run whose open transaction has the rows of an OR FAIL. It is not for applications."""

    def amend(self, outcome: Outcome) -> None:
        """Makes it speak for more than its own call. It is not for applications."""
        text = str(self).removesuffix(f"; {self.outcome.value}")
        self.outcome, self.retryable = outcome, False
        self.args = (text if outcome is Outcome.NOT_APPLIED else f"{text}; {outcome.value}",)


class InterfaceError(Error):
    """The address or an option is malformed."""


class DatabaseError(Error):
    pass


class DataError(DatabaseError):
    """A value cannot travel, or is too large."""


class OperationalError(DatabaseError):
    """The SQL, the token, the cluster or the network has failed."""


class IntegrityError(DatabaseError):
    """A constraint has failed."""


class InternalError(DatabaseError):
    """The call has met a bug in Flotilla."""


class ProgrammingError(DatabaseError):
    """The client is used in a wrong way."""


class NotSupportedError(DatabaseError):
    """Flotilla does not allow that statement."""


_CLASSES: dict[str, type[DatabaseError]] = {
    "SQLITE_CONSTRAINT": IntegrityError, "SQLITE_MISMATCH": DataError, "SQLITE_TOOBIG": DataError, "TOO_LARGE": DataError,
    "SQLITE_MISUSE": ProgrammingError, "ARGS_INVALID": ProgrammingError, "SQLITE_AUTH": NotSupportedError,
    "INTERNAL_ERROR": InternalError,
}
_OUTCOMES = {
    "OUTCOME_UNKNOWN": Outcome.UNKNOWN, "IDEMPOTENCY_EXPIRED": Outcome.KEY_USED, "IDEMPOTENCY_MISMATCH": Outcome.KEY_USED,
    "KEY_UNDONE": Outcome.KEY_USED, "KEY_COMMITTED": Outcome.KEY_COMMITTED,
}


@dataclass(frozen=True)
class Failure:
    """Why an attempt or a call has failed."""

    code: str
    message: str
    outcome: Outcome = Outcome.NOT_APPLIED
    retryable: bool = False
    key: str | None = None
    request_id: str | None = None
    cause: BaseException | None = None
    stranger: bool = False  # what answered is no node, nor a proxy in front of one
    wait: float = 0  # what its node asks for, if that is overloaded

    def error(self) -> DatabaseError:
        # An error of SQL reads as in sqlite3, since libraries go by its text.
        text = self.message if self.code.startswith("SQLITE_") else f"{self.code}: {self.message}"
        if self.outcome in (Outcome.PARTLY_APPLIED, Outcome.UNKNOWN):
            text += f"; {self.outcome.value}"
        if self.outcome is Outcome.UNKNOWN and self.key:
            text += f" (key {self.key})"
        e = _CLASSES.get(self.code, OperationalError)(text)
        e.outcome, e.code, e.retryable, e.key, e.request_id = self.outcome, self.code, self.retryable, self.key, self.request_id
        e.__cause__ = self.cause
        return e


def answered(error: Mapping[str, Any]) -> Failure:
    """Returns what a node's error says of the one attempt that got it."""
    code: str = error["code"]
    message: str = error["message"].removeprefix(f"{code}: ")
    if error.get("not_undone"):
        return Failure(code, message, Outcome.PARTLY_APPLIED)
    if code == "OUTCOME_UNKNOWN" and "DATABASE_SUSPENDED" in message:
        return Failure("DATABASE_SUSPENDED", message, Outcome.UNKNOWN)
    return Failure(code, message, _OUTCOMES.get(code, Outcome.NOT_APPLIED), code in ("NOT_APPLIED", "OUTCOME_UNKNOWN"))

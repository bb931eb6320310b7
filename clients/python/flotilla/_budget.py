"""Retries must not keep a cluster overloaded once the cause has gone. clients/go/budget.go states the rule, which all clients follow."""

import math
import random
import threading
from dataclasses import dataclass
from time import monotonic

from ._errors import Failure

_MAX_PAUSE = 0.4
# It bounds the doubling, and not what a node asks for.
_MAX_OVERLOAD_PAUSE = 2.0
# So many seconds of piling up spend the budget. It stays so for _SPENT_FOR, in which the nodes return from an outage.
_SECONDS_TO_SPEND, _SPENT_FOR = 4, 15.0
# How long overload may hold a call meanwhile.
_MAX_HOLD = 3.0
# How many successes a database can save up. Without any, it gets a repeat every _OVERLOAD_GAP.
_MAX_CREDIT, _OVERLOAD_GAP = 10, 1.0
# A database counts as away after longer than any failover, and then gets a repeat every _AWAY_GAP.
_AWAY_AFTER, _AWAY_GAP = 3.0, 0.1
# After a refusal for overload, another node would only pass the call on. Yet one attempt in so many goes there,
# since the node that refuses may have lost its cluster.
ELSEWHERE_EVERY = 3
# A larger body waits for a node's consent, if that is likely to refuse it.
LARGE_BODY = 256 << 10

_jitter = random.SystemRandom()  # which leaves the application's seed alone


def pause(failures: int) -> float:
    """Returns how long to wait after so many failures."""
    return min(0.002 * 2 ** min(failures, 16), _MAX_PAUSE) * _jitter.uniform(0.5, 1)


def overload_pause(asked: float, n: int) -> float:
    """Returns how long to wait for the nth time, if a node has asked for so long."""
    return max(asked, min(asked * 2 ** min(n - 1, 16), _MAX_OVERLOAD_PAUSE)) * _jitter.uniform(0.5, 1.5)


def asked_wait(header: str | None) -> float:
    """Takes the header Flotilla-Wait, and returns 0 unless the answer is a refusal for overload. A node of release 0.2 marks none."""
    return min(float(header), 65_535) / 1000 if header and header.isdecimal() else 0


def over_budget(why: str) -> Failure:
    """It is not retryable, or `retry` would go on in the call's place."""
    return Failure("NOT_APPLIED", f"gave up early, since calls come faster than the cluster serves them: {why}")


@dataclass
class _Pace:
    """That of one database's repeats."""

    credit: int = 0
    failing_since: float | None = None  # None if the last attempt was served
    repeated: float = -math.inf


class Budget:
    """One cluster's. It counts the calls that a failure holds up, and those of them that are then served."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._second = -math.inf  # when the counts began
        self._held_up = self._served = 0
        self._piling_up = 0  # for so many seconds on end
        self._spent_until = -math.inf
        self._paces: dict[str, _Pace] = {}  # of the databases that have needed one

    def count(self, held_up: int, served: int) -> None:
        with self._lock:
            now = monotonic()
            if now - self._second >= 1:
                self._piling_up = self._piling_up + 1 if self._held_up > 1 + self._served * 1.5 else 0
                if self._piling_up >= _SECONDS_TO_SPEND:
                    self._spent_until = now + _SPENT_FOR
                self._second, self._held_up, self._served = now, 0, 0
            self._held_up += held_up
            self._served += served

    def is_spent(self) -> bool:
        return monotonic() < self._spent_until

    def is_too_long(self, held: float) -> bool:
        """Takes how long overload holds a call."""
        return held > _MAX_HOLD and self.is_spent()

    def note_served(self, database: str) -> None:
        if pace := self._paces.get(database):
            with self._lock:
                pace.credit, pace.failing_since = min(pace.credit + 1, _MAX_CREDIT), None

    def allows(self, database: str, follows_overload: bool) -> bool:
        """Reports whether a repeat may go now."""
        with self._lock:
            now, pace = monotonic(), self._paces.setdefault(database, _Pace())
            pace.failing_since = pace.failing_since or now
            is_away, is_rationed = now - pace.failing_since >= _AWAY_AFTER, follows_overload and self.is_spent()
            if is_rationed and pace.credit > 0:
                pace.credit -= 1
            elif now - pace.repeated < (_OVERLOAD_GAP if is_rationed else _AWAY_GAP if is_away else 0):
                return False
            pace.repeated = now
            return True

"""Retries must not keep a cluster overloaded once the cause has gone. clients/go/budget.go states the rule, which all clients follow."""

import math
import random
import threading
from time import monotonic

from ._errors import Failure

_MAX_PAUSE = 0.4
# It bounds the doubling, and not what a node asks for.
_MAX_OVERLOAD_PAUSE = 2.0
# So many seconds of piling up spend the budget. It stays so for _SPENT_FOR, in which the backlog goes.
_SECONDS_TO_SPEND, _SPENT_FOR = 4, 15.0
# After so long it lapses, to see whether calls still pile up. Fixed workers that give up and return look as if they did.
_MAX_SPENT = 60.0
# How long overload may hold a call that is over budget.
MAX_HOLD = 3.0
# How many successes a database can save up. Without any, it gets a repeat every _OVERLOAD_GAP.
_MAX_CREDIT, _OVERLOAD_GAP = 10, 1.0
# A database counts as away after longer than any failover. Its repeats are then _AWAY_GAP apart, and any attempt
# waits up to _ASKING_GAP for the last, which may hold a connection to a node that is well.
_AWAY_AFTER, _AWAY_GAP, _ASKING_GAP = 3.0, 0.1, 1.0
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


class Pace:
    """That of one database's reads, or of its other calls, which a full disk or a lock can stop by themselves."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._credit = 0
        self._rationed = -math.inf  # when a repeat after overload last went
        self._failing_since: float | None = None  # None if its leader has answered the last attempt
        self._asked = 0.0  # when one last began or failed since then
        self._turn = 0  # counts those that began
        self._is_asking = False  # the last of them is under way

    def note_served(self) -> None:
        with self._lock:
            self._credit, self._failing_since = min(self._credit + 1, _MAX_CREDIT), None

    def note_failed(self, turn: int, is_overload: bool) -> None:
        with self._lock:
            self._asked, self._is_asking = monotonic(), self._is_asking and turn != self._turn
            self._failing_since = None if is_overload else self._failing_since or self._asked

    def take_turn(self, is_repeat: bool) -> int | None:
        """Returns None if an attempt must wait, since the database is away."""
        with self._lock:
            if self._failing_since is None:
                return 0
            now, gap = monotonic(), _ASKING_GAP if self._is_asking else _AWAY_GAP if is_repeat else 0
            if now - self._asked > _AWAY_AFTER:  # nobody has asked, so nothing is known
                self._failing_since = None
            elif now - self._failing_since >= _AWAY_AFTER and now - self._asked < gap:
                return None
            self._asked, self._is_asking, self._turn = now, True, self._turn + 1
            return self._turn

    def take_ration(self) -> bool:
        """Reports whether a repeat after overload may go now, for a call that is over budget."""
        with self._lock:
            if self._credit == 0 and monotonic() - self._rationed < _OVERLOAD_GAP:
                return False
            self._credit, self._rationed = max(self._credit - 1, 0), monotonic()
            return True


class Pile:
    """It counts the calls that a failure holds up, and those of them that are then served. None waits merely for its turn to be sent."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._second = -math.inf  # when the counts began
        self._held_up = self._served = 0
        self._run_seconds = self._run_held_up = 0  # of the seconds on end in which calls have piled up
        self._rate = 0.0  # of the calls that have spent the budget. Far fewer do not keep it so, since they may be just those that gave up
        self._spent_since = self._spent_until = -math.inf

    def count(self, held_up: int, served: int) -> bool:
        """Reports whether calls pile up."""
        with self._lock:
            now = monotonic()
            if now - self._second >= 1:
                self._judge(now)
                self._second, self._held_up, self._served = now, 0, 0
            self._held_up += held_up
            self._served += served
            return self._run_seconds >= _SECONDS_TO_SPEND

    def _judge(self, now: float) -> None:
        """Takes in the latest second."""
        if not (is_spent := now < self._spent_until):
            self._spent_since, self._rate = now, 0
        if now - self._spent_since >= _MAX_SPENT:
            self._run_seconds, self._run_held_up, self._spent_until = 0, 0, now
        elif self._held_up <= max(1 + self._served * 1.5, self._rate / 2) or now - self._second > _SPENT_FOR:
            self._run_seconds = self._run_held_up = 0
        else:
            self._run_seconds, self._run_held_up = self._run_seconds + 1, self._run_held_up + self._held_up
        if self._run_seconds >= _SECONDS_TO_SPEND:
            self._spent_until = now + _SPENT_FOR
            if not is_spent:
                self._rate = min(self._held_up, self._run_held_up / self._run_seconds)

    def is_spent(self) -> bool:
        return monotonic() < self._spent_until


class Budget:
    """One cluster's. It has one pile for the calls that overload holds up, and one for those that an outage does."""

    def __init__(self) -> None:
        self.overload, self.outage = Pile(), Pile()
        self.paces: dict[str, tuple[Pace, Pace]] = {}  # of the databases that have had a failure: of their other calls, and of their reads

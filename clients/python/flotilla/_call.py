"""A call sends the same bytes, at any node, until their answer is definite."""

import http.client
import json
import os
import queue
import threading
from collections.abc import Callable
from dataclasses import dataclass, replace
from time import monotonic, monotonic_ns, sleep

from ._budget import ELSEWHERE_EVERY, LARGE_BODY, MAX_HOLD, Pace, Pile, asked_wait, over_budget, overload_pause, pause
from ._cluster import MAX_SILENCE, Cluster, Node, in_background
from ._errors import NO_ANSWER, Failure, Outcome, answered
from ._http import Exchange, fits_header, headers_for
from ._request import MALFORMED, READ, Reply, Request, open_cursor

# The patience with a read that cannot go to the leader, so that no probe sees the node that has it.
_BLIND_PATIENCE = 5.0
# How often an address may take a request and give no answer, in a cluster that has never answered, before it
# counts as a bad one. That takes about a second.
_BROKEN_TRIES = 10
# Once a node has answered, there are others to try, and this one again.
_FIRST_DIAL_TIMEOUT, _DIAL_TIMEOUT = 3.0, 1.0
_MISDIRECTED = 421


@dataclass(frozen=True)
class Database:
    name: str
    cluster: Cluster
    token: Callable[[], str]
    timeout: float


def call(database: Database, request: Request) -> Reply:
    """If no answer was definite, the reply has only a failure, which speaks for all attempts."""
    try:
        token = database.token().strip()
        if not fits_header(token):
            raise ValueError("it has characters that no token has")
    except Exception as e:
        outcome = Outcome.UNKNOWN if request.in_doubt else Outcome.NOT_APPLIED
        return Reply(failure=Failure("UNAUTHORIZED", f"getting the token of {database.name}: {e}", outcome, key=request.key, cause=e))
    reply = _Call(database, request, token).run()
    if request.lane and (reply.autocommit or not reply.baton):
        request.lane.release()
    return reply


@dataclass
class _Attempt:
    node: Node
    sent: bool
    result: Reply | Failure  # a reply only if it is definite


class _Ended(Exception):
    """The call needs no more from an attempt."""


class _Call:
    """Its attempts run one after another on the caller's thread. One that joins a slow one has a thread of its own."""

    def __init__(self, database: Database, request: Request, token: str) -> None:
        self.database, self.cluster, self.request, self.token = database, database.cluster, request, token
        self.body = request.encode()
        self.headers = headers_for(token) + (f"Idempotency-Key: {request.key}\r\n" if request.key else "")
        self.deadline = monotonic() + database.timeout
        self.joiners: queue.SimpleQueue[_Attempt] = queue.SimpleQueue()  # that have ended
        self.reply: Reply | None = None  # set once, which ends the call
        # The rest belongs to the caller's thread.
        self.joining = 0
        self.patience = request.kind.patience * (1 + (len(self.body) >> 20))
        self.last_start = 0.0
        self.last_node: Node | None = None
        self.last_failure: Failure | None = None
        self.failures = self.strangers = 0
        self.pauses = self.overloads = 0  # the latter are those after a refusal for overload
        self.pile: Pile | None = None  # that has counted it as held up
        self.is_surplus = False  # an outage had piled calls up before it
        self.overload_since = 0.0
        self.turn = 0  # that of its latest attempt, at its pace
        self.sent = False  # some attempt may have reached a node
        self.doubt = request.in_doubt  # some attempt may have been applied

    def run(self) -> Reply:
        if os.getpid() != self.cluster.process:  # a fork in C, as uWSGI's, runs no hook of Python's
            self.cluster.forget_connections()
        try:
            while self.reply is None:
                if self.may_send():
                    node = self.cluster.pick(self.database.name, self.token, self.last_node)
                    is_first = self.last_failure is None
                    if is_first and self.request.kind is READ and self.cluster.reached and node is not self.cluster.leaders.get(self.database.name):
                        self.patience = _BLIND_PATIENCE
                    self.last_start = monotonic()
                    self.note(self.attempt(node, self.look_around))
                if self.reply is None:
                    self.take_pause()
            return self.reply
        finally:
            self.reply = self.reply or Reply()  # an interrupt ends the joiners too

    def pace(self) -> Pace | None:
        paces = self.cluster.budget.paces.get(self.database.name)
        return paces and paces[self.request.only_reads()]

    def may_send(self) -> bool:
        if (pace := self.pace()) is None or self.request.kind.finishes:
            return True
        if self.last_failure and self.last_failure.wait and self.is_over_budget():
            return not self.gives_up(0) and pace.take_ration()
        turn = pace.take_turn(self.last_failure is not None)
        self.turn = self.turn if turn is None else turn
        return turn is not None

    def is_over_budget(self) -> bool:
        return self.is_surplus or self.cluster.budget.overload.is_spent()

    def gives_up(self, ahead: float) -> bool:
        """A call that may have been applied goes on, to find out."""
        kind = self.request.kind
        may_give_up = self.overloads > 0 and not kind.finishes and not (kind.commits and (self.doubt or self.joining))
        return may_give_up and monotonic() - self.overload_since + ahead > MAX_HOLD and self.is_over_budget()

    def take_pause(self) -> None:
        """May end the call."""
        if self.pile is None and not self.request.kind.finishes:
            by_outage = not (self.last_failure and self.last_failure.wait)
            self.pile = self.cluster.budget.outage if by_outage else self.cluster.budget.overload
            self.is_surplus = self.pile.count(1, 0) and by_outage
        if (failure := self.last_failure) and failure.wait:
            self.overloads, self.overload_since = self.overloads + 1, self.overload_since or monotonic()
            length = overload_pause(failure.wait, self.overloads)
            if self.gives_up(length):
                return self.fail(over_budget(failure.message), beside_another=False)
        else:
            self.pauses += 1
            length = pause(self.pauses)
        sleep(max(0, min(length, self.deadline - monotonic())))
        self.look_around(may_join=False)

    def attempt(self, node: Node, look_around: Callable[[], None] | None) -> _Attempt:
        began = monotonic()

        def tick() -> None:
            if look_around:
                look_around()
            if self.reply is not None:
                raise _Ended
            if monotonic() - began >= MAX_SILENCE and self.cluster.should_leave(node, self.database.name, self.token):
                raise ConnectionError("the node has gone silent, or has lost its cluster")

        exchange, streams = Exchange(node.pool, tick, self.request.lane), False
        try:
            result = self.exchange(node, exchange)
            streams = isinstance(result, Reply) and result.rows is not None
        except (_Ended, *MALFORMED) as e:
            outcome = Outcome.UNKNOWN if exchange.sent else Outcome.NOT_APPLIED
            result = Failure(NO_ANSWER, f"no answer from {node.address}: {e}", outcome, retryable=True, cause=e)
        finally:
            if not streams:
                exchange.close()
        return _Attempt(node, exchange.sent, result)

    def exchange(self, node: Node, exchange: Exchange) -> Reply | Failure:
        name, request = self.database.name, self.request
        dial_timeout = min(_DIAL_TIMEOUT if self.cluster.reached else _FIRST_DIAL_TIMEOUT, self.database.timeout)
        echo = f"{monotonic_ns():x}"  # which differs between forked processes too, and takes no call of the system
        headers = f"{self.headers}Flotilla-Echo: {echo}\r\n" + ("" if node.given else f"Flotilla-Cluster: {node.cluster}\r\n")
        budget = self.cluster.budget
        asks_first = len(self.body) > LARGE_BODY and not request.kind.finishes and (self.overloads > 0 or budget.overload.is_spent() or budget.outage.is_spent())
        response = exchange.send(f"/db/{name}/{request.path()}", headers, self.body or None, dial_timeout, asks_first)
        if response.getheader("Flotilla-Echo", echo) != echo:
            raise ConnectionError("the answer is that of another request")
        if response.status == _MISDIRECTED and not node.given:
            return Failure(NO_ANSWER, f"{node.address} has passed to another cluster", retryable=True)
        if response.status != 200 or not response.getheader("Content-Type", "").startswith("application/json"):
            return _with_headers(_refusal_of(node, response), response)
        reply = open_cursor(exchange, response, self.database.timeout) if request.as_cursor else request.decode(exchange.read(response))
        failure = reply.failure = reply.failure and _with_headers(reply.failure, response)
        setback = None if failure is None or self.is_definite(failure) else failure
        self.cluster.note_answer(node, setback is None, name, response.getheader("Flotilla-Leader"), response.getheader("Flotilla-Cluster"))
        if setback is None:
            self.cluster.refresh_list(node, name, self.token)
        return setback or reply

    def is_definite(self, failure: Failure) -> bool:
        """Reports whether a node's error speaks for all attempts. A refusal speaks only for its own."""
        if failure.outcome is Outcome.UNKNOWN or failure.code == "DATABASE_SUSPENDED":
            return False
        return not failure.retryable or self.request.kind.ends_transaction

    def look_around(self, may_join: bool = True) -> None:
        """May end the call. may_join says that the caller's own attempt is running."""
        while not self.joiners.empty():
            self.joining -= 1
            self.note(self.joiners.get(), beside_another=may_join)
        if self.reply is not None:
            return
        if monotonic() >= self.deadline:
            last = self.last_failure or Failure(NO_ANSWER, "no answer")
            message = f"gave up after {self.database.timeout:g} s; the last attempt got: {last.message}"
            self.fail(replace(last, message=message, retryable=True), beside_another=may_join)
        elif may_join and monotonic() - self.last_start >= self.patience and self.may_send():
            self.last_start, self.patience = monotonic(), 2 * self.patience
            node = self.cluster.pick(self.database.name, self.token, self.last_node)
            self.joining += in_background(threading.Thread(target=lambda: self.joiners.put(self.attempt(node, None))))

    def note(self, attempt: _Attempt, beside_another: bool = False) -> None:
        if self.reply is not None:
            return
        if isinstance(failure := attempt.result, Reply):
            self.reply = failure
            if pace := self.pace():
                pace.note_served()
            if self.pile:
                self.pile.count(0, 1)
            return
        self.sent |= attempt.sent
        self.doubt |= failure.outcome is Outcome.UNKNOWN
        self.last_failure, self.failures = failure, self.failures + 1
        self.last_node = None if failure.wait and self.failures % ELSEWHERE_EVERY else attempt.node
        self.strangers += failure.stranger and attempt.node.given
        if failure.code == NO_ANSWER:
            self.cluster.note_failure(attempt.node)
        if failure.retryable and not self.request.kind.finishes:
            paces = self.cluster.budget.paces.setdefault(self.database.name, (Pace(), Pace()))
            paces[self.request.only_reads()].note_failed(self.turn, failure.wait > 0)
        if self.is_hopeless(failure):  # a new transaction mends that, unlike a bad address
            self.fail(replace(failure, retryable=failure.retryable and self.request.kind.once), beside_another)

    def is_hopeless(self, failure: Failure) -> bool:
        given, reached = len(self.cluster.given), self.cluster.reached
        if self.request.kind.once and self.sent:
            return True
        if failure.stranger:
            return self.strangers >= given and (not self.doubt or not reached)
        if failure.code != NO_ANSWER:
            return not failure.retryable
        return not reached and self.failures >= given + (_BROKEN_TRIES if self.sent else 0)

    def fail(self, failure: Failure, beside_another: bool) -> None:
        unknown = self.request.kind.commits and (self.doubt or beside_another or self.joining > 0)
        outcome = Outcome.UNKNOWN if unknown else Outcome.NOT_APPLIED
        self.reply = Reply(failure=replace(failure, key=self.request.key, outcome=outcome, retryable=failure.retryable and not unknown))


def _with_headers(failure: Failure, response: http.client.HTTPResponse) -> Failure:
    return replace(failure, request_id=response.getheader("X-Request-Id"), wait=asked_wait(response.getheader("Flotilla-Wait")))


def _refusal_of(node: Node, response: http.client.HTTPResponse) -> Failure:
    """Reads an answer that is no Hrana: a node's refusal, a proxy's, or a stranger's page."""
    status, body = response.status, b""
    try:
        body = response.read(1 << 20)
        error = json.loads(body)
        failure = answered(error) if error["error"] == error["message"] else None  # only a node's repeats itself
    except MALFORMED:
        failure = None  # the status says enough
    if failure is None:
        stranger = status < 500 and status not in (408, 429)
        message = f"{node.address} does not answer like a Flotilla node: {status} {body[:100]!r}"
        failure = Failure(NO_ANSWER, message, retryable=not stranger, stranger=stranger)
    may_have_run = (status < 300 or status >= 500) and failure.code != "NOT_APPLIED"
    return replace(failure, outcome=Outcome.UNKNOWN) if may_have_run else failure

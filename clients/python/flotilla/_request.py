"""A request runs steps on a stream, until one fails."""

import http.client
import json
import math
import os
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from json.encoder import encode_basestring as quote
from time import monotonic
from typing import Any, NamedTuple

from ._errors import NO_ANSWER, Failure, answered
from ._http import Exchange, Lane
from ._sql import Statement, Verb
from ._values import WireRow

Result = dict[str, Any]  # Hrana's

_decoder = json.JSONDecoder(parse_int=float)  # a node writes -0.0 as -0, and an integer as text


def _parse(text: bytes) -> Any:
    return _decoder.decode(text.decode())


class Step(NamedTuple):
    statement: Statement
    fields: str = ""  # of its JSON beside the SQL, each after a comma


BEGIN_WRITE = Step(Statement("BEGIN IMMEDIATE", Verb.BEGIN))
BEGIN_READ = Step(Statement("BEGIN TRANSACTION READONLY", Verb.BEGIN))
COMMIT_STEP = Step(Statement("COMMIT", Verb.COMMIT))


@dataclass(frozen=True)
class Kind:
    """Says when a request may be sent again."""

    commits: bool = False  # an attempt may commit something, so that one without an answer leaves doubt
    once: bool = False  # a second arrival would end its transaction
    patience: float = math.inf  # how long an attempt may take before another joins it, in case a proxy has swallowed the first
    ends_transaction: bool = False  # NOT_APPLIED is the transaction's fate, and not only the attempt's

    @property
    def finishes(self) -> bool:
        """It is part of an open transaction, which the budget never holds back."""
        return self.once or self.ends_transaction


READ = Kind(patience=35)  # past a node's limit, since a second report slows the first
WRITE = Kind(commits=True, patience=2)  # it has a key
BEGIN = Kind()  # a second would end the first
STEP = Kind(once=True)
COMMIT = Kind(commits=True, patience=2, ends_transaction=True)
ROLLBACK = Kind(ends_transaction=True)

_ROLL_BACK = ',{"condition":{"type":"not","cond":{"type":"is_autocommit"}},"stmt":{"sql":"ROLLBACK"}}'


@dataclass
class Reply:
    results: list[Result] = field(default_factory=list[Result])  # of the steps before the failure
    failure: Failure | None = None
    rows: Iterator[WireRow] | None = None  # of a cursor
    baton: str | None = None  # continues the stream, unless the call has failed as a whole or has closed that
    autocommit: bool = False


@dataclass
class Request:
    kind: Kind
    steps: list[Step]
    baton: str | None = None
    key: str | None = None
    lane: Lane | None = None  # that of its transaction, if that spans calls
    rolls_back: bool = False  # it ends a transaction that a failed step has left open
    closes: bool = False  # it ends its stream
    as_cursor: bool = False  # the rows of its one step are streamed
    lacks: int = 0  # the counters that are out of date on its stream, which a node then refuses to read
    in_doubt: bool = False  # an earlier request with its key may have been applied
    reads_feed: str = ""  # the query of one that has no steps, and whose one result is a page of the change feed

    def only_reads(self) -> bool:
        locks = (s.statement.may_write or s.statement.verb is Verb.BEGIN and "IMMEDIATE" in s.statement.sql.upper() for s in self.steps)
        return self.kind is READ or self.kind is BEGIN and not any(locks)

    def path(self) -> str:
        return f"changes?{self.reads_feed}" if self.reads_feed else "v3/cursor" if self.as_cursor else "v3/pipeline"

    def encode(self) -> bytes:
        if self.reads_feed:
            return b""
        # By this name a node ends an attempt whose answer was lost.
        head = '{"begin":"%s",' % os.urandom(16).hex() if self.kind is BEGIN else "{"
        if self.baton is not None:
            head += '"baton":%s,' % quote(self.baton)
        stmts = [f'"stmt":{{"sql":{quote(s.statement.sql)}{s.fields}}}' for s in self.steps]
        end = f',"lacks":{self.lacks}}}' if self.lacks else "}"
        tail = ('{"type":"get_autocommit"},{"type":"close"}]' if self.closes else '{"type":"get_autocommit"}]') + end
        if self.as_cursor:
            return f'{head}"batch":{{"steps":[{{{stmts[0]}}}]}}{end}'.encode()
        if len(stmts) == 1:
            return f'{head}"requests":[{{"type":"execute",{stmts[0]}}},{tail}'.encode()
        later = "".join([f',{{"condition":{{"type":"ok","step":{i}}},{stmt}}}' for i, stmt in enumerate(stmts[1:])])
        steps = f'{{{stmts[0]}}}{later}{_ROLL_BACK if self.rolls_back else ""}'
        return f'{head}"requests":[{{"type":"batch","batch":{{"steps":[{steps}]}}}},{tail}'.encode()

    def decode(self, body: bytes) -> Reply:
        """Raises one of MALFORMED unless the body is a whole answer to the request."""
        if self.reads_feed:
            page = json.loads(body)
            return Reply([{name: page[name] for name in ("commits", "next", "on")}])
        whole = _parse(body)
        answer, state = whole["results"][:2]
        result = answer.get("response", {}).get("result")
        results, errors = [result], [answer.get("error")]
        if result is not None and len(self.steps) > 1:
            results, errors = result["step_results"][:len(self.steps)], result["step_errors"]
        succeeded = results.index(None) if None in results else len(results)
        reply = Reply(results[:succeeded])
        if "response" in state:
            reply.baton, reply.autocommit = whole["baton"], state["response"]["is_autocommit"]
        if succeeded < len(self.steps):
            reply.failure = replace(answered(errors[succeeded]), key=self.key)
        elif reply.baton is None and not self.closes:
            raise ValueError("the answer does not match the request")
        return reply


# What an answer that is missing, cut short or of another shape raises.
MALFORMED = (OSError, http.client.HTTPException, ValueError, LookupError, TypeError, AttributeError)


def needs_cursor(steps: list[Step], reply: Reply) -> bool:
    """Reports whether a query had too many rows for one response. Small results are far more common, and cost less without a cursor."""
    too_large = reply.failure is not None and reply.failure.code == "RESPONSE_TOO_LARGE"
    return too_large and len(steps) == 1 and steps[0].statement.verb is Verb.READ


def open_cursor(exchange: Exchange, response: http.client.HTTPResponse, timeout: float) -> Reply:
    """Reads up to the first row. The statement has run to its end by then."""
    head, first = _parse(response.readline()), _parse(response.readline())
    if first["type"] != "step_begin":
        return Reply(failure=answered(first["error"]))
    exchange.keeper = os.getpid()
    result = {"cols": first["cols"], "affected_row_count": 0, "last_insert_rowid": None}
    return Reply([result], rows=_rows(exchange, response, timeout), baton=head["baton"])


def _rows(exchange: Exchange, response: http.client.HTTPResponse, timeout: float) -> Iterator[WireRow]:
    """Ends without an error only once it has seen the step end, since a proxy may cut a response short."""
    asked = monotonic()

    def tick() -> None:
        if monotonic() - asked > timeout:
            raise ConnectionError("the node has gone silent")

    exchange.tick = tick
    try:
        while (entry := _parse(response.readline()))["type"] == "row":
            yield entry["row"]
            asked = monotonic()
        if entry["type"] != "step_end":
            raise ValueError(entry["error"]["message"])
    except MALFORMED as e:
        raise Failure(NO_ANSWER, f"the rows were cut short: {e}", retryable=True, cause=e).error() from e
    finally:
        exchange.close()

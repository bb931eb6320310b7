"""The Python client's poster for the script of faults. See package drivers."""

import json
import sys
import threading
import time
import uuid
from collections.abc import Callable
from typing import Any

import flotilla
from flotilla import _call
from flotilla._errors import Failure
from flotilla._request import MALFORMED, Reply

order = json.loads(sys.argv[1])
INSERT = "INSERT INTO lines VALUES (?, ?)"


def transaction(db: flotilla.Connection, ref: str) -> None:
    def post(db: flotilla.Connection) -> None:
        db.execute("SELECT max(rowid) FROM lines").fetchone()
        for amount in (1, -1):
            db.execute(INSERT, (ref, amount))

    db.transact(post)


WAYS: dict[str, Callable[[flotilla.Connection, str], object]] = {
    "statement": lambda db, ref: db.execute("INSERT INTO lines VALUES (?1, 1), (?1, -1)", [ref]),
    "script": lambda db, ref: db.executescript(f"BEGIN; INSERT INTO lines VALUES ('{ref}', 1); INSERT INTO lines VALUES ('{ref}', -1); COMMIT"),
    "batch": lambda db, ref: db.batch([(INSERT, (ref, 1)), (INSERT, (ref, -1))]),
    "transaction": transaction,
    "once": lambda db, ref: [flotilla.once(ref, lambda: transaction(db, ref)) for _ in range(2)],
}


def plant(name: str) -> None:
    """Makes the client's retries wrong from below."""
    exchange = _call._Call.exchange

    def planted(self: Any, node: Any, exchange_: Any) -> Reply | Failure:
        key = self.request.key
        if name == "new-key" and key and b"INSERT" in self.body:
            self.headers = self.headers.rpartition("Idempotency-Key")[0] + f"Idempotency-Key: {uuid.uuid4()}\r\n"
        try:
            return exchange(self, node, exchange_)
        except MALFORMED:
            if name == "no-retry":
                return Reply(failure=Failure("SQLITE_IOERR", ""))
            if name == "rerun-commit" and not key and b"COMMIT" in self.body:
                return Reply(failure=Failure("NOT_APPLIED", "", retryable=True))
            if name == "skip-step" and not key and b"INSERT" in self.body:
                return Reply([{"cols": [], "affected_row_count": 1, "last_insert_rowid": "1"}], baton=self.request.baton)
            raise

    setattr(_call._Call, "exchange", planted)


stop, printing = threading.Event(), threading.Lock()


def keep_posting(database: str, way: str) -> None:
    db = flotilla.connect(f"{order['nodes'][0]}/db/{database}/", auth_token=order["tokens"][database], nodes=order["nodes"],
                          only_given_nodes=order["only_given"], isolation_level=None)
    while not stop.is_set():
        ref = f"{way}-{uuid.uuid4()}"
        try:
            WAYS[way](db, ref)
            line = f"ok {database} {way} {ref}"
        except Exception as e:
            line = f"error {database} {way} {e!r}"
        with printing:
            print(line, flush=True)
        time.sleep(0.01)


if order["plant"]:
    plant(order["plant"])
for arguments in [(database, way) for database in order["tokens"] for way in WAYS]:
    threading.Thread(target=keep_posting, args=arguments).start()
sys.stdin.read()
stop.set()

"""Times the Python client, in turns with the least that a program could do: python3 speed.py URL_OF_AN_EMPTY_DATABASE

That is plain Hrana through http.client and json, on one socket, with no keys and no retries.
"""

import http.client
import json
import sys
import time
from collections.abc import Callable, Sequence
from typing import Any
from urllib.parse import urlsplit

import flotilla

INSERT = "INSERT INTO t VALUES (?, ?, ?)"


class Plain:
    def __init__(self, url: str) -> None:
        self.http, self.path, self.baton = http.client.HTTPConnection(urlsplit(url).netloc), urlsplit(url).path, None

    def batch(self, statements: Sequence[tuple[str, Sequence[Any]]]) -> list[Any]:
        self.call([("BEGIN", ()), *statements, ("COMMIT", ())])
        return []

    def execute(self, sql: str, args: Sequence[Any] = ()) -> list[Any]:
        rows = self.call([(sql, args)])[0]["rows"]
        return [tuple(int(v["value"]) if v["type"] == "integer" else v["value"] for v in row) for row in rows]

    def executemany(self, sql: str, rows: Sequence[Sequence[Any]]) -> None:
        self.batch([(sql, row) for row in rows])

    def call(self, statements: Sequence[tuple[str, Sequence[Any]]]) -> list[Any]:
        kinds = {int: "integer", str: "text", float: "float"}
        steps = [{"stmt": {"sql": sql, "args": [{"type": kinds[type(v)], "value": str(v) if type(v) is int else v} for v in args]}}
                 for sql, args in statements]
        self.http.request("POST", self.path + "v3/pipeline", json.dumps({"baton": self.baton, "requests": [{"type": "batch", "batch": {"steps": steps}}]}).encode())
        answer = json.loads(self.http.getresponse().read())
        self.baton, result = answer["baton"], answer["results"][0]["response"]["result"]
        assert not any(result["step_errors"])
        return result["step_results"]


def row(i: int) -> tuple[int, str, float]:
    return i, f"the memo of row {i}", i / 8


JOBS: list[tuple[str, int, Callable[[Any], object]]] = [
    ("read one row", 1000, lambda db: list(db.execute("SELECT * FROM t LIMIT 1"))),
    ("write one row", 300, lambda db: db.execute(INSERT, row(1))),
    ("a posting, as a batch", 300, lambda db: db.batch([(INSERT, row(i)) for i in range(5)])),
    ("a posting, as a transaction", 100, lambda db: [db.execute(*s) for s in [("BEGIN IMMEDIATE",), *[(INSERT, row(1))] * 5, ("COMMIT",)]]),
    ("100,000 rows in", 1, lambda db: [db.execute("DELETE FROM t"), db.executemany(INSERT, [row(i) for i in range(100_000)])]),
    ("100,000 rows out", 1, lambda db: list(db.execute("SELECT * FROM t"))),
]

clients = {"ours": flotilla.connect(sys.argv[1], isolation_level=None), "plain": Plain(sys.argv[1])}
clients["ours"].execute("CREATE TABLE t (n INTEGER, memo TEXT, x REAL)")
for job, times, work in JOBS:
    took: dict[str, list[str]] = {name: [] for name in clients}
    for _ in range(4):
        for name, db in clients.items():
            began, cpu = time.perf_counter(), time.process_time()
            for _ in range(times):
                work(db)
            took[name].append(f"{(time.perf_counter() - began) * 1000 / times:.2f} ({(time.process_time() - cpu) * 1000 / times:.2f})")
    for name in clients:
        print(f"{job}, {name}: {', '.join(took[name][1:])} ms (of CPU)")

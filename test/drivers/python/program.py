"""The Python client's interpreter of programs. See program_test.go."""

import contextlib
import contextvars
import json
import sqlite3
import sys
import time
from collections.abc import Callable
from concurrent.futures import Future, ThreadPoolExecutor
from typing import Any

import flotilla

Op = Ending = dict[str, Any]


class Interpreter:
    def __init__(self, url: str, discovers: bool) -> None:
        self.url, self.discovers, self.file = url, discovers, sqlite3.connect(":memory:", isolation_level=None)
        self.db = self.connect()
        self.later: list[Callable[[], object]] = []

    def connect(self) -> flotilla.Connection:
        return flotilla.connect(self.url, only_given_nodes=not self.discovers, isolation_level=None)

    def serve(self, op: Op) -> Ending:
        ending: Ending = {}
        self.later = [lambda: self.run(self.db, op, ending)]
        for work in self.later:
            with contextlib.suppress(Exception):
                work()
        return ending

    def run(self, db: flotilla.Connection, op: Op, ending: Ending) -> None:
        try:
            self.do(db, op, ending)
            ending.setdefault("outcome", "ok")
        except Exception as e:
            ending.update(outcome=e.outcome.name.lower() if isinstance(e, flotilla.Error) else "failed", message=repr(e))
            raise

    def do(self, db: flotilla.Connection, op: Op, ending: Ending) -> None:
        def inner(on: flotilla.Connection = db) -> None:
            ending["inner"] = []
            for step in op["do"] or ():
                ending["inner"].append({})
                self.run(on, step, ending["inner"][-1])

        match op["kind"]:
            case "open":
                pass
            case "file" | "statement":
                ending["rows"] = [str(row[0]) for row in (self.file if op["kind"] == "file" else db).execute(op["text"])]
            case "script" if not db.in_transaction:  # within one it would commit, as in sqlite3
                db.executescript(";\n".join(op["list"]))
            case "script" | "batch":
                db.batch(op["list"])
            case "transact":
                db.transact(inner)
            case "tx":
                db.begin()
                with db:
                    inner()
            case "retry":
                flotilla.retry(inner)
            case "once":
                ending["outcome"] = "ok" if flotilla.once(op["text"], inner) else "done_before"
            case "key":
                with flotilla.with_key(op["text"]):
                    inner()
            case "try":
                with contextlib.suppress(Exception):
                    inner()
            case "together":
                ending["inner"] = [{} for _ in op["do"]]
                runs: list[Future[None]] = []
                with ThreadPoolExecutor(len(op["do"])) as pool:
                    for pair in zip(op["do"], ending["inner"]):
                        runs.append(pool.submit(contextvars.copy_context().run, self.run, self.connect(), *pair))
                        time.sleep(op["milliseconds"] / 1000)
                for run in runs:
                    run.result()
            case "sleep":
                time.sleep(op["milliseconds"] / 1000)
            case "later":
                context = contextvars.copy_context()
                self.later.append(lambda: context.run(inner, self.db))
            case _:
                raise ValueError("the application's own")


interpreter = None
for line in sys.stdin:
    given = json.loads(line)
    if interpreter is None or given["kind"] == "open":
        interpreter = Interpreter(given["text"], given["discovers"])
    print(json.dumps(interpreter.serve(given)), flush=True)

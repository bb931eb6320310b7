"""python_test.go starts a node, installs the client and sets the environment."""

import contextlib
import http.client
import http.server
import json
import os
import threading
import urllib.request
import uuid
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field
from urllib.parse import urlsplit

import pytest

import flotilla

NODE, TOKEN = os.environ["FLOTILLA_URL"], os.environ["FLOTILLA_TOKEN"]


def administer(method: str, path: str, body: bytes | None = None) -> bytes:
    request = urllib.request.Request(f"{NODE}/v1/databases/{path}", body, {"Authorization": f"Bearer {TOKEN}"}, method=method)
    with urllib.request.urlopen(request) as response:
        return response.read()


@pytest.fixture
def name() -> str:
    name = f"db-{uuid.uuid4()}"
    administer("PUT", name)
    flotilla.connect(f"{NODE}/db/{name}/", auth_token=TOKEN).execute("CREATE TABLE t (v NOT NULL)")
    return name


@pytest.fixture
def stored(name: str) -> Callable[[], str | None]:
    """Reads t through another connection, which sees only what is committed."""
    other = flotilla.connect(f"{NODE}/db/{name}/?authToken={TOKEN}")
    return lambda: other.execute("SELECT group_concat(v) FROM t").fetchone()[0]


@dataclass
class Proxy:
    """Has the next calls that have a word end as told: "lost" or "cut" after they have run, "stuck" until the next has
    come, with a refusal that the node never saw, or with "another's" answer."""

    url: str = ""
    fates: list[tuple[str, str]] = field(default_factory=list)
    calls: int = 0


@pytest.fixture
def proxy() -> Iterator[Proxy]:
    proxy, overtaken = Proxy(), threading.Event()

    class Handler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            proxy.calls += 1
            body = self.rfile.read(int(self.headers["Content-Length"]))
            fate = proxy.fates.pop(0)[1] if proxy.fates and proxy.fates[0][0].encode() in body else ""
            if fate == "UNAUTHORIZED":
                return self.answer(401, json.dumps({"code": fate, "message": "no", "error": "no"}).encode())
            if fate == "another's":
                return self.answer(200, b'{"baton":"-","results":[{"error":{"code":"SQLITE_CONSTRAINT","message":"no"}},{}]}', echo="another")
            if fate == "stuck":
                overtaken.clear()
                overtaken.wait()
            with contextlib.closing(http.client.HTTPConnection(urlsplit(NODE).netloc)) as node:
                node.request("POST", self.path, body, dict(self.headers))
                response = node.getresponse()
                answer = response.read()
            overtaken.set()
            if fate not in ("lost", "stuck"):
                self.answer(response.status, answer[:answer.rindex(b"\n", 0, len(answer) // 2) + 1] if fate == "cut" else answer)

        def answer(self, status: int, body: bytes, echo: str = "") -> None:
            self.send_response(status)
            self.send_header("Flotilla-Echo", echo or self.headers.get("Flotilla-Echo", ""))
            self.send_header("Content-Type", "application/json")
            self.end_headers()
            self.wfile.write(body)

        def log_message(self, format: str, *args: object) -> None:
            pass

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.01,)).start()
        proxy.url = f"http://127.0.0.1:{server.server_port}"
        yield proxy
        server.shutdown()

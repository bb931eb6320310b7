"""One HTTP request, which nothing here ever repeats.

Whatever waits for the network calls a function ten times a second, which ends the wait by raising. So a call can
leave a silent node, and needs no thread while all goes well.
"""

import http.client
import io
import os
import selectors
import socket
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar, cast

TICK = 0.1
_IDLE_LIFE = 90.0
_MAX_IDLE = 256

Tick = Callable[[], None]
T = TypeVar("T")


@dataclass(frozen=True)
class Address:
    scheme: str
    netloc: str
    hostname: str
    port: int
    prefix: str  # of every path

    def __str__(self) -> str:
        return f"{self.scheme}://{self.netloc}{self.prefix}"


def fits_header(text: str) -> bool:
    """Reports whether HTTP carries a text unchanged."""
    return text.isascii() and text.isprintable() and text == text.strip()


def headers_for(token: str) -> str:
    """The first tells a node that this client keeps track of its own transactions."""
    headers = "Flotilla-Client: python/0.2.0\r\nContent-Type: application/json\r\n"
    return f"{headers}Authorization: Bearer {token}\r\n" if token else headers


class Pool:
    """The idle connections to one address. It needs no lock, since a list's pop and append are atomic."""

    def __init__(self, address: Address, tls: ssl.SSLContext | None) -> None:
        self.address, self.tls = address, tls
        self._idle: list[tuple[socket.socket, float]] = []

    def take(self) -> socket.socket | None:
        while True:
            try:
                sock, since = self._idle.pop()
            except IndexError:
                return None
            with selectors.PollSelector() if hasattr(selectors, "PollSelector") else selectors.SelectSelector() as selector:
                selector.register(sock, selectors.EVENT_READ)
                if time.monotonic() - since < _IDLE_LIFE and not selector.select(0):  # or its server has closed it
                    return sock
            sock.close()

    def give(self, sock: socket.socket) -> None:
        if len(self._idle) < _MAX_IDLE:
            self._idle.append((sock, time.monotonic()))
        else:
            sock.close()

    def clear(self) -> None:
        idle, self._idle = self._idle, []
        for sock, _ in idle:
            sock.close()


class Exchange:
    """A request without a body is a GET."""

    def __init__(self, pool: Pool, tick: Tick) -> None:
        self.tick = tick
        self.sent = False  # until then, it is certain that nothing has left
        self.keeper: int | None = None  # the process that may read on, if the exchange outlasts its call, and so perhaps a fork
        self._pool = pool
        self._sock: socket.socket | None = None
        self._ticked = time.monotonic()

    def send(self, path: str, headers: str, body: bytes | None, dial_timeout: float) -> http.client.HTTPResponse:
        address = self._pool.address
        # A node serves calls more cheaply on a connection that has had nothing else, so a GET has its own.
        sock = self._sock = (body is not None and self._pool.take()) or self._connect(dial_timeout)
        method, length = ("GET", "Connection: close") if body is None else ("POST", f"Content-Length: {len(body)}")
        head = f"{method} {address.prefix}{path} HTTP/1.1\r\nHost: {address.netloc}\r\n{headers}{length}\r\n\r\n"
        rest = memoryview(head.encode() + (body or b""))
        self.sent = True
        try:
            while rest:
                rest = rest[self.wait(sock.send, rest):]
        except ConnectionError:
            pass  # a refusal of its head may be waiting
        response = _Response(cast(socket.socket, _Reader(self, sock)), method=method)
        response.begin()
        return response

    def read(self, response: http.client.HTTPResponse) -> bytes:
        """Reads the whole body, and lets the connection be used again."""
        body = response.read()
        if self._sock and not response.will_close:
            self._pool.give(self._sock)
            self._sock = None
        return body

    def local_port(self) -> int:
        return self._sock.getsockname()[1] if self._sock else 0

    def close(self) -> None:
        if self._sock:
            self._sock.close()

    __del__ = close  # as for a cursor that was dropped before its last row

    def wait(self, operation: Callable[..., T], *arguments: Any) -> T:
        if self.keeper is not None and self.keeper != os.getpid():
            raise ConnectionError("the connection is another process's")
        while True:
            if time.monotonic() - self._ticked >= TICK:
                self._ticked = time.monotonic()
                self.tick()
            try:
                return operation(*arguments)
            except TimeoutError as e:
                if e.errno is not None:  # TCP has given up
                    raise

    def _connect(self, timeout: float) -> socket.socket:
        address, tls = self._pool.address, self._pool.tls
        sock = self._sock = socket.create_connection((address.hostname, address.port), timeout)
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        sock.settimeout(TICK)
        if tls is None:
            return sock
        secure = self._sock = tls.wrap_socket(sock, server_hostname=address.hostname, do_handshake_on_connect=False)
        self.wait(secure.do_handshake)
        return secure


class _Response(http.client.HTTPResponse):
    def flush(self) -> None:
        """The base's fails aloud if the collector has closed its reader first."""


class _Reader(io.RawIOBase):
    """What http.client takes for a socket."""

    def __init__(self, exchange: Exchange, sock: socket.socket) -> None:
        self._exchange, self._sock = exchange, sock

    def makefile(self, _mode: str) -> io.BufferedReader:
        return io.BufferedReader(self, 1 << 15)

    def readable(self) -> bool:
        return True

    def readinto(self, buffer: Any) -> int:
        return self._exchange.wait(self._sock.recv_into, buffer)

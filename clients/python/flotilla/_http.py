"""One HTTP request, which nothing here ever repeats.

Whatever waits for the network calls a function ten times a second, which ends the wait by raising. So a call can
leave a silent node, and needs no thread while all goes well.
"""

import http.client
import io
import os
import re
import select
import socket
import ssl
import time
from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, TypeVar, cast

TICK = 0.1
_IDLE_LIFE = 90.0
_MAX_IDLE = 256
_CONSENT_TIMEOUT = 1.0  # for a proxy that does not know Expect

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


def _is_readable(sock: socket.socket, timeout: float) -> bool:
    if not hasattr(select, "poll"):  # which takes any descriptor, unlike select
        return bool(select.select([sock], [], [], timeout)[0])
    poll = select.poll()
    poll.register(sock, select.POLLIN)
    return bool(poll.poll(1000 * timeout))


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
            if time.monotonic() - since < _IDLE_LIFE and not _is_readable(sock, 0):  # or its server has closed it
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


class Lane:
    """Keeps a transaction's connection between its calls. In a common pool another thread would take that, and the
    holder of a lock would queue for a new one behind those that wait for the lock. Like a pool, it needs no lock."""

    def __init__(self) -> None:
        self._kept: list[tuple[Pool, socket.socket, int]] = []  # with the process that it belongs to

    def keep(self, pool: Pool, sock: socket.socket) -> None:
        self._kept.append((pool, sock, os.getpid()))

    def take(self, wanted: Pool | None) -> socket.socket | None:
        """Gives those that are not wanted back to their pools."""
        while True:
            try:
                pool, sock, process = self._kept.pop()
            except IndexError:
                return None
            if process != os.getpid() or pool is wanted and _is_readable(sock, 0):
                sock.close()
            elif pool is wanted:
                return sock
            else:
                pool.give(sock)

    def release(self) -> None:
        """For one whose transaction is not open."""
        self.take(None)

    def __del__(self) -> None:
        for _, sock, _ in self._kept:
            sock.close()


class Exchange:
    """A request without a body is a GET."""

    def __init__(self, pool: Pool, tick: Tick, lane: Lane | None = None) -> None:
        self.tick = tick
        self.sent = False  # until then, it is certain that nothing has left
        self.keeper: int | None = None  # the process that may read on, if the exchange outlasts its call, and so perhaps a fork
        self._pool, self._lane = pool, lane
        self._sock: socket.socket | None = None
        self._ticked = time.monotonic()

    def send(self, path: str, headers: str, body: bytes | None, dial_timeout: float, asks_first: bool = False) -> http.client.HTTPResponse:
        """asks_first has the body wait for the node's consent."""
        address = self._pool.address
        # A node serves calls more cheaply on a connection that has had nothing else, so a GET has its own.
        idle = body is not None and (self._lane and self._lane.take(self._pool) or self._pool.take())
        sock = self._sock = idle or self._connect(dial_timeout)
        method, length = ("GET", "Connection: close") if body is None else ("POST", f"Content-Length: {len(body)}")
        head = f"{method} {address.prefix}{path} HTTP/1.1\r\nHost: {address.netloc}\r\n{headers}{length}\r\n"
        response = _Response(cast(socket.socket, _Reader(self, sock)), method=method)
        self.sent, is_refused = True, False
        if asks_first and body:
            self._write(sock, f"{head}Expect: 100-continue\r\n\r\n".encode())
            is_refused = _is_readable(sock, _CONSENT_TIMEOUT) and response.fp.peek()[9:10] not in (b"1", b"")  # the status's first digit
            self._write(sock, b"" if is_refused else body)
        else:
            self._write(sock, f"{head}\r\n".encode() + (body or b""))
        response.begin()
        response.will_close |= is_refused  # since the connection still owes the body
        return response

    def _write(self, sock: socket.socket, data: bytes) -> None:
        rest = memoryview(data)
        try:
            while rest:
                rest = rest[self.wait(sock.send, rest):]
        except ConnectionError:
            pass  # a refusal of its head may be waiting

    def read(self, response: http.client.HTTPResponse) -> bytes:
        """Reads the whole body, and lets the connection be used again."""
        body = response.read()
        if self._sock and not response.will_close:
            if self._lane:
                self._lane.keep(self._pool, self._sock)
            else:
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


_PLAIN_HEAD = re.compile(rb"HTTP/1\.1 200 OK\r\n((?:[\w-]+: [!-~][ -~]*\r\n)+)\r\n")


class _Response(http.client.HTTPResponse):
    _plain: dict[str, str] | None = None  # the headers, if the base has not read them

    def begin(self) -> None:
        """Reads the usual head by itself. The base's parser is that of mail, and takes a third of a small call's time."""
        if head := _PLAIN_HEAD.match(self.fp.peek()):
            lines = head[1].decode().splitlines()
            headers = {name.lower(): value for name, value in (line.split(": ", 1) for line in lines)}
            length = headers.get("content-length", "")
            if len(headers) == len(lines) and length.isdecimal() and "transfer-encoding" not in headers and "connection" not in headers:
                self.fp.read(head.end())
                self._plain, self.status, self.length, self.chunked, self.will_close = headers, 200, int(length), False, False
                return
        super().begin()

    def getheader(self, name: str, default: Any = None) -> Any:
        return super().getheader(name, default) if self._plain is None else self._plain.get(name.lower(), default)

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

"""Where a cluster is, and which addresses work from here.

An address that the cluster has named is down until a probe has found that cluster there. So a call never waits for
one that a firewall hides, nor goes to a stranger that has the same address on this side of a tunnel. A balancer may have
several clusters behind it, so a database goes to such an address only once it is known to be in that cluster.
"""

import atexit
import http.client
import ipaddress
import json
import math
import os
import ssl
import threading
from time import monotonic
from typing import NamedTuple

from ._address import parse_node
from ._budget import Budget
from ._errors import InterfaceError
from ._http import Address, Exchange, Pool, headers_for

# A node that has answered nobody for MAX_SILENCE is probed, and left if that takes over _PROBE_TIMEOUT.
# Together they are about the time in which its databases get other leaders.
MAX_SILENCE, _PROBE_TIMEOUT = 0.3, 0.7
# A node that is down is probed again after a quarter of the time that it has been so, within these bounds.
_MIN_PROBE_PAUSE, _MAX_PROBE_PAUSE = 0.1, 30.0
_LIST_LIFE, _LIST_RETRY = 300.0, 10.0
# A named address that has been unused for so long is probed again, since it may have passed to another program.
_TRUST_LIFE = 10.0


class Node:
    """An address that calls can go to. A given one may be a load balancer."""

    def __init__(self, address: Address, tls: ssl.SSLContext | None, given: bool) -> None:
        self.address, self.given, self.pool = address, given, Pool(address, tls)
        # Guarded by the cluster's lock.
        self.down_since = None if given else monotonic()
        self.heard = -math.inf  # when it last gave a result
        self.probed = -math.inf  # when the last probe ended
        self.probing = False
        self.is_direct = False  # it is known to be a node, and no balancer
        self.cluster: str | None = None  # as the last probe has found it

    def set_up(self, up: bool) -> None:
        self.down_since = None if up else self.down_since or monotonic()


class _List(NamedTuple):
    """The nodes of a cluster, and the token that it has named them for."""

    cluster: str | None
    nodes: set[Node | None]
    token: str


def _is_local(address: Address) -> bool:
    try:
        ip = ipaddress.ip_address(address.hostname)
    except ValueError:
        return address.hostname == "localhost"
    return ip.is_loopback or ip.is_unspecified


class Cluster:
    """Any number of threads may use it."""

    def __init__(self, addresses: tuple[Address, ...], discovers: bool, ca_file: str | None) -> None:
        self._tls = ssl.create_default_context(cafile=ca_file) if addresses[0].scheme == "https" else None
        self._discovers = discovers
        self.given = [Node(address, self._tls, given=True) for address in addresses]
        self.leaders: dict[str, Node] = {}  # each database's, as its last answer named it
        self.reached = False  # a node has answered at some time; until then, failure means a bad address
        self.budget = Budget()
        self.process = os.getpid()  # whose sockets, lock and probes these are
        self._lock = threading.Lock()
        self._all = list(self.given)
        self._turn = 0
        self._next_list = -math.inf
        self._homes: dict[str, str] = {}  # each database's cluster, as its last answer at a given address named it
        self._list = _List(None, set(), "")

    def pick(self, database: str, token: str, avoid: Node | None) -> Node:
        """Returns the leader, or else the next node that is up, or else the next that was given. It passes over avoid if it can."""
        with self._lock:
            leader, home = self.leaders.get(database), self._home_of(database, token)
            if leader and leader is not avoid and self._serves(leader, home):
                return leader
            if other := self._next_up(home, avoid):
                return other
            if avoid and self._serves(avoid, home):
                return avoid
            return self.given[(self.given.index(avoid) + 1) % len(self.given) if avoid and avoid.given else 0]

    def should_leave(self, node: Node, database: str, token: str) -> bool:
        """For a call that waits. A slow statement is no reason, and silence is none while there is nowhere else to go."""
        with self._lock:
            if monotonic() - node.heard < MAX_SILENCE or not self._next_up(self._home_of(database, token), node):
                return False
            if monotonic() - node.probed >= MAX_SILENCE:
                self._start_probe(node)
            return node.down_since is not None

    def note_failure(self, node: Node) -> None:
        with self._lock:
            node.set_up(False)

    def note_answer(self, node: Node, served: bool, database: str, leader_host: str | None, cluster: str | None) -> None:
        """served says that the node gave a result, which one that is cut off from its peers cannot."""
        with self._lock:
            self.reached = True
            if served:
                node.heard = monotonic()
                node.set_up(True)
            if leader := leader_host and self._named(node, leader_host):
                self.leaders[database] = leader
                if cluster is None and leader in self._list.nodes:  # a node of release 0.2 names none
                    cluster = self._list.cluster
            if cluster and node.given:
                self._homes[database] = cluster

    def refresh_list(self, node: Node, database: str, token: str) -> None:
        """Asks a node for the others now and then, so that one address is enough to outlive its node."""
        with self._lock:
            if self._discovers and monotonic() >= self._next_list:
                self._next_list = monotonic() + _LIST_RETRY
                in_background(threading.Thread(target=self._ask_for_list, args=(node, database, token)))

    def forget_connections(self) -> None:
        """A forked process must not use its parent's, nor wait for that one's threads."""
        self._lock, self.budget = threading.Lock(), Budget()
        for node in {*self._all, *self.leaders.values()}:
            node.pool.clear()
            node.probing = False
        self.process = os.getpid()  # last, since other threads then go on

    def _ask_for_list(self, node: Node, database: str, token: str) -> None:
        status, cluster_id, body = _get(node, f"/db/{database}/nodes", token, _LIST_RETRY)
        try:
            hosts: list[str] = json.loads(body)["nodes"]
        except (ValueError, KeyError, TypeError):
            return
        with self._lock:
            if status == 200:
                listed = {self._named(node, host) for host in hosts}
                for n in self.given:
                    n.is_direct |= n in listed
                self._all = [n for n in self._all if n.given or n in listed]
                self._list, self._next_list = _List(cluster_id, listed, token), monotonic() + _LIST_LIFE
                if cluster_id:
                    self._homes[database] = cluster_id

    def _home_of(self, database: str, token: str) -> str | None:
        """One that has had no answer is in the listed cluster if a node of that is given, or if that has taken its token."""
        if home := self._homes.get(database):
            return home
        is_listed = token and token == self._list.token or any(n.is_direct for n in self.given)
        return self._list.cluster if is_listed else None

    def _serves(self, node: Node, home: str | None) -> bool:
        return self._is_up(node) and (node.given or home is not None and node.cluster == home)

    def _next_up(self, home: str | None, avoid: Node | None) -> Node | None:
        for _ in self._all:
            self._turn = (self._turn + 1) % len(self._all)
            node = self._all[self._turn]
            if node is not avoid and self._serves(node, home):
                return node
        return None

    def _is_up(self, node: Node) -> bool:
        """Has a node that is down probed, when that is due."""
        now = monotonic()
        if not node.given and now - max(node.heard, node.probed) > _TRUST_LIFE:
            node.set_up(False)
        if node.down_since is None:
            return True
        if now - node.probed > min(max((now - node.down_since) / 4, _MIN_PROBE_PAUSE), _MAX_PROBE_PAUSE):
            self._start_probe(node)
        return False

    def _start_probe(self, node: Node) -> None:
        if not node.probing:
            node.probing = in_background(threading.Thread(target=self._probe, args=(node,)))

    def _probe(self, node: Node) -> None:
        began = monotonic()
        status, cluster_id, _ = _get(node, "/readyz", "", _PROBE_TIMEOUT)
        with self._lock:
            node.probing, node.probed = False, monotonic()
            hidden_by_balancer = node.given and 0 < status < 500
            ready = status == 200 and cluster_id is not None
            node.cluster = cluster_id or node.cluster
            node.set_up(ready or hidden_by_balancer or node.heard > began)

    def _named(self, by: Node, host: str) -> Node | None:
        """A far node's loopback address is not this machine's."""
        known = next((n for n in self._all if n.address.netloc == host), None)
        if known or not self._discovers:
            return known
        try:
            address = parse_node(f"{by.address.scheme}://{host}")
        except InterfaceError:
            return None
        if address.netloc != host or _is_local(address) and not _is_local(by.address):
            return None
        self._all.append(Node(address, self._tls, given=False))
        return self._all[-1]


def in_background(thread: threading.Thread) -> bool:
    """Reports whether it has started, which it cannot while the interpreter ends."""
    thread.daemon = True
    try:
        thread.start()
    except RuntimeError:
        return False
    return True


def _get(node: Node, path: str, token: str, timeout: float) -> tuple[int, str | None, bytes]:
    """The status is 0 if there is no whole answer."""
    deadline = monotonic() + timeout

    def tick() -> None:
        if monotonic() > deadline:
            raise ConnectionError("no answer")

    exchange = Exchange(node.pool, tick)
    try:
        response = exchange.send(path, headers_for(token), None, timeout)
        node.is_direct |= response.getheader("Flotilla-Peer-Port") == str(exchange.local_port())
        return response.status, response.getheader("Flotilla-Cluster"), response.read(1 << 20)
    except (OSError, ValueError, http.client.HTTPException):
        return 0, None, b""
    finally:
        exchange.close()


_clusters: dict[tuple[tuple[Address, ...], bool, str | None], Cluster] = {}


def cluster_at(addresses: tuple[Address, ...], discovers: bool, ca_file: str | None) -> Cluster:
    """All connections with the same addresses share what is known of the nodes, and the sockets."""
    name = (addresses, discovers, ca_file)
    return _clusters.get(name) or _clusters.setdefault(name, Cluster(*name))


@atexit.register
def _forget_connections() -> None:
    for cluster in list(_clusters.values()):
        cluster.forget_connections()

// Where a cluster is, and which addresses work from here. An address that the cluster has named is down until a
// probe has found that cluster there. So a call never waits for one that a firewall hides, nor goes to a stranger
// that has the same address on this side of a tunnel. A balancer may have several clusters behind it, so a database goes
// to such an address only once it is known to be in that cluster.
import { Budget } from "./budget.js";
import type { Config } from "./config.js";
import { fetchSender, headersFor, nodeSender, type Send } from "./http.js";
import type { Line } from "./line.js";

// A node that has answered nobody for MAX_SILENCE is probed, and left if that takes over PROBE_TIMEOUT.
// Together they are about the time in which its databases get other leaders.
export const MAX_SILENCE = 300;
const PROBE_TIMEOUT = 700;
// A node that is down is probed again after a quarter of the time that it has been so, within these bounds.
const MIN_PROBE_PAUSE = 100;
const MAX_PROBE_PAUSE = 30_000;
const LIST_LIFE = 300_000;
const LIST_RETRY = 10_000;
// A named address that has been unused for so long is probed again, since it may have passed to another program.
const TRUST_LIFE = 10_000;

/** An address that calls can go to. A given one may be a load balancer. */
export class Node {
  /** Undefined while it is up. */
  downSince: number | undefined;
  /** When it last gave a result, and when its last probe ended. */
  heard = -Infinity;
  probed = -Infinity;
  probing = false;
  /** It is known to be a node, and no balancer. */
  isDirect = false;
  /** As the last probe has found it. */
  cluster: string | undefined;

  constructor(
    readonly url: URL,
    readonly given: boolean,
  ) {
    this.setUp(given);
  }

  setUp(up: boolean): void {
    this.downSince = up ? undefined : (this.downSince ?? performance.now());
  }

  get isLocal(): boolean {
    return /^(localhost|127\.[\d.]+|0\.0\.0\.0|\[::1?\]|\[::ffff:7f.*\])$/.test(this.url.hostname);
  }
}

export class Cluster {
  readonly given: Node[];
  /** Each database's, as its last answer named it. */
  readonly leaders = new Map<string, Node>();
  /** Of the databases to which a BEGIN is under way. */
  readonly lines = new Map<string, Line>();
  readonly budget = new Budget();
  /** A node has answered at some time. Until then, failure means a bad address. */
  reached = false;
  #all: Node[];
  #turn = 0;
  #nextList = 0;
  /** Each database's cluster, as its last answer at a given address named it. */
  readonly #homes = new Map<string, string>();
  /** The nodes of a cluster, and the token that it has named them for. */
  #list: { cluster: string | undefined; nodes: Set<Node | undefined>; token: string } | undefined;

  constructor(
    urls: string[],
    readonly discovers: boolean,
    readonly send: Send,
  ) {
    this.given = urls.map((url) => new Node(new URL(url), true));
    this.#all = [...this.given];
  }

  /** Returns the leader, or else the next node that is up, or else the next that was given. It passes over avoid if it can. */
  pick(database: string, token: string, avoid: Node | undefined): Node {
    const [leader, home] = [this.leaders.get(database), this.#homeOf(database, token)];
    if (leader !== undefined && leader !== avoid && this.#serves(leader, home)) return leader;
    const other = this.#nextUp(home, avoid);
    if (other !== undefined) return other;
    if (avoid !== undefined && this.#serves(avoid, home)) return avoid;
    return this.given[(this.given.findIndex((n) => n === avoid) + 1) % this.given.length]!;
  }

  /** For a call that waits for n. A slow statement is no reason, and silence is none while there is nowhere else to go. */
  shouldLeave(n: Node, database: string, token: string): boolean {
    const now = performance.now();
    if (now - n.heard < MAX_SILENCE || this.#nextUp(this.#homeOf(database, token), n) === undefined) return false;
    if (now - n.probed >= MAX_SILENCE) void this.#probe(n);
    return n.downSince !== undefined;
  }

  /** served says that n gave a result, which one that is cut off from its peers cannot. */
  noteAnswer(n: Node, served: boolean, database: string, leaderHost: string | undefined, cluster: string | undefined): void {
    this.reached = true;
    if (served) {
      n.heard = performance.now();
      n.setUp(true);
    }
    const leader = leaderHost === undefined ? undefined : this.#named(n, leaderHost);
    if (leader !== undefined) this.leaders.set(database, leader);
    if (leader !== undefined && this.#list?.nodes.has(leader)) cluster ??= this.#list.cluster; // a node of release 0.2 names none
    if (cluster !== undefined && n.given) this.#homes.set(database, cluster);
  }

  /** Asks a node for the others now and then, so that one address is enough to outlive its node. */
  refreshList(from: Node, database: string, token: string): void {
    if (!this.discovers || performance.now() < this.#nextList) return;
    this.#nextList = performance.now() + LIST_RETRY;
    const refresh = async (): Promise<void> => {
      const { status, id, body } = await this.#get(from, `/db/${database}/nodes`, token, LIST_RETRY);
      if (status !== 200) return;
      const listed = new Set((JSON.parse(body) as { nodes: string[] }).nodes.map((host) => this.#named(from, host)));
      for (const n of this.given) n.isDirect ||= listed.has(n);
      this.#all = this.#all.filter((n) => n.given || listed.has(n));
      [this.#list, this.#nextList] = [{ cluster: id, nodes: listed, token }, performance.now() + LIST_LIFE];
      if (id !== undefined) this.#homes.set(database, id);
    };
    refresh().catch(() => undefined); // it is tried again
  }

  /** One that has had no answer is in the listed cluster if a node of that is given, or if that has taken its token. */
  #homeOf(database: string, token: string): string | undefined {
    const [home, list] = [this.#homes.get(database), this.#list];
    if (home !== undefined || list === undefined) return home;
    return (token !== "" && token === list.token) || this.given.some((n) => n.isDirect) ? list.cluster : undefined;
  }

  #serves(n: Node, home: string | undefined): boolean {
    return this.#isUp(n) && (n.given || (home !== undefined && n.cluster === home));
  }

  #nextUp(home: string | undefined, avoid: Node | undefined): Node | undefined {
    for (let left = this.#all.length; left > 0; left--) {
      this.#turn = (this.#turn + 1) % this.#all.length;
      const n = this.#all[this.#turn]!;
      if (n !== avoid && this.#serves(n, home)) return n;
    }
    return undefined;
  }

  /** Has a node that is down probed, when that is due. */
  #isUp(n: Node): boolean {
    const now = performance.now();
    if (!n.given && now - Math.max(n.heard, n.probed) > TRUST_LIFE) n.setUp(false);
    if (n.downSince === undefined) return true;
    if (now - n.probed > Math.min(Math.max((now - n.downSince) / 4, MIN_PROBE_PAUSE), MAX_PROBE_PAUSE)) void this.#probe(n);
    return false;
  }

  async #probe(n: Node): Promise<void> {
    if (n.probing) return;
    n.probing = true;
    const began = performance.now();
    const { status, id } = await this.#get(n, "/readyz", "", PROBE_TIMEOUT);
    [n.probing, n.probed] = [false, performance.now()];
    const hiddenByBalancer = n.given && status > 0 && status < 500;
    const ready = status === 200 && id !== undefined;
    n.cluster = id ?? n.cluster;
    n.setUp(ready || hiddenByBalancer || n.heard > began);
  }

  /** A far node's loopback address is not this machine's. */
  #named(by: Node, host: string): Node | undefined {
    const known = this.#all.find((n) => n.url.host === host);
    if (known !== undefined || !this.discovers) return known;
    const url = /^[\w.:[\]-]+$/.test(host) ? URL.parse(`${by.url.protocol}//${host}`) : null;
    if (url === null) return undefined;
    const n = this.#all.find((other) => other.url.host === url.host) ?? new Node(url, false); // a URL drops a default port
    if (n.isLocal && !n.given && !by.isLocal) return undefined;
    if (!this.#all.includes(n)) this.#all.push(n);
    return n;
  }

  /** The status is 0 if there is no whole answer. */
  async #get(n: Node, path: string, token: string, timeout: number): Promise<{ status: number; id?: string | undefined; body: string }> {
    const exchange = this.send(n.url, path, headersFor(token));
    const timer = setTimeout(() => exchange.abort(new Error("no answer")), timeout).unref();
    try {
      const answer = await exchange.answer;
      n.isDirect ||= answer.localPort === Number(answer.header("flotilla-peer-port"));
      return { status: answer.status, id: answer.header("flotilla-cluster"), body: await answer.text() };
    } catch {
      return { status: 0, body: "" };
    } finally {
      clearTimeout(timer);
    }
  }
}

const clusters = new WeakMap<Function, Map<string, Cluster>>();

/** All clients with the same addresses share what is known of the nodes, and the connections, which keep no process alive. */
export function clusterAt(urls: string[], { onlyGivenNodes = false, ca, fetch }: Config): Cluster {
  const known = clusters.get(fetch ?? nodeSender) ?? new Map<string, Cluster>();
  clusters.set(fetch ?? nodeSender, known);
  const name = JSON.stringify([urls, onlyGivenNodes, ca]);
  const cluster =
    known.get(name) ?? new Cluster(urls, !onlyGivenNodes, fetch ? fetchSender(fetch) : nodeSender(urls[0]!.startsWith("https:"), ca));
  known.set(name, cluster);
  return cluster;
}

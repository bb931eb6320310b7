// A call sends the same bytes, at any node, until their answer is definite.
import { askedWait, ELSEWHERE_EVERY, LARGE_BODY, MAX_HOLD, overBudget, overloadPause, Pace, pause, type Hold } from "./budget.js";
import { MAX_SILENCE, type Cluster, type Node } from "./cluster.js";
import { Cursor } from "./cursor.js";
import { answered, NO_ANSWER, type Failure, type NodeError } from "./errors.js";
import { fitsHeader, headersFor, type Answer, type Exchange } from "./http.js";
import { Line, MAX_BEGINS, takesLock, type Place } from "./line.js";
import { decode, encode, failed, kinds, type Reply, type Request } from "./request.js";

export interface Database {
  name: string;
  cluster: Cluster;
  token: () => string | Promise<string>;
  timeout: number;
}

const TICK = 100;
// The patience with a read that cannot go to the leader, so that no probe sees the node that has it.
const BLIND_PATIENCE = 5000;
// How often an address may take a request and give no answer, in a cluster that has never answered, before it
// counts as a bad one. That takes about a second.
const BROKEN_TRIES = 10;
const MISDIRECTED = 421;

/** Never throws. Its time counts from since. If no answer was definite, the reply has only a failure, which speaks for all attempts. */
export async function call(database: Database, request: Request, since = performance.now()): Promise<Reply> {
  let token: string;
  try {
    const given = database.token();
    token = (typeof given === "string" ? given : await inTime(given, database, since)).trim();
    if (!fitsHeader(token)) throw new Error("it has characters that no token has");
  } catch (cause) {
    const message = `getting the token of ${database.name}: ${describe(cause)}`;
    return failed({ code: "UNAUTHORIZED", message, outcome: "not_applied", retryable: false, key: request.key, cause });
  }
  return takesLock(request) ? sendInLine(database, request, token, since) : send(database, request, token, since);
}

const send = (database: Database, request: Request, token: string, since: number): Promise<Reply> =>
  new Promise((resolve) => new Call(database, request, token, since, resolve).proceed());

async function sendInLine(database: Database, request: Request, token: string, since: number): Promise<Reply> {
  const { name, cluster: { lines, budget } } = database;
  const line = lines.get(name) ?? new Line(MAX_BEGINS, budget, name);
  lines.set(name, line);
  const leave = (place: Place, reply?: Reply): void => {
    line.leave(place, reply);
    if (line.isEmpty && lines.get(name) === line) lines.delete(name);
  };
  let place = line.enter(performance.now());
  if (place instanceof Promise) {
    const turn = place;
    budget.overload.press();
    try {
      place = await inTime(turn, database, since);
    } catch (cause) {
      void turn.then(leave);
      const message = `waiting for the write lock: ${describe(cause)}`;
      return failed({ code: "NOT_APPLIED", message, outcome: "not_applied", retryable: true, key: request.key });
    }
  }
  if (place === undefined) return failed({ ...overBudget("too many transactions wait for the write lock"), key: request.key });
  let reply: Reply | undefined;
  try {
    return (reply = await send(database, request, token, since));
  } finally {
    leave(place, reply);
  }
}

/** Rejects once a call's time is up, unless what it waits for has come. */
function inTime<T>(awaited: PromiseLike<T>, { timeout }: Database, since: number): Promise<T> {
  let timer: NodeJS.Timeout | undefined;
  const late = new Promise<never>((_, reject) => {
    const left = since + timeout - performance.now();
    if (left < 2 ** 31) timer = setTimeout(() => reject(new Error(`gave up after ${timeout} ms`)), left);
  });
  return Promise.race([awaited, late]).finally(() => clearTimeout(timer));
}

function describe(error: unknown): string {
  if (error instanceof AggregateError) return describe(error.errors[0]); // one for each address of a name
  if (!(error instanceof Error)) return String(error);
  return error.cause === undefined ? error.message : `${error.message}: ${describe(error.cause)}`;
}

interface Attempt {
  node: Node;
  /** What its answer repeats, unless that is of release 0.2. */
  echo: string;
  exchange: Exchange;
  began: number;
  /** What its node asks for, if that is overloaded, or else 0. */
  wait: number;
}

/** How an attempt has ended without a definite answer. */
interface Setback extends Failure {
  /** What answered is no node, nor a proxy in front of one. */
  stranger?: boolean;
}

class Call {
  readonly #body: string | undefined;
  readonly #running = new Set<Attempt>();
  readonly #ticker = setInterval(() => this.#tick(), TICK);
  #pause: NodeJS.Timeout | undefined;
  #patience: number | undefined;
  #lastStart = 0;

  #last: { node: Node; failure: Failure; wait: number } | undefined;
  #failures = 0;
  /** The pauses after a refusal for overload, since when, and the others. */
  #overloads = 0;
  #overloadSince = 0;
  #pauses = 0;
  #hold: Hold | undefined;
  /** That of its latest attempt, at its pace. */
  #turn = 0;
  #strangers = 0;
  /** Some attempt may have reached a node; some attempt may have been applied. */
  #sent = false;
  #doubt = false;

  constructor(
    readonly database: Database,
    readonly request: Request,
    readonly token: string,
    readonly since: number,
    readonly resolve: (reply: Reply) => void,
  ) {
    this.#body = request.readsFeed === undefined ? encode(request) : undefined;
  }

  /** Makes an attempt once the budget allows. */
  proceed(): void {
    if (this.#maySend()) this.#start();
    else this.#takePause();
  }

  get #pace(): Pace | undefined {
    const { request, database } = this;
    return database.cluster.budget.paces.get(database.name)?.[request.kind === kinds.read || (request.kind === kinds.begin && !takesLock(request)) ? 0 : 1];
  }

  #maySend(): boolean {
    const pace = this.#pace;
    if (pace === undefined || this.#finishes) return true;
    if (this.#last?.wait && this.database.cluster.budget.isExceededBy(this.#hold)) return !this.#givesUp(0) && pace.takeRation();
    const turn = pace.takeTurn(this.#last !== undefined);
    this.#turn = turn ?? this.#turn;
    return turn !== undefined;
  }

  /** Looks so far ahead. A call that may have been applied goes on, to find out. */
  #givesUp(ahead: number): boolean {
    const mayGiveUp = this.#overloads > 0 && !this.#finishes && !(this.#doubt && this.request.kind.commits);
    return mayGiveUp && performance.now() - this.#overloadSince + ahead > MAX_HOLD && this.database.cluster.budget.isExceededBy(this.#hold);
  }

  #start(): void {
    const { cluster, name } = this.database;
    const avoid = this.#last?.wait === 0 || this.#failures % ELSEWHERE_EVERY === 0 ? this.#last?.node : undefined;
    const node = cluster.pick(name, this.token, avoid);
    const isBlindRead = this.request.kind === kinds.read && cluster.reached && node !== cluster.leaders.get(name);
    this.#patience ??= isBlindRead ? BLIND_PATIENCE : this.request.kind.patience * (1 + ((this.#body?.length ?? 0) >> 20));
    const { readsFeed, asCursor } = this.request;
    const path = `/db/${name}/${readsFeed === undefined ? (asCursor ? "v3/cursor" : "v3/pipeline") : `changes?${readsFeed}`}`;
    const echo = Math.random().toString(36).slice(2);
    const headers = headersFor(this.token);
    headers["flotilla-echo"] = echo;
    if (this.request.key !== undefined) headers["idempotency-key"] = this.request.key;
    if (!node.given) headers["flotilla-cluster"] = node.cluster!;
    const isLarge = (this.#body?.length ?? 0) > LARGE_BODY;
    const asksFirst = isLarge && !this.#finishes && (this.#overloads > 0 || cluster.budget.overload.isSpent || cluster.budget.outage.isSpent);
    const exchange = cluster.send(node.url, path, headers, this.#body, this.request.lane, asksFirst);
    const attempt = { node, echo, exchange, began: performance.now(), wait: 0 };
    this.#lastStart = attempt.began;
    this.#running.add(attempt);
    this.#await(attempt).catch((cause: unknown) => this.#unanswered(attempt, cause));
  }

  /** It is part of an open transaction, which the budget never holds back. */
  get #finishes(): boolean {
    return this.request.kind.once === true || this.request.kind.endsTransaction === true;
  }

  async #await(a: Attempt): Promise<void> {
    const answer = await a.exchange.answer;
    if ((answer.header("flotilla-echo") ?? a.echo) !== a.echo) throw new Error("the answer is that of another request");
    if (answer.status === MISDIRECTED && !a.node.given) {
      a.exchange.abort(new Error("the call goes elsewhere"));
      return this.#setBack(a, { code: NO_ANSWER, message: `${a.node.url.origin} has passed to another cluster`, outcome: "not_applied", retryable: true });
    }
    const requestId = answer.header("x-request-id");
    a.wait = askedWait(answer.header("flotilla-wait"));
    if (answer.status !== 200 || !answer.header("content-type")?.startsWith("application/json")) {
      return this.#setBack(a, { ...(await refusalOf(a.node, answer)), requestId });
    }
    const { cluster, name, timeout } = this.database;
    const reply = this.request.asCursor ? await Cursor.open(a.exchange, answer, timeout) : decode(this.request, await answer.text());
    if (!this.#running.has(a)) return reply.cursor?.close();
    const failure = reply.failure && Object.assign(reply.failure, { requestId });
    const definite = failure === undefined || this.#isDefinite(failure);
    cluster.noteAnswer(a.node, definite, name, answer.header("flotilla-leader"), answer.header("flotilla-cluster"));
    if (!definite) return this.#setBack(a, failure);
    cluster.refreshList(a.node, name, this.token);
    this.#pace?.noteServed();
    this.#hold?.pile.count(0, 1);
    this.#running.delete(a);
    this.#stop();
    if (reply.baton === undefined || reply.autocommit) this.request.lane?.release();
    this.resolve(reply);
  }

  /** Reports whether a node's error speaks for all attempts. A refusal speaks only for its own. */
  #isDefinite(f: Failure): boolean {
    if (f.outcome === "unknown" || f.code === "DATABASE_SUSPENDED") return false;
    return !f.retryable || this.request.kind.endsTransaction === true;
  }

  #unanswered(a: Attempt, cause: unknown): void {
    const message = `no answer from ${a.node.url.origin}: ${describe(cause)}`;
    const outcome = a.exchange.unsent() ? "not_applied" : "unknown";
    a.exchange.abort(new Error(message));
    this.#setBack(a, { code: NO_ANSWER, message, outcome, retryable: true, cause });
  }

  #setBack(a: Attempt, failure: Setback): void {
    if (!this.#running.delete(a)) return;
    this.#sent ||= !a.exchange.unsent();
    this.#doubt ||= failure.outcome === "unknown";
    this.#last = { node: a.node, failure, wait: a.wait };
    this.#failures++;
    if (failure.code === NO_ANSWER) a.node.setUp(false);
    if (failure.retryable && !this.#finishes) {
      const { name, cluster: { budget: { paces } } } = this.database;
      if (!paces.has(name)) paces.set(name, [new Pace(), new Pace()]);
      this.#pace!.noteFailed(this.#turn, a.wait > 0);
    }
    if (failure.stranger && a.node.given) this.#strangers++;
    if (this.#isHopeless(failure)) {
      // A new transaction mends that, unlike a bad address.
      this.#fail({ ...failure, retryable: failure.retryable && this.request.kind.once === true });
    } else if (this.#running.size === 0) {
      this.#takePause();
    }
  }

  #takePause(): void {
    const wait = this.#last?.wait ?? 0;
    const { budget } = this.database.cluster;
    if (!this.#finishes) this.#hold ??= budget.noteHeldUp(wait === 0);
    (wait > 0 ? budget.overload : budget.outage).press();
    if (wait > 0 && this.#overloads++ === 0) this.#overloadSince = performance.now();
    const length = wait > 0 ? overloadPause(wait, this.#overloads) : pause(++this.#pauses);
    if (wait > 0 && this.#givesUp(length)) this.#fail(overBudget(this.#last!.failure.message));
    else this.#pause = setTimeout(() => this.proceed(), length);
  }

  #isHopeless(failure: Setback): boolean {
    const { given, reached } = this.database.cluster;
    if (this.request.kind.once && this.#sent) return true;
    if (failure.stranger) return this.#strangers >= given.length && (!this.#doubt || !reached);
    if (failure.code !== NO_ANSWER) return !failure.retryable;
    return !reached && this.#failures >= given.length + (this.#sent ? BROKEN_TRIES : 0);
  }

  #tick(): void {
    const now = performance.now();
    const { cluster, name, timeout } = this.database;
    if (now - this.since >= timeout) {
      const last = this.#last?.failure;
      const message = `gave up after ${timeout} ms${last ? `; the last attempt got: ${last.message}` : ""}`;
      return this.#fail({ code: NO_ANSWER, outcome: "not_applied", ...last, message, retryable: true });
    }
    for (const a of this.#running) {
      if (now - a.began >= MAX_SILENCE && cluster.shouldLeave(a.node, name, this.token)) {
        this.#unanswered(a, new Error("the node has gone silent, or has lost its cluster"));
      }
    }
    if (this.#running.size > 0 && now - this.#lastStart >= this.#patience! && this.#maySend()) {
      this.#patience! *= 2;
      this.#start();
    }
  }

  #fail(failure: Failure): void {
    this.#stop();
    this.request.lane?.release();
    const unknown = this.#doubt && this.request.kind.commits;
    const outcome = unknown ? "unknown" : "not_applied";
    this.resolve(failed({ ...failure, key: this.request.key, outcome, retryable: failure.retryable && !unknown }));
  }

  #stop(): void {
    clearInterval(this.#ticker);
    clearTimeout(this.#pause);
    for (const { exchange } of this.#running) {
      this.#doubt ||= !exchange.unsent();
      exchange.abort(new Error("the call has ended"));
    }
    this.#running.clear();
  }
}

/** Reads an answer that is no Hrana: a node's refusal, a proxy's, or a stranger's page. */
async function refusalOf(node: Node, answer: Answer): Promise<Setback> {
  const { status } = answer;
  const body = await answer.text().catch(() => ""); // the status says enough
  const stranger = status < 500 && status !== 408 && status !== 429;
  const message = `${node.url.origin} does not answer like a Flotilla node: ${status} ${JSON.stringify(body.slice(0, 100))}`;
  const ofNode = nodeErrorIn(body);
  const failure: Setback = ofNode ? answered(ofNode) : { code: NO_ANSWER, message, outcome: "not_applied", retryable: !stranger, stranger };
  const mayHaveRun = (status < 300 || status >= 500) && failure.code !== "NOT_APPLIED";
  return mayHaveRun ? { ...failure, outcome: "unknown" } : failure;
}

function nodeErrorIn(body: string): NodeError | undefined {
  try {
    const error = JSON.parse(body) as NodeError & { error: unknown };
    const repeatsItself = typeof error.message === "string" && error.error === error.message; // as only a node's does
    return repeatsItself && typeof error.code === "string" ? error : undefined;
  } catch {
    return undefined;
  }
}

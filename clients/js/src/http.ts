// One HTTP request, which nothing here ever repeats.
import * as http from "node:http";
import * as https from "node:https";
import { urlToHttpOptions } from "node:url";

export interface Answer {
  status: number;
  /** That of its connection, if it is known, and the answer has one to compare it with. */
  localPort?: number | undefined;
  header(name: string): string | undefined;
  /** One of these two may be used. Both fail if the body is cut short. */
  text(): Promise<string>;
  body: AsyncIterable<Uint8Array>;
}

export interface Exchange {
  answer: Promise<Answer>;
  /** True only while it is certain that nothing has left. */
  unsent(): boolean;
  abort(why: Error): void;
}

export type Headers = Record<string, string>;

/** A request without a body is a GET. asksFirst has the body wait for the node's consent. A `fetch` ignores that, and the lane. */
export type Send = (base: URL, path: string, headers: Headers, body?: string, lane?: Lane, asksFirst?: boolean) => Exchange;

const DIAL_TIMEOUT = 3000;
// For a proxy that does not know `Expect`.
const CONSENT_TIMEOUT = 1000;
// How many idle connections to a node are kept, of transactions and of other calls.
const MAX_IDLE = 1024;

/**
 * Keeps a transaction's connection between its calls. In a common pool any other call would take that, and the holder
 * of a lock would queue for a new one behind those that wait for the lock.
 */
export class Lane {
  #agent: http.Agent | undefined;
  #spare: http.Agent[] | undefined;

  /** Takes the spare agents of a node. */
  agent(spare: http.Agent[], make: () => http.Agent): http.Agent {
    if (spare !== this.#spare) this.release();
    this.#spare = spare;
    return (this.#agent ??= spare.pop() ?? make());
  }

  /** For one whose transaction is not open. An agent that is dropped closes its connection once that has idled. */
  release(): void {
    if (this.#agent !== undefined && this.#spare!.length < MAX_IDLE) this.#spare!.push(this.#agent);
    this.#agent = undefined;
  }
}

export function nodeSender(secure: boolean, ca: string | undefined): Send {
  const { Agent, request } = secure ? https : http;
  const newAgent = (): http.Agent => new Agent({ keepAlive: true, maxFreeSockets: MAX_IDLE, timeout: 90_000, ca });
  const common = newAgent();
  const places = new WeakMap<URL, http.RequestOptions & { spare: http.Agent[] }>();
  return (base, path, headers, body, lane, asksFirst) => {
    let place = places.get(base);
    if (place === undefined) places.set(base, (place = { ...urlToHttpOptions(base), spare: [] }));
    const method = body === undefined ? "GET" : "POST";
    path = base.pathname === "/" ? path : base.pathname + path;
    const agent = lane?.agent(place.spare, newAgent) ?? common;
    if (asksFirst) headers = { ...headers, expect: "100-continue", "content-length": String(Buffer.byteLength(body!)) };
    // A node serves calls more cheaply on a connection that has had nothing else, so a GET has its own.
    const r = request({ hostname: place.hostname, port: place.port, method, path, headers, agent: body !== undefined && agent, ca });
    let connected = false;
    r.once("socket", (socket) => {
      if ((connected = r.reusedSocket)) return;
      const dial = setTimeout(() => socket.connecting && r.destroy(new Error("the connection timed out")), DIAL_TIMEOUT).unref();
      socket.once(secure ? "secureConnect" : "connect", () => {
        connected = true;
        clearTimeout(dial);
      });
    });
    let fail: (why: Error) => void;
    const answer = new Promise<Answer>((resolve, reject) => {
      r.on("error", (fail = reject)).once("response", (response) => resolve(answerOf(response)));
    });
    const abort = (why: Error): void => {
      fail(why);
      r.destroy(); // given the error, a socket whose answer is whole would throw it where nobody can catch it
    };
    if (asksFirst) endOnConsent(r, body);
    else r.end(body);
    return { answer, unsent: () => !connected, abort };
  };
}

function endOnConsent(r: http.ClientRequest, body: string | undefined): void {
  const end = (): unknown => r.writableEnded || r.destroyed || r.end(body);
  const timer = setTimeout(end, CONSENT_TIMEOUT).unref();
  r.once("continue", end).once("response", (response) => {
    clearTimeout(timer);
    response.once("end", () => r.writableEnded || r.destroy()); // its connection still owes the body
  });
}

function answerOf(response: http.IncomingMessage): Answer {
  const text = (): Promise<string> =>
    new Promise((resolve, reject) => {
      const chunks: Buffer[] = [];
      if (response.destroyed) reject(new Error("the answer was cut short"));
      response.on("data", (chunk: Buffer) => chunks.push(chunk)).on("error", reject);
      response.on("end", () => resolve(Buffer.concat(chunks).toString()));
    });
  const localPort = response.headers["flotilla-peer-port"] === undefined ? undefined : response.socket.localPort;
  return { status: response.statusCode ?? 0, localPort, header: (name) => response.headers[name]?.toString(), text, body: response };
}

/** Such a function cannot tell a request that never left, unless its connection was refused. */
export function fetchSender(fetch: Function): Send {
  return (base, path, headers, body) => {
    const controller = new AbortController();
    let refused = false;
    const send = async (): Promise<Answer> => {
      const method = body === undefined ? "GET" : "POST";
      const url = base.href.replace(/\/$/, "") + path;
      const response: Response = await fetch(new Request(url, { method, headers, body, redirect: "manual", signal: controller.signal }));
      const chunks = async function* (): AsyncIterable<Uint8Array> {
        yield* response.body ?? [];
      };
      return { status: response.status, header: (name) => response.headers.get(name) ?? undefined, text: () => response.text(), body: chunks() };
    };
    const answer = send().catch((error: { cause?: { code?: string } } | undefined) => {
      refused = error?.cause?.code === "ECONNREFUSED";
      throw error;
    });
    return { answer, unsent: () => refused, abort: (why) => controller.abort(why) };
  };
}

/** The first tells a node that this client keeps track of its own transactions. */
export function headersFor(token: string): Headers {
  const headers: Headers = { "flotilla-client": "js/0.2.0", "content-type": "application/json" };
  if (token !== "") headers["authorization"] = `Bearer ${token}`;
  return headers;
}

/** Reports whether HTTP carries a text unchanged. */
export const fitsHeader = (text: string): boolean => text === text.trim() && /^[ -~]*$/.test(text);

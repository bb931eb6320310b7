import type { IntMode } from "@libsql/client";
import { refusal } from "./errors.js";

export interface Config {
  /** The database at any node or at a load balancer, such as `https://a:8080/db/acme/`. It may have `?authToken=` and `&node=`. */
  url: string;
  /** A function is asked before each call, so it should cache. */
  authToken?: string | (() => string | Promise<string>) | undefined;
  /** More addresses, such as `https://b:8080`. One is enough once it has answered, since it names the others. */
  nodes?: string[] | undefined;
  /**
   * Keeps all calls at those addresses. Otherwise they go straight to the database's leader if it can be reached,
   * which saves a hop. Set it if no call may pass the balancer by. journal/decisions/go-client.md has what the hop costs.
   */
  onlyGivenNodes?: boolean | undefined;
  /** In milliseconds, for a call with its retries. The default is a minute. */
  timeout?: number | undefined;
  /** Without it, an integer is a number if that is exact, and else a bigint. */
  intMode?: IntMode | undefined;
  /** How many calls outside transactions this client has in flight. The default is 20, and 0 is no limit. */
  concurrency?: number | undefined;
  /** The authorities to trust in place of the system's, in PEM. */
  ca?: string | undefined;
  /** Sends each request in place of `node:http`. It gets a `Request`, and must not repeat it. */
  fetch?: Function | undefined;
}

/** It outlasts a call that waits for the write lock and then uses all of its time, and is well within the life of a key's result. */
export const DEFAULT_TIMEOUT = 60_000;

export interface Address {
  database: string;
  /** All have one scheme, so that no token goes from TLS to plain HTTP. */
  nodes: string[];
  authToken: string | undefined;
}

const schemes: Record<string, string> = { "http:": "http:", "https:": "https:", "ws:": "http:", "wss:": "https:", "libsql:": "https:" };
const databasePath = /^(.*)\/db\/([^/]*)\/*$/;

// No message repeats a URL, which may have a token.
function parse(text: string): [url: URL, origin: string] {
  const url = URL.parse(text.trim());
  if (url === null || url.username !== "" || url.password !== "" || url.hash !== "") {
    throw refusal("URL_INVALID", "an address must be like https://HOST:PORT, with no user and no fragment");
  }
  const scheme = schemes[url.protocol];
  if (scheme === undefined) {
    throw refusal("URL_SCHEME_NOT_SUPPORTED", `use https: or http:, and not ${JSON.stringify(url.protocol)}. @libsql/client opens files`);
  }
  return [url, `${scheme}//${url.host}`];
}

export function addressOf(config: Config): Address {
  if (typeof config !== "object") throw new TypeError(`Expected the configuration as object, got ${typeof config}`);
  const [url, origin] = parse(config.url ?? "");
  for (const name of url.searchParams.keys()) {
    if (name !== "authToken" && name !== "node") {
      throw refusal("URL_PARAM_NOT_SUPPORTED", `the URL may have authToken and node, and not ${JSON.stringify(name.slice(0, 20))}`);
    }
  }
  const [, prefix, database] = databasePath.exec(url.pathname) ?? [];
  if (database === undefined || !/^[a-z0-9][a-z0-9_-]{0,62}$/.test(database)) {
    throw refusal("URL_INVALID", "the URL must be like https://HOST:PORT/db/NAME/, where a name matches [a-z0-9][a-z0-9_-]{0,62}");
  }
  const nodes = new Set([origin + prefix]);
  for (const text of [...url.searchParams.getAll("node"), ...(config.nodes ?? [])]) {
    const [other, otherOrigin] = parse(text);
    if (other.search !== "" || databasePath.test(other.pathname)) {
      throw refusal("URL_INVALID", `the address of ${other.host} must have no database and no parameters`);
    } else if (otherOrigin.startsWith("https:") !== origin.startsWith("https:")) {
      throw refusal("URL_INVALID", "the addresses must be all https or all http");
    }
    nodes.add(otherOrigin + other.pathname.replace(/\/+$/, ""));
  }
  return { database, nodes: [...nodes], authToken: url.searchParams.get("authToken") ?? undefined };
}

/** Throws for what would otherwise be ignored, or fail later. */
export function checkOptions(config: Config): void {
  if (config.intMode !== undefined && !["number", "bigint", "string"].includes(config.intMode)) {
    throw new TypeError(`intMode must be "number", "bigint" or "string", and not ${JSON.stringify(config.intMode)}`);
  } else if (!((config.timeout ?? 1) > 0) || !((config.concurrency ?? 0) >= 0)) {
    throw new TypeError("timeout and concurrency must be positive numbers");
  }
  for (const [name, value] of Object.entries(config)) {
    if (["syncUrl", "encryptionKey", "remoteEncryptionKey"].includes(name) && value !== undefined) {
      throw new TypeError(`Flotilla has no embedded replicas and no keys of encryption, so leave out ${name}`);
    }
  }
}

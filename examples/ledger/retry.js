import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@libsql/client/http"; // only HTTP can carry a key

/** @import { Config, InStatement, ResultSet, TransactionMode } from "@libsql/client" */

// Well within the ten minutes for which Flotilla remembers a key.
const PATIENCE_MS = 60_000;
const ATTEMPT_MS = 10_000;

// The request may have been applied, or may yet be. Any other error means that it was not.
export class OutcomeUnknown extends Error {
  code = "OUTCOME_UNKNOWN";
}

// An HTTP error below 500. This attempt did not run, which says nothing of the others.
export class Refused extends Error {
  /** @param {number} status @param {string} body */
  constructor(status, body) {
    super(`HTTP ${status}: ${body}`);
    this.status = status;
  }
}

// Flotilla records these errors under the key, so they are the answer to every attempt.
/** @type {(error: Error & {code?: string}) => boolean} */
const isFinal = (error) => /^(SQLITE_|SQL_|ARGS_INVALID|RESPONSE_TOO_LARGE)/.test(error.code);
/** @type {(error: Error & {code?: string, status?: number}) => boolean} */
const isTransient = (error) =>
  ["NOT_APPLIED", "OUTCOME_UNKNOWN"].includes(error.code) || [408, 429].includes(error.status);

// retry calls attempt until it gets an answer. The attempt must be safe to repeat.
// inDoubt says that an attempt may have been applied already. No refusal can take that back.
/** @type {<T>(attempt: () => Promise<T>, inDoubt?: boolean) => Promise<T>} */
export async function retry(attempt, inDoubt = false) {
  const deadline = Date.now() + PATIENCE_MS;
  for (let pause = 20; ; pause = Math.min(2 * pause, 2000)) {
    try {
      return await attempt();
    } catch (error) {
      if (isFinal(error)) throw error;
      inDoubt ||= error.code === "OUTCOME_UNKNOWN";
      if (!isTransient(error) || Date.now() > deadline) throw inDoubt ? unknown(error) : error;
    }
    await sleep(pause * (0.5 + Math.random())); // so that clients do not return all at once
  }
}

/** @type {(cause: Error) => OutcomeUnknown} */
const unknown = (cause) =>
  new OutcomeUnknown(`the outcome is unknown; the last attempt got: ${cause.message}`, { cause });

// send is fetch with a timeout. It returns a success, or throws Refused or OutcomeUnknown.
/** @type {(request: Request) => Promise<Response>} */
export async function send(request) {
  let response, body;
  try {
    const signal = AbortSignal.timeout(ATTEMPT_MS);
    response = await fetch(request, { signal, redirect: "manual" });
    body = await response.text();
  } catch (cause) {
    throw new OutcomeUnknown(`no answer from ${request.url}`, { cause });
  }
  if (response.status >= 500) throw new OutcomeUnknown(`HTTP ${response.status}`); // or a proxy's
  if (!response.ok) throw new Refused(response.status, body);
  return new Response(body, response);
}

// batchOnce runs statements as one transaction, exactly once however often it has to be sent.
// Every attempt has the same body and the same Idempotency-Key, so that a repeat gets the first
// result back. After OutcomeUnknown, call it again with the error's key to find out.
// A key that is passed in may have been sent before, so a refusal then ends in OutcomeUnknown too.
/** @type {(config: Config, statements: InStatement[], mode: TransactionMode, earlierKey?: string) => Promise<ResultSet[]>} */
export async function batchOnce(config, statements, mode, earlierKey = undefined) {
  const key = earlierKey ?? randomUUID();
  const url = config.url.replace(/^ws/i, "http"); // Flotilla serves both at one address
  const attempt = async () => {
    let answered = false;
    const withKey = async (request) => {
      request.headers.set("Idempotency-Key", key);
      const response = await send(request);
      answered = true;
      return response;
    };
    const db = createClient({ ...config, url, fetch: withKey }); // cheap: it opens no connection
    try {
      return await db.batch(statements, mode);
    } catch (error) {
      // Such as an answer that cannot be read, which may well have told of success.
      throw answered && !isFinal(error) && !isTransient(error) ? unknown(error) : error;
    } finally {
      db.close();
    }
  };
  return retry(attempt, earlierKey !== undefined).catch((error) => {
    throw Object.assign(error, { key });
  });
}

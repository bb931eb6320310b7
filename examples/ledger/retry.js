import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@libsql/client";

// Well within the ten minutes for which Flotilla remembers a key.
const PATIENCE_MS = 60_000;
const ATTEMPT_MS = 10_000;

// A failure to get an answer. The request may have been applied.
class NoAnswer extends Error {}

// retry calls attempt until it gets a definite answer. The attempt must be safe to repeat.
export async function retry(attempt) {
  const deadline = Date.now() + PATIENCE_MS;
  for (let pause = 20; ; pause = Math.min(2 * pause, 2000)) {
    try {
      return await attempt();
    } catch (error) {
      if (!isTransient(error)) throw error;
      // Even after NOT_APPLIED, an earlier attempt may have gone through.
      if (Date.now() > deadline) throw new Error("the outcome is unknown", { cause: error });
    }
    await sleep(pause * (0.5 + Math.random())); // so that clients do not return all at once
  }
}

const isTransient = (error) =>
  error instanceof NoAnswer || ["NOT_APPLIED", "OUTCOME_UNKNOWN"].includes(error.code);

// send is fetch with a timeout, and with one kind of error for all ways of getting no answer.
export async function send(request) {
  try {
    const response = await fetch(request, { signal: AbortSignal.timeout(ATTEMPT_MS) });
    const body = await response.arrayBuffer();
    if (response.status >= 500) throw new Error(`HTTP ${response.status}`); // perhaps a proxy's
    return new Response(body, response);
  } catch (cause) {
    throw new NoAnswer(`no answer from ${request.url}`, { cause });
  }
}

// batchOnce runs statements as one transaction, exactly once however often it has to be sent.
// Every attempt has the same body and the same Idempotency-Key, so that a repeat of one that went
// through gets the first result back.
export function batchOnce(config, statements, mode) {
  const key = randomUUID();
  const withKey = (request) => {
    request.headers.set("Idempotency-Key", key);
    return send(request);
  };
  return retry(async () => {
    const db = createClient({ ...config, fetch: withKey }); // cheap: it opens no connection
    try {
      return await db.batch(statements, mode);
    } finally {
      db.close();
    }
  });
}

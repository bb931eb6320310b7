// Running work again, and naming it. The client reports to the functions here through the async context, since a
// library between them may hide errors, and has no way to pass a key.
import { AsyncLocalStorage } from "node:async_hooks";
import { setTimeout as sleep } from "node:timers/promises";
import { pause } from "./call.js";
import { DEFAULT_TIMEOUT } from "./config.js";
import { FlotillaError, refusal } from "./errors.js";
import { fitsHeader } from "./http.js";

/** One call of the function that `retry` was given. */
export class Run {
  lost = false;
  committed = false;

  constructor(readonly outer: Run | undefined) {}

  noteCommit(): void {
    this.committed = true;
    this.outer?.noteCommit();
  }
}

/** A caller's key. It names one piece of work, and a second would be taken for a repeat of the first. */
export class Key {
  /** A write or a transaction has it, or has committed with it. */
  taken = false;
  committed = false;
  /** A transaction of an earlier call has committed with it. */
  foundCommitted = false;
  /** Its function has returned. What that left running is other work. */
  ended = false;

  constructor(readonly text: string, readonly ofOnce = false) {
    if (typeof text !== "string" || text === "" || text.length > 255 || !fitsHeader(text)) {
      throw refusal("SQLITE_MISUSE", "a key must have 1 to 255 printable ASCII characters, and no space at either end");
    }
  }
}

const context = new AsyncLocalStorage<{ run?: Run | undefined; key?: Key | undefined }>();

export const currentRun = (): Run | undefined => context.getStore()?.run;

/** Reports whether this is the work of `once`, which has yet to begin its transaction. */
export function awaitsTransaction(): boolean {
  const key = context.getStore()?.key;
  return key !== undefined && key.ofOnce && !key.taken && !key.ended;
}

/** Returns the caller's key, if there is one. Whoever fails to commit with it gives it back. */
export function takeKey(): Key | undefined {
  const key = context.getStore()?.key;
  if (key === undefined || key.ended) return undefined;
  if (key.taken) throw refusal("SQLITE_MISUSE", "a key names one write, batch or transaction, and this is a second; put both in one");
  key.taken = true;
  return key;
}

/**
 * Runs work that has a transaction, such as an ORM's, and runs it again if it fails after that transaction was
 * lost, unless anything in it may have committed. So it should change nothing outside the database.
 * No run starts later than `timeout` milliseconds after the first has failed.
 */
export async function retry<T>(work: () => PromiseLike<T>, timeout = DEFAULT_TIMEOUT): Promise<T> {
  let deadline: number | undefined;
  for (let failures = 1; ; failures++) {
    const run = new Run(currentRun());
    try {
      // An ORM's query may start only when it is awaited, which must be within the context.
      return await context.run({ ...context.getStore(), run }, async () => await work());
    } catch (error) {
      deadline ??= performance.now() + timeout;
      if (!run.lost || run.committed || performance.now() > deadline) throw error;
    }
    await sleep(pause(failures));
  }
}

async function under<T>(key: Key, work: () => PromiseLike<T>): Promise<T> {
  try {
    return await context.run({ ...context.getStore(), key }, async () => await work());
  } finally {
    key.ended = true;
  }
}

/**
 * Names the one write, batch or transaction of some work, which is then applied at most once within 24 hours,
 * whichever process repeats it. A write or a batch gets the result of the first, or the outcome "key_used" if its
 * SQL or arguments differ, or after ten minutes. A transaction gets "key_committed".
 */
export async function withKey<T>(key: string, work: () => PromiseLike<T>): Promise<T> {
  return under(new Key(key), work);
}

/**
 * Is `retry` for a transaction that has a name, such as the id of a request. Of all calls with one key within
 * 24 hours, by any process, at most one commits, and the others return false. So it is safe to call again after any
 * error, and after a crash.
 */
export async function once(name: string, work: () => PromiseLike<unknown>): Promise<boolean> {
  const key = new Key(name, true);
  try {
    await under(key, () => retry(work));
  } catch (error) {
    const isOtherFailure = error instanceof FlotillaError && error.outcome !== "key_committed";
    if (!key.foundCommitted || isOtherFailure) throw error;
  }
  if (!key.committed && !key.foundCommitted) {
    const message = "the work of once() has returned before it had committed anything";
    throw new FlotillaError({ code: "SQLITE_MISUSE", message, outcome: "unknown", retryable: false, key: name }); // it may have caught a doubt
  }
  return key.committed;
}

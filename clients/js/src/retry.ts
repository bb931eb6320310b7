// Running work again, and naming it.
import { setImmediate as nextTurn, setTimeout as sleep } from "node:timers/promises";
import { pause } from "./budget.js";
import { DEFAULT_TIMEOUT } from "./config.js";
import { currentRun, pending, within } from "./context.js";
import { FlotillaError } from "./errors.js";
import { Key } from "./key.js";
import { hasPrisma } from "./prisma.js";
import { correct, Run } from "./run.js";
import { Transaction } from "./transaction.js";

const ELSEWHERE = "What a queue, or Prisma without bindPrisma(), writes for it has no key, and a repeat would write that again";

/**
 * Runs work that has a transaction, such as an ORM's, and runs it again if that was lost, even if the work has caught the
 * error. It does not if anything in the work may have committed. So that should change nothing outside the database.
 * No run starts later than `timeout` milliseconds after the first has failed. The outcome of an error speaks for all of the work.
 */
export async function retry<T>(work: () => PromiseLike<T>, timeout = DEFAULT_TIMEOUT): Promise<T> {
  let deadline: number | undefined;
  for (let failures = 1; ; failures++) {
    if (hasPrisma) await nextTurn(); // so that it shares no queue with what its caller starts beside it
    const run = new Run(currentRun());
    pending.runs.add(run);
    try {
      const result = await within({ run }, work);
      if (run.unfinished !== undefined) throw new FlotillaError(run.unfinished);
      return result;
    } catch (error) {
      deadline ??= performance.now() + timeout;
      if (!(await run.mayStartOver()) || performance.now() > deadline) {
        await run.endWith(error);
        throw error;
      }
    } finally {
      pending.runs.delete(run);
    }
    await sleep(pause(failures));
  }
}

async function under<T>(key: Key, work: () => PromiseLike<T>): Promise<T> {
  if (hasPrisma) await nextTurn(); // likewise
  pending.keys.add(key);
  let result: T;
  try {
    result = await within({ key }, work);
    const { unspentAt } = key; // work that has changed nothing is done too
    if (unspentAt !== undefined && key.isFree) await within({ key }, () => retry(() => Transaction.spendKey(unspentAt)));
  } catch (error) {
    await key.end(false);
    if (key.sentTo !== undefined) correct(error, key.committed ? "partly_applied" : "unknown");
    throw error;
  } finally {
    pending.keys.delete(key);
  }
  await key.end(true);
  const { failure } = key; // which the work may have caught
  if (failure?.outcome === "partly_applied" || failure?.outcome === "unknown") throw new FlotillaError(failure);
  if (!key.ofOnce && !key.used) {
    const message = `the work of withKey() has made no call. ${ELSEWHERE}`;
    throw new FlotillaError({ code: "SQLITE_MISUSE", message, outcome: "unknown", retryable: false, key: key.text });
  }
  return result;
}

/**
 * Names the one write, batch or transaction of some work, which is then applied at most once within 24 hours,
 * whichever process repeats it. A write or a batch gets the result of the first, or the outcome "key_used" if its
 * SQL or arguments differ, or after ten minutes. A transaction gets "key_committed", and must begin within the work.
 * Work that makes no call fails, since its write may have left its context.
 */
export async function withKey<T>(key: string, work: () => PromiseLike<T>): Promise<T> {
  return under(new Key(key, false), work);
}

/**
 * Is `retry` for a transaction that has a name, such as the id of a request. Of all calls with one key within
 * 24 hours, by any process, at most one commits, and the others return false. So it is safe to call again after any
 * error, and after a crash. If the work commits and then writes again, that is refused, and this call and each repeat
 * throw "partly_applied".
 */
export async function once(name: string, work: () => PromiseLike<unknown>): Promise<boolean> {
  const key = new Key(name, true);
  try {
    await under(key, () => retry(work));
  } catch (error) {
    if (key.failure?.outcome === "key_committed") return false;
    // Prisma keeps only the text of an error.
    const isHidden = !(error instanceof FlotillaError) && key.failure !== undefined && key.failure.outcome !== "not_applied";
    throw isHidden ? new FlotillaError({ ...key.failure!, cause: error }) : error;
  }
  if (key.committed || key.failure?.outcome === "key_committed") return key.committed;
  if (key.failure?.outcome === "key_used") throw new FlotillaError(key.failure);
  const message = `the work of once() has returned before it had committed anything. ${ELSEWHERE}`;
  throw new FlotillaError({ code: "SQLITE_MISUSE", message, outcome: "unknown", retryable: false, key: name });
}

// The client reports to `retry` and `once` through the async context, since a library between them may hide errors, and
// has no way to pass a key.
import { AsyncLocalStorage } from "node:async_hooks";
import type { Key } from "./key.js";
import type { Run } from "./run.js";

export interface Scope {
  run?: Run | undefined;
  key?: Key | undefined;
  /** `bindPrisma` has given it back to a request that Prisma had queued. */
  bound?: boolean;
}

export const context = new AsyncLocalStorage<Scope>();

/** The runs and the keys whose work is under way, anywhere in the process. */
export const pending = { runs: new Set<Run>(), keys: new Set<Key>() };

export const currentRun = (): Run | undefined => context.getStore()?.run;

export function currentKey(): Key | undefined {
  const key = context.getStore()?.key;
  return key?.finished ? undefined : key;
}

export function noteUseOfKey(): void {
  const key = currentKey();
  if (key !== undefined) key.used = true;
}

/** An ORM's query may start only when it is awaited, which must be within the context. */
export const within = <T>(scope: Scope, work: () => PromiseLike<T>): Promise<T> =>
  context.run({ ...context.getStore(), bound: false, ...scope }, async () => await work());

// Prisma queues each $transaction([...]) and findUnique, and starts all that one turn of the event loop has queued in the
// context of whoever came first. A write would then have another caller's key, and count for another's run.
import { context, currentRun, pending, type Scope } from "./context.js";
import { refusal } from "./errors.js";
import type { Run } from "./run.js";

type Load<T> = (requests: T) => Promise<unknown>;

interface Loader {
  request: Load<object>;
  options: { singleLoader: Load<object>; batchLoader: Load<object[]> };
}

/** A process has a client that Prisma has made, and so may have to tell one caller from another. */
export let hasPrisma = false;

/**
 * Has each request of a `PrismaClient` run for its own caller, and returns that client. Without it, an array transaction
 * is refused while any `once` or `withKey` is under way.
 */
export function bindPrisma<T extends object>(prisma: T): T {
  // An extension would not do: it runs before the queue.
  const loader = (prisma as { _requestHandler?: { dataloader?: Partial<Loader> } })._requestHandler?.dataloader;
  const { request, options } = loader ?? {};
  if (loader === undefined || !request || !options?.singleLoader || !options.batchLoader) {
    throw new TypeError("bindPrisma() takes a PrismaClient of Prisma 6 or 7");
  }
  const { singleLoader, batchLoader } = options;
  const callers = new WeakMap<object, Scope | undefined>();
  const forCaller = (first: object, load: () => Promise<unknown>): Promise<unknown> => context.run({ ...callers.get(first), bound: true }, load);
  loader.request = (r) => (callers.set(r, context.getStore()), request.call(loader, r));
  options.singleLoader = (r) => forCaller(r, () => singleLoader(r));
  options.batchLoader = (all) => forCaller(all[0]!, () => batchLoader(all)); // which are one transaction, or only read
  return prisma;
}

function stack(): string {
  const limit = Error.stackTraceLimit;
  Error.stackTraceLimit = 30;
  const { stack = "" } = new Error();
  Error.stackTraceLimit = limit;
  return stack;
}

/** Reports whether Prisma's adapter is making a client. factory is the `this` of that call. */
export function isPrisma(factory: unknown): boolean {
  const is = (factory as { adapterName?: string } | undefined)?.adapterName === "@prisma/adapter-libsql" || stack().includes("adapter-libsql");
  hasPrisma ||= is;
  return is;
}

// Only a request that was not queued has its caller among those that await it.
const awaitedByCaller = /_transactionWithCallback|singleLoader[^]*\.request\b/;

/** The runs that have called through Prisma, and whether that was for a write which had been queued. */
const firstCalls = new WeakMap<Run, boolean>();

/** Comes before each call of Prisma's client. It refuses a write that may be meant for a key, and leaves no run to repeat one. */
export function checkCaller(writes: boolean): void {
  if (pending.runs.size + pending.keys.size === 0 || context.getStore()?.bound) return;
  const wasQueued = writes && !awaitedByCaller.test(stack());
  if (wasQueued && pending.keys.size > 0) {
    throw refusal("SQLITE_MISUSE", "Prisma does not say whose array transaction this is, and a key is waiting for one; " +
      "make the client with bindPrisma(new PrismaClient(...)) of @flotilla-db/client");
  }
  // A run's context is that of a queue only if the run has put a request there. So if just one comes of it, that is its own.
  const run = currentRun();
  const first = run && firstCalls.get(run);
  if (run !== undefined && first === undefined) firstCalls.set(run, wasQueued);
  else if (wasQueued || first) for (const other of pending.runs) other.hasGaps ||= other !== run;
}

// What one run of some work has committed, lost or left in doubt. Every outcome of the work is computed from that.
import { currentRun } from "./context.js";
import { amend, FlotillaError, type Failure, type Outcome } from "./errors.js";
import { failed, type Reply } from "./request.js";

/** One call of the function that `retry` was given. What that has started may outlive it. */
export class Run {
  #committed = false;
  /** By the write's key, or the transaction. */
  readonly #doubts = new Map<unknown, Failure>();
  /** Of a transaction that might commit in another run. */
  #loss: Failure | undefined;
  /** The calls under way that may commit. */
  readonly #sending = new Set<Promise<unknown>>();
  #fenced = false;
  /** A write that is not on its record may have been its own: see prisma.ts. */
  hasGaps = false;
  /** The errors of OR FAIL, whose rows are only in an open transaction. */
  readonly keptRows = new Set<FlotillaError>();

  constructor(readonly outer: Run | undefined) {}

  get #isUntouched(): boolean {
    return !this.#committed && this.#doubts.size === 0 && !this.hasGaps;
  }

  /** If the work can still start over, nothing more of this run may commit. */
  noteLoss(failure: Failure, wrote: boolean): void {
    this.#fenced ||= this.#isUntouched;
    if (this.#fenced || wrote) this.#loss ??= failure;
  }

  /** Waits until the fate of all that the run has sent is known. Each call has a timeout. */
  async mayStartOver(): Promise<boolean> {
    if (this.#fenced) await Promise.all(this.#sending);
    return this.#fenced && this.#isUntouched;
  }

  /** Why work that has returned normally is not done. */
  get unfinished(): Failure | undefined {
    return this.#doubts.values().next().value ?? this.#loss;
  }

  /** Gives an error the outcome of all the work. That stays true only if what the work has left running commits nothing. */
  async endWith(error: unknown): Promise<void> {
    const errors = errorsIn(error);
    if (errors[0] === undefined) return;
    this.#loss ??= { code: errors[0].code, message: errors[0].message, outcome: "not_applied", retryable: false };
    this.#fenced = true;
    await Promise.all(this.#sending);
    for (const e of errors) if (this.keptRows.has(e)) amend(e, "not_applied");
    if (this.#doubts.size > 0) correct(error, "unknown");
    else correct(error, this.#committed ? "partly_applied" : this.hasGaps ? "unknown" : "not_applied");
  }

  /** Why nothing more may be written in it. */
  get refusal(): Failure | undefined {
    if (!this.#fenced) return this.outer?.refusal;
    return { ...this.#loss!, message: `this run of the work has been given up, after: ${this.#loss!.message}`, retryable: false };
  }

  /** Makes a call that may commit, unless its run has been given up. A later success under its name ends a doubt. */
  static commit(beganIn: Run | undefined, name: unknown, send: () => Promise<Reply>): Promise<Reply> {
    const runs = new Set<Run>();
    for (let run of [beganIn, currentRun()]) for (; run !== undefined; run = run.outer) runs.add(run);
    const refusal = beganIn?.refusal ?? currentRun()?.refusal;
    if (refusal !== undefined) return Promise.resolve(failed(refusal));
    if (runs.size === 0) return send();
    const sending = send().then((reply) => {
      for (const run of runs) {
        run.#sending.delete(sending);
        run.#note(name, reply.failure);
      }
      return reply;
    });
    for (const run of runs) run.#sending.add(sending);
    return sending;
  }

  #note(name: unknown, failure: Failure | undefined): void {
    if (failure?.outcome === "unknown") {
      this.#doubts.set(name, failure);
    } else if (failure?.outcome !== "not_applied") {
      this.#committed = true;
      this.#doubts.delete(name);
    }
  }
}

/** Returns an error, and those that a library has wrapped in it. */
function errorsIn(error: unknown): FlotillaError[] {
  const seen = new Set<Error>();
  for (let e = error; e instanceof Error && !seen.has(e); e = e.cause) seen.add(e);
  return [...seen].filter((e) => e instanceof FlotillaError);
}

/** Makes an error speak for work that has committed something, or may have. */
export function correct(error: unknown, outcome: Outcome): void {
  for (const e of errorsIn(error)) if (e.outcome === "not_applied" && outcome !== "not_applied") amend(e, outcome);
}

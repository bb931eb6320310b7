import type { InStatement, IntMode, ResultSet, Transaction as LibsqlTransaction } from "@libsql/client";
import { call, type Database } from "./call.js";
import { FlotillaError, refusal, type Failure } from "./errors.js";
import { kinds, needsCursor, stepOf, withoutRows, type Reply, type Statement, type Step } from "./request.js";
import { currentRun, type Key } from "./retry.js";
import { beginsOrEnds, checkCounters, mayWrite, split } from "./sql.js";
import { resultSet, type WireResult } from "./values.js";

// As long as a node lets an idle transaction keep a writer waiting.
const ROLLBACK_TIMEOUT = 5000;

/**
 * A transaction that spans calls. A node cannot know of a step that never reached it, and would commit the rest.
 * So once a step has had no definite answer, nothing but ROLLBACK is sent.
 */
export class Transaction implements LibsqlTransaction {
  readonly #database: Database;
  readonly #intMode: IntMode | undefined;
  readonly #key: Key | undefined;
  readonly #run = currentRun();
  /** Its BEGIN, while that waits to travel with the first statement. */
  #opener: Step | undefined;
  #baton: string | undefined;
  /** It has something to commit. */
  #wrote: boolean;
  #counters = 0;
  #closed = false;
  #committed = false;
  /** Why it has closed, unless the application has ended it. */
  #failure: Failure | undefined;
  /** A baton is good for one call, so each waits for the one before. */
  #queue: Promise<unknown> = Promise.resolve();

  private constructor(database: Database, intMode: IntMode | undefined, opener: Step, baton: string | undefined, key: Key | undefined) {
    [this.#database, this.#intMode, this.#opener, this.#baton, this.#key] = [database, intMode, opener, baton, key];
    this.#wrote = key !== undefined;
  }

  /** Sends nothing, unless there is a key, which is looked for under the write lock. @internal */
  static async begin(database: Database, intMode: IntMode | undefined, opener: Step, baton?: string, key?: Key): Promise<Transaction> {
    const tx = new Transaction(database, intMode, opener, baton, key);
    if (key !== undefined) await tx.#advance([]);
    return tx;
  }

  get closed(): boolean {
    return this.#closed;
  }

  async execute(statement: InStatement): Promise<ResultSet> {
    const step = stepOf(statement);
    const [result] = await this.#inTurn(() => this.#runAll([step], false));
    return resultSet(result!, this.#intMode);
  }

  async batch(statements: Statement[]): Promise<ResultSet[]> {
    const steps = statements.map(stepOf);
    const results = await this.#inTurn(() => this.#runAll(steps, true));
    return results.map((result) => resultSet(result, this.#intMode));
  }

  async executeMultiple(script: string): Promise<void> {
    const steps = split(script).map(withoutRows);
    await this.#inTurn(() => this.#runAll(steps, false));
  }

  commit(): Promise<void> {
    return this.#inTurn(() => this.#commit());
  }

  /** Fails only after a COMMIT in doubt, which it must not seem to have undone. */
  rollback(): Promise<void> {
    return this.#inTurn(async () => {
      if (this.#failure?.outcome === "unknown") throw new FlotillaError(this.#failure);
      await this.#rollBack();
    });
  }

  /** Rolls back, unless it has been committed. Calls that have yet to start fail. */
  close(): void {
    if (this.#closed) return;
    this.#closed = true;
    void this.#inTurn(() => this.#letGo());
  }

  #inTurn<T>(work: () => Promise<T>): Promise<T> {
    const done = this.#queue.then(work);
    this.#queue = done.catch(() => undefined);
    return done;
  }

  #checkOpen(index = -1): void {
    const f = this.#failure;
    if (f !== undefined && (f.retryable || f.outcome === "unknown")) throw new FlotillaError(f);
    if (this.#closed) throw refusal("TRANSACTION_CLOSED", `the transaction is closed${f ? `, after ${f.code}: ${f.message}` : ""}`, index);
  }

  /** A COMMIT or a ROLLBACK goes by itself, so that its answer is only about that. */
  async #runAll(steps: Step[], isBatch: boolean): Promise<WireResult[]> {
    const nested = steps.findIndex((s) => s.verb === "begin");
    if (nested >= 0) throw refusal("SQLITE_ERROR", "cannot start a transaction within a transaction", isBatch ? nested : -1);
    const end = steps.findIndex(beginsOrEnds);
    if (end >= 0 && end < steps.length - 1 && steps[end]!.verb === "commit") {
      throw refusal("SQLITE_MISUSE", "no statement can follow the COMMIT of a transaction", isBatch ? end + 1 : -1);
    }
    this.#checkOpen();
    const body = end < 0 ? steps : steps.slice(0, end);
    const { results, failure } = body.length > 0 ? await this.#advance(body, isBatch) : { results: [] as WireResult[], failure: undefined };
    if (failure !== undefined) throw new FlotillaError(failure, isBatch ? results.length : -1);
    if (end < 0) return results;
    await (steps[end]!.verb === "commit" ? this.#commit() : this.#rollBack());
    if (end < steps.length - 1) this.#checkOpen(isBatch ? end + 1 : -1);
    return [...results, { cols: [], rows: [], affected_row_count: 0, last_insert_rowid: null }];
  }

  /** Throws if the transaction cannot go on. An error of the SQL usually leaves it open, and is in the reply. */
  async #advance(steps: Step[], isBatch = false): Promise<Reply> {
    checkCounters(steps, this.#counters);
    this.#wrote ||= steps.some(mayWrite);
    const opener = this.#opener;
    let reply = await call(this.#database, opener === undefined
      ? { kind: kinds.step, baton: this.#baton, steps }
      : { kind: kinds.begin, baton: this.#baton, steps: [opener, ...steps], key: this.#key?.text });
    if (opener !== undefined && reply.results.shift() !== undefined) this.#opener = undefined;
    if (needsCursor(steps, reply) && this.#follow(reply)) reply = await this.#readLarge(steps);
    if (reply.failure?.code === "SQLITE_ABORT") { // as a node answers once an error has rolled the transaction back
      this.#follow(reply);
      throw this.#lose({ ...reply.failure, code: "TRANSACTION_CLOSED", message: "an earlier error has rolled the transaction back" });
    } else if (!this.#follow(reply)) {
      const failure = reply.failure ?? { code: "SQLITE_MISUSE", message: "the transaction has ended", outcome: "not_applied", retryable: false };
      throw this.#lose(failure, isBatch && failure.code.startsWith("SQL") ? reply.results.length : -1);
    }
    this.#counters = checkCounters(steps.slice(0, reply.results.length), this.#counters);
    return reply;
  }

  /** Takes the baton of a reply that leaves the transaction open, and reports whether it does. */
  #follow(reply: Reply): boolean {
    const open = reply.baton !== undefined && !reply.autocommit && this.#opener === undefined;
    if (open) this.#baton = reply.baton;
    return open;
  }

  async #readLarge(steps: Step[]): Promise<Reply> {
    const reply = await call(this.#database, { kind: kinds.step, baton: this.#baton, steps, asCursor: true });
    if (reply.cursor === undefined) return reply;
    this.#follow(reply);
    const result = await reply.cursor.whole().catch((error: FlotillaError) => {
      throw this.#lose({ code: error.code, message: "the rows were cut short", outcome: "not_applied", retryable: true, cause: error });
    });
    return { ...reply, results: [result] };
  }

  async #commit(): Promise<void> {
    if (this.#committed) return; // an error would say that it has not
    this.#checkOpen();
    this.#committed = !this.#wrote; // each of its reads has been confirmed, so it cannot fail any more
    if (this.#committed) return this.#rollBack();
    this.#closed = true;
    const { failure } = await call(this.#database, { kind: kinds.commit, baton: this.#baton, steps: [stepOf("COMMIT")] });
    this.#committed = failure === undefined || failure.code === "TRANSACTION_COMMITTED";
    if (this.#committed || failure?.outcome !== "not_applied") this.#run?.noteCommit();
    if (!this.#committed) throw this.#lose(failure!);
    if (this.#key !== undefined) this.#key.committed = true;
  }

  /** The ROLLBACK only frees the lock sooner, so nobody waits for it. */
  #lose(cause: Failure, index = -1): FlotillaError {
    const message = cause.retryable ? `the transaction is lost, and may be started over: ${cause.message}` : cause.message;
    [this.#closed, this.#failure] = [true, { ...cause, message, key: this.#key?.text }];
    if (cause.retryable && this.#run !== undefined) this.#run.lost = true;
    if (cause.outcome === "key_committed" && this.#key !== undefined) this.#key.foundCommitted = true;
    if (cause.outcome === "unknown") this.#baton = undefined;
    void this.#letGo();
    return new FlotillaError(this.#failure, index);
  }

  async #rollBack(): Promise<void> {
    if (this.#closed) return;
    this.#closed = true;
    await this.#letGo();
  }

  /** Needs no answer, since a transaction that gets no COMMIT never commits. */
  async #letGo(): Promise<void> {
    const baton = this.#opener === undefined ? this.#baton : undefined;
    this.#baton = undefined;
    if (this.#key !== undefined) this.#key.taken = false;
    if (baton === undefined) return;
    await call({ ...this.#database, timeout: ROLLBACK_TIMEOUT }, { kind: kinds.rollback, baton, steps: [stepOf("ROLLBACK")] });
  }
}

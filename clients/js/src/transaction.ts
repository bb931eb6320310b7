import type { InStatement, ResultSet, Transaction as LibsqlTransaction } from "@libsql/client";
import { call, type Database } from "./call.js";
import { context, currentKey, currentRun, noteUseOfKey } from "./context.js";
import { FlotillaError, refusal, type Failure } from "./errors.js";
import { Lane } from "./http.js";
import type { Key } from "./key.js";
import { kinds, needsCursor, stepOf, withoutRows, type Reply, type Statement, type Step } from "./request.js";
import { Run } from "./run.js";
import { exceptForeignKeys, Settings } from "./settings.js";
import { ALL_COUNTERS, beginsOrEnds, checkCounters, isWrite, LAST_ROWID, mayWrite, split } from "./sql.js";
import { resultSet, type Decoding, type WireResult } from "./values.js";

// As long as a node lets an idle transaction keep a writer waiting.
const ROLLBACK_TIMEOUT = 5000;

const BEGIN_WRITE = stepOf("BEGIN IMMEDIATE");
const BEGIN_READ = stepOf("BEGIN TRANSACTION READONLY");
const BEGIN_DEFERRED = stepOf("BEGIN");
const [MARK, UNDO, UNMARK] = ["SAVEPOINT", "ROLLBACK TO", "RELEASE"].map((verb) => stepOf(`${verb} flotilla_call`)) as [Step, Step, Step];
const BEGAN_WITHOUT_KEY: Failure = {
  code: "SQLITE_MISUSE", outcome: "not_applied", retryable: false,
  message: "this transaction began without the key; begin it within the work that the key names",
};

/**
 * A transaction that spans calls. A node cannot know of a step that never reached it, and would commit the rest.
 * So once a step has had no definite answer, nothing but ROLLBACK is sent.
 */
export class Transaction implements LibsqlTransaction {
  readonly #database: Database;
  readonly #decoding: Decoding;
  readonly #settings: Settings;
  /** The client's other callers get these only if it commits. */
  readonly #ownSettings = new Settings();
  readonly #run = currentRun();
  #key: Key | undefined;
  /** The key that it began under and could not have, so that it may only read until that is finished. */
  #deniedKey: Key | undefined;
  /** Its BEGIN, while that waits to travel with the first statement. */
  #opener: Step | undefined;
  #baton: string | undefined;
  readonly #lane = new Lane();
  /** It has tried to write; it may have succeeded. */
  #wrote = false;
  #changed = false;
  #counters = 0;
  #closed = false;
  #committed = false;
  /** Why it has closed, unless the application has ended it. */
  #failure: Failure | undefined;
  /** A baton is good for one call, so each waits for the one before. */
  #queue: Promise<unknown> = Promise.resolve();

  private constructor(database: Database, decoding: Decoding, settings: Settings, opener: Step) {
    [this.#database, this.#decoding, this.#settings, this.#opener] = [database, decoding, settings, opener];
  }

  /** Sends only the client's settings, unless there is a key, which is looked for under the write lock. @internal */
  static async begin(database: Database, decoding: Decoding, settings: Settings, opener: Step): Promise<Transaction> {
    const tx = new Transaction(database, decoding, settings, opener);
    const steps = settings.steps();
    if (steps.length > 0) {
      const { baton, failure } = await call(database, { kind: kinds.read, steps });
      if (failure !== undefined) throw tx.#lose(failure);
      tx.#baton = baton;
    }
    const key = opener.sql === BEGIN_READ.sql ? undefined : currentKey();
    if (key?.isFree) await tx.#beginWith(key);
    else if (key !== undefined) [tx.#opener, tx.#deniedKey] = [BEGIN_DEFERRED, key]; // as when an ORM reads back what it has committed
    return tx;
  }

  /** Commits an empty transaction with the caller's key. @internal */
  static async spendKey(database: Database): Promise<void> {
    const tx = await Transaction.begin(database, { intMode: undefined }, new Settings(), BEGIN_WRITE);
    tx.#wrote = tx.#changed = true;
    await tx.commit();
  }

  get closed(): boolean {
    return this.#closed;
  }

  async execute(statement: InStatement): Promise<ResultSet> {
    const step = stepOf(statement);
    const [result] = await this.#inTurn(() => this.#runAll([step], false));
    return resultSet(result!, this.#decoding);
  }

  /** If one of the statements fails, the transaction keeps none of them. */
  async batch(statements: Statement[]): Promise<ResultSet[]> {
    const steps = statements.map(stepOf);
    const results = await this.#inTurn(() => this.#runAll(steps, true));
    return results.map((result) => resultSet(result, this.#decoding));
  }

  /** Likewise. */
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
    if (!this.#mayBeStrangers) noteUseOfKey();
    const done = this.#queue.then(work);
    this.#queue = done.catch(() => undefined);
    return done;
  }

  /** The present context may be another caller's: see prisma.ts. */
  get #mayBeStrangers(): boolean {
    return this.#decoding.ofPrisma === true && !context.getStore()?.bound;
  }

  #checkOpen(index = -1): void {
    const f = this.#failure;
    if (f !== undefined && (f.retryable || f.outcome !== "not_applied")) throw new FlotillaError(f);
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
    if (end >= 0 && !steps[end]!.isBare) await this.#checkSyntax(steps[end]!, isBatch ? end : -1);
    const body = end < 0 ? steps : steps.slice(0, end);
    const { results, failure } = body.length > 0 ? await this.#runWhole(body, isBatch) : { results: [] as WireResult[], failure: undefined };
    if (failure !== undefined) {
      const error = new FlotillaError(failure, isBatch ? results.length : -1);
      if (failure.outcome === "partly_applied") this.#run?.keptRows.add(error);
      throw error;
    }
    if (end < 0) return results;
    await (steps[end]!.verb === "commit" ? this.#commit() : this.#rollBack());
    if (end < steps.length - 1) this.#checkOpen(isBatch ? end + 1 : -1);
    return [...results, { cols: [], rows: [], affected_row_count: 0, last_insert_rowid: null }];
  }

  /** Has a node compile a text for which the client is going to send its own. */
  async #checkSyntax({ sql }: Step, index: number): Promise<void> {
    const { failure } = await call(this.#database, { kind: kinds.read, steps: [stepOf(`EXPLAIN ${sql}`)], closes: true });
    if (failure !== undefined) throw new FlotillaError(failure, index);
  }

  async #beginWith(key: Key): Promise<void> {
    [this.#opener, this.#key] = [BEGIN_WRITE, key];
    key.take(this);
    const answer = await this.#advance([]);
    if (!("outcome" in answer)) return;
    if (answer.outcome === "key_used") key.failure = answer;
    throw this.#lose(answer.outcome === "key_committed" ? await key.noteFound(this.#database, answer) : answer);
  }

  /** Returns why its run or the caller's key allows no write, if that is so. */
  #whyNotWrite(): Failure | Promise<Failure> | undefined {
    const given = this.#mayBeStrangers ? undefined : currentKey();
    const isForeign = given !== undefined && given.text !== this.#key?.text;
    const denied = (this.#deniedKey?.finished ? undefined : this.#deniedKey) ?? (isForeign && given.sentTo !== undefined ? given : undefined);
    return this.#run?.refusal ?? denied?.refuseWrite() ?? this.#key?.failure ?? (isForeign ? BEGAN_WITHOUT_KEY : undefined);
  }

  /** Throws if the transaction cannot go on. An error of the SQL usually leaves it open, with nothing of the steps, and is in the reply. */
  async #runWhole(given: Step[], isBatch: boolean): Promise<Reply> {
    checkCounters(given, this.#counters);
    const refused = given.some(isWrite) && this.#whyNotWrite();
    if (refused) throw this.#lose(await refused);
    const steps = Settings.withReadBacks(given.map(exceptForeignKeys));
    const mayBeHalved = given.length > 1 && given.some(mayWrite);
    const isMarked = mayBeHalved && !given.some((s) => s.verb === "savepoint");
    this.#wrote ||= given.some(mayWrite);
    const reply = await this.#advance(isMarked ? [MARK, ...steps, UNMARK] : steps);
    const ran = "outcome" in reply ? reply.ran : reply.results;
    const own = isMarked ? ran.slice(1, steps.length + 1) : ran;
    const results = this.#ownSettings.note(steps, own);
    if ("outcome" in reply) throw this.#lose(reply, isBatch && reply.code.startsWith("SQL") ? results.length : -1);
    this.#counters = checkCounters(given.slice(0, results.length), this.#counters);
    if (own.at(-1)?.last_insert_rowid === "0") this.#counters &= ~LAST_ROWID; // no INSERT has added a row
    this.#changed ||= this.#wrote && (reply.failure !== undefined || results.some((result, i) => mayHaveChanged(given[i]!, result)));
    reply.results = results;
    if (reply.failure === undefined || !mayBeHalved) return reply;
    const failure: Failure = { ...reply.failure, outcome: "not_applied" };
    const undone = isMarked ? await this.#advance([UNDO, UNMARK]) : undefined;
    if (undone === undefined || "outcome" in undone || undone.failure !== undefined) {
      throw this.#lose(undone && "outcome" in undone ? undone : failure, isBatch ? results.length : -1);
    }
    return { ...reply, failure };
  }

  /** Returns a reply if the transaction can go on, and otherwise why not. */
  async #advance(steps: Step[]): Promise<Reply | (Failure & { ran: WireResult[] })> {
    const [opener, lacks] = [this.#opener, ALL_COUNTERS & ~this.#counters];
    let reply = await call(this.#database, opener === undefined
      ? { kind: kinds.step, baton: this.#baton, lane: this.#lane, steps, lacks }
      : { kind: kinds.begin, baton: this.#baton, lane: this.#lane, steps: [opener, ...steps], lacks, key: this.#key?.text });
    if (opener !== undefined && reply.results.shift() !== undefined) this.#opener = undefined;
    const mayOnlyRead = this.#opener?.sql === BEGIN_WRITE.sql && reply.failure?.code === "SQLITE_READONLY";
    if (mayOnlyRead && this.#key === undefined) { // a library asks for the lock in case
      this.#opener = BEGIN_READ;
      return this.#advance(steps);
    }
    if (needsCursor(steps, reply) && this.#follow(reply)) reply = await this.#readLarge(steps, lacks);
    const [isOpen, { failure, results: ran }] = [this.#follow(reply), reply];
    if (failure?.code === "SQLITE_ABORT") { // as a node answers once an error has rolled the transaction back
      return { ...failure, code: "TRANSACTION_CLOSED", message: "an earlier error has rolled the transaction back", ran };
    }
    return isOpen ? reply : { code: "SQLITE_MISUSE", message: "the transaction has ended", outcome: "not_applied", retryable: false, ...failure, ran };
  }

  /** Takes the baton of a reply that leaves the transaction open, and reports whether it does. */
  #follow(reply: Reply): boolean {
    const open = reply.baton !== undefined && !reply.autocommit && this.#opener === undefined;
    if (open) this.#baton = reply.baton;
    return open;
  }

  async #readLarge(steps: Step[], lacks: number): Promise<Reply> {
    const reply = await call(this.#database, { kind: kinds.step, baton: this.#baton, lane: this.#lane, steps, lacks, asCursor: true });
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
    if (this.#key?.ended) this.#wrote = this.#changed = true; // no other transaction can follow
    if (this.#key !== undefined && !this.#changed) { // an ORM may go on to the transaction that the key is meant for
      [this.#key.unspentAt, this.#wrote] = [this.#database, false];
      this.#key.giveBack(this);
    }
    this.#committed = !this.#wrote; // each of its reads has been confirmed, so it cannot fail any more
    if (this.#committed) {
      this.#settings.adopt(this.#ownSettings);
      return this.#rollBack();
    }
    const refused = this.#whyNotWrite();
    if (refused) throw this.#lose(await refused);
    this.#closed = true;
    const send = async (): Promise<Reply> => {
      const reply = await call(this.#database, { kind: kinds.commit, baton: this.#baton, lane: this.#lane, steps: [stepOf("COMMIT")] });
      return reply.failure?.code === "TRANSACTION_COMMITTED" ? { ...reply, failure: undefined } : reply;
    };
    const { failure } = await (this.#key?.commit(this.#database, this.#run, send) ?? Run.commit(this.#run, this, send));
    this.#committed = failure === undefined;
    if (failure !== undefined) throw this.#lose(failure);
    this.#settings.adopt(this.#ownSettings);
  }

  /** The ROLLBACK only frees the lock sooner, so nobody waits for it. */
  #lose(cause: Failure, index = -1): FlotillaError {
    const message = cause.retryable ? `the transaction is lost, and may be started over: ${cause.message}` : cause.message;
    [this.#closed, this.#failure] = [true, { ...cause, message, key: this.#key?.text ?? cause.key }];
    if (cause.retryable) this.#run?.noteLoss(this.#failure, this.#wrote);
    const workHasFailed = this.#opener === undefined && (cause.code.startsWith("SQLITE_") || cause.code === "TRANSACTION_CLOSED");
    if (!workHasFailed) this.#key?.giveBack(this);
    if (cause.outcome === "unknown" && this.#deniedKey === undefined) this.#baton = undefined;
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
    this.#key?.giveBack(this, true);
    if (baton === undefined) return;
    await call({ ...this.#database, timeout: ROLLBACK_TIMEOUT }, { kind: kinds.rollback, baton, lane: this.#lane, steps: [stepOf("ROLLBACK")] });
  }
}

const mayHaveChanged = (step: Step, result: WireResult): boolean => (step.sets !== 0 ? result.rows_written !== 0 : mayWrite(step));

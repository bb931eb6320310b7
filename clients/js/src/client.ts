import { randomUUID } from "node:crypto";
import type { InArgs, InStatement, Client as LibsqlClient, ResultSet, Row, TransactionMode } from "@libsql/client";
import { transactionModeToBegin } from "@libsql/core/util";
import { overBudget } from "./budget.js";
import { call, type Database } from "./call.js";
import { follow, type Commit } from "./changes.js";
import { clusterAt } from "./cluster.js";
import { addressOf, checkOptions, DEFAULT_TIMEOUT, type Config } from "./config.js";
import { currentKey, noteUseOfKey } from "./context.js";
import type { Cursor } from "./cursor.js";
import { FlotillaError, NO_ANSWER, refusal } from "./errors.js";
import { awaitsTransaction } from "./key.js";
import { Line } from "./line.js";
import { checkCaller, isPrisma } from "./prisma.js";
import { failed, kinds, needsCursor, stepOf, withoutRows, type Reply, type Request, type Statement, type Step } from "./request.js";
import { retry } from "./retry.js";
import { Run } from "./run.js";
import { exceptForeignKeys, Settings } from "./settings.js";
import { beginsOrEnds, checkCounters, isWrite, mayWrite, split } from "./sql.js";
import { Transaction } from "./transaction.js";
import { resultSet, rowDecoder, type Decoding, type WireResult } from "./values.js";

/** Makes no request. A client is cheap, since all that have the same nodes share their connections. */
export function createClient(this: unknown, config: Config): Client {
  return new Client(config, isPrisma(this));
}

/** Each call outside a transaction has a stream of its own, so that any number can be in flight. */
export class Client implements LibsqlClient {
  readonly protocol = "http";
  closed = false;
  readonly #database: Database;
  readonly #decoding: Decoding;
  readonly #settings = new Settings();
  readonly #slots: Line;

  constructor(config: Config, ofPrisma: boolean) {
    const address = addressOf(config);
    checkOptions(config);
    const token = config.authToken ?? address.authToken ?? "";
    this.#database = {
      name: address.database,
      cluster: clusterAt(address.nodes, config),
      token: typeof token === "function" ? token : () => token,
      timeout: config.timeout ?? DEFAULT_TIMEOUT,
    };
    this.#decoding = { intMode: config.intMode, ofPrisma };
    this.#slots = new Line((config.concurrency ?? 20) || Infinity, this.#database.cluster.budget, this.#database.name);
  }

  execute(statement: InStatement): Promise<ResultSet>;
  execute(sql: string, args?: InArgs): Promise<ResultSet>;
  async execute(statement: InStatement, args?: InArgs): Promise<ResultSet> {
    const steps = [stepOf(typeof statement === "string" ? [statement, args] : statement)];
    checkStandsAlone(steps);
    const reply = await this.#run(steps);
    if (needsCursor(steps, reply)) return resultSet(await (await this.#openCursor(steps)).whole(), this.#decoding);
    return this.#resultSets(steps, resultsOf(reply))[0]!;
  }

  /** Runs statements as one transaction, in one round trip. Prefer it to `transact`: it survives a change of leader. */
  async batch(statements: Statement[], mode: TransactionMode = "deferred"): Promise<ResultSet[]> {
    return this.#batch(statements, mode, false);
  }

  /** Is a batch with foreign keys off. */
  async migrate(statements: InStatement[]): Promise<ResultSet[]> {
    return this.#batch(statements, "deferred", true);
  }

  /** Runs a script in one call. Outside a BEGIN and COMMIT of its own, its statements commit one by one. */
  async executeMultiple(script: string): Promise<void> {
    const steps = split(script).map(withoutRows);
    checkStandsAlone(steps);
    if (steps.length > 0) resultsOf(await this.#run(steps));
  }

  /** Streams the rows of a query, however many there are. They are of one moment. */
  async *iterate(statement: InStatement): AsyncGenerator<Row> {
    const steps = [stepOf(statement)];
    if (steps[0]!.verb !== "read" || steps[0]!.setting) throw refusal("SQLITE_MISUSE", "only a query can be streamed");
    checkCounters(steps, 0);
    const cursor = await this.#openCursor(steps);
    const decode = rowDecoder(cursor.cols, this.#decoding);
    for await (const page of cursor.pages()) for (const row of page) yield decode(row);
  }

  /**
   * Yields the commits of the change feed after a cursor, or from the oldest that is kept, and waits for more until the
   * client is closed. The token needs the scope feed.
   */
  changes(after = ""): AsyncGenerator<Commit> {
    this.#checkOpen();
    return follow(this.#database, after, () => !this.closed);
  }

  async transaction(mode: TransactionMode = "write"): Promise<Transaction> {
    this.#checkOpen();
    if (this.#decoding.ofPrisma) checkCaller(true);
    return Transaction.begin(this.#database, this.#decoding, this.#settings, stepOf(transactionModeToBegin(mode)));
  }

  /**
   * Runs work in a transaction, and commits that unless it throws. If the transaction is lost, as when its leader
   * changes, it runs the work again in a new one. So that should change nothing outside the database.
   */
  transact<T>(work: (tx: Transaction) => PromiseLike<T>, mode: TransactionMode = "write"): Promise<T> {
    return retry(async () => {
      const tx = await this.transaction(mode);
      try {
        const result = await work(tx);
        await tx.commit();
        return result;
      } finally {
        await tx.rollback();
      }
    }, this.#database.timeout);
  }

  sync(): never {
    throw refusal("SYNC_NOT_SUPPORTED", "Flotilla has no embedded replicas");
  }

  /** Refuses new calls. Those in flight, and open transactions, go on to their end. */
  close(): void {
    this.closed = true;
  }

  reconnect(): void {
    this.closed = false;
    this.#settings.clear();
  }

  #checkOpen(): void {
    if (this.closed) throw refusal("CLIENT_CLOSED", "the client is closed");
    noteUseOfKey();
  }

  async #batch(statements: Statement[], mode: TransactionMode, keysOff: boolean): Promise<ResultSet[]> {
    const steps = statements.map(stepOf);
    const control = steps.findIndex(beginsOrEnds);
    if (control >= 0) throw refusal("TRANSACTION_CLOSED", "a batch is one transaction, which none of its statements may begin or end", control);
    if (awaitsTransaction() && !keysOff && steps.some(isWrite)) return this.transact((tx) => tx.batch(statements), mode);
    const whole = [stepOf(transactionModeToBegin(mode)), ...steps.map(exceptForeignKeys), stepOf("COMMIT")];
    const { results, failure } = await this.#run(whole, keysOff);
    if (failure !== undefined) throw new FlotillaError(failure, results.length <= steps.length ? results.length - 1 : -1);
    return this.#resultSets(steps, results.slice(1, -1));
  }

  /** A write has committed by now, whatever becomes of its rows. */
  #resultSets(steps: Step[], results: WireResult[]): ResultSet[] {
    try {
      return results.map((result) => resultSet(result, this.#decoding));
    } catch (error) {
      if (!(error instanceof RangeError) || !steps.some(isWrite)) throw error;
      throw Object.assign(new RangeError(`${error.message}; the write is committed`), { outcome: "partly_applied" });
    }
  }

  /** Makes one call, with a key if it may write. Its bytes depend on no earlier call, so another process can send the same. */
  async #run(steps: Step[], keysOff = false): Promise<Reply> {
    this.#checkOpen();
    checkCounters(steps, 0);
    const writes = steps.some(isWrite);
    if (this.#decoding.ofPrisma) checkCaller(writes);
    const [before, own] = [this.#settings.steps(keysOff), Settings.withReadBacks(steps)];
    const request: Request = { kind: kinds.read, steps: before.concat(own), closes: true };
    if (steps.some(mayWrite)) [request.kind, request.key] = [kinds.write, randomUUID()];
    const reply = await (writes ? this.#write(request) : this.#call(request));
    reply.results.splice(0, before.length);
    const isUndone = reply.failure?.outcome === "not_applied" && steps[0]!.verb === "begin"; // and so may not have come to its OFF
    if (own !== steps) reply.results = (isUndone ? new Settings() : this.#settings).note(own, reply.results);
    return reply;
  }

  async #write(request: Request): Promise<Reply> {
    const key = currentKey();
    if (key === undefined) return Run.commit(undefined, request.key, () => this.#call(request));
    if (awaitsTransaction()) { // a repeat would get the result of the first, and seem to have committed too
      throw refusal("SQLITE_MISUSE", "the work of once() must write in a transaction or a batch; use withKey() for a statement or a script");
    }
    if (!key.isFree) return failed(await key.refuseWrite());
    key.take(request);
    const reply = await key.commit(this.#database, undefined, () => this.#call({ ...request, key: key.text }));
    key.giveBack(request);
    return reply;
  }

  async #openCursor(steps: Step[]): Promise<Cursor> {
    this.#checkOpen();
    const reply = await this.#call({ kind: kinds.read, steps, asCursor: true });
    resultsOf(reply);
    return reply.cursor!;
  }

  /** Transactions do not queue here, where the writes that wait for their lock could keep them out. */
  async #call(request: Request): Promise<Reply> {
    const since = performance.now();
    // This needs no timer, since those who have the slots were made earlier, and so run out of time earlier.
    const turn = this.#slots.enter(since);
    const slot = turn instanceof Promise ? await turn : turn;
    if (slot === undefined) return failed({ ...overBudget("the client's other calls left it no turn"), key: request.key });
    let reply: Reply | undefined;
    try {
      const { timeout } = this.#database;
      if (slot - since < timeout) return (reply = await call(this.#database, request, since));
      const message = `gave up after ${timeout} ms, in which the client's other calls left it no turn`;
      return failed({ code: NO_ANSWER, message, outcome: "not_applied", retryable: true, key: request.key });
    } finally {
      this.#slots.leave(slot, reply);
    }
  }
}

function resultsOf(reply: Reply): WireResult[] {
  if (reply.failure !== undefined) throw new FlotillaError(reply.failure);
  return reply.results;
}

/** Refuses statements that could leave a transaction open, which would end with their call. */
function checkStandsAlone(steps: Step[]): void {
  let open = false;
  let stray = false;
  for (const { verb } of steps) {
    stray ||= !open && (verb === "commit" || verb === "rollback" || verb === "savepoint");
    open = verb === "begin" || (open && verb !== "commit" && verb !== "rollback");
  }
  if (open || stray) {
    throw refusal("SQLITE_MISUSE", "no transaction stays open between these calls; use transaction(), or a script from BEGIN to COMMIT");
  }
}

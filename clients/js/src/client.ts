import { randomUUID } from "node:crypto";
import type { InArgs, InStatement, IntMode, Client as LibsqlClient, ResultSet, Row, TransactionMode } from "@libsql/client";
import { transactionModeToBegin } from "@libsql/core/util";
import { call, type Database } from "./call.js";
import { follow, type Commit } from "./changes.js";
import { clusterAt } from "./cluster.js";
import { addressOf, checkOptions, DEFAULT_TIMEOUT, type Config } from "./config.js";
import type { Cursor } from "./cursor.js";
import { FlotillaError, refusal } from "./errors.js";
import { kinds, needsCursor, stepOf, withoutRows, type Reply, type Request, type Statement, type Step } from "./request.js";
import { awaitsTransaction, currentRun, retry, takeKey } from "./retry.js";
import { beginsOrEnds, checkCounters, initialSettings, mayWrite, split } from "./sql.js";
import { Transaction } from "./transaction.js";
import { resultSet, rowDecoder, type WireResult } from "./values.js";

/** Makes no request. A client is cheap, since all that have the same nodes share their connections. */
export function createClient(config: Config): Client {
  return new Client(config);
}

/** Each call outside a transaction has a stream of its own, so that any number can be in flight. */
export class Client implements LibsqlClient {
  readonly protocol = "http";
  closed = false;
  readonly #database: Database;
  readonly #intMode: IntMode | undefined;
  /** The PRAGMAs that the application has changed, as a node has read them back. Each stream begins with them. */
  readonly #settings = new Map<string, number>();
  #freeSlots: number;
  /** The calls that wait for a slot, by their place in line. */
  readonly #waiting = new Map<number, () => void>();
  #firstWaiting = 0;

  constructor(config: Config) {
    const address = addressOf(config);
    checkOptions(config);
    const token = config.authToken ?? address.authToken ?? "";
    this.#database = {
      name: address.database,
      cluster: clusterAt(address.nodes, config),
      token: typeof token === "function" ? token : () => token,
      timeout: config.timeout ?? DEFAULT_TIMEOUT,
    };
    this.#intMode = config.intMode;
    this.#freeSlots = (config.concurrency ?? 20) || Infinity;
  }

  execute(statement: InStatement): Promise<ResultSet>;
  execute(sql: string, args?: InArgs): Promise<ResultSet>;
  async execute(statement: InStatement, args?: InArgs): Promise<ResultSet> {
    const steps = [stepOf(typeof statement === "string" ? [statement, args] : statement)];
    checkStandsAlone(steps);
    const reply = await this.#run(steps);
    if (needsCursor(steps, reply)) return resultSet(await (await this.#openCursor(steps)).whole(), this.#intMode);
    return resultSet(resultsOf(reply)[0]!, this.#intMode);
  }

  /** Runs statements as one transaction, in one round trip. Prefer it to `transact`: it survives a change of leader. */
  async batch(statements: Statement[], mode: TransactionMode = "deferred"): Promise<ResultSet[]> {
    return this.#batch(statements, mode, this.#settings);
  }

  /** Is a batch with foreign keys off. */
  async migrate(statements: InStatement[]): Promise<ResultSet[]> {
    return this.#batch(statements, "deferred", new Map([...this.#settings, ["foreign_keys", 0]]));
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
    const decode = rowDecoder(cursor.cols, this.#intMode);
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
    const opener = stepOf(transactionModeToBegin(mode));
    let baton: string | undefined;
    if (this.#settings.size > 0) {
      const reply = await call(this.#database, { kind: kinds.read, steps: settingSteps(this.#settings) });
      resultsOf(reply);
      baton = reply.baton;
    }
    const key = mode === "read" ? undefined : takeKey();
    return Transaction.begin(this.#database, this.#intMode, key ? stepOf("BEGIN IMMEDIATE") : opener, baton, key);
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
  }

  async #batch(statements: Statement[], mode: TransactionMode, settings: Map<string, number>): Promise<ResultSet[]> {
    const steps = statements.map(stepOf);
    const control = steps.findIndex(beginsOrEnds);
    if (control >= 0) throw refusal("TRANSACTION_CLOSED", "a batch is one transaction, which none of its statements may begin or end", control);
    if (awaitsTransaction() && settings === this.#settings && steps.some(isWrite)) return this.transact((tx) => tx.batch(statements), mode);
    // What a batch sets, it sets for itself.
    const whole = [stepOf(transactionModeToBegin(mode)), ...steps.map((s) => (s.setting ? { ...s, setting: undefined } : s)), stepOf("COMMIT")];
    const { results, failure } = await this.#run(whole, settings);
    if (failure !== undefined) throw new FlotillaError(failure, results.length <= steps.length ? results.length - 1 : -1);
    return results.slice(1, -1).map((result) => resultSet(result, this.#intMode));
  }

  /** Makes one call, with a key if it may write. Its bytes depend on no earlier call, so another process can send the same. */
  async #run(steps: Step[], settings = this.#settings): Promise<Reply> {
    this.#checkOpen();
    checkCounters(steps, 0);
    const writes = steps.some(isWrite);
    if (writes && awaitsTransaction()) { // a repeat would get the result of the first, and seem to have committed too
      throw refusal("SQLITE_MISUSE", "the work of once() must write in a transaction or a batch; use withKey() for a statement or a script");
    }
    const [key, run] = writes ? [takeKey(), currentRun()] : [];
    run?.noteCommit();
    const before = settingSteps(settings);
    const changes = steps.some((s) => s.setting);
    const own = changes ? steps.flatMap((s) => (s.setting ? [s, stepOf(`PRAGMA ${s.setting}`)] : s)) : steps;
    const request: Request = { kind: kinds.read, steps: before.concat(own), closes: true };
    if (steps.some(mayWrite)) [request.kind, request.key] = [kinds.write, key?.text ?? randomUUID()];
    const reply = await this.#call(request);
    if (key !== undefined) key.taken = key.committed = reply.failure === undefined;
    reply.results.splice(0, before.length);
    if (changes) reply.results = reply.results.filter((result, i) => !this.#noteSetting(own[i - 1]?.setting, result));
    return reply;
  }

  /** Reports whether a result is that of a read-back. */
  #noteSetting(name: string | undefined, result: WireResult): boolean {
    if (name === undefined) return false;
    const value = Number(resultSet(result, "number").rows[0]?.[0]);
    if (value === initialSettings.get(name)) this.#settings.delete(name);
    else this.#settings.set(name, value);
    return true;
  }

  async #openCursor(steps: Step[]): Promise<Cursor> {
    this.#checkOpen();
    const reply = await this.#call({ kind: kinds.read, steps, asCursor: true });
    resultsOf(reply);
    return reply.cursor!;
  }

  /** Transactions do not queue here, where the writes that wait for their lock could keep them out. */
  async #call(request: Request): Promise<Reply> {
    if (this.#freeSlots > 0) this.#freeSlots--;
    else await new Promise<void>((resolve) => this.#waiting.set(this.#firstWaiting + this.#waiting.size, resolve));
    try {
      return await call(this.#database, request);
    } finally {
      const next = this.#waiting.get(this.#firstWaiting);
      if (next === undefined) this.#freeSlots++;
      else this.#waiting.delete(this.#firstWaiting++);
      next?.();
    }
  }
}

const isWrite = (step: Step): boolean => step.verb === "write";

const settingSteps = (settings: Map<string, number>): Step[] =>
  settings.size === 0 ? [] : [...settings].map(([name, value]) => `PRAGMA ${name} = ${value}`).sort().map(stepOf);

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

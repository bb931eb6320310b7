// The SQL session behind the query box. It knows nothing of the page.

// Statements whose whole purpose is to change how later ones run.
const SETS_SESSION =
  /^[\s;]*(begin|commit|end|rollback|savepoint|release|pragma\b.*foreign_keys\s*[=(])/is;
const COMMENTS_AND_QUOTES = /--.*|\/\*[^]*?\*\/|["'`[\]]/g;

export const REPLACED = "another database has taken this name, or this one was rescued. Reload the page.";

const BEGINS = /^[\s;]*(begin|savepoint)\b/i;
const COMMITS = /^[\s;]*(commit|end)\b/i;
const ROLLS_BACK = /^[\s;]*rollback\b/i;
// Statements that do no harm if they run twice.
const REPEATABLE = /^[\s;]*(select|values|explain|pragma|vacuum|begin|commit|end|rollback|savepoint|release)\b/i;

// Each step runs only if the one before has succeeded.
/** @type {(...statements: string[]) => object[]} */
const inTurn = (...statements) =>
  statements.map((sql, i) => (i ? { stmt: { sql }, condition: { type: "ok", step: i - 1 } } : { stmt: { sql } }));

// A node compares a table with its rebuilt copy only outside a transaction, and does so for an EXPLAIN of the DROP too.
const DROPS_TABLE = /^[\s;]*drop\s+table\b/i;
const BEFORE_STATEMENT = /^(?:[\s;]|--.*|\/\*[^]*?\*\/)*/;

/** @type {(sql: string) => object[]} */
const checkedDrop = (sql) => inTurn(`EXPLAIN ${sql.replace(BEFORE_STATEMENT, "")}`, "BEGIN", sql);

// A Stream is the SQL session of the open database. It lasts from one run to the next, as the
// shell's does, so that a transaction or a PRAGMA holds for the statements after it.
export class Stream {
  baton = null;
  // It is "none", "open", "unbegun" if its BEGIN has failed, "broken" if it may lack a statement, or "committing"
  // if it may have committed. A node cannot tell that a statement never reached it, and would commit the rest.
  transaction = "none";
  hasSettings = false;

  get inTransaction() {
    return this.transaction !== "none";
  }

  /**
   * @param {string} name @param {typeof import("./shared.js").call} call
   * @param {{id?: string}} shown has the id of the database that the page shows, once that is known
   */
  constructor(name, call, shown = {}) {
    Object.assign(this, { name, call, shown, path: `db/${name}/v3/pipeline` });
  }

  // bind gets a baton, which opens no later database of the name, and then makes sure whose it is.
  async bind() {
    const { baton } = await this.call(this.path, { body: { requests: [] }, timeout: 30_000 });
    const { id } = await this.call(`v1/databases/${this.name}/id`, { method: "GET" });
    if (!baton) throw new Error("the database does not answer");
    if ((this.shown.id ??= id) !== id) throw new Error(REPLACED);
    this.baton = baton;
  }

  // execute runs one statement. Unless it may write, it is never committed.
  /** @type {(sql: string, writes: boolean) => Promise<any>} */
  async execute(sql, writes) {
    if (!sql.isWellFormed() || sql.includes("\0")) {
      throw new Error("Not run: the SQL holds a NUL or half of a character.");
    }
    const bare = sql.replace(COMMENTS_AND_QUOTES, " ");
    if (!writes && SETS_SESSION.test(bare)) {
      throw new Error("Not run: this has no effect unless writes are allowed.");
    }
    if (this.transaction === "unbegun") {
      if (!ROLLS_BACK.test(bare) || /\bto\b/i.test(bare)) throw new Error("Not run: the transaction did not begin. Run ROLLBACK.");
      this.transaction = "none";
      return { cols: [], rows: [], affected_row_count: 0 };
    }
    this.admit(bare);
    if (writes && this.inTransaction) return this.send([{ stmt: { sql } }], bare, true);
    let before;
    try {
      if (!this.baton) await this.bind().catch((error) => Promise.reject(new Error(`Not run: ${error.message}`)));
      before = this.baton;
      this.hasSettings ||= writes && /^[\s;]*pragma\b/i.test(bare);
      if (!writes) return await this.send(inTurn("BEGIN TRANSACTION READONLY", sql), bare, false);
      return await (REPEATABLE.test(bare) ? this.send([{ stmt: { sql } }], bare, true) : this.writeOnce(sql, bare));
    } catch (error) {
      if (!this.inTransaction) this.baton = before;
      if (BEGINS.test(bare)) this.transaction = "unbegun";
      throw error;
    }
  }

  // writeOnce commits in a call of its own. A browser sends a request again, unknown to the page, if its
  // connection closes without an answer, and only a repeat of COMMIT is recognised.
  /** @type {(sql: string, bare: string) => Promise<any>} */
  async writeOnce(sql, bare) {
    try {
      const result = await this.send(DROPS_TABLE.test(bare) ? checkedDrop(sql) : inTurn("BEGIN", sql), "", true);
      await this.send([{ stmt: { sql: "COMMIT" } }], "COMMIT", true);
      return result;
    } catch (error) {
      if (this.transaction === "committing") throw new Error(`${error.message}. Run COMMIT to find out.`);
      this.close();
      this.transaction = "none";
      throw error.message.startsWith("OUTCOME_UNKNOWN") ? new Error("There was no answer, and nothing was committed.") : error;
    }
  }

  // send makes one call, and returns the result of its last step, whose SQL is bare.
  /** @type {(steps: object[], bare: string, writes: boolean) => Promise<any>} */
  async send(steps, bare, writes) {
    const requests = [{ type: "batch", batch: { steps } }, { type: writes ? "get_autocommit" : "close" }];
    const reply = await this.call(this.path, { body: { baton: this.baton, requests }, timeout: 60_000 }).catch((error) => {
      this.noteFailure(bare, !error.refused);
      // A refusal says nothing of an earlier COMMIT.
      if (!writes || (error.refused && this.transaction !== "committing")) throw error;
      throw new Error(`OUTCOME_UNKNOWN: the statement may have taken effect (${error.message})`);
    });
    const [answer, state] = reply.results;
    if (writes) {
      this.baton = reply.baton;
      // A ROLLBACK whose outcome is unknown leaves the doubt, though the node would let us go on.
      const known = answer.error?.code !== "OUTCOME_UNKNOWN" && state.response;
      if (known?.is_autocommit) this.transaction = "none";
      else if (known && !this.inTransaction) this.transaction = "open";
    }
    const error = answer.error ?? answer.response.result.step_errors.find(Boolean);
    if (["NOT_APPLIED", "DATABASE_SUSPENDED", "OUTCOME_UNKNOWN"].includes(error?.code)) {
      this.noteFailure(bare, error.code === "OUTCOME_UNKNOWN");
    }
    if (error) throw new Error(error.message);
    return answer.response.result.step_results.at(-1);
  }

  // admit refuses a statement that could commit part of the transaction.
  /** @type {(sql: string) => void} */
  admit(sql) {
    if (ROLLS_BACK.test(sql)) return;
    if (this.transaction === "broken") {
      throw new Error("Not run: a statement of this transaction may be missing. Run ROLLBACK.");
    }
    if (this.transaction === "committing" && !COMMITS.test(sql)) {
      throw new Error("Not run: the transaction may have committed. Run COMMIT to find out.");
    }
  }

  // noteFailure takes a statement that was not run, or perhaps was.
  /** @type {(sql: string, perhaps: boolean) => void} */
  noteFailure(sql, perhaps) {
    if (this.transaction !== "open") return;
    if (!COMMITS.test(sql)) this.transaction = "broken";
    else if (perhaps) this.transaction = "committing";
  }

  // close rolls an open transaction back at once. Failing that, the node does it in a few seconds.
  close() {
    if (!this.inTransaction) return;
    this.call(this.path, { body: { baton: this.baton, requests: [{ type: "close" }] } }).catch(() => {});
  }
}

// The SQL session behind the query box. It knows nothing of the page.

// Statements whose whole purpose is to change how later ones run.
const SETS_SESSION =
  /^[\s;]*(begin|commit|end|rollback|savepoint|release|pragma\b.*foreign_keys\s*[=(])/is;
const COMMENTS_AND_QUOTES = /--.*|\/\*[^]*?\*\/|["'`[\]]/g;

const COMMITS = /^[\s;]*(commit|end)\b/i;
const ROLLS_BACK = /^[\s;]*rollback\b/i;

// A Stream is the SQL session of the open database. It lasts from one run to the next, as the
// shell's does, so that a transaction or a PRAGMA holds for the statements after it.
export class Stream {
  baton = null;
  // It is "none", "open", "broken" if it may lack a statement, or "committing" if it may have
  // committed. A node cannot tell that a statement never reached it, and would commit the rest.
  transaction = "none";

  get inTransaction() {
    return this.transaction !== "none";
  }

  /** @param {string} name @param {typeof import("./shared.js").call} call */
  constructor(name, call) {
    this.call = call;
    this.path = `db/${name}/v3/pipeline`;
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
    this.admit(bare);
    const steps = writes ? [{ stmt: { sql } }] : [
      { stmt: { sql: "BEGIN TRANSACTION READONLY" } },
      { stmt: { sql }, condition: { type: "ok", step: 0 } },
    ];
    const batch = { type: "batch", batch: { steps } };
    const body = writes ? { baton: this.baton, requests: [batch, { type: "get_autocommit" }] }
      : { requests: [batch, { type: "close" }] };
    const reply = await this.call(this.path, { body, timeout: 60_000 }).catch((error) => {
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
    if (["NOT_APPLIED", "OUTCOME_UNKNOWN"].includes(error?.code)) {
      this.noteFailure(bare, error.code === "OUTCOME_UNKNOWN");
    }
    if (error?.not_undone) {
      throw new Error(`${error.message}; it was not undone: what it changed before that is committed`);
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

// What a statement does, as far as retries and transactions are concerned.
import { refusal } from "./errors.js";

/** "write" is anything that is not known to be harmless. A "pragma" may write too, but is never what a caller's key names. */
export type Verb = "read" | "write" | "pragma" | "begin" | "commit" | "rollback" | "savepoint";

// The counters that SQLite keeps for a connection, as bits.
export const LAST_ROWID = 1;
const CHANGES = 2;
export const ALL_COUNTERS = LAST_ROWID | CHANGES;

export interface Analysis {
  sql: string;
  verb: Verb;
  /** The PRAGMA of a connection that it sets, if any. */
  setting?: string | undefined;
  /** The counters that it takes from earlier statements, and those that it sets. */
  reads: number;
  sets: number;
  /** It has nothing behind its first word but TRANSACTION. */
  isBare?: boolean;
}

/** The PRAGMAs that last as long as a connection, with the values that they have on a new one. */
export const initialSettings: ReadonlyMap<string, number> = new Map([
  ["foreign_keys", 1], ["ignore_check_constraints", 0], ["legacy_alter_table", 0], ["query_only", 0], ["recursive_triggers", 0],
]);

const verbs = new Map<string, Verb>([
  ["select", "read"], ["values", "read"], ["explain", "read"], ["pragma", "pragma"], ["begin", "begin"],
  ["commit", "commit"], ["end", "commit"], ["rollback", "rollback"], ["savepoint", "savepoint"], ["release", "savepoint"],
]);
const storedPragmas = new Set(["user_version", "application_id"]);
const setBy = new Map([["insert", LAST_ROWID | CHANGES], ["replace", LAST_ROWID | CHANGES], ["update", CHANGES], ["delete", CHANGES]]);
const counterOf = new Map([["last_insert_rowid", LAST_ROWID], ["changes", CHANGES]]);

// Space or a comment, or else a token. A doubled quote looks like two tokens, which does no harm.
const tokens = /[ \t-\r\uFEFF]+|--[^\n]*|\/\*[^]*?(?:\*\/|$)|('[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|[:@]?[\w$\u0080-\uFFFF]+|[^])/g;

/** Splits a script where SQLite would. */
export function split(script: string): Analysis[] {
  if (script.includes("\0") || !script.isWellFormed()) throw refusal("SQLITE_MISMATCH", "the SQL has a NUL, or half of a character");
  const statements: Analysis[] = [];
  let s: Statement | undefined;
  for (const { 1: token, index } of script.matchAll(tokens)) {
    if (token === undefined) continue;
    if (token !== ";" || s?.isInsideBody()) {
      (s ??= new Statement(index)).take(token);
    } else if (s !== undefined) {
      statements.push(s.end(script.slice(s.start, index)));
      s = undefined;
    }
  }
  if (s !== undefined) statements.push(s.end(script.slice(s.start)));
  return statements;
}

class Statement {
  /** Its first tokens, in lower case. */
  #head: string[] = [];
  #previous = "";
  #depth = 0;
  #afterWith: string | undefined;
  #reads = 0;
  #returning = false;
  #bodyEnded = false;

  constructor(readonly start: number) {}

  /** A semicolon ends nothing in a trigger's body, or in a virtual table's arguments. */
  isInsideBody(): boolean {
    const [, what] = /^(?:explain (?:query plan )?)?create (?:temp |temporary )?(trigger|virtual)(?: |$)/.exec(this.#head.join(" ")) ?? [];
    return what === "trigger" ? !this.#bodyEnded : what === "virtual" && this.#depth > 0;
  }

  take(text: string): void {
    const token = text.length > 40 ? "'" : text.toLowerCase(); // no keyword is so long
    if (this.#head.length < 6) this.#head.push(token);
    if (token === "(") {
      this.#depth++;
      const runsNow = !this.#returning && this.#head[0] !== "create";
      if (runsNow) this.#reads |= counterOf.get(this.#previous) ?? 0;
    } else if (token === ")") {
      this.#depth--;
    } else if (this.#depth === 0 && this.#previous === ")" && token !== "as" && token !== ",") {
      this.#afterWith ??= token;
    }
    this.#returning ||= token === "returning";
    this.#bodyEnded ||= this.#previous === ";" && token === "end";
    this.#previous = token;
  }

  end(sql: string): Analysis {
    const head = this.#head;
    const first = (head[0] === "with" ? this.#afterWith : head[0]) ?? "";
    const s: Analysis = { sql, verb: verbs.get(first) ?? "write", reads: this.#reads, sets: setBy.get(first) ?? 0 };
    s.isBare = head.length === 1 || (head.length === 2 && head[1] === "transaction");
    if (s.verb === "rollback" && head.includes("to")) {
      s.verb = "savepoint";
    } else if (s.verb === "pragma") {
      const [word = "", argument] = head.slice(head[2] === "." ? 3 : 1);
      const name = word.replace(/["'`[\]]/g, "");
      if (initialSettings.has(name)) [s.verb, s.setting] = ["read", argument && name];
      else if (storedPragmas.has(name) && argument !== undefined) s.verb = "write";
    }
    return s;
  }
}

const analysed = new Map<string, Analysis>();

/** For a text that must be one statement. Programs send the same few again and again. */
export function analyse(sql: string): Analysis {
  let s = analysed.get(sql);
  if (s !== undefined) return s;
  const statements = split(sql);
  if (statements.length > 1) throw refusal("SQL_MANY_STATEMENTS", "the text has several statements; use batch() or executeMultiple()");
  s = statements[0] ?? { sql, verb: "read", reads: 0, sets: 0 };
  if (analysed.size >= 1000) analysed.clear();
  if (sql.length <= 8192) analysed.set(sql, s);
  return s;
}

/** Refuses statements that would read a counter which nothing on their stream has set, and returns those that are set after them. */
export function checkCounters(statements: Analysis[], set: number): number {
  for (const s of statements) {
    if (s.reads & ~set) {
      throw refusal("SQLITE_MISUSE", "last_insert_rowid() and changes() know only the writes of their own batch or transaction; " +
        "use one of those, RETURNING, or the write's result");
    }
    set |= s.sets;
  }
  return set;
}

export const isWrite = (s: Analysis): boolean => s.verb === "write";
export const mayWrite = (s: Analysis): boolean => s.verb === "write" || s.verb === "pragma";
export const beginsOrEnds = (s: Analysis): boolean => s.verb === "begin" || s.verb === "commit" || s.verb === "rollback";

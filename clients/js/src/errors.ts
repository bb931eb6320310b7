import { LibsqlBatchError } from "@libsql/client/http";

/** Whether a call's write happened. It speaks for all of the call's attempts. */
export type Outcome =
  /** It has committed nothing, and never will. */
  | "not_applied"
  /** A script, a statement with OR FAIL, or the work of `retry` or `once` committed changes before it failed. */
  | "partly_applied"
  /** It is applied wholly or not at all, or may yet be. */
  | "unknown"
  /** An earlier call with its key has run, and its result cannot be had. Look in the database. */
  | "key_used"
  /** No transaction was begun, because one with its key has committed. */
  | "key_committed";

/** Why an attempt or a call has failed. */
export interface Failure {
  code: string;
  message: string;
  outcome: Outcome;
  retryable: boolean;
  key?: string | undefined;
  requestId?: string | undefined;
  cause?: unknown;
}

/** The code of a failure that no node has given. */
export const NO_ANSWER = "NO_ANSWER";

const consequences: Record<Outcome, string> = {
  not_applied: "",
  partly_applied: "; what it changed before the error is committed",
  unknown: "; it may have been applied",
  key_used: "",
  key_committed: "",
};

// Hrana has no extended codes, and Prisma goes by their numbers. The text does not tell a primary key from another.
const constraints: [text: string, number: number][] = [
  ["UNIQUE constraint failed", 2067],
  ["NOT NULL constraint failed", 1299],
  ["FOREIGN KEY constraint failed", 787],
  ["CHECK constraint failed", 275],
];

/** The failure of a call. `code` is its cause, and `statementIndex` is -1 unless a statement of a batch has failed. */
export class FlotillaError extends LibsqlBatchError {
  readonly outcome: Outcome;
  /** The cause may pass, and it is safe to start the work over. */
  readonly retryable: boolean;
  /** That of the write or the transaction, if it had one. */
  readonly key: string | undefined;
  /** Set if the node that gave the cause has a line about the call in its log. */
  readonly requestId: string | undefined;

  constructor(f: Failure, statementIndex = -1) {
    const key = f.outcome === "unknown" && f.key !== undefined ? ` (key ${f.key})` : "";
    const kind = f.code === "SQLITE_CONSTRAINT" ? constraints.find(([text]) => f.message.startsWith(text)) : undefined;
    const cause = f.cause instanceof Error ? f.cause : undefined;
    super(f.message + consequences[f.outcome] + key, statementIndex, f.code, undefined, kind?.[1], cause);
    this.name = statementIndex < 0 ? "LibsqlError" : "LibsqlBatchError"; // some programs go by it
    this.outcome = f.outcome;
    this.retryable = f.retryable;
    this.key = f.key;
    this.requestId = f.requestId;
  }
}

/** Makes an error speak for more than its own call. */
export function amend(error: FlotillaError, outcome: Outcome): void {
  const message = error.message.replace(consequences[error.outcome], "") + consequences[outcome];
  Object.assign(error, { outcome, retryable: false, message });
}

/** Returns an error that the client has found by itself, before it sent anything. */
export function refusal(code: string, message: string, statementIndex = -1): FlotillaError {
  return new FlotillaError({ code, message, outcome: "not_applied", retryable: false }, statementIndex);
}

export interface NodeError {
  code: string;
  message: string;
  not_undone?: boolean;
}

const outcomes: Record<string, Outcome> = {
  OUTCOME_UNKNOWN: "unknown",
  IDEMPOTENCY_EXPIRED: "key_used",
  IDEMPOTENCY_MISMATCH: "key_used",
  KEY_UNDONE: "key_used",
  KEY_COMMITTED: "key_committed",
};

/** Returns what a node's error says of the one attempt that got it. */
export function answered(from: NodeError): Failure {
  const outcome = from.not_undone ? "partly_applied" : (outcomes[from.code] ?? "not_applied");
  const code = outcome === "unknown" && from.message.includes("DATABASE_SUSPENDED") ? "DATABASE_SUSPENDED" : from.code;
  const message = from.message.startsWith(`${from.code}: `) ? from.message.slice(from.code.length + 2) : from.message;
  return { code, message, outcome, retryable: !from.not_undone && (code === "NOT_APPLIED" || code === "OUTCOME_UNKNOWN") };
}

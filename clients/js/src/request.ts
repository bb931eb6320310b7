// A request runs steps on a stream, until one fails.
import { randomUUID } from "node:crypto";
import type { InArgs, InStatement } from "@libsql/client";
import type { Page } from "./changes.js";
import type { Cursor } from "./cursor.js";
import { answered, type Failure, type NodeError } from "./errors.js";
import type { Lane } from "./http.js";
import { analyse, type Analysis } from "./sql.js";
import { encodeArgs, type WireResult } from "./values.js";

/** A statement with its arguments, which are encoded at once since the caller may change them. */
export interface Step extends Analysis {
  args: string;
}

export type Statement = InStatement | [string, InArgs?];

export function stepOf(statement: Statement): Step {
  const [sql, args] = typeof statement === "string" ? [statement] : Array.isArray(statement) ? statement : [statement.sql, statement.args];
  return withArgs(analyse(sql), encodeArgs(args));
}

export const withoutRows = (s: Analysis): Step => withArgs(s, `,"want_rows":false`);

const withArgs = ({ sql, verb, setting, reads, sets, isBare }: Analysis, args: string): Step => ({ sql, verb, setting, reads, sets, isBare, args });

/** Says when a request may be sent again. */
export interface Kind {
  /** An attempt may commit something, so that one without an answer leaves doubt. */
  commits?: true;
  /** A second arrival would end its transaction. */
  once?: true;
  /** How long an attempt may take before another joins it, in case a proxy has swallowed the first. It doubles each time. */
  patience: number;
  /** NOT_APPLIED is the transaction's fate, and not only the attempt's. */
  endsTransaction?: true;
}

export const kinds = {
  read: { patience: 35_000 }, // past a node's limit, since a second report slows the first
  write: { commits: true, patience: 2000 }, // it has a key
  begin: { patience: Infinity }, // a second would end the first
  step: { once: true, patience: Infinity },
  commit: { commits: true, patience: 2000, endsTransaction: true },
  rollback: { patience: Infinity, endsTransaction: true },
} satisfies Record<string, Kind>;

export interface Request {
  kind: Kind;
  steps: Step[];
  baton?: string | undefined;
  key?: string | undefined;
  /** That of its transaction, if that spans calls. */
  lane?: Lane;
  /** It ends its stream, after it has rolled back any transaction that a failed step has left open. */
  closes?: boolean;
  /** The counters that no write on its stream has set, which a node then refuses to read. */
  lacks?: number;
  /** The rows of its one step are streamed. */
  asCursor?: boolean;
  /** The query of a request that has no steps, and reads the change feed. */
  readsFeed?: string;
}

export interface Reply {
  /** Those of the steps before the failure. */
  results: WireResult[];
  failure?: Failure | undefined;
  cursor?: Cursor | undefined;
  page?: Page;
  /** Continues the stream, unless the call has failed as a whole or has closed that. */
  baton?: string | undefined;
  autocommit: boolean;
}

export const failed = (failure: Failure): Reply => ({ results: [], failure, autocommit: false });

const stmt = (s: Step): string => `"stmt":{"sql":${JSON.stringify(s.sql)}${s.args}}`;
const ROLL_BACK = `,{"condition":{"type":"not","cond":{"type":"is_autocommit"}},"stmt":{"sql":"ROLLBACK"}}`;

export function encode({ kind, baton, steps, closes, asCursor, lacks }: Request): string {
  const named = kind === kinds.begin ? `{"begin":"${randomUUID()}",` : "{"; // by which a node ends an attempt whose answer was lost
  const head = baton === undefined ? named : `${named}"baton":${JSON.stringify(baton)},`;
  const end = lacks ? `,"lacks":${lacks}}` : "}";
  if (asCursor) return `${head}"batch":{"steps":[{${stmt(steps[0]!)}}]}${end}`;
  const tail = (closes ? `{"type":"get_autocommit"},{"type":"close"}]` : `{"type":"get_autocommit"}]`) + end;
  if (steps.length === 1) return `${head}"requests":[{"type":"execute",${stmt(steps[0]!)}},${tail}`;
  const all = steps.map((s, i) => (i === 0 ? `{${stmt(s)}}` : `{"condition":{"type":"ok","step":${i - 1}},${stmt(s)}}`));
  const rollBack = closes && steps.some((s) => s.verb === "begin") ? ROLL_BACK : "";
  return `${head}"requests":[{"type":"batch","batch":{"steps":[${all.join()}${rollBack}]}},${tail}`;
}

type Response<T> = { error?: NodeError; response?: T };
type BatchResult = { step_results: (WireResult | null)[]; step_errors: (NodeError | null)[] };

/** Throws unless the body is a whole answer to the request. */
export function decode(r: Request, body: string): Reply {
  if (r.readsFeed !== undefined) {
    const page = JSON.parse(body) as Page;
    if (!page.next) throw new Error("the answer is no page of the feed");
    return { results: [], page, autocommit: true };
  }
  const { baton, results: [answer, state] } = JSON.parse(body) as {
    baton: string | null;
    results: [Response<{ result: WireResult & BatchResult }>, Response<{ is_autocommit: boolean }>];
  };
  const result = answer.response?.result;
  const isBatch = r.steps.length > 1 && result !== undefined;
  const [results, errors] = isBatch ? [result.step_results, result.step_errors] : [[result], [answer.error]];
  let succeeded = 0;
  while (succeeded < r.steps.length && results[succeeded]) succeeded++;
  const error = errors[succeeded];
  const reply: Reply = {
    results: results.slice(0, succeeded) as WireResult[],
    failure: succeeded < r.steps.length && error ? { ...answered(error), key: r.key } : undefined,
    baton: state.response ? (baton ?? undefined) : undefined,
    autocommit: state.response?.is_autocommit ?? false,
  };
  const isWhole = succeeded === r.steps.length && (r.closes || reply.baton !== undefined);
  if (!isWhole && reply.failure === undefined) throw new Error("the answer does not match the request");
  return reply;
}

/** Reports whether a query had too many rows for one response. Small results are far more common, and cost less without a cursor. */
export const needsCursor = (steps: Step[], reply: Reply): boolean =>
  reply.failure?.code === "RESPONSE_TOO_LARGE" && steps.length === 1 && steps[0]!.verb === "read";

// A database's change feed, which docs/reference/feed.md describes.
import { call, type Database } from "./call.js";
import { FlotillaError, refusal } from "./errors.js";
import { kinds } from "./request.js";

/** Values by column. An integer beyond 2^53 is a bigint. A blob is bytes, and so is text that is not UTF-8. */
export type Fields = Record<string, null | number | bigint | string | ArrayBuffer>;

/** What a commit has made of one row. */
export interface Change {
  table: string;
  op: "insert" | "update" | "delete";
  key: Fields;
  old: Fields | null;
  new: Fields | null;
}

/** An event has no changes. */
export interface Commit {
  /** What to go on after. Store it with what was made of the commit. */
  cursor: string;
  time: string;
  /** The subject of its token. */
  actor: string;
  changes: Change[];
  event?: string;
  /** Rows may have changed which no commit shows. */
  resync?: boolean;
}

export interface Page {
  commits: Commit[];
  next: string;
  on: boolean;
}

// Less than any patience with a read.
const MAX_WAIT = 4000;

function valueOf(value: unknown): Fields[string] {
  if (value === null || typeof value !== "object") return value as Fields[string];
  const { integer, real, blob, text } = value as Record<string, string | undefined>;
  if (integer !== undefined) return BigInt(integer);
  return real !== undefined ? Number(real) : new Uint8Array(Buffer.from(blob ?? text ?? "", "base64")).buffer;
}

const fieldsOf = (row: Fields): Fields => Object.fromEntries(Object.entries(row).map(([name, value]) => [name, valueOf(value)]));

const changeOf = (c: Change): Change =>
  ({ table: c.table, op: c.op, key: fieldsOf(c.key), old: c.old && fieldsOf(c.old), new: c.new && fieldsOf(c.new) });

export async function* follow(database: Database, after: string, goesOn: () => boolean): AsyncGenerator<Commit> {
  const wait = `${Math.ceil(Math.min(MAX_WAIT, database.timeout / 3))}ms`;
  while (goesOn()) {
    const { page, failure } = await call(database, { kind: kinds.read, steps: [], readsFeed: `after=${encodeURIComponent(after)}&wait=${wait}` });
    if (failure !== undefined) throw new FlotillaError(failure);
    if (after === "" && !page!.on) throw refusal("REFUSED", `the change feed of ${database.name} is off`);
    for (const commit of page!.commits) yield { ...commit, changes: commit.changes?.map(changeOf) ?? [] };
    after = page!.next;
  }
}

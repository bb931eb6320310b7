// A cursor streams the rows of a result.
import { answered, FlotillaError, NO_ANSWER, type NodeError } from "./errors.js";
import type { Answer, Exchange } from "./http.js";
import type { Reply } from "./request.js";
import type { WireColumn, WireResult, WireRow } from "./values.js";

interface Entry {
  type?: string;
  baton?: string | null;
  cols?: WireColumn[];
  row?: WireRow;
  error?: NodeError;
}

export class Cursor {
  cols: WireColumn[] = [];
  #exchange: Exchange;
  #chunks: AsyncIterator<Uint8Array>;
  #timeout: number;
  #decoder = new TextDecoder();
  #lines: string[] = [];
  #partial = "";

  private constructor(exchange: Exchange, answer: Answer, timeout: number) {
    [this.#exchange, this.#chunks, this.#timeout] = [exchange, answer.body[Symbol.asyncIterator](), timeout];
  }

  /** Reads up to the first row. The statement has run to its end by then. */
  static async open(exchange: Exchange, answer: Answer, timeout: number): Promise<Reply> {
    const c = new Cursor(exchange, answer, timeout);
    while (c.#lines.length < 2) await c.#read();
    const [head, first] = c.#lines.splice(0, 2).map((line) => JSON.parse(line) as Entry) as [Entry, Entry];
    if (first.type === "step_begin" && first.cols && head.baton) {
      c.cols = first.cols;
      return { results: [], cursor: c, baton: head.baton, autocommit: false };
    }
    c.close();
    if (first.error) return { results: [], failure: answered(first.error), autocommit: false };
    throw new Error("the answer does not match the request");
  }

  /** Ends without an error only once it has seen the step end, since a proxy may cut a response short. */
  async *pages(): AsyncGenerator<WireRow[]> {
    try {
      for (; ; await this.#read()) {
        const entries = this.#lines.splice(0).map((line) => JSON.parse(line) as Entry);
        const end = entries.findIndex((entry) => entry.type !== "row");
        yield entries.slice(0, end < 0 ? undefined : end).map((entry) => entry.row!);
        if (entries[end]?.type === "step_end") return;
        if (end >= 0) throw new Error(entries[end]?.error?.message ?? "the answer does not match the request");
      }
    } catch (cause) {
      const message = `the rows were cut short: ${(cause as Error).message}`;
      throw new FlotillaError({ code: NO_ANSWER, message, outcome: "not_applied", retryable: true, cause });
    } finally {
      this.close();
    }
  }

  async whole(): Promise<WireResult> {
    const rows: WireRow[] = [];
    for await (const page of this.pages()) for (const row of page) rows.push(row);
    return { cols: this.cols, rows, affected_row_count: 0, last_insert_rowid: null };
  }

  close(): void {
    this.#exchange.abort(new Error("the cursor is closed"));
  }

  async #read(): Promise<void> {
    const stall = setTimeout(() => this.#exchange.abort(new Error("the node has gone silent")), this.#timeout);
    const next = await this.#chunks.next().finally(() => clearTimeout(stall));
    if (next.done) throw new Error("the answer has ended early");
    const lines = this.#decoder.decode(next.value, { stream: true }).split("\n");
    lines[0] = this.#partial + lines[0];
    this.#partial = lines.pop()!;
    this.#lines = this.#lines.concat(lines);
  }
}

// The TypeScript client's interpreter of programs. See program_test.go.
import { AsyncResource } from "node:async_hooks";
import { createRequire } from "node:module";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient, FlotillaError, once, retry, withKey } from "../../../clients/js/dist/index.js";

/** @import { Client, Transaction } from "../../../clients/js/dist/index.js" */
/** @typedef {{kind: string, text: string, list: string[], do: Op[], discovers: boolean, milliseconds: number}} Op */
/** @typedef {{outcome?: string, message?: string, rows?: string[], inner?: Ending[]}} Ending */

const Database = createRequire(new URL("../../../clients/js/", import.meta.url))("libsql");
/** @type {Client} */
let db;
let file;
/** @type {(() => Promise<void>)[]} */
const later = [];

/** @type {(on: Client | Transaction, op: Op, ending: Ending) => Promise<void>} */
async function run(on, op, ending) {
  try {
    await kinds[op.kind](on, op, ending, (where = on) => runAll(where, op.do ?? [], ending));
    ending.outcome ??= "ok";
  } catch (error) {
    Object.assign(ending, { outcome: error instanceof FlotillaError ? error.outcome : "failed", message: error.message });
    throw error;
  }
}

/** @type {(on: Client | Transaction, ops: Op[], ending: Ending) => Promise<void>} */
async function runAll(on, ops, ending) {
  ending.inner = [];
  for (const [i, op] of ops.entries()) await run(on, op, (ending.inner[i] = {}));
}

/** @type {Record<string, (on: Client | Transaction, op: Op, ending: Ending, inner: (on?: Transaction) => Promise<void>) => unknown>} */
const kinds = {
  open: (_, op) => ([db, file] = [createClient({ url: op.text, onlyGivenNodes: !op.discovers }), new Database(":memory:")]),
  file(_, op, ending) {
    const statement = file.prepare(op.text);
    if (statement.columns().length === 0) file.exec(op.text);
    else ending.rows = statement.raw().all().map((row) => String(row[0]));
  },
  statement: async (on, op, ending) => (ending.rows = (await on.execute(op.text)).rows.map((row) => String(row[0]))),
  script: (on, op) => on.executeMultiple(op.list.join(";\n")),
  batch: (on, op) => on.batch(op.list),
  transact: (_, op, ending, inner) => db.transact(inner),
  async tx(_, op, ending, inner) {
    const tx = await db.transaction();
    try {
      await inner(tx);
      await tx.commit();
    } finally {
      await tx.rollback();
    }
  },
  retry: (_, op, ending, inner) => retry(inner),
  once: async (_, op, ending, inner) => (ending.outcome = (await once(op.text, inner)) ? "ok" : "done_before"),
  key: (_, op, ending, inner) => withKey(op.text, inner),
  try: (_, op, ending, inner) => inner().catch(() => undefined),
  async together(_, op, ending) {
    ending.inner = op.do.map(() => ({}));
    const all = op.do.map(async (branch, i) => {
      if (op.milliseconds > 0) await sleep(i * op.milliseconds);
      await run(db, branch, ending.inner[i]);
    });
    await Promise.allSettled(all);
    await Promise.all(all);
  },
  sleep: (_, op) => sleep(op.milliseconds),
  later: (_, op, ending) => later.push(AsyncResource.bind(() => runAll(db, op.do, ending))),
  fail: () => Promise.reject(new Error("the application's own")),
};

for await (const line of createInterface({ input: process.stdin })) {
  const ending = {};
  await run(db, JSON.parse(line), ending).catch(() => undefined);
  for (const work of later.splice(0)) await work().catch(() => undefined);
  console.log(JSON.stringify(ending));
}
process.exit(0);

// The TypeScript client's poster for the script of faults. See package drivers.
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient, once } from "../../../clients/js/dist/index.js";

/** @import { Client, Transaction } from "../../../clients/js/dist/index.js" */

/** @type {{nodes: string[], only_given: boolean, tokens: Record<string, string>, plant: string}} */
const order = JSON.parse(process.argv[2]);
const insert = "INSERT INTO lines VALUES (?, ?)";

/** @type {(ref: string) => (tx: Transaction) => Promise<void>} */
const post = (ref) => async (tx) => {
  await tx.execute("SELECT max(rowid) FROM lines");
  for (const amount of [1, -1]) await tx.execute({ sql: insert, args: [ref, amount] });
};

/** @type {Record<string, (db: Client, ref: string) => Promise<unknown>>} */
const ways = {
  statement: (db, ref) => db.execute("INSERT INTO lines VALUES (?1, 1), (?1, -1)", [ref]),
  script: (db, ref) => db.executeMultiple(`BEGIN; INSERT INTO lines VALUES ('${ref}', 1); INSERT INTO lines VALUES ('${ref}', -1); COMMIT`),
  batch: (db, ref) => db.batch([[insert, [ref, 1]], [insert, [ref, -1]]], "write"),
  transaction: (db, ref) => db.transact(post(ref)),
  async once(db, ref) {
    for (let i = 0; i < 2; i++) await once(ref, () => db.transact(post(ref)));
  },
};

/** Makes the client's retries wrong from below. @param {Request} request */
async function planted(request) {
  const body = await request.clone().text();
  const keyed = request.headers.has("idempotency-key");
  if (order.plant === "new-key" && keyed && body.includes("INSERT")) request.headers.set("idempotency-key", randomUUID());
  /** @param {string} code */
  const failure = (code) => Response.json({ results: [{ error: { code, message: "" } }, { error: { code, message: "" } }] });
  try {
    return await fetch(request);
  } catch (error) {
    if (order.plant === "no-retry") return failure("SQLITE_IOERR");
    if (order.plant === "rerun-commit" && !keyed && body.includes("COMMIT")) return failure("NOT_APPLIED");
    if (order.plant !== "skip-step" || keyed || !body.includes("INSERT")) throw error;
    const result = { cols: [], rows: [], last_insert_rowid: null };
    return Response.json({ baton: JSON.parse(body).baton, results: [{ response: { result } }, { response: {} }] });
  }
}

let stop = false;
process.stdin.on("end", () => (stop = true)).resume();
for (const [name, authToken] of Object.entries(order.tokens)) {
  const db = createClient({
    url: `${order.nodes[0]}/db/${name}/`, nodes: order.nodes, onlyGivenNodes: order.only_given, authToken,
    fetch: order.plant ? planted : undefined,
  });
  Object.entries(ways).forEach(async ([way, write]) => {
    for (; !stop; await sleep(10)) {
      const ref = `${way}-${randomUUID()}`;
      await write(db, ref).then(
        () => console.log("ok", name, way, ref),
        (error) => console.log("error", name, way, JSON.stringify(error.stack)),
      );
    }
  });
}

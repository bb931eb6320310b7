import assert from "node:assert/strict";
import { test } from "node:test";
import { connect } from "@tursodatabase/serverless";
import * as cluster from "./cluster.js";

test("statements, cursors and transactions", async (t) => {
  const { url, authToken } = await cluster.createDatabase();
  const db = connect({ url, authToken });
  t.after(() => db.close());
  await db.exec(cluster.schema.join(";"));
  const insert = await db.prepare("INSERT INTO entries (ref) VALUES (?)");
  assert.equal((await insert.run(["a"])).changes, 1);
  const both = db.transaction(async (...refs) => {
    for (const ref of refs) await insert.run([ref]);
  });
  await both("b", "c");
  await assert.rejects(both("d", null), { code: /^SQLITE_CONSTRAINT/ });
  const refs = [];
  const select = await db.prepare("SELECT ref FROM entries");
  for await (const row of select.iterate()) refs.push(row.ref);
  assert.deepEqual(refs, ["a", "b", "c"]);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { connect } from "@tursodatabase/serverless";
import { createClient } from "@tursodatabase/serverless/compat";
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

// After an HTTP error this client forgets its stream, and what follows would commit by itself.
test("half a surrogate pair fails its statement, and leaves the transaction open", async (t) => {
  const { url, authToken } = await cluster.createDatabase();
  const db = connect({ url, authToken });
  t.after(() => db.close());
  await db.exec(cluster.schema.join(";"));
  const insert = await db.prepare("INSERT INTO entries (ref) VALUES (?)");
  const all = db.transaction(async () => {
    await insert.run(["a"]);
    await assert.rejects(insert.run(["\ud83d"]), { code: "SQLITE_MISMATCH" });
    await assert.rejects(db.exec("INSERT INTO entries (ref) VALUES ('\ud83d')"), /SQLITE_MISMATCH/);
    await insert.run(["b"]);
  });
  await all();
  const select = await db.prepare("SELECT ref FROM entries");
  assert.deepEqual((await select.all()).map((row) => row.ref), ["a", "b"]);
});

test("a lost call and a change of leader", async (t) => {
  t.after(cluster.restartKilled);
  const { name, url, authToken } = await cluster.createDatabase();
  const db = connect({ url, authToken });
  await db.exec("CREATE TABLE t (a); BEGIN");
  await db.exec("INSERT INTO t VALUES ('earlier')");
  await assert.rejects(db.run("INSERT INTO t VALUES (? || ?)", [, 1]));
  await cluster.killLeader(name);
  await assert.rejects(db.run("INSERT INTO t VALUES ('later')"), /NOT_APPLIED|OUTCOME_UNKNOWN/);
  await cluster.restartKilled();
  await assert.rejects(db.exec("COMMIT"), /NOT_APPLIED/);
  assert.deepEqual(await db.all("SELECT a FROM t"), []);
});

test("the compat API neither swaps named arguments nor empties children", async (t) => {
  const { url, authToken } = await cluster.createDatabase();
  const db = createClient({ url, authToken });
  t.after(() => db.close());
  await db.migrate(["CREATE TABLE p (id INTEGER PRIMARY KEY, name)", "CREATE TABLE c (p REFERENCES p ON DELETE CASCADE)"]);
  const insert = { sql: "INSERT INTO p VALUES (:id, :name)", args: { name: 7, id: 1 } };
  await assert.rejects(db.execute(insert), /names of arguments/);
  await db.batch([insert, "INSERT INTO c VALUES (1)"], "write");
  const children = async () => (await db.execute("SELECT * FROM c WHERE p IN (?, ?)", [1, 2])).rows.length;
  await assert.rejects(db.migrate(["DELETE FROM p", "INSERT INTO p VALUES (1, 'cash')"]), /migrate\(\)/);
  await assert.rejects(db.batch(["DELETE FROM p WHERE id = 1"], "write"), /"deferred"/);
  assert.equal(await children(), 1);
  await db.batch(["DELETE FROM p WHERE id = 1"], "deferred");
  assert.equal(await children(), 0);
});

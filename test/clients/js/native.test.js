// The libsql package: the Rust client behind the API of better-sqlite3.
import assert from "node:assert/strict";
import { test } from "node:test";
import Database from "libsql";
import * as cluster from "./cluster.js";

async function open() {
  const { name, url, authToken } = await cluster.createDatabase();
  const connect = () => new Database(url, { authToken });
  connect().exec(cluster.schema.join(";"));
  return { name, connect };
}

// Arguments are positional, because this client does not send named ones to any server.
function post(db, ref) {
  db.transaction(() => {
    db.prepare("INSERT INTO entries (ref) VALUES (?)").run([ref]);
    const line = db.prepare("INSERT INTO lines (ref, amount) VALUES (?, ?)");
    for (const amount of [5, -5]) line.run([ref, amount]);
  })();
}

test("statements, values and transactions", async () => {
  const db = (await open()).connect();
  post(db, "a");
  assert.throws(() => post(db, null), /NOT NULL/);
  const { changes, lastInsertRowid } = db.prepare("INSERT INTO entries VALUES (9, 'b')").run();
  assert.deepEqual([changes, lastInsertRowid], [1, 9]);
  assert.deepEqual(db.prepare("SELECT amount FROM lines").all(), [{ amount: 5 }, { amount: -5 }]);
  const [row] = db.prepare("SELECT x'00ff' AS b, 1.0 AS f, NULL AS n").all();
  assert.deepEqual([[...new Uint8Array(row.b)], row.f, row.n], [[0, 255], 1, null]);
});

test("postings survive the death of their leader", async (t) => {
  const { name, connect } = await open();
  let db = connect();
  await cluster.postAcrossFailover(t, name, {
    workers: 1, // its calls block
    async post(ref) {
      try {
        post(db, ref);
      } catch (error) {
        db = connect();
        throw error;
      }
    },
    query: async (sql) => db.prepare(sql).all(),
  });
});

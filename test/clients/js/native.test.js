// The libsql package: the Rust client behind the API of better-sqlite3.
import assert from "node:assert/strict";
import { test } from "node:test";
import Database from "libsql";
import * as cluster from "./cluster.js";

async function open() {
  const { name, url, authToken } = await cluster.createDatabase();
  const connect = (query = "?transactions=yes") => new Database(url + query, { authToken });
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

test("a transaction that may write is refused unless it is whole, or the URL asks for it", async () => {
  const { name, connect } = await open();
  const db = connect("");
  const add = (/** @type {string} */ ref) => `INSERT INTO entries (ref) VALUES ('${ref}')`;
  for (const begin of [
    () => post(db, "refused"),
    () => db.exec(`${add("refused")}; BEGIN IMMEDIATE`),
    () => db.prepare("BEGIN").all(),
    () => db.exec("BEGIN TRANSACTION READONLY"),
    () => db.prepare("SAVEPOINT s").get(),
  ]) {
    assert.throws(begin, /transactions=yes/);
    assert.equal(db.inTransaction, false);
  }
  db.exec(add("alone"));
  db.exec(`BEGIN; ${add("whole")}; COMMIT`);
  assert.deepEqual(db.prepare("SELECT ref FROM entries").all(), [{ ref: "alone" }, { ref: "whole" }]);
  const authToken = await cluster.token(name, { readOnly: true });
  const report = (query = "") => {
    const reader = new Database(`${process.env.FLOTILLA_URL}/db/${name}/${query}`, { authToken });
    return reader.transaction(() => reader.prepare("SELECT ref FROM entries").all().length)();
  };
  assert.throws(report, /transactions=yes/);
  assert.equal(report("?transactions=yes"), 2);
});

test("postings that are sent whole survive the death of their leader", async (t) => {
  const { name, connect } = await open();
  const db = connect("");
  await cluster.postAcrossFailover(t, name, {
    workers: 1,
    post: async (ref) => void db.exec(`BEGIN; INSERT INTO entries (ref) VALUES ('${ref}');
      INSERT INTO lines (ref, amount) VALUES ('${ref}', 5), ('${ref}', -5); COMMIT`),
    query: async (sql) => db.prepare(sql).all(),
  });
});

test("a counter that ended with its stream is an error, not 0", async () => {
  const db = (await open()).connect("");
  const [entry, line] = ["INSERT INTO entries (ref) VALUES ('a')", "INSERT INTO lines (ref, amount) VALUES ('a', last_insert_rowid())"];
  db.exec(entry);
  assert.throws(() => db.exec(line), /SQLITE_MISUSE/);
  assert.throws(() => db.prepare("SELECT Changes ( )").get(), /SQLITE_MISUSE/);
  db.exec(`${entry}; ${line}`);
  db.exec("CREATE TRIGGER counts AFTER DELETE ON lines BEGIN SELECT changes(); END");
  assert.deepEqual(db.prepare("SELECT amount FROM lines").all(), [{ amount: 2 }]);
});

test("a COMMIT in doubt can be sent again, and a ROLLBACK in doubt ends the transaction", async (t) => {
  t.after(cluster.resumePaused);
  for (const asks of [true, false]) {
    const { name, authToken } = await cluster.createDatabase();
    const db = new Database(`http://${await cluster.leaderAddress(name)}/db/${name}/?transactions=yes`, { authToken });
    const told = (/** @type {string} */ sql) => {
      try {
        db.exec(sql);
        return "ok";
      } catch (error) {
        return String(error);
      }
    };
    db.exec("CREATE TABLE t (a); BEGIN; INSERT INTO t VALUES (1)");
    await cluster.pauseFollowers(name);
    let answer = told("COMMIT");
    assert.match(answer, /OUTCOME_UNKNOWN/);
    if (!asks) assert.match(told("ROLLBACK"), /OUTCOME_UNKNOWN/);
    assert.equal(db.inTransaction, asks);
    await cluster.resumePaused();
    while (asks && /OUTCOME_UNKNOWN/.test(answer)) answer = told("COMMIT");
    if (asks) assert.match(answer, /^ok|NOT_APPLIED/);
  }
});

test("a dump loads, and nothing then cascades unasked", async () => {
  const { url, authToken } = await cluster.createDatabase();
  const db = new Database(url, { authToken });
  db.exec(`PRAGMA foreign_keys=OFF;
    BEGIN TRANSACTION;
    CREATE TABLE notes (entry REFERENCES entries ON DELETE CASCADE);
    INSERT INTO notes VALUES(1);
    CREATE TABLE entries (id INTEGER PRIMARY KEY);
    INSERT INTO entries VALUES(1);
    COMMIT;`);
  assert.throws(() => db.exec("DELETE FROM entries"), /foreign_keys = ON/);
  assert.throws(() => db.exec("PRAGMA foreign_keys = OFF; BEGIN; DELETE FROM notes; COMMIT"), /leaves foreign keys off/);
  assert.deepEqual(db.prepare("SELECT * FROM notes").all(), [{ entry: 1 }]);
});

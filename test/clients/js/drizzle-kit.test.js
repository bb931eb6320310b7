import assert from "node:assert/strict";
import { execFile } from "node:child_process";
import { test } from "node:test";
import { promisify } from "node:util";
import { createClient } from "@libsql/client";
import * as cluster from "./cluster.js";

async function open(dialect, scheme) {
  const { name, url, authToken } = await cluster.createDatabase(scheme);
  const db = createClient({ url, authToken });
  const env = { ...process.env, DIALECT: dialect, DATABASE_URL: url, DATABASE_TOKEN: authToken };
  const push = async (version) => {
    const command = ["node_modules/drizzle-kit/bin.cjs", "push", "--config=push/drizzle.config.js"];
    const options = { env: { ...env, VERSION: version } };
    const { stdout, stderr } = await promisify(execFile)(process.execPath, command, options);
    return stdout + stderr; // it exits with 0 after some failures
  };
  const rows = async (sql) => (await db.execute(sql)).rows.map((row) => Object.values(row));

  assert.match(await push(1), /Changes applied/);
  const post = [
    "INSERT INTO accounts VALUES (1, 'Bank', '1200')",
    "INSERT INTO lines VALUES (1, 1, 1)",
  ];
  const requests = [...post.map((sql) => ({ type: "execute", stmt: { sql } })), { type: "close" }];
  // With a key, so that the database has one of Flotilla's own tables.
  await fetch(new URL("v3/pipeline", url.replace(/^ws/, "http")), {
    method: "POST",
    headers: { authorization: `Bearer ${authToken}`, "idempotency-key": name },
    body: JSON.stringify({ requests }),
  });
  assert.deepEqual(await rows("SELECT count(*) FROM libsql_flotilla_keys"), [[1]]);
  return { db, push, rows };
}

const books = "SELECT name, code, contra FROM lines JOIN accounts ON accounts.id = account";
const breaches = ["accounts VALUES (3, NULL, 0)", "accounts(id) VALUES (-1)", "lines VALUES (2,1,9)"];

test("push keeps every row", async () => {
  const { db, push, rows } = await open("turso", "http");
  for (const version of [2, 3, 4, 5]) {
    assert.match(await push(version), /Changes applied/, `version ${version}`);
    assert.deepEqual(await rows(books), [["Bank", version < 3 ? "1200" : 1200, 1]]);
  }
  assert.deepEqual(await rows("INSERT INTO accounts(id) VALUES (2) RETURNING name"), [["unnamed"]]);
  for (const breach of breaches) {
    await assert.rejects(db.execute(`INSERT INTO ${breach}`), /SQLITE_CONSTRAINT/);
  }
  assert.deepEqual(await rows("PRAGMA integrity_check"), [["ok"]]);
});

// It sends each statement by itself, so a row that was written between its copy and its drop would be lost.
test('a rebuild with dialect "sqlite" is refused before it changes anything', async () => {
  const { push, rows } = await open("sqlite", "http");
  const before = await rows("SELECT sql FROM sqlite_schema");
  assert.match(await push(2).catch(String), /dialect "turso"/);
  assert.deepEqual(await rows("SELECT sql FROM sqlite_schema"), before);
});

test("a push that the rows do not allow changes nothing", async () => {
  const { db, push, rows } = await open("turso", "http");
  await db.execute("INSERT INTO accounts(id) VALUES (2)");
  const before = await rows("SELECT sql FROM sqlite_schema");
  assert.match(await push(2).catch(String), /cannot alter accounts.name/);
  assert.deepEqual(await rows("SELECT sql FROM sqlite_schema"), before);
});

test("a PRAGMA that would end with its stream is refused", async () => {
  const { db, rows } = await open("turso", "ws");
  try {
    await assert.rejects(db.execute("PRAGMA foreign_keys = OFF"), /migrate\(\)/);
    await assert.rejects(db.execute("DROP TABLE accounts"), /would CASCADE the rows of lines/);
    assert.equal((await rows(books)).length, 1);
  } finally {
    db.close();
  }
});

test("postings survive a column that keeps changing, and the death of their leader", async (t) => {
  const { name, ...connection } = await cluster.createDatabase();
  const db = createClient(connection);
  await db.batch([...cluster.schema, "CREATE INDEX by_amount ON lines(amount)"], "write");
  let altered = 0;
  let stop = false;
  const altering = (async () => {
    while (!stop) {
      const definition = ["TEXT DEFAULT 1", "REAL NOT NULL", "INTEGER"][altered % 3];
      await db.migrate([`ALTER TABLE lines ALTER COLUMN amount TO amount ${definition}`]).then(
        () => altered++,
        (error) => assert.doesNotMatch(error.message, /SQLITE_/),
      );
    }
  })();
  const line = (ref, amount) => `INSERT INTO lines(ref, amount) VALUES ('${ref}', ${amount})`;
  const query = async (sql) => (await db.execute(sql)).rows;
  try {
    await cluster.postAcrossFailover(t, name, {
      post: (ref) =>
        db.batch([`INSERT INTO entries(ref) VALUES ('${ref}')`, line(ref, 5), line(ref, -5)], "write"),
      query,
    });
  } finally {
    stop = true;
    await altering;
  }
  t.diagnostic(`${altered} alterations`);
  assert.ok(altered > 0);
  assert.deepEqual(await query("SELECT id FROM lines WHERE abs(amount) != 5"), []);
  assert.equal((await query("PRAGMA integrity_check"))[0].integrity_check, "ok");
});

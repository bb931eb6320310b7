// Knex rebuilds a table to drop a column.
import assert from "node:assert/strict";
import { test } from "node:test";
import sqlite3 from "@libsql/sqlite3";
import knex from "knex";
import SQLiteClient from "knex/lib/dialects/sqlite3/index.js";
import Database from "libsql";
import * as cluster from "./cluster.js";

class Client extends SQLiteClient {
  _driver() {
    return sqlite3;
  }
}

const family = `CREATE TABLE p (id INTEGER PRIMARY KEY, a, b);
  CREATE TABLE c (p REFERENCES p ON DELETE CASCADE, q REFERENCES p ON DELETE SET NULL);
  INSERT INTO p VALUES (1, 2, 3); INSERT INTO c VALUES (1, 1)`;

/** @type {(transactions: boolean[]) => import("knex").Knex.MigrationSource<number>} */
const dropsColumns = (transactions) => ({
  getMigrations: async () => [...transactions.keys()],
  getMigrationName: String,
  getMigration: async (i) => ({
    config: { transaction: transactions[i] },
    up: (db) => db.schema.alterTable("p", (table) => table.dropColumn("ab"[i])),
    down: async () => {},
  }),
});

for (const first of [true, false]) {
  for (const second of [true, false]) {
    test(`two rebuilds keep the children, with transactions ${first} and ${second}`, async (t) => {
      const { url, authToken } = await cluster.createDatabase("ws");
      const db = knex({
        client: Client,
        connection: { filename: `${url}?authToken=${authToken}` },
        useNullAsDefault: true,
        log: { warn() {}, error() {} },
      });
      t.after(() => db.destroy());
      for (const statement of family.split(";")) await db.raw(statement);
      const migrate = (/** @type {boolean[]} */ transactions) =>
        db.migrate.latest({ migrationSource: dropsColumns(transactions) });

      if (first || second) {
        await assert.rejects(migrate([first, second]), /rows of c.*transaction: false/);
        assert.deepEqual(await db("c"), [{ p: 1, q: 1 }]);
      }
      await migrate([false, false]);
      assert.deepEqual(await db("c"), [{ p: 1, q: 1 }]);
      assert.deepEqual(await db("p"), [{ id: 1 }]);
    });
  }
}

test("the guard's advice works for the native client, which forgets a PRAGMA", async () => {
  const { url, authToken } = await cluster.createDatabase();
  const db = new Database(url, { authToken });
  db.exec(family);
  /** @type {(copy: string) => string[]} */
  const rebuild = (copy) => [
    `CREATE TABLE IF NOT EXISTS ${copy} (id INTEGER PRIMARY KEY)`,
    `REPLACE INTO ${copy} SELECT id FROM p`,
    "DROP TABLE p",
    `ALTER TABLE ${copy} RENAME TO p`,
  ];
  const children = () => db.prepare("SELECT * FROM c").all();
  const oneByOne = (/** @type {string[]} */ statements) => statements.forEach((sql) => db.exec(sql));

  assert.throws(() => db.exec("PRAGMA foreign_keys = OFF"), /in one script/);
  assert.throws(() => db.pragma("foreign_keys = OFF"), /in one script/);
  assert.throws(() => oneByOne(rebuild("x")), /in one call/);
  db.exec(["PRAGMA foreign_keys = OFF", "BEGIN", ...rebuild("x"), "COMMIT", "PRAGMA foreign_keys = ON"].join(";"));
  oneByOne(rebuild("__new_p"));
  assert.deepEqual(children(), [{ p: 1, q: 1 }]);
  oneByOne(["DELETE FROM p", "DROP TABLE p"]);
  assert.deepEqual(children(), []);
});

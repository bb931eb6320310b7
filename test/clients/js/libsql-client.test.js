import assert from "node:assert/strict";
import { describe, test } from "node:test";
import { createClient } from "@libsql/client";
import * as cluster from "./cluster.js";

const posting = (ref) => [
  { sql: "INSERT INTO entries (ref) VALUES (?)", args: [ref] },
  { sql: "INSERT INTO lines (ref, amount) VALUES (?, ?)", args: [ref, 5] },
  { sql: "INSERT INTO lines (ref, amount) VALUES (?, ?)", args: [ref, -5] },
];

for (const scheme of ["http", "ws"]) {
  const connect = (t, config) => {
    const db = createClient(config);
    t.after(() => db.close());
    return db;
  };
  const open = async (t, options) => {
    const config = await cluster.createDatabase(scheme);
    const db = connect(t, { ...config, ...options });
    await db.migrate(cluster.schema);
    const value = async (sql) => (await db.execute(sql)).rows[0][0];
    return { db, config, value };
  };

  describe(`@libsql/client over ${scheme}`, () => {
    test("values survive the round trip", async (t) => {
      const { db } = await open(t, { intMode: "bigint" });
      const blob = new Uint8Array([0, 255]).buffer;
      const values = [null, -(2n ** 63n), 0.1, "", 'a"\\\n\0é😀', blob, new ArrayBuffer(0)];
      const { rows } = await db.execute({ sql: `SELECT ${values.map(() => "?")}`, args: values });
      assert.deepEqual(Array.from(rows[0]), values);
      const named = await db.execute({ sql: "SELECT :a AS a, $b AS b", args: { a: 1n, $b: "x" } });
      assert.deepEqual({ ...named.rows[0] }, { a: 1n, b: "x" });
    });

    test("results say what changed", async (t) => {
      const { db } = await open(t);
      const inserted = await db.execute("INSERT INTO entries VALUES (7, 'a'), (8, 'b')");
      assert.deepEqual([inserted.rowsAffected, inserted.lastInsertRowid], [2, 8n]);
      const deleted = await db.execute("DELETE FROM entries WHERE id = 7 RETURNING ref");
      assert.deepEqual([deleted.columns, deleted.rows[0].ref], [["ref"], "a"]);
      const { columnTypes } = await db.execute("SELECT * FROM entries");
      assert.deepEqual(columnTypes, ["INTEGER", "TEXT"]);
    });

    test("a batch that fails leaves nothing", async (t) => {
      const { db, value } = await open(t);
      const batch = db.batch([...posting("a"), "INSERT INTO entries (ref) VALUES (NULL)"], "write");
      await assert.rejects(batch, { code: /^SQLITE_CONSTRAINT/ });
      assert.equal(await value("SELECT count(*) FROM lines"), 0);
    });

    test("a transaction commits or rolls back", async (t) => {
      const { db, value } = await open(t);
      for (const end of ["rollback", "close", "commit"]) {
        const tx = await db.transaction("write");
        for (const statement of posting(end)) await tx.execute(statement);
        assert.equal((await tx.execute("SELECT count(*) FROM lines")).rows[0][0], 2);
        await tx[end]();
      }
      assert.equal(await value("SELECT group_concat(ref) FROM entries"), "commit");
    });

    test("transactions queue instead of failing as busy", async (t) => {
      const { db, value } = await open(t);
      await db.execute("INSERT INTO lines VALUES (1, 'counter', 0)");
      const increment = async () => {
        const tx = await db.transaction("write");
        const { rows } = await tx.execute("SELECT amount FROM lines");
        await tx.execute({ sql: "UPDATE lines SET amount = ?", args: [rows[0].amount + 1] });
        await tx.commit();
      };
      await Promise.all(Array.from({ length: 15 }, increment));
      assert.equal(await value("SELECT amount FROM lines"), 15);
    });

    test("many requests can be in flight", async (t) => {
      const { db, value } = await open(t, { concurrency: 200 });
      await Promise.all(Array.from({ length: 600 }, (_, i) => db.batch(posting(`${i}`), "write")));
      assert.equal(await value("SELECT count(DISTINCT ref) FROM lines"), 600);
    });

    test("scripts, triggers and large results work", async (t) => {
      const { db } = await open(t);
      await db.executeMultiple(`
        CREATE TRIGGER post AFTER INSERT ON entries BEGIN
          INSERT INTO lines (ref, amount) VALUES (hex(randomblob(50)), new.id);
        END;
        WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 20000)
        INSERT INTO entries SELECT i, 'x' FROM n;`);
      assert.equal((await db.execute("SELECT * FROM lines")).rows.length, 20000);
    });

    test("foreign keys are on, also after a migration", async (t) => {
      const { db } = await open(t);
      await db.migrate(["CREATE TABLE notes (entry REFERENCES entries)"]);
      await assert.rejects(db.execute("INSERT INTO notes VALUES (1)"), /FOREIGN KEY/);
    });

    test("nothing cascades after a script that turned foreign keys off for later calls", async (t) => {
      const { db, value } = await open(t);
      await db.migrate([...posting("a"), "CREATE TABLE notes (entry REFERENCES entries ON DELETE CASCADE)", "INSERT INTO notes VALUES (1)"]);
      const script = "PRAGMA foreign_keys = OFF; CREATE TABLE copy (ref); INSERT INTO copy SELECT ref FROM entries;";
      await assert.rejects(db.executeMultiple(script), /end it with PRAGMA foreign_keys = ON/);
      await assert.rejects(db.execute("DELETE FROM entries WHERE id = 1"), /foreign_keys = ON/);
      await db.executeMultiple(`${script} PRAGMA foreign_keys = ON`);
      await db.execute("DELETE FROM entries WHERE id = 1");
      assert.equal(await value("SELECT count(*) FROM notes"), 0);
    });

    test("a counter that ended with its stream is an error, not 0", async (t) => {
      const { db } = await open(t);
      const [entry, id] = ["INSERT INTO entries VALUES (17, 'a')", "SELECT last_insert_rowid() AS id"];
      assert.equal(Number((await db.batch([entry, id], "write"))[1].rows[0].id), 17);
      for (const sql of [id, "SELECT changes()", "INSERT INTO entries (ref) VALUES (last_insert_rowid())"]) {
        await assert.rejects(db.execute(sql), /RETURNING/);
        await assert.rejects(db.batch([sql], "write"), /RETURNING/);
        const tx = await db.transaction("write");
        await tx.execute("SELECT 1");
        await assert.rejects(tx.execute(sql), /RETURNING/);
        await tx.rollback();
      }
    });

    test("tokens and read mode are enforced", async (t) => {
      const { db, config, value } = await open(t);
      await assert.rejects(db.batch(posting("a"), "read"), { code: /^SQLITE_READONLY/ });
      const authToken = await cluster.token(config.name, { readOnly: true });
      const reader = connect(t, { ...config, authToken });
      await reader.execute("SELECT * FROM entries");
      await assert.rejects(reader.batch(posting("b"), "deferred"));
      const another = await cluster.createDatabase();
      const stranger = connect(t, { ...config, authToken: another.authToken });
      await assert.rejects(stranger.execute("SELECT 1"), /FORBIDDEN/);
      assert.equal(await value("SELECT count(*) FROM entries"), 0);
    });

    test("a database is not created by using it", async (t) => {
      const { config } = await open(t);
      const url = config.url.replace(config.name, "missing");
      const db = connect(t, { url, authToken: process.env.FLOTILLA_TOKEN });
      await assert.rejects(db.execute("SELECT 1"), { code: "NOT_FOUND" });
    });

    test("a transaction that loses its leader never autocommits", async (t) => {
      const { db, config } = await open(t);
      const tx = await db.transaction("write");
      const [entry, ...lines] = posting("a");
      await tx.execute(entry);
      await cluster.killLeader(config.name);
      t.after(cluster.restartKilled);
      for (const line of lines) await assert.rejects(tx.execute(line));
      await assert.rejects(tx.commit());
      const { rows } = await connect(t, config).execute("SELECT count(*) FROM lines");
      assert.equal(rows[0][0], 0);
    });

    test("postings survive the death of their leader", async (t) => {
      const { db, config } = await open(t);
      const interactive = async (ref) => {
        const tx = await db.transaction("write");
        try {
          for (const statement of posting(ref)) await tx.execute(statement);
          await tx.commit();
        } finally {
          tx.close();
        }
      };
      await cluster.postAcrossFailover(t, config.name, {
        post: (ref) => (ref < "8" ? db.batch(posting(ref), "write") : interactive(ref)),
        query: async (sql) => (await db.execute(sql)).rows,
      });
    });
  });
}

test("a URL without its last slash gets a hint", async () => {
  const config = await cluster.createDatabase();
  const db = createClient({ ...config, url: config.url.slice(0, -1) });
  await assert.rejects(db.execute("SELECT 1"), /must end in a slash/);
});

import assert from "node:assert/strict";
import { test } from "node:test";
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { Kysely, Migrator, sql } from "kysely";
import * as cluster from "./cluster.js";

const migrations = {
  "1-books": {
    async up(db) {
      for (const statement of cluster.schema) await sql.raw(statement).execute(db);
    },
  },
};

async function open(t) {
  const { name, ...config } = await cluster.createDatabase();
  const db = new Kysely({ dialect: new LibsqlDialect(config) });
  t.after(() => db.destroy());
  const migrator = new Migrator({ db, provider: { getMigrations: async () => migrations } });
  assert.ifError((await migrator.migrateToLatest()).error);
  return { db, name };
}

test("migrations, introspection and queries", async (t) => {
  const { db } = await open(t);
  const tables = await db.introspection.getTables();
  assert.deepEqual(tables.map((table) => table.name), ["entries", "lines"]);
  const { insertId } = await db.insertInto("entries").values({ ref: "a" }).executeTakeFirst();
  const failed = db.transaction().execute(async (tx) => {
    await tx.deleteFrom("entries").execute();
    await tx.insertInto("entries").values({ ref: null }).execute();
  });
  await assert.rejects(failed, { code: /^SQLITE_CONSTRAINT/ });
  const row = await db.selectFrom("entries").selectAll().executeTakeFirst();
  assert.deepEqual({ ...row }, { id: Number(insertId), ref: "a" });
});

test("postings survive the death of their leader", async (t) => {
  const { db, name } = await open(t);
  await cluster.postAcrossFailover(t, name, {
    post: (ref) =>
      db.transaction().execute(async (tx) => {
        await tx.insertInto("entries").values({ ref }).execute();
        for (const amount of [5, -5]) {
          await tx.insertInto("lines").values({ ref, amount }).execute();
        }
      }),
    query: async (text) => (await sql.raw(text).execute(db)).rows,
  });
});

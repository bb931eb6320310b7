import assert from "node:assert/strict";
import { test } from "node:test";
import { eq, sql } from "drizzle-orm";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import * as cluster from "./cluster.js";

const entries = sqliteTable("entries", { id: integer().primaryKey(), ref: text() });
const lines = sqliteTable("lines", { id: integer().primaryKey(), ref: text(), amount: integer() });

async function open() {
  const connection = await cluster.createDatabase();
  const db = drizzle({ connection, schema: { entries, lines } });
  await migrate(db, { migrationsFolder: "drizzle" });
  return { db, name: connection.name };
}

test("the migrator applies each migration once", async () => {
  const { db } = await open();
  await migrate(db, { migrationsFolder: "drizzle" });
  assert.equal((await db.all(sql`SELECT * FROM __drizzle_migrations`)).length, 2);
});

test("queries, batches and nested transactions", async () => {
  const { db } = await open();
  const [[entry]] = await db.batch([
    db.insert(entries).values({ ref: "a" }).returning(),
    db.insert(lines).values({ ref: "a", amount: 1 }),
  ]);
  assert.deepEqual(await db.query.entries.findFirst({ where: eq(entries.id, entry.id) }), entry);
  await db.transaction(async (tx) => {
    await tx.update(lines).set({ amount: 2 });
    const nested = tx.transaction(async (inner) => {
      await inner.delete(lines);
      inner.rollback();
    });
    await assert.rejects(nested, /Rollback/);
  });
  assert.deepEqual(await db.select().from(lines), [{ id: 1, ref: "a", amount: 2 }]);
});

test("postings survive the death of their leader", async (t) => {
  const { db, name } = await open();
  await cluster.postAcrossFailover(t, name, {
    post: (ref) =>
      db.transaction(async (tx) => {
        await tx.insert(entries).values({ ref });
        for (const amount of [5, -5]) await tx.insert(lines).values({ ref, amount });
      }),
    query: (text) => db.all(sql.raw(text)),
  });
});

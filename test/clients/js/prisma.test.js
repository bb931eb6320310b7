import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { PrismaLibSql } from "@prisma/adapter-libsql";
import * as cluster from "./cluster.js";

// Generating a client does not use the schema engine, but would download it if none were named.
execFileSync("node_modules/.bin/prisma", ["generate"], {
  env: { ...process.env, PRISMA_SCHEMA_ENGINE_BINARY: "/bin/false", CHECKPOINT_DISABLE: "1" },
});
const { PrismaClient } = await import("@prisma/client");

async function open(t) {
  const { name, ...config } = await cluster.createDatabase();
  const db = new PrismaClient({ adapter: new PrismaLibSql(config) });
  t.after(() => db.$disconnect());
  for (const statement of cluster.schema) await db.$executeRawUnsafe(statement);
  return { db, name };
}

test("queries and transactions", async (t) => {
  const { db } = await open(t);
  const entry = await db.entry.create({ data: { ref: "a" } });
  await db.line.createMany({ data: [1, 2].map((amount) => ({ ref: "a", amount })) });
  const failed = db.$transaction([db.line.deleteMany(), db.entry.create({ data: entry })]);
  await assert.rejects(failed, /UNIQUE constraint/i);
  assert.deepEqual(await db.entry.findMany(), [entry]);
  assert.equal((await db.line.aggregate({ _sum: { amount: true } }))._sum.amount, 3);
});

test("postings survive the death of their leader", async (t) => {
  const { db, name } = await open(t);
  await cluster.postAcrossFailover(t, name, {
    post: (ref) =>
      db.$transaction(async (tx) => {
        await tx.entry.create({ data: { ref } });
        for (const amount of [5, -5]) await tx.line.create({ data: { ref, amount } });
      }),
    query: (text) => db.$queryRawUnsafe(text),
  });
});

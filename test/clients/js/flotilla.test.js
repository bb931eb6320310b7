// Flotilla's own client, alone and under three ORMs. test/drivers has its script of faults.
import assert from "node:assert/strict";
import { AsyncResource } from "node:async_hooks";
import { execFileSync } from "node:child_process";
import { test } from "node:test";
import { runInNewContext } from "node:vm";
import { LibsqlDialect } from "@libsql/kysely-libsql";
import { PrismaLibSql } from "@prisma/adapter-libsql";
import { drizzle } from "drizzle-orm/libsql";
import { migrate } from "drizzle-orm/libsql/migrator";
import { integer, sqliteTable, text } from "drizzle-orm/sqlite-core";
import { Kysely } from "kysely";
import { bindPrisma, createClient, FlotillaError, once, retry, withKey } from "../../../clients/js/dist/index.js";
import * as cluster from "./cluster.js";

/** @param {object} options */
async function open(options = {}) {
  const { name, ...config } = await cluster.createDatabase();
  const db = createClient({ ...config, ...options });
  const other = createClient(config);
  await other.execute("CREATE TABLE t (v NOT NULL)");
  const stored = async () => (await other.execute("SELECT group_concat(v) FROM t")).rows[0][0];
  return { db, name, config, stored };
}

execFileSync("node_modules/.bin/prisma", ["generate"], {
  env: { ...process.env, PRISMA_SCHEMA_ENGINE_BINARY: "/bin/false", CHECKPOINT_DISABLE: "1" },
});

/** @param {import("node:test").TestContext} t @param {{url: string}} config */
async function openPrisma(t, config) {
  const { PrismaClient } = await import("@prisma/client");
  const adapter = Object.assign(new PrismaLibSql(config), { createClient });
  const prisma = new PrismaClient({ adapter, transactionOptions: { maxWait: 60_000, timeout: 60_000 } });
  t.after(() => prisma.$disconnect());
  return prisma;
}

/** Has the next calls end as told: "lost" after they have run, a response that the cluster never saw, or null for no harm. */
function mishaps() {
  /** @type {("lost" | Response | null)[]} */
  const fates = [];
  /** @param {Request} request */
  const send = async (request) => {
    const inBackground = request.method === "GET" || (await request.clone().text()).includes('"execute","stmt":{"sql":"ROLLBACK"');
    const fate = inBackground ? null : fates.shift();
    const response = fate instanceof Response ? fate : await fetch(request);
    if (fate === "lost") throw new TypeError("the answer was lost");
    return response;
  };
  return { fates, options: { fetch: send, onlyGivenNodes: true } };
}

/** @type {(status: number, code: string) => Response} */
const refusal = (status, code) => Response.json({ code, message: "no", error: "no" }, { status });
const insert = "INSERT INTO t VALUES (1)";

test("values come back as they went in", async () => {
  const { db, stored } = await open();
  const bytes = new Uint8Array([9, 0, 255, 9]).subarray(1, 3);
  for (const value of [null, 0.1, -0, 1e308, 2 ** 53, -(2n ** 63n), 2n ** 53n + 1n, "", '\uFEFF"\\\n\0é😀', new ArrayBuffer(0)]) {
    assert.deepEqual((await db.execute("SELECT ?", [value])).rows[0][0], value);
  }
  const { rows } = await db.execute('SELECT :a AS a, 2 AS a, 3 AS "__proto__", 4 AS length, 5 AS "0"', { a: bytes });
  assert.deepEqual(Array.from(rows[0]), [bytes.slice().buffer, 2, 3, 4, 5]);
  assert.deepEqual(Object.keys(rows[0]), ["a", "__proto__", "length"]);
  const ofAnotherRealm = runInNewContext("[new Uint8Array(1), new ArrayBuffer(1), new Date(5)]"); // as under Jest
  assert.deepEqual(Array.from((await db.execute("SELECT ?, ?, ?", ofAnotherRealm)).rows[0]), [new ArrayBuffer(1), new ArrayBuffer(1), 5]);
  for (const bad of [NaN, "\uD83D", 2n ** 63n, undefined, new Date(NaN), {}, [1], new Float32Array(1)]) await assert.rejects(db.execute("INSERT INTO t VALUES (?)", [bad]));
  assert.equal(await stored(), null);
});

test("scripts are split where SQLite splits them, and say what they have committed", async () => {
  const { db, stored } = await open();
  await db.executeMultiple(`\uFEFFCREATE TABLE log (v);\r\n CREATE TRIGGER logs AFTER INSERT ON t BEGIN
    INSERT INTO log VALUES (CASE 1 WHEN 1 THEN ';' END); END; /* ; */ INSERT INTO t VALUES ('a;''b'); -- COMMIT;`);
  await assert.rejects(db.executeMultiple(`${insert}; INSERT INTO t VALUES (NULL); ${insert}`), { outcome: "partly_applied" });
  await assert.rejects(db.executeMultiple(`BEGIN; ${insert}; INSERT INTO t VALUES (NULL); COMMIT`), { outcome: "not_applied", rawCode: 1299 });
  await assert.rejects(db.execute("INSERT OR FAIL INTO t VALUES (2), (NULL)"), { outcome: "partly_applied" });
  for (const sql of ["BEGIN", `${insert}; BEGIN; ${insert}`, "SAVEPOINT a", "COMMIT"]) {
    await assert.rejects(db.executeMultiple(sql), { code: "SQLITE_MISUSE", outcome: "not_applied" });
  }
  await assert.rejects(db.batch([insert, "COMMIT", insert]), { statementIndex: 1, outcome: "not_applied" });
  await assert.rejects(db.batch([insert, "INSERT INTO t VALUES (NULL)"]), { statementIndex: 1, outcome: "not_applied" });
  assert.equal(await stored(), "a;'b,1,2");
});

test("a PRAGMA lasts, and a counter that would be wrong is refused", async () => {
  const { db, stored } = await open();
  await db.executeMultiple("CREATE TABLE p (id INTEGER PRIMARY KEY); CREATE TABLE c (p REFERENCES p ON DELETE CASCADE)");
  const orphan = "INSERT INTO c VALUES (7)";
  await db.migrate([orphan]);
  await assert.rejects(db.execute(orphan), { rawCode: 787 });
  await db.execute("PRAGMA main.foreign_keys = off");
  await db.execute(orphan);
  await db.transact((tx) => tx.execute(orphan));
  assert.equal(await once("k", () => db.transact((tx) => tx.execute(orphan))), true);
  await db.executeMultiple("BEGIN; PRAGMA foreign_keys = ON; COMMIT"); // which SQLite ignores
  await db.batch([orphan]);
  await db.execute("PRAGMA foreign_keys = ON");
  await assert.rejects(db.execute(orphan), { rawCode: 787 });

  const copy = "INSERT INTO t VALUES (last_insert_rowid())";
  await assert.rejects(db.execute(copy), { code: "SQLITE_MISUSE" });
  await assert.rejects(db.transact((tx) => tx.execute("SELECT changes()")), { code: "SQLITE_MISUSE" });
  await db.batch(["INSERT INTO p VALUES (5)", copy]);
  await db.transact(async (tx) => [await tx.execute("INSERT INTO p VALUES (6)"), await tx.execute(copy)]);
  assert.equal(await stored(), "5,6");
});

test("a refusal of a repeat leaves the doubt, which the key then ends", async () => {
  const { fates, options } = mishaps();
  const { db, stored } = await open(options);
  fates.push(refusal(401, "UNAUTHORIZED"));
  await assert.rejects(db.execute(insert), { code: "UNAUTHORIZED", outcome: "not_applied", retryable: false });
  fates.push("lost", refusal(503, "NOT_APPLIED"), refusal(401, "UNAUTHORIZED"));
  const write = () => db.execute("WITH n(i) AS (SELECT 1) INSERT INTO t SELECT i FROM n");
  const error = await write().catch((error) => error);
  assert.ok(error instanceof FlotillaError && error.outcome === "unknown" && !error.retryable, error);
  assert.equal((await withKey(error.key, write)).rowsAffected, 1);
  await assert.rejects(withKey(error.key, () => db.execute("DELETE FROM t")), { outcome: "key_used" });

  let runs = 0;
  fates.push(null, "lost", refusal(401, "UNAUTHORIZED"));
  await assert.rejects(db.transact((tx) => tx.execute(`INSERT INTO t VALUES (${++runs + 1})`)), { outcome: "unknown" });
  assert.equal(await stored(), "1,2");
});

test("nothing commits after a step without an answer, even if its error is caught", async () => {
  const { fates, options } = mishaps();
  const { db, stored } = await open(options);
  const tx = await db.transaction();
  await tx.execute(insert);
  fates.push(new Response("Bad Gateway", { status: 502 }));
  await assert.rejects(tx.execute(insert), { retryable: true });
  await assert.rejects(tx.commit(), { retryable: true, outcome: "not_applied" });

  let runs = 0;
  fates.push(null, null, "lost");
  const afterAWrite = retry(async () => {
    await db.execute(`INSERT INTO t VALUES (${++runs})`);
    const tx = await db.transaction();
    await tx.execute("SELECT 1");
    await tx.execute(insert);
    await tx.commit();
  });
  await assert.rejects(afterAWrite, { retryable: false, outcome: "partly_applied" });
  assert.equal(await stored(), "1");
});

test("a key names one piece of work", async () => {
  const { db, stored } = await open();
  const post = () => db.transact((tx) => tx.execute(insert));
  await assert.rejects(once("k", () => db.transact(async (tx) => [await tx.execute(insert), assert.fail("its own")])), /its own/);
  assert.deepEqual([await once("k", post), await once("k", post)], [true, false]);
  await assert.rejects(once("twice", async () => [await post(), await post()]), { code: "SQLITE_MISUSE" });
  const swallows = () => db.transact((tx) => tx.execute("INSERT INTO t VALUES (NULL)")).catch(() => undefined);
  await assert.rejects(once("swallowed", swallows), /before it had committed/);
  await assert.rejects(withKey("same", async () => [await db.execute(insert), await db.execute(insert)]), { code: "SQLITE_MISUSE" });
  await db.transact((tx) => tx.executeMultiple("INSERT INTO t VALUES (2); COMMIT"));
  assert.equal(await stored(), "1,1,1,2");
});

test("only one call of once reports that its batch has committed", async () => {
  const { db, stored } = await open();
  const post = (/** @type {bigint} */ n) => once("k", () => db.batch([["INSERT INTO t VALUES (?)", [n]]]));
  await assert.rejects(once("k", () => db.batch([insert, "INSERT INTO missing VALUES (1)"])), { statementIndex: 1 });
  assert.deepEqual([await post(1n), await post(1n), await post(2n)], [true, false, false]);
  await assert.rejects(once("alone", () => db.execute(insert)), /withKey/);
  assert.equal(await stored(), "1");
});

test("writers that wait for a transaction do not keep it from its end", async () => {
  const { db, stored } = await open({ concurrency: 2 });
  const tx = await db.transaction();
  await tx.execute(insert);
  const others = Array.from({ length: 5 }, () => db.execute("INSERT INTO t VALUES (3)"));
  await Promise.all([tx.execute("INSERT INTO t VALUES (2)"), tx.commit(), ...others]);
  assert.equal(await stored(), "1,2,3,3,3,3,3");
});

test("what no retry can mend fails with its cause", async () => {
  const { config } = await open();
  const { origin } = new URL(config.url);
  for (const [options, cause] of [
    [{ authToken: "x" }, /UNAUTHORIZED/],
    [{ url: `${origin}/db/other/` }, /FORBIDDEN/],
    [{ url: `${origin}/wrong/db/a/` }, /NOT_FOUND/],
    [{ url: config.url.replace("http", "https") }, /NO_ANSWER.*(SSL|TLS)/s],
  ]) {
    const db = createClient({ ...config, ...options });
    await assert.rejects(db.transact((tx) => tx.execute(insert)), { message: cause, outcome: "not_applied", retryable: false });
  }
  for (const nodes of [["https://b"], ["b:8080"], [config.url]]) assert.throws(() => createClient({ ...config, nodes }), FlotillaError);
});

test("a result that is too large for one response is streamed", async () => {
  const { db, stored } = await open();
  const sql = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300) SELECT i, zeroblob(100000) AS b, 'é' AS e FROM n";
  let n = 0;
  for await (const row of db.iterate(sql)) assert.deepEqual([row.i, row.b.byteLength, row.e], [++n, 100000, "é"]);
  assert.equal(n, 300);
  await assert.rejects(db.iterate("SELECT * FROM missing").next(), { code: "SQLITE_ERROR" });
  assert.equal((await db.execute(sql)).rows.length, 300);
  await db.transact(async (tx) => tx.execute({ sql: "INSERT INTO t VALUES (?)", args: [BigInt((await tx.execute(sql)).rows.length)] }));
  assert.equal(await stored(), "300");
});

test("a column named length reads as its value, and an array's reader still gets all columns", async () => {
  const { db } = await open();
  await db.executeMultiple("CREATE TABLE boards (id, length, width); INSERT INTO boards VALUES (1, 1, 30), (2, 250, 40)");
  const want = [{ id: 1, length: 1, width: 30 }, { id: 2, length: 250, width: 40 }];
  const kysely = new Kysely({ dialect: new LibsqlDialect({ client: db }) });
  const rows = await kysely.selectFrom("boards").selectAll().execute();
  assert.deepEqual([rows[1].length, JSON.parse(JSON.stringify(rows)), rows.map((row) => ({ ...row }))], [250, want, want]);
  assert.deepEqual(await drizzle(db).select().from(sqliteTable("boards", { id: integer(), length: integer(), width: integer() })), want);
  // Often enough for the compiler to inline what it can.
  for (let i = 0; i < 100_000; i++) assert.equal(Array.prototype.slice.call(rows[0]).length, 3);
});

test("a call's time includes its wait in the client", async () => {
  let sent = 0;
  const silent = (/** @type {Request} */ request) => (sent++, new Promise((_, reject) => request.signal.addEventListener("abort", reject)));
  const { db, config } = await open({ fetch: silent, onlyGivenNodes: true, timeout: 300, concurrency: 2 });
  const errors = await Promise.all(Array.from({ length: 20 }, () => db.execute(insert).catch((error) => error)));
  assert.ok(sent < 20 && errors.filter((error) => error.outcome === "not_applied").length === 20 - sent, `${sent} were sent`);
  await assert.rejects(createClient({ ...config, timeout: 100, authToken: () => new Promise(() => {}) }).execute(insert), /gave up/);
});

test("other callers get only the PRAGMAs that stand at a commit", async () => {
  const { db } = await open();
  const [on, off] = ["ON", "OFF"].map((value) => `PRAGMA ignore_check_constraints = ${value}`);
  const isOn = async () => (await db.execute("PRAGMA ignore_check_constraints")).rows[0][0];
  await db.transact(async (tx) => [await tx.execute(on), assert.equal(await isOn(), 0), await tx.execute(off)]);
  await assert.rejects(db.batch([on, "INSERT INTO t VALUES (NULL)", off]));
  assert.equal(await isOn(), 0);
});

test("withKey fails if its work has made no call in its context", async () => {
  const { db } = await open();
  await assert.rejects(withKey("k", AsyncResource.bind(() => db.execute(insert))), { outcome: "unknown", message: /made no call/ });
  await withKey("outer", () => withKey("k", () => db.execute("SELECT 1")));
  await (await withKey("unchanged", () => db.transaction())).commit();
  await assert.rejects(withKey("unchanged", () => db.transaction()), { outcome: "key_committed" });
});

test("an answer to another request is none", async () => {
  const { fates, options } = mishaps();
  const { db, stored } = await open(options);
  fates.push(Response.json({ results: [{ error: { code: "SQLITE_CONSTRAINT", message: "no" } }, {}] }, { headers: { "flotilla-echo": "another" } }));
  await db.execute(insert);
  assert.equal(await stored(), "1");
});

test("a run is not repeated while a transaction of it may commit", async () => {
  const { fates, options } = mishaps();
  const [a, b] = [await open(options), await open()];
  let goOn;
  const afterLoss = new Promise((resolve) => (goOn = resolve));
  const posts = [];
  fates.push(null, "lost");
  await retry(async () => {
    const tx = await b.db.transaction();
    await tx.execute(insert);
    const isFirst = posts.length === 0;
    posts.push((isFirst ? afterLoss : Promise.resolve()).then(() => tx.commit()).catch((error) => error));
    if (!isFirst) return posts[1];
    const lost = await a.db.transaction();
    await lost.execute("SELECT 1");
    await lost.execute(insert).finally(goOn);
  });
  assert.match((await posts[0]).message, /given up/);
  assert.equal(await b.stored(), "1");
});

test("Prisma's queue gives no caller another's key", async (t) => {
  const { db, config } = await open();
  await migrate(drizzle(db), { migrationsFolder: "drizzle" });
  const [unbound, bound] = [await openPrisma(t, config), bindPrisma(await openPrisma(t, config))];
  const stored = async () => (await db.execute("SELECT ref FROM entries ORDER BY ref")).rows.map((row) => row.ref).join();
  const pay = (prisma, ref) => prisma.$transaction([prisma.entry.create({ data: { ref } }), prisma.entry.count()]);
  const look = (prisma) => prisma.entry.findUnique({ where: { id: 1 } });
  // The look-ups are answered together, so all that follows them shares a turn of the event loop.
  const jobs = (prisma) => [
    once("rent", async () => [await look(prisma), await pay(prisma, "rent")]),
    once("wage", async () => [await look(prisma), await pay(prisma, "wage")]),
    once("tax", () => prisma.$transaction([prisma.entry.create({ data: { ref: "tax" } }), prisma.line.count()])),
  ];
  await unbound.entry.count();
  for (const job of await Promise.allSettled(jobs(unbound))) assert.match(job.reason.message, /bindPrisma/);
  const interactive = (ref) => once(ref, () => unbound.$transaction((tx) => tx.entry.create({ data: { ref } })));
  assert.deepEqual(await Promise.all([interactive("a"), interactive("b")]), [true, true]);
  await pay(unbound, "c");
  assert.equal(await stored(), "a,b,c");

  const fee = async () => [await look(bound), await pay(bound, "fee")].length;
  assert.deepEqual(await Promise.all([...jobs(bound), fee()]), [true, true, true, 2]);
  assert.deepEqual(await Promise.all(jobs(bound)), [false, false, false]);
  assert.equal(await stored(), "a,b,c,fee,rent,tax,wage");
  await assert.rejects(once("twice", async () => [await pay(bound, "x"), await pay(bound, "y")]), { outcome: "partly_applied" });
});

test("Drizzle, Kysely and Prisma post through a failover, and see no error", async (t) => {
  const { db, name, config } = await open();
  const entries = sqliteTable("entries", { id: integer().primaryKey(), ref: text() });
  const lines = sqliteTable("lines", { id: integer().primaryKey(), ref: text(), amount: integer() });
  const drizzled = drizzle(db);
  await migrate(drizzled, { migrationsFolder: "drizzle" });
  const kysely = new Kysely({ dialect: new LibsqlDialect({ client: db }) });
  const prisma = bindPrisma(await openPrisma(t, config));
  /** @param {string} ref */
  const both = (ref) => [1, -1].map((amount) => ({ ref, amount }));
  /** @type {((ref: string) => Promise<unknown>)[]} */
  const ways = [
    (ref) => drizzled.transaction(async (tx) => [await tx.insert(entries).values({ ref }), await tx.transaction((inner) => inner.insert(lines).values(both(ref)))]),
    (ref) => kysely.transaction().execute(async (tx) => [await tx.insertInto("entries").values({ ref }).execute(), await tx.insertInto("lines").values(both(ref)).execute()]),
    (ref) => prisma.$transaction([prisma.entry.create({ data: { ref } }), prisma.line.createMany({ data: both(ref) })]),
  ];
  for (const [i, way] of ways.entries()) assert.deepEqual([await once(`k${i}`, () => way(`k${i}`)), await once(`k${i}`, () => way("again"))], [true, false]);
  await assert.rejects(prisma.entry.create({ data: { id: 1, ref: "a" } }), { code: "P2002" });

  const errors = [];
  let turn = 0;
  await cluster.postAcrossFailover(t, name, {
    workers: 6,
    post(ref) {
      const way = ways[turn++ % ways.length];
      return retry(() => way(ref)).catch((error) => errors.push(error));
    },
    query: async (sql) => (await db.execute(sql)).rows,
  });
  assert.deepEqual(errors, []);
});

test("the change feed is followed from a cursor", async () => {
  const { db, name } = await open();
  const admin = createClient({ ...(await cluster.turnFeedOn(name)) });
  await db.execute("INSERT INTO t VALUES (9223372036854775807), (x'01'), (-9e999), ('a')");
  const feed = admin.changes();
  const { value: on } = await feed.next();
  assert.equal(on.event, "on");
  const values = (await feed.next()).value.changes.map((change) => change.new.v);
  assert.deepEqual(values, [2n ** 63n - 1n, new Uint8Array([1]).buffer, -Infinity, "a"]);
  const next = feed.next();
  await db.execute("DELETE FROM t WHERE v = 'a'");
  assert.deepEqual((await next).value.changes, [{ table: "t", op: "delete", key: { rowid: 4 }, old: { v: "a" }, new: null }]);
  assert.equal((await admin.changes(on.cursor).next()).value.changes.length, 4);
  const waits = [];
  const spy = (/** @type {Request} */ request) => (waits.push(new URL(request.url).searchParams.get("wait")), fetch(request));
  await createClient({ ...(await cluster.turnFeedOn(name)), fetch: spy, timeout: 9000 }).changes().next().catch(() => "only the request matters");
  assert.equal(waits[0], "3000ms");
  await assert.rejects(admin.changes("nonsense").next(), { code: "BAD_REQUEST" });
});

test("only a few BEGINs wait at a node, and all get their turn", async () => {
  let [begins, most] = [0, 0];
  /** @param {Request} request */
  const send = async (request) => {
    const isBegin = (await request.clone().text()).includes("BEGIN IMMEDIATE");
    most = Math.max(most, (begins += Number(isBegin)));
    return fetch(request).finally(() => (begins -= Number(isBegin)));
  };
  const { db } = await open({ fetch: send });
  const post = () => retry(async () => {
    const tx = await db.transaction("write");
    await tx.execute(insert);
    await tx.commit();
  });
  await Promise.all(Array.from({ length: 40 }, post));
  assert.equal((await db.execute("SELECT count(*) FROM t")).rows[0][0], 40);
  assert.ok(most > 0 && most <= 4, `${most} at once`);
});

// The native client stays in a transaction whose COMMIT and ROLLBACK were lost. Wherever its connections
// show that, its later statements must fail, and wherever they do not, sound transactions must not.
import assert from "node:assert/strict";
import { test } from "node:test";
import { createClient } from "@libsql/client";
import Database from "libsql";
import * as cluster from "./cluster.js";
import { loseEnds, startRoutes } from "./routes.mjs";

/** @typedef {import("./routes.mjs").Route} Route */
/** @typedef {InstanceType<typeof Database>} Native */

const routes = await startRoutes();

/** @param {string} value */
const insert = (value) => `INSERT INTO t VALUES ('${value}')`;
/** @param {number} count */
const numbers = (count) => `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ${count}) SELECT i FROM n`;

async function setUp() {
  const { name, url, authToken } = await cluster.createDatabase();
  const other = createClient({ url, authToken });
  await other.execute("CREATE TABLE t (a)");
  const rows = async () => (await other.execute("SELECT a FROM t")).rows.map((row) => row.a);
  const open = (/** @type {string} */ origin) => new Database(`${origin}/db/${name}/?transactions=yes`, { authToken });
  return { name, open, rows };
}

/** Calls whose answers the client reads to the end. @type {Record<string, (db: Native) => unknown>} */
const whole = {
  BEGIN: () => {},
  exec: (db) => db.exec(insert("earlier")),
  run: (db) => db.prepare(insert("earlier")).run(),
  "no row": (db) => assert.equal(db.prepare("SELECT 1 WHERE 0").get(), undefined),
  "one row": (db) => assert.deepEqual(db.prepare("SELECT 1 AS i").all(), [{ i: 1 }]),
  "one large row": (db) => assert.equal(db.prepare("SELECT hex(zeroblob(50000)) AS a").get().a.length, 100000),
};
/** @type {Record<string, (db: Native) => unknown>} */
const few = {
  "a few rows": (db) => assert.equal(db.prepare(numbers(5)).all().length, 5),
  "a few rows after many": (db) => [2000, 5].forEach((n) => assert.equal(db.prepare(numbers(n)).all().length, n)),
  "a returned row": (db) => db.prepare(`${insert("earlier")} RETURNING a`).all(),
};
/** @type {Record<string, (db: Native) => unknown>} */
const many = { "many rows": (db) => assert.equal(db.prepare(numbers(3000)).all().length, 3000) };
/** @type {Record<string, (db: Native) => unknown>} */
const partial = {
  get: (db) => db.prepare(numbers(4000)).get(),
  "get of a few": (db) => db.prepare(numbers(4)).get(),
  iterate: (db) => {
    for (const { i } of db.prepare(numbers(4001)).iterate()) if (i % 2000 === 1) db.exec("DELETE FROM t WHERE 0");
  },
  "slow iterate": (db) => {
    for (const { i } of db.prepare(numbers(1000)).iterate()) {
      if (i !== 1) continue;
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, 400);
      db.exec("DELETE FROM t WHERE 0");
    }
  },
};

/** Loses the end of a transaction, and checks that nothing joins it. @param {Native} db @param {string} name */
function loseEnd(db, name) {
  loseEnds(true);
  for (const end of ["COMMIT", "ROLLBACK"]) assert.throws(() => db.exec(end));
  loseEnds(false);
  assert.throws(() => db.exec(insert("later")), /NOT_APPLIED/, name);
  assert.throws(() => db.prepare("SELECT a FROM t").all(), /NOT_APPLIED/, name);
  db.exec("ROLLBACK");
}

/** @type {[Route, Record<string, (db: Native) => unknown>][]} */
const cases = [
  ["direct", { ...whole, ...few, ...many }],
  ["balancer", { ...whole, ...few, ...many }],
  ["half-open, silent", { ...whole, ...few }],
  ["half-open, reset", { ...whole, ...few, ...many }],
  ["half-open, closed", whole],
  ["half-open balancer", { ...whole, ...few, ...many }],
];
for (const [route, lastCalls] of cases) {
  test(`${route}: nothing joins a transaction whose end was lost`, async () => {
    const { open, rows } = await setUp();
    for (const [name, last] of Object.entries(lastCalls)) {
      const db = open(routes[route]);
      db.exec("BEGIN");
      last(db);
      loseEnd(db, name);
      db.exec(insert(name));
    }
    assert.deepEqual(await rows(), Object.keys(lastCalls));
  });
}

for (const route of /** @type {Route[]} */ (["direct", "balancer"])) {
  test(`${route}: no sound transaction is refused`, async () => {
    const { open, rows } = await setUp();
    const db = open(routes[route]);
    for (let i = 0; i < 20; i++) {
      db.transaction(() => Object.values({ ...whole, ...few }).forEach((call) => call(db)))();
    }
    assert.equal((await rows()).length, 3 * 20);
  });
}

for (const route of /** @type {Route[]} */ (["half-open, reset", "half-open balancer"])) {
  test(`${route}: nothing joins a transaction over a spare connection`, async () => {
    const db = (await setUp()).open(routes[route]);
    const cursors = Array.from({ length: 5 }, () => db.prepare(numbers(20000)).iterate());
    for (const cursor of cursors) assert.equal([...cursor].length, 20000);
    db.exec(`BEGIN; ${insert("earlier")}`);
    loseEnd(db, route);
  });
}

test("a transaction that leaves rows unread commits, at worst when it is tried again", async (t) => {
  const { open, rows } = await setUp();
  const origins = [`http://${String(process.env.NODES).split(",")[0]}`, routes.balancer];
  for (const db of origins.map(open)) {
    for (const [name, read] of Object.entries(partial)) {
      for (let attempt = 1; ; attempt++) {
        try {
          db.transaction(() => {
            read(db);
            db.exec(insert(name));
          })();
          break;
        } catch (error) {
          t.diagnostic(`${name} was refused`);
          if (attempt === 5 || !cluster.mentions(error, "NOT_APPLIED")) throw error;
        }
      }
    }
  }
  assert.deepEqual(await rows(), origins.flatMap(() => Object.keys(partial)));
});

test("nothing joins a transaction that began at a stopping node", async (t) => {
  t.after(cluster.restartKilled);
  const { name, open } = await setUp();
  const [first] = String(process.env.NODES).split(",");
  for (let attempt = 1; ; attempt++) {
    const leadsAtFirst = (await cluster.leaderAddress(name)) === first;
    const db = open((await startRoutes())[leadsAtFirst ? "second, then the others" : "first, then the others"]);
    await cluster.beginStop(leadsAtFirst ? 1 : 0);
    try {
      db.exec(`BEGIN; ${insert("earlier")}`);
    } catch (error) {
      if (attempt === 5) throw error;
      await cluster.restartKilled(); // the node had stopped already
      continue;
    }
    return loseEnd(db, name);
  }
});

test("nothing joins a transaction whose connection's node has died", async (t) => {
  t.after(cluster.restartKilled);
  // The balancer gives each connection to the next node, so one of these has its own at the victim.
  const nodes = String(process.env.NODES).split(",");
  const victim = await setUp();
  const stuck = [];
  for (const _ of nodes) {
    const { open, rows } = await setUp();
    const db = open(routes["half-open balancer"]);
    db.exec(`BEGIN; ${insert("earlier")}`);
    stuck.push({ db, rows });
  }
  loseEnds(true);
  for (const { db } of stuck) assert.throws(() => db.exec("COMMIT"));
  loseEnds(false);
  await cluster.killLeader(victim.name);
  for (const { db } of stuck) {
    for (const _ of ["the victim, perhaps", "another node"]) assert.throws(() => db.exec(insert("later")));
  }
});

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
  const open = (/** @type {string} */ origin) => new Database(`${origin}/db/${name}/`, { authToken });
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

/** @type {[Route, Record<string, (db: Native) => unknown>][]} */
const cases = [
  ["direct", { ...whole, ...few }],
  ["balancer", whole],
  ["half-open, silent", { ...whole, ...few }],
  ["half-open, reset", { ...whole, ...few }],
  ["half-open, closed", whole],
  ["half-open balancer", { ...whole, ...few }],
];
for (const [route, lastCalls] of cases) {
  test(`${route}: nothing joins a transaction whose end was lost`, async () => {
    const { open, rows } = await setUp();
    for (const [name, last] of Object.entries(lastCalls)) {
      const db = open(routes[route]);
      db.exec("BEGIN");
      last(db);
      loseEnds(true);
      for (const end of ["COMMIT", "ROLLBACK"]) assert.throws(() => db.exec(end));
      loseEnds(false);
      assert.throws(() => db.exec(insert("later")), /NOT_APPLIED/, name);
      assert.throws(() => db.prepare("SELECT a FROM t").all(), /NOT_APPLIED/, name);
      db.exec("ROLLBACK");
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

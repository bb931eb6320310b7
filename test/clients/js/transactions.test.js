// No statement runs outside the transaction that its client believes it to be in, and no result that a
// client cannot read hides a committed write.
import assert from "node:assert/strict";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@libsql/client";
import * as hrana from "@libsql/hrana-client";
import { connect } from "@tursodatabase/serverless";
import { createClient as createCompatible } from "@tursodatabase/serverless/compat";
import Database from "libsql";
import * as cluster from "./cluster.js";
import { loseEnds, startRoutes } from "./routes.mjs";

/** @typedef {import("./routes.mjs").Route} Route */
/** @typedef {import("@tursodatabase/serverless").Connection} Connection */

const routes = await startRoutes();
/** @type {Route[]} */
const open = ["direct", "balancer", "proxy", "mute proxy", "closing proxy"];

/** @param {string} value */
const insert = (value) => `INSERT INTO t VALUES ('${value}')`;

/** Makes a database, and a client of it that meets no fault. @param {Route} route */
async function setUp(route = "direct") {
  const { name, url: plain, authToken } = await cluster.createDatabase();
  const other = createClient({ url: plain, authToken });
  await other.executeMultiple(`CREATE TABLE t (a); CREATE TABLE parent (id INTEGER PRIMARY KEY);
    CREATE TABLE child (id REFERENCES parent DEFERRABLE INITIALLY DEFERRED)`);
  const rows = async () => (await other.execute("SELECT a FROM t")).rows.map((row) => row.a);
  return { name, url: `${routes[route]}/db/${name}/`, authToken, other, rows };
}

/** @type {Record<string, (db: Connection) => Promise<unknown>>} */
const faults = {
  "a lost call": (db) => db.run(insert("dropped")),
  "a lost script": (db) => db.exec(insert("dropped")),
  "status 400": (db) => db.run("INSERT INTO t VALUES (? || ?)", [, 1]),
  "status 413": (db) => db.run("INSERT INTO t VALUES (?)", [new Uint8Array(25 << 20)]),
  "SQLite's own rollback": (db) => db.run("INSERT OR ROLLBACK INTO parent VALUES (1), (1)"),
};

for (const route of /** @type {Route[]} */ (["direct", "balancer", "mute proxy"])) {
  test(`serverless, ${route}: nothing runs outside a transaction after a fault`, async () => {
    const { url, authToken, other, rows } = await setUp(route);
    const db = connect({ url, authToken });
    for (const [name, fault] of Object.entries(faults)) {
      if (name === "status 413" && route !== "direct") continue;
      for (const api of ["transaction", "transactionAsync"]) {
        const work = db[api](async (/** @type {Connection | undefined} */ handle) => {
          const tx = handle ?? db;
          await tx.run(insert("earlier"));
          await assert.rejects(fault(tx));
          await tx.batch([insert("batch")], "write").catch(() => {});
          await tx.exec(`SAVEPOINT s; ${insert("savepoint")}; RELEASE s`).catch(() => {});
          await tx.run(insert("later")).catch(() => {});
        });
        await assert.rejects(work(), /NOT_APPLIED|SQLITE_ABORT/, `${name}, ${api}`);
        await db.run(insert("after"));
        assert.deepEqual(await rows(), ["after"], `${name}, ${api}`);
        await other.execute("DELETE FROM t");
      }
    }
    for (let i = 0; i < 20; i++) await db.transaction(() => db.run(insert("sound")))();
    assert.equal((await rows()).length, 20);
  });
}

test("serverless: a savepoint, a script and the compatible API begin transactions too", async () => {
  const { url, authToken, rows } = await setUp();
  for (const begin of ["SAVEPOINT s", `SELECT 1; BEGIN | ${insert("first")}`, "BEGIN TRANSACTION READONLY"]) {
    const db = connect({ url, authToken });
    for (const script of begin.split("|")) await db.exec(script);
    await assert.rejects(db.run(insert("dropped")));
    await assert.rejects(db.run(insert("later")), /NOT_APPLIED|SQLITE_READONLY/);
    await db.exec("ROLLBACK");
  }
  await assert.rejects(createCompatible({ url, authToken }).executeMultiple(`BEGIN; ${insert("first")}`), /SQLITE_MISUSE/);
  const tx = await createCompatible({ url, authToken }).transaction("write");
  await assert.rejects(tx.execute(insert("dropped")));
  await assert.rejects(tx.execute(insert("later")), /NOT_APPLIED/);
  await assert.rejects(tx.commit(), /NOT_APPLIED/);
  assert.deepEqual(await rows(), []);
});

test("serverless: BEGIN frees a connection whose COMMIT and ROLLBACK were lost", async () => {
  const { url, authToken, rows } = await setUp("balancer");
  const db = connect({ url, authToken });
  loseEnds(true);
  await assert.rejects(db.transaction(() => db.run(insert("earlier")))());
  loseEnds(false);
  await assert.rejects(db.run(insert("later")), /send ROLLBACK/i);
  await db.transaction(() => db.run(insert("next")))();
  await db.run(insert("after"));
  assert.deepEqual(await rows(), ["next", "after"]);
});

test("serverless: only transactions are refused where the node cannot tell its URL", async () => {
  const { name, url, authToken, rows } = await setUp("hiding proxy");
  for (const route of /** @type {Route[]} */ (["proxy", "closing proxy"])) {
    await assert.rejects(connect({ url: `${routes[route]}/db/${name}/`, authToken }).exec("BEGIN"), /--public-url/);
  }
  const db = connect({ url, authToken });
  await assert.rejects(db.transaction(() => db.run(insert("never")))(), /--public-url/);
  await assert.rejects(db.run("SAVEPOINT s"), /--public-url/);
  await assert.rejects(db.exec(`${insert("never")}; BEGIN`), /--public-url/);
  await assert.rejects(db.batch(["BEGIN", insert("never")]), /--public-url/);
  await assert.rejects(db.run(insert("sent without waiting")), /NOT_APPLIED/);
  await db.batch([insert("batch")], "write");
  await db.exec(`BEGIN; ${insert("script")}; COMMIT`);
  await db.run(insert("alone"));
  assert.deepEqual(await rows(), ["batch", "script", "alone"]);
});

// These come before any large result, after which a close that follows a cursor proves nothing.
for (const route of /** @type {Route[]} */ (["direct", "balancer"])) {
  test(`native, ${route}: no write joins a transaction whose COMMIT and ROLLBACK were lost`, async () => {
    const { url, authToken, rows } = await setUp(route);
    const db = new Database(`${url}?transactions=yes`, { authToken });
    const lastCalls = [() => db.exec(insert("earlier")), () => db.prepare(insert("earlier")).run(), () => {}];
    if (route === "direct") lastCalls.push(() => db.prepare("SELECT 1").get());
    for (const last of lastCalls) {
      loseEnds(true);
      assert.throws(db.transaction(last));
      loseEnds(false);
      if (route === "balancer") await sleep(1000); // the node that saw the connection close tells the leader
      assert.throws(() => db.exec(insert("later")), /NOT_APPLIED/);
      db.exec("ROLLBACK");
    }
    db.exec(insert("after"));
    assert.deepEqual(await rows(), ["after"]);
  });
}

const many = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT ?) SELECT i FROM n";

/** Inserts i in a transaction that leaves rows unread. @param {InstanceType<typeof Database>} db @param {number} i */
function insertAndSkim(db, i) {
  db.transaction(() => {
    db.prepare("INSERT INTO t VALUES (?)").run([i]);
    db.prepare(many).get([i % 10 ? 1 + i : 20 * i + 1]);
    db.exec("SAVEPOINT s; DELETE FROM t; ROLLBACK TO s");
  })();
}

// After a get() of a few rows the client's pool may close the connection. A node can tell that from a lost call only
// once it has seen this host leave rows unread. Here it has not, but for the first node on the second route.
for (const route of /** @type {Route[]} */ (["direct", "balancer"])) {
  test(`native, ${route}: a new host's sound transaction commits, or is refused whole`, async () => {
    const { url, authToken, rows } = await setUp(route);
    const db = new Database(`${url}?transactions=yes`, { authToken });
    const committed = [];
    for (let i = 0; i < 100; i++) {
      try {
        insertAndSkim(db, i);
        committed.push(i);
      } catch (error) {
        assert.match(String(error), /NOT_APPLIED/);
      }
    }
    assert.deepEqual(await rows(), committed);
    assert.ok(committed.length >= 90, `only ${committed.length} have committed`);
  });
}

for (const route of /** @type {Route[]} */ ([...open, "hiding proxy"])) {
  test(`native, ${route}: no sound transaction is refused`, async () => {
    const { name, url, authToken, rows } = await setUp(route);
    for (const node of String(process.env.NODES).split(",")) {
      new Database(`http://${node}/db/${name}/`, { authToken }).prepare(many).get([20000]); // so each knows this host
    }
    const db = new Database(`${url}?transactions=yes`, { authToken });
    for (let i = 0; i < 100; i++) insertAndSkim(db, i);
    assert.equal((await rows()).length, 100);
  });
}

test("native: a statement that would close its stream in a transaction is refused", async () => {
  const { url, authToken, rows } = await setUp("proxy");
  const db = new Database(`${url}?transactions=yes`, { authToken });
  const early = db.prepare("INSERT INTO t VALUES (?)");
  assert.throws(db.transaction(() => [1, 2].forEach((n) => early.run([n]))), /Prepare a statement after BEGIN/);
  assert.throws(() => db.exec("SAVEPOINT s"), /SQLITE_MISUSE/);
  assert.throws(() => db.exec(`SAVEPOINT s; ${insert("lost")}`), /SQLITE_MISUSE/);
  db.exec("BEGIN");
  assert.throws(() => early.run(["refused"]), /SQLITE_MISUSE/);
  db.exec(insert("rolled back"));
  db.exec("ROLLBACK");
  early.run(["alone"]);
  assert.deepEqual(await rows(), ["alone"]);
});

test("native: nothing goes on in a transaction whose COMMIT has failed", async () => {
  const { url, authToken, rows } = await setUp("proxy");
  const db = new Database(`${url}?transactions=yes`, { authToken });
  assert.throws(db.transaction(() => db.exec("INSERT INTO child VALUES (1)")), /FOREIGN KEY/);
  for (const end of ["ROLLBACK", "COMMIT"]) {
    db.exec("BEGIN; INSERT INTO child VALUES (1)");
    assert.throws(() => db.exec("COMMIT"), /FOREIGN KEY/);
    assert.throws(() => db.exec("INSERT INTO parent VALUES (1)"), /SQLITE_ABORT/);
    if (end === "ROLLBACK") db.exec(end);
    else assert.throws(() => db.exec(end), /SQLITE_ABORT/);
    assert.equal(db.inTransaction, false);
    db.exec(insert(end));
  }
  assert.deepEqual(await rows(), ["ROLLBACK", "COMMIT"]);
});

test("native: a script that fails ahead of its COMMIT leaves the client in no transaction", async () => {
  const { url, authToken, rows } = await setUp("proxy");
  const db = new Database(`${url}?transactions=yes`, { authToken });
  assert.throws(() => db.exec(`BEGIN; ${insert("lost")}; INSERT INTO missing VALUES (1); COMMIT`), /no such table/);
  assert.equal(db.inTransaction, false);
  db.exec("BEGIN");
  assert.throws(() => db.exec(`${insert("lost")}; INSERT OR ROLLBACK INTO parent VALUES (1), (1); COMMIT`), /UNIQUE/);
  assert.equal(db.inTransaction, false);
  db.exec(insert("alone"));
  assert.deepEqual(await rows(), ["alone"]);
});

test("native: infinity is an error, and its write is undone", async () => {
  const { url, authToken, other, rows } = await setUp("proxy");
  const db = new Database(`${url}?transactions=yes`, { authToken });
  for (const how of ["run", "get", "all"]) {
    const write = db.prepare("INSERT INTO t VALUES (1), (-1e308 * 10) RETURNING a");
    assert.throws(() => write[how](), /SQLITE_MISMATCH.*infinite/);
  }
  assert.deepEqual(await rows(), []);
  await other.execute("INSERT INTO t VALUES (1e999) RETURNING a");
  assert.deepEqual(db.prepare("SELECT CAST(a AS TEXT) AS a FROM t").all(), [{ a: "Inf" }]);
  assert.deepEqual(await rows(), [Infinity]);
  assert.deepEqual(await connect({ url, authToken }).all("SELECT -a AS a FROM t"), [{ a: -Infinity }]);
});

for (const scheme of ["http", "ws"]) {
  test(`${scheme}: a call that only begins a transaction is refused`, async (t) => {
    const { url, authToken } = await setUp();
    const db = createClient({ url: url.replace("http", scheme), authToken });
    t.after(() => db.close());
    for (const sql of ["BEGIN", "/* ! */ begin immediate;", "SAVEPOINT s", "BEGIN TRANSACTION READONLY"]) {
      await assert.rejects(db.execute(sql), /SQLITE_MISUSE.*transaction\(\)/);
      await assert.rejects(db.executeMultiple(sql), /SQLITE_MISUSE/);
    }
    await db.executeMultiple(`BEGIN; ${insert("whole")}; COMMIT`);
    await assert.rejects(db.execute("SELECT zeroblob(30000000)"), /RESPONSE_TOO_LARGE.*33554432 bytes.*LIMIT/);
  });
}

// A BEGIN that waits behind a busy transaction is refused after 15 s. All of these share that wait.
test("what is sent behind a refused BEGIN does not run", async (t) => {
  const { url, authToken, other, rows } = await setUp();
  const holder = await other.transaction("write");
  await holder.execute("SELECT 1");
  const clients = [hrana.openWs(url.replace("http", "ws"), authToken, 3), hrana.openHttp(url, authToken)];
  await clients[0].getVersion();

  /** @type {((stream: hrana.Stream, owner: hrana.SqlOwner) => Promise<unknown>)[]} */
  const beginnings = [
    (stream) => stream.run("BEGIN IMMEDIATE"),
    (stream, owner) => stream.run(owner.storeSql("BEGIN IMMEDIATE")),
    (stream) => stream.sequence(`SELECT 1; SAVEPOINT s; ${insert("first")}`),
    (stream) => {
      const batch = stream.batch();
      for (const sql of ["BEGIN", insert("first")]) batch.step().run(sql).catch(() => {});
      return batch.execute();
    },
  ];
  /** @type {Promise<unknown>[]} */
  const rest = [];
  const refusals = clients.flatMap((client) => beginnings.map(async (begin) => {
    const stream = client.openStream();
    const begun = assert.rejects(begin(stream, "storeSql" in stream ? stream : client));
    await sleep(1000); // so that the rest is not part of the same call
    rest.push(Promise.allSettled([stream.run(insert("blind")), stream.run("ROLLBACK")]));
    await begun;
  }));
  const waits = connect({ url, authToken });
  refusals.push(assert.rejects(waits.exec("BEGIN IMMEDIATE"), /NOT_APPLIED/));
  const busy = setInterval(() => holder.execute("SELECT 1"), 1000);
  t.after(() => clients.forEach((client) => client.close()));
  await Promise.all(refusals).finally(() => clearInterval(busy));
  await holder.rollback(); // nothing else keeps the rest from running now
  await Promise.all(rest);
  await assert.rejects(waits.run(insert("blind")), /NOT_APPLIED/);
  await waits.transaction(() => waits.run(insert("sound")))();
  assert.deepEqual(await rows(), ["sound"]);
});

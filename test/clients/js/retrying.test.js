// The procedures under "Retrying" in docs/reference/other-clients.md, with stock clients.
import assert from "node:assert/strict";
import { once } from "node:events";
import { connect, createServer } from "node:net";
import { test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { createClient } from "@libsql/client";
import { openWs } from "@libsql/hrana-client";
import * as cluster from "./cluster.js";

// write(tx) must add the entry with this ref.
async function postOnce(db, ref, write) {
  const deadline = Date.now() + 60_000;
  for (let pause = 20; ; pause = Math.min(2 * pause, 2000)) {
    let tx, posted = "maybe";
    try {
      tx = await db.transaction("write");
      const found = await tx.execute({ sql: "SELECT 1 FROM entries WHERE ref = ?", args: [ref] });
      if (found.rows.length > 0) return;
      posted = "no";
      await write(tx);
      posted = "maybe";
      return await tx.commit();
    } catch (error) {
      const transient = ["NOT_APPLIED", "OUTCOME_UNKNOWN"].includes(error.code);
      if (error.code === "SQLITE_CONSTRAINT" || (posted === "no" && !transient)) throw error;
      if (Date.now() > deadline) throw new Error("the outcome is unknown", { cause: error });
    } finally {
      tx?.close();
    }
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}

// unanswered are the statements of the call that ended in COMMIT. run(sql) sends one with the last
// baton, and gives "ok" or its error's code.
async function hasCommitted(run, unanswered) {
  const question = unanswered.length === 1 ? "COMMIT" : "ROLLBACK";
  for (let tries = 0; tries < 300; tries++) {
    const answer = await run(question).catch(() => "OUTCOME_UNKNOWN");
    if (answer === "ok") return question === "COMMIT";
    if (answer === "TRANSACTION_COMMITTED") return true;
    if (answer === "NOT_APPLIED" || answer.startsWith("SQLITE_")) return false;
    await new Promise((resolve) => setTimeout(resolve, 200));
  }
  throw new Error("the outcome is unknown");
}

async function open(t, scheme) {
  const config = await cluster.createDatabase(scheme);
  const db = createClient({ ...config, url: config.url.replace(/^ws/, "http") });
  t.after(() => db.close());
  await db.batch(cluster.schema, "write");
  const entries = async () => (await db.execute("SELECT count(*) FROM entries")).rows[0][0];
  return { config, db, entries };
}

const insert = "INSERT INTO entries (ref) VALUES ('r')";

// httpStream returns a function that runs statements with the last baton, and gives the first one's
// error code. It keeps the baton that it had if asked to, or if the answer is to be lost.
function httpStream({ url, authToken }) {
  let baton = null;
  return async (sql, { lose = false, keep = false } = {}) => {
    const requests = [sql].flat().map((sql) => ({ type: "execute", stmt: { sql } }));
    const body = JSON.stringify({ baton, requests });
    const headers = { authorization: `Bearer ${authToken}` };
    const response = await fetch(`${url}v3/pipeline`, { method: "POST", headers, body });
    if (!response.ok || lose) return "OUTCOME_UNKNOWN";
    const answer = await response.json();
    if (!keep) baton = answer.baton;
    return answer.results[0].error?.code ?? "ok";
  };
}

function socketStream({ url, authToken }, t) {
  const client = openWs(url, authToken, 3);
  t.after(() => client.close());
  const stream = client.openStream();
  return (sql) => stream.run(sql).then(() => "ok", (error) => error.code);
}

async function insist(run, sql) {
  for (;;) {
    const answer = await run(sql);
    if (answer !== "OUTCOME_UNKNOWN") return answer;
    await sleep(50);
  }
}

test("a new leader says how a transaction ended whose answer was lost", async (t) => {
  const { config, entries } = await open(t, "http");
  const streams = [];
  for (const commits of [true, true, false]) {
    const run = httpStream(config);
    assert.deepEqual([await run("BEGIN"), await run(insert)], ["ok", "ok"]);
    if (commits) await run("COMMIT", { lose: true });
    streams.push(run);
  }
  await cluster.killLeader(config.name);
  assert.equal(await insist(streams[0], "COMMIT"), "ok");
  assert.equal(await insist(streams[1], "ROLLBACK"), "TRANSACTION_COMMITTED");
  assert.equal(await insist(streams[2], "COMMIT"), "NOT_APPLIED");
  assert.equal(await insist(streams[2], "ROLLBACK"), "ok");
  await cluster.restartKilled();
  assert.equal(await entries(), 2);
});

test("hasCommitted tells the truth, whenever the last call arrives", async (t) => {
  const { config, db, entries } = await open(t, "http");
  const report = `WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 300000)
    SELECT count(*) FROM n`;
  const second = "INSERT INTO entries (ref) VALUES ('s')";
  for (const [before, last, whole] of [
    [insert, ["COMMIT"], 1],
    [insert, [second, "COMMIT"], 2],
    [report, [second, "COMMIT"], 1],
  ]) {
    for (const arrives of ["first", "late", "never"]) {
      const run = httpStream(config);
      assert.deepEqual([await run("BEGIN"), await run(before)], ["ok", "ok"]);
      const ask = (sql) => run(sql, { keep: true });
      if (arrives === "first") await ask(last);
      const committed = await hasCommitted(ask, last);
      if (arrives === "late") await ask(last);
      assert.equal(await entries(), committed ? whole : 0, `${last} arrives ${arrives}`);
      assert.ok(committed || arrives !== "first");
      await db.execute("DELETE FROM entries");
    }
  }
});

for (const [scheme, openStream] of Object.entries({ http: httpStream, ws: socketStream })) {
  test(`a COMMIT without a majority is settled by asking again, over ${scheme}`, async (t) => {
    const { config, entries } = await open(t, scheme);
    const url = `${scheme}://${await cluster.leaderAddress(config.name)}/db/${config.name}/`;
    const run = openStream({ ...config, url }, t);
    assert.deepEqual([await run("BEGIN"), await run(insert)], ["ok", "ok"]);
    await cluster.pauseFollowers(config.name);
    const inDoubt = [await run("COMMIT"), await run("ROLLBACK")];
    await cluster.resumePaused();
    assert.deepEqual(inDoubt, ["OUTCOME_UNKNOWN", "OUTCOME_UNKNOWN"]);
    const answer = await insist(run, "COMMIT");
    t.diagnostic(answer);
    assert.equal(await entries(), { ok: 1, NOT_APPLIED: 0 }[answer]);
  });
}

// breakOnce returns a URL whose connection breaks in place of passing on one piece of data: the nth
// in that direction. state.broke says whether there were so many.
async function breakOnce(t, url, direction, n, state) {
  const target = new URL(url);
  const proxy = createServer((client) => {
    const server = connect(target.port, target.hostname);
    const pass = (from, to, counts) => {
      from.on("data", (data) => {
        if (!counts || n-- !== 0) return to.write(data);
        state.broke = true;
        from.destroy();
      });
      from.on("error", () => {}).on("close", () => to.destroy());
      t.after(() => from.destroy());
    };
    pass(client, server, direction === "request");
    pass(server, client, direction === "answer");
  }).listen(0, "127.0.0.1");
  t.after(() => proxy.close());
  await once(proxy, "listening");
  return url.replace(target.host, `127.0.0.1:${proxy.address().port}`);
}

test("postOnce posts once, wherever the connection breaks", { concurrency: true }, async (t) => {
  const check = (scheme, direction, n) => async (t) => {
    const { config, entries } = await open(t, scheme);
    const state = { broke: false };
    const url = await breakOnce(t, config.url, direction, n, state);
    const db = createClient({ ...config, url });
    t.after(() => db.close());
    const post = () => postOnce(db, "r", (tx) => tx.execute(insert));
    await post().catch(async (error) => {
      assert.ok(state.broke, error);
      assert.equal(await entries(), 0, `${error}, and yet it was posted`);
      await post();
    });
    assert.equal(await entries(), 1);
  };
  const checks = [];
  for (const [scheme, pieces] of Object.entries({ http: 4, ws: 9 })) {
    for (const direction of ["request", "answer"]) {
      for (let n = 0; n < pieces; n++) {
        checks.push(t.test(`${scheme}, ${direction} ${n}`, check(scheme, direction, n)));
      }
    }
  }
  await Promise.all(checks);
});

test("postOnce gives up on a constraint, and finds its reference later", async (t) => {
  const { db, entries } = await open(t, "http");
  const bad = (tx) => tx.execute("INSERT INTO entries (ref) VALUES (NULL)");
  await assert.rejects(postOnce(db, "r", bad), { code: "SQLITE_CONSTRAINT" });
  for (let i = 0; i < 2; i++) await postOnce(db, "r", (tx) => tx.execute(insert));
  assert.equal(await entries(), 1);
});

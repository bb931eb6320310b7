// The parts of Hrana 3 over WebSocket that no higher client uses.
import assert from "node:assert/strict";
import { test } from "node:test";
import { openWs } from "@libsql/hrana-client";
import * as cluster from "./cluster.js";

async function open(t, config) {
  config ??= await cluster.createDatabase("ws");
  const client = openWs(config.url, config.authToken, 3);
  t.after(() => client.close());
  assert.equal(await client.getVersion(), 3);
  return { client, config, stream: client.openStream() };
}

test("requests sent without waiting run in order", async (t) => {
  const { client, stream } = await open(t);
  const insert = client.storeSql("INSERT INTO t VALUES (last_insert_rowid())");
  const sent = [stream.run("CREATE TABLE t (previous)")];
  for (let i = 0; i < 2000; i++) sent.push(stream.run(insert));
  await Promise.all(sent);
  const ordered = await stream.queryValue("SELECT count(*) FROM t WHERE previous = rowid - 1");
  assert.equal(ordered.value, 2000);
  assert.equal((await client.openStream().queryValue("SELECT last_insert_rowid()")).value, 0);
});

test("requests that pile up do not suffer for it", async (t) => {
  const { stream } = await open(t);
  const large = "SELECT printf('%.20000000c', 'x')";
  await stream.run("CREATE TABLE t (x)");
  await stream.run("BEGIN TRANSACTION READONLY");
  const sent = ["SELECT 1", "\nCOMMIT", "INSERT INTO t VALUES (1)", large, large];
  await Promise.all(sent.map((sql) => stream.query(sql)));
  assert.equal((await stream.queryValue("SELECT count(*) FROM t")).value, 1);
});

test("a cursor gives rows, errors and skipped steps", async (t) => {
  const { stream } = await open(t);
  const batch = stream.batch(true);
  const many = batch.step().query(`
    WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 5000)
    SELECT i FROM n`);
  const broken = assert.rejects(batch.step().run("SELEC"), /syntax error/);
  await batch.execute();
  assert.equal((await many).rows.at(-1).i, 5000);
  await broken;
});

test("describe and get_autocommit", async (t) => {
  const { stream } = await open(t);
  const described = await stream.describe("SELECT ?, :b AS b");
  assert.deepEqual([described.paramNames, described.isReadonly], [[undefined, ":b"], true]);
  await stream.run("BEGIN");
  assert.equal(await stream.getAutocommit(), false);
});

test("a write can follow a read-only transaction without waiting", async (t) => {
  const { stream } = await open(t);
  await stream.run("BEGIN TRANSACTION READONLY");
  const statements = ["SELECT 1", "SELECT 2", "COMMIT", "CREATE TABLE t (a)"];
  await Promise.all(statements.map((sql) => stream.run(sql)));
});

test("closing the socket rolls back", async (t) => {
  const { client, config, stream } = await open(t);
  await stream.sequence("CREATE TABLE t (a); BEGIN; INSERT INTO t VALUES (1)");
  client.close();
  const other = (await open(t, config)).stream;
  await other.run("INSERT INTO t VALUES (2)");
  assert.equal((await other.queryValue("SELECT sum(a) FROM t")).value, 2);
});

// Needs a cluster at FLOTILLA_URL. `make test` starts one.
import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { promisify } from "node:util";
import { Ledger } from "./ledger.js";

const cluster = { url: process.env.FLOTILLA_URL, token: process.env.FLOTILLA_TOKEN };

async function open(firm = `firm-${randomUUID()}`) {
  const ledger = new Ledger(cluster, firm);
  await ledger.open(["bank", "sales"]);
  return ledger;
}

test("a bad entry leaves no trace, and firms are kept apart", async () => {
  const [a, b] = [await open(), await open()];
  await a.post("sale", { bank: 5, sales: -5 });
  await assert.rejects(a.post("lopsided", { bank: 5, sales: -4 }), /add up to zero/);
  await assert.rejects(a.post("typo", { bank: 5, sails: -5 }), /FOREIGN KEY/);
  assert.deepEqual(await a.balances(), { bank: 5n, sales: -5n });
  assert.deepEqual(await b.balances(), { bank: 0n, sales: 0n });
});

const sale = { bank: 1n, sales: -1n };

test("the command says how to find out an unknown outcome", async (t) => {
  const firm = `firm-${randomUUID()}`;
  const ledger = await open(firm);
  let calls = 0;
  const proxy = createServer(async (request, response) => {
    const refusal = JSON.stringify({ code: "UNAUTHORIZED", message: "expired", error: "expired" });
    if (calls++ > 0) return response.writeHead(401).end(refusal);
    const { authorization, "idempotency-key": key } = request.headers;
    const headers = { authorization, "idempotency-key": key };
    const body = Buffer.concat(await request.toArray());
    await fetch(cluster.url + request.url, { method: "POST", headers, body });
    response.destroy();
  }).listen(0, "127.0.0.1");
  t.after(() => proxy.close());
  await once(proxy, "listening");
  const command = ["cli.js", "post", firm, "sales", "bank", "1"];
  const post = (url, ...key) =>
    promisify(execFile)(process.execPath, [...command, ...key], {
      env: { ...process.env, FLOTILLA_URL: url },
    });
  const failure = await post(`http://127.0.0.1:${proxy.address().port}`).catch((error) => error);
  assert.equal(failure.code, 3);
  const advice = failure.stderr.trim().split(" ").at(-1);
  await assert.rejects(post(`http://127.0.0.1:${proxy.address().port}`, advice), { code: 3 });
  assert.equal((await post(cluster.url, advice)).stdout, "entry 1\n");
  assert.deepEqual(await ledger.balances(), sale);
});

test("the commands of the README", () => {
  const firm = `firm-${randomUUID()}`;
  const run = (command, ...args) =>
    execFileSync(process.execPath, ["cli.js", command, firm, ...args], { encoding: "utf8" });
  run("open", "bank", "sales");
  assert.equal(run("post", "sales", "bank", "12050", "Invoice 1"), "entry 1\n");
  assert.match(run("balances"), /^bank +120\.50\nsales +-120\.50\n$/);
});

test("an amount is posted as it is given, or refused", () => {
  const firm = `firm-${randomUUID()}`;
  const run = (command, ...args) =>
    execFileSync(process.execPath, ["cli.js", command, firm, ...args], { stdio: "pipe" });
  run("open", "bank", "sales");
  for (const cents of ["", "12.000", "0x10", "1e3"]) {
    assert.throws(() => run("post", "sales", "bank", cents), /not a whole number/);
  }
  run("post", "sales", "bank", "9007199254740993");
  assert.match(String(run("balances")), /^bank +90071992547409\.93\n/);
});

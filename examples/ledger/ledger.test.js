// Needs a cluster at FLOTILLA_URL. `make test` starts one.
import assert from "node:assert/strict";
import { execFile, execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { once } from "node:events";
import { createServer } from "node:http";
import { test } from "node:test";
import { promisify } from "node:util";
import { Ledger } from "./ledger.js";
import { OutcomeUnknown, Refused, batchOnce } from "./retry.js";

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

test("each entry is posted once, though requests and answers are lost", async (t) => {
  const realFetch = fetch;
  let sent = 0;
  t.mock.method(globalThis, "fetch", async (...args) => {
    const fate = sent++ % 4;
    if (fate === 1) throw new TypeError("the request was lost");
    const response = await realFetch(...args);
    if (fate === 0) throw new TypeError("the answer was lost");
    return response;
  });
  const ledger = await open();
  const sales = Array.from({ length: 50 }, () => ledger.post("sale", { bank: 1, sales: -1 }));
  assert.equal(Math.max(...(await Promise.all(sales))), 50);
  assert.deepEqual(await ledger.balances(), { bank: 50n, sales: -50n });
});

// script has the next calls of fetch end as told: "lost" after they have run, or else in a
// response that the cluster never saw.
function script(t, ...fates) {
  const realFetch = fetch;
  const mock = t.mock.method(globalThis, "fetch", async (...args) => {
    const fate = fates.shift();
    if (fates.length === 0) mock.mock.restore();
    if (fate !== "lost") return fate;
    await realFetch(...args);
    throw new TypeError("the answer was lost");
  });
}

const sale = { bank: 1n, sales: -1n };
const status = (status) => new Response("no", { status });

test("a refusal of a retry does not say that the entry failed", async (t) => {
  const ledger = await open();
  script(t, status(401));
  await assert.rejects(ledger.post("sale", sale), Refused);

  script(t, "lost", status(429), status(502), status(200));
  assert.equal(await ledger.post("sale", sale), 1);

  script(t, "lost", status(401));
  const error = await ledger.post("sale", sale).catch((error) => error);
  assert.ok(error instanceof OutcomeUnknown, error);
  assert.equal(await ledger.post("sale", sale, error.key), 2);

  script(t, "lost");
  await assert.rejects(ledger.post("typo", { bank: 5, sails: -5 }), /FOREIGN KEY/);
  assert.deepEqual(await ledger.balances(), { bank: 2n, sales: -2n });
});

test("a WebSocket URL does not lose the key", async () => {
  const firm = `firm-${randomUUID()}`;
  await open(firm);
  const url = `${cluster.url.replace("http", "ws")}/db/${firm}/`;
  const insert = ["INSERT INTO entries (memo) VALUES ('once') RETURNING id"];
  for (let i = 0; i < 2; i++) {
    const [{ rows }] = await batchOnce({ url, authToken: cluster.token }, insert, "write", "key");
    assert.equal(rows[0].id, 1);
  }
});

test("the command says how to find out an unknown outcome", async (t) => {
  const firm = `firm-${randomUUID()}`;
  const ledger = await open(firm);
  let calls = 0;
  const proxy = createServer(async (request, response) => {
    if (calls++ > 0) return response.writeHead(401).end();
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

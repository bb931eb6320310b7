// Needs a cluster at FLOTILLA_URL. `make test` starts one.
import assert from "node:assert/strict";
import { execFileSync } from "node:child_process";
import { randomUUID } from "node:crypto";
import { test } from "node:test";
import { Ledger } from "./ledger.js";

const cluster = { url: process.env.FLOTILLA_URL, token: process.env.FLOTILLA_TOKEN };

async function open() {
  const ledger = new Ledger(cluster, `firm-${randomUUID()}`);
  await ledger.open(["bank", "sales"]);
  return ledger;
}

test("a bad entry leaves no trace, and firms are kept apart", async () => {
  const [a, b] = [await open(), await open()];
  await a.post("sale", { bank: 5, sales: -5 });
  await assert.rejects(a.post("lopsided", { bank: 5, sales: -4 }), /add up to zero/);
  await assert.rejects(a.post("typo", { bank: 5, sails: -5 }), /FOREIGN KEY/);
  assert.deepEqual(await a.balances(), { bank: 5, sales: -5 });
  assert.deepEqual(await b.balances(), { bank: 0, sales: 0 });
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
  assert.deepEqual(await ledger.balances(), { bank: 50, sales: -50 });
});

test("the commands of the README", () => {
  const firm = `firm-${randomUUID()}`;
  const run = (command, ...args) =>
    execFileSync(process.execPath, ["cli.js", command, firm, ...args], { encoding: "utf8" });
  run("open", "bank", "sales");
  assert.equal(run("post", "sales", "bank", "12050", "Invoice 1"), "entry 1\n");
  assert.match(run("balances"), /^bank +120\.50\nsales +-120\.50\n$/);
});

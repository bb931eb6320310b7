// Times Flotilla's client and @libsql/client in turns: node speed.mjs URL_OF_AN_EMPTY_DATABASE
import * as stock from "@libsql/client";
import * as ours from "../../../clients/js/dist/index.js";

/** @import { Client } from "@libsql/client" */

const insert = "INSERT INTO t VALUES (?, ?, ?)";
/** @param {number} i */
const row = (i) => ({ sql: insert, args: [i, `the memo of row ${i}`, i / 8] });

/** @type {[name: string, times: number, work: (db: Client) => Promise<unknown>][]} */
const jobs = [
  ["read one row", 1000, (db) => db.execute("SELECT * FROM t LIMIT 1")],
  ["write one row", 300, (db) => db.execute(row(1))],
  ["a posting, as a batch", 300, (db) => db.batch([1, 2, 3, 4, 5].map(row), "write")],
  ["a posting, as a transaction", 100, async (db) => {
    const tx = await db.transaction("write");
    for (let i = 0; i < 5; i++) await tx.execute(row(i));
    await tx.commit();
  }],
  ["100,000 rows in", 1, (db) => db.batch(["DELETE FROM t", ...Array.from({ length: 100_000 }, (_, i) => row(i))], "write")],
  ["100,000 rows out", 1, (db) => db.execute("SELECT * FROM t")],
];

const clients = Object.entries({ ours, stock }).map(([name, module]) => ({ name, db: module.createClient({ url: process.argv[2] }) }));
await clients[0].db.execute("CREATE TABLE t (n INTEGER, memo TEXT, x REAL)");
for (const [job, times, work] of jobs) {
  const took = clients.map(() => []);
  for (let round = 0; round < 4; round++) {
    for (const [i, { db }] of clients.entries()) {
      const [began, cpu] = [performance.now(), process.cpuUsage()];
      for (let n = 0; n < times; n++) await work(db);
      const { user, system } = process.cpuUsage(cpu);
      if (round > 0) took[i].push(`${((performance.now() - began) / times).toPrecision(3)} (${((user + system) / 1000 / times).toPrecision(3)})`);
    }
  }
  for (const [i, { name }] of clients.entries()) console.log(`${job}, ${name}: ${took[i].join(", ")} ms (of CPU)`);
}

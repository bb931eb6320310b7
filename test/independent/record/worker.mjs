// Does the jobs of ours.go with the TypeScript client. It needs `npm ci` in clients/js.
import { createInterface } from "node:readline";
import { createClient, once, withKey } from "../../../clients/js/dist/index.js";

/** @param {Record<string, any>} job @param {Record<string, any>} done @returns {Promise<void>} */
async function run(job, done) {
  const db = createClient({
    url: `${job.nodes[0]}/db/${job.db}/`, nodes: job.nodes.slice(1), onlyGivenNodes: job.only_given,
    authToken: job.token, timeout: job.timeout * 1000,
  });
  const writes = (job.args ?? []).map((args) => ({ sql: job.write, args: args.map(BigInt) }));
  const read = async (from) => (done.row = Array.from((await from.execute(job.read)).rows[0], Number));
  const keyed = (write) => (job.key ? withKey(job.key, write) : write());
  const work = async (tx) => {
    await read(tx);
    for (const write of writes) await tx.execute(write);
  };
  if (job.do === "read") await read(db);
  if (job.do === "exec") done.rowid = Number((await keyed(() => db.execute(writes[0]))).lastInsertRowid);
  if (job.do === "batch") done.rowid = Number((await keyed(() => db.batch(writes))).at(-1).lastInsertRowid);
  if (job.do === "transact") await db.transact(work);
  if (job.do === "once") done.won = await once(job.key, () => db.transact(work));
  if (job.do !== "follow") return;
  for await (const commit of db.changes(job.cursor)) {
    if (done.commits.push(commit) === job.count) break;
  }
}

for await (const line of createInterface({ input: process.stdin })) {
  const job = JSON.parse(line);
  const done = { id: job.id, outcome: "ok", commits: [] };
  void run(job, done)
    .catch((e) => Object.assign(done, { outcome: e.outcome ?? "unknown", code: e.outcome ? e.code : "EXCEPTION", message: e.message }))
    .then(() => console.log(JSON.stringify(done)));
}

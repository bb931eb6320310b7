// What every client's tests share. js_test.go starts the cluster and sets the environment.
import assert from "node:assert/strict";
import { randomUUID } from "node:crypto";
import { setTimeout as sleep } from "node:timers/promises";

const { FLOTILLA_URL: proxy, FLOTILLA_TOKEN: adminToken, CONTROL_URL: control } = process.env;

async function call(method, url) {
  const response = await fetch(url, { method, headers: { authorization: `Bearer ${adminToken}` } });
  const text = await response.text();
  assert.ok(response.ok, `${method} ${url}: ${text}`);
  return text;
}

// createDatabase returns a new database's URL, which leads through a round-robin proxy, and a
// token for it alone.
export async function createDatabase(scheme = "http") {
  const name = `db-${randomUUID()}`;
  await call("PUT", `${proxy}/v1/databases/${name}`);
  const url = `${proxy.replace("http", scheme)}/db/${name}/`;
  return { name, url, authToken: await token(name) };
}

/** Returns what a reader of it connects with. @param {string} name */
export async function turnFeedOn(name) {
  await call("PUT", `${proxy}/v1/databases/${name}/feed`);
  return { url: `${proxy}/db/${name}/`, authToken: adminToken };
}

export const token = (name, { readOnly = false } = {}) =>
  call("POST", `${control}/token/${name}?read-only=${readOnly}`);
export const killLeader = (name) => call("POST", `${control}/kill-leader/${name}`);
export const leaderAddress = (name) => call("POST", `${control}/leader/${name}`);
export const pauseFollowers = (name) => call("POST", `${control}/pause-followers/${name}`);
/** Returns once a node fails its health check. @param {number} index */
export const beginStop = (index) => call("POST", `${control}/begin-stop/${index}`);
export const resumePaused = () => call("POST", `${control}/resume`);
export const restartKilled = () => call("POST", `${control}/restart`);

// mentions reports whether an error or one of its causes has a code in its message.
export const mentions = (error, code) =>
  error != null && (String(error.message).includes(code) || mentions(error.cause, code));

export const schema = [
  "CREATE TABLE entries (id INTEGER PRIMARY KEY, ref TEXT NOT NULL)",
  "CREATE TABLE lines (id INTEGER PRIMARY KEY, ref TEXT NOT NULL, amount INTEGER NOT NULL)",
];

// postAcrossFailover keeps several clients posting while the database's leader is killed and
// restarted, and then checks the books against what each was told. post(ref) must write an entry
// and two lines in one transaction; query(sql) returns rows as objects.
export async function postAcrossFailover(t, name, { post, query, workers = 4 }) {
  const told = new Map();
  const counts = { acknowledged: 0, refused: 0, unknown: 0 };
  let stop = false;
  let lastError;
  const work = async () => {
    while (!stop) {
      const ref = randomUUID();
      const outcome = await post(ref).then(
        () => "acknowledged",
        (error) => (mentions((lastError = error), "NOT_APPLIED") ? "refused" : "unknown"),
      );
      told.set(ref, outcome);
      counts[outcome]++;
      await sleep(outcome === "acknowledged" ? 1 : 20);
    }
  };
  const progress = async () => {
    const goal = counts.acknowledged + 30;
    const patience = AbortSignal.timeout(120_000); // ends a hung test; measures nothing
    while (counts.acknowledged < goal) {
      assert.ok(!patience.aborted, `postings keep failing: ${lastError}`);
      await sleep(10);
    }
  };

  const running = Array.from({ length: workers }, work);
  try {
    await progress();
    assert.equal(counts.refused + counts.unknown, 0, "postings failed on a healthy cluster");
    await killLeader(name);
    await progress();
    await restartKilled();
    await progress();
  } finally {
    stop = true;
    await Promise.all(running);
  }
  t.diagnostic(JSON.stringify(counts));

  const rows = await query(`
    SELECT ref, sum(entry) AS entries, sum(1 - entry) AS lines
    FROM (SELECT ref, 1 AS entry FROM entries UNION ALL SELECT ref, 0 FROM lines) GROUP BY ref`);
  for (const { ref, entries, lines } of rows) {
    assert.deepEqual([Number(entries), Number(lines)], [1, 2], `${ref} is partial or doubled`);
    assert.notEqual(told.get(ref), "refused", `${ref} was refused and yet applied`);
    told.delete(ref);
  }
  for (const [ref, outcome] of told) assert.notEqual(outcome, "acknowledged", `${ref} is lost`);
}

import { createClient, withKey } from "@flotilla-db/client";

const schema = [
  `CREATE TABLE IF NOT EXISTS accounts (
     name TEXT PRIMARY KEY,
     balance INTEGER NOT NULL DEFAULT 0)`,
  `CREATE TABLE IF NOT EXISTS entries (
     id INTEGER PRIMARY KEY,
     posted_at TEXT NOT NULL DEFAULT (datetime('now')),
     memo TEXT NOT NULL)`,
  `CREATE TABLE IF NOT EXISTS lines (
     entry INTEGER NOT NULL REFERENCES entries,
     account TEXT NOT NULL REFERENCES accounts,
     cents INTEGER NOT NULL)`,
  `CREATE TRIGGER IF NOT EXISTS keep_balance AFTER INSERT ON lines BEGIN
     UPDATE accounts SET balance = balance + new.cents WHERE name = new.account;
   END`,
];

// exactCents refuses what BigInt would take for another amount, such as "" or a number that has been rounded.
/** @type {(cents: number | bigint | string) => bigint} */
export function exactCents(cents) {
  const exact = typeof cents !== "number" || Number.isSafeInteger(cents);
  if (exact && /^[-+]?\d{1,18}$/.test(String(cents))) return BigInt(cents);
  throw new Error(`"${cents}" is not a whole number of cents, of up to 18 digits`);
}

// Ledger is the books of one firm, which have a database to themselves.
export class Ledger {
  #cluster;
  #firm;
  #db;

  // cluster is { url, token }: any node or a load balancer, and a token unless it is insecure.
  /** @param {{url: string, token?: string}} cluster @param {string} firm */
  constructor(cluster, firm) {
    this.#cluster = cluster;
    this.#firm = encodeURIComponent(firm);
    this.#db = createClient({ url: `${cluster.url}/db/${this.#firm}/`, authToken: cluster.token, intMode: "bigint" });
  }

  // open creates the firm's database, its tables and the accounts, unless they are there.
  // It needs an admin token, and can be repeated after any error.
  /** @type {(accounts: string[]) => Promise<void>} */
  async open(accounts) {
    const { url, token = "" } = this.#cluster;
    const create = { method: "PUT", headers: { authorization: `Bearer ${token}` } };
    const response = await fetch(`${url}/v1/databases/${this.#firm}`, create);
    if (!response.ok && response.status !== 409) throw new Error(await response.text()); // 409: it exists
    const sql = "INSERT OR IGNORE INTO accounts (name) VALUES (?)";
    const inserts = accounts.map((name) => ({ sql, args: [name] }));
    await this.#db.batch([...schema, ...inserts], "write");
  }

  // post records an entry and returns its id. lines maps accounts to cents, which add up to zero.
  // It is one batch and not an interactive transaction, so that it outlasts a change of leader.
  // After an error whose outcome is "unknown", post the same entry with the error's key.
  /** @type {(memo: string, lines: Record<string, number | bigint | string>, key?: string) => Promise<bigint>} */
  async post(memo, lines, key) {
    const amounts = Object.entries(lines).map(([account, cents]) => [account, exactCents(cents)]);
    if (amounts.reduce((sum, [, cents]) => sum + cents, 0n) !== 0n) {
      throw new Error("the lines of an entry must add up to zero");
    }
    const line = "INSERT INTO lines VALUES ((SELECT max(id) FROM entries), ?, ?)";
    const statements = [
      { sql: "INSERT INTO entries (memo) VALUES (?) RETURNING id", args: [memo] },
      ...amounts.map((args) => ({ sql: line, args })),
    ];
    const write = () => this.#db.batch(statements, "write");
    const [entry] = await (key === undefined ? write() : withKey(key, write));
    return entry.rows[0].id;
  }

  // balances maps each account to its cents, counting every entry that has been acknowledged.
  /** @type {() => Promise<Record<string, bigint>>} */
  async balances() {
    const { rows } = await this.#db.execute("SELECT name, balance FROM accounts ORDER BY name");
    return Object.fromEntries(rows.map((row) => [row.name, row.balance]));
  }
}

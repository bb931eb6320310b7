import { Ledger, exactCents } from "./ledger.js";

const usage = `usage: node cli.js open FIRM ACCOUNT...
       node cli.js post FIRM FROM TO CENTS [MEMO] [--key=KEY]
       node cli.js balances FIRM
FLOTILLA_URL names the cluster, and FLOTILLA_TOKEN holds a token if it needs one.`;

const { FLOTILLA_URL: url, FLOTILLA_TOKEN: token } = process.env;
const words = process.argv.slice(2);
const key = words.find((word) => /^--key=./.test(word))?.slice("--key=".length);
const [command, firm, ...args] = words.filter((word) => word !== `--key=${key}`);
const ledger = () => new Ledger({ url, token }, firm);

const commands = {
  open: async (...accounts) => ledger().open(accounts),
  async post(from, to, cents, memo = "") {
    const amount = exactCents(cents);
    console.log(`entry ${await ledger().post(memo, { [from]: -amount, [to]: amount }, key)}`);
  },
  async balances() {
    for (const [account, cents] of Object.entries(await ledger().balances())) {
      const digits = String(cents < 0n ? -cents : cents).padStart(3, "0");
      const amount = `${cents < 0n ? "-" : ""}${digits.slice(0, -2)}.${digits.slice(-2)}`;
      console.log(account.padEnd(20), amount.padStart(12));
    }
  },
};

// A key that was dropped, or taken for the memo, would post the entry a second time.
const stray = args.some((arg) => arg.startsWith("--")) || (command === "post" && args.length > 4);
const known = Object.hasOwn(commands, command);
if (!url || !firm || !known || stray || args.length < commands[command].length) {
  console.error(usage);
  process.exit(2);
}
await commands[command](...args).catch((error) => {
  console.error(error.message);
  // A refusal of a repeat says nothing of the first attempt, unless it is the SQL's, which the key has stored.
  const repeatRefused = key !== undefined && error.outcome === "not_applied" && !error.code.startsWith("SQLITE_");
  if (command === "post" && (error.outcome === "unknown" || repeatRefused)) {
    console.error(`To find out, repeat the command within ten minutes, with --key=${error.key ?? key}`);
    process.exit(3);
  }
  process.exit(1);
});

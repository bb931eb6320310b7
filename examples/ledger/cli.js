import { Ledger } from "./ledger.js";
import { OutcomeUnknown } from "./retry.js";

const usage = `usage: node cli.js open FIRM ACCOUNT...
       node cli.js post FIRM FROM TO CENTS [MEMO [KEY]]
       node cli.js balances FIRM
FLOTILLA_URL names the cluster, and FLOTILLA_TOKEN holds a token if it needs one.`;

const { FLOTILLA_URL: url, FLOTILLA_TOKEN: token } = process.env;
const [command, firm, ...args] = process.argv.slice(2);
const ledger = new Ledger({ url, token }, firm);

const commands = {
  open: (...accounts) => ledger.open(accounts),
  async post(from, to, cents, memo = "", key = undefined) {
    console.log(`entry ${await ledger.post(memo, { [from]: -cents, [to]: +cents }, key)}`);
  },
  async balances() {
    for (const [account, cents] of Object.entries(await ledger.balances())) {
      console.log(account.padEnd(20), (cents / 100).toFixed(2).padStart(12));
    }
  },
};

if (!url || !firm || !Object.hasOwn(commands, command) || args.length < commands[command].length) {
  console.error(usage);
  process.exit(2);
}
await commands[command](...args).catch((error) => {
  console.error(error.message);
  if (command === "post" && error instanceof OutcomeUnknown) {
    console.error(`To find out, repeat the command within ten minutes, with the KEY ${error.key}`);
    process.exit(3);
  }
  process.exit(1);
});

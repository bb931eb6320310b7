// A database's page: its replicas, usage, backup and schema, and what an operator can do to it.

import {
  $, USAGE_COLUMNS, act, asOfNow, bytes, call, el, emptyRow, every, gapIn, moment, onNavigation, opened, shown, tableRows,
} from "./shared.js";
import { REPLACED, Stream } from "./stream.js";

/** @typedef {{node: string, role: string, applied: number, damaged?: boolean}} Replica */
/**
 * @typedef {{name: string, id: string, size: number, max_size?: number, replicas: Replica[],
 *   suspended?: boolean, writes_only?: boolean}} Database
 */

const SCHEMA = `SELECT name, type, sql FROM sqlite_schema
  WHERE sql NOTNULL AND name NOT GLOB 'libsql_flotilla*' AND name NOT GLOB '_flotilla*'
  ORDER BY tbl_name, type != 'table', name LIMIT 1000`;

/** @type {(name: string, sql: string) => Promise<{cols: {name: string}[], rows: any[][]}>} a read that is in nobody's usage */
export function lookAt(name, sql) {
  const unbilled = (path, options) => call(path.startsWith("db/") ? `${path}?unbilled` : path, options);
  return new Stream(name, unbilled, shown).execute(sql, false);
}

/** @type {Record<string, (name: string) => Promise<HTMLElement[]>>} the rows of each table */
const TABLES = {
  async "#usage"(name) {
    const usage = await call(`v1/databases/${name}/usage?from=1970-01-01`, { timeout: 30_000 });
    const total = usage.days.length > 1 ? [{ ...usage, day: "Total" }] : [];
    const rows = tableRows([["Day", (u) => u.day], ...USAGE_COLUMNS], [...total, ...usage.days.toReversed()], "No calls.");
    return [...rows, emptyRow(`${asOfNow()} ${gapIn(usage)}`)];
  },
  async "#history"(name) {
    const { ranges } = await call(`v1/databases/${name}/history`, { timeout: 30_000 });
    const end = (side) => (range) => el("span", { title: range[side].bookmark ?? "" }, moment(range[side].time));
    const rows = tableRows([["From", end("from")], ["To", end("to")]], ranges?.toReversed() ?? [], "Nothing is saved yet.");
    return [...rows, emptyRow(asOfNow())];
  },
  async "#schema"(name) {
    const { rows } = await lookAt(name, SCHEMA);
    const value = (i) => (row) => row[i].value;
    return tableRows([["Name", value(0)], ["Type", value(1)], ["Definition", value(2), "sql"]], rows, "No tables.");
  },
};

/** @type {(replica: Replica) => HTMLElement} */
function replicaChip({ node, role, applied, damaged }) {
  const tone = damaged ? "bad" : { leader: "good", unreachable: "bad", learner: "warn" }[role];
  return el("li", { className: tone ?? "quiet", title: `Applied through entry ${applied}` },
    `${node} ${role}${damaged ? ", damaged" : ""}`);
}

/**
 * ask shows a dialog. If the operator cancels it, the promise never settles.
 * @type {(title: string, question: string, pattern?: string) => Promise<string>}
 */
export function ask(title, question, pattern = ".*") {
  $("#question h3").textContent = title;
  $("#question span").textContent = question;
  Object.assign($("#question input"), { value: "", pattern });
  $("#question").showModal();
  return new Promise((resolve) => {
    $("#question form").onsubmit = (event) => {
      event.preventDefault();
      $("#question").close();
      resolve($("#question input").value.trim());
    };
  });
}

$("#go-back").onclick = () => $("#question").close();

/** @type {(database: Database) => string} */
const suspensionOf = (database) => (database.writes_only ? "Writes suspended" : database.suspended ? "Suspended" : "");

/** @type {Set<object>} the values of shown whose action has yet to be answered */
const acting = new Set();

// Each button keeps its place, whatever the state, so that no click lands on another.
/** @type {(database: Database) => HTMLElement[]} */
function actionButtons(database) {
  const [{ name, id, suspended, writes_only: writesOnly }, ours] = [database, shown];
  const note = (textContent, className) => ours === shown && Object.assign($("#action-note"), { textContent, className });
  // The id keeps a page that has long been open from acting on a later database of the name, and the deadline a
  // request that is held up from undoing a later one.
  const send = async (path, body = {}, method = "POST", prepare = async () => "") => {
    note("Working…", "quiet");
    acting.add(ours);
    const [more, { deadline }] = await Promise.all([prepare(), call("v1/deadline")])
      .catch((error) => Promise.reject(new Error(`Not done: ${error.message}`)));
    const condition = path === "/verify" ? "" : `id=${id}&`; // a verification changes nothing
    const query = `?${condition}deadline=${encodeURIComponent(deadline)}${more}`;
    const reply = await act(`v1/databases/${name}${path}${query}`, { body, method, timeout: 600_000 });
    if (reply.warning) throw new Error(`Warning: ${reply.warning}.`);
    return reply;
  };
  const setSuspension = (path, body) => send(path, body, "POST", async () => {
    const now = suspensionOf(await call(`v1/databases/${name}`));
    if (now !== suspensionOf(database)) throw new Error("it was suspended or resumed meanwhile.");
    return "";
  });
  const confirm = (title, warning) => ask(title, `${warning} Type ${name} to go on.`, name);
  const button = (key, label, action, tone = "") => el("button", {
    ...(action ? { id: key } : { disabled: true }), className: `outline ${tone}`,
    async onclick() {
      if (acting.has(ours)) return;
      const [outcome, className] = await action().then((text) => [text, "good"], (error) => [error.message, "bad"]);
      acting.delete(ours);
      note(outcome, className);
      describe();
    },
  }, label);
  return [
    button("suspend", "Suspend", (!suspended || writesOnly) && (() => send("/suspend").then(() => "Its calls have ended."))),
    button("suspend-writes", suspended && !writesOnly ? "Allow reads" : "Suspend writes", !writesOnly && (() =>
      setSuspension("/suspend", { writes_only: true }).then(() => "It serves only reads."))),
    button("resume", "Resume", suspended && (() => setSuspension("/resume").then(() => "Resumed."))),
    button("limit", "Limit size", async () => {
      const mebibytes = await ask("Limit size", "The size in MiB that it may grow to, or 0 for the default.", "\\d+");
      return send("", { max_size: mebibytes * 2 ** 20 }, "PATCH").then(() => "The limit is set.");
    }),
    button("verify", "Verify replicas", async () => {
      const { identical, damaged } = await send("/verify");
      if (damaged) throw new Error(`The file on ${damaged.join(" and ")} was damaged.`);
      if (!identical) throw new Error("The replicas were not all found identical.");
      return "The replicas are identical.";
    }),
    button("fork", "Fork", async () => {
      const copy = await ask("Fork", "The name for a copy of the database as it is now.");
      return send("/fork", { name: copy }).then(() => `Created ${copy}.`);
    }),
    button("restore", "Restore", async () => {
      const typed = await ask("Restore", "The time to go back to, as in 2027-01-31 09:30:00 UTC, or a bookmark.");
      const at = typed.replace(/^(\S+) (\S+) UTC$/i, "$1T$2Z");
      await confirm("Restore", `This undoes all writes since ${typed}. The ids of their rows will be given out again.`);
      const { time, unchanged } = await send("/restore", { at, again: at === ours.unchangedAt });
      ours.unchangedAt = unchanged && at;
      if (unchanged) throw new Error(`Left ${name} as it is: ${unchanged}. To go back once more, restore to the same point again.`);
      showTables();
      return `Restored to ${moment(time)}. flotilla db restore --undo takes that back.`;
    }, "bad"),
    button("revoke", "Revoke tokens", async () => {
      await confirm("Revoke tokens", "Every token made for it so far stops working.");
      const cutoff = async () => `&cutoff=${(await call(`v1/databases/${name}/id`)).cutoff}`;
      return send("/revoke", {}, "POST", cutoff).then(() => "Its tokens are revoked.");
    }, "bad"),
    button("delete", "Delete", async () => {
      await confirm("Delete", "This destroys all its data.");
      return send("", {}, "DELETE").then(() => "Deleted.");
    }, "bad"),
  ];
}

let asked = 0; // how many descriptions
let answered = 0; // the latest of them that has come

async function describe() {
  const [name, ours, serial] = [opened(), shown, ++asked];
  if (!name) return;
  let database = await call(`v1/databases/${name}`).catch((error) => error);
  if (ours !== shown || serial < answered) return;
  answered = serial;
  if (database.id && (ours.id ??= database.id) !== database.id) database = new Error(`Since you came here, ${REPLACED}`);
  const limit = database.max_size ? ` of at most ${bytes(database.max_size)}` : "";
  $("#database-note").textContent = database.message ?? bytes(database.size) + limit;
  $("#suspension").textContent = suspensionOf(database);
  $("#replicas").replaceChildren(...(database.replicas ?? []).map(replicaChip));
  if (database.id && ours.suspension !== suspensionOf(database)) {
    ours.suspension = suspensionOf(database);
    $("#actions").replaceChildren(...actionButtons(database));
  }
}

function showTables() {
  const name = opened();
  for (const [table, load] of Object.entries(name ? TABLES : {})) {
    $(table).replaceChildren(emptyRow("Loading…"));
    load(name).catch((error) => [emptyRow(error.message.replace(/^[A-Z_]+: |`/g, ""))])
      .then((rows) => name === opened() && $(table).replaceChildren(...rows));
  }
}

onNavigation(() => {
  const name = opened();
  $("#question").close();
  for (const part of ["#database-note", "#suspension", "#replicas", "#actions", "#action-note"]) $(part).replaceChildren();
  if (!name) return;
  $("#database-name").textContent = name;
  describe();
  showTables();
});
every(2000, describe);

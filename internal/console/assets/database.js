// A database's page: its replicas, usage, backup and schema, and what an operator can do to it.

import { $, USAGE_COLUMNS, bytes, call, el, emptyRow, onNavigation, opened, tableRows } from "./shared.js";
import { Stream } from "./stream.js";

/** @typedef {{node: string, role: string, applied: number, damaged?: boolean}} Replica */
/**
 * @typedef {{name: string, id: string, size: number, max_size?: number, replicas: Replica[],
 *   suspended?: boolean, writes_only?: boolean}} Database
 */

const SCHEMA = `SELECT name, type, sql FROM sqlite_schema
  WHERE sql NOTNULL AND name NOT GLOB 'libsql_flotilla*' AND name NOT GLOB '_flotilla*'
  ORDER BY tbl_name, type != 'table', name LIMIT 1000`;

/** @type {(time: string) => string} */
const moment = (time) => `${new Date(time).toISOString().slice(0, 19).replace("T", " ")} UTC`;

/** @type {Record<string, (name: string) => Promise<HTMLElement[]>>} the rows of each table */
const TABLES = {
  async "#usage"(name) {
    const usage = await call(`v1/databases/${name}/usage?from=1970-01-01`, { timeout: 30_000 });
    const total = usage.days.length > 1 ? [{ ...usage, day: "Total" }] : [];
    return tableRows([["Day", (u) => u.day], ...USAGE_COLUMNS], [...total, ...usage.days.toReversed()], "No calls.");
  },
  async "#history"(name) {
    const { ranges } = await call(`v1/databases/${name}/history`, { timeout: 30_000 });
    const end = (side) => (range) => el("span", { title: range[side].bookmark ?? "" }, moment(range[side].time));
    return tableRows([["From", end("from")], ["To", end("to")]], ranges?.toReversed() ?? [], "Nothing is saved yet.");
  },
  async "#schema"(name) {
    const { rows } = await new Stream(name, call).execute(SCHEMA, false);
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
function ask(title, question, pattern = ".*") {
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

/** @type {(database: Database) => HTMLElement[]} */
function actionButtons({ name, id, suspended, writes_only: writesOnly }) {
  const note = (textContent, className) => name === opened() && Object.assign($("#action-note"), { textContent, className });
  // The id keeps a page that has long been open from acting on a later database of the name.
  const send = async (path, body = {}, method = "POST") => {
    note("Working…", "quiet");
    const reply = await call(`v1/databases/${name}${path}?id=${id}`, { body, method, timeout: 600_000 });
    if (reply.warning) throw new Error(`Warning: ${reply.warning}.`);
    return reply;
  };
  const confirm = (title, warning) => ask(title, `${warning} Type ${name} to go on.`, name);
  const button = (key, label, act, tone = "") => el("button", {
    id: key, className: `outline ${tone}`,
    async onclick() {
      await act().then((outcome) => note(outcome, "good"), (error) => note(error.message, "bad"));
      describe();
    },
  }, label);
  return [
    suspended && button("resume", "Resume", () => send("/resume").then(() => "Resumed.")),
    (!suspended || writesOnly) && button("suspend", "Suspend", () => send("/suspend").then(() => "Its calls have ended.")),
    !writesOnly && button("suspend-writes", suspended ? "Allow reads" : "Suspend writes", () =>
      send("/suspend", { writes_only: true }).then(() => "It serves only reads.")),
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
      const at = await ask("Restore", "The time to go back to, as in 2027-01-31T09:30:00Z, or a bookmark.");
      await confirm("Restore", `This undoes all writes since ${at}.`);
      const { time } = await send("/restore", { at });
      showTables();
      return `Restored to ${moment(time)}. flotilla db restore --undo takes that back.`;
    }, "bad"),
    button("revoke", "Revoke tokens", async () => {
      await confirm("Revoke tokens", "Every token made for it so far stops working.");
      return send("/revoke").then(() => "Its tokens are revoked.");
    }, "bad"),
    button("delete", "Delete", async () => {
      await confirm("Delete", "This destroys all its data.");
      return send("", {}, "DELETE").then(() => "Deleted.");
    }, "bad"),
  ].filter(Boolean);
}

async function describe() {
  const name = opened();
  if (!name) return;
  const database = await call(`v1/databases/${name}`).catch((error) => error);
  if (name !== opened()) return;
  const limit = database.max_size ? ` of at most ${bytes(database.max_size)}` : "";
  $("#database-note").textContent = database.message ?? bytes(database.size) + limit;
  $("#suspension").textContent = database.writes_only ? "Writes suspended" : database.suspended ? "Suspended" : "";
  $("#replicas").replaceChildren(...(database.replicas ?? []).map(replicaChip));
  $("#actions").replaceChildren(...(database.id ? actionButtons(database) : []));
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

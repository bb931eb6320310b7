// A database's rows: a browser of its tables, and the latest commits of its change feed.

import { ask, lookAt } from "./database.js";
import { valueCell } from "./explorer.js";
import { $, act, asOfNow, call, count, el, emptyRow, moment, onNavigation, opened, plural, shown, tableRows } from "./shared.js";

const PAGE_ROWS = 50;
const COMMITS_SHOWN = 20;
const CHANGES_SHOWN = 10; // of a commit

const TABLES = `SELECT name FROM sqlite_schema WHERE type IN ('table', 'view')
  AND name NOT GLOB 'sqlite_*' AND name NOT GLOB 'libsql_flotilla*' AND name NOT GLOB '_flotilla*' ORDER BY name LIMIT 1000`;

/** @type {Record<string, number>} how many loads of each table have begun */
const loads = {};

// fill shows only the latest load's rows, or its error.
/** @type {(table: string, load: () => Promise<HTMLElement[]>) => Promise<void>} */
async function fill(table, load) {
  const serial = (loads[table] = (loads[table] ?? 0) + 1);
  const rows = await load().catch((error) => [emptyRow(error.message.replace(/^[A-Z_]+: |`/g, ""))]);
  if (serial === loads[table]) $(table).replaceChildren(...rows);
}

let offset = 0;

/** @type {(from: number) => Promise<void>} */
const browse = (from) => fill("#rows", async () => {
  const table = $("#table").value;
  offset = from;
  $("#earlier-rows").disabled = $("#later-rows").disabled = true;
  if (!table) return [];
  const { cols, rows } = await lookAt(opened(), `SELECT * FROM "${table.replaceAll('"', '""')}" LIMIT ${PAGE_ROWS + 1} OFFSET ${from}`);
  $("#earlier-rows").disabled = from === 0;
  $("#later-rows").disabled = rows.length <= PAGE_ROWS;
  const page = rows.slice(0, PAGE_ROWS);
  return [
    el("tr", {}, ...cols.map((column) => el("th", {}, column.name ?? ""))),
    ...page.map((row) => el("tr", {}, ...row.map(valueCell))),
    emptyRow(page.length ? `Rows ${count(from + 1)} to ${count(from + page.length)}.` : "No rows."),
  ];
});

$("#table").onchange = () => browse(0);
$("#earlier-rows").onclick = () => browse(offset - PAGE_ROWS);
$("#later-rows").onclick = () => browse(offset + PAGE_ROWS);

/** @type {(value: unknown) => string} */
const valueText = (value) => (value?.integer ?? JSON.stringify(value)).slice(0, 60);

/** @typedef {{table: string, op: string, key: object, old: object | null, new: object | null}} Change */
/** @type {(change: Change) => HTMLElement} */
function changeLine({ table, op, key, old, new: now }) {
  const field = ([name, value]) => `${name}=${valueText(value)}`;
  const differs = ([name, value]) => JSON.stringify(value) !== JSON.stringify(now[name]);
  const fields = op === "update"
    ? Object.entries(old).filter(differs).map((entry) => `${field(entry)} → ${valueText(now[entry[0]])}`)
    : Object.entries(old ?? now).filter(([name]) => !Object.hasOwn(key, name)).map(field);
  return el("div", {}, `${op} ${table} [${Object.entries(key).map(field).join(" ")}] ${fields.join(", ")}`);
}

/** @type {(commit: {event?: string, changes?: Change[]}) => HTMLElement} */
function describeCommit({ event, changes = [] }) {
  const more = changes.length - CHANGES_SHOWN;
  const note = event ? `Event: ${event}` : more > 0 ? `and ${plural(more, "row")} more` : "";
  return el("div", {}, ...changes.slice(0, CHANGES_SHOWN).map(changeLine), el("div", { className: "quiet" }, note));
}

/** @type {(cursor: string) => Promise<void>} */
async function revert(cursor) {
  const [name, ours] = [opened(), shown];
  await ask("Revert", `This puts back the rows of commit ${parseInt(cursor)}, and keeps later ones. Type ${name} to go on.`, name);
  const [textContent, className] = await call("v1/deadline")
    .then(({ deadline }) => act(`v1/databases/${name}/revert?id=${ours.id}&deadline=${encodeURIComponent(deadline)}`,
      { body: { cursor }, timeout: 60_000 }))
    .then(() => ["Reverted.", "good"], (error) => [error.message, "bad"]);
  if (ours !== shown) return;
  Object.assign($("#commits-note"), { textContent, className });
  showCommits();
  browse(offset);
}

const showCommits = () => fill("#commits", async () => {
  const { commits, on, behind } = await call(`db/${opened()}/changes?last=${COMMITS_SHOWN}&limit=${COMMITS_SHOWN}`);
  if (!on) return [emptyRow("Its change feed is off. flotilla feed on starts a history.")];
  const button = ({ event, cursor }) => (event ? "" : el("button", { className: "outline", onclick: () => revert(cursor) }, "Revert"));
  const columns = [["Time", (c) => moment(c.time)], ["Actor", (c) => c.actor], ["Changes", describeCommit, "sql"], ["", button]];
  const cut = behind ? [emptyRow(`Too much to show ${plural(behind, "later commit")}. flotilla db log has all.`)] : [];
  return [...cut, ...tableRows(columns, commits.toReversed(), "No commits."), emptyRow(asOfNow())];
});

$("#refresh-commits").onclick = showCommits;

onNavigation(async () => {
  const [name, ours] = [opened(), shown];
  for (const part of ["#table", "#commits", "#commits-note"]) $(part).replaceChildren();
  browse(0);
  if (!name) return;
  showCommits();
  const { rows } = await lookAt(name, TABLES).catch(() => ({ rows: [] })); // the schema's card says why
  const option = (value, label) => el("option", { value }, label);
  if (ours === shown) $("#table").replaceChildren(option("", "Choose a table"), ...rows.map(([{ value }]) => option(value, value)));
});

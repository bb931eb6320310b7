// Finding a database, and querying the one that is open.

import { $, call, cell, databaseLink, el, emptyRow, onNavigation, opened, plural, shown } from "./shared.js";
import { Stream } from "./stream.js";

const MATCHES_SHOWN = 10;
const ROWS_SHOWN = 200;
const DOUBLE_CLICK = 500; // milliseconds

// The directory is in order of name, so a search is one page that starts just before the prefix.
/** @type {(prefix: string) => Promise<void>} */
async function search(prefix) {
  const last = String.fromCharCode(prefix.charCodeAt(prefix.length - 1) - 1);
  const after = encodeURIComponent(`${prefix.slice(0, -1)}${last}~`);
  const page = await call(`v1/databases?after=${after}&limit=${MATCHES_SHOWN + 1}`);
  const rows = page.databases.filter((d) => d.name.startsWith(prefix)).map((d) =>
    el("tr", {}, cell(databaseLink(d.name)), cell(d.nodes.join(" "))));
  if (rows.length > MATCHES_SHOWN) return rows.with(-1, emptyRow("There are more. Type more of the name."));
  return rows.length > 0 ? rows : [emptyRow("No name starts with that.")];
}

$("#search").oninput = async () => {
  const typed = $("#search").value;
  const prefix = typed.trim().toLowerCase();
  const rows = prefix ? await search(prefix).catch((error) => [emptyRow(error.message)]) : [];
  if (typed !== $("#search").value) return; // a later search will answer
  $("#matches tbody").replaceChildren(...rows);
  $("#matches").hidden = !prefix;
  $("#busiest").hidden = !!prefix;
};

/** @type {Map<string, Stream>} by database, those that must outlast a look at another page */
const streams = new Map();
let stream;
/** @type {Set<Stream>} those that wait for an answer */
const running = new Set();

function open() {
  for (const [name, s] of streams) if (!s.inTransaction && !s.hasSettings && !running.has(s)) streams.delete(name);
  stream = streams.get(opened()) ?? new Stream(opened(), call, shown);
  streams.set(opened(), stream);
  $("#writes").checked = false;
  showStream();
  $("#query-note").replaceChildren();
  $("#result").replaceChildren();
}

function showStream() {
  $("#transaction").hidden = !stream.inTransaction;
  $("#writes").disabled = stream.inTransaction;
  $("#writes").checked ||= stream.inTransaction;
  $("#run").disabled = running.has(stream);
}

onNavigation(open);
addEventListener("beforeunload", (event) => [...streams.values()].some((s) => s.inTransaction) && event.preventDefault());

/** @type {(n: number) => string} */
function realText(n) {
  if (!Number.isFinite(n)) return n < 0 ? "-9e999" : "9e999";
  const text = Object.is(n, -0) ? "-0" : String(n);
  return /[.e]/.test(text) ? text : `${text}.0`;
}

/** @type {(base64: string) => string} */
const blobText = (base64) => `x'${atob(base64).replace(/./gs, (byte) => byte.charCodeAt(0).toString(16).padStart(2, "0"))}'`;

// valueCell spells a value as `flotilla sql` does.
/** @type {(value: {type: string, value?: string | number, base64?: string}) => HTMLElement} */
export function valueCell({ type, value, base64 }) {
  if (type === "null") return el("td", { className: "quiet" }, "NULL");
  const text = type === "blob" ? blobText(base64) : type === "float" ? realText(value) : value;
  return el("td", { title: text }, text);
}

/** @type {(result: {cols: {name: string}[], rows: any[][], affected_row_count: number}, milliseconds: number) => void} */
function showResult({ cols, rows, affected_row_count: changed }, milliseconds) {
  const summary = cols.length ? plural(rows.length, "row") : `${plural(changed, "row")} changed`;
  const cut = rows.length > ROWS_SHOWN ? `, the first ${ROWS_SHOWN} shown` : "";
  $("#query-note").className = "quiet";
  $("#query-note").textContent = `${summary} in ${milliseconds.toFixed(0)} ms${cut}`;
  $("#result").replaceChildren(
    el("tr", {}, ...cols.map((column) => el("th", {}, column.name ?? ""))),
    ...rows.slice(0, ROWS_SHOWN).map((row) => el("tr", {}, ...row.map(valueCell))));
}

let lastWrite = {};

$("#query").onsubmit = async (event) => {
  event.preventDefault();
  const [used, sql, writes, began] = [stream, $("#sql").value, $("#writes").checked, performance.now()];
  if (writes && sql === lastWrite.sql && began - lastWrite.began < DOUBLE_CLICK) return;
  lastWrite = writes ? { sql, began } : {};
  running.add(used);
  showStream();
  const result = await used.execute(sql, writes).catch((error) => error);
  running.delete(used);
  if (used !== stream) return;
  if (result instanceof Error) {
    lastWrite = {};
    $("#query-note").className = "bad";
    $("#query-note").textContent = result.message;
    $("#result").replaceChildren();
  } else {
    showResult(result, performance.now() - began);
  }
  showStream();
};

$("#sql").onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey) && !event.repeat) $("#run").click();
};

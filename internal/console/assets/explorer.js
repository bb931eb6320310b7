// Finding a database, and querying the one that is open.

import { $, bytes, call, cell, databaseLink, el, emptyRow, onNavigation, opened, plural } from "./shared.js";
import { Stream } from "./stream.js";

const MATCHES_SHOWN = 10;
const ROWS_SHOWN = 200;

// The directory is in order of name, so a search is one page that starts just before the prefix.
/** @type {(prefix: string) => Promise<void>} */
async function search(prefix) {
  const last = String.fromCharCode(prefix.charCodeAt(prefix.length - 1) - 1);
  const after = encodeURIComponent(`${prefix.slice(0, -1)}${last}~`);
  const page = await call(`v1/databases?after=${after}&limit=${MATCHES_SHOWN}`);
  const rows = page.databases.filter((d) => d.name.startsWith(prefix)).map((d) =>
    el("tr", {}, cell(databaseLink(d.name)), cell(d.nodes.join(" "))));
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

function open() {
  $("#writes").checked = false;
  stream?.close();
  stream = new Stream(opened(), call);
  showTransaction();
  $("#query-note").replaceChildren();
  $("#result").replaceChildren();
}

let stream;

function showTransaction() {
  $("#transaction").hidden = !stream.inTransaction;
  $("#writes").disabled = stream.inTransaction;
}

onNavigation(open);
addEventListener("beforeunload", (event) => stream.inTransaction && event.preventDefault());

/** @type {(value: {type: string, value?: string | number, base64?: string}) => HTMLElement} */
function valueCell({ type, value, base64 }) {
  if (type === "null") return el("td", { className: "quiet" }, "NULL");
  if (type !== "blob") return el("td", { title: value }, String(value));
  return el("td", { className: "quiet" }, `blob of ${bytes(atob(base64).length)}`);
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

$("#query").onsubmit = async (event) => {
  event.preventDefault();
  const used = stream;
  const began = performance.now();
  $("#run").disabled = true;
  try {
    const result = await used.execute($("#sql").value, $("#writes").checked);
    if (used === stream) showResult(result, performance.now() - began);
  } catch (error) {
    $("#query-note").className = "bad";
    $("#query-note").textContent = error.message;
    $("#result").replaceChildren();
  }
  if (used !== stream) used.close();
  showTransaction();
  $("#run").disabled = false;
};

$("#sql").onkeydown = (event) => {
  if (event.key === "Enter" && (event.ctrlKey || event.metaKey)) $("#run").click();
};

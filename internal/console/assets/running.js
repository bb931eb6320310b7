// Long statements and open transactions: all of them on the overview, and its own on a database's page.

import { $, call, databaseLink, el, emptyRow, every, onNavigation, opened, page, tableRows } from "./shared.js";

/** @typedef {{id: string, database: string, sql: string, seconds: number, node: string, state: string}} Query */

/** @type {Map<string, string>} why a cancellation failed, by id */
const failures = new Map();

/** @type {(query: Query) => HTMLElement} */
function cancelButton({ id }) {
  const onclick = async () => {
    await call(`v1/queries/${id}`, { method: "DELETE" }).catch((error) => failures.set(id, error.message));
    refresh();
  };
  return el("button", { className: "outline bad", onclick }, "Cancel");
}

/** @type {import("./shared.js").Column[]} */
const COLUMNS = [
  ["Database", (q) => databaseLink(q.database)],
  ["Time", (q) => `${q.seconds.toFixed(1)} s`, "n"],
  ["State", (q) => `${q.state} at ${q.node}`],
  ["SQL", (q) => el("div", { className: failures.has(q.id) ? "bad" : "" }, failures.get(q.id) ?? q.sql), "sql"],
  ["", cancelButton],
];

async function refresh() {
  if (page() === "list") return;
  const reply = await call("v1/queries").catch((error) => ({ queries: [], error }));
  const name = opened();
  const table = name ? $("#database-running table") : $("#running");
  if (table.matches(":active")) return; // a click has begun
  const queries = reply.queries.filter((q) => !name || q.database === name);
  const silent = reply.silent_nodes ? [emptyRow(`No answer from ${reply.silent_nodes.join(", ")}.`)] : [];
  table.replaceChildren(...tableRows(COLUMNS, queries, reply.error?.message ?? "None."), ...silent);
  $("#database-running").hidden = !name || queries.length === 0;
}

every(2000, refresh);
onNavigation(() => {
  $("#database-running").hidden = true;
  refresh();
});

// Long statements and open transactions: all of them on the overview, and its own on a database's page.

import { $, act, call, databaseLink, el, emptyRow, every, gapIn, onNavigation, opened, page, tableRows } from "./shared.js";

/** @typedef {{id: string, database: string, sql: string, seconds: number, node: string, state: string}} Query */

const ENDED = "ended";
const STILL_AFTER_CLICK = 1500; // milliseconds

/** @type {Map<string, string>} why a cancellation failed, by id */
const failures = new Map();
/** @type {Query[]} as they are shown */
let listed = [];
let clickedAt = -Infinity;

// The page may shift under a pointer that rests. A click then counts only for what the pointer had been moved to.
let aim = {};
/** @type {(event: MouseEvent) => void} */
const takeAim = ({ x, y, target }) => void (aim = { x: Math.floor(x), y: Math.floor(y), id: target.queryId });
addEventListener("pointermove", takeAim);
addEventListener("click", takeAim);
addEventListener("wheel", () => (aim = {}));

/** @type {(query: Query) => HTMLElement} */
function cancelButton({ id, state }) {
  const onclick = async ({ detail, x, y, target }) => {
    if (detail > 0 && Math.floor(x) === aim.x && Math.floor(y) === aim.y && id !== aim.id) return;
    [clickedAt, target.disabled] = [performance.now(), true];
    await act(`v1/queries/${id}`, { method: "DELETE" }).catch((error) => failures.set(id, error.message));
    refresh();
  };
  return el("button", { className: "outline bad", queryId: id, disabled: state === ENDED, onclick }, "Cancel");
}

/** @type {import("./shared.js").Column[]} */
const COLUMNS = [
  ["Database", (q) => databaseLink(q.database)],
  ["Time", (q) => `${q.seconds.toFixed(1)} s`, "n"],
  ["State", (q) => (q.state === ENDED ? "no longer listed" : `${q.state} at ${q.node}`)],
  ["SQL", (q) => el("div", { className: failures.has(q.id) ? "bad" : "" }, failures.get(q.id) ?? q.sql), "sql"],
  ["", cancelButton],
];

/** @type {(queries: Query[]) => Query[]} the same, with each that is shown in its old row, even if it has ended */
const inPlace = (queries) =>
  [...new Map([...listed.map((q) => ({ ...q, state: ENDED })), ...queries].map((q) => [q.id, q])).values()];

async function refresh() {
  if (page() === "list") return;
  const reply = await call("v1/queries").catch((error) => ({ queries: [], error }));
  const name = opened();
  const table = name ? $("#database-running table") : $("#running");
  if (table.matches(":active")) return; // a click has begun
  const queries = reply.queries.filter((q) => !name || q.database === name);
  listed = table.matches(":hover") || performance.now() - clickedAt < STILL_AFTER_CLICK ? inPlace(queries) : queries;
  const gap = gapIn(reply) ? [emptyRow(gapIn(reply))] : [];
  table.replaceChildren(...tableRows(COLUMNS, listed, reply.error?.message ?? "None."), ...gap);
  $("#database-running").hidden = !name || listed.length === 0;
}

every(2000, refresh);
onNavigation(() => {
  listed = [];
  $("#running").replaceChildren();
  $("#database-running").hidden = true;
  refresh();
});

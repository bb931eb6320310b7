// The lists behind the overview's counts. Each is read when it is opened, a page at a time.

import {
  $, USAGE_COLUMNS, asOfNow, bytes, call, count, databaseLink, every, gapIn, listLink, onNavigation, page, plural, tableRows,
} from "./shared.js";

const PAGE_SIZE = 100;
const ORDERS = { name: "Name", size: "Size", calls: "Calls", cpu: "CPU" };

/**
 * @typedef {object} List
 * @property {string} title
 * @property {string} path of its first page, with a query
 * @property {(reply: any) => any[]} items
 * @property {import("./shared.js").Column[]} columns
 * @property {(reply: any) => string} [note]
 * @property {boolean} [live] it has one page, which is read again and again
 * @property {number} [pageSize]
 * @property {string} [order] one of ORDERS, if it can be sorted
 */

/** @type {import("./shared.js").Column[]} */
const PLACE_COLUMNS = [["Database", (d) => databaseLink(d.name)], ["Nodes", (d) => d.nodes?.join(" ") ?? ""]];

/** @type {Record<string, (params: URLSearchParams) => List | Promise<List>>} */
const LISTS = {
  databases(params) {
    const columns = [...PLACE_COLUMNS, ...USAGE_COLUMNS];
    const lately = () => "Calls, rows and CPU are those of today and yesterday, in UTC.";
    const node = params.get("node");
    if (node) {
      const leading = params.has("leading");
      return {
        title: leading ? `Databases that ${node} leads` : `Databases on ${node}`, columns, note: lately, pageSize: PAGE_SIZE,
        path: `v1/databases?node=${encodeURIComponent(node)}`,
        items: (reply) => reply.databases.filter((d) => !leading || d.leader === node),
      };
    }
    const order = params.get("sort") ?? "name";
    return {
      title: "Databases", columns, order, pageSize: PAGE_SIZE, items: (reply) => reply.databases,
      path: order === "name" ? "v1/usage" : `v1/databases?sort=${encodeURIComponent(order)}`,
      note: order === "name" ? () => "Calls, rows and CPU are those of the last 90 days." : lately,
    };
  },
  troubled: (params) => ({
    title: `Databases that are ${params.get("state")?.replace("_", " ")}`,
    path: `v1/databases?state=${encodeURIComponent(params.get("state"))}`,
    pageSize: PAGE_SIZE, items: (reply) => reply.databases,
    columns: [...PLACE_COLUMNS, ["Condition", (d) => d.condition.replaceAll("_", " ")]],
  }),
  moving: () => ({
    title: "Databases that are moving", path: "v1/usage", pageSize: 10_000, columns: PLACE_COLUMNS,
    items: (reply) => reply.databases.filter((d) => d.moving),
  }),
  nodes: () => ({
    title: "Nodes", live: true, path: "v1/status", items: (reply) => reply.nodes,
    columns: [
      ["Node", (n) => n.name], ["State", (n) => n.state], ["Cell", (n) => String(n.cell)], ["Zone", (n) => n.zone],
      ["Address", (n) => n.http], ["Version", (n) => n.version ?? ""],
      ["Leaders", (n) => listLink(`databases?node=${n.name}&leading`, count(n.leaders)), "n"],
      ["Replicas", (n) => listLink(`databases?node=${n.name}`, count(n.replicas)), "n"],
      ["Awake", (n) => count(n.awake), "n"],
    ],
  }),
  migrations: () => ({
    title: "Migrations", live: true, path: "v1/migrations", items: (reply) => reply.migrations,
    columns: [
      ["Migration", (m) => m.name], ["State", (m) => m.state],
      ["Done", (m) => `${count(m.done)} of ${count(m.total)}`, "n"],
      ["Failed", (m) => listLink("failures", count(m.failed)), "n"],
    ],
  }),
  async failures() {
    const last = (await call("v1/migrations")).migrations.at(-1); // whose list has those of the earlier ones
    return {
      title: "Databases that refused a migration", items: (reply) => reply.failures,
      path: last ? `v1/migrations/${encodeURIComponent(last.name)}/failures` : "v1/migrations",
      columns: [
        ["Database", (f) => databaseLink(f.database)], ["Migration", (f) => f.migration],
        ["Error", (f) => f.message, "prose"],
      ],
    };
  },
  backup: () => ({
    title: "Problems of the backup", path: "v1/backup", items: (reply) => reply.problems,
    columns: [["State", (p) => p.state], ["Problem", (p) => p.message, "prose"]],
    note: (b) => (b.state === "off" ? "The backup is off."
      : `${bytes(b.bytes)} in ${b.url}, ${count(b.lag)} s of lag, ${plural(b.behind, "database")} behind.`),
  }),
  "set-aside": () => ({
    title: "Copies that are set aside", path: "v1/set-aside", items: (reply) => reply.copies,
    columns: [
      ["Database", (c) => databaseLink(c.name)], ["Node", (c) => c.node], ["Id", (c) => c.id],
      ["Size", (c) => bytes(c.size), "n"], ["Reason", (c) => c.reason, "prose"],
    ],
  }),
};

let visit = 0; // tells the latest navigation from those whose answers are still coming
/** @type {List | undefined} */
let live;

/** @type {(text: string, tone?: string) => void} */
function note(text, tone = "quiet") {
  Object.assign($("#list-note"), { textContent: text, className: tone });
}

/** @type {(list: List, shown: any[], after: string, ours: number, gap?: string) => Promise<void>} */
async function showPage(list, shown, after, ours, gap = "") {
  $("#list-more").hidden = true;
  const [route, query] = list.path.split("?");
  const params = new URLSearchParams(query);
  if (list.pageSize) params.set("limit", String(list.pageSize));
  if (after) params.set("after", after);
  const reply = await call(`${route}?${params}`, { timeout: 60_000 }).catch((error) => error);
  if (ours !== visit || (list.live && $("#list-table").matches(":active"))) return;
  if (reply instanceof Error) return note(reply.message, "bad");
  const items = [...shown, ...(list.items(reply) ?? [])];
  $("#list-table").replaceChildren(...tableRows(list.columns, items, "None."));
  gap ||= gapIn(reply);
  note(`${asOfNow()} ${gap || (list.note?.(reply) ?? "")}`, gap ? "warn" : "quiet");
  $("#list-more").hidden = !reply.next;
  $("#list-more").onclick = () => showPage(list, items, reply.next, ours, gap);
}

onNavigation(async () => {
  const ours = ++visit;
  live = undefined;
  if (page() !== "list") return;
  for (const part of ["#list-title", "#list-orders", "#list-table"]) $(part).replaceChildren();
  const [kind, query] = location.hash.slice(2).split("?");
  if (!Object.hasOwn(LISTS, kind)) return note("There is no such list.", "bad");
  note("Loading…");
  const list = await Promise.resolve(LISTS[kind](new URLSearchParams(query))).catch((error) => error);
  if (ours !== visit) return;
  if (list instanceof Error) return note(list.message, "bad");
  $("#list-title").textContent = list.title;
  $("#list-orders").replaceChildren(...Object.entries(list.order ? ORDERS : {}).map(([order, label]) =>
    Object.assign(listLink(`databases?sort=${order}`, label), { ariaCurrent: order === list.order ? "page" : null })));
  await showPage(list, [], "", ours);
  if (list.live && ours === visit) live = list;
});

every(2000, async () => live && showPage(live, [], "", visit));

// What all pages use: the API, the token, the address, and building elements.

export const $ = (selector) => document.querySelector(selector);

// Strings among the children become text, never markup: tenants choose what is shown here.
/** @type {(tag: string, properties?: object, ...children: (Node | string)[]) => HTMLElement} */
export function el(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

/** @type {(...children: (Node | string)[]) => HTMLElement} */
export const cell = (...children) => el("td", {}, ...children);
/** @type {(text: string) => HTMLElement} */
export const numberCell = (text) => el("td", { className: "n" }, text);
/** @type {(name: string) => HTMLElement} */
export const databaseLink = (name) => el("a", { href: `#${name}` }, name);
/** @type {(text: string) => HTMLElement} */
export const emptyRow = (text) =>
  el("tr", {}, el("td", { className: "quiet prose", colSpan: 9 }, text));

/** @type {(list: string, ...children: (Node | string)[]) => HTMLElement} */
export const listLink = (list, ...children) => el("a", { href: `#/${list}` }, ...children);

/**
 * A column of a table: its heading, what it shows of an item, and the class of its cells.
 * @typedef {[string, (item: any) => Node | string, string?]} Column
 */

/** @type {(columns: Column[], items: any[], ifNone: string) => HTMLElement[]} */
export function tableRows(columns, items, ifNone) {
  if (items.length === 0) return [emptyRow(ifNone)];
  const row = (tag, content) =>
    el("tr", {}, ...columns.map((column) => el(tag, { className: column[2] ?? "" }, content(column))));
  return [row("th", ([heading]) => heading), ...items.map((item) => row("td", ([, show]) => show(item)))];
}

/** @type {Column[]} */
export const USAGE_COLUMNS = [
  ["Size", (u) => bytes(u.size), "n"],
  ["Calls", (u) => count(u.calls), "n"],
  ["Rows written", (u) => count(u.rows_written), "n"],
  ["Rows returned", (u) => count(u.rows_returned), "n"],
  ["CPU", (u) => `${u.cpu_seconds.toFixed(2)} s`, "n"],
];

// The URL's fragment is empty for the overview, /KIND?PARAMETERS for a list, or a database's name.
/** @type {() => "overview" | "list" | "database"} */
export const page = () => (!location.hash ? "overview" : location.hash[1] === "/" ? "list" : "database");

/** @type {() => string} the open database, if any, as part of a URL */
export const opened = () => (page() === "database" ? encodeURIComponent(location.hash.slice(1)) : "");

/** @param {() => unknown} show is called now, and whenever the address changes */
export function onNavigation(show) {
  addEventListener("hashchange", show);
  show();
}

/** @type {{id?: string}} the database that the address has led to. Its name may pass on while the page is open. */
export let shown;

onNavigation(() => {
  shown = {};
  for (const part of document.querySelectorAll("[data-page]")) part.hidden = part.dataset.page !== page();
});

// The second click of a double click would act again, or on whatever has taken the first one's place.
addEventListener("click", (event) => {
  if (event.detail < 2 || !event.target.closest("button")) return;
  event.preventDefault();
  event.stopPropagation();
}, { capture: true });

// every calls refresh, one call at a time, while someone is looking. An answer that takes
// long costs the nodes much, so it is asked for less often.
/** @type {(interval: number, refresh: () => Promise<unknown>) => Promise<void>} */
export async function every(interval, refresh) {
  while (!signedOut()) {
    const began = performance.now();
    if (!document.hidden) await refresh();
    const pause = Math.min(Math.max(10 * (performance.now() - began), interval), 5000);
    await new Promise((resolve) => setTimeout(resolve, pause));
  }
}

/** @type {(n: number) => string} */
export const count = (n) => Math.round(n).toLocaleString("en-US");
/** @type {(n: number, noun: string) => string} */
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

/** @type {(n: number) => string} */
export function bytes(n) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 4);
  const scaled = n / 1024 ** power;
  const digits = power > 0 && scaled < 10 ? 1 : 0;
  return `${scaled.toFixed(digits)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// call sends a GET, or with a body a POST. It throws an Error with the node's message, which is
// marked refused if the request is known to have changed nothing.
/** @type {(path: string, options?: {body?: object, method?: string, timeout?: number}) => Promise<any>} */
export async function call(path, { body, method = body ? "POST" : "GET", timeout = 10_000 } = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    method,
    body: JSON.stringify(body),
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    redirect: "error",
    signal: AbortSignal.timeout(timeout),
  });
  const reply = await response.json();
  if (response.ok) return reply;
  // A token that may look stays, although it may do no more.
  const useless = response.status === 401 || (response.status === 403 && path === "v1/status");
  if (useless) askForToken(token ? reply.message : "");
  const refused = response.status < 500 || reply.code === "NOT_APPLIED";
  throw Object.assign(new Error(reply.message), { refused, status: response.status });
}

/** @type {(path: string, options: Parameters<typeof call>[1]) => Promise<any>} call, for a request that changes something */
export const act = (path, options) => call(path, options).catch((error) => {
  // A browser sends a request again, unseen, if its connection closes. These answers may be the repeat's.
  if (error.refused && [404, 409, 503].includes(error.status)) {
    throw new Error(`${error.message} (If the browser lost an answer and sent this again, the first may have taken effect: check.)`);
  }
  if (error.refused || error.message.startsWith("OUTCOME_UNKNOWN")) throw error;
  throw new Error("OUTCOME_UNKNOWN: there was no answer, so this may have taken effect.");
});

/** @type {(reply: any) => string} what a reply may lack, or "" */
export function gapIn({ incomplete, silent, silent_nodes: nodes = silent }) {
  if (nodes?.length) return `This may be incomplete: there was no answer from ${nodes.join(", ")}.`;
  return incomplete ? "This may be incomplete: some nodes did not answer, or have crashed." : "";
}

/** @type {(time: string) => string} with all of its digits, so that a restore can take it */
export const moment = (time) =>
  `${new Date(time).toISOString().slice(0, 19).replace("T", " ")}${/\.\d+/.exec(time)?.[0] ?? ""} UTC`;

export const asOfNow = () => `As of ${new Date().toISOString().slice(11, 19)} UTC.`;

export const signedOut = () => !$("#sign-in").hidden;

/** @type {(reason: string) => void} */
function askForToken(reason) {
  if (signedOut()) return;
  sessionStorage.removeItem("token");
  $("#main").hidden = $("#sign-out").hidden = true;
  $("#sign-in").hidden = false;
  $("#sign-in-error").textContent = reason;
  $("#token").focus();
}

$("#sign-in").onsubmit = (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", $("#token").value.replace(/[^!-~]/g, ""));
  location.reload();
};

$("#sign-out").hidden = !sessionStorage.getItem("token");
$("#sign-out").onclick = () => {
  sessionStorage.removeItem("token");
  location.reload();
};

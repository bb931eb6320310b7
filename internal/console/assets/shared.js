// What both halves of the page use: the API, the token, and building elements.

export const $ = (selector) => document.querySelector(selector);

// Strings among the children become text, never markup: tenants choose what is shown here.
export function el(tag, properties = {}, ...children) {
  const element = Object.assign(document.createElement(tag), properties);
  element.append(...children);
  return element;
}

export const cell = (...children) => el("td", {}, ...children);
export const numberCell = (text) => el("td", { className: "n" }, text);
export const databaseLink = (name) => el("a", { href: `#${name}` }, name);
export const emptyRow = (text) =>
  el("tr", {}, el("td", { className: "quiet", colSpan: 3 }, text));

export const count = (n) => Math.round(n).toLocaleString("en-US");
export const plural = (n, noun) => `${count(n)} ${noun}${n === 1 ? "" : "s"}`;

export function bytes(n) {
  const power = Math.min(Math.floor(Math.log2(Math.max(n, 1)) / 10), 4);
  const scaled = n / 1024 ** power;
  const digits = power > 0 && scaled < 10 ? 1 : 0;
  return `${scaled.toFixed(digits)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
}

// call sends a GET, or with a body a POST. It throws an Error with the node's message, which is
// marked refused if the request is known to have changed nothing.
export async function call(path, { body, timeout = 10_000 } = {}) {
  const token = sessionStorage.getItem("token");
  const response = await fetch(path, {
    method: body ? "POST" : "GET",
    body: JSON.stringify(body),
    headers: token ? { Authorization: `Bearer ${token}` } : {},
    redirect: "error",
    signal: AbortSignal.timeout(timeout),
  });
  const reply = await response.json();
  if (response.ok) return reply;
  if (response.status === 401 || response.status === 403) askForToken(token ? reply.message : "");
  const refused = response.status < 500 || reply.code === "NOT_APPLIED";
  throw Object.assign(new Error(reply.message), { refused });
}

export const signedOut = () => !$("#sign-in").hidden;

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

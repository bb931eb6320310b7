// The verdict and the overview. What it is sent does not grow with the number of databases.

import {
  $, bytes, call, cell, count, databaseLink, el, emptyRow, every, listLink, numberCell, plural, signedOut,
} from "./shared.js";

const CHART_POINTS = 60;
const NODES_SHOWN = 12;
const BUSIEST_SHOWN = 7;
const PATIENCE = 4000; // milliseconds, after which the last verdict no longer stands

const samples = []; // the last CHART_POINTS overviews' figures
let overview; // the last one
let migrations = [];
let recoveryPeak = 0; // the most replicas that the current recovery has had to do
let allNodes = false;
let findingsShown;

every(1000, async () => {
  const overdue = setTimeout(() => showSilence({}), PATIENCE);
  try {
    overview = await call("v1/status", { timeout: 15000 });
  } catch (error) {
    if (!signedOut()) showSilence(error);
    return;
  } finally {
    clearTimeout(overdue);
  }
  samples.push({ rate: overview.rate, p99: overview.p99_ms });
  if (samples.length > CHART_POINTS) samples.shift();
  showVerdict();
  showFigures();
  showWork();
  showNodes();
  showBusiest();
});

every(2000, async () => {
  // If this fails the verdict says why; the last known progress stays.
  migrations = await call("v1/migrations").then((reply) => reply.migrations, () => migrations);
});

/** @type {(tone: string, headline: string, details: (Node | string)[], stale?: boolean) => void} */
function setVerdict(tone, headline, details, stale = false) {
  $("#main").hidden = signedOut();
  $("#live").classList.toggle("stale", stale);
  $("#verdict").className = tone;
  $("#headline").textContent = headline;
  $("#details").replaceChildren(...details);
  document.title = tone === "good" ? "Flotilla" : `${headline} · Flotilla`;
}

/** @type {(error: Error) => void} */
function showSilence(error) {
  const others = (overview?.nodes ?? [])
    .filter((node) => node.state === "up" && node.http !== location.host)
    .slice(0, 4)
    .map((node) => el("a", { href: `//${node.http}/` }, node.name));
  const reason = error.name === "Error" ? error.message : "It does not answer.";
  const advice = others.length > 0 ? " Try another:" : "";
  setVerdict("bad", "Lost contact with this node", [reason, advice, ...others], true);
}

// The verdict is the server's, so the page cannot disagree with `flotilla status`.
function showVerdict() {
  const { state, problems, warnings } = overview;
  const brief = (p) =>
    p.kind === "node_down" && p.count === 1 ? `${p.details[0]} down` : p.summary;
  const summary = [problems.map(brief).join(" · ")];
  if (state === "healthy") {
    setVerdict("good", "Nothing at risk", ["Every database is accounted for and takes writes."]);
  } else if (state === "at_risk") {
    setVerdict("warn", "At risk", summary);
  } else {
    setVerdict("bad", "Unavailable", summary);
  }
  showFindings([...problems, ...warnings]);
}

/** @type {(finding: {kind: string, state: string, summary: string}) => string} the list of what it counts */
function listOf({ kind, state, summary }) {
  if (kind.includes("backup")) return "backup";
  if (kind.includes("migration")) return "failures";
  if (kind.includes("aside") || kind.includes("fork")) return "set-aside";
  return /^[\d,]+ databases?\b/.test(summary) && state !== "healthy" ? `troubled?state=${state}` : "nodes";
}

// replaceLinks is replaceChildren, unless nothing would change or a click has begun.
/** @type {(parent: Element, ...children: (Node | string)[]) => void} */
function replaceLinks(parent, ...children) {
  const next = el(parent.tagName, {}, ...children);
  if (next.innerHTML !== parent.innerHTML && !parent.matches(":has(a:active)")) parent.replaceChildren(...next.childNodes);
}

/** @type {(findings: Record<string, any>[]) => void} */
function showFindings(findings) {
  const shown = JSON.stringify(findings);
  if (shown === findingsShown) return; // or a command could not be selected and copied
  findingsShown = shown;
  const withCode = (text) => text.split("`").map((part, i) => (i % 2 ? el("code", {}, part) : part));
  $("#findings").hidden = findings.length === 0;
  $("#findings").replaceChildren(...findings.map((f) => el("li", {},
    listLink(listOf(f), el("strong", { className: f.state === "unavailable" ? "bad" : "warn" }, f.summary)),
    f.details ? ` (${f.details.join("; ")}). ` : ". ",
    el("span", { className: "quiet" }, ...withCode(f.advice)))));
}

function showFigures() {
  const sum = (key) => overview.nodes.reduce((total, node) => total + node[key], 0);
  const cells = overview.cells > 1 ? ` in ${overview.cells} cells` : "";
  $("#cluster").textContent = plural(overview.nodes.length, "node") + cells;
  $("#rate").textContent = count(overview.rate);
  $("#p99").textContent = overview.p99_ms > 0 ? `${overview.p99_ms.toFixed(1)} ms` : "–";
  $("#databases").textContent =
    (overview.estimated > 0 ? "≈ " : overview.incomplete ? "≥ " : "") + count(overview.databases);
  replaceLinks($("#awake"), listLink("nodes", `${plural(sum("replicas"), "replica")}, ${count(sum("awake"))} awake`));
  const { state, lag, bytes: saved } = overview.backup;
  const figures = state === "off" ? "" : `: ${count(lag)} s of lag, ${bytes(saved)}`;
  $("#backup").textContent = `Backup ${state}${figures}`;
  $("#backup").className = state === "off" || state === "ok" ? "quiet" : "warn";
  drawChart($("#rate-chart"), samples.map((sample) => sample.rate));
  drawChart($("#p99-chart"), samples.map((sample) => sample.p99));
}

// drawChart plots values from zero, the newest at the right edge.
/** @type {(svg: SVGElement, values: number[]) => void} */
function drawChart(svg, values) {
  const top = 1.1 * Math.max(...values, 1);
  const x = (i) => 100 - (100 * (values.length - 1 - i)) / (CHART_POINTS - 1);
  const line = values.map((value, i) => `${x(i)},${100 - (100 * value) / top}`).join(" ");
  svg.querySelector("polyline").setAttribute("points", line);
  svg.querySelector("polygon").setAttribute("points", `${x(0)},100 ${line} 100,100`);
}

/** @type {(text: string, value: number, max: number, className?: string) => HTMLElement} */
const task = (text, value, max, className = "") =>
  el("p", { className }, text, el("progress", { max: Math.max(max, 1), value }));

function showWork() {
  const { recovering, recovery_bytes: left, recovery_seconds: seconds, moving } = overview;
  const work = [];
  recoveryPeak = recovering > 0 ? Math.max(recoveryPeak, recovering) : 0;
  if (recovering > 0) {
    const time = seconds > 0 ? `, about ${count(seconds)} s` : "";
    const text = `Recovering ${plural(recovering, "replica")}: ${bytes(left)}${time} to go`;
    work.push(task(listLink("troubled?state=at_risk", text), recoveryPeak - recovering, recoveryPeak));
  }
  if (moving > 0) work.push(el("p", {}, listLink("moving", `Moving ${plural(moving, "database")}`)));
  const m = migrations.find((m) => m.state !== "done") ?? migrations.at(-1);
  if (m) {
    const failed = m.failed > 0 ? `, ${count(m.failed)} failed` : "";
    const text = `Migration ${m.name} ${m.state}: ${count(m.done)} of ${count(m.total)}${failed}`;
    work.push(task(listLink(failed ? "failures" : "migrations", text), m.done, m.total, failed ? "warn" : ""));
  }
  replaceLinks($("#work"), ...work);
}

function showNodes() {
  // In a large cluster, the few that fit are those in trouble and then the busiest.
  let nodes = overview.nodes;
  const crowded = nodes.length > NODES_SHOWN;
  if (crowded && !allNodes) {
    const urgency = (node) => (node.state === "up" ? node.cpu : 1000);
    nodes = nodes.toSorted((a, b) => urgency(b) - urgency(a)).slice(0, NODES_SHOWN);
  }
  replaceLinks($("#nodes tbody"), ...nodes.map(nodeRow));
  $("#all-nodes").hidden = !crowded;
  $("#all-nodes").textContent = allNodes ? "Show fewer" : `Show all ${overview.nodes.length}`;
}

$("#all-nodes").onclick = () => {
  allNodes = !allNodes;
  showNodes();
};

/** @type {(node: Record<string, any>) => HTMLElement} */
function nodeRow(node) {
  const tone = { up: "good", down: "bad" }[node.state] ?? "warn";
  const row = el("tr", { id: `node-${node.name}` },
    cell(node.name, el("span", { className: "quiet" }, node.zone ? ` · ${node.zone}` : "")),
    el("td", { className: `state ${tone}` }, node.state));
  if (node.state === "down") {
    row.append(el("td", { colSpan: 7 }));
    return row;
  }
  row.append(
    cell(el("progress", { value: node.cpu }), `${count(100 * node.cpu)}%`),
    ...[
      count(node.load), node.entries_per_sync > 0 ? node.entries_per_sync.toFixed(1) : "–",
      listLink(`databases?node=${node.name}&leading`, count(node.leaders)),
      listLink(`databases?node=${node.name}`, count(node.replicas)),
      bytes(node.log_bytes), bytes(node.disk_free),
    ].map(numberCell));
  return row;
}

function showBusiest() {
  // Rows that moved under the pointer would be hard to click.
  if ($("#busiest tbody").matches(":has(a:hover, a:focus-visible)")) return;
  const rows = (overview.busiest ?? []).slice(0, BUSIEST_SHOWN).map((d) =>
    el("tr", {}, cell(databaseLink(d.name)), cell(d.leader), numberCell(count(d.rate))));
  $("#busiest tbody").replaceChildren(...(rows.length > 0 ? rows : [emptyRow("All are quiet.")]));
}

// The table of nodes, with the unhealthy ones first, and the age of that status.

import { fetchAnswer } from "./api.js";
import { createBar, createElement, formatBytes, formatCount, formatDuration, formatNumber, getElement } from "./elements.js";

const POLL_INTERVAL_MS = 5000;
/** The gateway gives the nodes 5 s. */
const REQUEST_TIMEOUT_MS = 8000;
/** An older status is stale even if no request has failed, as in a tab that was hidden. */
const MAX_AGE_MS = POLL_INTERVAL_MS + REQUEST_TIMEOUT_MS + 1000;
const MAX_SHOWN_PROBLEMS = 3;

let nodes = [];
let updateTime = null;
let isStale = false;

const isHealthy = (node) => node.state === "ready" && node.problems.length === 0;

function createRow(node) {
  const { disk, queue, problems, rates } = node;
  const createNumberCell = (text) => createElement("td", "number", node.state === "unreachable" ? "" : text);
  const diskSpace = disk
    ? [createBar(1 - disk.free_bytes / disk.total_bytes), `${formatBytes(disk.free_bytes)} free of ${formatBytes(disk.total_bytes)}`]
    : [];
  const hiddenCount = problems.length - MAX_SHOWN_PROBLEMS;
  const lines = [...problems.slice(0, MAX_SHOWN_PROBLEMS), ...(hiddenCount > 0 ? [`and ${hiddenCount} more`] : [])];
  return createElement(
    "tr",
    isStale ? "stale" : isHealthy(node) ? "" : "unhealthy",
    createElement("td", "", node.name),
    isStale ? createElement("td", "state", "unknown") : createElement("td", `state ${node.state}`, node.state),
    createElement("td", "", node.address),
    createNumberCell(rates ? rates.scans.toFixed(rates.scans < 10 ? 1 : 0) : ""),
    createNumberCell(rates ? rates.cores.toFixed(2) : ""),
    createNumberCell(formatNumber(node.replica_count)),
    createNumberCell(formatNumber(node.leader_count)),
    createNumberCell(queue ? formatNumber(queue.waiting_count) : ""),
    createNumberCell(queue ? `${queue.delay_ms.toFixed(1)} ms` : ""),
    createElement("td", "", ...diskSpace),
    createNumberCell(formatDuration(node.uptime_seconds)),
    createElement("td", "", ...lines.map((line) => createElement("p", "error", line))),
  );
}

function renderNodes() {
  const healthyCount = nodes.filter(isHealthy).length;
  const state = isStale || healthyCount === 0 ? "unreachable" : healthyCount === nodes.length ? "ready" : "recovering";
  getElement("health").textContent = isStale ? "Status unknown" : `${healthyCount} of ${formatCount(nodes.length, "node")} healthy`;
  getElement("health").className = `state ${state}`;
  const filter = getElement("node-filter").value.toLowerCase();
  const shownNodes = nodes.filter((node) => `${node.name} ${node.state}`.toLowerCase().includes(filter));
  shownNodes.sort((first, second) => isHealthy(first) - isHealthy(second));
  getElement("nodes").replaceChildren(...shownNodes.map(createRow));
  fitUnhealthyRows();
}

/** Makes the list high enough that only healthy nodes need scrolling. */
function fitUnhealthyRows() {
  const table = getElement("nodes").parentElement;
  const lastRow = [...table.querySelectorAll("tr.unhealthy")].at(-1);
  table.parentElement.style.setProperty("--unhealthy-height", `${lastRow ? lastRow.offsetTop + lastRow.offsetHeight : 0}px`);
}

function markStale() {
  isStale = true;
  renderNodes();
}

function showAge() {
  if (updateTime === null) return;
  const ageMs = Date.now() - updateTime;
  getElement("status-age").textContent = `Updated ${formatDuration(ageMs / 1000)} ago`;
  if (ageMs > MAX_AGE_MS && !isStale) markStale();
}

/** Derives rates from the counters of two answers, unless the node has restarted between them. */
function updateNodes(newNodes) {
  const earlierNodes = new Map(nodes.map((node) => [node.name, node]));
  const seconds = (Date.now() - updateTime) / 1000;
  const addRates = (node) => {
    const earlier = earlierNodes.get(node.name);
    if (!node.pid || earlier?.pid !== node.pid || node.cpu_seconds < earlier.cpu_seconds) return node;
    const [scans, cores] = ["scan_count", "cpu_seconds"].map((name) => (node[name] - earlier[name]) / seconds);
    return { ...node, rates: { scans, cores } };
  };
  [nodes, updateTime, isStale] = [newNodes.map(addRates), Date.now(), false];
  renderNodes();
  showAge();
}

/** Calls `showTables` with the names of the tables in each answer. */
export async function watchStatus(showTables) {
  setInterval(showAge, 1000);
  for (;;) {
    if (!document.hidden || updateTime === null) {
      const status = await fetchAnswer("status", "status", {}, REQUEST_TIMEOUT_MS);
      if (status) updateNodes(status.nodes);
      else markStale();
      if (status?.tables) showTables(status.tables);
    }
    await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
  }
}

getElement("node-filter").addEventListener("input", renderNodes);
window.addEventListener("resize", fitUnhealthyRows);
document.addEventListener("visibilitychange", showAge);

// The table of nodes, with the unhealthy ones first.

import { createBar, createElement, formatBytes, formatCount, formatNumber, getElement } from "./elements.js";

const MAX_SHOWN_PROBLEMS = 3;

const isHealthy = (node) => node.state === "ready" && node.problems.length === 0;

function formatUptime(seconds) {
  const [length, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([length]) => seconds >= 2 * length) ?? [1, "s"];
  return `${Math.floor(seconds / length)} ${unit}`;
}

function createRow(node) {
  const { disk, queue, problems } = node;
  const createNumberCell = (text) => createElement("td", "number", node.state === "unreachable" ? "" : text);
  const diskUse = disk ? [createBar(1 - disk.free_bytes / disk.total_bytes), `${formatBytes(disk.free_bytes)} free`] : [];
  const hiddenCount = problems.length - MAX_SHOWN_PROBLEMS;
  const lines = [...problems.slice(0, MAX_SHOWN_PROBLEMS), ...(hiddenCount > 0 ? [`and ${hiddenCount} more`] : [])];
  return createElement(
    "tr",
    "",
    createElement("td", "", node.name),
    createElement("td", `state ${node.state}`, node.state),
    createElement("td", "", node.address),
    createNumberCell(formatNumber(node.replica_count)),
    createNumberCell(formatNumber(node.leader_count)),
    createNumberCell(queue ? formatNumber(queue.waiting_count) : ""),
    createNumberCell(queue ? `${queue.delay_ms.toFixed(1)} ms` : ""),
    createElement("td", "", ...diskUse),
    createNumberCell(formatUptime(node.uptime_seconds)),
    createElement("td", "", ...lines.map((line) => createElement("p", "error", line))),
  );
}

export function renderNodes(nodes) {
  const healthyCount = nodes.filter(isHealthy).length;
  getElement("health").textContent = `${healthyCount} of ${formatCount(nodes.length, "node")} healthy`;
  getElement("health").className = `state ${healthyCount === nodes.length ? "ready" : "recovering"}`;
  const filter = getElement("node-filter").value.toLowerCase();
  const shownNodes = nodes.filter((node) => `${node.name} ${node.state}`.toLowerCase().includes(filter));
  shownNodes.sort((first, second) => isHealthy(first) - isHealthy(second));
  getElement("nodes").replaceChildren(...shownNodes.map(createRow));
}

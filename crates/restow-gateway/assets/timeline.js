// The reorganizations of a table, newest first.

import { createBar, createElement, formatBytes, formatCount, formatNumber, formatTime, getElement } from "./elements.js";

/** An organizer describes a commit as "organize: CHANGE: REASON". */
function splitDescription(description) {
  return description.match(/^organize: (.*): (.*)$/s)?.slice(1) ?? [description, ""];
}

function createFactor({ rows_scanned_before: before, rows_scanned_after: after }) {
  const factor = Math.max(before, after, 1) / Math.max(Math.min(before, after), 1);
  const [className, direction] = after <= before ? ["ready", "fewer"] : ["recovering", "more"];
  return createElement("span", `factor ${className}`, `${factor.toFixed(1)}× ${direction} rows`);
}

function createGainChart({ rows_scanned_before: before, rows_scanned_after: after }) {
  const cells = Object.entries({ before, after }).flatMap(([label, rowCount]) => [
    createElement("span", "", label),
    createBar(rowCount / Math.max(before, after, 1)),
    createElement("span", "number", `${formatNumber(rowCount)} rows per query`),
  ]);
  return createElement("div", "gain note", ...cells);
}

function createItem(commit) {
  const [change, reason] = splitDescription(commit.description);
  const gain = commit.measured_gain;
  const origin = `${formatTime(commit.time)} UTC · ${commit.author} · container ${commit.container} · version ${commit.version}`;
  const blocks = `blocks +${commit.added_block_count} −${commit.removed_block_count}`;
  return createElement(
    "li",
    "",
    createElement("p", "", gain ? createFactor(gain) : "", createElement("strong", "", change)),
    createElement("p", "note", origin),
    createElement("p", "", reason),
    createElement("p", "note", `Wrote ${formatBytes(commit.byte_count)} · ${formatCount(commit.row_count, "row")} · ${blocks}`),
    gain ? createGainChart(gain) : "",
  );
}

/** `commits` is null while they are unknown. */
export function renderTimeline(commits) {
  getElement("timeline-summary").textContent = commits ? `${commits.length} in the last 1,000 table versions` : "";
  getElement("timeline").replaceChildren(...(commits ?? []).map(createItem));
}

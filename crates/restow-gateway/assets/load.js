// The containers and the partitions of a table, with the busiest first.

import { createBar, createButton, createElement, createRow, formatEstimate, formatNumber, getElement } from "./elements.js";

const FIRST_ROW_COUNT = 20;

/** `createCells` also gets the item's share of the total `field`, as a bar and a percentage. */
function renderRanking(id, items, field, createCells) {
  const total = items.reduce((sum, item) => sum + item[field], 0) || 1;
  const sorted = items.toSorted((first, second) => second[field] - first[field]);
  const createShare = (share) => createElement("span", "", createBar(share), `${formatNumber(100 * share)}%`);
  const showRows = (count) => {
    const rows = sorted.slice(0, count).map((item) => createRow(createCells(item, createShare(item[field] / total))));
    if (count < items.length) rows.push(createRow([createButton(`Show all ${formatNumber(items.length)}`, () => showRows(Infinity))]));
    getElement(id).replaceChildren(...rows);
  };
  showRows(FIRST_ROW_COUNT);
  getElement(id).parentElement.hidden = items.length === 0;
}

/** `load` is null while it is unknown. */
export function renderLoad(load, selectContainer) {
  const containers = (load?.containers ?? []).filter((container) => container.query_count > 0);
  renderRanking("container-load", containers, "rows_scanned", ({ container, query_count, rows_scanned }, share) => [
    createButton(String(container), () => selectContainer(container)),
    formatEstimate(query_count),
    formatEstimate(rows_scanned / query_count),
    share,
  ]);
  renderRanking("partition-load", load?.partitions ?? [], "cores", (partition, share) => [
    `${partition.id} (${partition.key.join(", ")})`,
    partition.nodes.join(", "),
    partition.row_count === null ? "" : formatNumber(partition.row_count),
    partition.cores.toFixed(3),
    share,
  ]);
  const summary = load?.containers && containers.length === 0 ? "No container has a recent query." : "";
  getElement("load-summary").textContent = load?.is_partial ? "Partial: some nodes did not answer, and their load is missing." : summary;
}

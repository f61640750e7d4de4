// The global indexes of a table, and a map of one's partitions, coloured by their load.

import { Axis } from "./axis.js";
import { createBar, createButton, createElement, createRow, formatBytes, formatNumber, formatTime, getElement } from "./elements.js";
import { Plot } from "./plot.js";

/** Draws the shown map again. */
let drawMap = () => {};

function showMap(index, columns) {
  const axes = index.axes.map((name, position) =>
    Axis.fit(columns.find((column) => column.name === name) ?? { name }, index.cells.map((cell) => cell.bounds[position])),
  );
  const plot = new Plot(getElement("index-map"), { zones: index.cells, blocks: [], opened_block_count: 0 }, axes);
  const load = plot.maxHeat > 0 ? `the busiest uses ${plot.maxHeat.toPrecision(2)} cores` : "none has a recent query";
  getElement("index-map-caption").textContent = `The partitions of index ${index.id}: ${load}`;
  drawMap = () => plot.draw(axes, plot.maxHeat);
  drawMap();
}

function describeState({ is_serving: isServing, progress }) {
  const percentage = `${Math.floor(100 * progress)}%`;
  return isServing && progress === 1 ? "serving" : createElement("span", "", createBar(progress), `${isServing ? "serving" : "building"}, ${percentage}`);
}

function describeCoverage({ period, covered_container_count: coveredCount, container_count: count }) {
  return `${formatNumber(coveredCount)} of ${formatNumber(count)} containers${period ? `, ${period.map(formatTime).join(" to ")}` : ""}`;
}

export function renderIndexes(indexes, columns) {
  const createCells = (index) => [
    `${index.id} (${index.key.join(", ")})`,
    describeState(index),
    describeCoverage(index),
    formatBytes(index.byte_count),
    formatNumber(index.partition_count),
    `${formatNumber(index.built_copy_count)} of ${formatNumber(index.copy_count)}`,
    index.cells.length > 0 ? createButton("Show on the map", () => showMap(index, columns)) : "",
  ];
  getElement("indexes").replaceChildren(...indexes.map((index) => createRow(createCells(index))));
  getElement("index-panel").hidden = indexes.length === 0;
  const mapped = indexes.find((index) => index.cells.length > 0);
  getElement("index-figure").hidden = !mapped;
  drawMap = () => {};
  if (mapped) showMap(mapped, columns);
}

addEventListener("resize", () => drawMap());

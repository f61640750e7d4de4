// Draws the bounds of a container's zones on two columns, coloured by heat, and the outlines of its blocks.

import { formatCount, formatNumber, formatTime, getElement } from "./elements.js";

const MARGIN = { left: 84, right: 10, top: 6, bottom: 42 };
/** From cold to hot, with increasing lightness. */
const HEAT_COLORS = [[52, 84, 150], [124, 76, 168], [212, 72, 110], [248, 142, 56], [252, 232, 110]];
const PLOT_COLOR = "#121826";
/** A zone of a few pixels would otherwise be invisible. */
const MIN_CELL_PIXELS = 3;

const canvas = getElement("map");
const tooltip = getElement("map-tooltip");
/** The cells in drawing order, and the axes. */
let plot = null;

function getHeatColor(share, opacity = 1) {
  const position = share * (HEAT_COLORS.length - 1);
  const index = Math.min(Math.floor(position), HEAT_COLORS.length - 2);
  const [low, high] = HEAT_COLORS.slice(index);
  return `rgb(${low.map((value, channel) => value + (high[channel] - value) * (position - index)).join(" ")} / ${opacity})`;
}

/** A bound that is not finite arrives as null, and is drawn at the edge. */
function createAxis(column, intervals) {
  const values = intervals.flat().filter((value) => value !== null);
  let min = values.reduce((least, value) => Math.min(least, value), values[0] ?? 0);
  let max = values.reduce((greatest, value) => Math.max(greatest, value), min);
  if (min === max) [min, max] = [min - 1, max + 1];
  const formatValue = (value) => (column.is_time ? formatTime(value) : String(Number(value.toPrecision(6))));
  return { ...column, min, max, formatValue, getShare: (value) => (value - min) / (max - min) };
}

function listTicks({ min, max, is_time }) {
  if (is_time) return [0.1, 0.5, 0.9].map((share) => min + share * (max - min));
  const magnitude = 10 ** Math.floor(Math.log10((max - min) / 7));
  const step = magnitude * [1, 2, 5, 10].find((factor) => (max - min) / (magnitude * factor) <= 8);
  return Array.from({ length: 9 }, (_, index) => (Math.ceil(min / step) + index) * step).filter((tick) => tick <= max);
}

function drawAxes(context, width, height) {
  const [x, y] = plot.axes;
  context.fillStyle = getComputedStyle(canvas).color;
  context.font = "12px system-ui, sans-serif";
  context.textBaseline = "middle";
  context.textAlign = "right";
  for (const tick of listTicks(y)) {
    const label = y.formatValue(tick);
    context.fillText(y.is_time ? label.slice(5, 16) : label, -6, height * (1 - y.getShare(tick)), MARGIN.left - 22);
  }
  context.textAlign = "center";
  for (const tick of listTicks(x)) context.fillText(x.formatValue(tick), width * x.getShare(tick), height + 13);
  context.fillText(x.name, width / 2, height + 32);
  context.rotate(-Math.PI / 2);
  context.fillText(y.name, -height / 2, 8 - MARGIN.left);
}

function drawPlot() {
  if (!plot) return;
  canvas.width = canvas.clientWidth * devicePixelRatio;
  canvas.height = canvas.clientHeight * devicePixelRatio;
  const width = canvas.clientWidth - MARGIN.left - MARGIN.right;
  const height = canvas.clientHeight - MARGIN.top - MARGIN.bottom;
  const context = canvas.getContext("2d");
  context.scale(devicePixelRatio, devicePixelRatio);
  context.translate(MARGIN.left, MARGIN.top);
  context.fillStyle = PLOT_COLOR;
  context.fillRect(0, 0, width, height);
  const getRectangle = ({ bounds }) => {
    const [[left, right], [bottom, top]] = plot.axes.map((axis, index) =>
      [bounds[index][0] ?? axis.min, bounds[index][1] ?? axis.max].map(axis.getShare),
    );
    const size = [width * (right - left), height * (top - bottom)].map((pixels) => Math.max(pixels, MIN_CELL_PIXELS));
    return [width * left, height * (1 - top), ...size];
  };
  for (const cell of plot.cells) {
    const share = Math.sqrt(cell.heat / (plot.maxHeat || 1));
    cell.rectangle = getRectangle(cell);
    context.fillStyle = getHeatColor(share, 0.3 + 0.5 * share);
    context.strokeStyle = getHeatColor(share);
    context.fillRect(...cell.rectangle);
    context.strokeRect(...cell.rectangle);
  }
  context.strokeStyle = "rgb(255 255 255 / 0.3)";
  for (const block of plot.blocks) context.strokeRect(...getRectangle(block));
  drawAxes(context, width, height);
}

function showTooltip(event) {
  const [x, y] = [event.offsetX - MARGIN.left, event.offsetY - MARGIN.top];
  const cell = plot?.cells.findLast(({ rectangle: [left, top, width, height] }) =>
    x >= left && x <= left + width && y >= top && y <= top + height,
  );
  tooltip.hidden = !cell;
  if (!cell) return;
  const ranges = plot.axes.map((axis, index) => {
    const [min, max] = cell.bounds[index].map((value) => (value === null ? "unbounded" : axis.formatValue(value)));
    return `${axis.name}: ${min} to ${max}`;
  });
  tooltip.textContent = [`${formatCount(cell.row_count, "row")}, heat ${formatNumber(cell.heat)}`, ...ranges].join("\n");
}

export function renderMap({ map, heat_error: heatError }, columns, container) {
  const hasAllZones = map.opened_block_count === map.blocks.length;
  const cells = [...map.zones, ...map.blocks.slice(map.opened_block_count)];
  const axes = map.axes.map((name, index) =>
    createAxis(columns.find((column) => column.name === name) ?? { name }, cells.map((cell) => cell.bounds[index])),
  );
  // Small cells are drawn last, so that large ones do not hide them.
  const getArea = ({ bounds: [x, y] }) => (x[1] - x[0]) * (y[1] - y[0]);
  cells.sort((first, second) => getArea(second) - getArea(first));
  plot = { axes, cells, blocks: map.blocks, maxHeat: cells.reduce((max, cell) => Math.max(max, cell.heat), 0) };
  const zones = formatCount(map.zones.length, "zone") + (hasAllZones ? "" : ` of the first ${map.opened_block_count}`);
  getElement("map-summary").textContent =
    `${formatCount(map.blocks.length, "block")} · ${zones} · replicas on ${container.replicas.join(", ")}`;
  getElement("legend").hidden = plot.maxHeat === 0;
  getElement("max-heat").textContent = `${formatNumber(plot.maxHeat)} of ${formatNumber(map.query_count)} recent queries`;
  getElement("heat-note").textContent = heatError ? `No heat is shown: ${heatError.message}` : "";
  getElement("map-view").hidden = false;
  drawPlot();
}

export function clearMap() {
  plot = null;
  getElement("map-view").hidden = true;
}

const gradientStops = Array.from({ length: 17 }, (_, index) => getHeatColor(Math.sqrt(index / 16)));
document.querySelector(".gradient").style.background = `linear-gradient(to right, ${gradientStops.join(", ")})`;
canvas.addEventListener("pointermove", showTooltip);
canvas.addEventListener("pointerleave", () => (tooltip.hidden = true));
addEventListener("resize", drawPlot);

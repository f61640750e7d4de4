// Sign-in, requests to the API, and the selection of a table, a container and axes.

import { formatCount, getElement, setOptions } from "./elements.js";
import { clearMap, renderMap } from "./map.js";
import { renderNodes } from "./nodes.js";
import { renderTimeline } from "./timeline.js";

const STATUS_INTERVAL_MS = 5000;

const [tableSelect, containerSelect, xSelect, ySelect] = ["table", "container", "x-axis", "y-axis"].map(getElement);
/** The running request of each panel. A new one aborts it, so an old answer cannot replace a newer one. */
const requests = new Map();
let nodes = [];
let tableNames = "";
let table = null;

/** Reloads the page, which discards everything that the token has read. */
function signOut(message) {
  sessionStorage.clear();
  sessionStorage.setItem("error", message);
  location.reload();
}

/** Returns the answer, or null after showing the error in `panel`. */
async function fetchAnswer(panel, endpoint, parameters = {}) {
  requests.get(panel)?.abort();
  const controller = new AbortController();
  requests.set(panel, controller);
  try {
    const response = await fetch(`api/${endpoint}?${new URLSearchParams(parameters)}`, {
      headers: { Authorization: `Bearer ${sessionStorage.getItem("token")}` },
      signal: controller.signal,
    });
    const answer = await response.json();
    if (response.status === 401) signOut(answer.error.message);
    getElement(`${panel}-error`).textContent = answer.error?.message ?? "";
    return response.ok ? answer : null;
  } catch (error) {
    if (!controller.signal.aborted) getElement(`${panel}-error`).textContent = `The request failed: ${error.message}`;
    return null;
  }
}

async function loadMap(axes) {
  const { name, columns, containers } = table;
  const container = containers.find(({ id }) => String(id) === containerSelect.value);
  if (!container) return;
  const answer = await fetchAnswer("map", "map", { table: name, container: container.id, ...axes });
  if (!answer) return clearMap();
  [xSelect.value, ySelect.value] = answer.map.axes;
  renderMap(answer, columns, container);
}

const getSelectedAxes = () => (xSelect.value && ySelect.value ? { x: xSelect.value, y: ySelect.value } : {});

async function loadTimeline(name) {
  renderTimeline((await fetchAnswer("timeline", "history", { table: name }))?.reorganizations);
}

async function loadTable() {
  const name = tableSelect.value;
  const isSameTable = name === table?.name;
  if (!isSameTable) {
    for (const panel of ["table", "map", "timeline"]) requests.get(panel)?.abort();
    for (const select of [containerSelect, xSelect, ySelect]) select.replaceChildren();
    getElement("table-summary").textContent = name ? "" : "This token can read no table.";
    table = null;
    clearMap();
    renderTimeline(null);
  }
  const answer = name && (await fetchAnswer("table", "table", { table: name }));
  if (!answer) return;
  table = { name, ...answer };
  const { row_count: rowCount, containers, columns, version } = table;
  getElement("table-summary").textContent =
    `${formatCount(rowCount, "row")} · ${formatCount(containers.length, "container")} · version ${version}`;
  const describeContainer = ({ id, row_count, is_sealed }) =>
    [String(id), `${id}: ${formatCount(row_count, "row")}${is_sealed ? "" : ", open"}`];
  const newest = containers.findLast((container) => container.row_count > 0) ?? containers[0];
  setOptions(containerSelect, containers.map(describeContainer), String(newest?.id));
  const axisOptions = columns.filter((column) => column.is_axis).map((column) => [column.name, column.name]);
  for (const select of [xSelect, ySelect]) setOptions(select, axisOptions, "");
  await Promise.all([loadMap(getSelectedAxes()), loadTimeline(name)]);
}

async function pollStatus() {
  const status = document.hidden && nodes.length > 0 ? undefined : await fetchAnswer("status", "status");
  setTimeout(pollStatus, STATUS_INTERVAL_MS);
  if (status === null) getElement("health").textContent = "";
  if (!status) return;
  nodes = status.nodes;
  renderNodes(nodes);
  // Replacing the options would close the open list, so that is done only after a change.
  if (status.tables && JSON.stringify(status.tables) !== tableNames) {
    tableNames = JSON.stringify(status.tables);
    setOptions(tableSelect, status.tables.map((name) => [name, name]));
    if (tableSelect.value !== table?.name) await loadTable();
  }
}

function showPage() {
  const isSignedIn = sessionStorage.getItem("token") !== null;
  getElement("sign-in").hidden = isSignedIn;
  getElement("console").hidden = getElement("sign-out").hidden = !isSignedIn;
  getElement("sign-in-error").textContent = sessionStorage.getItem("error") ?? "";
  sessionStorage.removeItem("error");
  if (isSignedIn) pollStatus();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  sessionStorage.setItem("token", getElement("token").value.trim());
  getElement("token").value = "";
  showPage();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("node-filter").addEventListener("input", () => renderNodes(nodes));
getElement("refresh").addEventListener("click", loadTable);
tableSelect.addEventListener("change", loadTable);
for (const select of [containerSelect, xSelect, ySelect]) {
  select.addEventListener("change", () => loadMap(getSelectedAxes()));
}
showPage();

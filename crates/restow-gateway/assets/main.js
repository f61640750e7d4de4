// Sign-in, and the selection of a table, a container, axes and a commit to compare.

import { abortRequest, fetchAnswer, signOut } from "./api.js";
import { createRow, formatCount, formatDuration, getElement, setOptions } from "./elements.js";
import { renderIndexes } from "./indexes.js";
import { renderLoad } from "./load.js";
import { clearMap, renderMap } from "./map.js";
import { watchStatus } from "./nodes.js";
import { watchQueries } from "./queries.js";
import { renderTimeline } from "./timeline.js";

const [tableSelect, containerSelect, xSelect, ySelect] = ["table", "container", "x-axis", "y-axis"].map(getElement);
/** What the user has chosen: `table` with its `tableId`, `container`, `x`, `y` and a commit's `version`. It survives a reload. */
let selection = JSON.parse(sessionStorage.getItem("selection")) ?? {};
let tableNames = "";
let table = null;

function saveSelection(newSelection) {
  selection = newSelection;
  sessionStorage.setItem("selection", JSON.stringify(selection));
}

async function loadMap() {
  abortRequest("map");
  clearMap();
  const container = table?.containers.find(({ id }) => String(id) === containerSelect.value);
  const version = container && selection.container === containerSelect.value ? selection.version : undefined;
  getElement("comparison").hidden = version === undefined;
  getElement("compared-version").textContent = version;
  if (!container) return;
  const { name, id, columns } = table;
  const fetchMap = (parameters) => fetchAnswer("map", "map", { table: name, table_id: id, container: container.id, ...parameters });
  const axes = xSelect.value && ySelect.value ? { x: xSelect.value, y: ySelect.value } : {};
  const answers = [await fetchMap(version === undefined ? axes : { ...axes, version })];
  if (!answers[0]) return;
  const [x, y] = answers[0].map.axes;
  [xSelect.value, ySelect.value] = [x, y];
  if (version !== undefined) answers.push(await fetchMap({ x, y, version: version - 1 }));
  if (answers.at(-1)) renderMap(answers, columns, container);
}

function selectContainer(id, version) {
  containerSelect.value = String(id);
  saveSelection({ ...selection, table: table.name, container: String(id), version });
  loadMap();
  getElement("layout").scrollIntoView({ block: "nearest" });
}

function selectAxes() {
  saveSelection({ ...selection, table: table.name, x: xSelect.value, y: ySelect.value });
  loadMap();
}

function describeMissingTable() {
  if (selection.table) return `Table "${selection.table}" has been renamed or dropped.`;
  return "There is no table that this token can read.";
}

function clearTable() {
  table = null;
  for (const panel of ["table", "timeline", "load"]) abortRequest(panel);
  for (const id of ["container", "x-axis", "y-axis", "columns", "table-age"]) getElement(id).replaceChildren();
  getElement("table-summary").textContent = tableSelect.value ? "" : describeMissingTable();
  loadMap();
  renderTimeline(null);
  renderLoad(null);
  renderIndexes([], []);
}

function renderTable({ row_count: rowCount, containers, columns, version }) {
  getElement("table-summary").textContent =
    `${formatCount(rowCount, "row")} · ${formatCount(containers.length, "container")} · version ${version}`;
  getElement("columns").replaceChildren(...columns.map((column) => createRow([column.name, column.type])));
  const describeContainer = ({ id, row_count, is_sealed }) =>
    [String(id), `${id}: ${formatCount(row_count, "row")}${is_sealed ? "" : ", open"}`];
  const newest = containers.findLast((container) => container.row_count > 0) ?? containers[0];
  setOptions(containerSelect, containers.map(describeContainer), selection.container, String(newest?.id));
  const axisOptions = columns.filter((column) => column.is_axis).map((column) => [column.name, column.name]);
  setOptions(xSelect, axisOptions, selection.x, "");
  setOptions(ySelect, axisOptions, selection.y, "");
}

function showTableAge() {
  if (table) getElement("table-age").textContent = `Loaded ${formatDuration((Date.now() - table.loadTime) / 1000)} ago`;
}

async function loadTable() {
  const name = tableSelect.value;
  if (name && name !== selection.table) saveSelection({ table: name });
  if (name !== table?.name) clearTable();
  const answer = name && (await fetchAnswer("table", "table", { table: name }));
  if (!answer) return;
  // The containers and versions of a replaced table are unrelated to those of its successor.
  if (answer.id !== selection.tableId) saveSelection({ table: name, tableId: answer.id, x: selection.x, y: selection.y });
  table = { name, loadTime: Date.now(), ...answer };
  renderTable(table);
  showTableAge();
  loadMap();
  const parameters = { table: name, table_id: table.id };
  fetchAnswer("timeline", "history", parameters).then((history) => renderTimeline(history, selectContainer));
  fetchAnswer("load", "load", parameters).then((load) => {
    renderLoad(load, selectContainer);
    renderIndexes(load?.indexes ?? [], answer.columns);
  });
}

function showTables(names) {
  // Replacing the options would close the open list, so that is done only after a change.
  if (JSON.stringify(names) === tableNames) return;
  tableNames = JSON.stringify(names);
  setOptions(tableSelect, names.map((name) => [name, name]), selection.table, selection.table ? "" : names[0]);
  if (tableSelect.value !== table?.name) loadTable();
}

function showPage() {
  const isSignedIn = sessionStorage.getItem("token") !== null;
  getElement("sign-in").hidden = isSignedIn;
  getElement("console").hidden = getElement("sign-out").hidden = !isSignedIn;
  getElement("sign-in-error").textContent = sessionStorage.getItem("error") ?? "";
  sessionStorage.removeItem("error");
  if (!isSignedIn) return;
  watchStatus(showTables);
  watchQueries();
}

getElement("sign-in").addEventListener("submit", (event) => {
  event.preventDefault();
  const token = getElement("token").value.trim();
  getElement("token").value = "";
  // An HTTP header takes no other characters.
  if (/^[ -~]+$/.test(token)) sessionStorage.setItem("token", token);
  else sessionStorage.setItem("error", "A token has only printable ASCII characters; copy it again.");
  showPage();
});
getElement("sign-out").addEventListener("click", () => signOut(""));
getElement("refresh").addEventListener("click", loadTable);
getElement("show-current").addEventListener("click", () => selectContainer(containerSelect.value));
tableSelect.addEventListener("change", loadTable);
containerSelect.addEventListener("change", () => selectContainer(containerSelect.value));
for (const select of [xSelect, ySelect]) select.addEventListener("change", selectAxes);
setInterval(showTableAge, 1000);
showPage();

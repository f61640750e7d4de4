// The statements that this gateway is running, and their cancellation.

import { fetchAnswer } from "./api.js";
import { createButton, createRow, formatBytes, formatDuration, getElement } from "./elements.js";

const REFRESH_INTERVAL_MS = 2000;
const TIMEOUT_MS = 8000;
/** Behind a load balancer, only one gateway has the query. */
const MAX_CANCEL_ATTEMPT_COUNT = 32;

async function cancelQuery(id) {
  for (let attempt = 0; attempt < MAX_CANCEL_ATTEMPT_COUNT; attempt++) {
    if (await fetchAnswer("cancel", "cancel", { id }, TIMEOUT_MS, "POST")) return;
    if (!getElement("cancel-error").textContent.includes("another gateway")) return;
  }
}

/** A request aborts the running one of its panel, so each cancellation waits for the one before it. */
let lastCancellation = Promise.resolve();

function createCancelButton(id) {
  const button = createButton("Cancel", () => (lastCancellation = lastCancellation.then(() => cancelQuery(id))));
  // The panels above can grow and move the button between the press and the release.
  button.addEventListener("pointerdown", (event) => button.setPointerCapture(event.pointerId));
  return button;
}

/** The row of each listed query. Replacing one during a click would lose the click. */
const rows = new Map();

function renderQueries(queries) {
  for (const [id, row] of rows) {
    if (queries.some((query) => query.id === id)) continue;
    row.remove();
    rows.delete(id);
  }
  for (const { id, user, statement, seconds, memory_bytes } of queries) {
    if (!rows.has(id)) {
      rows.set(id, getElement("queries").appendChild(createRow([user, "", "", createCancelButton(id), statement])));
    }
    rows.get(id).cells[1].textContent = formatDuration(seconds);
    rows.get(id).cells[2].textContent = formatBytes(memory_bytes);
  }
  getElement("queries").parentElement.hidden = queries.length === 0;
}

export async function watchQueries() {
  const answer = await fetchAnswer("queries", "queries", {}, TIMEOUT_MS);
  renderQueries(answer?.queries ?? []);
  getElement("queries-summary").textContent = answer?.queries.length === 0 ? "None in this gateway." : "";
  setTimeout(watchQueries, REFRESH_INTERVAL_MS);
}

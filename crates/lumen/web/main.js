// Polls the peer while the tab is visible, and passes the results to the panels.

import { sendRequest, sleep, startSession } from "./api.js";
import { initializeAuthorRecords, updateAuthorRecords } from "./author-records.js";
import { initializeCoverage, updateCoverage } from "./coverage.js";
import { getElement, markCommands, setChildren } from "./dom.js";
import { formatLocalTime } from "./format.js";
import { renderImportLog } from "./import-log.js";
import { updateImport } from "./import.js";
import { initializeLookup, updateLookup } from "./lookup.js";
import { renderOverview } from "./overview.js";
import { initializeOwnRecords, updateOwnRecords } from "./own-records.js";
import { initializeRecordSearch, updateRecordSearch } from "./record-search.js";
import { initializeRegions, updateRegions } from "./regions.js";
import { renderNeighbors, renderRing } from "./ring.js";
import { updateTraffic } from "./traffic.js";
import { initializeDatasets, updateDatasets } from "./withdrawal.js";

const POLL_INTERVAL_MS = 1000;
const CATCH_UP_POLL_INTERVAL_MS = 250;
/** The figures are marked as old when a poll has taken this long. */
const SLOW_POLL_MS = 3000;
const POLL_TIMEOUT_MS = 15_000;

let updatedAt = null;

async function updatePanels() {
  const signal = AbortSignal.timeout(POLL_TIMEOUT_MS);
  const [status, { peers }, { imports }] = await Promise.all(["/v1/status", "/v1/peers", "/v1/imports"].map((path) => sendRequest(path, { signal })));
  await updateImport(imports);
  getElement("panels").hidden = false;
  updateCoverage(status, peers);
  renderOverview(status, imports);
  renderRing(status, peers);
  renderNeighbors(status, peers);
  renderImportLog(imports);
  updateTraffic(status);
  updateRegions(status);
  updateOwnRecords(status);
  updateRecordSearch(status);
  updateAuthorRecords(status);
  updateDatasets(status, imports);
  updateLookup(status);
  updatedAt = Date.now();
  return status;
}

function showConnectionError(message) {
  const age = message && updatedAt ? ` The figures below are old: from ${formatLocalTime(updatedAt)}.` : "";
  setChildren("connection-error", message ? markCommands(message + age) : []);
  getElement("panels").classList.toggle("stale", message !== "");
  getElement("state").hidden = message !== "";
}

/** Returns the milliseconds until the next poll. */
async function pollPeer() {
  const timer = setTimeout(showConnectionError, SLOW_POLL_MS, "The peer does not answer yet. If this lasts, run `lumen status`.");
  try {
    if (await startSession()) document.querySelectorAll(".notice.unauthorized").forEach((notice) => notice.remove());
    if (document.hidden) return CATCH_UP_POLL_INTERVAL_MS;
    const status = await updatePanels();
    showConnectionError("");
    if (status.sync.active_source_count > 0) return CATCH_UP_POLL_INTERVAL_MS;
  } catch (error) {
    showConnectionError(error.message);
  } finally {
    clearTimeout(timer);
  }
  return POLL_INTERVAL_MS;
}

initializeAuthorRecords();
initializeCoverage();
initializeDatasets();
initializeLookup();
initializeOwnRecords();
initializeRecordSearch();
initializeRegions();
while (true) await sleep(await pollPeer());

// Polls the peer while the tab is visible, and passes the results to the panels.

import { sendRequest, sleep, startSession } from "./api.js";
import { initializeCoverage, updateCoverage } from "./coverage.js";
import { getElement, setText } from "./dom.js";
import { initializeImport } from "./import.js";
import { initializeLookup } from "./lookup.js";
import { renderOverview } from "./overview.js";
import { initializeRegions, updateRegions } from "./regions.js";
import { renderNeighbors, renderRing } from "./ring.js";
import { updateTraffic } from "./traffic.js";

const POLL_INTERVAL_MS = 1000;
const CATCH_UP_POLL_INTERVAL_MS = 250;
const POLL_TIMEOUT_MS = 10_000;
const CONNECTION_MESSAGES = {
  unauthorized: "This tab is not logged in. A link works once, and a session ends when the peer restarts. Run `lumen open`.",
  unreachable: "The peer does not answer. If it has stopped, run `lumen run` and then `lumen open`.",
};

async function updatePanels() {
  const signal = AbortSignal.timeout(POLL_TIMEOUT_MS);
  const status = await sendRequest("/v1/status", { signal });
  const [{ peers }] = await Promise.all([sendRequest("/v1/peers", { signal }), updateRegions(status, signal)]);
  renderOverview(status);
  renderRing(status, peers);
  renderNeighbors(status, peers);
  updateTraffic(status);
  updateCoverage(status);
  return status;
}

function showConnectionError(message) {
  setText("connection-error", message);
  getElement("panels").classList.toggle("stale", message !== "");
  getElement("state").hidden = message !== "";
}

/** Returns the milliseconds until the next poll. */
async function pollPeer() {
  try {
    await startSession();
    if (document.hidden) return CATCH_UP_POLL_INTERVAL_MS;
    const status = await updatePanels();
    getElement("panels").hidden = false;
    showConnectionError("");
    if (status.sync.active_source_count > 0) return CATCH_UP_POLL_INTERVAL_MS;
  } catch (error) {
    showConnectionError(CONNECTION_MESSAGES[error.code] ?? error.message);
  }
  return POLL_INTERVAL_MS;
}

initializeCoverage();
initializeImport();
initializeLookup();
initializeRegions();
while (true) await sleep(await pollPeer());

// The network's records with this peer's author key. The search asks holders all around the ring, so it runs only on request.

import { sendRequest } from "./api.js";
import { createElement, createErrorNotice, createNotice, getElement, setChildren } from "./dom.js";
import { FIRST_CURSOR, formatCount, formatCursorShare, formatLocalTime, formatQuantity } from "./format.js";
import { createRecordTable } from "./own-records.js";
import { getWriteVersion } from "./snapshot.js";

const MAX_RECORD_COUNT = 1000;

let writeVersion = null;
/** The `writeVersion` at the start of the latest search, or null. */
let searchedVersion = null;

export function initializeAuthorRecords() {
  const button = getElement("find-author-records");
  button.addEventListener("click", async () => {
    if (button.ariaDisabled === "true") return;
    button.ariaDisabled = "true";
    await searchRecords().catch((error) => setChildren("author-records", createErrorNotice(error)));
    button.ariaDisabled = "false";
  });
}

export function updateAuthorRecords(status) {
  writeVersion = getWriteVersion(status);
  const isOutdated = searchedVersion !== null && searchedVersion !== writeVersion;
  getElement("author-records-warning").hidden = !isOutdated;
  getElement("author-records-panel").classList.toggle("stale", isOutdated);
}

async function searchRecords() {
  searchedVersion = writeVersion;
  const createDetail = (text) => createElement("p", { class: "muted" }, text);
  const records = [];
  let [cursor, isIncomplete] = [FIRST_CURSOR, false];
  while (cursor && records.length < MAX_RECORD_COUNT) {
    setChildren("author-records", createDetail(`Searching: ${formatCursorShare(cursor)} of the network.`));
    const page = await sendRequest(`/v1/records?author=me&limit=${MAX_RECORD_COUNT - records.length}&cursor=${cursor}`);
    records.push(...page.records);
    isIncomplete ||= page.uncovered_ranges.length > 0;
    cursor = page.next_cursor;
  }
  records.sort((left, right) => right.timestamp_us - left.timestamp_us);
  const detail = cursor
    ? `The search stopped at ${formatCount(records.length)} records, an arbitrary selection that need not have the newest. For all of them, run lumen export --author me.`
    : `Found ${formatQuantity(records.length, "record")} at ${formatLocalTime(Date.now())}.`;
  const warning = isIncomplete ? createNotice("error", "Part of the network did not answer, so records may be missing. Search again later.") : [];
  setChildren("author-records", createDetail(detail), warning, createRecordTable("Your records in the network", records));
}

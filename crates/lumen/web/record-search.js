// Finds the records that were written through this peer by text.

import { sendRequest } from "./api.js";
import { createElement, createErrorNotice, getElement, setChildren } from "./dom.js";
import { FIRST_CURSOR, formatCount, formatCursorShare, formatQuantity } from "./format.js";
import { createRecordTable } from "./own-records.js";

const MAX_RECORD_COUNT = 1000;

/** A new search ends the previous one. */
let searchCount = 0;

export function initializeRecordSearch() {
  getElement("record-search-form").addEventListener("submit", async (event) => {
    event.preventDefault();
    const searchNumber = ++searchCount;
    const showResult = (...elements) => searchNumber === searchCount && (setChildren("record-search-result", ...elements), true);
    await searchRecords(getElement("record-search-text").value, showResult).catch((error) => showResult(createErrorNotice(error)));
  });
}

/** `showResult` returns whether the search is still the latest. */
async function searchRecords(text, showResult) {
  const createDetail = (detail) => createElement("p", { class: "muted" }, detail);
  let [records, cursor] = [[], FIRST_CURSOR];
  while (cursor && records.length <= MAX_RECORD_COUNT) {
    if (!showResult(createDetail(`Searching: ${formatCursorShare(cursor)} of your records.`))) return;
    const page = await sendRequest(`/v1/write-search?${new URLSearchParams({ text, cursor })}`);
    [records, cursor] = [records.concat(page.records), page.next_cursor];
  }
  const detail = records.splice(MAX_RECORD_COUNT).length > 0
    ? `More than ${formatCount(MAX_RECORD_COUNT)} records match, and these are an arbitrary selection. Add a word, such as a date.`
    : `Found ${formatQuantity(records.length, "record")}.`;
  records.sort((left, right) => right.timestamp_us - left.timestamp_us);
  showResult(createDetail(detail), createRecordTable("Your matching records", records));
}

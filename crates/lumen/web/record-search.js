// Finds the records that were written through this peer by text.

import { sendRequest } from "./api.js";
import { createElement, createErrorNotice, getElement, setChildren } from "./dom.js";
import { FIRST_CURSOR, formatCount, formatCursorShare, formatQuantity } from "./format.js";
import { createRecordTable } from "./own-records.js";
import { Snapshot, getWriteVersion } from "./snapshot.js";

const MAX_RECORD_COUNT = 1000;

/** The latest search, `{ text, hasResult }`, or null. A new search ends the previous one. */
let search = null;
let writeVersion = null;
/** Repeats the latest search after a write or a withdrawal. */
let snapshot = null;

export function initializeRecordSearch() {
  getElement("record-search-form").addEventListener("submit", (event) => {
    event.preventDefault();
    const current = (search = { text: getElement("record-search-text").value, hasResult: false });
    const showResult = (elements) => current === search && setChildren("record-search-result", ...elements);
    const request = () => searchRecords(current, showResult).catch((error) => [createErrorNotice(error)]);
    snapshot = new Snapshot("record-search", { request, render: showResult });
    snapshot.update(writeVersion);
  });
}

export function updateRecordSearch(status) {
  writeVersion = getWriteVersion(status);
  snapshot?.update(writeVersion);
}

/** Returns the elements of the result. A repetition leaves the previous result in place until then. */
async function searchRecords(current, showProgress) {
  const createDetail = (detail) => createElement("p", { class: "muted" }, detail);
  let [records, cursor] = [[], FIRST_CURSOR];
  while (cursor && records.length <= MAX_RECORD_COUNT && current === search) {
    if (!current.hasResult) showProgress([createDetail(`Searching: ${formatCursorShare(cursor)} of your records.`)]);
    const page = await sendRequest(`/v1/write-search?${new URLSearchParams({ text: current.text, cursor })}`);
    [records, cursor] = [records.concat(page.records), page.next_cursor];
  }
  current.hasResult = true;
  const detail = records.splice(MAX_RECORD_COUNT).length > 0
    ? `More than ${formatCount(MAX_RECORD_COUNT)} records match, and these are an arbitrary selection. Add a word, such as a date.`
    : `Found ${formatQuantity(records.length, "record")}.`;
  records.sort((left, right) => right.timestamp_us - left.timestamp_us);
  return [createDetail(detail), createRecordTable("Your matching records", records)];
}

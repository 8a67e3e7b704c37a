// The records that were most recently written through this peer.

import { sendRequest } from "./api.js";
import { createButton, createElement, createTable, getElement, setChildren, setText } from "./dom.js";
import { formatCount, formatQuantity, formatTimestamp, getPayloadText, parseFields } from "./format.js";
import { showRecord } from "./lookup.js";
import { Snapshot, getWriteVersion } from "./snapshot.js";

const RECORD_LIMITS = [20, 200, 1000];
/** A look-up shows all fields in full. */
const MAX_COLUMN_COUNT = 60;
const MAX_CELL_LENGTH = 80;
const SEGMENTER = new Intl.Segmenter();

let limitIndex = 0;
let ownRecordCount = 0;
let withdrawnCount = 0;

const snapshot = new Snapshot("own-records", { request: () => sendRequest(`/v1/recent-writes?limit=${RECORD_LIMITS[limitIndex]}`), render: renderRecords });

export function initializeOwnRecords() {
  getElement("more-records").addEventListener("click", () => {
    limitIndex = Math.min(limitIndex + 1, RECORD_LIMITS.length - 1);
    snapshot.load();
  });
}

export function updateOwnRecords(status) {
  [ownRecordCount, withdrawnCount] = [status.store.own_record_count, status.withdrawn_write_count];
  snapshot.update(JSON.stringify([getWriteVersion(status), status.pending_write_count, limitIndex]));
}

/** Has one column per payload field. A listing of the network gives no `status`. */
export function createRecordTable(label, records) {
  const hasStatus = records.some((record) => record.status);
  const listFields = (record) => parseFields(record.payload_text) ?? [["Payload", getPayloadText(record) ?? "(binary)"]];
  const payloads = records.map((record) => new Map(record.target ? [["Withdraws", record.target]] : listFields(record)));
  const names = [...new Set(payloads.flatMap((fields) => [...fields.keys()]))];
  const omittedCount = names.splice(MAX_COLUMN_COUNT).length;
  const notice = createElement("p", { class: "muted" }, `The table omits ${formatQuantity(omittedCount, "column")}. Choose an ID for all fields.`);
  const rows = records.map((record, index) => [
    createButton({ class: "link", title: record.id }, `${record.id.slice(0, 8)}…`, () => showRecord(record.id)),
    ...(hasStatus ? [createStatus(record)] : []),
    ...names.map((name) => shortenText(payloads[index].get(name) ?? "")),
    formatTimestamp(record.timestamp_us),
  ]);
  const table = createTable(label, ["ID", ...(hasStatus ? ["Status"] : []), ...names, "Timestamp"], rows);
  return records.length > 0 ? [table, ...(omittedCount > 0 ? [notice] : [])] : [];
}

/** A retraction's ID starts like its target's, so a plain "saved" would seem to describe the withdrawn record. */
function createStatus({ status, target }) {
  if (!target) return createElement("span", { class: `state ${status}` }, status);
  return createElement("span", { class: `state ${status === "saved" ? "withdrawn" : status}` }, `withdrawal ${status}`);
}

/** Cuts `text` between two grapheme clusters. */
function shortenText(text) {
  return text.length > MAX_CELL_LENGTH ? `${text.slice(0, SEGMENTER.segment(text).containing(MAX_CELL_LENGTH).index)}…` : text;
}

function renderRecords({ records }) {
  const previousScroller = getElement("own-records").firstChild;
  const [scrollLeft, scrollTop] = [previousScroller?.scrollLeft, previousScroller?.scrollTop];
  setChildren("own-records", createRecordTable("Your recent records", records));
  getElement("own-records").firstChild?.scrollTo(scrollLeft, scrollTop);
  // A response ends at 2 MiB.
  const hasMore = records.length >= RECORD_LIMITS[limitIndex] && records.length < Math.min(ownRecordCount, RECORD_LIMITS.at(-1));
  const advice = !hasMore && records.length < ownRecordCount ? " The list has no room for more. For all of them, run lumen export --author me." : "";
  const withdrawals = withdrawnCount > 0 || records.some((record) => record.target) ? ", counting withdrawals" : "";
  setText("own-records-detail", records.length > 0
    ? `The latest ${formatCount(records.length)} of ${formatQuantity(Math.max(ownRecordCount, records.length), "record")} written through this peer${withdrawals}, pending ones first. Choose an ID for the whole record.${advice}`
    : "Nothing was written through this peer yet. Import a file above.");
  if (!hasMore && document.activeElement === getElement("more-records")) getElement("own-records").firstChild?.focus({ preventScroll: true });
  getElement("more-records").hidden = !hasMore;
}

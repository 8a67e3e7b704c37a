// The records that were most recently written through this peer.

import { sendRequest } from "./api.js";
import { createButton, createElement, createTable, getElement, setChildren, setText } from "./dom.js";
import { formatCount, formatQuantity, formatTimestamp, parseFields } from "./format.js";
import { showRecord } from "./lookup.js";
import { Snapshot } from "./snapshot.js";

const RECORD_LIMITS = [20, 200, 1000];
/** A look-up shows all fields in full. */
const MAX_COLUMN_COUNT = 60;
const MAX_CELL_LENGTH = 80;

let limitIndex = 0;
let ownRecordCount = 0;

const snapshot = new Snapshot("own-records", { request: () => sendRequest(`/v1/recent-writes?limit=${RECORD_LIMITS[limitIndex]}`), render: renderRecords });

export function initializeOwnRecords() {
  getElement("more-records").addEventListener("click", () => {
    limitIndex = Math.min(limitIndex + 1, RECORD_LIMITS.length - 1);
    snapshot.load();
  });
}

export function updateOwnRecords(status) {
  ownRecordCount = status.store.own_record_count;
  snapshot.update(JSON.stringify([ownRecordCount, status.pending_write_count, limitIndex]));
}

function renderRecords({ records }) {
  const shortenText = (text) => (text.length > MAX_CELL_LENGTH ? `${text.slice(0, MAX_CELL_LENGTH)}…` : text);
  const payloads = records.map(({ payload_text: text }) => new Map(parseFields(text) ?? [["Payload", text ?? "(binary)"]]));
  const names = [...new Set(payloads.flatMap((fields) => [...fields.keys()]))].slice(0, MAX_COLUMN_COUNT);
  const rows = records.map((record, index) => [
    createButton({ class: "link", title: record.id }, `${record.id.slice(0, 8)}…`, () => showRecord(record.id)),
    createElement("span", { class: `state ${record.status}` }, record.status),
    ...names.map((name) => shortenText(payloads[index].get(name) ?? "")),
    formatTimestamp(record.timestamp_us),
  ]);
  const previousScroller = getElement("own-records").firstChild;
  const [scrollLeft, scrollTop] = [previousScroller?.scrollLeft, previousScroller?.scrollTop];
  setChildren("own-records", rows.length > 0 ? createTable("Your recent records", ["ID", "Status", ...names, "Timestamp"], rows) : []);
  getElement("own-records").firstChild?.scrollTo(scrollLeft, scrollTop);
  setText("own-records-detail", rows.length > 0
    ? `The latest ${formatCount(rows.length)} of ${formatQuantity(Math.max(ownRecordCount, rows.length), "record")} written through this peer, pending ones first. Choose an ID for the whole record.`
    : "Nothing was written through this peer yet. Import a file above.");
  getElement("more-records").hidden = rows.length < RECORD_LIMITS[limitIndex] || rows.length >= Math.min(ownRecordCount, RECORD_LIMITS.at(-1));
}

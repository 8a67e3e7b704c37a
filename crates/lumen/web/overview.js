// The peer's state, problems and totals.

import { createElement, getElement, setChildren, setText } from "./dom.js";
import { formatBytes, formatCount, formatQuantity, formatRange, formatRingShare } from "./format.js";

const STATE_DESCRIPTIONS = {
  syncing: "Syncing: looking for records that this peer missed",
  partial: "Partial: in sync with the online peers, but older records may be missing",
  complete: "Complete: the slice is up to date",
  paused: "Paused: no network traffic",
};

export function renderOverview(status) {
  const { store, sync } = status;
  const state = status.is_paused ? "paused" : status.state;
  getElement("state").className = `state ${state}`;
  const texts = {
    state: STATE_DESCRIPTIONS[state],
    identity: `Peer ${status.peer_id.slice(0, 8)} on ${status.machine_id}`,
    "record-count": formatCount(status.record_count),
    "record-detail": `${formatCount(store.own_record_count)} written here`,
    "slice-share": formatRingShare(status.slice.length),
    "slice-detail": formatRange(status.slice),
    "fetched-count": formatCount(sync.records_received - sync.duplicate_records_received),
    "fetched-detail": sync.active_source_count > 0
      ? `now from ${formatQuantity(sync.active_source_count, "source")}`
      : "since the peer started",
    "pending-count": formatCount(status.pending_write_count),
    "pending-detail": status.pending_write_count > 0 ? "not yet on 3 other machines" : "every write is saved",
    "disk-bytes": formatBytes(store.directory_bytes),
    "disk-detail": `of ${formatBytes(status.disk_quota_bytes)}`,
  };
  for (const [id, text] of Object.entries(texts)) setText(id, text);
  setChildren("problems", status.problems.map(createProblem));
}

/** A message encloses commands in backticks. */
function createProblem({ message }) {
  const parts = message.split("`").map((text, index) => (index % 2 ? createElement("code", {}, text) : text));
  return createElement("li", { class: "notice" }, parts);
}

// The peer's state, problems and totals.

import { getCoverageFault } from "./coverage.js";
import { createElement, getElement, markCommands, setChildren, setText } from "./dom.js";
import { formatBytes, formatCount, formatEstimate, formatQuantity, formatRange, formatRingShare } from "./format.js";
import { createUnfinishedItems } from "./import-log.js";

const STATE_DESCRIPTIONS = {
  syncing: "Syncing: looking for records that this peer missed",
  partial: "Partial: in sync with the online peers, but older records may be missing",
  complete: "Complete: the slice is up to date",
  paused: "Paused: no network traffic",
};

export function renderOverview(status, imports) {
  const { store, sync, problems } = status;
  const state = status.is_paused ? "paused" : status.state;
  const needsAttention = (problems.length > 0 || describeDoubt(status)) && state !== "paused";
  getElement("state").className = `state ${needsAttention ? "warning" : state}`;
  const texts = {
    state: describeState(state, status),
    identity: `Peer ${status.peer_id.slice(0, 8)} on ${status.machine_id}`,
    "record-count": formatCount(status.record_count),
    "record-detail": describeOwnRecords(store, status.withdrawn_write_count),
    "slice-share": formatRingShare(status.slice.length),
    "slice-detail": formatRange(status.slice),
    "fetched-count": formatCount(status.received_record_count),
    "fetched-detail": describeCatchUp(sync),
    "pending-count": formatCount(status.pending_write_count),
    "pending-detail": describePendingWrites(status, imports),
    "disk-bytes": formatBytes(store.directory_bytes),
    "disk-detail": `of ${formatBytes(status.disk_quota_bytes)}`,
  };
  for (const [id, text] of Object.entries(texts)) setText(id, text);
  // An unfinished import has its own item, with buttons in place of commands.
  const otherProblems = problems.filter(({ code }) => !["unfinished_import", "unfinished_withdrawal"].includes(code));
  const items = otherProblems.map(({ message }) => createElement("li", { class: "notice" }, markCommands(message)));
  setChildren("problems", createUnfinishedItems(imports), items);
}

/** What the page sees before the peer reports it as a problem, or null. */
function describeDoubt({ neighbor_count: count, reachability: { reachable_neighbor_count: reachableCount } }) {
  if (getCoverageFault()) return `Coverage shows ${getCoverageFault()}`;
  // In a large neighborhood, a few peers are always on their way out.
  return 4 * reachableCount < 3 * count ? `${formatCount(count - reachableCount)} of ${formatQuantity(count, "neighbor")} cannot be reached` : null;
}

function describeState(state, status) {
  const { problems, sync } = status;
  if (state === "paused") return STATE_DESCRIPTIONS.paused;
  const [name] = STATE_DESCRIPTIONS[state].split(":");
  if (problems.length > 0) return `${name}, with ${formatQuantity(problems.length, "problem")}`;
  if (sync.remaining_record_count > 0) return `${name}: ${formatEstimate(sync.remaining_record_count, "record")} left to fetch`;
  return describeDoubt(status) ? `${name}, but ${describeDoubt(status)}` : STATE_DESCRIPTIONS[state];
}

function describeOwnRecords({ own_record_count: count, missing_saved_record_count: missingCount }, withdrawnCount) {
  const withdrawals = withdrawnCount > 0 ? `, counting withdrawals; ${formatCount(withdrawnCount)} withdrawn` : "";
  return `${formatCount(count)} written here${withdrawals}${missingCount > 0 ? `, and ${formatCount(missingCount)} to fetch again after disk damage` : ""}`;
}

function describeCatchUp({ active_source_count: sourceCount, remaining_record_count: remainingCount, ...sync }) {
  if (sourceCount === 0) return `since the peer started, ${formatCount(sync.records_received - sync.duplicate_records_received)} by sync`;
  const sources = formatQuantity(sourceCount, "source");
  return remainingCount > 0 ? `${formatEstimate(remainingCount, "record")} left, from ${sources}` : `comparing with ${sources}`;
}

function describePendingWrites(status, imports) {
  if (status.replicated_write_count > 0) {
    const share = status.replicated_write_count < status.pending_write_count ? formatCount(status.replicated_write_count) : "all";
    return `${share} on 4 machines, waiting for a quorum of voters`;
  }
  if (status.pending_write_count > 0) return "not yet on 3 other machines";
  if (status.lost_write_count > 0) return `but ${formatQuantity(status.lost_write_count, "write")} lost to disk damage`;
  if (status.has_uncounted_loss) return "but disk damage may have destroyed writes";
  const openImport = imports.find(({ state }) => state === "running" || state === "unfinished");
  return openImport ? `but ${openImport.is_withdrawal ? "a withdrawal" : "an import"} is ${openImport.state}` : `every ${status.store.missing_pending_record_count > 0 ? "remaining " : ""}write is saved`;
}

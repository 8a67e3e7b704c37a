// The imports that the peer remembers, from any tab and from the command line.

import { sendRequest } from "./api.js";
import { createButton, createElement, createErrorNotice, getElement, setChildren } from "./dom.js";
import { formatCount, formatLocalTime, formatQuantity } from "./format.js";

export const formatFileName = (entry) => (entry.file_name === "-" ? "standard input" : `“${entry.file_name}”`);

function describeProgress({ plan, published_count: publishedCount, is_count_exact: isExact }) {
  if (!plan) return "this attempt published no row";
  const [count, total] = [publishedCount, plan.new_count].map((count) => formatCount(plan.duplicate_count + count));
  return `${isExact ? "" : "at least "}${count} of ${total} rows are published`;
}

/** Describes the outcome of an import, or its progress. */
export function describeImport(entry) {
  const records = formatQuantity(entry.plan?.new_count ?? 0, "record");
  const duplicates = entry.plan?.duplicate_count > 0 ? ` ${formatQuantity(entry.plan.duplicate_count, "row")} had been published before.` : "";
  return {
    running: entry.plan ? `Running: ${describeProgress(entry)}.` : `Running: ${entry.phase || "Starting"}…`,
    saved: `${records} saved.${duplicates}`,
    pending: `${records} published, with up to ${formatCount(entry.pending_count)} pending: on this peer's disk, but not yet saved. “Pending writes” shows what they wait for. ` +
      `Keep the peer running; it saves them when enough machines are online.${duplicates}`,
    refused: `Refused: ${entry.error}`,
    unfinished: `Unfinished: ${describeProgress(entry)}. Continue or dismiss it at the top of the page.`,
    continued: "Stopped early, and continued by a later import.",
    dismissed: `Dismissed: ${describeProgress(entry)}.`,
  }[entry.state];
}

export function renderImportLog(imports) {
  getElement("import-log-panel").hidden = imports.length === 0;
  setChildren("import-log", imports.map((entry) => {
    const origin = `${formatLocalTime(entry.started_at_us / 1000)}, from ${entry.is_upload ? "the page" : "the command line"}`;
    const progress = entry.state === "running" ? createElement("progress", { value: entry.phase_fraction, "aria-label": entry.phase }) : [];
    return createElement("li", {},
      createElement("p", { class: `state ${entry.state}` }, formatFileName(entry), " ", createElement("span", { class: "muted" }, origin)),
      createElement("p", {}, describeImport(entry)),
      progress,
    );
  }));
}

/** Creates the items for the list of problems. "Continue" raises `continue-import` on the import form. */
export function createUnfinishedItems(imports) {
  return imports.filter(({ state }) => state === "unfinished").map((entry) => {
    const summary = `The import of ${formatFileName(entry)} from ${formatLocalTime(entry.started_at_us / 1000)} is unfinished: ${describeProgress(entry)}.`;
    const cause = entry.error ? `It stopped with: ${entry.error}` : "The peer or the import was stopped.";
    const continueImport = () => getElement("import-form").dispatchEvent(new CustomEvent("continue-import", { detail: entry }));
    const dismissImport = () => sendRequest(`/v1/imports/${entry.id}/dismiss`, { method: "POST" }).catch((error) => {
      getElement(`import-error-${entry.id}`).replaceChildren(createErrorNotice(error));
    });
    return createElement("li", { class: "notice column" },
      createElement("p", {}, `${summary} ${cause}`),
      createElement("p", {}, "Press Continue and choose the same file again, which publishes only the remaining rows. Dismiss gives up those rows."),
      createElement("div", { class: "row" }, createButton({ class: "primary" }, "Continue", continueImport), createButton({}, "Dismiss", dismissImport)),
      createElement("div", { id: `import-error-${entry.id}` }),
    );
  });
}

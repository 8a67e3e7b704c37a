// The imports that the peer remembers, from any tab and from the command line.

import { sendRequest } from "./api.js";
import { createButton, createElement, createErrorNotice, getElement, setChildren } from "./dom.js";
import { formatCount, formatLocalTime, formatQuantity } from "./format.js";
import { startWithdrawal } from "./withdrawal.js";

export const formatFileName = (entry) => (entry.file_name === "-" ? "standard input" : `“${entry.file_name}”`);

const formatTargets = ({ options }) => (options.dataset ? `the dataset “${options.dataset}”` : "records by ID");

function describeProgress({ plan, published_count: publishedCount, is_count_exact: isExact, is_withdrawal: isWithdrawal }) {
  if (!plan) return isWithdrawal ? "this attempt withdrew no record" : "this attempt published no row";
  const [count, total] = [publishedCount, plan.new_count].map((count) => formatCount(plan.duplicate_count + count));
  return `${isExact ? "" : "at least "}${count} of ${total} ${isWithdrawal ? "records are withdrawn" : "rows are published"}`;
}

/** Describes the outcome of an import, or its progress. */
export function describeImport(entry) {
  const newCount = Math.max((entry.plan?.new_count ?? 0) - entry.refused_count, 0);
  const records = formatQuantity(newCount, "record");
  const otherCounts = entry.is_withdrawal ? "" : [
    [entry.plan?.duplicate_count, "row", "had been published before"],
    [entry.refused_count, "record", "refused as withdrawn"],
    [entry.withdrawn_count, "record", "withdrawn"],
  ].map(([count, noun, predicate]) => (count > 0 ? ` ${formatQuantity(count, noun)} ${predicate}.` : "")).join("");
  const pendingCount = formatCount(entry.pending_count);
  const pending = entry.pending_count > newCount ? `. Counting earlier rows and withdrawals, up to ${pendingCount} are pending` : `, with up to ${pendingCount} pending`;
  return {
    running: entry.plan ? `Running: ${describeProgress(entry)}.` : `Running: ${entry.phase || "Starting"}…`,
    saved: `${records} ${entry.is_withdrawal ? "withdrawn" : "saved"}.${otherCounts}`,
    pending: `${records} ${entry.is_withdrawal ? "withdrawn" : "published"}${pending}: on this peer's disk, but not yet saved. “Pending writes” shows what they wait for. ` +
      `Keep the peer running; it saves them when enough machines are online.${otherCounts}`,
    refused: `Refused: ${entry.error}`,
    unfinished: `Unfinished: ${describeProgress(entry)}. Continue or dismiss it at the top of the page.`,
    continued: `Stopped early, and continued by a later ${entry.is_withdrawal ? "withdrawal" : "import"}.`,
    dismissed: `Dismissed: ${describeProgress(entry)}.`,
  }[entry.state];
}

export function renderImportLog(imports) {
  getElement("import-log-panel").hidden = imports.length === 0;
  setChildren("import-log", imports.map((entry) => {
    const time = formatLocalTime(entry.started_at_us / 1000);
    const [title, origin] = entry.is_withdrawal
      ? [`Withdrawal of ${formatTargets(entry)}`, time]
      : [formatFileName(entry), `${time}, from ${entry.is_upload ? "the page" : "the command line"}`];
    const progress = entry.state === "running" ? createElement("progress", { value: entry.phase_fraction, "aria-label": entry.phase }) : [];
    return createElement("li", {},
      createElement("p", { class: `state ${entry.state}` }, title, " ", createElement("span", { class: "muted" }, origin)),
      createElement("p", {}, describeImport(entry)),
      progress,
    );
  }));
}

/** The advice for an unfinished entry, and the action of its Continue button if it has one. */
function getContinuation(entry) {
  if (!entry.is_withdrawal) {
    const continueImport = () => getElement("import-form").dispatchEvent(new CustomEvent("continue-import", { detail: entry }));
    return ["Press Continue and choose the same file again, which publishes only the remaining rows. Dismiss gives up those rows.", continueImport];
  }
  if (!entry.options.dataset && !entry.options.ids) return ["The other records stay public until you repeat the command."];
  const continueWithdrawal = () => startWithdrawal(entry.options, getElement("dataset-withdrawal"));
  return ["The other records are still public. Press Continue to withdraw them, or Dismiss to keep them.", continueWithdrawal];
}

/** Creates the items for the list of problems. */
export function createUnfinishedItems(imports) {
  return imports.filter(({ state }) => state === "unfinished").map((entry) => {
    const subject = entry.is_withdrawal ? `withdrawal of ${formatTargets(entry)}` : `import of ${formatFileName(entry)}`;
    const summary = `The ${subject} from ${formatLocalTime(entry.started_at_us / 1000)} is unfinished: ${describeProgress(entry)}.`;
    const cause = entry.error ? `It stopped with: ${entry.error}` : `The peer or the ${entry.is_withdrawal ? "withdrawal" : "import"} was stopped.`;
    const [advice, continueEntry] = getContinuation(entry);
    const dismissImport = () => sendRequest(`/v1/imports/${entry.id}/dismiss`, { method: "POST" }).catch((error) => {
      getElement(`import-error-${entry.id}`).replaceChildren(createErrorNotice(error));
    });
    return createElement("li", { class: "notice column" },
      createElement("p", {}, `${summary} ${cause}`),
      createElement("p", {}, advice),
      createElement("div", { class: "row" }, continueEntry ? createButton({ class: "primary" }, "Continue", continueEntry) : [], createButton({}, "Dismiss", dismissImport)),
      createElement("div", { id: `import-error-${entry.id}` }),
    );
  });
}

// Withdraws a record or a dataset, after a count and a confirmation.

import { sendRequest, sleep } from "./api.js";
import { createButton, createElement, createErrorNotice, createNotice, createTable, getElement, setChildren } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { Snapshot, getWriteVersion } from "./snapshot.js";

const WITHDRAWAL_LIMITS = "A withdrawal is final. Peers erase the records within 10 minutes of learning of it, " +
  "but it cannot recall the copies that others have already exported.";
const POLL_INTERVAL_MS = 1000;

let isListRequested = false;
const snapshot = new Snapshot("datasets", { request: () => sendRequest("/v1/datasets"), render: renderDatasets });

export function initializeDatasets() {
  getElement("list-datasets").addEventListener("click", () => {
    isListRequested = true;
    snapshot.load();
  });
}

export function updateDatasets(status, imports) {
  snapshot.update(JSON.stringify([getWriteVersion(status), imports.map(({ id, state }) => [id, state])]), isListRequested);
}

function renderDatasets({ datasets }) {
  const rows = datasets.map(({ name, record_count: count }) => [
    name,
    formatCount(count),
    count > 0 ? createButton({ class: "small" }, "Withdraw…", () => startWithdrawal({ dataset: name }, getElement("dataset-withdrawal"))) : "",
  ]);
  setChildren("datasets", rows.length > 0 ? createTable("Your datasets", ["Dataset", "Records", "Action"], rows) : "Nothing was imported yet.");
}

/** Changes `notice` once the peer has saved every write, unless it leaves the page before. */
async function followPendingWithdrawal(notice, savedText) {
  do {
    await sleep(POLL_INTERVAL_MS);
    // The page's own poll reports a failure.
    const status = await sendRequest("/v1/status").catch(() => null);
    if (status?.pending_write_count === 0 && status.lost_write_count === 0 && !status.has_uncounted_loss) notice.replaceWith(createNotice("saved", savedText));
  } while (notice.isConnected);
}

/** Shows the steps in `parent`, until its children are replaced. `request` is the body of `POST /v1/withdrawals`. */
export async function startWithdrawal(request, parent, handleSuccess = () => {}) {
  // A late response must not offer this withdrawal below another record or dataset.
  const container = createElement("div", { class: "column" });
  parent.replaceChildren(container);
  const runStep = async (fields, describeReport) => {
    container.replaceChildren(createElement("p", { class: "muted" }, fields.dry_run ? "Counting…" : "Withdrawing…"));
    const body = JSON.stringify({ ...request, ...fields });
    try {
      container.replaceChildren(...describeReport(await sendRequest("/v1/withdrawals", { method: "POST", body, signal: null })));
    } catch (error) {
      if (error.code === "plan_changed") return showPlan([createNotice("error", "The records have changed since they were counted, so nothing was withdrawn. Confirm the new count.")]);
      container.replaceChildren(createErrorNotice(error));
    }
    container.querySelector("button")?.focus();
  };
  const withdraw = (planDigest) => runStep({ plan_digest: planDigest }, (report) => {
    handleSuccess();
    const text = `${formatQuantity(report.withdrawn_count, "record")} withdrawn.`;
    if (report.pending_count === 0) return [createNotice("saved", text)];
    const notice = createNotice("pending", `${text} That is still pending: keep the peer running until the others have it.`);
    followPendingWithdrawal(notice, text);
    return [notice];
  });
  const showPlan = (notices) => runStep({ dry_run: true }, ({ withdrawn_count: count, shared_count: sharedCount, notes, omissions, plan_digest: planDigest }) => {
    const subject = `${formatQuantity(count, "record")}${request.dataset ? ` of “${request.dataset}”` : ""}`;
    const shared = sharedCount > 0 ? ` ${formatCount(sharedCount)} stay, because an earlier dataset has them too.` : "";
    const buttons = [createButton({}, "Cancel", () => container.remove()), createButton({ class: "primary" }, `Withdraw ${subject}`, () => withdraw(planDigest))];
    return [...notices, createNotice("error", [WITHDRAWAL_LIMITS + shared, ...notes, ...omissions].join(" ")), createElement("div", { class: "row" }, buttons)];
  });
  await showPlan([]);
}

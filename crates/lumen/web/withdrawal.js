// Withdraws a record or a dataset, after a count and a confirmation.

import { sendRequest } from "./api.js";
import { createButton, createElement, createErrorNotice, createNotice, createTable, getElement, setChildren } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

const WITHDRAWAL_LIMITS = "A withdrawal is final. Peers erase the records within 10 minutes of learning of it, " +
  "but it cannot recall the copies that others have already exported.";

export function initializeDatasets() {
  getElement("list-datasets").addEventListener("click", () => renderDatasets().catch((error) => setChildren("datasets", createErrorNotice(error))));
}

async function renderDatasets() {
  const { datasets } = await sendRequest("/v1/datasets");
  const rows = datasets.map(({ name, record_count: count }) => [
    name,
    formatCount(count),
    count > 0 ? createButton({ class: "small" }, "Withdraw…", () => startWithdrawal({ dataset: name }, getElement("dataset-withdrawal"), renderDatasets)) : "",
  ]);
  getElement("datasets").replaceChildren(rows.length > 0 ? createTable("Your datasets", ["Dataset", "Records", "Action"], rows) : "Nothing was imported yet.");
}

/** Shows the steps in `container`. `request` is the body of `POST /v1/withdrawals`. */
export async function startWithdrawal(request, container, handleSuccess = () => {}) {
  const runStep = async (isDryRun, describeReport) => {
    container.replaceChildren(createElement("p", { class: "muted" }, isDryRun ? "Counting…" : "Withdrawing…"));
    const body = JSON.stringify({ ...request, dry_run: isDryRun });
    const report = sendRequest("/v1/withdrawals", { method: "POST", body, signal: null });
    container.replaceChildren(...(await report.then(describeReport).catch((error) => [createErrorNotice(error)])));
    container.querySelector("button")?.focus();
  };
  const withdraw = () => runStep(false, async (report) => {
    await handleSuccess();
    const pending = report.pending_count > 0 ? " That is still pending: keep the peer running until the others have it." : "";
    return [createNotice(pending ? "pending" : "saved", `${formatQuantity(report.withdrawn_count, "record")} withdrawn.${pending}`)];
  });
  await runStep(true, ({ withdrawn_count: count, shared_count: sharedCount, notes }) => {
    const subject = `${formatQuantity(count, "record")}${request.dataset ? ` of “${request.dataset}”` : ""}`;
    const shared = sharedCount > 0 ? ` ${formatCount(sharedCount)} stay, because an earlier dataset has them too.` : "";
    const buttons = [createButton({}, "Cancel", () => container.replaceChildren()), createButton({ class: "primary" }, `Withdraw ${subject}`, withdraw)];
    return [createNotice("error", [WITHDRAWAL_LIMITS + shared, ...notes].join(" ")), createElement("div", { class: "row" }, buttons)];
  });
}

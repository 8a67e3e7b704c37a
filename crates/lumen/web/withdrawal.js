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
  const runStep = async (fields, describeReport) => {
    container.replaceChildren(createElement("p", { class: "muted" }, fields.dry_run ? "Counting…" : "Withdrawing…"));
    const body = JSON.stringify({ ...request, ...fields });
    try {
      container.replaceChildren(...(await describeReport(await sendRequest("/v1/withdrawals", { method: "POST", body, signal: null }))));
    } catch (error) {
      if (error.code === "plan_changed") return showPlan([createNotice("error", "The records have changed since they were counted, so nothing was withdrawn. Confirm the new count.")]);
      container.replaceChildren(createErrorNotice(error));
    }
    container.querySelector("button")?.focus();
  };
  const withdraw = (planDigest) => runStep({ plan_digest: planDigest }, async (report) => {
    await handleSuccess();
    const pending = report.pending_count > 0 ? " That is still pending: keep the peer running until the others have it." : "";
    return [createNotice(pending ? "pending" : "saved", `${formatQuantity(report.withdrawn_count, "record")} withdrawn.${pending}`)];
  });
  const showPlan = (notices) => runStep({ dry_run: true }, ({ withdrawn_count: count, shared_count: sharedCount, notes, omissions, plan_digest: planDigest }) => {
    const subject = `${formatQuantity(count, "record")}${request.dataset ? ` of “${request.dataset}”` : ""}`;
    const shared = sharedCount > 0 ? ` ${formatCount(sharedCount)} stay, because an earlier dataset has them too.` : "";
    const buttons = [createButton({}, "Cancel", () => container.replaceChildren()), createButton({ class: "primary" }, `Withdraw ${subject}`, () => withdraw(planDigest))];
    return [...notices, createNotice("error", [WITHDRAWAL_LIMITS + shared, ...notes, ...omissions].join(" ")), createElement("div", { class: "row" }, buttons)];
  });
  await showPlan([]);
}

// File import. Only a preview offers publication, and only of the upload and options that it shows.

import { sendRequest, sleep } from "./api.js";
import { createElement, createNotice, getElement, setChildren, setText } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";

const MAX_UPLOAD_BYTES = 2 ** 30;
const POLL_INTERVAL_MS = 200;

export function initializeImport() {
  const form = getElement("import-form");
  form.addEventListener("input", () => showResult([]));
  getElement("import-file").addEventListener("change", () => {
    // A choice for one file, above all to include its private columns, does not apply to the next.
    for (const control of form.querySelectorAll("[name]")) control.value = "";
  });
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    const [file] = getElement("import-file").files;
    const options = { ...readOptions(form), file_name: file.name };
    runStep(() => previewFile(file, options));
  });
}

function readOptions(form) {
  const parseLineNumbers = (text) => (text.match(/\d+/g) ?? []).map(Number);
  const parsers = { header_line: Number, core_only: Boolean, skip_equal_rows: Boolean, skip_lines: parseLineNumbers, keep_lines: parseLineNumbers };
  const entries = [...new FormData(form)].filter(([, text]) => text !== "");
  return Object.fromEntries(entries.map(([name, text]) => [name, (parsers[name] ?? String)(text)]));
}

function showResult(elements) {
  getElement("import-result").replaceChildren(...elements);
}

function showProgress(phase, fraction) {
  getElement("import-progress").hidden = false;
  getElement("import-fraction").value = fraction;
  setText("import-phase", `${phase}…`);
}

/** Disables the form while `step` runs, then shows the elements that it returns. */
async function runStep(step) {
  getElement("import-fields").disabled = true;
  showResult([]);
  showResult(await step().catch((error) => [createNotice("error", describeError(error))]));
  getElement("import-fields").disabled = false;
  getElement("import-progress").hidden = true;
  getElement("import-result").focus();
}

/** Replaces the command line flags in a message by the labels of their controls, and reveals those. */
function describeError({ message }) {
  return message.replace(/(?:([Pp])ass )?--([a-z-]+)/g, (text, initial, flag) => {
    const control = getElement("import-form").elements.namedItem(flag.replaceAll("-", "_"));
    if (!control) return text;
    if (getElement("import-options").contains(control)) getElement("import-options").open = true;
    const verb = { P: "Set ", p: "set " }[initial] ?? "";
    return `${verb}“${control.labels[0].firstChild.textContent.trim()}”`;
  });
}

async function runImport(uploadId, options) {
  const path = `/v1/uploads/${uploadId}`;
  let upload = await sendRequest(`${path}/import`, { method: "POST", body: JSON.stringify(options) });
  while (upload.state === "running") {
    showProgress(upload.phase || "Starting", upload.phase_fraction);
    await sleep(POLL_INTERVAL_MS);
    upload = await sendRequest(path);
  }
  if (upload.state === "failed") throw new Error(upload.message);
  return upload;
}

async function previewFile(file, options) {
  if (file.size > MAX_UPLOAD_BYTES) throw new Error("The file exceeds 1 GiB. Split it, or use `lumen import`.");
  await file.slice(0, 1).arrayBuffer().catch(() => {
    throw new Error("The file was changed or moved. Choose it again.");
  });
  showProgress("Uploading", 0);
  const { id } = await sendRequest("/v1/uploads", { method: "POST", body: file });
  const { summary, report } = await runImport(id, { ...options, dry_run: true });
  setChildren("import-columns", summary.columns.map((value) => createElement("option", { value })));

  const elements = [createElement("p", {}, describeCounts(summary, report))];
  if (summary.first_rows.length > 0) elements.push(createPreviewTable(summary));
  if (report.new_count === 0) return elements;
  const scope = options.private_columns === "include" ? ", including the private columns," : "";
  const warning = `Publication cannot be undone. Every member of the network can read these records${scope} and nobody can delete them.`;
  const button = createElement("button", { class: "primary" }, `Publish ${formatQuantity(report.new_count, "record")}`);
  button.addEventListener("click", () => runStep(() => publishUpload(id, options)));
  return [...elements, createNotice(scope ? "error" : "", warning), button];
}

function describeCounts(summary, report) {
  if (summary.format === "records") return `A backup of ${formatQuantity(summary.row_count, "valid record")}.`;
  const header = summary.header_line > 1 ? ` The header is line ${summary.header_line}; the lines above it are ignored.` : "";
  const counts = `${formatCount(report.new_count)} new, ${formatCount(report.duplicate_count)} already published`;
  return `${formatQuantity(summary.row_count, "row")}: ${counts}.${header} The file starts with:`;
}

function createPreviewTable({ columns, first_rows: rows }) {
  const createRow = (tag, cells) => createElement("tr", {}, columns.map((_, index) => createElement(tag, {}, cells[index] ?? "")));
  const head = createElement("thead", {}, createRow("th", columns));
  const body = createElement("tbody", {}, rows.map((cells) => createRow("td", cells)));
  const attributes = { class: "scroll", tabindex: 0, role: "group", "aria-label": "The first rows" };
  return createElement("div", attributes, createElement("table", {}, head, body));
}

async function publishUpload(uploadId, options) {
  const { report } = await runImport(uploadId, options);
  if (report.pending_count === 0) return [createNotice("complete", `${formatQuantity(report.new_count, "record")} saved.`)];
  const count = formatQuantity(report.pending_count, "record");
  return [createNotice("", `${count} pending: on this peer's disk, but not yet on 3 other machines. The peer keeps trying.`)];
}

// File import. Only a preview offers publication, and only of the upload and options that it shows.
// The peer has the state of the upload, so a reload or a lost connection only interrupts its display.

import { sendRequest, sleep } from "./api.js";
import { createButton, createElement, createErrorNotice, createNotice, createTable, getElement, setChildren, setText } from "./dom.js";
import { formatCount, formatQuantity } from "./format.js";
import { buildForm, clearFileOptions, focusOption, formatLabel, readOptions, replaceFlags, setOption, setOptions } from "./import-form.js";
import { describeImport, formatFileName } from "./import-log.js";

const UPLOAD_KEY = "lumen-upload";
const MAX_UPLOAD_BYTES = 2 ** 30;
const POLL_INTERVAL_MS = 200;
const POLL_TIMEOUT_MS = 5000;
/** These select a table within a sheet or a text file. */
const LINE_OPTIONS = ["header_line", "last_line"];
/** These permit a publication or a withdrawal, as the value `include` of any option does. Each covers one import of one dataset. */
const PERMISSION_OPTIONS = ["forget", "replace", "append", "add_columns", "skip_equal_rows", "keep_equal_rows"];
const ERROR_MESSAGES = {
  not_found: (cause) => `The peer no longer has this file: ${cause}. ` +
    "“Recent imports” shows whether it was published. If not, choose the file and press Preview again.",
  overloaded: "Another file is being uploaded or imported. Wait until that ends, then try again.",
};

/** The latest status of this tab's upload, or null. */
let upload = null;
/** The options of the latest preview or continued import, as long as the form may have them. They outlive the upload. */
let previewedOptions = {};
/** The content for which they were given: `{ hash }` of an upload, `{ hash, size }` of a continued import, or null. */
let previewedContent = null;
/** The `File` of the latest selection. */
let chosenFile;
/** The notices about cleared answers, which the next preview repeats. */
const clearanceNotices = [];
let imports = [];
let isInitialized = false;

/** Builds the form at the first call, and shows the live outcome of this tab's publication. */
export async function updateImport(newImports) {
  imports = newImports;
  if (!isInitialized) await initializeImport();
  const entry = imports.find(({ id }) => id === upload?.import_id);
  if (entry && entry.state !== "running" && getElement("import-outcome")) setChildren("import-result", createOutcome(entry));
}

async function initializeImport() {
  await buildForm();
  isInitialized = true;
  const form = getElement("import-form");
  form.addEventListener("input", ({ target }) => {
    showResult(["dataset", "source"].includes(target.name) ? clearPermissions("were for another dataset or source") : clearTableAnswers(target.name));
  });
  // Chromium fires `cancel` if the same path is chosen again, although the file may have been edited.
  for (const type of ["change", "cancel"]) getElement("import-file").addEventListener(type, handleFileSelection);
  form.addEventListener("submit", (event) => {
    event.preventDefault();
    runStep(previewFile);
  });
  form.addEventListener("continue-import", ({ detail: entry }) => {
    if (getElement("import-fields").disabled) return getElement("import-progress").scrollIntoView({ block: "center" });
    forgetUpload();
    // The dataset has stored what the interrupted import was told to forget.
    setOptions(entry.plan ? { ...entry.options, forget: undefined } : entry.options);
    previewedOptions = readOptions();
    previewedContent = { hash: entry.content_hash, size: entry.file_bytes };
    getElement("import-file").value = "";
    chosenFile = undefined;
    setText("import-file-help", `Choose ${formatFileName(entry)} again, then press Preview. Its options are filled in.`);
    showResult([]);
    getElement("import-file").focus();
  });
  const uploadId = sessionStorage.getItem(UPLOAD_KEY);
  if (uploadId) runStep(() => restoreUpload(uploadId));
}

function handleFileSelection() {
  const [file] = getElement("import-file").files;
  if (file === chosenFile) return;
  chosenFile = file;
  forgetUpload();
  showResult(isContinuedFile(file) ? [] : clearAnswers("file"));
}

/** Provisional: the preview compares the hash. */
function isContinuedFile(file) {
  return file && file.size === previewedContent?.size;
}

/** Returns the notices about the options `cleared` and those before. */
function addClearanceNotice(cleared, cause, advice = "") {
  const labels = Object.keys(cleared).map(formatLabel);
  if (labels.length > 0) clearanceNotices.push(createNotice("", `These choices ${cause}, and are cleared: ${labels.join(", ")}.${advice}`));
  return clearanceNotices;
}

/** Clears the answers for the previous `subject`, and returns the notices that say so. */
function clearAnswers(subject) {
  const cleared = clearFileOptions(previewedOptions);
  previewedOptions = {};
  const advice = cleared.dataset ? ` If this is a version of that ${subject}, enter the Dataset “${cleared.dataset}” again.` : "";
  return addClearanceNotice(cleared, `were for the previous ${subject}`, advice);
}

/** Clears the permissions of the latest preview, and returns the notices that say so. */
function clearPermissions(cause) {
  const permissions = Object.entries(previewedOptions).filter(([name, value]) => PERMISSION_OPTIONS.includes(name) || value === "include");
  return addClearanceNotice(clearFileOptions(Object.fromEntries(permissions)), cause);
}

/** The names of the options that stay valid after a change of `changedName`. */
function listKeptOptions(changedName) {
  if (changedName === "table") return [];
  // Line numbers count from the start of the file or sheet.
  if (changedName === "header_line") return ["table", "format", "separator", "quotes", "skip_lines", ...LINE_OPTIONS];
  // The table is the same, but a consent to publish does not cover further rows.
  return Object.keys(previewedOptions).filter((name) => previewedOptions[name] !== "include");
}

/** Clears the answers if the option `changedName` selects a table. */
function clearTableAnswers(changedName) {
  if (changedName !== "table" && !LINE_OPTIONS.includes(changedName)) return [];
  delete previewedOptions[changedName];
  const keptNames = listKeptOptions(changedName);
  const keptOptions = Object.fromEntries(keptNames.map((name) => [name, previewedOptions[name]]));
  for (const name of keptNames) delete previewedOptions[name];
  const notices = clearAnswers("table");
  previewedOptions = keptOptions;
  return notices;
}

function forgetUpload() {
  upload = null;
  sessionStorage.removeItem(UPLOAD_KEY);
  setText("import-file-help", "");
}

/** A withdrawal deletes the upload, and no earlier answer may cover the row that it has withdrawn. */
function handleLostUpload() {
  forgetUpload();
  clearPermissions("were for an earlier preview");
}

function showResult(elements) {
  getElement("import-result").replaceChildren(...elements);
}

/** Without a `fraction`, the bar is indeterminate. */
function showProgress(text, fraction) {
  getElement("import-progress").hidden = false;
  if (fraction === undefined) getElement("import-fraction").removeAttribute("value");
  else getElement("import-fraction").value = fraction;
  setText("import-phase", text);
}

/** Disables the form while `step` runs, then shows the elements that it returns. */
async function runStep(step) {
  getElement("import-fields").disabled = true;
  showResult([]);
  showResult(await step().catch((error) => {
    if (error.code === "not_found") handleLostUpload();
    return [createErrorNotice(error)];
  }));
  getElement("import-fields").disabled = false;
  getElement("import-progress").hidden = true;
  getElement("import-result").focus();
}

function startImport(uploadId, options) {
  return sendRequest(`/v1/uploads/${uploadId}/import`, { method: "POST", body: JSON.stringify(options), messages: ERROR_MESSAGES });
}

/** Polls until the upload's import has ended, however long the connection is lost. */
async function waitForImport(uploadId, handleStatus = () => {}) {
  while (true) {
    try {
      upload = await sendRequest(`/v1/uploads/${uploadId}`, { signal: AbortSignal.timeout(POLL_TIMEOUT_MS), messages: ERROR_MESSAGES });
      showResult([]);
      handleStatus();
      if (upload.state !== "running") return;
      showProgress(`${upload.phase || "Starting"}… ${Math.floor(100 * Math.min(upload.phase_fraction, 1))}%`, upload.phase_fraction);
    } catch (error) {
      if (error.code !== "unreachable") throw error;
      showProgress("Waiting for the peer…");
      const advice = "The connection is lost. A running peer continues, and the result appears here when it answers. " +
        "If it has restarted or stopped, run `lumen open`: that page shows how far the import came.";
      setChildren("import-result", createErrorNotice(new Error(advice)));
    }
    await sleep(POLL_INTERVAL_MS);
  }
}

async function restoreUpload(uploadId) {
  await waitForImport(uploadId, () => {
    previewedOptions = upload.options ?? {};
    previewedContent = { hash: upload.content_hash };
    setOptions(previewedOptions);
    if (upload.options) setText("import-file-help", `The peer has “${upload.options.file_name}”.`);
  });
  return describeUpload();
}

async function previewFile() {
  const [file] = getElement("import-file").files;
  if (file && upload) await sendRequest(`/v1/uploads/${upload.id}`).catch((error) => error.code === "not_found" && handleLostUpload());
  if (!file && !upload?.options) throw new Error("Choose a file first.");
  const identity = file ? { file_name: file.name, file_modified_ms: file.lastModified } : upload.options;
  const { id: uploadId, content_hash: hash } = file ? await uploadFile(file) : upload;
  // Firefox uploads the current content of a file that was edited after its selection.
  if (hash !== previewedContent?.hash) clearAnswers("file");
  [previewedOptions, previewedContent] = [readOptions(), { hash }];
  await startImport(uploadId, { ...previewedOptions, file_name: identity.file_name, file_modified_ms: identity.file_modified_ms, dry_run: true });
  sessionStorage.setItem(UPLOAD_KEY, uploadId);
  await waitForImport(uploadId);
  return [...clearanceNotices.splice(0), ...describeUpload()];
}

async function uploadFile(file) {
  if (file.size > MAX_UPLOAD_BYTES) throw new Error("The file exceeds 1 GiB. Split it, or use `lumen import`.");
  showProgress("Reading the file…");
  // After an edit, Chromium refuses to read the file, and Firefox would truncate the upload to its former size.
  if ((await countBytes(file).catch(() => null)) !== file.size) throw new Error("The file was changed or moved. Choose it again.");
  forgetUpload();
  showProgress("Uploading…");
  return sendRequest("/v1/uploads", { method: "POST", body: file, signal: null, messages: ERROR_MESSAGES });
}

async function countBytes(file) {
  let byteCount = 0;
  await file.stream().pipeTo(new WritableStream({ write: (chunk) => void (byteCount += chunk.length) }));
  return byteCount;
}

async function publishUpload({ id, options, summary }) {
  showProgress("Starting…");
  // The request may have arrived although its response did not, so the upload's state decides.
  await startImport(id, { ...options, dry_run: false, plan_digest: summary.plan_digest }).catch((error) => (error.code === "unreachable" ? null : Promise.reject(error)));
  await waitForImport(id);
  if (!upload.options.dry_run) return describeUpload();
  if (upload.summary?.plan_digest !== summary.plan_digest) {
    return [createNotice("error", "The published records have changed since the preview, so nothing was published or withdrawn. This is the new preview."), ...describeUpload()];
  }
  return [...describeUpload(), createNotice("error", "The request did not reach the peer, so nothing was published. Press Publish again.")];
}

function describeUpload() {
  if (upload.state === "uploaded") return [];
  if (upload.state === "failed") return createQuestion(upload);
  if (upload.options.dry_run) return createPreview(upload);
  clearPermissions("were for the previous import");
  const { report } = upload;
  const entry = imports.find(({ id, state }) => id === upload.import_id && state !== "running");
  return [createOutcome(entry ?? { state: report.pending_count > 0 ? "pending" : "saved", plan: report, ...report })];
}

function createOutcome(entry) {
  // The description of an import that has ended normally has this count already.
  const withdrawnCount = ["saved", "pending"].includes(entry.state) ? 0 : upload.report?.withdrawn_count;
  const deferredCount = entry.state === "continued" ? 0 : upload.report?.deferred_count;
  return createElement("p", { id: "import-outcome", class: `notice ${entry.state}` },
    describeImport(entry),
    withdrawnCount > 0 ? ` ${formatQuantity(withdrawnCount, "record")} withdrawn.` : "",
    deferredCount > 0 ? ` Still public, because the corrections are not yet saved: ${formatQuantity(deferredCount, "record")}.` : "",
  );
}

/** Offers the choices that the command line prints. A choice changes the form and previews again. */
function createQuestion({ kind, message, choices, options }) {
  const buttons = choices.map(({ label, option, action, value }) => {
    if (action === "enter") return createButton({}, `${label}: enter “${formatLabel(option)}”`, () => focusOption(option));
    return createButton({}, label, () => {
      setOption(option, value);
      previewedOptions = readOptions();
      getElement("import-form").requestSubmit();
    });
  });
  let nextStep = kind === "other" ? "Correct the cause, then press Preview again." : "Correct the file or the options, then press Preview again.";
  if (!options.dry_run) nextStep = "The import is unfinished. Correct the cause, then press Preview to publish the remaining rows.";
  if (buttons.length > 0) nextStep = "Choose an answer. It leads to a new preview, and publishes nothing yet.";
  const notice = createNotice("error", replaceFlags(message[0].toUpperCase() + message.slice(1)));
  return [notice, createElement("p", {}, nextStep), createElement("div", { class: "row choices" }, buttons)];
}

function createPreview(preview) {
  const { summary, report, options } = preview;
  setChildren("import-columns", summary.columns.map((value) => createElement("option", { value })));
  const counts = summary.format === "records"
    ? `A backup of ${formatQuantity(summary.row_count, "valid record")}.`
    : `${formatQuantity(summary.row_count, "row")}: ${formatCount(report.new_count)} new, ${formatCount(report.duplicate_count)} already published.`;
  const elements = [createElement("p", { class: "lead" }, counts), ...summary.notes.map((note) => createElement("p", {}, replaceFlags(note)))];
  if (summary.first_rows.length > 0) {
    const rows = summary.first_rows.map((cells, index) =>
      [summary.first_row_locations[index], summary.first_row_timestamps[index] ?? "time of publication", ...cells]);
    elements.push(createElement("p", {}, "The first new rows:"), createTable("The first new rows", ["In the file", "Timestamp", ...summary.columns], rows));
  }
  const publish = () => runStep(() => publishUpload(preview));
  // A backup is submitted whole, because the holders may have lost records that this peer has.
  const submissionCount = summary.format === "records" ? summary.row_count : report.new_count;
  if (submissionCount > 0) {
    const includesPrivateData = Object.entries(options).some(([name, value]) => name.startsWith("private") && value === "include");
    const scope = includesPrivateData ? ", including the private data," : "";
    const warning = `Every member of the network can read these records${scope} and a withdrawal does not reach their copies.`;
    const label = `Publish ${formatQuantity(submissionCount, "record")}${report.withdrawn_count > 0 ? ` and withdraw ${formatCount(report.withdrawn_count)}` : ""}`;
    elements.push(createNotice(scope ? "error" : "", warning), createButton({ class: "primary" }, label, publish));
  } else if (report.withdrawn_count > 0) {
    elements.push(createButton({ class: "primary" }, `Withdraw ${formatQuantity(report.withdrawn_count, "record")}`, publish));
  } else if (imports.some((entry) => entry.state === "unfinished" && !entry.is_withdrawal && mayBeSameFile(entry, preview))) {
    // An import can stop after its last row is stored. Repeating it publishes nothing, and records that.
    elements.push(createButton({ class: "primary" }, "Record this file as fully imported", publish));
  } else if (summary.dataset) {
    // Only an import stores the options, the omitted rows and the records that equal a row.
    elements.push(createButton({ class: "primary" }, "Remember this file and its options", publish));
  }
  return elements;
}

/** The peer decides by the dataset and the rows. */
function mayBeSameFile({ plan, file_name: fileName }, { summary, options }) {
  if (plan?.dataset && plan.dataset === summary.dataset) return true;
  return plan ? plan.new_count + plan.duplicate_count === summary.row_count : fileName === options.file_name;
}

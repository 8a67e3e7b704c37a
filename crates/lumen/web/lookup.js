// Reads one record from the network.

import { sendRequest } from "./api.js";
import { createButton, createElement, createErrorNotice, createNotice, getElement, setChildren } from "./dom.js";
import { formatQuantity, formatTimestamp, getPayloadText, parseFields } from "./format.js";
import { startWithdrawal } from "./withdrawal.js";

const WITHDRAWN_MESSAGE = "This record was withdrawn.";
const ERROR_MESSAGES = {
  not_found: "No record has this ID. Check the ID; a record from the last 10 minutes may still appear.",
  unavailable: "The record was not found, but no quorum of voters confirmed that it does not exist. Try again later.",
};
const UNCONFIRMED_MESSAGE = "No quorum of voters confirmed this record, so it may have been withdrawn. Try again later.";
const WRITE_DESCRIPTIONS = {
  saved: "saved: this peer and 3 other machines have confirmed it",
  pending: "pending: on this peer, but not yet on 3 other machines",
  replicated: "pending: on 4 machines, and saved once most of its voters are reachable",
  lost: "damaged on this peer before it was saved; the peer fetches this copy",
};

/** The latest look-up: `{record, write, withdrawnCount}` once it has succeeded. */
let lookup = {};
let ownAuthor;
let withdrawnCount;

export function initializeLookup() {
  getElement("lookup-form").addEventListener("submit", async (event) => {
    event.preventDefault();
    const current = (lookup = { withdrawnCount });
    setChildren("lookup-result", createElement("p", { class: "muted" }, "Searching…"));
    setChildren("record-withdrawal");
    await loadRecord(current, getElement("lookup-id").value.trim().toLowerCase());
    if (current === lookup) getElement("lookup-panel").scrollIntoView({ block: "start" });
  });
}

async function loadRecord(current, id) {
  try {
    Object.assign(current, await readRecord(id));
    if (current === lookup) renderRecord(current);
  } catch (error) {
    const notice = error.code === "withdrawn" ? createNotice("", error.message) : createErrorNotice(error);
    if (current === lookup) setChildren("lookup-result", error.retractions?.map(createRetractionNotice) ?? notice);
  }
}

export function showRecord(id) {
  getElement("lookup-id").value = id;
  getElement("lookup-form").requestSubmit();
  getElement("lookup-id").focus({ preventScroll: true });
  getElement("lookup-panel").scrollIntoView({ block: "nearest" });
}

/** Follows a write until it is saved, and its withdrawal. */
export async function updateLookup(status) {
  [ownAuthor, withdrawnCount] = [status.author, status.withdrawn_write_count];
  const current = lookup;
  const mayHaveChanged = current.write?.status === "pending" || current.withdrawnCount !== withdrawnCount;
  if (!current.write || isWithdrawn(current.write) || !mayHaveChanged || current.isUpdating) return;
  current.isUpdating = true;
  // The next poll repeats a failed request, and marks the page as old if it fails too.
  const write = await readWriteResult(current.record.id).catch(() => undefined);
  current.isUpdating = false;
  if (write === undefined || current !== lookup) return;
  Object.assign(current, { write, withdrawnCount: status.withdrawn_write_count });
  // A save shows that the quorum is back.
  if (write?.status === "saved" && !current.record.is_confirmed) return loadRecord(current, current.record.id);
  if (!isWithdrawn(write)) return renderRecord(current);
  // The read names the signer and the successor, but may wait for the network.
  setChildren("lookup-result", createNotice("", WITHDRAWN_MESSAGE));
  await loadRecord(current, current.record.id);
}

/** An earlier write is refused only because of its retraction. */
const isWithdrawn = (write) => write?.status === "refused";

async function readRecord(id) {
  if (!/^[0-9a-f]{64}$/.test(id)) throw new Error("A record ID has 64 hexadecimal digits. Paste a whole ID, or choose a record under “Your recent records”.");
  const { record, error } = await sendRequest(`/v1/records/${id}`, { messages: ERROR_MESSAGES }).then((record) => ({ record }), (error) => ({ error }));
  if (error && !(error.code in ERROR_MESSAGES)) throw error;
  // This peer knows the fate of its own writes without a quorum.
  const write = await readWriteResult(id);
  if (isWithdrawn(write)) throw Object.assign(new Error(WITHDRAWN_MESSAGE), { code: "withdrawn" });
  if (!error) return { record, write };
  throw write?.status === "lost" ? new Error("This write was lost to disk damage before it was saved. Write it again.") : error;
}

/** Only a record that was written through this peer has a write result. */
function readWriteResult(id) {
  return sendRequest(`/v1/writes/${id}`).catch((error) => (error.code === "not_found" ? null : Promise.reject(error)));
}

function createRetractionNotice({ author, successor }) {
  const signer = author === ownAuthor ? ["you"] : ["the key ", createElement("code", {}, author)];
  const link = successor ? [" ", createButton({ class: "link", title: successor }, "Show its successor", () => showRecord(successor))] : [];
  return createNotice("", "This record was withdrawn by ", ...signer, ".", ...link);
}

function createFieldList(attributes, fields) {
  return createElement("dl", attributes, fields.flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]));
}

function renderRecord({ record, write }) {
  const size = formatQuantity(atob(record.payload_base64).length, "byte");
  const text = getPayloadText(record);
  const properties = {
    Author: createElement("code", {}, record.author),
    Timestamp: formatTimestamp(record.timestamp_us),
    ...(write && { "Write status": WRITE_DESCRIPTIONS[write.status === "pending" && write.replicas.length === 3 ? "replicated" : write.status] }),
    Payload: text === undefined ? `${size}, shown as Base64` : size,
  };
  if (record.target) properties.Withdraws = createElement("span", {}, createElement("code", {}, record.target), ", if that has the same author");
  const fields = parseFields(record.payload_text);
  const clearRecord = () => lookup.record === record && ((lookup = {}), setChildren("lookup-result"));
  const withdraw = () => startWithdrawal({ ids: [record.id] }, getElement("record-withdrawal"), clearRecord);
  setChildren(
    "lookup-result",
    record.is_confirmed ? [] : createNotice("", UNCONFIRMED_MESSAGE),
    createFieldList({}, Object.entries(properties)),
    fields ? createFieldList({ class: "payload-fields" }, fields) : [],
    createElement("pre", { class: "scroll", tabindex: 0 }, text ?? record.payload_base64),
    record.author === ownAuthor && !record.target ? createButton({ title: record.id }, "Withdraw…", withdraw) : [],
  );
}

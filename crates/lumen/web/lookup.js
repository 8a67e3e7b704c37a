// Reads one record from the network.

import { sendRequest } from "./api.js";
import { createButton, createElement, createErrorNotice, createNotice, getElement, setChildren } from "./dom.js";
import { formatQuantity, formatTimestamp, getPayloadText, parseFields } from "./format.js";
import { startWithdrawal } from "./withdrawal.js";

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

/** The latest look-up: `{record, write}` once it has succeeded. */
let lookup = {};
let ownAuthor;

export function initializeLookup() {
  getElement("lookup-form").addEventListener("submit", async (event) => {
    event.preventDefault();
    const current = (lookup = {});
    setChildren("lookup-result", createElement("p", { class: "muted" }, "Searching…"));
    setChildren("record-withdrawal");
    try {
      Object.assign(current, await readRecord(getElement("lookup-id").value.trim().toLowerCase()));
      if (current === lookup) renderRecord(current);
    } catch (error) {
      if (current === lookup) setChildren("lookup-result", error.retractions?.map(createRetractionNotice) ?? createErrorNotice(error));
    }
    if (current === lookup) getElement("lookup-panel").scrollIntoView({ block: "start" });
  });
}

export function showRecord(id) {
  getElement("lookup-id").value = id;
  getElement("lookup-form").requestSubmit();
  getElement("lookup-id").focus({ preventScroll: true });
  getElement("lookup-panel").scrollIntoView({ block: "nearest" });
}

/** Follows a pending write until it is saved. */
export async function updateLookup(status) {
  ownAuthor = status.author;
  const current = lookup;
  if (current.write?.status !== "pending" || current.isUpdating) return;
  current.isUpdating = true;
  // The next poll repeats a failed request, and marks the page as old if it fails too.
  current.write = await readWriteResult(current.record.id).catch(() => current.write);
  current.isUpdating = false;
  if (current === lookup) renderRecord(current);
}

async function readRecord(id) {
  if (!/^[0-9a-f]{64}$/.test(id)) throw new Error("A record ID has 64 hexadecimal digits. Paste a whole ID, or choose a record under “Your recent records”.");
  const record = await sendRequest(`/v1/records/${id}`, { messages: ERROR_MESSAGES }).catch(async (error) => {
    const isLost = error.code in ERROR_MESSAGES && (await readWriteResult(id))?.status === "lost";
    throw isLost ? new Error("This write was lost to disk damage before it was saved. Write it again.") : error;
  });
  return { record, write: await readWriteResult(id) };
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

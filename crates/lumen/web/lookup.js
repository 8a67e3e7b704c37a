// Reads one record from the network.

import { sendRequest } from "./api.js";
import { createElement, createNotice, getElement, setChildren } from "./dom.js";
import { formatQuantity, formatTimestamp } from "./format.js";

const ERROR_MESSAGES = {
  not_found: "No record has this ID.",
  unavailable: "The record was not found, but too few holders answered to confirm that it does not exist. Try again later.",
};

let latestRequestNumber = 0;

export function initializeLookup() {
  getElement("lookup-form").addEventListener("submit", async (event) => {
    event.preventDefault();
    const requestNumber = ++latestRequestNumber;
    setChildren("lookup-result", createElement("p", { class: "muted" }, "Searching…"));
    const id = getElement("lookup-id").value.trim().toLowerCase();
    const result = await describeRecord(id).catch((error) => createNotice("error", ERROR_MESSAGES[error.code] ?? error.message));
    if (requestNumber === latestRequestNumber) setChildren("lookup-result", result);
  });
}

async function describeRecord(id) {
  if (!/^[0-9a-f]{64}$/.test(id)) throw new Error("A record ID has 64 hexadecimal digits.");
  const record = await sendRequest(`/v1/records/${id}`);
  // Only a record that was written through this peer has a write result.
  const write = await sendRequest(`/v1/writes/${id}`).catch(() => null);
  const size = formatQuantity(atob(record.payload_base64).length, "byte");
  const fields = {
    Author: createElement("code", {}, record.author),
    Timestamp: formatTimestamp(record.timestamp_us),
    ...(write && { "Write status": write.status }),
    Payload: record.payload_text === undefined ? `${size}, shown as Base64` : size,
  };
  const items = Object.entries(fields).flatMap(([name, value]) => [createElement("dt", {}, name), createElement("dd", {}, value)]);
  return [
    createElement("dl", {}, items),
    createElement("pre", { class: "scroll", tabindex: 0 }, record.payload_text ?? record.payload_base64),
  ];
}

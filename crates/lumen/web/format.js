// Text forms of numbers, addresses and times.

export const RING_LENGTH = 2 ** 32;

export const FIRST_CURSOR = "0".repeat(32);

const BYTE_UNITS = ["B", "kB", "MB", "GB", "TB"];
const AGE_UNITS = [["year", 31_557_600], ["month", 2_629_800], ["day", 86_400], ["hour", 3600], ["minute", 60]];

export const formatCount = (count) => count.toLocaleString("en");

export const formatQuantity = (count, noun) => `${formatCount(count)} ${noun}${count === 1 ? "" : "s"}`;

export const formatAddress = (address) => (address % RING_LENGTH).toString(16).padStart(8, "0");

export const formatRingShare = (length) => `${Number(((100 * length) / RING_LENGTH).toPrecision(3))}%`;

/** The share of the ring before the `cursor` of a listing. */
export const formatCursorShare = (cursor) => `${Math.floor((100 * parseInt(cursor.slice(0, 8), 16)) / RING_LENGTH)}%`;

/** The payload as text, unless it is not UTF-8 or has control characters other than tabs and line breaks. */
export const getPayloadText = ({ payload_text: text }) => (/[^\P{Cc}\t\n\r]/u.test(text ?? "") ? undefined : text);

export function formatRange({ start, length }) {
  return length === 0 ? "no addresses" : `${formatAddress(start)} to ${formatAddress(start + length - 1)}`;
}

export function formatBytes(byteCount) {
  const rounded = Number(Math.round(byteCount).toPrecision(3));
  const exponent = Math.max(0, BYTE_UNITS.findLastIndex((_, index) => rounded >= 1000 ** index));
  return `${rounded / 1000 ** exponent} ${BYTE_UNITS[exponent]}`;
}

export function formatAge(seconds) {
  const [unit, unitSeconds] = AGE_UNITS.find(([, length]) => seconds >= length) ?? ["second", 1];
  return formatQuantity(Math.round(seconds / unitSeconds), unit);
}

/** A record's timestamp can lie outside the range of `Date`. */
export function formatTimestamp(microseconds) {
  const date = new Date(Math.floor(microseconds / 1000));
  return date.toJSON() ?? `about ${microseconds.toExponential(3)} µs from 1970`;
}

/** Local time, with the date unless it is today. */
export function formatLocalTime(milliseconds) {
  const date = new Date(milliseconds);
  return date.toDateString() === new Date().toDateString() ? date.toLocaleTimeString() : date.toLocaleString();
}

/** Rounds to two significant digits. */
export const formatEstimate = (count, noun) => `about ${formatQuantity(Number(count.toPrecision(2)), noun)}`;

/** Returns the name and text of each field of a JSON object, or null for any other payload. */
export function parseFields(payloadText) {
  try {
    // A number keeps its spelling, which a double may not hold.
    const object = JSON.parse(payloadText, (_, value, context) => (typeof value === "number" ? JSON.rawJSON(context.source) : value));
    if (!payloadText.trimStart().startsWith("{")) return null;
    return Object.entries(object).map(([name, value]) => [name, typeof value === "string" ? value : JSON.stringify(value)]);
  } catch {
    return null;
  }
}

// The map of the slice: one column per address segment, one row per time segment.

import { sendRequest } from "./api.js";
import { createLabel, createShape, getElement, setText } from "./dom.js";
import { formatAddress, formatAge, formatCount, formatQuantity, formatRange } from "./format.js";

const GRID = { left: 72, top: 8, width: 688, height: 352 };
const CELL_GAP = 2;
const ADDRESS_LABEL_COUNT = 4;
const MIN_OPACITY = 0.18;
/** Records age, so even an unchanged store is counted again after this long. */
const MAX_MAP_AGE_MS = 30_000;
/** The peer scans its index for each map. The pause is this multiple of the last request's duration. */
const PAUSE_FACTOR = 10;
const KEY_STEPS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

let map = { age_limits_seconds: [], segments: [] };
let lastRequest = { version: "", finishedAt: 0, duration: 0 };
/** `{column, row}`, or null. */
let selection = null;
const selectionOutline = createShape("g", {});

const getRowCount = () => map.age_limits_seconds.length + 1;
const getColumnX = (column) => GRID.left + (column * GRID.width) / map.segments.length;
const getRowY = (row) => GRID.top + (row * GRID.height) / getRowCount();
const clampIndex = (index, count) => Math.max(0, Math.min(index, count - 1));

export function initializeRegions() {
  const element = getElement("regions");
  element.addEventListener("keydown", (event) => {
    const step = KEY_STEPS[event.key];
    if (!step) return;
    event.preventDefault();
    selectRegion(selection ? selection.column + step[0] : 0, selection ? selection.row + step[1] : 0);
  });
  element.addEventListener("pointermove", (event) => {
    const { x, y } = new DOMPoint(event.clientX, event.clientY).matrixTransform(element.getScreenCTM().inverse());
    selectRegion(
      Math.floor(((x - GRID.left) / GRID.width) * map.segments.length),
      Math.floor(((y - GRID.top) / GRID.height) * getRowCount()),
    );
  });
  element.addEventListener("pointerleave", clearSelection);
  element.addEventListener("blur", clearSelection);
}

export async function updateRegions(status, signal) {
  const version = JSON.stringify([status.record_count, status.sync.records_received, status.slice]);
  const pause = version === lastRequest.version ? Infinity : PAUSE_FACTOR * lastRequest.duration;
  const startedAt = performance.now();
  if (startedAt - lastRequest.finishedAt < Math.min(pause, MAX_MAP_AGE_MS)) return;
  map = await sendRequest("/v1/regions", { signal });
  lastRequest = { version, finishedAt: performance.now(), duration: performance.now() - startedAt };
  getElement("regions").replaceChildren(...createCells(), ...createAxisLabels(), selectionOutline);
  renderSelection();
}

function createCell(column, row, attributes, startFraction = 0, endFraction = 1) {
  const width = getColumnX(1) - GRID.left - CELL_GAP;
  return createShape("rect", {
    x: getColumnX(column) + startFraction * width,
    y: getRowY(row),
    width: (endFraction - startFraction) * width,
    height: getRowY(1) - GRID.top - CELL_GAP,
    rx: 1.5,
    ...attributes,
  });
}

/** Opacity shows the stored count on a logarithmic scale; the split shows the fetched share. */
function createCells() {
  const maxCount = Math.max(2, ...map.segments.flatMap((segment) => segment.stored_counts));
  return map.segments.flatMap((segment, column) =>
    segment.stored_counts.flatMap((count, row) => {
      if (count === 0) return createCell(column, row, {});
      const opacity = MIN_OPACITY + ((1 - MIN_OPACITY) * Math.log(count)) / Math.log(maxCount);
      const split = Math.max(0, 1 - segment.fetched_counts[row] / count);
      return [["stored", 0, split], ["fetched", split, 1]]
        .filter(([, start, end]) => start < end)
        .map(([className, start, end]) => createCell(column, row, { class: className, opacity }, start, end));
    }),
  );
}

function createAxisLabels() {
  const ages = ["now", ...map.age_limits_seconds.map(formatAge)];
  const ageLabels = ages.map((text, row) => createLabel(GRID.left - 8, getRowY(row), "end", text));
  const addressLabels = map.segments.map(({ range }, column) =>
    createLabel(getColumnX(column), GRID.top + GRID.height + 12, "start", formatAddress(range.start)),
  );
  const columnStep = Math.ceil(map.segments.length / ADDRESS_LABEL_COUNT);
  return [...ageLabels.filter((_, row) => row % 2 === 0), ...addressLabels.filter((_, column) => column % columnStep === 0)];
}

function selectRegion(column, row) {
  selection = { column: clampIndex(column, map.segments.length), row: clampIndex(row, getRowCount()) };
  renderSelection();
}

function clearSelection() {
  selection = null;
  renderSelection();
}

function renderSelection() {
  const segment = map.segments[selection?.column];
  if (!segment) {
    selectionOutline.replaceChildren();
    setText("region-detail", "A stronger color means more records. Point at a region, or use the arrow keys, for its counts.");
    return;
  }
  const { column, row } = selection;
  selectionOutline.replaceChildren(createCell(column, row, { class: "selection" }));
  const counts = `${formatQuantity(segment.stored_counts[row], "record")} stored, ${formatCount(segment.fetched_counts[row])} fetched at that age`;
  setText("region-detail", `${formatRange(segment.range)}, ${formatAgeRange(row)} old: ${counts}.`);
}

function formatAgeRange(row) {
  const [minimum, limit] = [row - 1, row].map((index) => map.age_limits_seconds[index]);
  if (!minimum) return `under ${formatAge(limit)}`;
  return limit ? `${formatAge(minimum)} to ${formatAge(limit)}` : `over ${formatAge(minimum)}`;
}

// The map of the slice: one column per address segment, one row per time segment.

import { sendRequest } from "./api.js";
import { createLabel, createShape, getElement, setText } from "./dom.js";
import { formatAddress, formatAge, formatCount, formatLocalTime, formatQuantity, formatRange } from "./format.js";
import { Snapshot } from "./snapshot.js";

const MARGIN = { left: 84, top: 8, bottom: 22 };
const CELL_GAP = 2;
/** Adjacent segments share a column until it is this wide. */
const MIN_CELL_WIDTH = { mouse: 14, touch: 24 };
const ADDRESS_LABEL_WIDTH = 110;
const MIN_OPACITY = 0.25;
const COUNT_NAMES = ["stored_counts", "own_counts", "fetched_counts"];
const KEY_STEPS = { ArrowLeft: [-1, 0], ArrowRight: [1, 0], ArrowUp: [0, -1], ArrowDown: [0, 1] };

let map = { age_limits_seconds: [], segments: [] };
/** The map's segments, merged to fit the width. */
let columns = [];
let cellSize = { width: 0, height: 0 };
/** `{column, row}`, or null. */
let selection = null;
const selectionOutline = createShape("g", {});

/** Records age, so even an unchanged store is counted again. */
const snapshot = new Snapshot("regions", { request: () => sendRequest("/v1/regions"), render: renderMap, maxAgeMs: 30_000 });

const getRowCount = () => map.age_limits_seconds.length + 1;
const getColumnX = (column) => MARGIN.left + column * cellSize.width;
const getRowY = (row) => MARGIN.top + row * cellSize.height;
const clampIndex = (index, count) => Math.max(0, Math.min(index, count - 1));

export function initializeRegions() {
  const element = getElement("regions");
  element.addEventListener("keydown", (event) => {
    const step = KEY_STEPS[event.key];
    if (!step) return;
    event.preventDefault();
    selectRegion(selection ? selection.column + step[0] : 0, selection ? selection.row + step[1] : 0);
  });
  const selectPointedRegion = (event) => {
    const { left, top } = element.getBoundingClientRect();
    selectRegion(
      Math.floor((event.clientX - left - MARGIN.left) / cellSize.width),
      Math.floor((event.clientY - top - MARGIN.top) / cellSize.height),
    );
  };
  element.addEventListener("pointerdown", selectPointedRegion);
  element.addEventListener("pointermove", selectPointedRegion);
  // A finger leaves at the end of every tap.
  element.addEventListener("pointerleave", (event) => event.pointerType === "mouse" && clearSelection());
  element.addEventListener("blur", clearSelection);
  new ResizeObserver(() => renderMap(map)).observe(getElement("regions-panel"));
}

export function updateRegions(status) {
  snapshot.update(JSON.stringify([status.record_count, status.store.own_record_count, status.sync.records_received, status.slice]));
}

function renderMap(newMap) {
  map = newMap;
  const { width, height } = getElement("regions").getBoundingClientRect();
  const minWidth = MIN_CELL_WIDTH[matchMedia("(pointer: coarse), (max-width: 600px)").matches ? "touch" : "mouse"];
  columns = mergeSegments(Math.max(1, Math.floor((width - MARGIN.left) / minWidth)));
  cellSize = { width: (width - MARGIN.left) / Math.max(columns.length, 1), height: (height - MARGIN.top - MARGIN.bottom) / getRowCount() };
  if (width > 0) getElement("regions").replaceChildren(...createCells(), ...createAxisLabels(), selectionOutline);
  const since = map.fetched_since_us ? formatLocalTime(map.fetched_since_us / 1000) : "the peer started";
  setText("fetched-legend", `Fetched by sync since ${since}`);
  renderSelection();
}

function mergeSegments(maxColumnCount) {
  const groupLength = 2 ** Math.max(0, Math.ceil(Math.log2(map.segments.length / maxColumnCount)));
  return Array.from({ length: Math.ceil(map.segments.length / groupLength) }, (_, index) => {
    const group = map.segments.slice(index * groupLength, (index + 1) * groupLength);
    const sumCounts = (name) => group[0][name].map((_, row) => group.reduce((total, segment) => total + segment[name][row], 0));
    const range = { start: group[0].range.start, length: group.length * group[0].range.length };
    return { range, ...Object.fromEntries(COUNT_NAMES.map((name) => [name, sumCounts(name)])) };
  });
}

function createCell(column, row, attributes, startFraction = 0, endFraction = 1) {
  const width = cellSize.width - CELL_GAP;
  return createShape("rect", {
    x: getColumnX(column) + startFraction * width,
    y: getRowY(row),
    width: (endFraction - startFraction) * width,
    height: cellSize.height - CELL_GAP,
    rx: 1.5,
    ...attributes,
  });
}

/** Opacity shows the stored count on a logarithmic scale; the parts show where the records came from. */
function createCells() {
  const maxCount = Math.max(2, ...columns.flatMap((segment) => segment.stored_counts));
  return columns.flatMap((segment, column) =>
    segment.stored_counts.flatMap((count, row) => {
      if (count === 0) return createCell(column, row, {});
      const opacity = MIN_OPACITY + ((1 - MIN_OPACITY) * Math.log(count)) / Math.log(maxCount);
      const [ownEnd, fetchedStart] = [segment.own_counts[row] / count, (count - segment.fetched_counts[row]) / count];
      return [["written", 0, ownEnd], ["stored", ownEnd, fetchedStart], ["fetched", fetchedStart, 1]]
        .filter(([, start, end]) => start < end)
        .map(([className, start, end]) => createCell(column, row, { class: className, opacity }, start, end));
    }),
  );
}

function createAxisLabels() {
  const ages = ["now", ...map.age_limits_seconds.map(formatAge)];
  const ageLabels = ages.map((text, row) => createLabel(MARGIN.left - 8, getRowY(row), "end", text));
  const addressLabels = columns.map(({ range }, column) =>
    createLabel(getColumnX(column), getRowY(getRowCount()) + 12, "start", formatAddress(range.start)),
  );
  const columnStep = 2 ** Math.ceil(Math.log2(Math.max(1, ADDRESS_LABEL_WIDTH / cellSize.width)));
  const hasLabel = (_, column) => column % columnStep === 0 && column + columnStep / 2 <= columns.length;
  return [...ageLabels.filter((_, row) => row % 2 === 0), ...addressLabels.filter(hasLabel)];
}

function selectRegion(column, row) {
  selection = { column: clampIndex(column, columns.length), row: clampIndex(row, getRowCount()) };
  renderSelection();
}

function clearSelection() {
  selection = null;
  renderSelection();
}

function renderSelection() {
  const segment = columns[selection?.column];
  if (!segment) {
    selectionOutline.replaceChildren();
    setText("region-detail", "A stronger color means more records. Point at or tap a region, or use the arrow keys, for its counts.");
    return;
  }
  const { column, row } = selection;
  selectionOutline.replaceChildren(createCell(column, row, { class: "selection" }));
  const [storedCount, ownCount, fetchedCount] = COUNT_NAMES.map((name) => segment[name][row]);
  const counts = `${formatQuantity(storedCount, "record")}, of which ${formatCount(ownCount)} written here and ${formatCount(fetchedCount)} fetched`;
  setText("region-detail", `${formatRange(segment.range)}, ${formatAgeRange(row)} old: ${counts}.`);
}

function formatAgeRange(row) {
  const [minimum, limit] = [row - 1, row].map((index) => map.age_limits_seconds[index]);
  if (!minimum) return `under ${formatAge(limit)}`;
  return limit ? `${formatAge(minimum)} to ${formatAge(limit)}` : `over ${formatAge(minimum)}`;
}

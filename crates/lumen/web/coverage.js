// The number of machines with a complete copy, around the whole ring.

import { sendRequest } from "./api.js";
import { PLOT, createAxes, createShape, getElement, setChildren, setText } from "./dom.js";
import { RING_LENGTH, formatAddress, formatCount, formatQuantity, formatRingShare } from "./format.js";

const REQUIRED_MACHINE_COUNT = 4;
/** A shorter slice means a large network, whose ring is walked only on request. */
const MIN_AUTOMATIC_SLICE_LENGTH = RING_LENGTH / 32;
const ADDRESS_LABELS = [0, RING_LENGTH / 2, RING_LENGTH - 1].map(formatAddress);

let hasMeasured = false;

export function initializeCoverage() {
  setChildren("coverage", createAxes(ADDRESS_LABELS, ["0", "", ""]));
  getElement("measure-coverage").addEventListener("click", measureCoverage);
}

export function updateCoverage(status) {
  if (!hasMeasured && status.slice.length >= MIN_AUTOMATIC_SLICE_LENGTH) measureCoverage();
}

async function measureCoverage() {
  // Unlike `disabled`, `ariaDisabled` keeps the keyboard focus.
  const button = getElement("measure-coverage");
  if (button.ariaDisabled) return;
  button.ariaDisabled = "true";
  hasMeasured = true;
  setText("coverage-detail", "Walking the ring…");
  try {
    renderCoverage((await sendRequest("/v1/coverage")).ranges);
  } catch (error) {
    setText("coverage-detail", error.message);
  }
  button.ariaDisabled = null;
}

function renderCoverage(ranges) {
  const counts = ranges.map((range) => range.complete_machine_count).sort((left, right) => left - right);
  const axisCount = 2 * Math.ceil(Math.max(counts.at(-1) + 1, REQUIRED_MACHINE_COUNT) / 2);
  const bars = ranges.map(({ range, complete_machine_count: count }) =>
    createShape("rect", {
      x: PLOT.left + (PLOT.width * range.start) / RING_LENGTH,
      y: PLOT.bottom - (PLOT.height * count) / axisCount,
      width: (PLOT.width * range.length) / RING_LENGTH,
      height: (PLOT.height * count) / axisCount,
      class: count < REQUIRED_MACHINE_COUNT ? "error" : "complete",
    }),
  );
  setChildren("coverage", createAxes(ADDRESS_LABELS, [0, axisCount / 2, axisCount].map(formatCount)), createShape("g", {}, bars));
  const underReplicatedLength = ranges
    .filter((range) => range.complete_machine_count < REQUIRED_MACHINE_COUNT)
    .reduce((total, { range }) => total + range.length, 0);
  const summary = underReplicatedLength > 0
    ? `${formatRingShare(underReplicatedLength)} of the ring was complete on fewer than ${REQUIRED_MACHINE_COUNT} reachable machines`
    : `Every address was complete on at least ${formatQuantity(counts[0], "machine")}`;
  setText("coverage-detail", `${summary} at ${new Date().toLocaleTimeString()}.`);
}

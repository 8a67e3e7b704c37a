// The number of machines with a complete copy, around the whole ring.

import { sendRequest } from "./api.js";
import { createAxes, createShape, getElement, measurePlot, setChildren, setText } from "./dom.js";
import { RING_LENGTH, formatAddress, formatCount, formatQuantity, formatRingShare } from "./format.js";
import { Snapshot } from "./snapshot.js";

const REQUIRED_MACHINE_COUNT = 4;
/** A shorter slice means a large network, whose ring is walked only on request. */
const MIN_AUTOMATIC_SLICE_LENGTH = RING_LENGTH / 32;
const ADDRESS_LABELS = [0, RING_LENGTH / 2, RING_LENGTH - 1].map(formatAddress);

let ranges = null;
let isPaused = false;

/** Holders beyond the neighbors come and go unseen, so a measurement also ages. */
const snapshot = new Snapshot("coverage", { request: measureCoverage, render: renderCoverage, maxAgeMs: 30_000, minPauseMs: 3000 });

export function initializeCoverage() {
  getElement("measure-coverage").addEventListener("click", () => snapshot.load());
  new ResizeObserver(renderChart).observe(getElement("coverage-panel"));
}

export function updateCoverage(status, peers) {
  isPaused = status.is_paused;
  const version = JSON.stringify([status.is_paused, status.chunks, peers]);
  snapshot.update(version, status.slice.length >= MIN_AUTOMATIC_SLICE_LENGTH);
}

/** Whether the latest measurement found an address with too few copies. */
export const hasCoverageShortfall = () => ranges?.some(isUnderReplicated) ?? false;

const isUnderReplicated = (range) => range.complete_machine_count < REQUIRED_MACHINE_COUNT;

async function measureCoverage() {
  // Unlike `disabled`, `ariaDisabled` keeps the keyboard focus.
  const button = getElement("measure-coverage");
  button.ariaDisabled = "true";
  return sendRequest("/v1/coverage", { signal: AbortSignal.timeout(600_000) }).finally(() => (button.ariaDisabled = null));
}

function renderCoverage(coverage) {
  ranges = coverage.ranges;
  renderChart();
  const underReplicatedLength = ranges
    .filter(isUnderReplicated)
    .reduce((total, { range }) => total + range.length, 0);
  const minCount = ranges.reduce((minimum, range) => Math.min(minimum, range.complete_machine_count), Infinity);
  const advice = isPaused ? "This peer is paused, so it reaches no other." : "Start more peers, or check this one's connection.";
  setText("coverage-detail", underReplicatedLength > 0
    ? `${formatRingShare(underReplicatedLength)} of the ring is complete on fewer than ${REQUIRED_MACHINE_COUNT} reachable machines. ${advice}`
    : `Every address is complete on at least ${formatQuantity(minCount, "machine")}.`);
}

function renderChart() {
  const plot = measurePlot("coverage");
  if (!ranges) return setChildren("coverage", createAxes(plot, ADDRESS_LABELS, ["0", "", ""]));
  const maxCount = ranges.reduce((maximum, range) => Math.max(maximum, range.complete_machine_count), 0);
  const axisCount = 2 * Math.ceil(Math.max(maxCount + 1, REQUIRED_MACHINE_COUNT) / 2);
  const bars = ranges.map(({ range, complete_machine_count: count }) => {
    // A range without any copy keeps a visible bar.
    const height = Math.max((plot.height * count) / axisCount, 2);
    return createShape("rect", {
      x: plot.left + (plot.width * range.start) / RING_LENGTH,
      y: plot.bottom - height,
      width: (plot.width * range.length) / RING_LENGTH,
      height,
      class: count < REQUIRED_MACHINE_COUNT ? "error" : "complete",
    });
  });
  setChildren("coverage", createAxes(plot, ADDRESS_LABELS, [0, axisCount / 2, axisCount].map(formatCount)), createShape("g", {}, bars));
}

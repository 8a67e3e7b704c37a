// The number of machines with a complete copy, around the whole ring.

import { sendRequest } from "./api.js";
import { createAxes, createElement, createShape, getElement, markCommands, measurePlot, setChildren } from "./dom.js";
import { RING_LENGTH, formatAddress, formatCount, formatLocalTime, formatQuantity, formatRingShare } from "./format.js";
import { Snapshot } from "./snapshot.js";

const REQUIRED_MACHINE_COUNT = 4;
/** A shorter slice means a large network, whose ring is walked only on request. */
const MIN_AUTOMATIC_SLICE_LENGTH = RING_LENGTH / 32;
const ADDRESS_LABELS = [0, RING_LENGTH / 2, RING_LENGTH - 1].map(formatAddress);
/** A measurement contacts every holder, so an unchanged network is measured again only after a fault was found. */
const FAULT_MAX_AGE_MS = 30_000;
/** Holders beyond the neighbors come and go unseen, so a measurement without a fault ages too. */
const MAX_AGE_MS = 600_000;
const MAX_LISTED_MACHINE_COUNT = 8;

let ranges = null;
/** What the latest measurement found wrong with the network, or null. */
let fault = null;
let isPaused = false;

/** A measurement is slow only while it waits for absent peers, which is no reason to delay the next one. */
const snapshot = new Snapshot("coverage", { request: measureCoverage, render: renderCoverage, pauseMs: 3000 });

export function initializeCoverage() {
  getElement("measure-coverage").addEventListener("click", () => snapshot.load());
  new ResizeObserver(renderChart).observe(getElement("coverage-panel"));
}

export function updateCoverage(status, peers) {
  isPaused = status.is_paused;
  const version = JSON.stringify([status.is_paused, status.chunks, status.ranges_without_quorum, status.reachability.reachable_neighbor_count, peers]);
  const [isSmallNetwork, hasChanged] = [status.slice.length >= MIN_AUTOMATIC_SLICE_LENGTH, !snapshot.hasVersion(version)];
  // No measurement would replace the outdated one.
  if (hasChanged && !isSmallNetwork) fault = null;
  snapshot.maxAgeMs = fault ? FAULT_MAX_AGE_MS : MAX_AGE_MS;
  snapshot.update(version, isSmallNetwork && (hasChanged || fault !== null));
}

export const getCoverageFault = () => fault;

const isUnderReplicated = (range) => range.complete_machine_count < REQUIRED_MACHINE_COUNT;

async function measureCoverage() {
  // Unlike `disabled`, `ariaDisabled` keeps the keyboard focus.
  const button = getElement("measure-coverage");
  button.ariaDisabled = "true";
  const wasPaused = isPaused;
  const coverage = await sendRequest("/v1/coverage", { signal: AbortSignal.timeout(600_000) }).finally(() => (button.ariaDisabled = null));
  return { ...coverage, wasPaused: wasPaused || isPaused };
}

const formatTotalShare = (parts) => formatRingShare(parts.reduce((total, { range }) => total + range.length, 0));

function renderCoverage({ ranges: newRanges, ranges_without_quorum: missingQuorums, wasPaused }) {
  ranges = newRanges;
  renderChart();
  const underReplicated = ranges.filter(isUnderReplicated);
  const minCount = ranges.reduce((minimum, range) => Math.min(minimum, range.complete_machine_count), Infinity);
  const copies = underReplicated.length > 0
    ? `${formatTotalShare(underReplicated)} of the ring is complete on fewer than ${REQUIRED_MACHINE_COUNT} reachable machines.`
    : `Every address is complete on at least ${formatQuantity(minCount, "machine")}.`;
  let advice = [];
  fault = null;
  if (wasPaused) advice = ["This peer was paused, so it reached no other."];
  else if (missingQuorums.length > 0) [fault, advice] = ["no quorum", describeMissingQuorums(missingQuorums)];
  else if (underReplicated.length > 0) [fault, advice] = ["too few copies", ["Start more peers, or check this one's connection."]];
  setChildren("coverage-detail", `${copies} `, advice, ` Measured at ${formatLocalTime(Date.now())}.`);
}

/** New peers cannot take the place of voters without a quorum, so the remedy is that of `lumen coverage`. */
function describeMissingQuorums(missingQuorums) {
  const listMachines = (field) => [...new Set(missingQuorums.flatMap((missing) => missing[field]))].sort();
  const damagedMachines = listMachines("damaged_machines");
  const absentMachines = listMachines("missing_machines").filter((machine) => !damagedMachines.includes(machine));
  const formatMachines = (machines) => {
    const names = machines.slice(0, MAX_LISTED_MACHINE_COUNT).map((machine) => `“${machine}”`).join(", ");
    return createElement("span", {}, names, machines.length > MAX_LISTED_MACHINE_COUNT ? ` and ${machines.length - MAX_LISTED_MACHINE_COUNT} more` : "");
  };
  const parts = [`${formatTotalShare(missingQuorums)} of the ring has no quorum, so new records there stay pending. `];
  if (damagedMachines.length > 0) parts.push("Its voters on ", formatMachines(damagedMachines), " have lost records from their disks. ");
  if (absentMachines.length > 0) parts.push("Its voters on ", formatMachines(absentMachines), " are missing. ");
  else if (damagedMachines.length > 0) return [...parts, ...markCommands("Run `lumen recover`.")];
  else parts.push("Its earlier holders are missing. ");
  return [...parts, ...markCommands("Those peers only need to come back. Only if they are gone for good, run `lumen recover`.")];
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

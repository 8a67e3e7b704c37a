// Transfer rates, derived from the byte counters of successive statuses.

import { createAxes, createShape, measurePlot, setChildren, setText } from "./dom.js";
import { formatBytes } from "./format.js";

const WINDOW_MS = 60_000;
const MIN_SAMPLE_INTERVAL_MS = 900;
const MIN_AXIS_RATE = 1000;

let samples = [];

const formatRate = (rate) => `${formatBytes(rate)}/s`;
const formatLastRate = (rates) => (rates.length > 0 ? formatRate(rates.at(-1)) : "…");

export function updateTraffic(status) {
  const { bytes_received: received, bytes_sent: sent, sync } = status;
  setText(
    "traffic-detail",
    `${formatBytes(received)} received, ${formatBytes(sent)} sent. Finding differences took ${formatBytes(sync.discovery_bytes)}.`,
  );
  const time = Date.now();
  if (samples.length > 0 && Math.abs(time - samples.at(-1).time) < MIN_SAMPLE_INTERVAL_MS) return;
  // A counter decreases only when the peer has restarted.
  if (received < samples.at(-1)?.received) samples = [];
  samples = [...samples.filter((sample) => sample.time < time && time - sample.time <= WINDOW_MS), { time, received, sent }];

  const [receiveRates, sendRates] = ["received", "sent"].map(computeRates);
  const maxRate = Math.max(MIN_AXIS_RATE, ...receiveRates, ...sendRates);
  const step = 10 ** Math.floor(Math.log10(maxRate));
  const axisRate = Math.ceil(maxRate / step) * step;
  setText("receive-rate", `In ${formatLastRate(receiveRates)}`);
  setText("send-rate", `Out ${formatLastRate(sendRates)}`);
  const plot = measurePlot("traffic");
  setChildren(
    "traffic",
    createAxes(plot, ["60 s ago", "30 s ago", "now"], [0, axisRate / 2, axisRate].map(formatRate)),
    createSeries(plot, sendRates, axisRate, "stored"),
    createSeries(plot, receiveRates, axisRate, "fetched"),
  );
}

/** Returns the bytes per second before each sample but the first. */
function computeRates(counterName) {
  return samples.slice(1).map((sample, index) => {
    const previous = samples[index];
    return (1000 * Math.max(0, sample[counterName] - previous[counterName])) / (sample.time - previous.time);
  });
}

function createSeries(plot, rates, axisRate, className) {
  if (rates.length === 0) return [];
  const points = rates.map((rate, index) => [
    plot.left + plot.width * (1 - (samples.at(-1).time - samples[index + 1].time) / WINDOW_MS),
    plot.bottom - (plot.height * rate) / axisRate,
  ]);
  const areaPoints = [[points[0][0], plot.bottom], ...points, [points.at(-1)[0], plot.bottom]];
  return createShape("g", { class: className }, createShape("polygon", { points: areaPoints }), createShape("polyline", { points }));
}

// The slices of this peer and its neighbors, as a ring and as a table.

import { createElement, createLabel, createShape, setChildren, setText } from "./dom.js";
import { RING_LENGTH, formatAddress, formatCount, formatRange } from "./format.js";

const CENTER = 180;
const OWN_RADIUS = 154;
const OWN_WIDTH = 14;
const NEIGHBOR_OUTER_RADIUS = 140;
const NEIGHBOR_BAND_WIDTH = 84;
const MAX_NEIGHBOR_SPACING = 10;
/** Keeps a slice of a large network visible. */
const MIN_ARC_LENGTH = RING_LENGTH / 300;
const REACHABILITY_DESCRIPTIONS = {
  unknown: "Whether this peer is reachable is not measured until another peer answers.",
  public: "This peer is reachable directly.",
  behind_nat: "This peer is behind NAT, and reachable through public peers.",
  tcp_only: "This peer has no UDP, and is reachable through public peers.",
  unreachable: "Other peers cannot reach this peer.",
};

function createArc({ range, state = "" }, radius, width) {
  const length = Math.max(range.length, MIN_ARC_LENGTH);
  // Two halves, because one SVG arc cannot be a full circle.
  const [start, middle, end] = [0, 0.5, 1].map((fraction) => {
    const angle = (2 * Math.PI * (range.start + fraction * length)) / RING_LENGTH;
    return `${CENTER + radius * Math.sin(angle)} ${CENTER - radius * Math.cos(angle)}`;
  });
  const arc = `A ${radius} ${radius} 0 0 1`;
  return createShape("path", { d: `M ${start} ${arc} ${middle} ${arc} ${end}`, class: state, "stroke-width": width });
}

function createSliceArcs(peer, radius, width, attributes) {
  const title = createShape("title", {}, `${formatRange(peer.slice)} on ${peer.machine_id}`);
  return createShape("g", attributes, title, peer.chunks.map((chunk) => createArc(chunk, radius, width)));
}

export function renderRing(status, peers) {
  const spacing = Math.min(MAX_NEIGHBOR_SPACING, NEIGHBOR_BAND_WIDTH / peers.length);
  const neighborArcs = peers.map((peer, index) => {
    const radius = NEIGHBOR_OUTER_RADIUS - (index + 0.5) * spacing;
    return createSliceArcs(peer, radius, 0.6 * spacing, { class: "neighbor", opacity: 0.6 });
  });
  setChildren(
    "ring",
    createArc({ range: { start: 0, length: RING_LENGTH } }, OWN_RADIUS, OWN_WIDTH),
    createSliceArcs(status, OWN_RADIUS, OWN_WIDTH, { class: "own" }),
    neighborArcs,
    createLabel(CENTER, 8, "middle", formatAddress(0)),
    createLabel(CENTER, 2 * CENTER - 7, "middle", formatAddress(RING_LENGTH / 2)),
    createShape("text", { x: CENTER, y: CENTER - 6, "text-anchor": "middle", class: "large" }, formatCount(peers.length)),
    createLabel(CENTER, CENTER + 16, "middle", peers.length === 1 ? "neighbor" : "neighbors"),
  );
}

/** A bar that spans `slice`, so it stays readable where the arcs on the ring are too short. */
function createOverlapBar(slice, peer) {
  const scale = 100 / Math.max(slice.length, 1);
  const parts = peer.chunks.flatMap(({ range, state }) => {
    const offset = (range.start - slice.start + RING_LENGTH) % RING_LENGTH;
    return [offset, offset - RING_LENGTH].flatMap((start) => {
      const x = Math.max(start, 0) * scale;
      const width = Math.min(start + range.length, slice.length) * scale - x;
      return width > 0 ? createShape("rect", { x, width, height: 1, class: state }) : [];
    });
  });
  const attributes = { viewBox: "0 0 100 1", preserveAspectRatio: "none", role: "img" };
  const title = createShape("title", {}, `Covers ${formatRange(peer.slice)}`);
  return createShape("svg", attributes, title, createShape("rect", { width: 100, height: 1 }), parts);
}

export function renderNeighbors(status, peers) {
  const { state, reachable_neighbor_count: reachableCount, public_neighbor_count: publicCount } = status.reachability;
  setText("reachability", status.is_paused
    ? "This peer is paused, so it reaches no other, and no other reaches it."
    : `${REACHABILITY_DESCRIPTIONS[state]} Reachable neighbors: ${formatCount(reachableCount)}. Public ones: ${formatCount(publicCount)}.`);
  const rows = peers.map((peer) => {
    const cells = [
      createElement("code", { title: peer.peer_id }, peer.peer_id.slice(0, 8)),
      createElement("span", { title: peer.machine_id }, peer.machine_id),
      createElement("span", { class: `state ${peer.state}` }, peer.state),
      createOverlapBar(status.slice, peer),
    ];
    return createElement("tr", {}, cells.map((cell) => createElement("td", {}, cell)));
  });
  const emptyRow = createElement("tr", {}, createElement("td", { colspan: 4, class: "muted" }, "No neighbor is online."));
  setChildren("neighbors", rows.length > 0 ? rows : emptyRow);
}

// A panel's data that is too costly to request at every poll.

import { createErrorNotice, getElement, setChildren, setText } from "./dom.js";
import { formatLocalTime } from "./format.js";

/** The pause is this multiple of the last request's duration, so one tab costs the peer a tenth of a core. */
const PAUSE_FACTOR = 10;
const MAX_PAUSE_MS = 30_000;
/** Outdated data is marked as old unless it is replaced within this time. */
const GRACE_PERIOD_MS = 2000;

/** Keeps the data of the panel `name` current, or else marks it as old. */
export class Snapshot {
  #version = null;
  #loaded = null;
  #outdatedSince = null;
  #nextRequestAt = 0;
  #isLoading = false;

  /** The elements `NAME-panel`, `NAME-age` and `NAME-error` exist. `render` gets the result of `request`. */
  constructor(name, { request, render, maxAgeMs = Infinity, minPauseMs = 0 }) {
    Object.assign(this, { name, request, render, maxAgeMs, minPauseMs });
  }

  /** `version` is a text that changes whenever the data does. */
  update(version, isAutomatic = true) {
    this.#version = version;
    const isOutdated = version !== this.#loaded?.version || Date.now() - this.#loaded.time > this.maxAgeMs;
    this.#outdatedSince = isOutdated ? (this.#outdatedSince ?? performance.now()) : null;
    this.#markAge(isOutdated && performance.now() - this.#outdatedSince > GRACE_PERIOD_MS);
    if (isOutdated && isAutomatic && performance.now() >= this.#nextRequestAt) this.load();
  }

  async load() {
    if (this.#isLoading) return;
    this.#isLoading = true;
    const [version, startedAt] = [this.#version, performance.now()];
    try {
      this.render(await this.request());
      this.#loaded = { version, time: Date.now() };
      this.#outdatedSince = null;
      this.#markAge(false);
      setChildren(`${this.name}-error`);
    } catch (error) {
      setChildren(`${this.name}-error`, createErrorNotice(error));
      if (this.#loaded) this.#loaded.version = null;
    }
    const pause = Math.min(PAUSE_FACTOR * (performance.now() - startedAt), MAX_PAUSE_MS);
    this.#nextRequestAt = performance.now() + Math.max(pause, this.minPauseMs);
    this.#isLoading = false;
  }

  #markAge(isOld) {
    if (!this.#loaded) return;
    getElement(`${this.name}-panel`).classList.toggle("stale", isOld);
    setText(`${this.name}-age`, isOld ? `Old: from ${formatLocalTime(this.#loaded.time)}` : "");
  }
}

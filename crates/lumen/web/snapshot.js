// A panel's data that is too costly to request at every poll.

import { createErrorNotice, getElement, setChildren, setText } from "./dom.js";
import { formatLocalTime } from "./format.js";

/** By default the pause is this multiple of the last request's duration, so one tab costs the peer a tenth of a core. */
const PAUSE_FACTOR = 10;
const MAX_PAUSE_MS = 30_000;
/** Outdated data is marked as old unless it is replaced within this time. */
const GRACE_PERIOD_MS = 2000;

/** A text that changes with each write or withdrawal of an own record. */
export const getWriteVersion = ({ store, withdrawn_write_count: count }) => `${store.own_record_count} ${store.own_record_bytes} ${count}`;

/** Keeps the data of the panel `name` current, or else marks it as old. */
export class Snapshot {
  #version = null;
  #loaded = null;
  #outdatedSince = null;
  #nextRequestAt = 0;
  #isLoading = false;

  /** The elements `NAME-panel`, `NAME-age` and `NAME-error` exist. `render` gets the result of `request`. */
  constructor(name, { request, render, maxAgeMs = Infinity, pauseMs }) {
    Object.assign(this, { name, request, render, maxAgeMs, pauseMs });
  }

  /** Whether the data was requested at `version`. */
  hasVersion(version) {
    return version === this.#loaded?.version;
  }

  /** `version` is a text that changes whenever the data does. */
  update(version, isAutomatic = true) {
    this.#version = version;
    const isOutdated = !this.hasVersion(version) || Date.now() - this.#loaded.time > this.maxAgeMs;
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
    const pause = this.pauseMs ?? Math.min(PAUSE_FACTOR * (performance.now() - startedAt), MAX_PAUSE_MS);
    this.#nextRequestAt = performance.now() + pause;
    this.#isLoading = false;
  }

  #markAge(isOld) {
    if (!this.#loaded) return;
    getElement(`${this.name}-panel`).classList.toggle("stale", isOld);
    setText(`${this.name}-age`, isOld ? `Old: from ${formatLocalTime(this.#loaded.time)}` : "");
  }
}

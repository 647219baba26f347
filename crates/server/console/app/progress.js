// The rate of ingest and the time left, from successive replies.

/** Long enough to smooth over ranges that finish together. */
const WINDOW_MS = 15_000;

export class Progress {
  /** @type {{ at: number, events: number, ranges: number }[]} */
  #samples = [];

  /**
   * @param {Pick<Status, "stored_events" | "ranges_left">} status
   * @returns {{ rate?: number, secondsLeft?: number }} Each is absent until it can be told.
   */
  note({ stored_events: events, ranges_left: ranges }, at = performance.now()) {
    this.#samples = [...this.#samples.filter((sample) => at - sample.at < WINDOW_MS), { at, events, ranges }];
    const [first] = this.#samples;
    const seconds = (at - first.at) / 1000;
    if (seconds === 0) return {};
    // Ranges are cut to hold about equally many events. Their number leaps up when backfill starts.
    const peak = this.#samples.reduce((most, sample) => (sample.ranges > most.ranges ? sample : most));
    const done = peak.ranges - ranges;
    const secondsLeft = done > 0 ? (((at - peak.at) / 1000) * ranges) / done : undefined;
    return { rate: Math.round(Math.max(0, events - first.events) / seconds), secondsLeft };
  }
}

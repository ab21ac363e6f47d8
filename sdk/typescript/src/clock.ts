import type { Connection } from "./connection.js";

export const CLOCK_ID = 2;
/** The two clocks' rates differ by at most this fraction. */
const MAX_DRIFT = 0.001;
const SAMPLE_INTERVAL_MS = 5000;

type Bounds = { lower: number; upper: number };

/** Bounds the clock of one connection's node, so that the node can refuse a change that has timed out at the client. */
export class NodeClock {
  /** The lowest and the highest value in milliseconds that the clock can have had at `time`. An older node gives none. */
  #sample: (Bounds & { time: number }) | undefined;
  #requestTime = 0;
  #isRequested = false;

  requestSample(now: number, connection: Connection): void {
    if (this.#isRequested) return;
    [this.#isRequested, this.#requestTime] = [true, now];
    connection.writeFrame(`{"op":"clock","id":${CLOCK_ID}}`);
  }

  /** Requests a sample if one is due. Returns false if a change with `timeoutMs` has to wait for it. */
  prepareDeadline(now: number, timeoutMs: number, connection: Connection): boolean {
    const bounds = this.#getBounds(now);
    if (bounds === undefined) return true;
    const isPrecise = bounds.upper - bounds.lower <= timeoutMs;
    if (!isPrecise || now - this.#requestTime > SAMPLE_INTERVAL_MS) this.requestSample(now, connection);
    return isPrecise;
  }

  /** Returns the field with a value that the node's clock has reached when `timeoutMs` ends. */
  encodeDeadline(now: number, timeoutMs: number): string {
    const bounds = this.#getBounds(now + timeoutMs);
    return bounds ? `,"deadline_us":${Math.floor(1000 * bounds.lower)}` : "";
  }

  handleAnswer(now: number, clockUs: number | undefined): void {
    this.#isRequested = false;
    if (clockUs === undefined) return;
    let lower = clockUs / 1000;
    let upper = lower + now - this.#requestTime;
    const previous = this.#getBounds(now);
    // The previous bounds narrow those of a delayed answer, unless a clock has jumped.
    if (previous && previous.lower <= upper && lower <= previous.upper) {
      [lower, upper] = [Math.max(lower, previous.lower), Math.min(upper, previous.upper)];
    }
    this.#sample = { time: now, lower, upper };
  }

  #getBounds(now: number): Bounds | undefined {
    if (this.#sample === undefined) return undefined;
    const { time, lower, upper } = this.#sample;
    return { lower: lower + (now - time) * (1 - MAX_DRIFT), upper: upper + (now - time) * (1 + MAX_DRIFT) };
  }
}

import type { Connection } from "./connection.js";

export const HELLO_ID = 1;
/** The two clocks' rates differ by at most this fraction. chrony may slew each by one twelfth, in opposite directions. */
const MAX_DRIFT = 0.2;
/**
 * The largest distance of the bounds, as a fraction of a change's timeout. It is below 1 - `MAX_DRIFT`, so the deadline
 * is ahead of the upper bound. The next sample is requested at half of it.
 */
const MAX_UNCERTAINTY = 2 / 3;

type Bounds = { lower: number; upper: number };

/** A reading of the client's monotonic clock and of its wall clock, in milliseconds. */
type Timestamp = { monotonic: number; wall: number };

function createTimestamp(now: number): Timestamp {
  return { monotonic: now, wall: Date.now() };
}

/** Includes a system suspend, which the monotonic clock omits. The wall clock can step, so this is no lower bound. */
function measureMaxAge({ monotonic, wall }: Timestamp, now: number): number {
  return Math.max(now - monotonic, Date.now() - wall);
}

/** Bounds the clock of one connection's node, so that the node can refuse a change that has timed out at the client. */
export class NodeClock {
  /** The lowest and the highest value in milliseconds that the clock can have had at `time`. */
  #sample: (Bounds & { time: Timestamp }) | undefined;
  #requestTime = createTimestamp(0);
  #isRequested = false;

  requestSample(now: number, connection: Connection): void {
    if (this.#isRequested) return;
    [this.#isRequested, this.#requestTime] = [true, createTimestamp(now)];
    connection.writeFrame(`{"op":"hello","id":${HELLO_ID}}`);
  }

  /** Requests a sample if one is due. Returns false if a change with `timeoutMs` has to wait for it. */
  prepareDeadline(now: number, timeoutMs: number, connection: Connection): boolean {
    const bounds = this.#getBounds(now);
    if (bounds === undefined) return true;
    const [uncertainty, maxUncertainty] = [bounds.upper - bounds.lower, MAX_UNCERTAINTY * timeoutMs];
    if (uncertainty > maxUncertainty / 2) this.requestSample(now, connection);
    return uncertainty <= maxUncertainty;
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
    let upper = lower + measureMaxAge(this.#requestTime, now);
    const previous = this.#getBounds(now);
    // The previous bounds narrow those of a delayed answer, unless a clock has jumped.
    if (previous && previous.lower <= upper && lower <= previous.upper) {
      [lower, upper] = [Math.max(lower, previous.lower), Math.min(upper, previous.upper)];
    }
    this.#sample = { time: createTimestamp(now), lower, upper };
  }

  #getBounds(now: number): Bounds | undefined {
    if (this.#sample === undefined) return undefined;
    const { time, lower, upper } = this.#sample;
    const [age, maxAge] = [now - time.monotonic, measureMaxAge(time, now)];
    return { lower: lower + age * (1 - MAX_DRIFT), upper: upper + maxAge * (1 + MAX_DRIFT) };
  }
}

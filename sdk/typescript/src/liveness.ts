const IDLE_INTERVAL_MS = 5000;
/** The interval of the checks while an operation waits for the node. */
const WAITING_INTERVAL_MS = 250;
/** Within these limits, a ping may take a third of the shortest timeout of the waiting operations. */
const MIN_PING_TIMEOUT_MS = 1000;
const MAX_PING_TIMEOUT_MS = 15_000;

/**
 * Detects a connection that was dropped silently, in time to repeat the waiting operations on the next one. It pings the
 * node after an interval without input. Any input answers the ping.
 */
export class LivenessCheck {
  hasInput = true;
  /** It adds intervals instead of reading a clock, so that a blocked event loop does not end the connection. */
  #pingAgeMs: number | undefined;
  #intervalMs = IDLE_INTERVAL_MS;
  #timer: NodeJS.Timeout | undefined;

  constructor(
    readonly listTimeouts: () => IterableIterator<number>,
    readonly sendPing: () => void,
    readonly abortConnection: (cause: string) => void,
  ) {
    this.#startTimer();
  }

  expectAnswer(): void {
    if (this.#timer === undefined || this.#intervalMs === WAITING_INTERVAL_MS || this.listTimeouts().next().done)
      return;
    this.stopTimer();
    this.#startTimer();
  }

  stopTimer(): void {
    clearTimeout(this.#timer);
    this.#timer = undefined;
  }

  #startTimer(): void {
    this.#intervalMs = this.listTimeouts().next().done ? IDLE_INTERVAL_MS : WAITING_INTERVAL_MS;
    this.#timer = setTimeout(() => this.#handleTimer(), this.#intervalMs);
  }

  #handleTimer(): void {
    if (this.hasInput) {
      [this.hasInput, this.#pingAgeMs] = [false, undefined];
    } else if (this.#pingAgeMs === undefined) {
      this.#pingAgeMs = 0;
      this.sendPing();
    } else {
      this.#pingAgeMs += this.#intervalMs;
      let pingTimeoutMs = MAX_PING_TIMEOUT_MS;
      for (const timeoutMs of this.listTimeouts()) pingTimeoutMs = Math.min(pingTimeoutMs, timeoutMs / 3);
      if (this.#pingAgeMs >= Math.max(pingTimeoutMs, MIN_PING_TIMEOUT_MS)) {
        this.abortConnection(`the node has not answered a ping for ${this.#pingAgeMs} ms`);
        return;
      }
    }
    this.#startTimer();
  }
}

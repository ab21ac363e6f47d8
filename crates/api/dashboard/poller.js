// Keeps the last answer of one request, and knows whether it is still current.

const POLL_INTERVAL_MS = 2000;
const MAX_AGE_MS = 3500;

export class Poller {
  value;
  /** The failure of the last request. */
  error;
  #fetchValue;
  #isPending = false;
  #requestTime = Number.NEGATIVE_INFINITY;
  #answerTime = Number.NEGATIVE_INFINITY;

  constructor(fetchValue) {
    this.#fetchValue = fetchValue;
  }

  get ageSeconds() {
    return Math.floor((performance.now() - this.#answerTime) / 1000);
  }

  /** The value, or undefined if it may be outdated. */
  get currentValue() {
    return !this.error && performance.now() - this.#answerTime <= MAX_AGE_MS ? this.value : undefined;
  }

  /** Repeats the request if that is due, and then calls `handleAnswer`. */
  async poll(handleAnswer) {
    if (this.#isPending || performance.now() - this.#requestTime < POLL_INTERVAL_MS) return;
    [this.#isPending, this.#requestTime] = [true, performance.now()];
    try {
      [this.value, this.error, this.#answerTime] = [await this.#fetchValue(), undefined, performance.now()];
    } catch (error) {
      this.error = error;
    }
    this.#isPending = false;
    handleAnswer();
  }
}

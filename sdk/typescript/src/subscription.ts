import { setImmediate as yieldToEventLoop } from "node:timers/promises";
import type { Driver } from "./driver.js";
import type { Inbox } from "./inbox.js";
import type { GroupEvent } from "./types.js";

/** The longest time for which a backlog keeps the event loop from the socket and from timers. */
const YIELD_INTERVAL_MS = 5;
/** After a handler of at least this duration, one iteration of the event loop is too little for a reconnect. */
const LONG_HANDLER_DURATION_MS = 20;

/**
 * The events of the peer's groups. It resumes after reconnects. A `for await` loop ends when the subscription
 * or the client is closed, and leaving the loop closes the subscription.
 */
export class Subscription implements AsyncIterableIterator<GroupEvent> {
  readonly #driver: Driver;
  readonly #inbox: Inbox;
  #yieldDeadline = 0;
  /** Whether the last call has returned an event. Calls that are aborted wait for no further reconnect. */
  #hasReturnedEvent = false;

  /** @internal */
  constructor(driver: Driver, inbox: Inbox) {
    this.#driver = driver;
    this.#inbox = inbox;
  }

  /**
   * Returns the next event. It fails with `taken_over` once another subscriber has replaced this one, and with
   * `unavailable` once it is closed. A call that `signal` aborts consumes no event.
   */
  async receive({ signal }: { signal?: AbortSignal } = {}): Promise<GroupEvent> {
    const now = performance.now();
    const overrunMs = now - this.#yieldDeadline;
    const followsLongHandler = this.#hasReturnedEvent && overrunMs >= LONG_HANDLER_DURATION_MS;
    this.#hasReturnedEvent = false;
    if (overrunMs > 0) {
      await yieldToEventLoop();
      if (followsLongHandler && this.#inbox.hasEvents) await this.#driver.waitForReconnect(now, overrunMs, signal);
      this.#yieldDeadline = performance.now() + YIELD_INTERVAL_MS;
    }
    for (;;) {
      signal?.throwIfAborted();
      if (this.#inbox.hasEvents) this.#driver.flushOverdueAcks();
      const event = this.#takeEvent();
      if (event !== undefined) return event;
      if (this.#inbox.error !== undefined) throw this.#inbox.error;
      await this.#inbox.waitForChange(signal);
    }
  }

  /**
   * Unsubscribes. The next subscription resumes after the acks. A shared subscription keeps its groups until what it has
   * returned is acknowledged, for at most 60 s.
   */
  close(): void {
    this.#driver.endSubscription(this.#inbox);
  }

  async next(): Promise<IteratorResult<GroupEvent, undefined>> {
    try {
      const event = performance.now() > this.#yieldDeadline ? undefined : this.#takeEvent();
      return { done: false, value: event ?? (await this.receive()) };
    } catch (error) {
      if (this.#inbox.isClosed) return { done: true, value: undefined };
      throw error;
    }
  }

  async return(): Promise<IteratorResult<GroupEvent, undefined>> {
    this.close();
    return { done: true, value: undefined };
  }

  [Symbol.asyncIterator](): this {
    return this;
  }

  #takeEvent(): GroupEvent | undefined {
    const event = this.#inbox.takeEvent();
    this.#hasReturnedEvent = event !== undefined;
    if (this.#inbox.isCreditDue) this.#driver.scheduleFlush();
    if (event !== undefined && event.type !== "message" && event.type !== "gap") this.#driver.startAckTimer();
    return event;
  }
}

import { randomInt } from "node:crypto";
import type { Connection } from "./connection.js";
import { RefusedError } from "./errors.js";
import { getEventCost } from "./frames.js";
import type { GroupEvent, SubscribeOptions } from "./types.js";

/** One subscription across any number of connections: its buffered events, its credit and its cursors. */
export class Inbox {
  hasStarted = false;
  /** Why the subscription has ended. */
  error: RefusedError | undefined;
  /** Whether the application ended it, by closing the subscription or the client. */
  isClosed = false;
  #phase: "unsent" | "requested" | "active" = "unsent";
  readonly #takeover: boolean;
  /** Lets the node tell this subscription's own dead connection from another subscriber. */
  readonly #subscriberId = randomInt(2 ** 48 - 1);
  /** The highest sequence of each group that the application has received. */
  readonly #cursors: Map<string, number>;
  /** The last membership event of each group: the sequence that precedes it, and whether it was a join. */
  readonly #memberships = new Map<string, { sequence: number; isJoin: boolean }>();
  /** A queue of two stacks, bounded by the window plus one batch of the node. */
  #newEvents: GroupEvent[] = [];
  #reversedEvents: GroupEvent[] = [];
  readonly #windowBytes: number;
  #consumedBytes = 0;
  readonly #waiters = new Set<() => void>();

  constructor(
    readonly id: number,
    { cursors = {}, takeover = false }: SubscribeOptions,
    windowBytes: number,
  ) {
    this.#cursors = new Map(cursors instanceof Map ? cursors : Object.entries(cursors));
    this.#takeover = takeover;
    this.#windowBytes = windowBytes;
  }

  get isCreditDue(): boolean {
    return this.#consumedBytes >= this.#windowBytes / 2;
  }

  /** Writes the subscribe command or a credit grant if one is due. */
  writeCommands(connection: Connection): void {
    if (this.error !== undefined) return;
    if (this.#phase === "unsent") {
      // The node sends the buffered events again, because the cursors cover only what the application has received.
      this.#clearEvents();
      this.#phase = "requested";
      const command = {
        op: "subscribe",
        id: this.id,
        cursors: Object.fromEntries(this.#cursors),
        takeover: this.#takeover && !this.hasStarted,
        subscriber_id: this.#subscriberId,
        credit: this.#windowBytes,
      };
      connection.writeFrame(JSON.stringify(command));
    } else if (this.#phase === "active" && this.isCreditDue) {
      connection.writeFrame(`{"op":"credit","credit":${this.#consumedBytes}}`);
      this.#consumedBytes = 0;
    }
  }

  handleDisconnect(): void {
    this.#phase = "unsent";
  }

  handleStarted(): void {
    this.#phase = "active";
    this.hasStarted = true;
    this.#notifyWaiters();
  }

  handleError(error: RefusedError): void {
    const isReplaced = this.hasStarted && error.code === "subscriber_exists";
    this.error ??= isReplaced ? new RefusedError("taken_over", "another subscriber started during a reconnect") : error;
    // The next subscriber receives the buffered events, because they are not acknowledged.
    this.#clearEvents();
    this.#notifyWaiters();
  }

  handleEvent(event: GroupEvent): void {
    // An event before the subscribe result belongs to an earlier subscription on this connection.
    if (this.#phase === "active" && this.error === undefined) {
      this.#newEvents.push(event);
      this.#notifyWaiters();
    }
  }

  close(): void {
    this.isClosed ||= this.error === undefined;
    this.handleError(new RefusedError("unavailable", "the subscription is closed"));
  }

  /** Returns the next buffered event and advances its group's cursor. */
  takeEvent(): GroupEvent | undefined {
    for (;;) {
      if (this.#reversedEvents.length === 0) {
        [this.#reversedEvents, this.#newEvents] = [this.#newEvents.reverse(), this.#reversedEvents];
      }
      const event = this.#reversedEvents.pop();
      if (event === undefined) return undefined;
      this.#consumedBytes += getEventCost(event);
      if (this.#advancePosition(event)) return event;
    }
  }

  /** Resolves when the subscription starts or ends, an event arrives, or `signal` aborts. */
  waitForChange(signal?: AbortSignal): Promise<void> {
    return new Promise((resolve) => {
      const finishWait = () => {
        this.#waiters.delete(finishWait);
        signal?.removeEventListener("abort", finishWait);
        resolve();
      };
      this.#waiters.add(finishWait);
      signal?.addEventListener("abort", finishWait);
    });
  }

  #notifyWaiters(): void {
    for (const finishWait of this.#waiters) finishWait();
  }

  #clearEvents(): void {
    this.#newEvents = [];
    this.#reversedEvents = [];
    this.#consumedBytes = 0;
  }

  /** Returns false for a membership event that the application has received already. */
  #advancePosition(event: GroupEvent): boolean {
    if (event.type === "message" || event.type === "gap") {
      this.#cursors.set(event.group, event.type === "message" ? event.sequence : event.lastSequence);
      return true;
    }
    const isJoin = event.type === "joined";
    const sequence = isJoin ? event.firstSequence - 1 : event.lastSequence;
    const last = this.#memberships.get(event.group);
    if (last && (sequence < last.sequence || (sequence === last.sequence && isJoin === last.isJoin))) return false;
    this.#memberships.set(event.group, { sequence, isJoin });
    return true;
  }
}

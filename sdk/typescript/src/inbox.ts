import type { AckTable } from "./acks.js";
import type { Connection } from "./connection.js";
import { RefusedError } from "./errors.js";
import { getEventSize, type LeftConfirmed } from "./frames.js";
import type { Limits } from "./options.js";
import type { GroupEvent } from "./types.js";

const PAGE_CURSOR_COUNT = 512;

/** One subscription of the application, across any number of connections: its buffered events and its credit. */
export class Inbox {
  readonly isShared: boolean;
  hasStarted = false;
  hasRequestedTakeover = false;
  /** Why the subscription has ended. */
  error: RefusedError | undefined;
  /** Whether the application ended it, by closing the subscription or the client. */
  isClosed = false;
  /** The groups whose buffered events are still to be dropped, in one pass for many releases. */
  readonly #releasedGroups = new Set<string | undefined>();
  readonly #limits: Limits;
  #phase: "unsent" | "requested" | "active" | "ended" = "unsent";
  readonly #fields: Record<string, unknown>;
  readonly #acks: AckTable;
  /** A queue of two stacks, bounded by the window plus one batch of the node, and as much again of transient messages. */
  #newEvents: (GroupEvent | LeftConfirmed)[] = [];
  #reversedEvents: (GroupEvent | LeftConfirmed)[] = [];
  #consumedBytes = 0;
  /** The size of the buffered transient messages. They cost no credit. */
  #transientBytes = 0;
  readonly #waiters = new Set<() => void>();

  constructor(
    readonly id: number,
    fields: { shared?: boolean },
    limits: Limits,
    acks: AckTable,
  ) {
    this.isShared = Boolean(fields.shared);
    this.#limits = limits;
    this.#fields = { ...fields, subscriber_id: acks.subscriberId, credit: limits.subscriptionWindowBytes };
    this.#acks = acks;
    acks.absences.bufferedObsoleteCount = 0;
  }

  get hasEvents(): boolean {
    return this.#reversedEvents.length + this.#newEvents.length > 0;
  }

  get isCreditDue(): boolean {
    return this.#consumedBytes >= this.#limits.subscriptionWindowBytes / 2;
  }

  countAbsences(): number {
    return [...this.#reversedEvents, ...this.#newEvents].filter(({ type }) => type === "long_absence").length;
  }

  /** Writes the subscribe command or a due credit grant. It must follow the writing of releases. */
  writeCommands(connection: Connection): void {
    this.#dropReleasedEvents();
    if (this.#phase === "unsent") this.#writeSubscribe(connection);
    else if (this.#phase === "active" && this.isCreditDue) {
      connection.writeFrame(`{"op":"credit","credit":${this.#consumedBytes}}`);
      this.#consumedBytes = 0;
    }
  }

  handleDisconnect(): void {
    if (this.error === undefined) this.#phase = "unsent";
    // The groups may move to another worker.
    if (this.isShared) this.#discardEvents(({ group }) => group !== undefined);
  }

  handleStart(startId: unknown): void {
    if (this.#phase !== "requested") return;
    this.#phase = "active";
    Object.assign(this.#fields, { takeover: false, start_id: startId });
    this.hasStarted = true;
    this.#notifyWaiters();
  }

  handleError(error: RefusedError): void {
    const isReplaced = this.hasStarted && error.code === "subscriber_exists";
    this.error ??= isReplaced ? new RefusedError("taken_over", "another subscriber started during a reconnect") : error;
    this.#phase = "ended";
    // The next subscriber receives the buffered events, because they are not acknowledged.
    this.#discardEvents(() => true);
    this.#notifyWaiters();
  }

  handleEvent(event: GroupEvent | LeftConfirmed): void {
    // An event before the subscribe result belongs to an earlier subscription on this connection.
    if (this.#phase !== "active") return;
    if (event.type === "transient") {
      if (this.#transientBytes >= this.#limits.subscriptionWindowBytes) return;
      this.#transientBytes += getEventSize(event);
    }
    this.#newEvents.push(event);
    this.#notifyWaiters();
  }

  handleRelease(group: string): void {
    if (this.#phase !== "active") return;
    this.#releasedGroups.add(group);
    this.#acks.releaseGroup(group);
  }

  /** Returns the next buffered event and records it in its group's progress. */
  takeEvent(): GroupEvent | undefined {
    this.#dropReleasedEvents();
    for (;;) {
      if (this.#reversedEvents.length === 0) {
        [this.#reversedEvents, this.#newEvents] = [this.#newEvents.reverse(), this.#reversedEvents];
      }
      const event = this.#reversedEvents.pop();
      if (event === undefined) return undefined;
      this.#countRemoval(event);
      const unreadEvent = this.#recordEvent(event);
      if (unreadEvent) return unreadEvent;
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

  #countRemoval(event: GroupEvent | LeftConfirmed): void {
    if (event.type === "transient") this.#transientBytes -= getEventSize(event);
    else this.#consumedBytes += getEventSize(event);
  }

  #notifyWaiters(): void {
    for (const finishWait of this.#waiters) finishWait();
  }

  #dropReleasedEvents(): void {
    if (this.#releasedGroups.size === 0) return;
    this.#discardEvents(({ group }) => this.#releasedGroups.has(group));
    this.#releasedGroups.clear();
  }

  #discardEvents(isSelected: (event: GroupEvent | LeftConfirmed) => boolean): void {
    const events = [...this.#reversedEvents.reverse(), ...this.#newEvents];
    for (const event of events.filter(isSelected)) this.#countRemoval(event);
    this.#newEvents = events.filter((event) => !isSelected(event));
    this.#reversedEvents = [];
  }

  #writeSubscribe(connection: Connection): void {
    // The node repeats the buffered events of groups: the cursors cover only what the application has received.
    this.#discardEvents(({ group }) => group !== undefined);
    this.#consumedBytes = 0;
    this.#phase = "requested";
    this.hasRequestedTakeover ||= Boolean(this.#fields.takeover);
    let page: [string, number][] = [];
    // Those of a shared subscription skip nothing. They let the node report a gap after undone messages.
    for (const [group, { cursor }] of this.#acks.groups) {
      if (cursor === undefined || page.push([group, cursor]) < PAGE_CURSOR_COUNT) continue;
      connection.writeFrame(JSON.stringify({ op: "cursors", cursors: Object.fromEntries(page) }));
      page = [];
    }
    const cursors = Object.fromEntries(page);
    connection.writeFrame(JSON.stringify({ op: "subscribe", id: this.id, cursors, ...this.#fields }));
  }

  /** Returns the part of `event` that is new to the application. A shared subscription repeats some after a reconnect. */
  #recordEvent(event: GroupEvent | LeftConfirmed): GroupEvent | undefined {
    if (event.type === "long_absence") {
      this.#acks.absences.recordEvent();
      if (this.#limits.acksMembershipEvents) this.#acks.ackEvent(undefined, 0);
      return event;
    }
    if (event.type === "transient") return event;
    const progress = this.#acks.getProgress(event.group);
    const cursor = progress.cursor ?? 0;
    if (event.type === "message") {
      if (event.sequence <= cursor) return undefined;
      progress.recordDelivery(event.sequence, event.sequence);
    } else if (event.type === "gap") {
      if (event.lastSequence <= cursor) return undefined;
      Object.assign(event, { firstSequence: Math.max(event.firstSequence, cursor + 1) });
      progress.recordDelivery(event.firstSequence, event.lastSequence);
      if (event.reason === "acknowledged") progress.markRange(0, event.lastSequence);
    } else if (event.type === "left_confirmed") {
      if (progress.eventId <= event.event_id) this.#acks.groups.delete(event.group);
      return undefined;
    } else {
      if (event.eventId <= progress.eventId) return undefined;
      progress.recordEvent(event.eventId, event.type === "joined" ? event.firstSequence - 1 : event.lastSequence);
      if (this.#limits.acksMembershipEvents) this.#acks.ackEvent(event.group, event.eventId);
    }
    progress.isReleased = false;
    return event;
  }
}

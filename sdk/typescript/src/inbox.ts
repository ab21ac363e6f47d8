import { randomInt } from "node:crypto";
import type { AckTable } from "./acks.js";
import { CLOCK_ID } from "./clock.js";
import type { Connection } from "./connection.js";
import { RefusedError } from "./errors.js";
import { getEventCost, type LeftConfirmed } from "./frames.js";
import type { Limits } from "./options.js";
import { GroupProgress } from "./progress.js";
import type { GroupEvent } from "./types.js";

const PAGE_CURSOR_COUNT = 512;
export const START_COMMAND_ID = CLOCK_ID + 1;

/** One subscription across any number of connections: its buffered events, its credit and its groups' progress. */
export class Inbox {
  hasStarted = false;
  hasRequestedTakeover = false;
  /** Why the subscription has ended. */
  error: RefusedError | undefined;
  /** Whether the application ended it, by closing the subscription or the client. */
  isClosed = false;
  readonly groups = new Map<string, GroupProgress>();
  /** The groups that another shared subscriber gets once the application has processed what it has read. */
  readonly releasingGroups = new Set<string>();
  /** The groups whose running handlers delay the `unsubscribe` of a closed shared subscription. */
  readonly drainingGroups = new Set<string>();
  /** The progress that acks apply to. It is that of the previous subscription until this one has started. */
  ackedGroups: ReadonlyMap<string, GroupProgress>;
  /** The progress of earlier subscriptions' running handlers, until this unshared one delivers in their group. */
  readonly earlierGroups = new Map<string, GroupProgress>();
  /** The groups whose buffered events are still to be dropped, in one pass for many releases. */
  readonly #discardedGroups = new Set<string | undefined>();
  readonly #acksMembershipEvents: boolean;
  #phase: "unsent" | "requested" | "active" = "unsent";
  /** Whether a closed subscription has to subscribe without credit, so that the node asks it for all its groups. */
  #isResubscribeDue = false;
  /** Whether it is closed, and the node has not ended it since. Otherwise it could displace its successor. */
  #canResubscribe = false;
  /** Lets the node order its start and those of other subscriptions, which may reconnect first. */
  #startId: string | undefined;
  readonly #fields: Record<string, unknown>;
  readonly #acks: AckTable;
  /** A queue of two stacks, bounded by the window plus one batch of the node. */
  #newEvents: (GroupEvent | LeftConfirmed)[] = [];
  #reversedEvents: (GroupEvent | LeftConfirmed)[] = [];
  readonly #windowBytes: number;
  #consumedBytes = 0;
  readonly #waiters = new Set<() => void>();

  constructor(
    readonly id: number,
    cursors: Iterable<[string, number]>,
    fields: object,
    limits: Limits,
    acks: AckTable,
    previous: Inbox | undefined,
  ) {
    for (const [group, cursor] of cursors) this.groups.set(group, new GroupProgress(cursor));
    this.ackedGroups = previous?.ackedGroups ?? new Map();
    this.#windowBytes = limits.subscriptionWindowBytes;
    this.#acksMembershipEvents = limits.acksMembershipEvents;
    // `subscriber_id` lets the node tell this client's own dead connection from another subscriber.
    // All of a client's subscriptions have the same one, so that a shared one gets the groups of the previous one.
    this.#fields = { ...fields, subscriber_id: previous ? previous.#fields.subscriber_id : randomInt(2 ** 48 - 1) };
    this.#startId = previous ? previous.#startId : undefined;
    this.#acks = acks;
    for (const groups of previous && !this.#fields.shared ? [previous.ackedGroups, previous.earlierGroups] : []) {
      for (const [group, progress] of groups)
        if (progress.hasUnprocessedMessages) this.earlierGroups.set(group, progress);
    }
    for (const group of previous && this.#fields.shared ? previous.drainingGroups : []) {
      const progress = this.ackedGroups.get(group) ?? new GroupProgress();
      progress.isInherited = true;
      this.groups.set(group, progress);
    }
  }

  get hasEvents(): boolean {
    return this.#reversedEvents.length + this.#newEvents.length > 0;
  }

  get isCreditDue(): boolean {
    return this.#consumedBytes >= this.#windowBytes / 2;
  }

  getOrCreateProgress(group: string): GroupProgress {
    let progress = this.groups.get(group);
    if (progress === undefined) {
      progress = new GroupProgress();
      this.groups.set(group, progress);
    }
    return progress;
  }

  /** Writes the subscribe command or the due credit grant and releases. */
  writeCommands(connection: Connection): void {
    this.#dropDiscardedEvents();
    if (this.error === undefined || this.drainingGroups.size > 0) this.#writeReleases(connection);
    if (this.error !== undefined) {
      if (this.#isResubscribeDue && this.#canResubscribe && this.drainingGroups.size > 0)
        this.#writeSubscribe(connection);
      return;
    }
    if (this.#phase === "unsent") {
      this.#writeSubscribe(connection);
    } else if (this.#phase === "active" && this.isCreditDue) {
      connection.writeFrame(`{"op":"credit","credit":${this.#consumedBytes}}`);
      this.#consumedBytes = 0;
    }
  }

  handleDisconnect(): void {
    this.#phase = "unsent";
    this.#isResubscribeDue = true;
    // A disconnect cancels the release, but not the timeout of a closed subscription's handlers.
    for (const group of this.releasingGroups) {
      const progress = this.groups.get(group);
      if (this.error === undefined && progress && !progress.isInherited) progress.handoverDeadline = undefined;
    }
    this.releasingGroups.clear();
    if (this.#fields.shared) this.#discardEvents(({ group }) => group !== undefined);
  }

  beginRelease(group: string): void {
    if (this.#phase !== "active") return;
    this.#discardedGroups.add(group);
    this.releasingGroups.add(group);
  }

  /** Starts the timeout of new handovers, and abandons the expired ones. Returns the next deadline, or `Infinity`. */
  expireHandovers(now: number, timeoutMs: number): number {
    let nextDeadline = Infinity;
    for (const group of [...this.releasingGroups, ...this.drainingGroups]) {
      const progress = this.groups.get(group);
      if (progress) progress.handoverDeadline ??= now + timeoutMs;
      const deadline = progress?.handoverDeadline ?? now;
      if (deadline > now) {
        nextDeadline = Math.min(nextDeadline, deadline);
        continue;
      }
      this.drainingGroups.delete(group);
      if (this.releasingGroups.has(group)) this.groups.delete(group);
    }
    return nextDeadline;
  }

  handleStartId(startId: string): void {
    if (!this.hasStarted) this.#startId = startId;
  }

  handleStarted(): void {
    this.#phase = "active";
    this.#fields.takeover = false;
    this.hasStarted = true;
    this.ackedGroups = this.groups;
    this.#notifyWaiters();
  }

  handleError(error: RefusedError): void {
    const isReplaced = this.hasStarted && error.code === "subscriber_exists";
    this.error ??= isReplaced ? new RefusedError("taken_over", "another subscriber started during a reconnect") : error;
    this.#canResubscribe = false;
    // The next subscriber receives the buffered events, because they are not acknowledged.
    this.#discardEvents(() => true);
    this.#notifyWaiters();
  }

  handleEvent(event: GroupEvent | LeftConfirmed): void {
    // An event before the subscribe result belongs to an earlier subscription on this connection.
    if (this.#phase === "active" && this.error === undefined) {
      if (this.#discardedGroups.has(event.group)) this.#dropDiscardedEvents();
      this.#newEvents.push(event);
      this.#notifyWaiters();
    }
  }

  /** Records the groups with running handlers. Must precede the end of the subscription. */
  beginDrain(): void {
    if (this.error === undefined && this.#fields.shared) {
      for (const [group, progress] of this.groups) {
        if ((this.hasStarted || progress.isInherited) && !progress.isProcessed) this.drainingGroups.add(group);
      }
    }
  }

  close(): void {
    this.beginDrain();
    if (this.error === undefined) {
      this.handleError(new RefusedError("unavailable", "the subscription is closed"));
      this.isClosed = this.#isResubscribeDue = this.#canResubscribe = true;
      this.#fields.takeover = false;
    }
  }

  /** Returns the next buffered event and records it in its group's progress. */
  takeEvent(): GroupEvent | undefined {
    this.#dropDiscardedEvents();
    for (;;) {
      if (this.#reversedEvents.length === 0) {
        [this.#reversedEvents, this.#newEvents] = [this.#newEvents.reverse(), this.#reversedEvents];
      }
      const event = this.#reversedEvents.pop();
      if (event === undefined) return undefined;
      this.#consumedBytes += getEventCost(event);
      if (event.type === "left_confirmed") this.#removeGroup(event);
      else {
        const unreadEvent = this.#recordEvent(event);
        if (unreadEvent) return unreadEvent;
      }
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

  #dropDiscardedEvents(): void {
    if (this.#discardedGroups.size === 0) return;
    this.#discardEvents(({ group }) => this.#discardedGroups.has(group));
    this.#discardedGroups.clear();
  }

  #discardEvents(isSelected: (event: GroupEvent | LeftConfirmed) => boolean): void {
    const events = [...this.#reversedEvents.reverse(), ...this.#newEvents];
    for (const event of events.filter(isSelected)) this.#consumedBytes += getEventCost(event);
    this.#newEvents = events.filter((event) => !isSelected(event));
    this.#reversedEvents = [];
  }

  #writeReleases(connection: Connection): void {
    for (const group of this.releasingGroups) {
      if (this.groups.get(group)?.isProcessed === false) continue;
      this.releasingGroups.delete(group);
      this.groups.delete(group);
      connection.writeFrame(JSON.stringify({ op: "release", group }));
    }
  }

  /** Requests the `start_id` of a new subscription, or names that of a resumed one. */
  #writeStart(connection: Connection): void {
    if (!this.hasStarted && !this.isClosed) {
      connection.writeFrame(`{"op":"session","id":${START_COMMAND_ID}}`);
    } else if (this.#startId !== undefined) {
      const takeover = !this.isClosed;
      connection.writeFrame(JSON.stringify({ op: "resume", start_id: this.#startId, takeover }));
    }
  }

  #writeSubscribe(connection: Connection): void {
    // The node repeats the buffered events of groups: the cursors cover only what the application has received.
    this.#discardEvents(({ group }) => group !== undefined);
    this.#consumedBytes = 0;
    this.#writeStart(connection);
    this.#phase = "requested";
    this.#isResubscribeDue = false;
    this.hasRequestedTakeover ||= Boolean(this.#fields.takeover);
    let page: [string, number][] = [];
    // Those of a shared subscription skip nothing. They let the node report a gap after undone messages.
    for (const [group, { cursor }] of this.groups) {
      if (cursor === undefined || page.push([group, cursor]) < PAGE_CURSOR_COUNT) continue;
      connection.writeFrame(JSON.stringify({ op: "cursors", cursors: Object.fromEntries(page) }));
      page = [];
    }
    const cursors = Object.fromEntries(page);
    // Without credit, no group resumes before its release, which waits for the handlers of a closed subscription.
    const hasHandlers = [...this.groups.values()].some((progress) => progress.isInherited && !progress.isProcessed);
    const credit = hasHandlers || this.isClosed ? 0 : this.#windowBytes;
    connection.writeFrame(JSON.stringify({ op: "subscribe", id: this.id, cursors, credit, ...this.#fields }));
    if (hasHandlers && !this.isClosed) connection.writeFrame(`{"op":"credit","credit":${this.#windowBytes}}`);
  }

  #removeGroup({ group, event_id }: LeftConfirmed): void {
    if ((this.groups.get(group)?.eventId ?? 0) > event_id) return;
    this.#acks.removeGroup(group);
    this.groups.delete(group);
    this.earlierGroups.delete(group);
  }

  /** Returns the part of `event` that the application has not received yet. */
  #recordEvent(event: GroupEvent): GroupEvent | undefined {
    if (event.type === "long_absence") {
      if (this.#acksMembershipEvents) this.#acks.recordAck("long_absence", 0, 0);
      return event;
    }
    // A group that the node no longer had with this subscriber comes without a release.
    if (this.groups.get(event.group)?.isInherited) this.groups.delete(event.group);
    const progress = this.getOrCreateProgress(event.group);
    if (event.type === "message" || event.type === "gap") {
      const firstSequence = event.type === "gap" ? event.firstSequence : event.sequence;
      const lastSequence = event.type === "gap" ? event.lastSequence : event.sequence;
      // After a reconnect, a shared subscription resumes behind the acks.
      if (this.#fields.shared && lastSequence <= progress.verifiedSequence) return undefined;
      const unreadSequence = progress.verifiedSequence + 1;
      const isPartlyRead = this.#fields.shared && event.type === "gap" && firstSequence < unreadSequence;
      const earlier = this.earlierGroups.get(event.group);
      if (earlier) progress.adoptHandlers(earlier);
      this.earlierGroups.delete(event.group);
      progress.recordDelivery(firstSequence, lastSequence);
      if (event.type === "gap" && event.reason === "acknowledged") progress.markProcessed(firstSequence, lastSequence);
      return isPartlyRead ? { ...event, firstSequence: unreadSequence } : event;
    }
    if (event.eventId <= progress.eventId) return undefined;
    progress.eventId = event.eventId;
    progress.hasUnprocessedEvent = !this.#acksMembershipEvents;
    if (this.#acksMembershipEvents) {
      progress.ackedEventId = event.eventId;
      this.#acks.recordAck(event.group, 0, event.eventId);
    }
    return event;
  }
}

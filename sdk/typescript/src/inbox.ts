import { randomInt } from "node:crypto";
import type { AckTable } from "./acks.js";
import type { Connection } from "./connection.js";
import { RefusedError } from "./errors.js";
import { getEventCost, type LeftConfirmed } from "./frames.js";
import { GroupProgress } from "./progress.js";
import type { GroupEvent } from "./types.js";

const PAGE_CURSOR_COUNT = 512;

/** One subscription across any number of connections: its buffered events, its credit and its groups' progress. */
export class Inbox {
  hasStarted = false;
  /** Why the subscription has ended. */
  error: RefusedError | undefined;
  /** Whether the application ended it, by closing the subscription or the client. */
  isClosed = false;
  readonly groups = new Map<string, GroupProgress>();
  /** The groups that another shared subscriber gets once the application has processed what it has read. */
  readonly releasingGroups = new Set<string>();
  #phase: "unsent" | "requested" | "active" = "unsent";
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
    windowBytes: number,
    acks: AckTable,
  ) {
    for (const [group, cursor] of cursors) this.groups.set(group, new GroupProgress(cursor));
    this.#windowBytes = windowBytes;
    // `subscriber_id` lets the node tell this subscription's own dead connection from another subscriber.
    this.#fields = { ...fields, subscriber_id: randomInt(2 ** 48 - 1), credit: this.#windowBytes };
    this.#acks = acks;
  }

  get isCreditDue(): boolean {
    return this.#consumedBytes >= this.#windowBytes / 2;
  }

  /** Writes the subscribe command or the due credit grant and releases. */
  writeCommands(connection: Connection): void {
    if (this.error !== undefined) return;
    this.#writeReleases(connection);
    if (this.#phase === "unsent") {
      this.#writeSubscribe(connection);
    } else if (this.#phase === "active" && this.isCreditDue) {
      connection.writeFrame(`{"op":"credit","credit":${this.#consumedBytes}}`);
      this.#consumedBytes = 0;
    }
  }

  handleDisconnect(): void {
    this.#phase = "unsent";
    this.releasingGroups.clear();
    if (this.#fields.shared) this.#discardEvents(({ group }) => group !== undefined);
  }

  beginRelease(group: string): void {
    if (this.#phase !== "active") return;
    this.#discardEvents((event) => event.group === group);
    this.releasingGroups.add(group);
  }

  handleStarted(): void {
    this.#phase = "active";
    this.#fields.takeover = false;
    this.hasStarted = true;
    this.#notifyWaiters();
  }

  handleError(error: RefusedError): void {
    const isReplaced = this.hasStarted && error.code === "subscriber_exists";
    this.error ??= isReplaced ? new RefusedError("taken_over", "another subscriber started during a reconnect") : error;
    // The next subscriber receives the buffered events, because they are not acknowledged.
    this.#discardEvents(() => true);
    this.#notifyWaiters();
  }

  handleEvent(event: GroupEvent | LeftConfirmed): void {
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

  /** Returns the next buffered event and records it in its group's progress. */
  takeEvent(): GroupEvent | undefined {
    for (;;) {
      if (this.#reversedEvents.length === 0) {
        [this.#reversedEvents, this.#newEvents] = [this.#newEvents.reverse(), this.#reversedEvents];
      }
      const event = this.#reversedEvents.pop();
      if (event === undefined) return undefined;
      this.#consumedBytes += getEventCost(event);
      if (event.type === "left_confirmed") this.#removeGroup(event);
      else if (this.#recordEvent(event)) return event;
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

  #discardEvents(isSelected: (event: GroupEvent | LeftConfirmed) => boolean): void {
    const events = [...this.#reversedEvents.reverse(), ...this.#newEvents];
    for (const event of events.filter(isSelected)) this.#consumedBytes += getEventCost(event);
    this.#newEvents = events.filter((event) => !isSelected(event));
    this.#reversedEvents = [];
  }

  #writeReleases(connection: Connection): void {
    for (const group of this.releasingGroups) {
      const progress = this.groups.get(group);
      if (progress !== undefined && progress.processedSequence < progress.verifiedSequence) continue;
      this.releasingGroups.delete(group);
      this.groups.delete(group);
      connection.writeFrame(JSON.stringify({ op: "release", group }));
    }
  }

  #writeSubscribe(connection: Connection): void {
    // The node repeats the buffered events of groups: the cursors cover only what the application has received.
    this.#discardEvents(({ group }) => group !== undefined);
    this.#consumedBytes = 0;
    this.#phase = "requested";
    let page: [string, number][] = [];
    for (const [group, { cursor }] of this.#fields.shared ? [] : this.groups) {
      if (cursor === undefined || page.push([group, cursor]) < PAGE_CURSOR_COUNT) continue;
      connection.writeFrame(JSON.stringify({ op: "cursors", cursors: Object.fromEntries(page) }));
      page = [];
    }
    const cursors = Object.fromEntries(page);
    connection.writeFrame(JSON.stringify({ op: "subscribe", id: this.id, cursors, ...this.#fields }));
  }

  #removeGroup({ group, event_id }: LeftConfirmed): void {
    if ((this.groups.get(group)?.eventId ?? 0) > event_id) return;
    this.groups.delete(group);
    this.#acks.removeGroup(group);
  }

  /** Returns false for an event that the application has received already. */
  #recordEvent(event: GroupEvent): boolean {
    if (event.type === "long_absence") {
      this.#acks.recordAck("long_absence", 0, 0);
      return true;
    }
    let progress = this.groups.get(event.group);
    if (progress === undefined) {
      progress = new GroupProgress();
      this.groups.set(event.group, progress);
    }
    if (event.type === "message" || event.type === "gap") {
      const lastSequence = event.type === "gap" ? event.lastSequence : event.sequence;
      // After a reconnect, a shared subscription resumes behind the acks.
      if (this.#fields.shared && lastSequence <= progress.verifiedSequence) return false;
      progress.recordDelivery(event.type === "gap" ? event.firstSequence : lastSequence, lastSequence);
      return true;
    }
    if (event.eventId <= progress.eventId) return false;
    progress.eventId = event.eventId;
    this.#acks.recordAck(event.group, 0, event.eventId);
    return true;
  }
}

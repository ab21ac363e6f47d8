import type { ForkPoint } from "./frames.js";
import { RangeHeap } from "./range-heap.js";

/** How far the application has read and processed one group. */
export class GroupProgress {
  /** Whether the node has confirmed the cursor that the application gave. */
  isCursorConfirmed = false;
  /** The last membership event that the application has read. */
  eventId = 0;
  /** The last one that it has acknowledged. Each ack repeats it: a node saves it only with the messages before it. */
  ackedEventId = 0;
  /** The last sequence before the last `joined` that it has read. */
  joinSequence = 0;
  /** The highest sequence that an event has shown to exist. */
  verifiedSequence = 0;
  /** The history of the events that the application has read, or in which it gave its cursor. */
  historyId: string | undefined;
  /** The last sequence that it has read in a history which a restore has undone, and that history. */
  undoneSequence = 0;
  undoneHistoryId: string | undefined;
  /** No delivered message up to this sequence is unprocessed. */
  processedSequence = 0;
  /** The application has read only gaps after this sequence. */
  messageSequence = 0;
  /** The last sequence that an earlier subscription has delivered, if it was unprocessed when this one first delivered. */
  earlierSequence = 0;
  /** Whether the last event that the application has read is a membership event, and is unacknowledged. */
  hasUnprocessedEvent = false;
  /** Whether it is that of an earlier shared subscription's running handlers, which only delay the group's release. */
  isInherited = false;
  /** When a release or an `unsubscribe` stops waiting for the handlers. Later subscriptions inherit it. */
  handoverDeadline: number | undefined;
  /** The processed ranges behind an unprocessed message. */
  #ranges: RangeHeap | undefined;

  /** @param cursor The last message or gap that the application has read, or the cursor that it gave. */
  constructor(public cursor?: number) {}

  get hasHandlers(): boolean {
    return this.processedSequence < this.verifiedSequence;
  }

  /** Unlike `hasHandlers`, includes those of earlier subscriptions. */
  get hasUnprocessedMessages(): boolean {
    return this.processedSequence < this.deliveredSequence;
  }

  get deliveredSequence(): number {
    return Math.max(this.verifiedSequence, this.earlierSequence);
  }

  get isProcessed(): boolean {
    return !this.hasHandlers && !this.hasUnprocessedEvent;
  }

  /** Exceeds `verifiedSequence` only for a cursor that the application gave. */
  get readSequence(): number {
    return this.cursor ?? 0;
  }

  /** The last sequence that a membership has passed. A cursor of a group without events may have any value. */
  get passedSequence(): number {
    return this.isCursorConfirmed && this.eventId > 0 ? this.readSequence : this.verifiedSequence;
  }

  /** The highest sequence that was delivered in any history, or that a confirmed cursor has skipped. */
  get knownSequence(): number {
    return Math.max(this.isCursorConfirmed ? this.readSequence : this.verifiedSequence, this.undoneSequence);
  }

  /** Returns whether only a confirmed cursor shows that `sequence` exists. */
  isSkipped(sequence: number): boolean {
    return this.isCursorConfirmed && this.verifiedSequence < sequence && sequence <= this.readSequence;
  }

  /** Returns whether an ack of `sequence` belongs to a message or gap that was delivered, in any history. */
  hasDelivered(sequence: number): boolean {
    return sequence > 0 && sequence <= Math.max(this.deliveredSequence, this.undoneSequence);
  }

  /** After a restore, the node resumes at the start of an unacknowledged gap. */
  isGapResumed(firstSequence: number): boolean {
    return (
      this.historyId !== undefined && this.messageSequence < firstSequence && firstSequence <= this.verifiedSequence
    );
  }

  /** Must precede the first delivery. What `earlier` has delivered and the cursor skips still needs its ack. */
  adoptHandlers(earlier: GroupProgress): void {
    [this.earlierSequence, this.#ranges] = [earlier.deliveredSequence, earlier.#ranges];
    this.verifiedSequence = Math.max(this.verifiedSequence, Math.min(this.readSequence, this.earlierSequence));
    this.markProcessed(0, earlier.processedSequence);
  }

  /** Moves from the history of the fork point to `historyId`, and forgets the events that followed that point. */
  applyForkPoint({ sequence, event_id, history_id }: ForkPoint, historyId: string | undefined): void {
    if (this.historyId !== history_id) return;
    this.historyId = historyId;
    if (this.readSequence > sequence) {
      if (this.readSequence > this.undoneSequence) {
        this.undoneSequence = this.readSequence;
        this.undoneHistoryId = history_id;
      }
      // The application's cursor has skipped these sequences, so no handler marks them.
      if (this.verifiedSequence < sequence) this.markProcessed(this.verifiedSequence + 1, sequence);
      this.cursor = this.verifiedSequence = sequence;
      this.messageSequence = sequence;
    }
    this.#ranges?.truncateRanges(sequence);
    this.processedSequence = Math.min(this.processedSequence, sequence);
    this.earlierSequence = Math.min(this.earlierSequence, sequence);
    this.joinSequence = Math.min(this.joinSequence, sequence);
    this.hasUnprocessedEvent &&= this.eventId <= event_id;
    this.eventId = Math.min(this.eventId, event_id);
    this.ackedEventId = Math.min(this.ackedEventId, event_id);
  }

  recordDelivery(firstSequence: number, lastSequence: number): void {
    // The subscription does not deliver the sequences in between, so no handler marks them.
    if (firstSequence > this.verifiedSequence + 1) this.markProcessed(this.verifiedSequence + 1, firstSequence - 1);
    // The ack of a message covers the earlier membership events.
    this.hasUnprocessedEvent = false;
    this.cursor = this.verifiedSequence = lastSequence;
  }

  /** Returns whether `processedSequence` now covers the range. A cumulative ack has `firstSequence` 0. */
  markProcessed(firstSequence: number, lastSequence: number): boolean {
    if (firstSequence > this.processedSequence + 1) {
      this.#ranges ??= new RangeHeap();
      this.#ranges.pushRange([firstSequence, lastSequence]);
      return false;
    }
    this.processedSequence = Math.max(this.processedSequence, lastSequence);
    for (;;) {
      const range = this.#ranges?.popRange(this.processedSequence + 1);
      if (range === undefined) return true;
      this.processedSequence = Math.max(this.processedSequence, range[1]);
    }
  }
}

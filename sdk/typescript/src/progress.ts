import { RangeHeap } from "./range-heap.js";

/** How far the application has read and processed one group. */
export class GroupProgress {
  /** The last membership event that the application has read. */
  eventId = 0;
  /** The last one that it has acknowledged. Each ack repeats it: a node saves it only with the messages before it. */
  ackedEventId = 0;
  /** The highest sequence that an event has shown to exist. */
  verifiedSequence = 0;
  /** No delivered message up to this sequence is unprocessed. */
  processedSequence = 0;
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

  /** Returns whether an ack of `sequence` belongs to a message or gap that was delivered. */
  hasDelivered(sequence: number): boolean {
    return sequence > 0 && sequence <= this.deliveredSequence;
  }

  /** Must precede the first delivery. What `earlier` has delivered and the cursor skips still needs its ack. */
  adoptHandlers(earlier: GroupProgress): void {
    [this.earlierSequence, this.#ranges] = [earlier.deliveredSequence, earlier.#ranges];
    this.verifiedSequence = Math.max(this.verifiedSequence, Math.min(this.readSequence, this.earlierSequence));
    this.markProcessed(0, earlier.processedSequence);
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

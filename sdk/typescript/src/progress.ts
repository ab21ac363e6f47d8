type Range = { first: number; last: number };

/** What the application has read and processed of one group. It outlives subscriptions, as their handlers do. */
export class GroupProgress {
  /** The last message or gap that the current subscription has read, or the cursor that it was given. */
  cursor: number | undefined;
  /** The last membership event that it has read, and that event while it is unacknowledged and the last one. */
  eventId = 0;
  unprocessedEventId = 0;
  /** Whether the group has left a shared subscription, and has not returned. */
  isReleased = false;
  /** The highest sequence that an event or a result has shown to exist. */
  lastSequence = 0;
  /** The sorted ranges of the sequences that were read and are not processed. */
  readonly unprocessed: Range[] = [];
  /** The highest ack. Its event ID is always repeated, because a node saves that only with the messages before it. */
  ackedSequence = 0;
  ackedEventId = 0;

  get hasHandlers(): boolean {
    return this.unprocessed.length > 0 || this.unprocessedEventId > 0;
  }

  recordDelivery(firstSequence: number, last: number): void {
    // The subscription has passed these sequences, so a handler of an earlier one need not finish them.
    this.removeRange((this.cursor ?? 0) + 1, last);
    this.cursor = last;
    this.unprocessedEventId = 0;
    this.lastSequence = Math.max(this.lastSequence, last);
    if (last <= this.ackedSequence) return;
    const first = Math.max(firstSequence, this.ackedSequence + 1);
    const index = this.#findIndex(first);
    const previous = index > 0 ? this.unprocessed[index - 1] : undefined;
    if (previous?.last === first - 1) previous.last = last;
    else this.unprocessed.splice(index, 0, { first, last });
  }

  /** Marks a range as processed. */
  removeRange(first: number, last: number): void {
    for (let index = this.#findIndex(first); ;) {
      const range = this.unprocessed[index];
      if (range === undefined || range.first > last) return;
      const remainders = [];
      if (range.first < first) remainders.push({ first: range.first, last: first - 1 });
      if (range.last > last) remainders.push({ first: last + 1, last: range.last });
      this.unprocessed.splice(index, 1, ...remainders);
      index += remainders.length;
    }
  }

  /** Returns the index of the first range that ends at or after `sequence`. */
  #findIndex(sequence: number): number {
    let low = 0;
    for (let high = this.unprocessed.length; low < high;) {
      const middle = (low + high) >>> 1;
      if ((this.unprocessed[middle] as Range).last < sequence) low = middle + 1;
      else high = middle;
    }
    return low;
  }
}

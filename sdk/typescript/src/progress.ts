type Range = { first: number; last: number };
/** `sequence` is the last one before the event. The ack of a higher one would cover the event. */
type PendingEvent = { eventId: number; sequence: number; isProcessed: boolean };

/** Returns the index of the first range that ends at or after `sequence`. */
function findIndex(ranges: Range[], sequence: number): number {
  let low = 0;
  for (let high = ranges.length; low < high;) {
    const middle = (low + high) >>> 1;
    if ((ranges[middle] as Range).last < sequence) low = middle + 1;
    else high = middle;
  }
  return low;
}

function removeRange(ranges: Range[], first: number, last: number): void {
  for (let index = findIndex(ranges, first); ;) {
    const range = ranges[index];
    if (range === undefined || range.first > last) return;
    const remainders = [];
    if (range.first < first) remainders.push({ first: range.first, last: first - 1 });
    if (range.last > last) remainders.push({ first: last + 1, last: range.last });
    ranges.splice(index, 1, ...remainders);
    index += remainders.length;
  }
}

/** What the application has read and processed of one group. It outlives subscriptions, as their handlers do. */
export class GroupProgress {
  /** The last message or gap that the current subscription has read, or the cursor that it was given. */
  cursor: number | undefined;
  /** The last membership event that it has read. */
  eventId = 0;
  /** Whether the group has left a shared subscription, and has not returned. */
  isReleased = false;
  /** The highest sequence that an event or a result has shown to exist, and the sequence of the latest delivery. */
  lastSequence = 0;
  #deliveredSequence = 0;
  /** The sorted ranges of the sequences that were read and are not processed. */
  readonly unprocessed: Range[] = [];
  /** Those that a cursor has skipped. An ack passes one only with a later message, and not after a rewind. */
  readonly #unread: Range[] = [];
  /** The membership events from the first unprocessed one on, by ID. */
  pendingEvents: PendingEvent[] = [];
  /** The highest ack. Its event ID is always repeated, because a node saves that only with the messages before it. */
  ackedSequence = 0;
  ackedEventId = 0;

  get hasHandlers(): boolean {
    return this.unprocessed.length + this.pendingEvents.length > 0;
  }

  /** Must follow the start of a subscription. A delivery after its cursor no longer lets an ack pass `#unread`. */
  applyRewind(): void {
    this.#deliveredSequence = Math.min(this.#deliveredSequence, this.cursor ?? 0);
  }

  recordDelivery(firstSequence: number, last: number): void {
    const cursor = this.cursor ?? 0;
    // The subscription has passed these sequences, so a handler of an earlier one need not finish them.
    removeRange(this.unprocessed, cursor + 1, last);
    removeRange(this.#unread, firstSequence, last);
    if (cursor > this.lastSequence) this.#unread.push({ first: this.lastSequence + 1, last: firstSequence - 1 });
    if (this.pendingEvents.length > 0) this.#dropPassedEvents(last, 0);
    this.cursor = this.#deliveredSequence = last;
    this.lastSequence = Math.max(this.lastSequence, last);
    if (last <= this.ackedSequence) return;
    const first = Math.max(firstSequence, this.ackedSequence + 1);
    const index = findIndex(this.unprocessed, first);
    const previous = index > 0 ? this.unprocessed[index - 1] : undefined;
    if (previous?.last === first - 1) previous.last = last;
    else this.unprocessed.splice(index, 0, { first, last });
  }

  /** Records the delivery of a membership event that follows `sequence`. */
  recordEvent(eventId: number, sequence: number): void {
    this.#dropPassedEvents(sequence, eventId);
    this.eventId = eventId;
    if (eventId <= this.ackedEventId || this.pendingEvents.some((event) => event.eventId === eventId)) return;
    this.pendingEvents.push({ eventId, sequence, isProcessed: false });
    this.pendingEvents.sort((first, second) => first.eventId - second.eventId);
  }

  /** Marks a range as processed. One from 0 includes the unread messages and the membership events in it. */
  markRange(first: number, last: number): void {
    removeRange(this.unprocessed, first, last);
    if (first > 0) return;
    removeRange(this.#unread, 0, last);
    for (const event of this.pendingEvents) event.isProcessed ||= event.sequence < last;
  }

  markEvent(eventId: number): void {
    for (const event of this.pendingEvents) event.isProcessed ||= event.eventId === eventId;
  }

  /** Raises the ack over what is processed, its sequence only to `minSequence` or more. Returns whether it rose. */
  advanceAck(minSequence: number): boolean {
    const { ackedSequence, ackedEventId } = this;
    while (this.pendingEvents[0]?.isProcessed) {
      const event = this.pendingEvents.shift() as PendingEvent;
      this.ackedEventId = Math.max(this.ackedEventId, event.eventId);
      minSequence = Math.min(minSequence, event.sequence + 1);
    }
    let sequence = (this.unprocessed[0]?.first ?? this.lastSequence + 1) - 1;
    sequence = Math.min(sequence, this.pendingEvents[0]?.sequence ?? sequence);
    while (this.#unread[0] && this.#unread[0].last < Math.min(sequence, this.#deliveredSequence)) this.#unread.shift();
    if (this.#unread[0]) sequence = Math.min(sequence, this.#unread[0].first - 1);
    if (sequence >= minSequence && sequence > ackedSequence) this.ackedSequence = sequence;
    return this.ackedSequence !== ackedSequence || this.ackedEventId !== ackedEventId;
  }

  /** Drops the events of earlier subscriptions that the current one passes on its way to this position. */
  #dropPassedEvents(sequence: number, eventId: number): void {
    const isPassed = (event: PendingEvent) =>
      event.sequence >= (this.cursor ?? 0) && (event.sequence - sequence || event.eventId - eventId) < 0;
    this.pendingEvents = this.pendingEvents.filter((event) => event.eventId <= this.eventId || !isPassed(event));
  }
}

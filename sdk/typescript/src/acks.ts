import type { Connection } from "./connection.js";
import { RefusedError } from "./errors.js";
import type { AnswerFrame, ErrorFrame } from "./frames.js";

const MAX_ACK_REQUESTS = 1024;
const MAX_FLUSH_GROUP_COUNT = 10_000;
const RETRYABLE_CODES = new Set(["unavailable", "overloaded"]);

interface Ack {
  sequence: number;
  eventId: number;
  /** The number of `flush_acks` commands that were written before it. */
  flushCount: number;
}

/**
 * The highest ack of each group, until the node confirms that it is replicated.
 *
 * An ack of what the subscription has delivered is not answered, and is repeated after a reconnect. Any other ack may
 * be beyond the group's last sequence, so it is a request, which is not repeated once the shard has decided it.
 */
export class AckTable {
  /** The first refusal of an ack. */
  error: RefusedError | undefined;
  isFlushDue = false;
  readonly #allocateId: () => number;
  readonly #acks = new Map<string, Ack>();
  #unsentAcks = new Map<string, Ack>();
  readonly #unsentRequests = new Map<string, number>();
  readonly #requests = new Map<number, [group: string, sequence: number]>();
  /** The requests that count toward `MAX_ACK_REQUESTS`. A refused one stays, which limits the rate of retries. */
  readonly #windowIds = new Set<number>();
  #flushId: number | undefined;
  #flushCount = 0;

  constructor(allocateId: () => number) {
    this.#allocateId = allocateId;
  }

  get hasRequests(): boolean {
    return this.#unsentRequests.size + this.#requests.size > 0;
  }

  get hasUnsent(): boolean {
    return this.#unsentAcks.size + this.#unsentRequests.size > 0;
  }

  get isEmpty(): boolean {
    return this.#acks.size === 0 && !this.hasRequests;
  }

  get isWindowFull(): boolean {
    return this.#windowIds.size >= MAX_ACK_REQUESTS;
  }

  clearWindow(): void {
    this.#windowIds.clear();
  }

  recordAck(group: string, sequence: number, eventId = 0): void {
    const ack = this.#acks.get(group) ?? { sequence: 0, eventId: 0, flushCount: 0 };
    if (sequence <= ack.sequence && eventId <= ack.eventId && this.#acks.has(group)) return;
    ack.sequence = Math.max(sequence, ack.sequence);
    ack.eventId = Math.max(eventId, ack.eventId);
    this.#acks.set(group, ack);
    this.#unsentAcks.set(group, ack);
  }

  recordRequest(group: string, sequence: number): void {
    if (sequence > (this.#unsentRequests.get(group) ?? 0)) this.#unsentRequests.set(group, sequence);
  }

  removeGroup(group: string): void {
    this.#acks.delete(group);
    this.#unsentAcks.delete(group);
  }

  handleDisconnect(): void {
    this.#unsentAcks = new Map(this.#acks);
    for (const request of this.#requests.values()) this.recordRequest(...request);
    this.#requests.clear();
    this.clearWindow();
    this.isFlushDue ||= this.#flushId !== undefined;
    this.#flushId = undefined;
  }

  writeCommands(connection: Connection): void {
    for (const [group, ack] of this.#unsentAcks) {
      ack.flushCount = this.#flushCount;
      const command = { op: "ack", group, sequence: ack.sequence, event_id: ack.eventId };
      connection.writeFrame(JSON.stringify(command));
      // The ack of `long_absence` is never repeated, because it could confirm a later notice.
      if (ack.sequence === 0 && ack.eventId === 0) this.#acks.delete(group);
    }
    this.#unsentAcks.clear();
    for (const [group, sequence] of this.#unsentRequests) {
      if (this.isWindowFull) break;
      const id = this.#allocateId();
      this.#unsentRequests.delete(group);
      this.#requests.set(id, [group, sequence]);
      this.#windowIds.add(id);
      connection.writeFrame(JSON.stringify({ op: "ack", id, group, sequence }));
    }
    if (this.isFlushDue && this.#flushId === undefined) {
      this.isFlushDue = false;
      if (this.#acks.size === 0) return;
      this.#flushId = this.#allocateId();
      this.#flushCount++;
      // Other clients' acks may be for a silent shard.
      const groups = this.#acks.size <= MAX_FLUSH_GROUP_COUNT ? [...this.#acks.keys()] : undefined;
      connection.writeFrame(JSON.stringify({ op: "flush_acks", id: this.#flushId, groups }));
    }
  }

  hasCommand(id: number): boolean {
    return id === this.#flushId || this.#requests.has(id);
  }

  getRequest(id: number): [group: string, sequence: number] | undefined {
    return this.#requests.get(id);
  }

  /** Returns false if the command has to be retried after a delay. */
  handleAnswer(frame: AnswerFrame): boolean {
    const request = this.#requests.get(frame.id);
    if (request === undefined) return this.#handleFlushAnswer(frame);
    this.#requests.delete(frame.id);
    if (frame.type === "error" && RETRYABLE_CODES.has(frame.code)) {
      this.recordRequest(...request);
      return false;
    }
    this.#windowIds.delete(frame.id);
    // After any other refusal, the peer has no membership and so nothing to acknowledge.
    if (frame.type === "error" && frame.code === "invalid_request") this.#recordError(frame);
    return true;
  }

  /** Handles the refusal of an ack of `group` that had no ID. */
  handleRefusal(group: string, frame: ErrorFrame): void {
    if (this.#acks.get(group)?.sequence === frame.sequence) this.removeGroup(group);
    this.#recordError(frame);
  }

  #handleFlushAnswer(frame: AnswerFrame): boolean {
    this.#flushId = undefined;
    // After `invalid_request`, only a refused call is unsaved, which has its own result.
    if (frame.type === "error" && !(frame.code === "invalid_request" && frame.outcome === "unknown")) {
      this.isFlushDue = true;
      return false;
    }
    for (const [group, ack] of this.#acks) {
      if (ack.flushCount < this.#flushCount && !this.#unsentAcks.has(group)) this.#acks.delete(group);
    }
    return true;
  }

  #recordError(frame: ErrorFrame): void {
    const error = new RefusedError(frame.code, `an ack was refused: ${frame.message}`);
    process.emitWarning(error);
    this.error ??= error;
  }
}

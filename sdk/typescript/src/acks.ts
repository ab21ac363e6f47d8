import { randomInt } from "node:crypto";
import type { Connection } from "./connection.js";
import { RefusedError } from "./errors.js";
import type { AnswerFrame, ErrorFrame } from "./frames.js";
import { GroupProgress } from "./progress.js";

const MAX_FLUSH_GROUP_COUNT = 10_000;

/**
 * Counts the unacknowledged `long_absence` events. An ack names none, so a node that has restarted would take the ack of an
 * obsolete one, which is from before that, for the ack of its own.
 */
class AbsenceCounts {
  /** The obsolete ones that the subscription has yet to return. */
  bufferedObsoleteCount = 0;
  #currentCount = 0;
  #obsoleteCount = 0;

  handleRestart(bufferedCount: number): void {
    this.#obsoleteCount += this.#currentCount;
    this.#currentCount = 0;
    this.bufferedObsoleteCount = bufferedCount;
  }

  recordEvent(): void {
    if (this.bufferedObsoleteCount === 0) {
      this.#currentCount++;
    } else {
      this.bufferedObsoleteCount--;
      this.#obsoleteCount++;
    }
  }

  /** Takes the ack of the oldest event, and returns whether the node must get it. */
  recordAck(): boolean {
    const isCurrent = this.#obsoleteCount === 0 && this.#currentCount > 0;
    this.#obsoleteCount = Math.max(this.#obsoleteCount - 1, 0);
    if (isCurrent) this.#currentCount--;
    return isCurrent;
  }
}

/** An ack is state: it only rises, and each connection gets it again until a flush has confirmed it. */
export class AckTable {
  readonly groups = new Map<string, GroupProgress>();
  /** Lets the node tell this client's own dead connection from another subscriber. */
  readonly subscriberId = randomInt(2 ** 48 - 1);
  /** The first refusal of an ack. */
  error: RefusedError | undefined;
  readonly absences = new AbsenceCounts();
  isFlushDue = false;
  #unsentGroups = new Set<string>();
  #unsentReleases = new Set<string>();
  #unsentAbsenceAckCount = 0;
  /** The acks beyond what the client has read. They may be invalid, so they count only once they are answered. */
  readonly #unsentRequests = new Map<string, Set<number>>();
  /** The sequences ascend. A request carries the last, and the valid ones follow if that one is refused. */
  readonly #requests = new Map<number, [string, number[]]>();
  /** The number of times that an ack has risen, and that number at the start of the last successful flush. */
  #version = 0;
  #savedVersion = 0;
  #flush: { id: number; version: number } | undefined;
  readonly #allocateId: () => number;

  constructor(allocateId: () => number) {
    this.#allocateId = allocateId;
  }

  get isSaved(): boolean {
    return this.#savedVersion === this.#version && this.#unsentRequests.size + this.#requests.size === 0;
  }

  get hasUnsent(): boolean {
    return this.#unsentGroups.size + this.#unsentRequests.size > 0;
  }

  /** Returns the groups that have left a shared subscription and still have handlers. */
  listHeldGroups(): string[] {
    return this.#listGroups((progress) => progress.isReleased && progress.hasHandlers);
  }

  getProgress(group: string): GroupProgress {
    let progress = this.groups.get(group);
    if (progress === undefined) {
      progress = new GroupProgress();
      this.groups.set(group, progress);
    }
    return progress;
  }

  /** Returns false, without an effect, if the client has not read the range. */
  markProcessed(group: string, firstSequence: number, lastSequence: number): boolean {
    const progress = this.groups.get(group);
    if (progress === undefined || lastSequence < 1 || lastSequence > progress.lastSequence) return false;
    progress.markRange(firstSequence, lastSequence);
    if (progress.advanceAck(lastSequence)) {
      this.#unsentGroups.add(group);
      this.#version++;
    }
    return true;
  }

  /** `long_absence` has no group. Its ack is never repeated, because it could confirm a later notice. */
  ackEvent(group: string | undefined, eventId: number): void {
    this.#version++;
    if (group === undefined) {
      if (this.absences.recordAck()) this.#unsentAbsenceAckCount++;
      return;
    }
    const progress = this.getProgress(group);
    progress.markEvent(eventId);
    if (progress.advanceAck(progress.lastSequence + 1) || eventId <= progress.ackedEventId)
      this.#unsentGroups.add(group);
  }

  requestAck(group: string, sequences: number[]): void {
    const unsent = this.#unsentRequests.get(group) ?? new Set();
    for (const sequence of sequences) unsent.add(sequence);
    if (unsent.size) this.#unsentRequests.set(group, unsent);
  }

  /** Marks everything up to an ack that the shard has saved, including the events that are still unread. */
  confirmAck(group: string, sequence: number): void {
    const progress = this.getProgress(group);
    progress.lastSequence = Math.max(progress.lastSequence, sequence);
    progress.ackedSequence = Math.max(progress.ackedSequence, sequence);
    this.markProcessed(group, 0, sequence);
  }

  /** Ends the current subscription. A shared one releases the groups of its running handlers. */
  forgetCursors(isShared: boolean): void {
    for (const [group, progress] of this.groups) {
      if (isShared && (progress.cursor || progress.eventId) && progress.hasHandlers) this.releaseGroup(group);
      progress.cursor = undefined;
      progress.eventId = 0;
    }
  }

  releaseGroup(group: string): void {
    Object.assign(this.groups.get(group) ?? {}, { cursor: undefined, eventId: 0, isReleased: true });
    this.#unsentReleases.add(group);
  }

  handleDisconnect(): void {
    this.#unsentGroups = new Set(this.#listAckedGroups());
    this.#unsentReleases = new Set(this.listHeldGroups());
    for (const request of this.#requests.values()) this.requestAck(...request);
    this.#requests.clear();
    this.isFlushDue ||= this.#flush !== undefined;
    this.#flush = undefined;
  }

  writeCommands(connection: Connection): void {
    const writeCommand = (command: object) => connection.writeFrame(JSON.stringify(command));
    for (const group of this.#unsentGroups) {
      const progress = this.groups.get(group);
      if (progress)
        writeCommand({ op: "ack", group, sequence: progress.ackedSequence, event_id: progress.ackedEventId });
    }
    for (; this.#unsentAbsenceAckCount > 0; this.#unsentAbsenceAckCount--)
      writeCommand({ op: "ack", group: "long_absence", sequence: 0, event_id: 0 });
    for (const [group, unsent] of this.#unsentRequests) {
      const id = this.#allocateId();
      const sequences = [...unsent].sort((first, second) => first - second);
      this.#requests.set(id, [group, sequences]);
      writeCommand({ op: "ack", id, group, sequence: sequences.at(-1) });
    }
    for (const group of this.#unsentReleases) {
      const progress = this.groups.get(group);
      const position = {
        sequence: progress?.unprocessed.at(-1)?.last,
        event_id: progress?.pendingEvents.at(-1)?.eventId ?? 0,
      };
      writeCommand({ op: "release", group, ...position, subscriber_id: this.subscriberId });
    }
    for (const unsent of [this.#unsentGroups, this.#unsentRequests, this.#unsentReleases])
      if (unsent.size) unsent.clear();
    if (!this.isFlushDue || this.#flush !== undefined) return;
    this.isFlushDue = false;
    if (this.#savedVersion === this.#version) return;
    this.#flush = { id: this.#allocateId(), version: this.#version };
    // Other clients' acks may be for a silent shard.
    const groups = this.#listAckedGroups();
    writeCommand({
      op: "flush_acks",
      id: this.#flush.id,
      groups: groups.length > MAX_FLUSH_GROUP_COUNT ? null : groups,
    });
  }

  hasCommand(id: number): boolean {
    return id === this.#flush?.id || this.#requests.has(id);
  }

  /** Returns false if the command has to be retried after a delay. */
  handleAnswer(frame: AnswerFrame): boolean {
    const request = this.#requests.get(frame.id);
    this.#requests.delete(frame.id);
    if (request === undefined) return this.#handleFlushAnswer(frame.type === "result");
    const [group, sequences] = request;
    if (frame.type === "result") this.confirmAck(group, sequences.at(-1) ?? 0);
    else if (frame.code === "unavailable" || frame.code === "overloaded") {
      this.requestAck(group, sequences);
      return false;
    }
    // After these two refusals, the peer has no membership and so nothing to acknowledge.
    else if (frame.code !== "not_member" && frame.code !== "group_not_found") {
      this.handleRefusal(frame);
      // A later send could make a sequence above `last_sequence` valid before its retry.
      const validSequences = sequences.slice(0, -1).filter((sequence) => sequence <= (frame.last_sequence ?? 0));
      this.requestAck(group, validSequences);
    }
    return true;
  }

  handleRefusal({ group = "", sequence, code, message }: ErrorFrame): void {
    const progress = this.groups.get(group);
    if (progress && progress.ackedSequence === sequence) progress.ackedSequence = progress.ackedEventId = 0;
    const error = new RefusedError(code, `an ack was refused: ${message}`);
    this.error ??= error;
    process.emitWarning(error);
  }

  #handleFlushAnswer(isSaved: boolean): boolean {
    if (isSaved && this.#flush) this.#savedVersion = this.#flush.version;
    this.#flush = undefined;
    if (!isSaved) {
      // The node may have lost them.
      this.#unsentGroups = new Set(this.#listAckedGroups());
      this.isFlushDue = true;
    } else if (this.#savedVersion === this.#version) {
      const isUnused = (progress: GroupProgress) =>
        progress.cursor === undefined && !progress.eventId && !progress.hasHandlers;
      for (const group of this.#listGroups(isUnused)) this.groups.delete(group);
    }
    return isSaved;
  }

  #listAckedGroups(): string[] {
    return this.#listGroups((progress) => progress.ackedSequence + progress.ackedEventId > 0);
  }

  #listGroups(isSelected: (progress: GroupProgress) => boolean): string[] {
    return [...this.groups].filter(([, progress]) => isSelected(progress)).map(([group]) => group);
  }
}

import { NodeClock } from "./clock.js";
import type { Connection } from "./connection.js";
import { RefusedError, UnknownOutcomeError } from "./errors.js";
import type { AnswerFrame, ResultFrame } from "./frames.js";
import type { Limits } from "./options.js";

/** The delay before an admission probe or an ack that the node has refused is repeated. */
export const RETRY_DELAY_MS = 50;
/** Probes then wait for this fraction of the time so far. Each wakes a node whose host may be starting hundreds. */
export const PROBE_DELAY_DIVISOR = 8;
export const MAX_PROBE_DELAY_MS = 1000;
export const MAX_TIMEOUT_MS = 3_600_000;
/** The node's timeout ends this much before the client's, because the node knows more about the outcome. */
const MAX_TIMEOUT_MARGIN_MS = 100;
const MAX_REQUEST_BYTES = 16 << 20;
/**
 * A node refuses the operations of one group beyond 32 MiB, so a longer burst waits here. The limit only applies to the
 * latest run of calls to one group, because a call to any other group may be for a shard that answers.
 */
const MAX_WRITTEN_BYTES = 12 << 20;
const MIN_CALL_BYTES = 1024;
/**
 * A burst ends this long after it has reached that limit. Unresolved calls that then grow by half are an overload, and are
 * written for the node to refuse.
 */
const BURST_DURATION_MS = 150;
/** These refusals describe one attempt only. The others come from the shard, which checks for earlier attempts first. */
const ATTEMPT_ERROR_CODES = new Set(["unavailable", "overloaded", "session_expired"]);

/**
 * `write` needs a session to be repeated, `idempotent` has an effect that may be repeated, `read` has no effect, and
 * `local` is a read that a node answers before it is admitted.
 */
export type CallKind = "write" | "idempotent" | "read" | "local";

export interface CallRequest {
  readonly kind: CallKind;
  readonly group: string | undefined;
  /** The members of the JSON object that all attempts share. */
  readonly fields: string;
  /** The time for which a request for receipts may wait in addition to its timeout. */
  readonly waitMs?: number | undefined;
  /** Runs once the call is queued. Such a request may take effect even if the call is never written. */
  readonly handleQueued?: (() => void) | undefined;
  readonly handleUnknownOutcome?: (() => void) | undefined;
}

interface Call {
  readonly id: number;
  readonly kind: CallKind;
  readonly fields: string;
  readonly waitMs: number | undefined;
  readonly timeoutMs: number;
  readonly deadline: number;
  readonly timer: NodeJS.Timeout;
  readonly resolve: (frame: ResultFrame) => void;
  readonly reject: (error: Error) => void;
  attemptCount: number;
}

/** The unresolved calls: their order, retries, deadlines and outcomes. IDs are also the session's counters. */
export class CallTable {
  /** Why calls are not answered, for the message of a timeout. */
  outageCause: string | undefined;
  clock = new NodeClock();
  readonly #limits: Limits;
  readonly #scheduleFlush: () => void;
  readonly #calls = new Map<number, Call>();
  /** The calls that have not been written to the current connection, in call order. */
  #unsentCalls = new Set<Call>();
  #byteCount = 0;
  /** The group of the latest call, the first ID of the run of calls to it, and the written size of that run. */
  #runGroup: string | undefined;
  #runFirstId = 0;
  #writtenByteCount = 0;
  /** While calls wait for `MAX_WRITTEN_BYTES`: the end of their burst, and the number of unresolved calls at that time. */
  #burst: { readonly endTime: number; callCount: number } | undefined;

  constructor(limits: Limits, scheduleFlush: () => void) {
    this.#limits = limits;
    this.#scheduleFlush = scheduleFlush;
  }

  get isEmpty(): boolean {
    return this.#calls.size === 0;
  }

  get hasUnsentCalls(): boolean {
    return this.#unsentCalls.size > 0;
  }

  *listTimeouts(): IterableIterator<number> {
    for (const call of this.#calls.values()) yield call.timeoutMs;
  }

  insertCall<T>(
    id: number,
    { kind, group, fields, waitMs, handleQueued, handleUnknownOutcome }: CallRequest,
    timeoutMs: number,
    decodeResult: (frame: ResultFrame) => T,
  ): Promise<T> {
    return new Promise((resolve, reject) => {
      this.#checkLimits(fields.length, timeoutMs);
      if (group !== this.#runGroup) [this.#runGroup, this.#runFirstId, this.#writtenByteCount] = [group, id, 0];
      const totalMs = timeoutMs + (waitMs ?? 0);
      const call: Call = {
        id,
        kind,
        fields,
        waitMs,
        timeoutMs,
        deadline: performance.now() + totalMs,
        // After a blocked event loop, timers run before the socket is read.
        timer: setTimeout(() => setImmediate(() => this.#expireCall(call)), totalMs),
        resolve: (frame) => resolve(decodeResult(frame)),
        reject: (error) => {
          if (error instanceof UnknownOutcomeError) handleUnknownOutcome?.();
          reject(error);
        },
        attemptCount: handleQueued ? 1 : 0,
      };
      handleQueued?.();
      this.#calls.set(id, call);
      this.#unsentCalls.add(call);
      this.#byteCount += fields.length;
    });
  }

  markAllUnsent(): void {
    this.clock = new NodeClock();
    this.#unsentCalls = new Set(this.#calls.values());
    this.#writtenByteCount = 0;
  }

  /** Returns whether the unsent calls must wait for `MAX_WRITTEN_BYTES`. */
  #holdBurst(now: number): boolean {
    if (this.#writtenByteCount < MAX_WRITTEN_BYTES) return false;
    this.#burst ??= { endTime: now + BURST_DURATION_MS, callCount: 0 };
    if (now < this.#burst.endTime) this.#burst.callCount = this.#calls.size;
    return 2 * this.#calls.size <= 3 * this.#burst.callCount;
  }

  /** Writes unsent calls in call order. Without a `session`, it stops at the first call that needs an admitted node. */
  writeCalls(connection: Connection, session: string | undefined): void {
    if (this.#unsentCalls.size === 0) {
      this.#burst = undefined;
      return;
    }
    const now = performance.now();
    const floor = this.#calls.keys().next().value;
    for (const call of this.#unsentCalls) {
      if (!connection.isWritable || (session === undefined && call.kind !== "local")) return;
      if (this.#holdBurst(now)) return;
      const needsDeadline = call.kind === "write" && call.deadline > now;
      if (needsDeadline && !this.clock.prepareDeadline(now, subtractMargin(call.deadline - now), connection)) return;
      this.#unsentCalls.delete(call);
      if (call.id >= this.#runFirstId) this.#writtenByteCount += MIN_CALL_BYTES + call.fields.length;
      if (call.deadline <= now) continue;
      // The time of earlier attempts counts against the wait first.
      const waitMs = Math.min(call.waitMs ?? 0, Math.max(0, call.deadline - now - call.timeoutMs));
      const waitField = waitMs > 0 ? `,"wait_ms":${Math.ceil(waitMs)}` : "";
      const remainingMs = subtractMargin(call.deadline - now - waitMs);
      const timeoutMs = Math.ceil(remainingMs);
      const isRetry = call.attemptCount++ > 0;
      const tag =
        call.kind === "write"
          ? `,"session":{"id":${session},"counter":${call.id},"floor":${floor},"retry":${isRetry}}` +
            this.clock.encodeDeadline(now, remainingMs)
          : "";
      connection.writeFrame(`{"id":${call.id},"timeout_ms":${timeoutMs}${waitField}${tag},${call.fields}}`);
    }
  }

  resolveCall(frame: AnswerFrame): void {
    const call = this.#calls.get(frame.id);
    if (call === undefined) return;
    if (call.kind === "idempotent" && frame.type === "error" && frame.code === "unavailable") {
      // The node may be stopping, or checking the ack after a restore.
      const { attemptCount } = call;
      setTimeout(() => this.#retryCall(call, attemptCount), RETRY_DELAY_MS);
      return;
    }
    if (frame.type === "result") {
      call.resolve(frame);
    } else {
      const hasEarlierEffect = call.attemptCount > 1 && hasEffect(call) && ATTEMPT_ERROR_CODES.has(frame.code);
      const isRefused = frame.outcome === "refused" && !hasEarlierEffect;
      call.reject(new (isRefused ? RefusedError : UnknownOutcomeError)(frame.code, frame.message, frame.last_sequence));
    }
    this.#removeCall(call);
  }

  failAllCalls({ code, message }: RefusedError): void {
    for (const call of this.#calls.values()) this.#abandonCall(call, code, message);
  }

  describeOutage(): string {
    return this.outageCause ?? "the node did not answer";
  }

  #checkLimits(byteCount: number, timeoutMs: number): void {
    if (!(timeoutMs >= 1 && timeoutMs <= MAX_TIMEOUT_MS)) {
      throw new RefusedError("invalid_request", `timeoutMs must be 1 to ${MAX_TIMEOUT_MS}, got ${timeoutMs}`);
    }
    if (byteCount > MAX_REQUEST_BYTES) {
      throw new RefusedError(
        "payload_too_large",
        `the request has ${byteCount} bytes, and the limit is ${MAX_REQUEST_BYTES}`,
      );
    }
    const { maxPendingOperations, maxPendingBytes } = this.#limits;
    if (this.#calls.size >= maxPendingOperations || this.#byteCount + byteCount > maxPendingBytes) {
      throw new RefusedError(
        "overloaded",
        `the client has ${this.#calls.size} unresolved operations of ${this.#byteCount} bytes`,
      );
    }
  }

  /** Writes the call again, unless a reconnect has repeated it since `attemptCount`. */
  #retryCall(call: Call, attemptCount: number): void {
    if (!this.#calls.has(call.id) || call.attemptCount !== attemptCount) return;
    this.#releaseWrittenBytes(call);
    this.#unsentCalls.add(call);
    this.#scheduleFlush();
  }

  #releaseWrittenBytes(call: Call): void {
    if (!this.#unsentCalls.has(call) && call.id >= this.#runFirstId) {
      this.#writtenByteCount -= MIN_CALL_BYTES + call.fields.length;
    }
  }

  #expireCall(call: Call): void {
    if (!this.#calls.has(call.id)) return;
    this.#abandonCall(call, "unavailable", `the operation timed out: ${this.describeOutage()}`);
    this.#scheduleFlush();
  }

  #abandonCall(call: Call, code: string, message: string): void {
    this.#removeCall(call);
    const ErrorType = call.attemptCount > 0 && hasEffect(call) ? UnknownOutcomeError : RefusedError;
    call.reject(new ErrorType(code, message));
  }

  #removeCall(call: Call): void {
    clearTimeout(call.timer);
    this.#calls.delete(call.id);
    this.#releaseWrittenBytes(call);
    this.#unsentCalls.delete(call);
    this.#byteCount -= call.fields.length;
  }
}

function subtractMargin(remainingMs: number): number {
  return remainingMs - Math.min(MAX_TIMEOUT_MARGIN_MS, remainingMs / 10);
}

function hasEffect(call: Call): boolean {
  return call.kind === "write" || call.kind === "idempotent";
}

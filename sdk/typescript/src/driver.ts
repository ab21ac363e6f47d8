import { setTimeout as sleep, setImmediate as yieldToEventLoop } from "node:timers/promises";
import { AckTable } from "./acks.js";
import { type CallRequest, CallTable, MAX_PROBE_DELAY_MS, PROBE_DELAY_DIVISOR, RETRY_DELAY_MS } from "./calls.js";
import { HELLO_ID } from "./clock.js";
import type { Connection } from "./connection.js";
import { describeError, type OperationError, RefusedError, UnknownOutcomeError } from "./errors.js";
import { type AnswerFrame, decodeEvent, type EventFrame, type ReleaseFrame, type ResultFrame } from "./frames.js";
import { openNextConnection } from "./handshake.js";
import { Inbox } from "./inbox.js";
import type { ClientOptions, Limits } from "./options.js";
import type { ConnectionState } from "./types.js";

/** The iterations of the event loop within which the end of a socket reaches the driver. */
const DISCONNECT_ITERATION_COUNT = 16;
/** Those iterations also run other tasks, so they end after this fraction of the handler's duration. */
const DISCONNECT_TIME_FRACTION = 0.1;
/** The longest time for which a buffered event waits for a connection attempt. */
const MAX_RECONNECT_WAIT_MS = 1000;
const RECONNECT_POLL_INTERVAL_MS = 5;

const openDrivers = new Set<Driver>();
process.on("exit", () => {
  for (const driver of openDrivers) driver.handleProcessExit();
});

/** Owns the connection: reconnects, writes what is due, and dispatches the node's frames. */
export class Driver {
  readonly peerId: string;
  clusterId: string | undefined;
  state: ConnectionState = "connecting";
  readonly #options: ClientOptions;
  readonly limits: Limits;
  readonly #calls: CallTable;
  readonly #acks = new AckTable(() => ++this.#lastId);
  /** Aborts once the client is closed or has failed permanently. */
  readonly #finished = new AbortController();
  readonly #stopped: Promise<void>;
  #connection: Connection | undefined;
  /** The last subscription. */
  #inbox: Inbox | undefined;
  /** The first session that the node issued, as JSON. It outlives connections and restarts of the node. */
  #session: string | undefined;
  #lastId = HELLO_ID;
  #probeTimer: NodeJS.Timeout | undefined;
  #firstRefusalTime: number | undefined;
  /** That of the last session that the node issued. */
  #incarnation: string | undefined;
  #ackTimer: NodeJS.Timeout | undefined;
  #closeTimer: NodeJS.Timeout | undefined;
  /** Counts the changes of `state`, and the failed attempts that leave it at `connecting`. */
  #stateReportCount = 0;
  #isFlushScheduled = false;
  #flushTime = performance.now();
  #isUnsubscribeDue = false;
  /** Why new operations are refused: the client is closing, or has failed permanently. */
  #refusal: RefusedError | undefined;
  #closeError: OperationError | undefined;

  constructor(options: ClientOptions, limits: Limits, connection: Connection) {
    this.peerId = connection.peerId;
    this.#options = options;
    this.limits = limits;
    this.#calls = new CallTable(limits, () => this.scheduleFlush());
    this.#stopped = this.#runConnections(connection).catch((error) => {
      this.#failPermanently(
        error instanceof RefusedError ? error : new RefusedError("unavailable", describeError(error)),
      );
    });
  }

  startCall<T>(
    request: CallRequest,
    timeoutMs: number | undefined,
    decodeResult: (frame: ResultFrame) => T,
  ): Promise<T> {
    if (this.#refusal) return Promise.reject(this.#refusal);
    this.scheduleFlush();
    return this.#calls.insertCall(++this.#lastId, request, timeoutMs ?? this.limits.timeoutMs, decodeResult);
  }

  /** Marks a range of sequences as processed. A cumulative ack has `firstSequence` 0. */
  recordProcessed(group: string, firstSequence: number, lastSequence: number): void {
    if (this.#finished.signal.aborted) throw this.#refusal;
    if (this.#acks.markProcessed(group, firstSequence, lastSequence)) this.#scheduleAck(group);
    else if (firstSequence === 0 && lastSequence > 0) {
      this.#acks.requestAck(group, [lastSequence]);
      this.scheduleFlush();
    }
  }

  startDurableAck(group: string, sequence: number, timeoutMs: number | undefined): Promise<void> {
    const fields = JSON.stringify({ op: "ack", group, sequence }).slice(1, -1);
    const handleQueued = () => void this.#acks.markProcessed(group, 0, sequence);
    const handleUnknownOutcome = () => this.recordProcessed(group, 0, sequence);
    const request = { kind: "idempotent", group, fields, handleQueued, handleUnknownOutcome } as const;
    return this.startCall(request, timeoutMs, () => this.#confirmAck(group, sequence));
  }

  ackEvent(group: string | undefined, eventId: number): void {
    if (this.#finished.signal.aborted) throw this.#refusal;
    this.#acks.ackEvent(group, eventId);
    this.#scheduleAck(group);
  }

  startAckTimer(): void {
    this.#ackTimer ??= setTimeout(() => {
      this.#ackTimer = undefined;
      this.scheduleFlush();
    }, this.limits.ackDelayMs).unref();
  }

  /** Flushes if nothing has for `ackDelayMs`, because the next handler may block the event loop and its timers. */
  flushOverdueAcks(): void {
    if (performance.now() - this.#flushTime >= this.limits.ackDelayMs) this.#flush();
  }

  /** Detects a lost connection, and waits at most `handlerDurationMs` for the result of the next attempt. */
  async waitForReconnect(
    handlerEndTime: number,
    handlerDurationMs: number,
    signal: AbortSignal | undefined,
  ): Promise<void> {
    for (let index = 0; index < DISCONNECT_ITERATION_COUNT; index++) {
      if (performance.now() - handlerEndTime >= handlerDurationMs * DISCONNECT_TIME_FRACTION) break;
      await yieldToEventLoop();
    }
    const deadline = performance.now() + Math.min(handlerDurationMs, MAX_RECONNECT_WAIT_MS);
    const reportCount = this.#stateReportCount;
    const isAttemptPending = () => this.state === "connecting" && this.#stateReportCount === reportCount;
    while (isAttemptPending() && performance.now() < deadline && !signal?.aborted) {
      await sleep(RECONNECT_POLL_INTERVAL_MS);
    }
    this.#flush();
  }

  async startSubscription(
    cursors: Iterable<[string, number]>,
    fields: { prefix?: string; takeover?: boolean; shared?: boolean },
  ): Promise<Inbox> {
    if (this.#refusal) throw this.#refusal;
    if (this.#inbox !== undefined && this.#inbox.error === undefined) {
      if (!fields.takeover) throw new RefusedError("subscriber_exists", "this client has a subscription");
      this.endSubscription(
        this.#inbox,
        new RefusedError("taken_over", "another subscription of this client took over"),
      );
    }
    this.#acks.forgetCursors(false);
    for (const [group, cursor] of cursors) this.#acks.getProgress(group).cursor = cursor;
    for (const [group, progress] of this.#acks.groups)
      if (group.startsWith(fields.prefix ?? "")) progress.applyRewind();
    const inbox = new Inbox(++this.#lastId, fields, this.limits, this.#acks);
    this.#inbox = inbox;
    this.scheduleFlush();
    await inbox.waitForChange(AbortSignal.timeout(Math.ceil(this.limits.timeoutMs)));
    if (inbox.hasStarted) return inbox;
    const error = inbox.error;
    this.endSubscription(inbox);
    if (error !== undefined && error.code !== "unavailable") throw error;
    const message = error?.message ?? `the subscription timed out: ${this.#calls.describeOutage()}`;
    throw new (inbox.hasRequestedTakeover ? UnknownOutcomeError : RefusedError)("unavailable", message);
  }

  endSubscription(inbox: Inbox, error?: RefusedError): void {
    if (inbox.error !== undefined) return;
    inbox.isClosed = error === undefined;
    inbox.handleError(error ?? new RefusedError("unavailable", "the subscription is closed"));
    this.#acks.forgetCursors(inbox.isShared);
    this.#isUnsubscribeDue = this.#acks.isFlushDue = true;
    this.scheduleFlush();
  }

  async close(): Promise<void> {
    this.#refusal ??= new RefusedError("unavailable", "the client is closed");
    if (this.#inbox !== undefined) this.endSubscription(this.#inbox);
    this.scheduleFlush();
    await this.#stopped;
    if (this.#closeError) throw this.#closeError;
  }

  /** Writes the acks of a client that was not closed. An exiting process cannot wait for the answer. */
  handleProcessExit(): void {
    this.#flush();
    if (this.#acks.hasUnsent) console.error(`listcast: the last acks are not saved: ${this.#calls.describeOutage()}`);
  }

  /** Flushes after the pending promise continuations, so that their calls share one write. */
  scheduleFlush(): void {
    if (this.#isFlushScheduled) return;
    this.#isFlushScheduled = true;
    queueMicrotask(() => process.nextTick(() => this.#flush()));
  }

  #scheduleAck(group: string | undefined): void {
    // Another worker waits for the last ack of a released group.
    if (this.#refusal || (group !== undefined && this.#acks.getProgress(group).isReleased)) this.scheduleFlush();
    else this.startAckTimer();
  }

  #confirmAck(group: string, sequence: number): void {
    this.#acks.confirmAck(group, sequence);
    this.startAckTimer();
  }

  /** Yields those of the operations that wait for the node, including a `subscribe` or a `close`. */
  *#listTimeouts(): IterableIterator<number> {
    if (this.#refusal || (this.#inbox && !this.#inbox.hasStarted && !this.#inbox.error)) yield this.limits.timeoutMs;
    yield* this.#calls.listTimeouts();
  }

  #flush(): void {
    this.#isFlushScheduled = false;
    this.#flushTime = performance.now();
    if (this.#finished.signal.aborted) return;
    const awaitsOnlyAcks = this.#refusal !== undefined && this.#calls.isEmpty;
    if (awaitsOnlyAcks) {
      this.#acks.isFlushDue = true;
      this.#closeTimer ??= setTimeout(() => this.#finishClose(), this.limits.timeoutMs);
    }
    const connection = this.#connection;
    connection?.expectAnswer();
    if (connection?.isWritable) connection.writeBatch(() => this.#writeCommands(connection));
    if (awaitsOnlyAcks && this.#acks.isSaved && this.#acks.listHeldGroups().length === 0) this.#finishClose();
  }

  #writeCommands(connection: Connection): void {
    // Each connection first waits for admission. Otherwise the node could refuse one call and accept the next.
    if (this.state !== "connected") {
      this.#calls.writeCalls(connection, undefined);
      return;
    }
    // The acks go first: the next subscription resumes after them.
    this.#acks.writeCommands(connection);
    if (this.#isUnsubscribeDue) connection.writeFrame('{"op":"unsubscribe"}');
    this.#isUnsubscribeDue = false;
    this.#inbox?.writeCommands(connection);
    this.#calls.writeCalls(connection, this.#session);
  }

  #finishClose(): void {
    this.#closeError = this.#acks.isSaved
      ? this.#acks.error
      : new UnknownOutcomeError("unavailable", `the last acks may not be saved: ${this.#calls.describeOutage()}`);
    clearTimeout(this.#closeTimer);
    openDrivers.delete(this);
    if (this.state !== "failed") this.#setState("closed");
    this.#connection?.close();
    this.#finished.abort();
  }

  #failPermanently(error: RefusedError): void {
    if (this.#finished.signal.aborted) return;
    this.#refusal = error;
    this.#setState("failed", error.message);
    this.#calls.failAllCalls(error);
    this.#inbox?.handleError(error);
    this.#finishClose();
  }

  #setState(state: ConnectionState, cause?: string): void {
    this.#calls.outageCause = cause;
    if (state !== this.state) queueMicrotask(() => this.#options.onStateChange?.(state, cause));
    this.state = state;
    this.#stateReportCount++;
  }

  async #runConnections(connection: Connection): Promise<void> {
    openDrivers.add(this);
    const { signal } = this.#finished;
    while (!signal.aborted) {
      this.#connection = connection;
      if (connection.peerId !== this.peerId) {
        // The session and the cursors are meaningless for another peer.
        const message = `the API address belongs to peer ${connection.peerId}, expected ${this.peerId}`;
        throw new RefusedError("invalid_request", message);
      }
      connection.start(
        (text) => this.#handleFrame(JSON.parse(text)),
        () => this.scheduleFlush(),
        () => this.#listTimeouts(),
      );
      this.#firstRefusalTime = undefined;
      this.#writeProbe();
      this.scheduleFlush();
      const cause = await connection.closed;
      clearTimeout(this.#probeTimer);
      if (signal.aborted) return;
      this.#handleDisconnect(cause);
      const reportFailure = (cause: string) => this.#setState("connecting", cause);
      connection = await openNextConnection(this.#options, this.limits, signal, reportFailure);
    }
    connection.close();
  }

  #handleDisconnect(cause: string): void {
    this.#setState("connecting", cause);
    this.#connection = undefined;
    this.#isUnsubscribeDue = false;
    this.#calls.markAllUnsent();
    this.#acks.handleDisconnect();
    this.#inbox?.handleDisconnect();
  }

  #writeProbe(): void {
    if (this.#connection) this.#calls.clock.requestSample(performance.now(), this.#connection);
  }

  #handleFrame(frame: EventFrame | ReleaseFrame | AnswerFrame): void {
    if (this.#finished.signal.aborted) return;
    if (frame.type === "release") {
      this.#inbox?.handleRelease(frame.group);
      this.scheduleFlush();
    } else if (frame.type !== "result" && frame.type !== "error") {
      const event = decodeEvent(frame);
      if (event !== undefined) this.#inbox?.handleEvent(event);
    } else if (frame.type === "error" && frame.op === "ack" && frame.group !== undefined) {
      this.#acks.handleRefusal(frame);
    } else if (frame.id !== undefined && this.#acks.hasCommand(frame.id)) {
      if (this.#acks.handleAnswer(frame)) this.scheduleFlush();
      else setTimeout(() => this.scheduleFlush(), RETRY_DELAY_MS);
    } else {
      if (frame.id === HELLO_ID) this.#handleHelloAnswer(frame);
      else if (this.#inbox && frame.id === this.#inbox.id) this.#handleSubscribeAnswer(this.#inbox, frame);
      else this.#calls.resolveCall(frame);
      if (this.#refusal || this.#calls.hasUnsentCalls) this.scheduleFlush();
    }
  }

  #handleHelloAnswer(frame: AnswerFrame): void {
    this.#calls.clock.handleAnswer(performance.now(), frame.type === "result" ? (frame.clock_us as number) : undefined);
    if (frame.type === "error") {
      // The node is stopping.
      if (this.state === "connected") this.#connection?.abort(frame.message);
      this.#setState("connecting", frame.message);
      this.#firstRefusalTime ??= performance.now();
      const delayMs = Math.min((performance.now() - this.#firstRefusalTime) / PROBE_DELAY_DIVISOR, MAX_PROBE_DELAY_MS);
      this.#probeTimer = setTimeout(() => this.#writeProbe(), Math.max(delayMs, RETRY_DELAY_MS));
      return;
    }
    this.clusterId ??= frame.cluster_id as string;
    if (frame.cluster_id !== this.clusterId) {
      const message = `the node is now in cluster ${frame.cluster_id}; the cursors belong to cluster ${this.clusterId}`;
      this.#failPermanently(new RefusedError("invalid_request", message));
      return;
    }
    this.#session ??= JSON.stringify(frame.session);
    const [incarnation] = String(frame.session).split("-");
    if (incarnation !== this.#incarnation) this.#acks.absences.handleRestart(this.#inbox?.countAbsences() ?? 0);
    this.#incarnation = incarnation;
    this.#setState("connected");
    this.scheduleFlush();
  }

  #handleSubscribeAnswer(inbox: Inbox, frame: AnswerFrame): void {
    if (frame.type === "result") inbox.handleStart(frame.start_id);
    // The node is stopping. The subscription resumes on the next connection.
    else if (frame.code === "unavailable") this.#connection?.abort(frame.message);
    else inbox.handleError(new RefusedError(frame.code, frame.message));
  }
}

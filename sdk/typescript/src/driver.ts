import { setTimeout as sleep, setImmediate as yieldToEventLoop } from "node:timers/promises";
import { AckTable } from "./acks.js";
import { type CallRequest, CallTable, RETRY_DELAY_MS } from "./calls.js";
import { CLOCK_ID } from "./clock.js";
import type { Connection } from "./connection.js";
import { describeError, type OperationError, RefusedError, UnknownOutcomeError } from "./errors.js";
import { type AnswerFrame, decodeEvent, type EventFrame, type ReleaseFrame, type ResultFrame } from "./frames.js";
import { openNextConnection } from "./handshake.js";
import { Inbox, START_COMMAND_ID } from "./inbox.js";
import type { ClientOptions, Limits } from "./options.js";
import type { GroupProgress } from "./progress.js";
import type { ConnectionState } from "./types.js";

const PROBE_ID = 1;
/** A `subscribe` waits for earlier ack requests, but no longer than this after the last one was answered. */
const ACK_WAIT_TIMEOUT_MS = 1000;
/** A full window of ack requests is emptied after this time, because they may all be for a silent shard. */
const ACK_WINDOW_TIMEOUT_MS = 250;
/** The longest time for which a shared subscription's release or `unsubscribe` waits for its handlers. */
const HANDOVER_TIMEOUT_MS = 60_000;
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
  /** The last subscription. After its end, handlers may still acknowledge its messages. */
  #inbox: Inbox | undefined;
  /** The first session that the node issued, as JSON. It outlives connections and restarts of the node. */
  #session: string | undefined;
  #lastId = START_COMMAND_ID;
  #probeTimer: NodeJS.Timeout | undefined;
  #ackTimer: NodeJS.Timeout | undefined;
  #closeTimer: NodeJS.Timeout | undefined;
  #handoverTimer: NodeJS.Timeout | undefined;
  #ackWaitTimer: NodeJS.Timeout | undefined;
  #ackWindowTimer: NodeJS.Timeout | undefined;
  /** Counts the changes of `state`, and the failed attempts that leave it at `connecting`. */
  #stateReportCount = 0;
  #isAckWaitOver = false;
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
    if (!this.#markDelivered(group, firstSequence, lastSequence) && firstSequence === 0) {
      this.#acks.recordRequest(group, lastSequence);
      this.scheduleFlush();
    }
  }

  startDurableAck(group: string, sequence: number, timeoutMs: number | undefined): Promise<void> {
    const fields = JSON.stringify({ op: "ack", group, sequence }).slice(1, -1);
    const handleQueued = () => this.#markDelivered(group, 0, sequence);
    const request = { kind: "idempotent", group, fields, handleQueued } as const;
    return this.startCall(request, timeoutMs, () => this.#confirmAck(group, sequence));
  }

  ackEvent(group: string, eventId: number): void {
    if (this.#finished.signal.aborted) throw this.#refusal;
    const progress = this.#inbox?.ackedGroups.get(group);
    this.#acks.recordAck(group, 0, eventId);
    this.startAckTimer();
    if (!this.#inbox || !progress) return;
    progress.hasUnprocessedEvent &&= eventId < progress.eventId;
    progress.ackedEventId = Math.max(progress.ackedEventId, Math.min(eventId, progress.eventId));
    this.#advanceHandover(this.#inbox, group, progress);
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
    fields: { takeover?: boolean; shared?: boolean },
  ): Promise<Inbox> {
    if (this.#refusal) throw this.#refusal;
    if (this.#inbox !== undefined && this.#inbox.error === undefined) {
      if (!fields.takeover) throw new RefusedError("subscriber_exists", "this client has a subscription");
      this.#inbox.beginDrain();
      this.#inbox.handleError(new RefusedError("taken_over", "another subscription of this client took over"));
      // The node would keep the previous subscriber if it refuses the new one.
      this.#isUnsubscribeDue = true;
    }
    // Without an `unsubscribe`, the node asks the new subscription to release the groups of the running handlers.
    const hasHandlers = Boolean(fields.shared && this.#inbox?.drainingGroups.size);
    this.#isUnsubscribeDue &&= !hasHandlers;
    const inbox = new Inbox(++this.#lastId, cursors, fields, this.limits, this.#acks, this.#inbox);
    this.#inbox = inbox;
    this.#resetAckWait();
    this.scheduleFlush();
    await inbox.waitForChange(AbortSignal.timeout(Math.ceil(this.limits.timeoutMs)));
    if (inbox.hasStarted) return inbox;
    const error = inbox.error;
    this.endSubscription(inbox);
    // The node keeps the previous subscriber if it refuses the new one.
    this.#isUnsubscribeDue ||= hasHandlers && this.#inbox === inbox;
    this.scheduleFlush();
    if (error !== undefined && error.code !== "unavailable") throw error;
    const message = error?.message ?? `the subscription timed out: ${this.#calls.describeOutage()}`;
    throw new (inbox.hasRequestedTakeover ? UnknownOutcomeError : RefusedError)("unavailable", message);
  }

  endSubscription(inbox: Inbox): void {
    const isActive = this.#inbox === inbox && inbox.error === undefined;
    inbox.close();
    if (!isActive) return;
    this.#isUnsubscribeDue = this.#acks.isFlushDue = true;
    this.scheduleFlush();
    if (inbox.drainingGroups.size > 0) this.#expireHandovers();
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

  /** Marks a range as processed. Returns false, without an effect, if the subscription has not delivered it. */
  #markDelivered(group: string, firstSequence: number, lastSequence: number): boolean {
    const inbox = this.#inbox;
    const earlier = inbox?.earlierGroups.get(group);
    const progress = earlier?.hasDelivered(lastSequence) ? earlier : inbox?.ackedGroups.get(group);
    if (!inbox || !progress?.hasDelivered(lastSequence)) return false;
    if (progress.markProcessed(firstSequence, lastSequence)) {
      // The node refuses an ack without an ID beyond the messages that it has received.
      this.#acks.recordAck(
        group,
        Math.min(progress.processedSequence, progress.deliveredSequence),
        progress.ackedEventId,
      );
      this.startAckTimer();
    }
    this.#advanceHandover(inbox, group, progress);
    return true;
  }

  #advanceHandover(inbox: Inbox, group: string, progress: GroupProgress): void {
    if (progress.isProcessed && (inbox.drainingGroups.delete(group) || inbox.releasingGroups.has(group))) {
      this.scheduleFlush();
    }
  }

  /** Marks everything up to an ack that the shard has accepted, including the events that are still unread. */
  #confirmAck(group: string, sequence: number): void {
    const inbox = this.#inbox;
    inbox?.earlierGroups.get(group)?.markProcessed(0, sequence);
    const progress = inbox?.hasStarted ? inbox.getOrCreateProgress(group) : inbox?.ackedGroups.get(group);
    if (progress !== undefined && sequence > progress.processedSequence) {
      progress.markProcessed(0, sequence);
      this.#markDelivered(group, 0, Math.min(sequence, progress.verifiedSequence));
    }
  }

  #startHandoverTimer(delayMs: number): void {
    clearTimeout(this.#handoverTimer);
    this.#handoverTimer = setTimeout(() => this.#expireHandovers(), delayMs).unref();
  }

  #expireHandovers(): void {
    const now = performance.now();
    const deadline = this.#inbox?.expireHandovers(now, HANDOVER_TIMEOUT_MS) ?? Infinity;
    if (deadline < Infinity) this.#startHandoverTimer(deadline - now);
    this.scheduleFlush();
  }

  #resetAckWait(): void {
    clearTimeout(this.#ackWaitTimer);
    this.#ackWaitTimer = undefined;
    this.#isAckWaitOver = false;
  }

  #startAckWait(): void {
    const endWait = () => {
      this.#isAckWaitOver = true;
      this.scheduleFlush();
    };
    this.#ackWaitTimer ??= setTimeout(endWait, Math.min(ACK_WAIT_TIMEOUT_MS, this.limits.timeoutMs / 2)).unref();
  }

  #startAckWindowTimer(): void {
    this.#ackWindowTimer ??= setTimeout(() => {
      this.#ackWindowTimer = undefined;
      this.#acks.clearWindow();
      this.scheduleFlush();
    }, ACK_WINDOW_TIMEOUT_MS);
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
    if (awaitsOnlyAcks && this.#acks.isEmpty && !this.#inbox?.drainingGroups.size) this.#finishClose();
  }

  #writeCommands(connection: Connection): void {
    // Each connection first waits for admission. Otherwise the node could refuse one call and accept the next.
    if (this.state !== "connected") {
      this.#calls.writeCalls(connection, undefined);
      return;
    }
    // The acks go first: the next subscription resumes after them.
    this.#acks.writeCommands(connection);
    if (this.#acks.isWindowFull) this.#startAckWindowTimer();
    const inbox = this.#inbox;
    if (this.#isUnsubscribeDue && !inbox?.drainingGroups.size) {
      this.#isUnsubscribeDue = false;
      connection.writeFrame('{"op":"unsubscribe"}');
    }
    if (!inbox || inbox.hasStarted || !this.#acks.hasRequests || this.#isAckWaitOver) inbox?.writeCommands(connection);
    else this.#startAckWait();
    this.#calls.writeCalls(connection, this.#session);
  }

  #finishClose(): void {
    this.#closeError = this.#acks.isEmpty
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
    this.#isUnsubscribeDue = Boolean(this.#inbox?.drainingGroups.size);
    this.#calls.markAllUnsent();
    this.#acks.handleDisconnect();
    this.#inbox?.handleDisconnect();
  }

  #writeProbe(): void {
    if (this.#connection === undefined) return;
    // Its answer precedes that of the probe, and so any change.
    this.#calls.clock.requestSample(performance.now(), this.#connection);
    this.#connection.writeFrame(`{"op":"session","id":${PROBE_ID}}`);
  }

  #handleFrame(frame: EventFrame | ReleaseFrame | AnswerFrame): void {
    if (this.#finished.signal.aborted) return;
    if (frame.type === "release") {
      this.#inbox?.beginRelease(frame.group);
      // The timer starts the timeouts, in one pass for many releases.
      this.#startHandoverTimer(0);
      this.scheduleFlush();
    } else if (frame.type !== "result" && frame.type !== "error") {
      const event = decodeEvent(frame);
      if (event !== undefined) this.#inbox?.handleEvent(event);
    } else if (frame.type === "error" && frame.op === "ack" && frame.group !== undefined) {
      this.#acks.handleRefusal(frame.group, frame);
    } else if (frame.id === START_COMMAND_ID) {
      if (frame.type === "result") this.#inbox?.handleStartId(frame.session as string);
    } else if (frame.id === CLOCK_ID) {
      const clockUs = frame.type === "result" ? (frame.clock_us as number) : undefined;
      this.#calls.clock.handleAnswer(performance.now(), clockUs);
      if (this.#calls.hasUnsentCalls) this.scheduleFlush();
    } else if (frame.id !== undefined && this.#acks.hasCommand(frame.id)) {
      const request = this.#acks.getRequest(frame.id);
      if (request !== undefined && frame.type === "result") {
        this.#confirmAck(...request);
        this.#resetAckWait();
      }
      if (this.#acks.handleAnswer(frame)) this.scheduleFlush();
      else setTimeout(() => this.scheduleFlush(), RETRY_DELAY_MS);
    } else {
      if (frame.id === PROBE_ID) this.#handleProbeAnswer(frame);
      else if (this.#inbox && frame.id === this.#inbox.id) this.#handleSubscribeAnswer(this.#inbox, frame);
      else this.#calls.resolveCall(frame);
      if (this.#refusal || this.#calls.hasUnsentCalls) this.scheduleFlush();
    }
  }

  #handleProbeAnswer(frame: AnswerFrame): void {
    if (frame.type === "error") {
      this.#setState("connecting", frame.message);
      this.#probeTimer = setTimeout(() => this.#writeProbe(), RETRY_DELAY_MS);
      return;
    }
    this.clusterId ??= frame.cluster_id as string;
    if (frame.cluster_id !== this.clusterId) {
      const message = `the node is now in cluster ${frame.cluster_id}; the cursors belong to cluster ${this.clusterId}`;
      this.#failPermanently(new RefusedError("invalid_request", message));
      return;
    }
    this.#session ??= JSON.stringify(frame.session);
    this.#setState("connected");
    this.scheduleFlush();
  }

  #handleSubscribeAnswer(inbox: Inbox, frame: AnswerFrame): void {
    if (frame.type === "result") inbox.handleStarted();
    // The node is stopping. The subscription resumes on the next connection.
    else if (frame.code === "unavailable") this.#connection?.abort(frame.message);
    else inbox.handleError(new RefusedError(frame.code, frame.message));
  }
}

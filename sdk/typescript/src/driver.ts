import { AckTable } from "./acks.js";
import { type CallKind, CallTable } from "./calls.js";
import type { Connection } from "./connection.js";
import { describeError, type OperationError, RefusedError, UnknownOutcomeError } from "./errors.js";
import { type AnswerFrame, decodeEvent, type EventFrame, type ReleaseFrame, type ResultFrame } from "./frames.js";
import { openNextConnection } from "./handshake.js";
import { Inbox } from "./inbox.js";
import type { ClientOptions, Limits } from "./options.js";
import type { ConnectionState } from "./types.js";

const PROBE_ID = 1;
/** The delay before an admission probe or an ack that the node has refused is repeated. */
const RETRY_DELAY_MS = 50;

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
  #lastId = PROBE_ID;
  #probeTimer: NodeJS.Timeout | undefined;
  #ackTimer: NodeJS.Timeout | undefined;
  #closeTimer: NodeJS.Timeout | undefined;
  #isFlushScheduled = false;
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
    kind: CallKind,
    fields: string,
    timeoutMs: number | undefined,
    decodeResult: (frame: ResultFrame) => T,
  ): Promise<T> {
    if (this.#refusal) return Promise.reject(this.#refusal);
    this.scheduleFlush();
    return this.#calls.insertCall(++this.#lastId, kind, fields, timeoutMs ?? this.limits.timeoutMs, decodeResult);
  }

  /** Marks a range of sequences as processed. A cumulative ack has `firstSequence` 0. */
  recordProcessed(group: string, firstSequence: number, lastSequence: number): void {
    if (this.#finished.signal.aborted) throw this.#refusal;
    const progress = this.#inbox?.groups.get(group);
    if (progress !== undefined && lastSequence > 0 && lastSequence <= progress.verifiedSequence) {
      if (progress.markProcessed(firstSequence, lastSequence)) this.#acks.recordAck(group, progress.processedSequence);
      if (this.#inbox?.releasingGroups.has(group)) this.scheduleFlush();
    } else if (firstSequence === 0) {
      this.#acks.recordRequest(group, lastSequence);
      this.scheduleFlush();
    }
    this.startAckTimer();
  }

  startAckTimer(): void {
    this.#ackTimer ??= setTimeout(() => {
      this.#ackTimer = undefined;
      this.scheduleFlush();
    }, this.limits.ackDelayMs).unref();
  }

  async startSubscription(cursors: Iterable<[string, number]>, fields: { takeover?: boolean }): Promise<Inbox> {
    if (this.#refusal) throw this.#refusal;
    if (this.#inbox !== undefined && this.#inbox.error === undefined) {
      if (!fields.takeover) throw new RefusedError("subscriber_exists", "this client has a subscription");
      this.#inbox.handleError(new RefusedError("taken_over", "another subscription of this client took over"));
    }
    const inbox = new Inbox(++this.#lastId, cursors, fields, this.limits.subscriptionWindowBytes, this.#acks);
    this.#inbox = inbox;
    this.scheduleFlush();
    await inbox.waitForChange(AbortSignal.timeout(Math.ceil(this.limits.timeoutMs)));
    if (inbox.hasStarted) return inbox;
    const error = inbox.error;
    this.endSubscription(inbox);
    throw error ?? new RefusedError("unavailable", `the subscription timed out: ${this.#calls.describeOutage()}`);
  }

  endSubscription(inbox: Inbox): void {
    if (this.#inbox === inbox && inbox.error === undefined) {
      this.#isUnsubscribeDue = this.#acks.isFlushDue = true;
      this.scheduleFlush();
    }
    inbox.close();
  }

  async close(): Promise<void> {
    this.#refusal ??= new RefusedError("unavailable", "the client is closed");
    if (this.#inbox !== undefined) this.endSubscription(this.#inbox);
    this.scheduleFlush();
    await this.#stopped;
    const error = this.#closeError;
    this.#closeError = undefined;
    if (error) throw error;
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

  #flush(): void {
    this.#isFlushScheduled = false;
    if (this.#finished.signal.aborted) return;
    const awaitsOnlyAcks = this.#refusal !== undefined && this.#calls.isEmpty;
    if (awaitsOnlyAcks) {
      this.#acks.isFlushDue = true;
      this.#closeTimer ??= setTimeout(() => this.#finishClose(), this.limits.timeoutMs);
    }
    const connection = this.#connection;
    if (connection?.isWritable) connection.writeBatch(() => this.#writeCommands(connection));
    if (awaitsOnlyAcks && this.#acks.isEmpty) this.#finishClose();
  }

  #writeCommands(connection: Connection): void {
    // Each connection first waits for admission. Otherwise the node could refuse one call and accept the next.
    if (this.state !== "connected") {
      this.#calls.writeCalls(connection, undefined);
      return;
    }
    // The acks go first: the next subscription resumes after them.
    this.#acks.writeCommands(connection);
    if (this.#isUnsubscribeDue) {
      this.#isUnsubscribeDue = false;
      connection.writeFrame('{"op":"unsubscribe"}');
    }
    if (this.#inbox?.hasStarted || !this.#acks.hasRequests) this.#inbox?.writeCommands(connection);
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
    this.#isUnsubscribeDue = false;
    this.#calls.markAllUnsent();
    this.#acks.handleDisconnect();
    this.#inbox?.handleDisconnect();
  }

  #writeProbe(): void {
    this.#connection?.writeFrame(`{"op":"session","id":${PROBE_ID}}`);
  }

  #handleFrame(frame: EventFrame | ReleaseFrame | AnswerFrame): void {
    if (this.#finished.signal.aborted) return;
    if (frame.type === "release") {
      this.#inbox?.beginRelease(frame.group);
      this.scheduleFlush();
    } else if (frame.type !== "result" && frame.type !== "error") {
      const event = decodeEvent(frame);
      if (event !== undefined) this.#inbox?.handleEvent(event);
    } else if (frame.type === "error" && frame.op === "ack" && frame.group !== undefined) {
      this.#acks.handleRefusal(frame.group, frame);
    } else if (frame.id !== undefined && this.#acks.hasCommand(frame.id)) {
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

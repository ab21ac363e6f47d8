import { setTimeout as sleep } from "node:timers/promises";
import { AckTable } from "./acks.js";
import { type CallKind, CallTable } from "./calls.js";
import { Connection } from "./connection.js";
import { describeError, RefusedError } from "./errors.js";
import { type AnswerFrame, decodeEvent, type EventFrame, type ResultFrame } from "./frames.js";
import { Inbox } from "./inbox.js";
import { type ClientOptions, type Limits, resolveLimits, type Target } from "./options.js";
import type { SubscribeOptions } from "./types.js";

const PROBE_ID = 1;
/** The delay between admission probes of a node that is not admitted yet. */
const PROBE_INTERVAL_MS = 50;
const MIN_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 250;

/** Owns the connection: reconnects, writes what is due, and dispatches the node's frames. */
export class Driver {
  readonly peerId: string;
  readonly #target: Target;
  readonly #limits: Limits;
  readonly #calls: CallTable;
  readonly #acks = new AckTable();
  /** Aborts once the client is closing and all of its calls are resolved. */
  readonly #finished = new AbortController();
  readonly #stopped: Promise<void>;
  #connection: Connection | undefined;
  #inbox: Inbox | undefined;
  /** The first session that the node issued, as JSON. It outlives connections and restarts of the node. */
  #session: string | undefined;
  /** Each connection first waits for admission. Otherwise the node could refuse one call and accept the next. */
  #isAdmitted = false;
  #lastId = PROBE_ID;
  #probeTimer: NodeJS.Timeout | undefined;
  #ackTimer: NodeJS.Timeout | undefined;
  #isFlushScheduled = false;
  #isUnsubscribeDue = false;
  #isClosing = false;

  private constructor(target: Target, limits: Limits, connection: Connection) {
    this.peerId = connection.peerId;
    this.#target = target;
    this.#limits = limits;
    this.#calls = new CallTable(limits, () => this.scheduleFlush());
    this.#stopped = this.#runConnections(connection);
  }

  /** Retries for `connectTimeoutMs`, unless the address or the token is wrong. */
  static async connect(options: ClientOptions): Promise<Driver> {
    const limits = resolveLimits(options);
    const deadline = performance.now() + limits.connectTimeoutMs;
    for (let attemptIndex = 0; ; attemptIndex++) {
      try {
        return new Driver({ ...options }, limits, await Connection.open(options, limits.connectTimeoutMs));
      } catch (error) {
        const isTransient = error instanceof RefusedError && error.code === "unavailable";
        if (!isTransient || performance.now() >= deadline) throw error;
      }
      await sleep(computeBackoffMs(attemptIndex));
    }
  }

  startCall<T>(
    kind: CallKind,
    fields: string,
    timeoutMs: number | undefined,
    decodeResult: (frame: ResultFrame) => T,
  ): Promise<T> {
    if (this.#isClosing) return Promise.reject(createClosedError());
    this.scheduleFlush();
    return this.#calls.insertCall(++this.#lastId, kind, fields, timeoutMs ?? this.#limits.timeoutMs, decodeResult);
  }

  recordAck(group: string, sequence: number): void {
    this.#acks.recordAck(group, sequence);
    this.#ackTimer ??= setTimeout(() => {
      this.#ackTimer = undefined;
      this.scheduleFlush();
    }, this.#limits.ackDelayMs).unref();
  }

  async startSubscription(options: SubscribeOptions): Promise<Inbox> {
    if (this.#isClosing) throw createClosedError();
    if (this.#inbox !== undefined && this.#inbox.error === undefined) {
      if (!options.takeover) throw new RefusedError("subscriber_exists", "this client has a subscription");
      this.#inbox.handleError(new RefusedError("taken_over", "another subscription of this client took over"));
    }
    const inbox = new Inbox(++this.#lastId, options, this.#limits.subscriptionWindowBytes);
    this.#inbox = inbox;
    this.scheduleFlush();
    const timer = setTimeout(() => {
      inbox.handleError(new RefusedError("unavailable", `the subscription timed out: ${this.#calls.describeOutage()}`));
    }, this.#limits.timeoutMs);
    await inbox.waitForChange();
    clearTimeout(timer);
    if (inbox.hasStarted) return inbox;
    this.endSubscription(inbox);
    throw inbox.error;
  }

  endSubscription(inbox: Inbox): void {
    inbox.close();
    if (this.#inbox !== inbox) return;
    this.#inbox = undefined;
    this.#isUnsubscribeDue = true;
    this.scheduleFlush();
  }

  close(): Promise<void> {
    this.#isClosing = true;
    if (this.#inbox !== undefined) this.endSubscription(this.#inbox);
    this.scheduleFlush();
    return this.#stopped;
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
    const connection = this.#connection;
    const isFinished = this.#isClosing && this.#calls.isEmpty;
    if (connection !== undefined && (connection.isWritable || isFinished)) {
      connection.writeBatch(() => this.#writeCommands(connection));
    }
    if (isFinished) {
      connection?.close();
      this.#finished.abort();
    }
  }

  #writeCommands(connection: Connection): void {
    if (!this.#isAdmitted) {
      this.#calls.writeCalls(connection, undefined);
      return;
    }
    if (this.#isUnsubscribeDue) {
      this.#isUnsubscribeDue = false;
      // The acks go first: the next subscription resumes after them.
      this.#acks.writeAcks(connection);
      connection.writeFrame('{"op":"unsubscribe"}');
    }
    this.#inbox?.writeCommands(connection);
    this.#acks.writeAcks(connection);
    this.#calls.writeCalls(connection, this.#session);
  }

  async #runConnections(firstConnection: Connection): Promise<void> {
    for (let connection: Connection | undefined = firstConnection; connection; connection = await this.#reconnect()) {
      this.#connection = connection;
      connection.start(
        (text) => this.#handleFrame(JSON.parse(text)),
        () => this.scheduleFlush(),
      );
      this.#writeProbe();
      this.scheduleFlush();
      this.#calls.outageCause = await connection.closed;
      clearTimeout(this.#probeTimer);
      this.#connection = undefined;
      this.#isAdmitted = false;
      this.#isUnsubscribeDue = false;
      this.#calls.markAllUnsent();
      this.#acks.markAllUnsent();
      this.#inbox?.handleDisconnect();
    }
  }

  /** Returns a new connection to the same peer, or undefined once the client is finished. */
  async #reconnect(): Promise<Connection | undefined> {
    const { signal } = this.#finished;
    for (let attemptIndex = 0; !signal.aborted; attemptIndex++) {
      try {
        await sleep(computeBackoffMs(attemptIndex), undefined, { signal });
        const connection = await Connection.open(this.#target, this.#limits.connectTimeoutMs, signal);
        if (connection.peerId === this.peerId && !signal.aborted) return connection;
        // The session and the cursors are meaningless for another peer.
        this.#calls.outageCause = `the API address belongs to peer ${connection.peerId}, expected ${this.peerId}`;
        connection.close();
      } catch (error) {
        this.#calls.outageCause = describeError(error);
      }
    }
    return undefined;
  }

  #writeProbe(): void {
    this.#connection?.writeFrame(`{"op":"session","id":${PROBE_ID}}`);
  }

  #handleFrame(frame: EventFrame | AnswerFrame): void {
    switch (frame.type) {
      case "message":
      case "gap":
      case "joined":
      case "left":
        this.#inbox?.handleEvent(decodeEvent(frame));
        break;
      case "result":
      case "error":
        if (frame.id === PROBE_ID) this.#handleProbeAnswer(frame);
        else if (this.#inbox && frame.id === this.#inbox.id) this.#handleSubscribeAnswer(this.#inbox, frame);
        else this.#calls.resolveCall(frame);
        if (this.#isClosing) this.scheduleFlush();
        break;
    }
  }

  #handleProbeAnswer(frame: AnswerFrame): void {
    if (frame.type === "result") {
      this.#session ??= JSON.stringify(frame.session);
      this.#isAdmitted = true;
      this.#calls.outageCause = undefined;
      this.scheduleFlush();
    } else {
      this.#calls.outageCause = frame.message;
      this.#probeTimer = setTimeout(() => this.#writeProbe(), PROBE_INTERVAL_MS);
    }
  }

  #handleSubscribeAnswer(inbox: Inbox, frame: AnswerFrame): void {
    if (frame.type === "result") inbox.handleStarted();
    // The node is stopping. The subscription resumes on the next connection.
    else if (frame.code === "unavailable") this.#connection?.abort(frame.message);
    else inbox.handleError(new RefusedError(frame.code, frame.message));
  }
}

function computeBackoffMs(attemptIndex: number): number {
  return Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** attemptIndex) * (0.5 + Math.random() / 2);
}

function createClosedError(): RefusedError {
  return new RefusedError("unavailable", "the client is closed");
}

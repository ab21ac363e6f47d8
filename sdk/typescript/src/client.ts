import { checkPosition, checkType, convertOptions, convertPayload, type OptionTypes } from "./arguments.js";
import { type CallKind, MAX_TIMEOUT_MS } from "./calls.js";
import { Driver } from "./driver.js";
import { RefusedError } from "./errors.js";
import * as frames from "./frames.js";
import { openFirstConnection } from "./handshake.js";
import { type ClientOptions, resolveLimits } from "./options.js";
import { Subscription } from "./subscription.js";
import type {
  AdminOptions,
  CallOptions,
  ConnectionState,
  CreateOptions,
  GroupEvent,
  GroupInfo,
  GroupPage,
  HistoryOptions,
  JoinOptions,
  ListOptions,
  MemberPage,
  MembershipOptions,
  MessagePage,
  PageOptions,
  ReceiptOptions,
  Receipts,
  SendOptions,
  StatePage,
  SubscribeOptions,
  TransientSendOptions,
  UnreadCount,
  UpdateOptions,
} from "./types.js";

const SEND_TYPES = {
  idempotencyKey: "a string",
  key: "a string",
  expectedSequence: "an integer",
  leased: "a boolean",
  durable: "a boolean",
} as const;
const UPDATE_TYPES = {
  retentionMs: "an integer or null",
  maxBytes: "an integer or null",
  historyMs: "an integer",
  public: "a boolean",
} as const;
const CREATE_TYPES = {
  ...UPDATE_TYPES,
  admins: "an array of strings",
  open: "a boolean",
  compact: "a boolean",
} as const;
const PAGE_TYPES = { after: "a string", limit: "an integer" } as const;

/**
 * A connection to one node. An operation is queued when its method is called, so call order is effect order. Its promise
 * resolves if it is acknowledged, and otherwise rejects with a `RefusedError` or an `UnknownOutcomeError`. A wrong
 * type or an unknown option throws a `TypeError` at the call.
 */
export class Client {
  /** The node's peer ID. */
  readonly peerId: string;
  readonly #driver: Driver;

  private constructor(driver: Driver) {
    this.#driver = driver;
    this.peerId = driver.peerId;
  }

  /** Connects to the node. It need not be admitted yet: operations wait for that within their timeouts. */
  static async connect(options: ClientOptions): Promise<Client> {
    const limits = resolveLimits(options);
    return new Client(new Driver({ ...options }, limits, await openFirstConnection(options, limits)));
  }

  /** The ID of the cluster that sequences and cursors belong to, once the client has been `connected`. */
  get clusterId(): string | undefined {
    return this.#driver.clusterId;
  }

  /** Whether operations reach an admitted node. */
  get connectionState(): ConnectionState {
    return this.#driver.state;
  }

  /** Sends a message and returns its sequence once it is saved. A string is sent as UTF-8. */
  send(group: string, payload: Uint8Array | ArrayBuffer | string, options?: SendOptions): Promise<number>;
  /** Resolves once the message is multicast to the live members. */
  send(group: string, payload: Uint8Array | ArrayBuffer | string, options: TransientSendOptions): Promise<undefined>;
  send(
    group: string,
    payload: Uint8Array | ArrayBuffer | string,
    options?: SendOptions | TransientSendOptions,
  ): Promise<number | undefined> {
    const bytes = convertPayload(payload);
    const command = {
      op: "send",
      group: checkType("group", group, "a string"),
      ...(options && convertOptions(options, SEND_TYPES)),
    };
    // Base64 needs no escaping, so JSON.stringify would only scan and copy it.
    const fields = `${JSON.stringify(command).slice(1, -1)},"payload":"${bytes.toString("base64")}"`;
    return this.#driver.startCall({ kind: "write", group, fields }, options?.timeoutMs, frames.decodeSequence);
  }

  /** Creates a group and returns the sequence of its first message. */
  createGroup(group: string, options: CreateOptions = {}): Promise<number> {
    const types = { ...CREATE_TYPES, members: "an array of strings" } as const;
    return this.#startCall("write", { op: "create", group }, options, types, frames.decodeFirstSequence);
  }

  /** Changes the settings that `options` has. */
  updateGroup(group: string, options: UpdateOptions): Promise<void> {
    return this.#startCall("write", { op: "update", group }, options, UPDATE_TYPES, frames.decodeNothing);
  }

  /** Drops the backlog and returns the last sequence. Each member that was owed some of it gets a gap. */
  purgeGroup(group: string, options: CallOptions = {}): Promise<number> {
    return this.#startCall("write", { op: "purge", group }, options, {}, frames.decodeLastSequence);
  }

  /** Deletes a retained message, as its sender or an admin. It stays as one with `deleted` and no payload. */
  deleteMessage(group: string, sequence: number, options: CallOptions = {}): Promise<void> {
    const command = { op: "delete_message", group, sequence: checkType("sequence", sequence, "an integer") };
    return this.#startCall("write", command, options, {}, frames.decodeNothing);
  }

  /** Deletes a group and returns the sequence of its last message. */
  deleteGroup(group: string, options: CallOptions = {}): Promise<number> {
    return this.#startCall("write", { op: "delete", group }, options, {}, frames.decodeLastSequence);
  }

  /** Adds a member and returns the first sequence that it receives. */
  join(group: string, options: JoinOptions = {}): Promise<number> {
    const types = { ...CREATE_TYPES, peer: "a string", create: "a boolean" } as const;
    return this.#startCall("write", { op: "join", group }, options, types, frames.decodeFirstSequence);
  }

  /** Removes a member and returns the last sequence that it receives. */
  leave(group: string, options: MembershipOptions = {}): Promise<number> {
    return this.#startCall("write", { op: "leave", group }, options, { peer: "a string" }, frames.decodeLastSequence);
  }

  /** Grants or revokes the admin role of `peer`. */
  setAdmin(group: string, peer: string, isAdmin: boolean, options: CallOptions = {}): Promise<void> {
    checkType("peer", peer, "a string");
    const admin = checkType("isAdmin", isAdmin, "a boolean");
    return this.#startCall("write", { op: "set_admin", group, peer, admin }, options, {}, frames.decodeNothing);
  }

  /** Replaces all admins in one step. */
  replaceAdmins(group: string, admins: readonly string[], options: AdminOptions = {}): Promise<void> {
    const command = { op: "replace_admins", group, admins: checkType("admins", admins, "an array of strings") };
    return this.#startCall("write", command, options, { expectedAdmins: "an array of strings" }, frames.decodeNothing);
  }

  /** Reads a group's summary. */
  describeGroup(group: string, options: CallOptions = {}): Promise<GroupInfo> {
    return this.#startCall("read", { op: "show", group }, options, {}, frames.decodeObject<GroupInfo>);
  }

  /** Like `describeGroup`, also for a deleted group that still stores something, and with absent holders. */
  describeBacklog(group: string, options: CallOptions = {}): Promise<GroupInfo> {
    return this.#startCall("read", { op: "backlog", group }, options, {}, frames.decodeObject<GroupInfo>);
  }

  /** Reads one page of a group's members. */
  listMembers(group: string, options: PageOptions = {}): Promise<MemberPage> {
    return this.#startCall("read", { op: "members", group }, options, PAGE_TYPES, frames.decodeObject<MemberPage>);
  }

  /** Reads one page of a group's retained messages. It moves no cursor. */
  readMessages(group: string, options: HistoryOptions = {}): Promise<MessagePage> {
    const types = { ...PAGE_TYPES, after: "an integer", before: "an integer or latest" } as const;
    return this.#startCall("read", { op: "messages", group }, options, types, frames.decodeObject<MessagePage>);
  }

  /** Counts the messages after each group's cursor, in name order. Null stands for this peer's replicated ack. */
  countUnread(
    cursors: ReadonlyMap<string, number | null> | Readonly<Record<string, number | null>>,
    options: CallOptions = {},
  ): Promise<UnreadCount[]> {
    const entries = cursors instanceof Map ? [...cursors] : Object.entries(checkType("cursors", cursors, "an object"));
    for (const [group, cursor] of entries) checkPosition(group, cursor === null ? 0 : cursor);
    const command = {
      op: "unread_counts",
      cursors: Object.fromEntries(entries.filter(([, cursor]) => cursor !== null)),
      groups: entries.filter(([, cursor]) => cursor === null).map(([group]) => group),
    };
    const decodeCounts = (frame: frames.ResultFrame) => frames.decodeObject<{ groups: UnreadCount[] }>(frame).groups;
    return this.#startCall("read", command, options, {}, decodeCounts);
  }

  /** Reads one page of a compact group's latest values. */
  readState(group: string, options: PageOptions = {}): Promise<StatePage> {
    return this.#startCall("read", { op: "state", group }, options, PAGE_TYPES, frames.decodeObject<StatePage>);
  }

  /** Reads who has yet to acknowledge a message. */
  getReceipts(group: string, sequence: number, options: ReceiptOptions = {}): Promise<Receipts> {
    const command = { op: "receipts", group, sequence: checkType("sequence", sequence, "an integer") };
    const { waitMs, ...pageOptions } = checkType("options", options, "an object");
    if (checkType("waitMs", waitMs ?? 0, "an integer") < 0 || (waitMs ?? 0) > MAX_TIMEOUT_MS) {
      return Promise.reject(
        new RefusedError("invalid_request", `waitMs must be 0 to ${MAX_TIMEOUT_MS}, got ${waitMs}`),
      );
    }
    return this.#startCall("read", command, pageOptions, PAGE_TYPES, frames.decodeObject<Receipts>, waitMs);
  }

  /** Reads one page of the cluster's groups. */
  listGroups(options: ListOptions = {}): Promise<GroupPage> {
    const types = { ...PAGE_TYPES, prefix: "a string", member: "a string", sort: "a string" } as const;
    return this.#startCall("read", { op: "groups" }, options, types, frames.decodeObject<GroupPage>);
  }

  /** Starts the peer's subscription. */
  async subscribe({ cursors = {}, ...options }: SubscribeOptions = {}): Promise<Subscription> {
    const entries = cursors instanceof Map ? cursors : Object.entries(checkType("cursors", cursors, "an object"));
    for (const [group, cursor] of entries) checkPosition(group, cursor);
    if (options.shared && [...entries].length > 0) {
      throw new TypeError("a shared subscription takes no cursors: each group resumes after its last ack");
    }
    const fields = convertOptions(options, {
      prefix: "a string",
      takeover: "a boolean",
      shared: "a boolean",
      clusterId: "a string",
    });
    return new Subscription(this.#driver, await this.#driver.startSubscription(entries, fields));
  }

  /**
   * Marks one message or gap as processed. The group's cursor advances only over those that all are. It does nothing
   * for other events, which the client acknowledges by itself, unless `acksMembershipEvents` is false.
   */
  ackMessage(event: GroupEvent): void {
    checkType("event.type", event?.type, "a string");
    if (event.type === "message") this.#driver.recordProcessed(event.group, event.sequence, event.sequence);
    if (event.type === "gap") this.#driver.recordProcessed(event.group, event.firstSequence, event.lastSequence);
    if (this.#driver.limits.acksMembershipEvents) return;
    if (event.type === "joined" || event.type === "left") this.#driver.ackEvent(event.group, event.eventId);
    if (event.type === "long_absence") this.#driver.ackEvent(undefined, 0);
  }

  /**
   * Acknowledges all messages of `group` up to `sequence`. Concurrent handlers need {@link ackMessage} instead. A
   * `sequence` beyond the group's last one has no effect: it causes a process warning, and {@link close} rejects.
   */
  ack(group: string, sequence: number): void {
    checkPosition(group, sequence);
    this.#driver.recordProcessed(group, 0, sequence);
  }

  /** Acknowledges like {@link ack}, and resolves once the cursor is replicated. */
  ackDurably(group: string, sequence: number, options: CallOptions = {}): Promise<void> {
    checkType("sequence", sequence, "an integer");
    convertOptions(options, {});
    return this.#driver.startDurableAck(checkType("group", group, "a string"), sequence, options.timeoutMs);
  }

  /** Reads the object of `GET /v1/status`. */
  getStatus(options: CallOptions = {}): Promise<Record<string, unknown>> {
    return this.#startCall("local", { op: "status" }, options, {}, frames.decodeDocument);
  }

  /** Reads the object of `GET /v1/cluster`. */
  getClusterStatus(options: CallOptions = {}): Promise<Record<string, unknown>> {
    return this.#startCall("read", { op: "cluster" }, options, {}, frames.decodeDocument);
  }

  /**
   * Ends the subscription, refuses new operations, waits for the unresolved ones, saves the acks and disconnects. It
   * rejects if the acks are not replicated within the timeout, or if one was refused. Within that timeout it also waits
   * for the acks of a shared subscription's running handlers.
   */
  close(): Promise<void> {
    return this.#driver.close();
  }

  #startCall<T, Options extends CallOptions>(
    kind: CallKind,
    command: { op: string; group?: string; [field: string]: unknown },
    options: Options,
    optionTypes: OptionTypes<Options>,
    decodeResult: (frame: frames.ResultFrame) => T,
    waitMs?: number,
  ): Promise<T> {
    if ("group" in command) checkType("group", command.group, "a string");
    const fields = JSON.stringify({ ...command, ...convertOptions(options, optionTypes) }).slice(1, -1);
    return this.#driver.startCall({ kind, group: command.group, fields, waitMs }, options.timeoutMs, decodeResult);
  }
}

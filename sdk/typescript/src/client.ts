import type { CallKind } from "./calls.js";
import { Driver } from "./driver.js";
import { RefusedError } from "./errors.js";
import * as frames from "./frames.js";
import type { ClientOptions } from "./options.js";
import { Subscription } from "./subscription.js";
import type {
  CallOptions,
  CreateOptions,
  GroupInfo,
  MemberPage,
  MembershipOptions,
  PageOptions,
  SendOptions,
  SubscribeOptions,
} from "./types.js";

/**
 * A connection to one node. An operation is queued when its method is called, so call order is effect order. Its promise
 * resolves if it is acknowledged, and otherwise rejects with a `RefusedError` or an `UnknownOutcomeError`.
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
    return new Client(await Driver.connect(options));
  }

  /** Sends a message and returns its sequence once it is saved. A string is sent as UTF-8. */
  send(group: string, payload: Uint8Array | string, { idempotencyKey, timeoutMs }: SendOptions = {}): Promise<number> {
    const bytes =
      typeof payload === "string"
        ? Buffer.from(payload)
        : Buffer.from(payload.buffer, payload.byteOffset, payload.byteLength);
    const key = idempotencyKey === undefined ? "" : `,"idempotency_key":${JSON.stringify(idempotencyKey)}`;
    // Base64 needs no escaping, so JSON.stringify would only scan and copy it.
    const fields = `"op":"send","group":${JSON.stringify(group ?? null)}${key},"payload":"${bytes.toString("base64")}"`;
    return this.#driver.startCall("write", fields, timeoutMs, frames.decodeSequence);
  }

  /** Creates a group and returns the sequence of its first message. */
  createGroup(group: string, options: CreateOptions = {}): Promise<number> {
    const { members, open } = options;
    return this.#startCall("write", { op: "create", group, members, open }, options, frames.decodeFirstSequence);
  }

  /** Deletes a group and returns the sequence of its last message. */
  deleteGroup(group: string, options: CallOptions = {}): Promise<number> {
    return this.#startCall("write", { op: "delete", group }, options, frames.decodeLastSequence);
  }

  /** Adds a member and returns the first sequence that it receives. */
  join(group: string, options: MembershipOptions = {}): Promise<number> {
    return this.#startCall("write", { op: "join", group, peer: options.peer }, options, frames.decodeFirstSequence);
  }

  /** Removes a member and returns the last sequence that it receives. */
  leave(group: string, options: MembershipOptions = {}): Promise<number> {
    return this.#startCall("write", { op: "leave", group, peer: options.peer }, options, frames.decodeLastSequence);
  }

  /** Grants or revokes the admin role of `peer`. */
  setAdmin(group: string, peer: string, isAdmin: boolean, options: CallOptions = {}): Promise<void> {
    return this.#startCall("write", { op: "set_admin", group, peer, admin: isAdmin }, options, frames.decodeNothing);
  }

  /** Reads a group's summary. */
  describeGroup(group: string, options: CallOptions = {}): Promise<GroupInfo> {
    return this.#startCall("read", { op: "show", group }, options, frames.decodeGroupInfo);
  }

  /** Reads one page of a group's members. */
  listMembers(group: string, options: PageOptions = {}): Promise<MemberPage> {
    const { after, limit } = options;
    return this.#startCall("read", { op: "members", group, after, limit }, options, frames.decodeMemberPage);
  }

  /** Starts the peer's subscription. */
  async subscribe(options: SubscribeOptions = {}): Promise<Subscription> {
    return new Subscription(this.#driver, await this.#driver.startSubscription(options));
  }

  /** Acknowledges `group` up to `sequence`. The ack is written within `ackDelayMs`, and again after each reconnect. */
  ack(group: string, sequence: number): void {
    if (!Number.isSafeInteger(sequence) || sequence < 0) {
      throw new RefusedError("invalid_request", `sequence must be a non-negative integer, got ${sequence}`);
    }
    this.#driver.recordAck(group, sequence);
  }

  /** Acknowledges like {@link ack}, and resolves once the cursor is replicated. */
  ackDurably(group: string, sequence: number, options: CallOptions = {}): Promise<void> {
    return this.#startCall("idempotent", { op: "ack", group, sequence }, options, frames.decodeNothing);
  }

  /** Reads the object of `GET /v1/status`. */
  getStatus(options: CallOptions = {}): Promise<Record<string, unknown>> {
    return this.#startCall("local", { op: "status" }, options, frames.decodeDocument);
  }

  /** Reads the object of `GET /v1/cluster`. */
  getClusterStatus(options: CallOptions = {}): Promise<Record<string, unknown>> {
    return this.#startCall("read", { op: "cluster" }, options, frames.decodeDocument);
  }

  /** Ends the subscription, refuses new operations, waits for the unresolved ones, writes the acks and disconnects. */
  close(): Promise<void> {
    return this.#driver.close();
  }

  #startCall<T>(
    kind: CallKind,
    command: object,
    { timeoutMs }: CallOptions,
    decodeResult: (frame: frames.ResultFrame) => T,
  ): Promise<T> {
    return this.#driver.startCall(kind, JSON.stringify(command).slice(1, -1), timeoutMs, decodeResult);
  }
}

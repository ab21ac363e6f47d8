/** A message of a group. */
export interface Message {
  readonly type: "message";
  readonly group: string;
  readonly sequence: number;
  /** The sender's peer ID. */
  readonly sender: string;
  readonly payload: Uint8Array;
  /** Only the messages of a compact group have a key. */
  readonly key?: string;
}

/** Messages that this peer was owed and will not receive. Ack `lastSequence` to confirm the notice. */
export interface Gap {
  readonly type: "gap";
  readonly group: string;
  readonly firstSequence: number;
  readonly lastSequence: number;
  /** `expired`: no progress for the retention period. `acknowledged`: the cursor is below an earlier ack. */
  readonly reason: "expired" | "purged" | "acknowledged" | (string & {});
}

/** This peer became a member, and receives the messages from `firstSequence`. */
export interface Joined {
  readonly type: "joined";
  readonly group: string;
  readonly firstSequence: number;
  readonly eventId: number;
}

/** This peer left or was removed, or the group was deleted. `lastSequence` is the last message that it receives. */
export interface Left {
  readonly type: "left";
  readonly group: string;
  readonly lastSequence: number;
  readonly eventId: number;
}

/** Memberships that ended while this peer was away may have been dropped, with their messages and gap notices. */
export interface LongAbsence {
  readonly type: "long_absence";
  readonly group?: undefined;
}

/** `connecting` lasts until the node is reachable and admitted. `failed` and `closed` are final. */
export type ConnectionState = "connecting" | "connected" | "failed" | "closed";

/** One item of a subscription. The events of one group arrive in the group's order. */
export type GroupEvent = Message | Gap | Joined | Left | LongAbsence;

/** The summary of a group. */
export interface GroupInfo {
  readonly memberCount: number;
  readonly lastSequence: number;
  /** The number of messages that are stored because a peer is still owed them. */
  readonly retainedMessageCount: number;
  readonly open: boolean;
  readonly admins: readonly string[];
}

/** A current member of a group. */
export interface MemberInfo {
  readonly peerId: string;
  readonly firstSequence: number;
  /** The highest sequence that the member has acknowledged, as far as its shard has heard. */
  readonly cursor: number;
}

/** One page of a group's members, in peer ID order. */
export interface MemberPage {
  readonly members: readonly MemberInfo[];
  /** The `after` of the next page, or null on the last page. */
  readonly nextAfter: string | null;
}

/** The options of every operation. */
export interface CallOptions {
  /** Replaces the client's `timeoutMs`: 1 to 3,600,000. */
  timeoutMs?: number;
}

export interface SendOptions extends CallOptions {
  /** The send takes effect at most once per key, also across restarts of the application. */
  idempotencyKey?: string;
}

export interface CreateOptions extends CallOptions {
  /** Peer IDs. The creator is a member only if it is listed. */
  members?: readonly string[];
  /** Whether any peer may join by itself. Default: false. */
  open?: boolean;
}

export interface MembershipOptions extends CallOptions {
  /** The peer ID. Default: the node's own peer. */
  peer?: string;
}

export interface PageOptions extends CallOptions {
  /** The page starts behind this peer ID. */
  after?: string;
  /** Default: 1,000. */
  limit?: number;
}

export interface SubscribeOptions {
  /** Each listed group resumes after the given sequence. Other groups resume after their last ack. */
  cursors?: ReadonlyMap<string, number> | Readonly<Record<string, number>>;
  /** Whether to end an existing subscription instead of being refused. Default: false. */
  takeover?: boolean;
  /** The cluster that `cursors` came from. The subscription is refused in any other cluster. */
  clusterId?: string;
}

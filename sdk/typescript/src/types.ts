/** A message of a group. */
export interface Message {
  readonly type: "message";
  readonly group: string;
  readonly sequence: number;
  /** The sender's peer ID. */
  readonly sender: string;
  readonly payload: Uint8Array;
}

/** Messages that this peer was owed and will not receive. Ack `lastSequence` to confirm the notice. */
export interface Gap {
  readonly type: "gap";
  readonly group: string;
  readonly firstSequence: number;
  readonly lastSequence: number;
  /** `expired`: no progress for the retention period. `acknowledged`: the cursor is below an earlier ack. */
  readonly reason: "expired" | "acknowledged" | (string & {});
}

/** This peer became a member, and receives the messages from `firstSequence`. */
export interface Joined {
  readonly type: "joined";
  readonly group: string;
  readonly firstSequence: number;
}

/** This peer left or was removed, or the group was deleted. `lastSequence` is the last message that it receives. */
export interface Left {
  readonly type: "left";
  readonly group: string;
  readonly lastSequence: number;
}

/** One item of a subscription. The events of one group arrive in the group's order. */
export type GroupEvent = Message | Gap | Joined | Left;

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
}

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
  /** The Unix time at which it was saved, unless an earlier release saved it. */
  readonly savedAtMs?: number;
  /** Present if it has been deleted. Its payload is then empty. */
  readonly deleted?: true;
}

/** Messages that this peer was owed and will not receive. Ack `lastSequence` to confirm the notice. */
export interface Gap {
  readonly type: "gap";
  readonly group: string;
  readonly firstSequence: number;
  readonly lastSequence: number;
  /** `expired`: no progress for the retention period. `acknowledged`: the cursor is below an earlier ack. */
  readonly reason: "expired" | "purged" | "lost" | "acknowledged" | (string & {});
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

/** A message that was sent with `durable: false`. It arrives at most once, and needs no ack. */
export interface Transient {
  readonly type: "transient";
  readonly group: string;
  /** The sender's peer ID. */
  readonly sender: string;
  readonly payload: Uint8Array;
}

/** `connecting` lasts until the node is reachable and admitted. `failed` and `closed` are final. */
export type ConnectionState = "connecting" | "connected" | "failed" | "closed";

/** One item of a subscription. The events of one group arrive in the group's order. */
export type GroupEvent = Message | Gap | Joined | Left | LongAbsence | Transient;

/** The summary of a group. */
export interface GroupInfo {
  readonly memberCount: number;
  readonly lastSequence: number;
  /** The number of messages that are stored: those that are owed, the history, and the keys' values. */
  readonly retainedMessageCount: number;
  readonly open: boolean;
  readonly admins: readonly string[];
  readonly retainedBytes: number;
  readonly retentionMs: number;
  readonly maxBytes: number | null;
  readonly historyMs: number;
  readonly compact: boolean;
  readonly public: boolean;
  /** The members that are offline and have missed messages. They are not in `backlogHolders`. */
  readonly absentMemberCount: number;
  /** The current and former members that are owed the most messages. */
  readonly backlogHolders: readonly BacklogHolder[];
}

/** A peer for which a group retains messages. */
export interface BacklogHolder {
  readonly peerId: string;
  readonly owedMessageCount: number;
  readonly isMember: boolean;
  /** Whether its node is up. */
  readonly isLive: boolean;
}

/** A message of a group's history or state. */
export type MessageInfo = Omit<Message, "type" | "group">;

/** One page of a group's retained messages. */
export interface MessagePage {
  readonly messages: readonly MessageInfo[];
  /** The oldest message that this peer can read. */
  readonly firstAvailableSequence: number;
  readonly nextAfter: number | null;
  /** The `before` of the next older page, in a page with `before`. */
  readonly nextBefore: number | null;
  /** The number of messages in all further pages. */
  readonly remainingCount: number | null;
}

/** The unread messages of a group. With an `error`, both numbers are 0. */
export interface UnreadCount {
  readonly name: string;
  readonly unreadCount: number;
  readonly lastSequence: number;
  readonly error: "group_not_found" | "not_member" | null;
}

/** One page of a compact group's latest values, in key order. */
export interface StatePage {
  readonly entries: readonly (MessageInfo & { readonly key: string })[];
  /** The page shows the state after this message. */
  readonly lastSequence: number;
  readonly nextAfter: string | null;
}

/** Who has acknowledged a message. */
export interface Receipts {
  readonly owedCount: number;
  readonly acknowledgedCount: number;
  /** One page of the peers that were owed the message and have not acknowledged it. */
  readonly pending: readonly string[];
  readonly nextAfter: string | null;
}

/** A group in a list. */
export interface GroupSummary
  extends Pick<GroupInfo, "memberCount" | "lastSequence" | "retainedMessageCount" | "retainedBytes"> {
  readonly name: string;
  /** The part of `retainedBytes` that only the history retains. */
  readonly historyBytes: number;
  /** The size of the name's idempotency keys, which count toward its share of the disk. */
  readonly idempotencyKeyBytes: number;
  readonly deleted: boolean;
  /** The sends per second, if the list is sorted by rate. */
  readonly sendRate?: number;
}

/** One page of the cluster's groups. */
export interface GroupPage {
  readonly groups: readonly GroupSummary[];
  readonly nextAfter: string | null;
}

/** A current member of a group. */
export interface MemberInfo {
  readonly peerId: string;
  readonly firstSequence: number;
  /** The highest sequence that the member has acknowledged, as far as its shard has heard. */
  readonly cursor: number;
  /** The number of retained messages that the member has yet to acknowledge. */
  readonly owedMessageCount: number;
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
  /** The key whose value the payload replaces, in a compact group. An empty payload removes the key. */
  key?: string;
  /** The send is refused as `sequence_conflict` unless this is the group's last sequence plus 1. */
  expectedSequence?: number;
  /** Whether `key` is removed when this peer leaves the group. */
  leased?: boolean;
  durable?: true;
}

export interface TransientSendOptions extends CallOptions {
  /** Nothing is saved. The live members get a `transient` event at most once. */
  durable: false;
}

/** The settings that an admin can change. Null restores a default. */
export interface UpdateOptions extends CallOptions {
  /** How long a member may make no progress before it gets a gap. Default: the cluster's retention period. */
  retentionMs?: number | null;
  /** The retained bytes at which sends are refused. Default: a fair share of the disk. */
  maxBytes?: number | null;
  /** How long messages stay readable although nobody is owed them. Default: 0. */
  historyMs?: number;
  /** Whether any peer may send and read without joining. Default: false. */
  public?: boolean;
}

export interface CreateOptions extends UpdateOptions {
  /** Peer IDs or `self`. The creator is a member only if it is listed. */
  members?: readonly string[];
  /** Whether any peer may join by itself. Default: false. */
  open?: boolean;
  /** Whether each send has a key, and replaces that key's earlier value. Default: false. */
  compact?: boolean;
  /** The admins besides the creator. */
  admins?: readonly string[];
}

export interface AdminOptions extends CallOptions {
  /** The operation is refused as `admins_conflict` unless these are the current admins. */
  expectedAdmins?: readonly string[];
}

export interface MembershipOptions extends CallOptions {
  /** The peer ID. Default: the node's own peer. */
  peer?: string;
}

export interface JoinOptions extends MembershipOptions, Omit<CreateOptions, "members"> {
  /** Whether to create a group that does not exist, with the other options. It is open by default. */
  create?: boolean;
}

export interface PageOptions extends CallOptions {
  /** The `nextAfter` of the previous page. */
  after?: string;
  /** Default: 1,000. */
  limit?: number;
}

export interface HistoryOptions extends CallOptions {
  /** The page starts after this sequence. Default: 0. */
  after?: number;
  /** The page has the newest messages before this sequence, also in ascending order. */
  before?: number | "latest";
  /** Default: 100. */
  limit?: number;
}

export interface ReceiptOptions extends PageOptions {
  /** How long to wait until no peer is pending, in addition to the timeout. Default: 0. */
  waitMs?: number;
}

export interface ListOptions extends PageOptions {
  /** Every listed name starts with this. */
  prefix?: string;
  /** Every listed group has this member. */
  member?: string;
  sort?: "name" | "backlog" | "owed" | "rate";
}

export interface SubscribeOptions {
  /** The subscription covers the groups whose names start with it. Default: all groups. */
  prefix?: string;
  /** Each listed group resumes after the given sequence. Other groups resume after their last ack. */
  cursors?: ReadonlyMap<string, number> | Readonly<Record<string, number>>;
  /** Whether to end the subscriptions whose prefixes overlap instead of being refused. Default: false. */
  takeover?: boolean;
  /** The cluster that `cursors` came from. The subscription is refused in any other cluster. */
  clusterId?: string;
  /** Whether to divide the groups with other shared subscribers. It excludes `cursors`. Default: false. */
  shared?: boolean;
}

/** Exposes the client to the conformance suite. The protocol is described in tests/harness/driver.py. */

import { createInterface } from "node:readline";
import { Client, type GroupEvent, OperationError, type Subscription } from "listcast";

// biome-ignore lint/suspicious/noExplicitAny: the suite defines the fields of each command.
type Command = Record<string, any>;

let client: Client;
let subscription: Subscription;
const receivedEvents: GroupEvent[] = [];

const operations: Record<string, (command: Command) => unknown> = {
  async connect({ data_directory, address, token, timeout_ms, max_pending_operations, window_bytes, ...fields }) {
    client = await Client.connect({
      ...(data_directory ? { dataDirectory: data_directory } : { address, token, caFile: fields.ca_file }),
      timeoutMs: timeout_ms,
      maxPendingOperations: max_pending_operations,
      subscriptionWindowBytes: window_bytes,
      acksMembershipEvents: fields.acks_membership_events,
    });
    return client.peerId;
  },
  create: ({ group, ...fields }) => client.createGroup(group, convertOptions(fields)),
  update: ({ group, ...fields }) => client.updateGroup(group, convertOptions(fields)),
  purge: ({ group }) => client.purgeGroup(group),
  replace_admins: ({ group, admins, ...fields }) => client.replaceAdmins(group, admins, convertOptions(fields)),
  messages: ({ group, ...fields }) => client.readMessages(group, convertOptions(fields)),
  unread_counts: ({ cursors, groups = [] }) =>
    client.countUnread({ ...cursors, ...Object.fromEntries(groups.map((group: string) => [group, null])) }),
  state: ({ group, ...fields }) => client.readState(group, convertOptions(fields)),
  receipts: ({ group, sequence, ...fields }) => client.getReceipts(group, sequence, convertOptions(fields)),
  groups: (fields) => client.listGroups(convertOptions(fields)),
  delete_message: ({ group, sequence }) => client.deleteMessage(group, sequence).then(() => sequence),
  delete: ({ group }) => client.deleteGroup(group),
  join: ({ group, ...fields }) => client.join(group, convertOptions(fields)),
  leave: ({ group, peer }) => client.leave(group, { peer }),
  set_admin: ({ group, peer, admin }) => client.setAdmin(group, peer, admin),
  show: ({ group }) => client.describeGroup(group),
  backlog: ({ group }) => client.describeBacklog(group),
  members: ({ group, after, limit }) => client.listMembers(group, { after, limit }),
  send: ({ group, payload, ...fields }) => client.send(group, Buffer.from(payload, "base64"), convertOptions(fields)),
  ack: ({ group, sequence }) => client.ack(group, sequence),
  ack_durably: ({ group, sequence }) => client.ackDurably(group, sequence),
  status: () => client.getStatus(),
  async subscribe(fields) {
    subscription = await client.subscribe(convertOptions(fields));
  },
  async receive({ count }) {
    const events = [];
    while (events.length < count) {
      const event = await subscription.receive();
      receivedEvents.push(event);
      events.push(event);
    }
    return events;
  },
  async receive_messages({ count }) {
    const messages = [];
    while (messages.length < count) {
      const event = await subscription.receive();
      if (event.type === "message") messages.push(event);
    }
    return messages;
  },
  async batch({ commands, depth }) {
    const start = performance.now();
    const calls: unknown[] = [];
    for (const command of commands) {
      if (calls.length >= depth) await calls[calls.length - depth];
      calls.push(operations[command.op]?.(command));
    }
    const results = await Promise.all(calls);
    return { seconds: (performance.now() - start) / 1000, results };
  },
  async consume({ count }) {
    let sequenceSum = 0;
    for (let remainingCount = count; remainingCount > 0;) {
      const event = await subscription.receive();
      if (event.type !== "message") continue;
      client.ack(event.group, event.sequence);
      sequenceSum += event.sequence;
      remainingCount--;
    }
    return sequenceSum;
  },
  ack_message: ({ index }) => client.ackMessage(receivedEvents[index] as GroupEvent),
  async echo({ count, work_ms, target }) {
    const sends = [];
    for await (const event of subscription) {
      if (event.type !== "message") continue;
      Atomics.wait(new Int32Array(new SharedArrayBuffer(4)), 0, 0, work_ms);
      if (sends.push(client.send(target, event.payload)) === count) break;
    }
    return Promise.all(sends);
  },
  connection_state: () => client.connectionState,
  exit: () => process.exit(),
  unsubscribe: () => subscription.close(),
  close: () => client.close(),
};

function convertOptions({ id: _id, op: _op, ...fields }: Command): object {
  const convertKey = (key: string) => key.replace(/_(.)/g, (_, letter) => letter.toUpperCase());
  return Object.fromEntries(Object.entries(fields).map(([key, value]) => [convertKey(key), value]));
}

function convertKeysToSnakeCase(_key: string, value: unknown): unknown {
  if (value === null || typeof value !== "object" || Array.isArray(value)) return value;
  const convertKey = (key: string) => key.replace(/[A-Z]/g, (letter) => `_${letter.toLowerCase()}`);
  return Object.fromEntries(
    Object.entries(value).map(([key, field]) => [
      convertKey(key),
      key === "payload" ? field.toString("base64") : field,
    ]),
  );
}

async function runCommand(command: Command): Promise<object> {
  try {
    return { result: (await operations[command.op]?.(command)) ?? null };
  } catch (error) {
    if (!(error instanceof OperationError)) throw error;
    return {
      error: { code: error.code, outcome: error.outcome, message: error.message, lastSequence: error.lastSequence },
    };
  }
}

createInterface({ input: process.stdin })
  .on("line", async (line) => {
    const command: Command = JSON.parse(line);
    console.log(JSON.stringify({ id: command.id, ...(await runCommand(command)) }, convertKeysToSnakeCase));
  })
  .on("close", () => process.exit());

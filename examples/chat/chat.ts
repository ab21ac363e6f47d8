/** A terminal chat room. Each line of standard input is a message. A user who returns receives the missed ones. */

import { createInterface } from "node:readline";
import { Client, type GroupEvent, RefusedError, type Subscription } from "listcast";

const [dataDirectory, room, userName] = process.argv.slice(2);
if (!dataDirectory || !room || !userName) {
  console.error("usage: chat.js DATA_DIRECTORY ROOM USER_NAME");
  process.exit(2);
}

const client = await Client.connect({ dataDirectory, acksMembershipEvents: false });
try {
  await client.createGroup(room, { open: true });
} catch (error) {
  if (!(error instanceof RefusedError && error.code === "group_exists")) throw error;
}
await client.join(room);
const printing = printEvents(await client.subscribe());

for await (const line of createInterface({ input: process.stdin })) {
  if (line === "/leave") {
    await client.leave(room);
    break;
  }
  // Sends take effect in call order, so the next line need not wait for this one.
  client.send(room, `${userName}: ${line}`).catch((error) => console.error(`${error.outcome}: ${error.message}`));
}
process.stdin.destroy();
await client.close();
await printing;

async function printEvents(subscription: Subscription): Promise<void> {
  for await (const event of subscription) {
    // A subscription covers all groups of the peer. The events of the others stay unacknowledged.
    if (event.group !== undefined && event.group !== room) continue;
    // Control characters of other users must not reach the terminal.
    console.log(formatEvent(event).replace(/\p{Cc}/gu, "\uFFFD"));
    client.ackMessage(event);
  }
}

function formatEvent(event: GroupEvent): string {
  switch (event.type) {
    case "message":
      return `#${event.sequence} ${new TextDecoder().decode(event.payload)}`;
    case "gap":
      return `* messages ${event.firstSequence} to ${event.lastSequence} are no longer stored`;
    case "joined":
      return `* joined ${event.group}`;
    case "left":
      return `* left ${event.group}`;
    case "long_absence":
      return "* away for so long that earlier memberships may be missing";
  }
}

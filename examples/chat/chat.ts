/** A terminal chat room. Each line of standard input is a message. A user who returns receives the missed ones. */

import { fstatSync } from "node:fs";
import { createInterface } from "node:readline";
import { Client, type GroupEvent, RefusedError, type Subscription } from "listcast";

const [dataDirectory, room, userName] = process.argv.slice(2);
if (!dataDirectory || !room || !userName) {
  console.error("usage: chat.js DATA_DIRECTORY ROOM USER_NAME");
  process.exit(2);
}

// Node.js cannot tell whether a line has left a pipe, so such a line stays unacknowledged.
const output = fstatSync(process.stdout.fd);
const isOutputBuffered = output.isFIFO() || output.isSocket();
if (isOutputBuffered) {
  console.error("the output is a pipe, so the next run repeats its messages; `listcast listen` does not");
}

const client = await Client.connect({ dataDirectory, acksMembershipEvents: false });
try {
  await client.createGroup(room, { open: true });
} catch (error) {
  if (!(error instanceof RefusedError && error.code === "group_exists")) throw error;
}
await client.join(room);
const subscription = await client.subscribe();
const printing = printEvents(subscription);
const inputLines = createInterface({ input: process.stdin });
process.stdout.on("error", (error) => {
  console.error(`cannot print: ${error.message}`);
  process.exitCode = 1;
  inputLines.close();
});

for await (const line of inputLines) {
  if (line === "/leave") {
    await client.leave(room);
    break;
  }
  // Sends take effect in call order, so the next line need not wait for this one.
  client.send(room, `${userName}: ${line}`).catch((error) => console.error(`${error.outcome}: ${error.message}`));
}
process.stdin.destroy();
subscription.close();
await printing;
await client.close();

async function printEvents(subscription: Subscription): Promise<void> {
  for await (const event of subscription) {
    // A subscription covers all groups of the peer. The events of the others stay unacknowledged.
    if (event.group !== undefined && event.group !== room) continue;
    // Control characters of other users must not reach the terminal.
    const line = formatEvent(event).replace(/\p{Cc}/gu, "\uFFFD");
    const writeError = await new Promise((resolve) => process.stdout.write(`${line}\n`, resolve));
    if (writeError) return;
    if (!isOutputBuffered) client.ackMessage(event);
  }
}

function formatEvent(event: GroupEvent): string {
  switch (event.type) {
    case "message":
      return `#${event.sequence} ${new TextDecoder().decode(event.payload)}`;
    case "transient":
      return `~ ${new TextDecoder().decode(event.payload)}`;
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

/**
 * Serves a chat room with scroll-back and a presence list to browsers. A gateway stores nothing: a browser's position is
 * the room's sequence, so it can continue through any gateway. It does not authenticate its users.
 */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { Client, type CreateOptions, type MessageInfo, RefusedError } from "listcast";

const ROOM = "room";
const PRESENCE = "room-presence";
/** A browser with more unsent bytes is disconnected, and then catches up from the history. */
const MAX_BUFFERED_BYTES = 4 << 20;
const PAGE = readFileSync(new URL("../index.html", import.meta.url));

interface Browser {
  readonly response: ServerResponse;
  /** The last message that was written to it. */
  cursor: number;
  isCatchingUp: boolean;
}

const [dataDirectory, port] = process.argv.slice(2);
if (!dataDirectory || !port) {
  console.error("usage: gateway.js DATA_DIRECTORY PORT");
  process.exit(2);
}

const client = await Client.connect({ dataDirectory });
const browsers = new Set<Browser>();
/** The user of each connection to any gateway, by `PEER_ID/CONNECTION_ID`. */
const onlineUsers = new Map<string, string>();
let lastRoomSequence = 0;

await joinGroup(ROOM, { historyMs: 24 * 3600 * 1000 });
await joinGroup(PRESENCE, { compact: true });
const subscription = await client.subscribe({ cursors: { [PRESENCE]: await loadPresence() }, takeover: true });
// The connections of this gateway's previous process have ended with it.
const staleKeys = [...onlineUsers.keys()].filter((key) => key.startsWith(client.peerId));
await Promise.all(staleKeys.map((key) => client.send(PRESENCE, "", { key })));

const server = createServer((request, response) => handleRequest(request, response).catch(() => response.destroy()));
await once(server.listen(Number(port), "127.0.0.1"), "listening");
console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);

for await (const event of subscription) {
  if (event.type === "message" && event.group === ROOM) {
    lastRoomSequence = event.sequence;
    for (const browser of browsers) {
      if (event.sequence === browser.cursor + 1 && !browser.isCatchingUp) writeMessage(browser, event);
      else if (event.sequence > browser.cursor) catchUp(browser).catch(() => browser.response.destroy());
    }
  } else if (event.group === PRESENCE && (event.type === "message" || event.type === "gap")) {
    if (event.type === "message") applyPresence(event);
    else await loadPresence();
    browsers.forEach(writePresence);
  }
  // The history keeps the messages for browsers, so the ack need not wait for them.
  if (event.group === ROOM || event.group === PRESENCE) client.ackMessage(event);
}

async function joinGroup(group: string, options: CreateOptions): Promise<void> {
  await client.createGroup(group, { ...options, open: true }).catch((error) => {
    if (!(error instanceof RefusedError && error.code === "group_exists")) throw error;
  });
  await client.join(group);
}

/** Reads the presence list, and returns the sequence after which its messages have to be applied. */
async function loadPresence(): Promise<number> {
  let page = await client.readState(PRESENCE);
  const { lastSequence } = page;
  onlineUsers.clear();
  for (;;) {
    page.entries.forEach(applyPresence);
    if (page.nextAfter === null) return lastSequence;
    page = await client.readState(PRESENCE, { after: page.nextAfter });
  }
}

function applyPresence({ key = "", payload }: MessageInfo): void {
  if (payload.length === 0) onlineUsers.delete(key);
  else onlineUsers.set(key, new TextDecoder().decode(payload));
}

async function handleRequest(request: IncomingMessage, response: ServerResponse): Promise<void> {
  const { pathname, searchParams } = new URL(request.url ?? "", "http://gateway");
  const user = searchParams.get("user") || "anonymous";
  if (request.method === "POST" && pathname === "/messages") {
    response.end(String(await client.send(ROOM, `${user}: ${searchParams.get("text")}`)));
  } else if (pathname === "/events") {
    await streamEvents(user, Number(request.headers["last-event-id"] ?? 0), response);
  } else {
    response.setHeader("content-type", "text/html; charset=utf-8").end(PAGE);
  }
}

async function streamEvents(user: string, cursor: number, response: ServerResponse): Promise<void> {
  const browser = { response, cursor, isCatchingUp: false };
  const key = `${client.peerId}/${crypto.randomUUID()}`;
  response.writeHead(200, { "content-type": "text/event-stream" }).on("close", () => {
    browsers.delete(browser);
    client.send(PRESENCE, "", { key }).catch(console.error);
  });
  browsers.add(browser);
  await Promise.all([client.send(PRESENCE, user, { key }), catchUp(browser)]);
}

/** Writes the history until the subscription's next message is the browser's next one. */
async function catchUp(browser: Browser): Promise<void> {
  if (browser.isCatchingUp) return;
  browser.isCatchingUp = true;
  while (browser.isCatchingUp) {
    if (browser.response.writableNeedDrain) await once(browser.response, "drain");
    const page = await client.readMessages(ROOM, { after: browser.cursor });
    browser.cursor = Math.max(browser.cursor, page.firstAvailableSequence - 1);
    for (const message of page.messages) writeMessage(browser, message);
    browser.isCatchingUp = page.nextAfter !== null || browser.cursor < lastRoomSequence;
  }
}

function writeMessage(browser: Browser, { sequence, payload }: MessageInfo): void {
  browser.cursor = sequence;
  writeEvent(browser, `id: ${sequence}`, new TextDecoder().decode(payload));
}

function writePresence(browser: Browser): void {
  writeEvent(browser, "event: presence", [...new Set(onlineUsers.values())].sort());
}

function writeEvent({ response }: Browser, header: string, data: unknown): void {
  response.write(`${header}\ndata: ${JSON.stringify(data)}\n\n`);
  if (response.writableLength > MAX_BUFFERED_BYTES) response.destroy();
}

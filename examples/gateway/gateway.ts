/**
 * Serves a chat room with scroll-back and a presence list to browsers. A gateway stores nothing: a browser's position is
 * the room's sequence, so it can continue through any gateway. It does not authenticate its users.
 */

import { once } from "node:events";
import { readFileSync } from "node:fs";
import { createServer, type IncomingMessage, type ServerResponse } from "node:http";
import type { AddressInfo } from "node:net";
import { setTimeout as sleep } from "node:timers/promises";
import { Client, type CreateOptions, type MessageInfo, OperationError, RefusedError } from "listcast";

const ROOM = "room";
const PRESENCE = "room-presence";
const HISTORY_MS = 24 * 3600 * 1000;
const RETRY_DELAY_MS = 500;
/** A browser with more unsent bytes is disconnected, and then catches up from the history. */
const MAX_BUFFERED_BYTES = 4 << 20;
const PAGE = readFileSync(new URL("../index.html", import.meta.url));

interface Browser {
  readonly response: ServerResponse;
  readonly user: string;
  readonly key: string;
  /** The sends of `key` that were not refused. */
  presenceSendCount: number;
  /** The last sequence that was written to it, as a message or in a gap. */
  cursor: number;
  /** A new browser starts at the oldest stored message, without a gap. */
  isNew: boolean;
  isCatchingUp: boolean;
}

const [dataDirectory, port] = process.argv.slice(2);
if (!dataDirectory || !port) {
  console.error("usage: gateway.js DATA_DIRECTORY PORT");
  process.exit(2);
}

const client = await Client.connect({ dataDirectory, acksMembershipEvents: false });
const browsers = new Set<Browser>();
/** The user of each connection to any gateway, by `PEER_ID/CONNECTION_ID`. */
const onlineUsers = new Map<string, string>();
/** The last change that `onlineUsers` was read with. */
let presenceSequence = 0;
let lastRoomSequence = 0;
/** Counts the events that may hide messages of the room from the subscription. */
let roomGapCount = 0;
let isReady = false;

// The port is bound first, so that a failed start does not end the gateway that has it.
const server = createServer((request, response) => {
  if (isReady) handleRequest(request, response).catch(() => response.destroy());
  else response.destroy();
});
await once(server.listen(Number(port), "127.0.0.1"), "listening");

await joinGroup(ROOM, { historyMs: HISTORY_MS });
// A room that existed may have no history, without which an ack drops messages that a browser has yet to get.
if ((await client.describeGroup(ROOM)).historyMs === 0) {
  await client.updateGroup(ROOM, { historyMs: HISTORY_MS }).catch((cause) => {
    throw new Error(`group "${ROOM}" has no history; run "listcast group update ${ROOM} --history 24h" as its admin`, {
      cause,
    });
  });
}
await joinGroup(PRESENCE, { compact: true });
const subscription = await client.subscribe({ takeover: true });
await loadPresence();
// The connections of this gateway's previous process have ended with it.
await reconcilePresence();
isReady = true;
console.log(`http://127.0.0.1:${(server.address() as AddressInfo).port}`);

for await (const event of subscription) {
  if (event.type === "transient") continue;
  if (event.type === "message" && event.group === ROOM) {
    lastRoomSequence = event.sequence;
    for (const browser of browsers) {
      if (event.sequence === browser.cursor + 1 && !browser.isCatchingUp) writeMessage(browser, event);
      else if (event.sequence > browser.cursor) startCatchUp(browser);
    }
  } else if (event.type === "message" && event.group === PRESENCE) {
    if (event.sequence > presenceSequence) applyPresence(event);
    browsers.forEach(writePresence);
  } else if (event.group === PRESENCE || event.type === "long_absence") {
    // A gap, and the time between two memberships, hide changes.
    try {
      await retryOperation(loadPresence, isTransient);
      reconcilePresence().catch(console.error);
    } catch (error) {
      console.error(error);
    }
    browsers.forEach(writePresence);
  }
  if (event.type === "long_absence" || (event.group === ROOM && ["gap", "joined"].includes(event.type))) {
    roomGapCount++;
    browsers.forEach(startCatchUp);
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

function isTransient(error: OperationError): boolean {
  return error.outcome === "unknown" || ["unavailable", "overloaded"].includes(error.code);
}

/** Repeats an idempotent operation for as long as `shouldRetry` accepts its error. */
async function retryOperation<T>(
  startOperation: () => Promise<T>,
  shouldRetry: (error: OperationError) => boolean,
): Promise<T> {
  for (;;) {
    try {
      return await startOperation();
    } catch (error) {
      if (!(error instanceof OperationError && shouldRetry(error)) || client.connectionState === "failed") throw error;
    }
    await sleep(RETRY_DELAY_MS);
  }
}

/** Saves the key of `browser`, or disconnects it, so that it connects again. */
async function addPresence(browser: Browser): Promise<void> {
  browser.presenceSendCount++;
  try {
    await client.send(PRESENCE, browser.user, { key: browser.key });
  } catch (error) {
    if (error instanceof RefusedError) browser.presenceSendCount--;
    browser.response.destroy();
  }
}

/** Retries refusals too, because `key` outlasts a full disk or the end of a membership. */
function removePresence(key: string): Promise<number> {
  return retryOperation(
    () => client.send(PRESENCE, "", { key }),
    (error) => error.code !== "group_not_found",
  );
}

/** Makes this gateway's keys in `onlineUsers` match its open connections. */
async function reconcilePresence(): Promise<void> {
  const openKeys = new Set([...browsers].map(({ key }) => key));
  const staleKeys = [...onlineUsers.keys()].filter((key) => key.startsWith(client.peerId) && !openKeys.has(key));
  const unlistedBrowsers = [...browsers].filter(({ key }) => !onlineUsers.has(key));
  await Promise.all([...staleKeys.map(removePresence), ...unlistedBrowsers.map(addPresence)]);
}

async function loadPresence(): Promise<void> {
  let page = await client.readState(PRESENCE);
  const { lastSequence } = page;
  const entries = [...page.entries];
  while (page.nextAfter !== null) {
    page = await client.readState(PRESENCE, { after: page.nextAfter });
    entries.push(...page.entries);
  }
  presenceSequence = lastSequence;
  onlineUsers.clear();
  entries.forEach(applyPresence);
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
    await streamEvents(user, String(request.headers["last-event-id"] ?? ""), response);
  } else {
    response.setHeader("content-type", "text/html; charset=utf-8").end(PAGE);
  }
}

async function streamEvents(user: string, lastEventId: string, response: ServerResponse): Promise<void> {
  const key = `${client.peerId}/${crypto.randomUUID()}`;
  const [cursor, isNew] = [Number(lastEventId), lastEventId === ""];
  const browser = { response, user, key, presenceSendCount: 0, cursor, isNew, isCatchingUp: false };
  response.writeHead(200, { "content-type": "text/event-stream" }).on("close", () => {
    browsers.delete(browser);
    if (browser.presenceSendCount > 0) removePresence(key).catch(console.error);
  });
  browsers.add(browser);
  await Promise.all([addPresence(browser), catchUp(browser)]);
}

function startCatchUp(browser: Browser): void {
  catchUp(browser).catch(() => browser.response.destroy());
}

/** Writes the history until the subscription's next message is the browser's next one. */
async function catchUp(browser: Browser): Promise<void> {
  if (browser.isCatchingUp) return;
  browser.isCatchingUp = true;
  while (browser.isCatchingUp) {
    if (browser.response.writableNeedDrain) await once(browser.response, "drain");
    const [previousGapCount, previousSequence] = [roomGapCount, lastRoomSequence];
    const page = await client.readMessages(ROOM, { after: browser.cursor });
    skipSequences(browser, page.firstAvailableSequence);
    if (browser.isNew) browser.response.write(`id: ${browser.cursor}\n\n`);
    browser.isNew = false;
    for (const message of page.messages) writeMessage(browser, message);
    // The page has each earlier message of the subscription, unless a restore has undone it.
    const hasNewMessage = lastRoomSequence !== previousSequence && browser.cursor < lastRoomSequence;
    browser.isCatchingUp = page.nextAfter !== null || hasNewMessage || previousGapCount < roomGapCount;
  }
}

/** Moves `browser` to just before `nextSequence`. Only a page can tell a missing message from an unused sequence. */
function skipSequences(browser: Browser, nextSequence: number): void {
  const missedCount = nextSequence - 1 - browser.cursor;
  if (missedCount <= 0) return;
  browser.cursor += missedCount;
  if (!browser.isNew) writeEvent(browser, `id: ${browser.cursor}\nevent: gap`, missedCount);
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

/** Tests against a scripted node, for what a real one does rarely or never. The others are in sdk/conformance. */

import assert from "node:assert/strict";
import { createHmac } from "node:crypto";
import { on, once } from "node:events";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { Client, type ClientOptions } from "listcast";
import { type WebSocket, WebSocketServer } from "ws";

class ScriptedNode {
  peerId = "a".repeat(32);
  readonly server = new WebSocketServer({
    host: "127.0.0.1",
    port: 0,
    verifyClient: ({ req }, finish) =>
      finish("authorization" in req.headers, 401, "", { "listcast-challenge": "challenge" }),
  });
  #commands: AsyncIterator<[string]> = on(this.server, "command") as AsyncIterator<[string]>;
  socket!: WebSocket;

  constructor() {
    this.server.on("headers", (headers, request) => {
      const transcript = request.headers.authorization?.split(" ").slice(1, -1).join(" ");
      const proof = createHmac("sha256", "token").update(`node ${transcript}`).digest("hex");
      headers.push(`listcast-peer-id: ${this.peerId}`, `listcast-proof: ${proof}`);
    });
    this.server.on("connection", (socket) => {
      this.socket = socket;
      socket.on("message", (data) => this.server.emit("command", data.toString()));
    });
  }

  async readCommand(expectedOp: string) {
    const command = JSON.parse((await this.#commands.next()).value[0]);
    assert.equal(command.op, expectedOp);
    return command;
  }

  writeFrame(frame: object): void {
    this.socket.send(JSON.stringify(frame));
  }

  async acceptCommand(expectedOp: string, fields: object = {}) {
    const command = await this.readCommand(expectedOp);
    this.writeFrame({ type: "result", id: command.id, ...fields });
    return command;
  }

  async refuseCommand(expectedOp: string, code: string) {
    const command = await this.readCommand(expectedOp);
    this.writeFrame({ type: "error", id: command.id, code, outcome: "refused", message: `scripted ${code}` });
    return command;
  }
}

async function connectClient(context: TestContext, limits: Partial<ClientOptions> = {}) {
  const node = new ScriptedNode();
  await once(node.server, "listening");
  const address = `127.0.0.1:${(node.server.address() as AddressInfo).port}`;
  const client = await Client.connect({ address, token: "token\r\n", ...limits });
  context.after(async () => {
    await client.close();
    node.server.close();
  });
  return { node, client };
}

test("calls wait for admission", async (context) => {
  const { node, client } = await connectClient(context);
  const sequence = client.send("room", new Uint8Array([0, 1, 2, 3]).subarray(1, 3));
  await node.refuseCommand("hello", "unavailable");
  await node.acceptCommand("hello", { session: "1-1" });
  assert.equal((await node.acceptCommand("send", { sequence: 7 })).payload, "AQI=");
  assert.equal(await sequence, 7);
});

test("an overloaded retry is unknown", async (context) => {
  const { node, client } = await connectClient(context);
  const rejection = assert.rejects(client.send("room", ""), { name: "UnknownOutcomeError", code: "overloaded" });
  await node.acceptCommand("hello", { session: "1-1" });
  const firstAttempt = await node.readCommand("send");
  node.socket.terminate();
  await node.acceptCommand("hello", { session: "2-1" });
  const retry = await node.refuseCommand("send", "overloaded");
  assert.deepEqual(retry.session, { ...firstAttempt.session, retry: true });
  await rejection;
});

test("another peer at the same address receives no call", async (context) => {
  const { node, client } = await connectClient(context);
  await node.readCommand("hello");
  node.peerId = "b".repeat(32);
  node.socket.terminate();
  await once(node.server, "connection");
  await once(node.socket, "close");
  await assert.rejects(client.send("room", "", { timeoutMs: 50 }), {
    outcome: "refused",
    message: /belongs to peer b/,
  });
});

test("unknown frames are ignored, and a malformed one causes a reconnect", async (context) => {
  const { node, client } = await connectClient(context);
  const subscribing = client.subscribe({ cursors: new Map([["__proto__", 4]]), takeover: true });
  await node.acceptCommand("hello", { session: "1-1" });
  await node.acceptCommand("subscribe");
  const subscription = await subscribing;
  await assert.rejects(subscription.receive({ signal: AbortSignal.timeout(1) }), { name: "TimeoutError" });
  node.writeFrame({ type: "future" });
  node.writeFrame({ type: "message", group: "room", sequence: 9, sender: "a", payload: "aGk=", future: 1 });
  const expectedEvent = { type: "message", group: "room", sequence: 9, sender: "a", payload: Buffer.from("hi") };
  assert.deepEqual(await subscription.receive(), expectedEvent);

  node.socket.send("{");
  await node.acceptCommand("hello", { session: "1-2" });
  const command = await node.refuseCommand("subscribe", "subscriber_exists");
  assert.deepEqual(command.cursors, JSON.parse('{"__proto__": 4, "room": 9}'));
  assert.equal(command.takeover, false);
  await assert.rejects(subscription.next(), { code: "taken_over" });
});

test("close ends the iteration and writes the last ack", async (context) => {
  const { node, client } = await connectClient(context, { ackDelayMs: 60_000 });
  const subscribing = client.subscribe();
  await node.acceptCommand("hello", { session: "1-1" });
  await node.acceptCommand("subscribe");
  const nextEvent = (await subscribing).next();
  for (const sequence of [1, 3, 2]) client.ack("room", sequence);
  const closing = client.close();
  assert.equal((await nextEvent).done, true);
  assert.equal((await node.acceptCommand("ack")).sequence, 3);
  await closing;
  assert.throws(() => client.ack("room", 4), { code: "unavailable" });
});

test("a payload shares its memory with no other message", async (context) => {
  const { node, client } = await connectClient(context);
  const subscribing = client.subscribe();
  await node.acceptCommand("hello", { session: "1-1" });
  await node.acceptCommand("subscribe");
  for (const group of ["private", "public"]) {
    node.writeFrame({ type: "message", group, sequence: 1, sender: "a", payload: btoa(group) });
    const event = await (await subscribing).receive();
    assert(event.type === "message");
    assert.equal(Buffer.from(event.payload.slice().buffer).toString(), group);
  }
  node.writeFrame({ type: "long_absence" });
  assert.deepEqual(await (await subscribing).receive(), { type: "long_absence" });
  assert.deepEqual(await node.readCommand("ack"), { op: "ack", group: "long_absence", sequence: 0, event_id: 0 });
  await Promise.all([client.close(), node.acceptCommand("flush_acks")]);
});

test("wrong types and unknown options are refused at the call", async (context) => {
  const { client } = await connectClient(context);
  for (const call of [
    () => client.send("room", [1, 2] as never),
    () => client.send(5 as never, ""),
    () => client.send("room", "", { idempotency_key: "key" } as never),
    () => client.createGroup("room", { isOpen: true } as never),
    () => client.createGroup("room", [client.peerId] as never),
    () => client.join("room", client.peerId as never),
    () => client.ack(undefined as never, 1),
    () => client.ackMessage("room" as never),
  ]) {
    assert.throws(call, TypeError, String(call));
  }
});

test("each change of the connection's state is reported", async (context) => {
  const states: string[] = [];
  const { node, client } = await connectClient(context, { onStateChange: (state) => states.push(state) });
  await node.acceptCommand("hello", { session: "1-1" });
  node.socket.close();
  await node.readCommand("hello");
  await client.close();
  assert.deepEqual(states, ["connected", "connecting", "closed"]);
});

test("connect refuses unknown options and wrong types", async () => {
  const dataDirectory = "absent";
  for (const options of [
    { dataDirectory, timeout: 60_000 },
    { dataDirectory, clusterId: "1" },
    { dataDirectory, timeoutMs: "60000" },
    { dataDirectory, ackDelayMs: Number.NaN },
    { dataDirectory, address: "127.0.0.1:1", token: "token" },
    { address: "127.0.0.1:1" },
  ]) {
    await assert.rejects(Client.connect({ connectTimeoutMs: 0, ...options } as never), TypeError);
  }
});

test("an ack after a long handler is written before the next event is returned", async (context) => {
  const { node, client } = await connectClient(context, { ackDelayMs: 60_000 });
  const subscribing = client.subscribe();
  await node.acceptCommand("hello", { session: "1-1" });
  await node.acceptCommand("subscribe");
  const subscription = await subscribing;
  for (const sequence of [1, 2]) node.writeFrame({ type: "message", group: "a", sequence, sender: "a", payload: "" });
  const message = await subscription.receive();
  const handlerEndTime = performance.now() + 61_000;
  context.mock.method(performance, "now", () => handlerEndTime);
  const send = context.mock.method(Object.getPrototypeOf(node.socket) as WebSocket, "send");
  client.ackMessage(message);
  await subscription.next();
  const writtenOps = send.mock.calls.map((call) => JSON.parse(String(call.arguments[0])).op);
  subscription.close();
  await node.readCommand("ack");
  await node.acceptCommand("flush_acks");
  assert.deepEqual(writtenOps, ["ack"]);
});

test("each close reports unsaved acks", async (context) => {
  const { client } = await connectClient(context, { timeoutMs: 10 });
  client.ack("room", 1);
  for (let index = 0; index < 2; index++) await assert.rejects(client.close(), /may not be saved/);
  // The clean-up of `connectClient` closes it again.
  client.close = async () => {};
});

test("the client reconnects between long handlers", async (context) => {
  const { node, client } = await connectClient(context);
  const subscribing = client.subscribe();
  await node.acceptCommand("hello", { session: "1-1" });
  await node.acceptCommand("subscribe");
  const subscription = await subscribing;
  const message = { type: "message", group: "room", sender: "a", payload: "" };
  for (const sequence of [1, 2, 3, 4]) node.writeFrame({ ...message, sequence });
  let event = await subscription.receive();
  const acceptReconnect = async () => {
    await node.acceptCommand("hello", { session: "2-1" });
    await node.acceptCommand("subscribe");
    node.writeFrame({ ...message, group: "reconnected", sequence: 1 });
  };
  const accepting = acceptReconnect();
  node.socket.terminate();
  let now = performance.now();
  context.mock.method(performance, "now", () => now);
  for (let index = 0; index < 3 && event.group === "room"; index++) {
    // The handler has blocked the event loop for this time.
    now += 2000;
    event = await subscription.receive();
  }
  assert.equal(event.group, "reconnected");
  await accepting;
});

test("a buffered event takes one iteration of a busy event loop", async (context) => {
  const { node, client } = await connectClient(context);
  const subscribing = client.subscribe();
  await node.acceptCommand("hello", { session: "1-1" });
  await node.acceptCommand("subscribe");
  const subscription = await subscribing;
  const message = { type: "message", group: "room", sender: "a", payload: "" };
  for (const sequence of [1, 2]) node.writeFrame({ ...message, sequence });
  await subscription.receive();
  let iterationCount = 0;
  const countIteration = () => {
    iterationCount++;
    immediate = setImmediate(countIteration);
  };
  let immediate = setImmediate(countIteration);
  const startTime = performance.now();
  // Each iteration takes 30 ms, and the handler awaits one.
  context.mock.method(performance, "now", () => startTime + 30 * iterationCount);
  await new Promise((resolve) => setImmediate(resolve));
  await subscription.receive();
  clearImmediate(immediate);
  assert.equal(iterationCount, 2);
});

/** Tests against a scripted node, for what a real one does rarely or never. The others are in sdk/conformance. */

import assert from "node:assert/strict";
import { on, once } from "node:events";
import type { AddressInfo } from "node:net";
import { type TestContext, test } from "node:test";
import { Client, type Limits } from "listcast";
import { type WebSocket, WebSocketServer } from "ws";

class ScriptedNode {
  peerId = "a".repeat(32);
  readonly server = new WebSocketServer({ host: "127.0.0.1", port: 0 });
  #commands: AsyncIterator<[string]> = on(this.server, "command") as AsyncIterator<[string]>;
  socket!: WebSocket;

  constructor() {
    this.server.on("headers", (headers) => headers.push(`listcast-peer-id: ${this.peerId}`));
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

async function connectClient(context: TestContext, limits: Partial<Limits> = {}) {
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
  await node.refuseCommand("session", "unavailable");
  await node.acceptCommand("session", { session: "1-1" });
  assert.equal((await node.acceptCommand("send", { sequence: 7 })).payload, "AQI=");
  assert.equal(await sequence, 7);
});

test("an overloaded retry is unknown", async (context) => {
  const { node, client } = await connectClient(context);
  const rejection = assert.rejects(client.send("room", ""), { name: "UnknownOutcomeError", code: "overloaded" });
  await node.acceptCommand("session", { session: "1-1" });
  const firstAttempt = await node.readCommand("send");
  node.socket.terminate();
  await node.acceptCommand("session", { session: "2-1" });
  const retry = await node.refuseCommand("send", "overloaded");
  assert.deepEqual(retry.session, { ...firstAttempt.session, retry: true });
  await rejection;
});

test("another peer at the same address receives no call", async (context) => {
  const { node, client } = await connectClient(context);
  await node.readCommand("session");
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
  await node.acceptCommand("session", { session: "1-1" });
  await node.acceptCommand("subscribe");
  const subscription = await subscribing;
  await assert.rejects(subscription.receive({ signal: AbortSignal.timeout(1) }), { name: "TimeoutError" });
  node.writeFrame({ type: "future" });
  node.writeFrame({ type: "message", group: "room", sequence: 9, sender: "a", payload: "aGk=", future: 1 });
  const expectedEvent = { type: "message", group: "room", sequence: 9, sender: "a", payload: Buffer.from("hi") };
  assert.deepEqual(await subscription.receive(), expectedEvent);

  node.socket.send("{");
  await node.acceptCommand("session", { session: "1-2" });
  const command = await node.refuseCommand("subscribe", "subscriber_exists");
  assert.deepEqual(command.cursors, JSON.parse('{"__proto__": 4, "room": 9}'));
  assert.equal(command.takeover, false);
  await assert.rejects(subscription.next(), { code: "taken_over" });
});

test("close ends the iteration and writes the last ack", async (context) => {
  const { node, client } = await connectClient(context, { ackDelayMs: 60_000 });
  const subscribing = client.subscribe();
  await node.acceptCommand("session", { session: "1-1" });
  await node.acceptCommand("subscribe");
  const nextEvent = (await subscribing).next();
  for (const sequence of [1, 3, 2]) client.ack("room", sequence);
  await client.close();
  assert.equal((await nextEvent).done, true);
  assert.equal((await node.readCommand("ack")).sequence, 3);
});

/** Times the client. The arguments and the phases are described in sdk/benchmark.py. */

import assert from "node:assert";
import { Client } from "listcast";

const [dataDirectory = "", group = "", ...numbers] = process.argv.slice(2);
const [payloadBytes = 0, roundTripCount = 0, batchCount = 0, batchSize = 0] = numbers.map(Number);
const payload = Buffer.alloc(payloadBytes, "x");
const client = await Client.connect({ dataDirectory });
await client.createGroup(group, { members: [client.peerId] });

async function sendBatches(count: number): Promise<void> {
  for (let index = 0; index < count; index++) {
    await Promise.all(Array.from({ length: batchSize }, () => client.send(group, payload)));
  }
}

async function receiveMessage(expectedSequence: number): Promise<void> {
  let event = await subscription.receive();
  while (event.type !== "message") event = await subscription.receive();
  assert(event.sequence === expectedSequence && payload.equals(event.payload), "wrong message");
  client.ack(event.group, event.sequence);
}

const getSeconds = () => performance.now() / 1000;

let start = getSeconds();
await Promise.all([sendBatches(batchCount / 2), sendBatches(batchCount / 2)]);
const sendSeconds = getSeconds() - start;

start = getSeconds();
const subscription = await client.subscribe();
for (let sequence = 1; sequence <= batchCount * batchSize; sequence++) await receiveMessage(sequence);
const deliverySeconds = getSeconds() - start;

const roundTripSeconds = [];
for (let index = 0; index < roundTripCount; index++) {
  start = getSeconds();
  await receiveMessage(await client.send(group, payload));
  roundTripSeconds.push(getSeconds() - start);
}
await client.close();
console.log(
  JSON.stringify({
    send_seconds: sendSeconds,
    delivery_seconds: deliverySeconds,
    round_trip_seconds: roundTripSeconds,
  }),
);

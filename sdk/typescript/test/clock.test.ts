import assert from "node:assert/strict";
import { test } from "node:test";
import { NodeClock } from "../src/clock.js";
import type { Connection } from "../src/connection.js";

test("a change waits for a sample that was requested after a suspend", (context) => {
  let wallTimeMs = 0;
  context.mock.method(Date, "now", () => wallTimeMs);
  const writeFrame = context.mock.fn();
  const [clock, connection] = [new NodeClock(), { writeFrame } as unknown as Connection];
  clock.requestSample(0, connection);
  clock.handleAnswer(0, 100_000_000);
  wallTimeMs = 200_000;
  assert.equal(clock.prepareDeadline(0, 100_000, connection), false);
  // A second suspend delays the answer.
  wallTimeMs = 400_000;
  clock.handleAnswer(0, 300_000_000);
  assert.equal(clock.prepareDeadline(0, 100_000, connection), false);
  clock.handleAnswer(0, 500_000_000);
  assert.equal(clock.prepareDeadline(0, 100_000, connection), true);
  assert.equal(clock.encodeDeadline(0, 100_000), ',"deadline_us":580000000');
  assert.equal(writeFrame.mock.callCount(), 3);
});

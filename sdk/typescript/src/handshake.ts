/** Opens connections. The token is never sent: the client and the node each prove that they have it. */

import { createHmac, randomUUID } from "node:crypto";
import type { IncomingMessage } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { Connection } from "./connection.js";
import { RefusedError } from "./errors.js";
import { type Limits, loadCredentials, type Target } from "./options.js";

const MAX_FRAME_BYTES = 64 << 20;
const MIN_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 250;
const MIN_HANDSHAKE_TIMEOUT_MS = 1000;

/** Retries for `connectTimeoutMs`, unless the address or the token is wrong. */
export async function openFirstConnection(target: Target, { connectTimeoutMs }: Limits): Promise<Connection> {
  const deadline = performance.now() + connectTimeoutMs;
  for (let attemptIndex = 0; ; attemptIndex++) {
    try {
      return await openConnection(target, connectTimeoutMs);
    } catch (error) {
      const isTransient = error instanceof RefusedError && error.code === "unavailable";
      if (!isTransient || performance.now() >= deadline) throw error;
    }
    await sleep(computeBackoffMs(attemptIndex));
  }
}

/** Retries until a node accepts the token. It fails if `signal` aborts, or if the token is rejected permanently. */
export async function openNextConnection(
  target: Target,
  { connectTimeoutMs }: Limits,
  signal: AbortSignal,
  reportFailure: (cause: string) => void,
): Promise<Connection> {
  let tokenDeadline: number | undefined;
  for (let attemptIndex = 0; ; attemptIndex++) {
    await sleep(computeBackoffMs(attemptIndex), undefined, { signal });
    try {
      return await openConnection(target, connectTimeoutMs, signal);
    } catch (error) {
      if (!(error instanceof RefusedError) || signal.aborted) throw error;
      if (error.code !== "unavailable") {
        // A node reads a replaced token file only when it restarts.
        tokenDeadline ??= performance.now() + connectTimeoutMs;
        if (!("dataDirectory" in target) || performance.now() >= tokenDeadline) throw error;
      }
      reportFailure(error.message);
    }
  }
}

/** Makes one connection attempt. It fails with a {@link RefusedError}. */
async function openConnection(target: Target, timeoutMs: number, signal?: AbortSignal): Promise<Connection> {
  let credentials = await loadCredentials(target);
  let { connection, response } = await requestUpgrade(credentials.address, {}, timeoutMs, signal);
  const challenge = response.headers["listcast-challenge"];
  if (connection === undefined && challenge !== undefined) {
    // The node may have moved, and a process at its old address may have relayed the challenge.
    credentials = await loadCredentials(target);
    const { address, token } = credentials;
    const transcript = `${challenge} ${randomUUID()}`;
    const sign = (signer: string) => createHmac("sha256", token).update(`${signer} ${transcript}`).digest("hex");
    const headers = { authorization: `Listcast ${transcript} ${sign("client")}` };
    ({ connection, response } = await requestUpgrade(address, headers, timeoutMs, signal));
    if (response.statusCode === 401) {
      const message = `the node at ${address} rejected the token; expected that of api.token in its data directory`;
      throw new RefusedError("unauthorized", message);
    }
    if (connection !== undefined && response.headers["listcast-proof"] === sign("node")) return connection;
  }
  const message = `the server at ${credentials.address} did not prove that it has the token`;
  connection?.abort(message);
  throw new RefusedError("unavailable", `${message} (HTTP status ${response.statusCode})`);
}

/** Returns the response to one handshake, and the connection if the server has accepted it. */
async function requestUpgrade(
  address: string,
  headers: Record<string, string>,
  timeoutMs: number,
  signal?: AbortSignal,
): Promise<{ connection?: Connection; response: IncomingMessage }> {
  signal?.throwIfAborted();
  const webSocket = new WebSocket(`ws://${address}/v1/stream`, {
    headers,
    handshakeTimeout: Math.max(timeoutMs, MIN_HANDSHAKE_TIMEOUT_MS),
    maxPayload: MAX_FRAME_BYTES,
    perMessageDeflate: false,
  });
  const abortHandshake = () => webSocket.terminate();
  signal?.addEventListener("abort", abortHandshake);
  try {
    return await new Promise((resolve, reject) => {
      webSocket.on("error", ({ message }) => {
        reject(new RefusedError("unavailable", `cannot connect to the node API at ${address}: ${message}`));
      });
      webSocket.once("unexpected-response", (_request, response) => {
        resolve({ response });
        webSocket.terminate();
      });
      webSocket.once("upgrade", (response) => {
        webSocket.once("open", () => resolve({ connection: new Connection(webSocket, response), response }));
      });
    });
  } finally {
    signal?.removeEventListener("abort", abortHandshake);
  }
}

function computeBackoffMs(attemptIndex: number): number {
  return Math.min(MAX_BACKOFF_MS, MIN_BACKOFF_MS * 2 ** attemptIndex) * (0.5 + Math.random() / 2);
}

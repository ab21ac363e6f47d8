/** Opens connections. The token is never sent: the client and the node each prove that they have it. */

import { createHash, createHmac, randomUUID } from "node:crypto";
import type { IncomingMessage } from "node:http";
import { setTimeout as sleep } from "node:timers/promises";
import WebSocket from "ws";
import { Connection } from "./connection.js";
import { RefusedError } from "./errors.js";
import { type Credentials, type Limits, loadCredentials, type Target } from "./options.js";

const MAX_FRAME_BYTES = 64 << 20;
const MIN_BACKOFF_MS = 10;
const MAX_BACKOFF_MS = 250;
const MIN_HANDSHAKE_TIMEOUT_MS = 1000;
const CLUSTER_TOKEN_PREFIX = "lct_";
/** Matches the codes of the errors with which Node.js rejects a certificate. */
const CERTIFICATE_ERROR_PATTERN = /CERT|UNABLE_TO_VERIFY/;

class UntrustedCertificateError extends RefusedError {}

/** Retries for `connectTimeoutMs`, unless the address, the certificate or the token is wrong. */
export async function openFirstConnection(target: Target, { connectTimeoutMs }: Limits): Promise<Connection> {
  const deadline = performance.now() + connectTimeoutMs;
  for (let attemptIndex = 0; ; attemptIndex++) {
    try {
      return await openConnection(target, connectTimeoutMs);
    } catch (error) {
      const isTransient = error instanceof RefusedError && error.code === "unavailable";
      if (!isTransient || error instanceof UntrustedCertificateError || performance.now() >= deadline) throw error;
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
      if (error.code === "unauthorized") {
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
  let { connection, response } = await requestUpgrade(credentials, {}, timeoutMs, signal);
  const challenge = response.headers["listcast-challenge"];
  if (connection === undefined && challenge !== undefined) {
    // The node may have moved, and a process at its old address may have relayed the challenge.
    credentials = await loadCredentials(target);
    const { address, token } = credentials;
    const transcript = `${challenge} ${randomUUID()}`;
    const { signature, expectedProof } = answerChallenge(token, transcript);
    const headers = { authorization: `Listcast ${transcript} ${signature}` };
    ({ connection, response } = await requestUpgrade(credentials, headers, timeoutMs, signal));
    if (response.statusCode === 401) {
      const message =
        `the node at ${address} rejected the token; expected that of api.token in its data directory, ` +
        "or one from `token create` that is neither expired nor revoked";
      throw new RefusedError("unauthorized", message);
    }
    if (connection !== undefined && response.headers["listcast-proof"] === expectedProof) return connection;
  }
  const message = `the server at ${credentials.address} did not prove that it has the token`;
  connection?.abort(message);
  throw new RefusedError("unavailable", `${message} (HTTP status ${response.statusCode})`);
}

/** Returns the client's signature, and the proof that the node must return. */
function answerChallenge(token: string, transcript: string): { signature: string; expectedProof: string } {
  const isClusterToken = token.startsWith(CLUSTER_TOKEN_PREFIX);
  // A node has only a hash of a cluster token's hash. The client reveals the inner hash, encrypted with the outer one.
  const clientKey = createHash("sha256").update(token).digest();
  const key = isClusterToken ? createHash("sha256").update(clientKey).digest() : token;
  const sign = (signer: string) => createHmac("sha256", key).update(`${signer} ${transcript}`).digest();
  const mac = sign("client");
  const maskedKey = Buffer.from(mac.map((byte, index) => byte ^ clientKey.readUInt8(index)));
  const signature = isClusterToken ? `${token.split("_")[1]}.${maskedKey.toString("hex")}` : mac.toString("hex");
  return { signature, expectedProof: sign("node").toString("hex") };
}

/** Returns the response to one handshake, and the connection if the server has accepted it. */
async function requestUpgrade(
  { address, trustedCertificates }: Credentials,
  headers: Record<string, string>,
  timeoutMs: number,
  signal?: AbortSignal,
): Promise<{ connection?: Connection; response: IncomingMessage }> {
  signal?.throwIfAborted();
  const webSocket = new WebSocket(`${address}/v1/stream`, {
    // A trusted certificate need not be a root.
    ...{ ca: trustedCertificates, allowPartialTrustChain: true },
    headers,
    handshakeTimeout: Math.max(timeoutMs, MIN_HANDSHAKE_TIMEOUT_MS),
    maxPayload: MAX_FRAME_BYTES,
    perMessageDeflate: false,
  });
  const abortHandshake = () => webSocket.terminate();
  signal?.addEventListener("abort", abortHandshake);
  try {
    return await new Promise((resolve, reject) => {
      webSocket.on("error", ({ message, code }: NodeJS.ErrnoException) => {
        const ErrorClass = CERTIFICATE_ERROR_PATTERN.test(code ?? "") ? UntrustedCertificateError : RefusedError;
        reject(new ErrorClass("unavailable", `cannot connect to the node API at ${address}: ${message}`));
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

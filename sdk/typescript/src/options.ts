import { readFile } from "node:fs/promises";
import { join } from "node:path";
import { convertOptions } from "./arguments.js";
import { describeError, RefusedError } from "./errors.js";
import type { ConnectionState } from "./types.js";

/**
 * The node to connect to. `address` is `HOST:PORT` or an `http://` or `ws://` URL. With `dataDirectory`, each
 * connection attempt reads the address and the token from it, so the client follows a node that restarts on another port.
 */
export type Target = { address: string; token: string } | { dataDirectory: string };

/** The timeouts and limits of a client. */
export interface Limits {
  /** The timeout of an operation that sets none. Default: 10,000. */
  timeoutMs: number;
  /** The time for which `Client.connect` retries. Default: 10,000. */
  connectTimeoutMs: number;
  /** The longest time for which an ack waits to share a write. Default: 500. */
  ackDelayMs: number;
  /** The number of unresolved operations beyond which a call is refused as `overloaded`. Default: 262,144. */
  maxPendingOperations: number;
  /** The encoded size of unresolved operations beyond which a call is refused as `overloaded`. Default: 256 MiB. */
  maxPendingBytes: number;
  /** The size of the events that the node may send ahead of the application. Default: 256 KiB. */
  subscriptionWindowBytes: number;
  /** Whether reading a membership event acknowledges it. Otherwise it needs `ackMessage`. Default: true. */
  acksMembershipEvents: boolean;
}

export type ClientOptions = Target &
  Partial<Limits> & {
    /** Receives each new `Client.connectionState`, and the cause of `connecting` and `failed`. */
    onStateChange?: (state: ConnectionState, cause: string | undefined) => void;
  };

const OPTION_TYPES = {
  address: "a string",
  token: "a string",
  dataDirectory: "a string",
  connectTimeoutMs: "a non-negative number",
  ackDelayMs: "a non-negative number",
  maxPendingOperations: "a non-negative number",
  maxPendingBytes: "a non-negative number",
  subscriptionWindowBytes: "an integer",
  acksMembershipEvents: "a boolean",
  onStateChange: "a function",
} as const;

/** Throws a `TypeError` for an unknown option, a wrong type, or a target that is missing or ambiguous. */
export function resolveLimits(options: Partial<Limits>): Limits {
  const fields = convertOptions<object>(options, OPTION_TYPES);
  if (["address", "token"].some((name) => name in fields === "data_directory" in fields)) {
    throw new TypeError("connect needs either address and token, or dataDirectory");
  }
  return {
    acksMembershipEvents: options.acksMembershipEvents ?? true,
    timeoutMs: options.timeoutMs ?? 10_000,
    connectTimeoutMs: options.connectTimeoutMs ?? 10_000,
    ackDelayMs: options.ackDelayMs ?? 500,
    maxPendingOperations: options.maxPendingOperations ?? 1 << 18,
    maxPendingBytes: options.maxPendingBytes ?? 256 << 20,
    subscriptionWindowBytes: Math.max(2, options.subscriptionWindowBytes ?? 256 << 10),
  };
}

function hasDataDirectory(target: Target): target is { dataDirectory: string } {
  return "dataDirectory" in target && typeof target.dataDirectory === "string";
}

/** Returns the API's `HOST:PORT` and its bearer token. */
export async function loadCredentials(target: Target): Promise<{ address: string; token: string }> {
  const { address, token } = hasDataDirectory(target) ? await readDataDirectory(target.dataDirectory) : target;
  const hostAndPort = /^(?:(?:http|ws):\/\/)?([^/\s]+:\d+)(?:\/v1\/stream)?\/?$/.exec(String(address).trim())?.[1];
  if (hostAndPort === undefined || !URL.canParse(`ws://${hostAndPort}`)) {
    const message = `address must be HOST:PORT or an http:// or ws:// URL with a port, got ${JSON.stringify(address)}`;
    throw new RefusedError("invalid_request", message);
  }
  return { address: hostAndPort, token: token.trim() };
}

async function readDataDirectory(dataDirectory: string): Promise<{ address: string; token: string }> {
  try {
    const addresses: { api: string } = JSON.parse(await readFile(join(dataDirectory, "addresses.json"), "utf8"));
    return { address: addresses.api, token: await readFile(join(dataDirectory, "api.token"), "utf8") };
  } catch (error) {
    const message = `cannot read the files that a running node writes to ${dataDirectory}: ${describeError(error)}`;
    throw new RefusedError("unavailable", message);
  }
}

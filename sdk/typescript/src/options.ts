import { X509Certificate } from "node:crypto";
import { existsSync } from "node:fs";
import { readFile, stat } from "node:fs/promises";
import { join } from "node:path";
import { convertOptions } from "./arguments.js";
import { describeError, RefusedError } from "./errors.js";
import type { ConnectionState } from "./types.js";

/**
 * The node to connect to. `address` is `HOST:PORT` or a URL. An `https://` or `wss://` address selects TLS, which
 * trusts the certificates in the PEM file `caFile`, or else those of the system. With `dataDirectory`, each
 * connection attempt reads the address and the token from it, so the client follows a node that restarts on another port.
 */
export type Target = FixedTarget | { dataDirectory: string };
type FixedTarget = { address: string; token: string; caFile?: string | undefined };

/** What one connection attempt needs. */
export interface Credentials {
  /** A `ws://` or `wss://` URL without a path. */
  address: string;
  token: string;
  trustedCertificates: string | undefined;
}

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
  caFile: "a string",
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

/** Returns the credentials that `target` has now. */
export async function loadCredentials(target: Target): Promise<Credentials> {
  const { address, token, caFile } = hasDataDirectory(target) ? await readDataDirectory(target.dataDirectory) : target;
  const match = /^(?:(?:http|ws)(s?):\/\/)?([^/\s]+?)(?::(\d+))?(?:\/v1\/stream)?\/?$/.exec(String(address).trim());
  const [, tlsSuffix, host, port] = match ?? [];
  const url = `${tlsSuffix ? "wss" : "ws"}://${host}:${port ?? 443}`;
  if (!(tlsSuffix || port) || !URL.canParse(url)) {
    const message = "address must be HOST:PORT or an http://, https://, ws:// or wss:// URL with a port";
    throw new RefusedError("invalid_request", `${message}, got ${JSON.stringify(address)}`);
  }
  if (caFile !== undefined && !tlsSuffix) {
    const message = `caFile needs an https:// or wss:// address, got ${JSON.stringify(address)}`;
    throw new RefusedError("invalid_request", message);
  }
  const trustedFile = caFile ?? (tlsSuffix ? findSystemCaFile() : undefined);
  const trustedCertificates = trustedFile === undefined ? undefined : await readCaFile(trustedFile);
  return { address: url, token: token.trim(), trustedCertificates };
}

/** Node.js 20 cannot list the system's certificates. It uses its own if they are extended, or no such file exists. */
function findSystemCaFile(): string | undefined {
  if (process.env.NODE_EXTRA_CA_CERTS) return undefined;
  const paths = ["/etc/ssl/certs/ca-certificates.crt", "/etc/pki/tls/certs/ca-bundle.crt", "/etc/ssl/cert.pem"];
  return process.env.SSL_CERT_FILE || paths.find((path) => existsSync(path));
}

async function readCaFile(path: string): Promise<string> {
  try {
    const text = await readFile(path, "utf8");
    // It throws unless the text has a certificate. Node.js would replace an empty one with its default roots.
    new X509Certificate(text);
    return text;
  } catch (error) {
    throw new RefusedError("invalid_request", `cannot read the CA file ${path}: ${describeError(error)}`);
  }
}

/** Returns whether the addresses in `dataDirectory` would lead to the node in `original`. */
async function isUnstartedCopy(dataDirectory: string, original: string): Promise<boolean> {
  try {
    const [own, other] = await Promise.all([stat(dataDirectory), stat(original)]);
    await stat(join(dataDirectory, "identity.key"));
    const isOtherNode = own.dev !== other.dev || own.ino !== other.ino;
    const readToken = (directory: string) => readFile(join(directory, "api.token"), "utf8");
    return isOtherNode && (await readToken(original)) === (await readToken(dataDirectory));
  } catch {
    return false;
  }
}

async function readDataDirectory(dataDirectory: string): Promise<FixedTarget> {
  try {
    const text = await readFile(join(dataDirectory, "addresses.json"), "utf8");
    const addresses: { api: string; local_api?: string; data_directory?: string } = JSON.parse(text);
    if (addresses.data_directory && (await isUnstartedCopy(dataDirectory, addresses.data_directory))) {
      throw new Error(`they are copies of those in ${addresses.data_directory}`);
    }
    const token = await readFile(join(dataDirectory, "api.token"), "utf8");
    return { address: addresses.local_api ?? addresses.api, token };
  } catch (error) {
    const message = `cannot read the files that a running node writes to ${dataDirectory}: ${describeError(error)}`;
    throw new RefusedError("unavailable", message);
  }
}

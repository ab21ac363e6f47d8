import type { Socket } from "node:net";
import WebSocket from "ws";
import { describeError, RefusedError } from "./errors.js";
import { loadCredentials, type Target } from "./options.js";

const MAX_FRAME_BYTES = 64 << 20;
/** Calls beyond this stay in the call table, where a timeout can still report them as refused. */
const MAX_BUFFERED_BYTES = 256 << 10;
const KEEPALIVE_DELAY_MS = 15_000;
const CLOSE_TIMEOUT_MS = 1000;

/** One WebSocket to a node. */
export class Connection {
  /** Resolves with the cause once the connection has ended. */
  readonly closed: Promise<string>;
  readonly #webSocket: WebSocket;
  readonly #socket: Socket;
  #cause: string | undefined;

  private constructor(
    webSocket: WebSocket,
    socket: Socket,
    readonly peerId: string,
  ) {
    this.#webSocket = webSocket;
    this.#socket = socket;
    socket.setKeepAlive(true, KEEPALIVE_DELAY_MS);
    webSocket.on("error", (error) => this.abort(`the connection to the node failed: ${error.message}`));
    this.closed = new Promise((resolve) => {
      webSocket.once("close", () => resolve(this.#cause ?? "the node closed the connection"));
    });
  }

  /** Makes one connection attempt. It fails with a {@link RefusedError}. */
  static async open(target: Target, timeoutMs: number, signal?: AbortSignal): Promise<Connection> {
    const { address, token } = await loadCredentials(target);
    signal?.throwIfAborted();
    const webSocket = new WebSocket(`ws://${address}/v1/stream`, {
      headers: { authorization: `Bearer ${token}` },
      handshakeTimeout: Math.max(timeoutMs, 1000),
      maxPayload: MAX_FRAME_BYTES,
      perMessageDeflate: false,
    });
    const abortHandshake = () => webSocket.terminate();
    signal?.addEventListener("abort", abortHandshake);
    return new Promise<Connection>((resolve, reject) => {
      const rejectAttempt = (cause: string, code = "unavailable") => {
        reject(new RefusedError(code, `cannot connect to the node API at ${address}: ${cause}`));
        webSocket.terminate();
      };
      webSocket.on("error", (error) => rejectAttempt(error.message));
      webSocket.once("unexpected-response", (_request, { statusCode }) => {
        if (statusCode === 401) rejectAttempt("the token differs from api.token in its data directory", "unauthorized");
        else rejectAttempt(`the handshake returned HTTP status ${statusCode}`);
      });
      webSocket.once("upgrade", ({ headers, socket }) => {
        const peerId = headers["listcast-peer-id"];
        if (typeof peerId !== "string") rejectAttempt("the response has no listcast-peer-id header");
        else webSocket.once("open", () => resolve(new Connection(webSocket, socket, peerId)));
      });
    }).finally(() => signal?.removeEventListener("abort", abortHandshake));
  }

  /** Starts to pass frames to `handleFrame`. An exception from it ends the connection. */
  start(handleFrame: (text: string) => void, handleWritable: () => void): void {
    this.#socket.on("drain", handleWritable);
    this.#webSocket.on("message", (data) => {
      try {
        if (this.#cause === undefined) handleFrame(data.toString());
      } catch (error) {
        this.abort(describeError(error));
      }
    });
  }

  get isWritable(): boolean {
    return this.#webSocket.readyState === WebSocket.OPEN && this.#socket.writableLength < MAX_BUFFERED_BYTES;
  }

  writeFrame(text: string): void {
    this.#webSocket.send(text);
  }

  /** Runs `writeFrames`, and passes all of its frames to the kernel in one system call. */
  writeBatch(writeFrames: () => void): void {
    this.#socket.cork();
    writeFrames();
    this.#socket.uncork();
  }

  /** Starts the closing handshake. The node answers it after it has read all earlier frames. */
  close(): void {
    this.#webSocket.close();
    setTimeout(() => this.#webSocket.terminate(), CLOSE_TIMEOUT_MS).unref();
  }

  abort(cause: string): void {
    this.#cause ??= cause;
    this.#webSocket.terminate();
  }
}

import type { IncomingMessage } from "node:http";
import type { Socket } from "node:net";
import WebSocket from "ws";
import { describeError } from "./errors.js";

/** Calls beyond this stay in the call table, where a timeout can still report them as refused. */
const MAX_BUFFERED_BYTES = 256 << 10;
const HEARTBEAT_INTERVAL_MS = 5000;
/** It counts intervals instead of time, so that a blocked event loop does not end the connection. */
const MAX_SILENT_INTERVALS = 4;
const CLOSE_TIMEOUT_MS = 1000;

/** One WebSocket to a node. */
export class Connection {
  readonly peerId: string;
  /** Resolves with the cause once the connection has ended. */
  readonly closed: Promise<string>;
  readonly #webSocket: WebSocket;
  readonly #socket: Socket;
  #cause: string | undefined;
  #silentIntervalCount = 0;

  constructor(webSocket: WebSocket, response: IncomingMessage) {
    this.peerId = String(response.headers["listcast-peer-id"]);
    this.#webSocket = webSocket;
    this.#socket = response.socket;
    this.#socket.on("data", () => {
      this.#silentIntervalCount = 0;
    });
    const heartbeatTimer = setInterval(() => this.#checkLiveness(), HEARTBEAT_INTERVAL_MS);
    webSocket.on("error", (error) => this.abort(`the connection to the node failed: ${error.message}`));
    webSocket.once("close", () => clearInterval(heartbeatTimer));
    this.closed = new Promise((resolve) => {
      webSocket.once("close", () => resolve(this.#cause ?? "the node closed the connection"));
    });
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
    this.#webSocket.close(1000);
    setTimeout(() => this.#webSocket.terminate(), CLOSE_TIMEOUT_MS).unref();
  }

  abort(cause: string): void {
    this.#cause ??= cause;
    this.#webSocket.terminate();
  }

  #checkLiveness(): void {
    if (this.#silentIntervalCount >= MAX_SILENT_INTERVALS) {
      this.abort(`the node has sent nothing for ${MAX_SILENT_INTERVALS * HEARTBEAT_INTERVAL_MS} ms`);
    } else if (this.#silentIntervalCount++ > 0) {
      this.#webSocket.ping();
    }
  }
}

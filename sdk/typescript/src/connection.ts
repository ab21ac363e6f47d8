import type { IncomingMessage } from "node:http";
import type { Socket } from "node:net";
import WebSocket from "ws";
import { describeError } from "./errors.js";
import { LivenessCheck } from "./liveness.js";

/** Calls beyond this stay in the call table, where a timeout can still report them as refused. */
const MAX_BUFFERED_BYTES = 256 << 10;
const CLOSE_TIMEOUT_MS = 1000;

/** One WebSocket to a node. */
export class Connection {
  readonly peerId: string;
  /** Resolves with the cause once the connection has ended. */
  readonly closed: Promise<string>;
  readonly #webSocket: WebSocket;
  readonly #socket: Socket;
  #cause: string | undefined;
  #liveness: LivenessCheck | undefined;

  constructor(webSocket: WebSocket, response: IncomingMessage) {
    this.peerId = String(response.headers["listcast-peer-id"]);
    this.#webSocket = webSocket;
    this.#socket = response.socket;
    webSocket.on("error", (error) => this.abort(`the connection to the node failed: ${error.message}`));
    webSocket.once("close", () => this.#liveness?.stopTimer());
    this.closed = new Promise((resolve) => {
      webSocket.once("close", () => resolve(this.#cause ?? "the node closed the connection"));
    });
  }

  /** Starts to pass frames to `handleFrame`. An exception from it ends the connection. */
  start(
    handleFrame: (text: string) => void,
    handleWritable: () => void,
    listTimeouts: () => IterableIterator<number>,
  ): void {
    if (this.#webSocket.readyState === WebSocket.CLOSED) return;
    const liveness = new LivenessCheck(
      listTimeouts,
      () => this.#webSocket.ping(),
      (cause) => this.abort(cause),
    );
    this.#liveness = liveness;
    this.#socket.on("data", () => {
      liveness.hasInput = true;
    });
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

  /** Must follow the start of an operation. */
  expectAnswer(): void {
    this.#liveness?.expectAnswer();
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
}

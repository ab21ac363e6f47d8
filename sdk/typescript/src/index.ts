/**
 * A client of a listcast node's JSON WebSocket.
 *
 * Invariants:
 * - Operations on one group take effect in call order, at most once, also across reconnects and node restarts.
 * - Every operation ends within its timeout. An operation that may have taken effect is never reported as refused.
 * - A subscription returns each message once and in order. After a reconnect it resumes behind the last event that
 *   the application received.
 * - An application that stops receiving events delays none of its operations, and buffers a bounded amount.
 *
 * @module
 */

export { Client } from "./client.js";
export { type ErrorCode, OperationError, type Outcome, RefusedError, UnknownOutcomeError } from "./errors.js";
export type { ClientOptions, Limits, Target } from "./options.js";
export { Subscription } from "./subscription.js";
export type * from "./types.js";

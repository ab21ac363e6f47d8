/** The cause of a failure. A newer node may report other codes. */
export type ErrorCode =
  | "unauthorized"
  | "invalid_request"
  | "group_not_found"
  | "group_exists"
  | "not_member"
  | "forbidden"
  | "payload_too_large"
  | "overloaded"
  | "unavailable"
  | "superseded"
  | "storage_full"
  | "subscriber_exists"
  | "taken_over"
  | "session_expired"
  | "idempotency_conflict"
  | "sequence_conflict"
  | "admins_conflict"
  | (string & {});

/** What a failed operation did. */
export type Outcome = "refused" | "unknown";

/** An operation that was not acknowledged. */
export abstract class OperationError extends Error {
  abstract readonly outcome: Outcome;

  constructor(
    readonly code: ErrorCode,
    message: string,
    /** The group's newest message, with the code `sequence_conflict` or the refusal of a member's ack beyond it. */
    readonly lastSequence?: number,
  ) {
    super(message);
  }
}

/** The operation has had and will have no effect. */
export class RefusedError extends OperationError {
  override readonly name = "RefusedError";
  readonly outcome = "refused";
}

/** The operation may have taken effect. */
export class UnknownOutcomeError extends OperationError {
  override readonly name = "UnknownOutcomeError";
  readonly outcome = "unknown";
}

export function describeError(error: unknown): string {
  return error instanceof Error ? error.message : String(error);
}

/** The JSON frames that a node sends, and their conversion to the public types. */

import type { GroupEvent, Message } from "./types.js";

/** The credit that an event consumes in addition to its payload and group name. */
const EVENT_OVERHEAD_BYTES = 64;

export type EventFrame =
  | ({ type: "message"; group: string; sequence: number; sender: string; payload: string } & MessageDetails)
  | { type: "gap"; group: string; first_sequence: number; last_sequence: number; reason: string }
  | { type: "joined"; group: string; first_sequence: number; event_id: number }
  | { type: "left"; group: string; last_sequence: number; event_id: number }
  | { type: "long_absence" }
  | { type: "transient"; group: string; sender: string; payload: string }
  | LeftConfirmed;

type MessageDetails = { key?: string; saved_at_ms?: number; deleted?: true };
/** No event of `group` up to `event_id` will be repeated. */
export type LeftConfirmed = { type: "left_confirmed"; group: string; event_id: number };
/** Asks a shared subscriber to release `group`. */
export type ReleaseFrame = { type: "release"; group: string };
export type ResultFrame = { type: "result"; id: number } & Record<string, unknown>;
export type ErrorFrame = { type: "error"; id: number; code: string; outcome: string; message: string } & ErrorDetails;
type ErrorDetails = { last_sequence?: number; op?: string; group?: string; sequence?: number };
export type AnswerFrame = ResultFrame | ErrorFrame;

/** Returns undefined for a frame type of a newer node. */
export function decodeEvent(frame: EventFrame): GroupEvent | LeftConfirmed | undefined {
  const { type } = frame;
  switch (type) {
    case "message": {
      const { group, sequence, sender, key, saved_at_ms: savedAtMs, deleted } = frame;
      const payload = decodePayload(frame.payload);
      const message: { -readonly [Name in keyof Message]: Message[Name] } = { type, group, sequence, sender, payload };
      if (savedAtMs !== undefined) message.savedAtMs = savedAtMs;
      if (key !== undefined) message.key = key;
      if (deleted) message.deleted = deleted;
      return message;
    }
    case "gap": {
      const { group, reason } = frame;
      return { type, group, firstSequence: frame.first_sequence, lastSequence: frame.last_sequence, reason };
    }
    case "joined":
      return { type, group: frame.group, firstSequence: frame.first_sequence, eventId: frame.event_id };
    case "left":
      return { type, group: frame.group, lastSequence: frame.last_sequence, eventId: frame.event_id };
    case "long_absence":
      return { type };
    case "transient":
      return { type, group: frame.group, sender: frame.sender, payload: decodePayload(frame.payload) };
    case "left_confirmed":
      return frame;
  }
}

/** The payload has its own `ArrayBuffer`. `Buffer.from` would share one with other groups' messages and the token. */
function decodePayload(text: string): Buffer {
  const payload = Buffer.alloc(Buffer.byteLength(text, "base64"));
  payload.write(text, "base64");
  return payload;
}

/** Returns the subscription credit that `event` consumes, unless it is transient. */
export function getEventSize(event: GroupEvent | LeftConfirmed): number {
  const byteCount = EVENT_OVERHEAD_BYTES + Buffer.byteLength(event.group ?? "");
  return event.type === "message" || event.type === "transient" ? byteCount + event.payload.length : byteCount;
}

export const decodeNothing = (): void => {};
export const decodeSequence = (frame: ResultFrame) => frame.sequence as number;
export const decodeFirstSequence = (frame: ResultFrame) => frame.first_sequence as number;
export const decodeLastSequence = (frame: ResultFrame) => frame.last_sequence as number;
export const decodeDocument = ({ type: _type, id: _id, ...fields }: ResultFrame): Record<string, unknown> => fields;

/** Decodes a result whose public type has the same fields in camel case, with payloads as bytes. */
export const decodeObject = <T>(frame: ResultFrame) => convertValue(decodeDocument(frame)) as T;

const camelCaseNames = new Map<string, string>();

function convertValue(value: unknown): unknown {
  if (typeof value !== "object" || value === null) return value;
  if (Array.isArray(value)) return value.map(convertValue);
  const fields: Record<string, unknown> = {};
  for (const [name, field] of Object.entries(value)) {
    if (!camelCaseNames.has(name))
      camelCaseNames.set(
        name,
        name.replace(/_(.)/g, (_, letter) => letter.toUpperCase()),
      );
    fields[camelCaseNames.get(name) as string] = name === "payload" ? decodePayload(field) : convertValue(field);
  }
  return fields;
}

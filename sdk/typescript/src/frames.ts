/** The JSON frames that a node sends, and their conversion to the public types. */

import type { GroupEvent, GroupInfo, MemberPage } from "./types.js";

/** The credit that an event consumes in addition to its payload and group name. */
const EVENT_OVERHEAD_BYTES = 64;

export type EventFrame =
  | { type: "message"; group: string; sequence: number; sender: string; payload: string }
  | { type: "gap"; group: string; first_sequence: number; last_sequence: number; reason: string }
  | { type: "joined"; group: string; first_sequence: number }
  | { type: "left"; group: string; last_sequence: number };

export type ResultFrame = { type: "result"; id: number } & Record<string, unknown>;
export type ErrorFrame = { type: "error"; id: number; code: string; outcome: string; message: string };
export type AnswerFrame = ResultFrame | ErrorFrame;

export function decodeEvent(frame: EventFrame): GroupEvent {
  const { type, group } = frame;
  switch (type) {
    case "message":
      return {
        type,
        group,
        sequence: frame.sequence,
        sender: frame.sender,
        payload: Buffer.from(frame.payload, "base64"),
      };
    case "gap":
      return {
        type,
        group,
        firstSequence: frame.first_sequence,
        lastSequence: frame.last_sequence,
        reason: frame.reason,
      };
    case "joined":
      return { type, group, firstSequence: frame.first_sequence };
    case "left":
      return { type, group, lastSequence: frame.last_sequence };
  }
}

/** Returns the subscription credit that `event` consumes. */
export function getEventCost(event: GroupEvent): number {
  return EVENT_OVERHEAD_BYTES + Buffer.byteLength(event.group) + (event.type === "message" ? event.payload.length : 0);
}

export const decodeNothing = (): void => {};
export const decodeSequence = (frame: ResultFrame) => frame.sequence as number;
export const decodeFirstSequence = (frame: ResultFrame) => frame.first_sequence as number;
export const decodeLastSequence = (frame: ResultFrame) => frame.last_sequence as number;
export const decodeDocument = ({ type: _type, id: _id, ...fields }: ResultFrame): Record<string, unknown> => fields;

export function decodeGroupInfo(frame: ResultFrame): GroupInfo {
  return {
    memberCount: frame.member_count as number,
    lastSequence: frame.last_sequence as number,
    retainedMessageCount: frame.retained_message_count as number,
    open: frame.open as boolean,
    admins: frame.admins as string[],
  };
}

export function decodeMemberPage(frame: ResultFrame): MemberPage {
  const members = frame.members as { peer_id: string; first_sequence: number; cursor: number }[];
  return {
    members: members.map((member) => ({
      peerId: member.peer_id,
      firstSequence: member.first_sequence,
      cursor: member.cursor,
    })),
    nextAfter: frame.next_after as string | null,
  };
}

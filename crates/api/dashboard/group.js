// Renders one group's members, and lists of groups.

import { fetchJson } from "./api.js";
import { createElement, createNote, createPeerId, createTable, formatInteger } from "./dom.js";

export function formatGroupPath(name) {
  if (name === "." || name === "..") throw new Error(`A browser removes "${name}" from URLs; use the CLI.`);
  return `v1/groups/${encodeURIComponent(name)}`;
}

export async function fetchGroup(name) {
  // The summary is read last, so that no cursor is beyond its last sequence.
  const page = await fetchJson(`${formatGroupPath(name)}/members`);
  return { name, page, summary: await fetchJson(formatGroupPath(name)) };
}

/** The peers that hold the backlog come from the summary, because they may be on no first page, or have left. */
export function describeMembers({ name, page, summary }) {
  const peers = new Map();
  for (const { peer_id, cursor, first_sequence } of page.members) {
    peers.set(peer_id, {
      cursor: formatInteger(cursor),
      lag: summary.last_sequence - Math.max(cursor, first_sequence - 1),
      note: "",
    });
  }
  for (const { peer_id, owed_message_count, is_member, is_live } of summary.backlog_holders) {
    const note = (is_member ? "" : " left") + (is_live ? "" : " down");
    peers.set(peer_id, { cursor: "–", lag: owed_message_count, ...peers.get(peer_id), note });
  }
  const rows = [...peers]
    .sort(([, first], [, second]) => second.lag - first.lag)
    .map(([peerId, { cursor, lag, note }]) => [[createPeerId(peerId), note], cursor, formatInteger(lag)]);
  const listed = page.next_after ? ` (the first ${page.members.length} and those with most lag are listed)` : "";
  const facts = [
    `Members: ${formatInteger(summary.member_count)}${listed}.`,
    `Absent members: ${formatInteger(summary.absent_member_count)}.`,
    `Last sequence: ${formatInteger(summary.last_sequence)}.`,
    `Stored messages: ${formatInteger(summary.retained_message_count)}.`,
    "The lag is the number of messages that a member has not acknowledged.",
  ];
  const table = createTable(["member", "cursor", "lag"], rows);
  return [createElement("h3", {}, `Members of ${name}`), table, createNote(facts.join(" "))];
}

export function describeGroups({ groups }) {
  const rows = groups.map((group) => [
    group.name,
    formatInteger(group.member_count),
    formatInteger(group.retained_bytes),
    formatInteger(group.history_bytes),
    formatInteger(group.idempotency_key_bytes),
    group.send_rate === undefined ? "–" : formatInteger(group.send_rate),
  ]);
  return createTable(["group", "members", "retained bytes", "history bytes", "key bytes", "sends/s"], rows);
}

// Renders one group's members, and lists of groups.

import { fetchJson } from "./api.js";
import { createElement, createNote, createPeerId, createTable, formatInteger, isDevice } from "./dom.js";

export function formatGroupPath(name) {
  if (name === "." || name === "..") throw new Error(`A browser removes "${name}" from URLs; use the CLI.`);
  return `v1/groups/${encodeURIComponent(name)}`;
}

/** Keeps the URL short. */
const PEER_PAGE_LENGTH = 250;

/** Returns those of `peerIds` that the directory does not have as down or removed. */
async function fetchLivePeerIds(peerIds) {
  const requests = [];
  for (let index = 0; index < peerIds.length; index += PEER_PAGE_LENGTH) {
    requests.push(fetchJson(`v1/peers?host_names=false&peer_ids=${peerIds.slice(index, index + PEER_PAGE_LENGTH)}`));
  }
  const peers = (await Promise.all(requests)).flatMap((page) => page.peers);
  return new Set(peers.filter((peer) => peer.state !== "down").map((peer) => peer.peer_id));
}

/** Returns the group, or else what its deleted predecessor retains. */
export const fetchGroup = (name) => catchNotFound(fetchLiveGroup(name), () => fetchDeletedGroup(name));

/** Returns the result of `request` or, if its group does not exist, that of `createFallback`. */
export const catchNotFound = (request, createFallback) =>
  request.catch((error) => (error.code === "group_not_found" ? createFallback() : Promise.reject(error)));

async function fetchLiveGroup(name) {
  // The summary is read last, so that no cursor is beyond its last sequence.
  const page = await fetchJson(`${formatGroupPath(name)}/members`);
  const [summary, livePeerIds] = await Promise.all([
    fetchJson(`${formatGroupPath(name)}/backlog`),
    fetchLivePeerIds(page.members.map((member) => member.peer_id)),
  ]);
  return { name, page, summary, livePeerIds };
}

async function fetchDeletedGroup(name) {
  const summary = await fetchJson(`${formatGroupPath(name)}/backlog`);
  return { name: `${name} (deleted)`, page: { members: [] }, summary, livePeerIds: new Set() };
}

/** The peers that hold the backlog come from the summary, because they may be on no first page, or have left. */
export function describeMembers({ name, page, summary, livePeerIds }) {
  const peers = new Map();
  for (const { peer_id, cursor, owed_message_count } of page.members) {
    // The directory has no devices.
    const note = livePeerIds.has(peer_id) || isDevice(peer_id) ? "" : " down";
    peers.set(peer_id, { cursor: formatInteger(cursor), lag: owed_message_count, note });
  }
  for (const { peer_id, owed_message_count, is_member, is_live } of summary.backlog_holders) {
    const note = (is_member ? "" : " left") + (is_live ? "" : " down");
    peers.set(peer_id, { cursor: peers.get(peer_id)?.cursor ?? "–", lag: owed_message_count, note });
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
    "The lag is the number of stored messages that a member has not acknowledged.",
  ];
  const table = createTable(["member", "cursor", "lag"], rows);
  return [createElement("h3", {}, `Members of ${name}`), table, createNote(facts.join(" "))];
}

/** A name is a button, because text that is copied may lose its spaces. */
function createGroupName({ name, deleted }, inspectGroup) {
  const button = createElement("button", { class: "name", type: "button" }, name);
  button.addEventListener("click", () => inspectGroup(name));
  return deleted ? [button, " (deleted)"] : button;
}

export function describeGroups({ groups }, inspectGroup) {
  const rows = groups.map((group) => [
    createGroupName(group, inspectGroup),
    formatInteger(group.member_count),
    formatInteger(group.retained_bytes),
    formatInteger(group.history_bytes),
    formatInteger(group.idempotency_key_bytes),
    group.send_rate === undefined ? "–" : formatInteger(group.send_rate),
  ]);
  const table = createTable(["group", "members", "retained bytes", "history bytes", "key bytes", "sends/s"], rows);
  const note = "A deleted group retains what its former members are owed, until it expires or is purged.";
  return groups.some((group) => group.deleted) ? [table, createNote(note)] : table;
}

// Renders the state of the cluster.

import { fetchJson } from "./api.js";
import {
  createElement,
  createNote,
  createPeerId,
  createTable,
  createTile,
  formatInteger,
  formatMeasurement,
  shortenPeerId,
} from "./dom.js";

const MAX_LISTED_PEERS = 200;
const MAX_UNLISTED_PEERS = 100;
/** The peers that were down or removed in the last result of `fetchPeers`, the most recently listed first. */
let failedPeers = [];

/** Adds to `peers` those of `failedPeers` that it lacks, unless they are live again beyond the listed pages. */
async function addUnlistedPeers(peers) {
  const unlistedPeers = failedPeers.filter((peer) => !peers.has(peer.peer_id)).slice(0, MAX_UNLISTED_PEERS);
  if (unlistedPeers.length) {
    const page = await fetchJson(`v1/peers?host_names=false&peer_ids=${unlistedPeers.map((peer) => peer.peer_id)}`);
    for (const peer of unlistedPeers) {
      const state = page.peers.find(({ peer_id }) => peer_id === peer.peer_id)?.state ?? "removed";
      if (isFailed(state)) peers.set(peer.peer_id, { ...peer, state });
    }
  }
  failedPeers = [...peers.values()].filter((peer) => isFailed(peer.state));
}

const isFailed = (state) => state === "down" || state === "removed";

/** Returns the first peers, before them the first of those that are down, and after them the removed ones. */
export async function fetchPeers() {
  const pages = await Promise.all(
    ["&state=down", ""].map((filter) => fetchJson(`v1/peers?limit=${MAX_LISTED_PEERS}${filter}`)),
  );
  const peers = new Map(pages.flatMap((page) => page.peers).map((peer) => [peer.peer_id, peer]));
  await addUnlistedPeers(peers);
  const downCount = formatInteger(pages[0].peers.length) + (pages[0].next_after === null ? "" : "+");
  return { peers: [...peers.values()], sites: pages[1].sites, downCount, isComplete: pages[1].next_after === null };
}

const formatCount = (count, singular, plural) => `${count} ${count === 1 ? singular : plural}`;

function describeTolerance({ tolerated_host_loss_count, critical_sites, live_peers_by_site }) {
  const sites = Object.keys(live_peers_by_site).filter((site) => !critical_sites.includes(site));
  const siteText = !sites.length
    ? "and no site"
    : critical_sites.length
      ? `or one of the sites ${sites.join(", ")}, but not ${critical_sites.join(" or ")}`
      : "or any one site";
  return `it can lose ${formatCount(tolerated_host_loss_count, "more host", "more hosts")}, ${siteText}`;
}

/** Returns the class and the text that summarize `cluster`. */
export function summarizeCluster(cluster, hasDownPeers) {
  const formatPeer = ({ peer_id, host, address }) => `${shortenPeerId(peer_id)} (${host || address || "unknown host"})`;
  const failures = [
    cluster.outage && `the controllers have no leader: ${cluster.outage.reason}`,
    cluster.unavailable_shard_count &&
      `${formatCount(cluster.unavailable_shard_count, "shard is", "shards are")} unavailable`,
    cluster.awaited_peers.length && `waiting for ${cluster.awaited_peers.map(formatPeer).join(", ")}`,
    cluster.storage_full_peers.length &&
      `storage is full on ${cluster.storage_full_peers.map(shortenPeerId).join(", ")}`,
  ].filter(Boolean);
  const tolerance = describeTolerance(cluster);
  if (failures.length) return ["bad", `Failing: ${[...failures, tolerance].join("; ")}`];
  if (cluster.under_replicated_shard_count) {
    const subject = formatCount(cluster.under_replicated_shard_count, "shard lacks", "shards lack");
    return ["warning", `Degraded: ${subject} replicas; ${tolerance}`];
  }
  return hasDownPeers ? ["warning", `Storage is healthy: ${tolerance}`] : ["good", `Healthy: ${tolerance}`];
}

/** Without a `cluster` that has a leader, nothing marks a peer down, so "up" is only its last known state. */
export function describePeers({ peers, sites, isComplete }, cluster) {
  const isKnown = cluster !== undefined && !cluster.outage;
  const liveCounts = new Map(Object.entries(cluster?.live_peers_by_site ?? {}));
  const peersBySite = Map.groupBy(
    peers.toSorted((first, second) => isFailed(second.state) - isFailed(first.state)),
    (peer) => peer.site,
  );
  const createBadge = ({ peer_id, host, address, state: lastState }) => {
    const liveState = !isKnown ? "unknown" : cluster.storage_full_peers.includes(peer_id) ? "full" : lastState;
    const state = isFailed(lastState) ? lastState : liveState;
    const attributes = { class: `peer ${state}`, title: `${peer_id} ${address} ${state}` };
    const labels = [shortenPeerId(peer_id), host, address, state === "removed" && "(down, removed)"];
    return createElement("code", attributes, labels.filter(Boolean).join(" "));
  };
  const hasFailedPeer = (site) => peersBySite.get(site)?.some((peer) => isFailed(peer.state)) ?? false;
  const rows = [...new Set([...sites, ...liveCounts.keys(), ...peersBySite.keys()])]
    .sort()
    .sort((first, second) => hasFailedPeer(second) - hasFailedPeer(first))
    .map((site) => [
      site,
      isKnown
        ? createElement("span", { class: liveCounts.get(site) ? "" : "bad" }, formatInteger(liveCounts.get(site) ?? 0))
        : "?",
      (peersBySite.get(site) ?? []).map(createBadge),
    ]);
  const note = createNote(
    `The first ${MAX_LISTED_PEERS} peers are listed, and those that are down; listcast peer list prints all.`,
  );
  return [createTable(["site", "live", "peers"], rows), ...(isComplete ? [] : [note])];
}

function describeSegments({ segment_count, byte_count, under_replicated_count, lowest_copy_count }) {
  const tiles = [
    createTile("sealed segments", formatInteger(segment_count)),
    createTile("sealed MiB", formatMeasurement(byte_count / 2 ** 20)),
    createTile(
      "segments that lack copies",
      formatInteger(under_replicated_count),
      under_replicated_count ? "warning" : "",
    ),
    createTile("fewest copies", formatInteger(lowest_copy_count), lowest_copy_count ? "" : "bad"),
  ];
  return createElement("div", { class: "tiles" }, tiles);
}

export function describeShards(cluster) {
  const createCount = (label, count, className) =>
    createTile(label, formatInteger(count), count ? className : cluster.outage ? "" : "good");
  const tiles = [
    createTile("total", formatInteger(cluster.shard_count)),
    createCount("unavailable", cluster.unavailable_shard_count, "bad"),
    createCount("under-replicated", cluster.under_replicated_shard_count, "warning"),
    createCount("moving", cluster.moving_shard_count, ""),
  ];
  const controllers = cluster.controllers.map(({ peer_id, is_leader, is_voter, is_live }, index) => [
    index ? ", " : "",
    createPeerId(peer_id),
    is_leader ? " (leader)" : is_voter ? "" : is_live ? " (not voting yet)" : " (down)",
  ]);
  const outages = Map.groupBy(cluster.unavailable_shards, ({ reason, awaited_peers }) =>
    [reason, ...awaited_peers.toSorted().map((peerId) => `awaits ${shortenPeerId(peerId)}`)].join("; "),
  );
  const rows = Array.from(outages, ([cause, shards]) => [shards.map(({ shard }) => shard).join(", "), cause]);
  return [
    createElement("div", { class: "tiles" }, tiles),
    ...(cluster.segments?.segment_count ? [describeSegments(cluster.segments)] : []),
    createNote("Controllers: ", ...controllers),
    ...(rows.length ? [createTable(["shard IDs", "cause"], rows)] : []),
  ];
}

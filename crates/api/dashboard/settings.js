// Renders the peers' releases and the namespaces.

import { createNote, createTable, formatInteger } from "./dom.js";

export function describeVersions({ releases, active_version, target_version, outdated_peer_count }) {
  const rows = releases.map((release) => [
    release.version ?? "unknown",
    [...new Set([release.min_protocol_version, release.max_protocol_version])].join(" to "),
    formatInteger(release.live_peer_count),
    formatInteger(release.down_peer_count),
  ]);
  const upgrade = outdated_peer_count
    ? `Version ${target_version} waits for ${formatInteger(outdated_peer_count)} live peers to be upgraded.`
    : `listcast cluster upgrade --activate enables version ${target_version}.`;
  const note = [`Protocol version ${active_version} is active.`, ...(target_version > active_version ? [upgrade] : [])];
  return [createTable(["release", "protocols", "live", "down"], rows), createNote(note.join(" "))];
}

/** `cluster` shows whether each home site leads its shards. */
export function describeNamespaces({ namespaces }, cluster) {
  const homeSites = new Map(Object.entries(cluster?.home_sites ?? {}));
  const formatSite = (site) => {
    const home = homeSites.get(site);
    const away = home?.away_shard_count
      ? ` (${home.away_shard_count} of ${home.shard_count} shards led elsewhere)`
      : "";
    return site + away;
  };
  const rows = namespaces.map(({ prefix, site, max_bytes, group_levels }) => [
    prefix,
    site === null ? "–" : formatSite(site),
    ...[max_bytes, group_levels].map((value) => (value === null ? "–" : formatInteger(value))),
  ]);
  return rows.length ? createTable(["prefix", "home site", "max bytes", "group levels"], rows) : createNote("None.");
}

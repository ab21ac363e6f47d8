// Polls the API while the page is visible, and renders the panels.

import {
  createElement,
  createFailure,
  createNote,
  createPeerId,
  createTable,
  createTile,
  formatInteger,
  replaceContent,
  shortenPeerId,
} from "./dom.js";
import { updateRates } from "./rates.js";
import { drawTrace } from "./tree.js";

const POLL_INTERVAL_MS = 2000;
const REQUEST_TIMEOUT_MS = 12_000;
const MAX_LISTED_PEERS = 200;

/** The object of the last `GET /v1/status`. */
let status;
/** The inspected group. Each inspection has a new object, so that late answers for an earlier one are dropped. */
let selection;

async function fetchRoute(path) {
  // The API's tokens are visible ASCII, and `fetch` throws for some other characters.
  const token = sessionStorage.getItem("token")?.replace(/[^!-~]/g, "");
  const options = { headers: { authorization: `Bearer ${token}` }, signal: AbortSignal.timeout(REQUEST_TIMEOUT_MS) };
  const response = await fetch(path, options).catch((cause) => {
    throw new Error(`The node does not answer: ${cause.message}`);
  });
  if (response.status === 401) {
    setToken(null);
    throw new Error("The node refused the token.");
  }
  if (!response.ok) throw new Error((await response.json()).message);
  return response;
}

const fetchJson = async (path) => (await fetchRoute(path)).json();

function setToken(token) {
  if (token) sessionStorage.setItem("token", token);
  else sessionStorage.removeItem("token");
  document.querySelector("#login").hidden = Boolean(token);
  document.querySelector("main").hidden = !token;
}

async function refreshPage() {
  if (document.hidden || !sessionStorage.getItem("token")) return;
  let message = "";
  try {
    status = await fetchJson("v1/status");
    replaceContent("#identity", describeIdentity());
    replaceContent("#rates > div", updateRates(await (await fetchRoute("metrics")).text()));
    await Promise.all([refreshCluster(), selection && refreshMembers(selection)]);
  } catch (error) {
    message = error.message;
  }
  if (message) replaceContent("#identity");
  replaceContent("#error", message || []);
  document.body.classList.toggle("stale", Boolean(message));
}

function describeIdentity() {
  const { is_storage, is_controller, is_controller_leader, is_draining } = status.roles;
  const roles = [is_storage && "storage", is_controller && "controller", is_controller_leader && "leader"];
  const problem = [
    !status.is_ready && `not ready: ${status.not_ready_reason}`,
    is_draining && "draining",
    status.counters.storage_full && "storage full",
  ].find(Boolean);
  const details = [status.address, `site ${status.site}`, `host ${status.host}`, ...roles.filter(Boolean)];
  const state = createElement("strong", { class: problem ? "bad" : "good" }, problem ?? "ready");
  return [state, " · ", createElement("code", {}, status.peer_id), ` · ${details.join(" · ")}`];
}

/** The peer list is local, so it is shown even if the controllers do not answer. */
async function refreshCluster() {
  const requests = [fetchJson("v1/cluster"), fetchJson(`v1/peers?limit=${MAX_LISTED_PEERS}`)];
  const [cluster, page] = await Promise.allSettled(requests);
  replaceContent("#shards > div", cluster.value ? describeShards(cluster.value) : createFailure(cluster.reason));
  replaceContent("#peers > div", page.value ? describePeers(page.value, cluster.value) : createFailure(page.reason));
}

function describePeers(page, cluster) {
  const liveCounts = new Map(Object.entries(cluster?.live_peers_by_site ?? {}));
  const peersBySite = Map.groupBy(page.peers, (peer) => peer.site);
  const createBadge = ({ peer_id, address, state }) =>
    createElement("code", { class: `peer ${state}`, title: `${peer_id} ${address} ${state}` }, shortenPeerId(peer_id));
  const sites = [...new Set([...liveCounts.keys(), ...peersBySite.keys()])].sort();
  const rows = sites.map((site) => [
    site,
    cluster ? formatInteger(liveCounts.get(site) ?? 0) : "–",
    (peersBySite.get(site) ?? []).map(createBadge),
  ]);
  const note = createNote(`${MAX_LISTED_PEERS} peers are listed; listcast peer list prints all.`);
  return [createTable(["site", "live", "peers"], rows), ...(page.next_after === null ? [] : [note])];
}

function describeShards(cluster) {
  const createCount = (label, count, className) => createTile(label, formatInteger(count), count ? className : "good");
  const tiles = [
    createTile("total", formatInteger(cluster.shard_count)),
    createCount("unavailable", cluster.unavailable_shard_count, "bad"),
    createCount("under-replicated", cluster.under_replicated_shard_count, "warning"),
    createCount("moving", cluster.moving_shard_count, ""),
  ];
  const controllers = cluster.controllers.map(({ peer_id, is_leader, is_voter }, index) => [
    index ? ", " : "",
    createPeerId(peer_id),
    is_leader ? " (leader)" : is_voter ? "" : " (learner)",
  ]);
  const outages = Map.groupBy(cluster.unavailable_shards, ({ reason, awaited_peers }) =>
    [reason, ...awaited_peers.toSorted().map((peerId) => `awaits ${shortenPeerId(peerId)}`)].join("; "),
  );
  const rows = Array.from(outages, ([cause, shards]) => [formatInteger(shards.length), cause]);
  return [
    createElement("div", { class: "tiles" }, tiles),
    createNote("Controllers: ", ...controllers),
    ...(rows.length ? [createTable(["shards", "cause"], rows)] : []),
  ];
}

/** Returns whether the group could be read. */
async function refreshMembers(group) {
  try {
    // The summary is read last, so that no cursor is beyond its last sequence.
    const page = await fetchJson(`${group.path}/members`);
    const summary = await fetchJson(group.path);
    if (group === selection) replaceContent("#members", describeMembers(group.name, summary, page));
    return true;
  } catch (error) {
    if (group === selection) replaceContent("#members", createFailure(error));
    return false;
  }
}

function describeMembers(name, summary, { members, next_after }) {
  const computeLag = (member) => summary.last_sequence - Math.max(member.cursor, member.first_sequence - 1);
  const rows = members
    .toSorted((a, b) => computeLag(b) - computeLag(a))
    .map((member) => [createPeerId(member.peer_id), formatInteger(member.cursor), formatInteger(computeLag(member))]);
  const facts = [
    `Members: ${formatInteger(summary.member_count)}${next_after ? ` (the first ${rows.length} are listed)` : ""}.`,
    `Last sequence: ${formatInteger(summary.last_sequence)}.`,
    `Stored messages: ${formatInteger(summary.retained_message_count)}.`,
    "The lag is the number of messages that a member has not acknowledged.",
  ];
  const table = createTable(["member", "cursor", "lag"], rows);
  return [createElement("h3", {}, `Members of ${name}`), table, createNote(facts.join(" "))];
}

async function inspectGroup(name) {
  const group = { name, path: `v1/groups/${encodeURIComponent(name)}` };
  selection = group;
  replaceContent("#trace");
  if (name === "." || name === "..") {
    selection = undefined;
    return replaceContent("#members", createFailure(new Error(`A browser removes "${name}" from URLs; use the CLI.`)));
  }
  if (!(await refreshMembers(group))) return;
  const content = await fetchJson(`${group.path}/trace`)
    .then((trace) => drawTrace(trace, status.site))
    .catch(createFailure);
  if (group === selection) replaceContent("#trace", createElement("h3", {}, "Path of a send from this node"), content);
}

function handleSubmit(selector, handleValue) {
  document.querySelector(selector).addEventListener("submit", (event) => {
    event.preventDefault();
    handleValue(event.target.querySelector("input").value);
  });
}

/** Moves a token from the URL's fragment to the tab's storage, so that it is not shared with the URL. */
function loadToken() {
  setToken(new URLSearchParams(location.hash.slice(1)).get("token") ?? sessionStorage.getItem("token"));
  history.replaceState(null, "", location.pathname);
}

handleSubmit("#inspect", inspectGroup);
handleSubmit("#login", (token) => {
  setToken(token);
  refreshPage();
});
addEventListener("hashchange", loadToken);
loadToken();
for (;;) {
  await refreshPage();
  await new Promise((resolve) => setTimeout(resolve, POLL_INTERVAL_MS));
}

// Polls the API while the page is visible. Each panel has its own requests, so a slow one delays no other.

import { fetchJson, fetchRoute, setToken } from "./api.js";
import { describePeers, describeShards, fetchPeers, summarizeCluster } from "./cluster.js";
import { createElement, createFailure, createNote, formatInteger, replaceContent } from "./dom.js";
import { catchNotFound, describeGroups, describeMembers, fetchGroup, formatGroupPath } from "./group.js";
import { Poller } from "./poller.js";
import { describeRates, recordMetrics } from "./rates.js";
import { describeNamespaces, describeVersions } from "./settings.js";
import { drawTrace } from "./tree.js";

const RENDER_INTERVAL_MS = 500;
/** The time after which the result of a request that is not repeated is shown as outdated. */
const MAX_SNAPSHOT_AGE_MS = 10_000;

const status = new Poller(() => fetchJson("v1/status"));
const cluster = new Poller(() => fetchJson("v1/cluster"));
const peerList = new Poller(fetchPeers);
/** The poller and the rendering function of each panel, by its selector. */
const panels = new Map([
  ["#shards > div", [cluster, describeShards]],
  [
    "#peers > div",
    [peerList, (peers) => describePeers(peers, status.currentValue?.is_ready ? cluster.currentValue : undefined)],
  ],
  ["#rates > div", [new Poller(async () => recordMetrics(await (await fetchRoute("metrics")).text())), describeRates]],
  ["#versions > div", [new Poller(() => fetchJson("v1/cluster/upgrade")), describeVersions]],
  [
    "#namespaces > div",
    [new Poller(() => fetchJson("v1/namespaces")), (page) => describeNamespaces(page, cluster.currentValue)],
  ],
]);

function refreshPage() {
  if (document.hidden || !sessionStorage.getItem("token")) return;
  for (const [poller] of [[status], ...panels.values()]) poller.poll(renderPage);
  renderPage();
}

function renderPage() {
  const silence = status.value && !status.currentValue && `The node has not answered for ${status.ageSeconds} s.`;
  replaceContent("#error", status.error?.message || silence || []);
  replaceContent("#identity", status.currentValue ? describeIdentity(status.value) : []);
  if (!sessionStorage.getItem("token")) {
    for (const selector of ["#health", ...panels.keys()]) replaceContent(selector);
    return;
  }
  // A team's token reads no cluster status, so the page offers to replace it.
  document.querySelector("#login").hidden = cluster.error?.code !== "forbidden";
  const downCount = peerList.currentValue?.downCount ?? "0";
  // This includes the peers that the directory has removed after ten minutes.
  const absentCount = cluster.currentValue?.absent_peer_count ?? 0;
  const [className, summary] = cluster.currentValue
    ? summarizeCluster(cluster.value, downCount !== "0" || absentCount > 0)
    : ["unknown", `Unknown: ${cluster.error?.message ?? "no answer yet"}`];
  const age = cluster.value ? ` · last report ${cluster.ageSeconds} s ago` : [];
  // Only a leader of the controllers marks a peer down.
  const isCountKnown = cluster.currentValue && !cluster.value.outage;
  const downText = `peers down: ${isCountKnown ? downCount : "unknown"}`;
  const down =
    downCount === "0" && !cluster.value?.outage ? [] : [" · ", createElement("span", { class: "bad" }, downText)];
  const absent = absentCount ? ` · absent peers: ${formatInteger(absentCount)}` : [];
  replaceContent("#health", createElement("strong", { class: className }, summary), down, absent, age);
  for (const [selector, [poller, describeValue]] of panels) {
    replaceContent(
      selector,
      poller.error ? createFailure(poller.error) : poller.value ? describeValue(poller.value) : [],
    );
    document.querySelector(selector).classList.toggle("stale", !poller.currentValue && !poller.error);
  }
}

function describeIdentity(status) {
  const { is_storage, is_controller, is_controller_leader, is_draining } = status.roles;
  const roles = [is_storage && "storage", is_controller && "controller", is_controller_leader && "leader"];
  const problem = [
    !status.is_ready && `not ready: ${status.not_ready_reason}`,
    is_draining && "draining",
    status.counters.storage_full && "storage full",
  ].find(Boolean);
  const details = [
    status.address,
    `site ${status.site}`,
    `host ${status.host}`,
    `version ${status.version}`,
    ...roles.filter(Boolean),
  ];
  const state = createElement(
    "strong",
    { class: problem ? "bad" : cluster.currentValue && !cluster.value.outage ? "good" : "unknown" },
    problem ?? "ready",
  );
  return [state, " · ", createElement("code", {}, status.peer_id), ` · ${details.join(" · ")}`];
}

/** Shows the result of one request, with its time. A late result of an earlier call goes to a removed element. */
async function showSnapshot(selector, title, createContent) {
  const element = createElement("div", {}, createElement("h3", {}, `${title}, at ${new Date().toLocaleTimeString()}`));
  document.querySelector(selector).replaceChildren(element);
  element.append(...[await createContent().catch(createFailure)].flat());
  setTimeout(() => element.classList.add("stale"), MAX_SNAPSHOT_AGE_MS);
}

function inspectGroup(name) {
  document.querySelector("#inspect input").value = name;
  panels.set("#members", [new Poller(() => fetchGroup(name)), describeMembers]);
  refreshPage();
  const createTree = async () => drawTrace(await fetchJson(`${formatGroupPath(name)}/trace`), status.value?.site);
  showSnapshot("#trace", "Path of a send from this node", () =>
    catchNotFound(createTree(), () => createNote("No send can reach this group.")),
  );
  document.querySelector("#group").scrollIntoView({ block: "nearest" });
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
for (const button of document.querySelectorAll("[data-sort]")) {
  const createList = async () =>
    describeGroups(await fetchJson(`v1/groups?limit=10&sort=${button.dataset.sort}`), inspectGroup);
  button.addEventListener("click", () => showSnapshot("#groups", button.textContent, createList));
}
addEventListener("hashchange", loadToken);
loadToken();
refreshPage();
setInterval(refreshPage, RENDER_INTERVAL_MS);

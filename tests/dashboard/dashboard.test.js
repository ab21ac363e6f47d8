// Drives the dashboard in headless Chromium against a real cluster. The tests share the cluster and run in order.
//
// LISTCAST_EXECUTABLE and CHROMIUM_EXECUTABLE select the programs. SCREENSHOT_DIRECTORY receives screenshots.

import assert from "node:assert/strict";
import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { readFileSync, writeFileSync } from "node:fs";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { after, before, test } from "node:test";
import { setTimeout as sleep } from "node:timers/promises";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const TIMEOUT_MS = 60_000;
const PEER_COUNT = 9;
const SITES = ["frankfurt", "oregon", "virginia"];
const MARKUP = "<img src=x onerror=alert(1)>/?#%";
const executable =
  process.env.LISTCAST_EXECUTABLE ?? fileURLToPath(new URL("../../target/debug/listcast", import.meta.url));

const children = [];
const browserErrors = [];
let nodes;
let browser;
let page;

function startCommand(commandArguments, stdout = "ignore") {
  const child = spawn(executable, commandArguments, {
    stdio: ["ignore", stdout, "inherit"],
    env: { PATH: process.env.PATH },
  });
  children.push(child);
  return child;
}

function startRelay(name, site, ...extraArguments) {
  const directory = join(nodes[0].data_directory, "..");
  const paths = [`--data-dir=${join(directory, name)}`, `--secret-file=${join(directory, "secret")}`];
  const addresses = ["--listen=127.0.0.1:0", "--api=127.0.0.1:0", `--seed=${nodes[0].listen}`];
  return startCommand([
    "node",
    ...paths,
    ...addresses,
    `--site=${site}`,
    ...extraArguments,
    "--no-storage",
    "--log=error",
  ]);
}

function runCommand(node, ...commandArguments) {
  const allArguments = [...commandArguments, "--json", "--data-dir", node.data_directory];
  return JSON.parse(execFileSync(executable, allArguments, { env: {} }));
}

const readToken = (node) => readFileSync(join(node.data_directory, "api.token"), "utf8").trim();

async function sendMessage(group) {
  const url = `http://${nodes[0].api}/v1/groups/${encodeURIComponent(group)}/messages`;
  const headers = { authorization: `Bearer ${readToken(nodes[0])}` };
  const response = await fetch(url, { method: "POST", headers, body: "hello" });
  assert.equal(response.status, 200, await response.text());
}

async function retryUntilPassed(check) {
  for (const deadline = Date.now() + TIMEOUT_MS; ; await sleep(50)) {
    try {
      return await check();
    } catch (error) {
      if (Date.now() > deadline) throw error;
    }
  }
}

const readRows = (selector) =>
  page
    .locator(`${selector} tbody tr`)
    .evaluateAll((rows) => rows.map((row) => [...row.cells].map((cell) => cell.textContent)));

const readTile = (label) =>
  page
    .locator(".tile", { has: page.getByText(label, { exact: true }) })
    .locator("strong")
    .textContent();

async function assertNothingIsGreen() {
  assert.deepEqual(await page.locator(":is(.good, .up):not(.stale *)").allTextContents(), []);
}

async function inspectGroup(name) {
  await page.getByLabel("Group").fill(name);
  await page.getByRole("button", { name: "Inspect and trace" }).click();
}

async function saveScreenshot(name) {
  const directory = process.env.SCREENSHOT_DIRECTORY;
  if (directory) await page.screenshot({ path: join(directory, `${name}.png`), fullPage: true });
}

before(async () => {
  const cluster = startCommand(["cluster", "up", "--json", `--nodes=${PEER_COUNT}`, `--sites=${SITES}`], "pipe");
  const [line] = await once(createInterface(cluster.stdout), "line", { signal: AbortSignal.timeout(3 * TIMEOUT_MS) });
  nodes = JSON.parse(line).nodes;
  const executablePath =
    process.env.CHROMIUM_EXECUTABLE ?? execFileSync("sh", ["-c", "command -v chromium"], { encoding: "utf8" }).trim();
  browser = await chromium.launch({ executablePath });
  page = await browser.newPage({ viewport: { width: 1200, height: 600 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => browserErrors.push(error.message));
  page.on("console", (message) => {
    if (message.type() === "error" && !message.text().startsWith("Failed to load resource"))
      browserErrors.push(message.text());
  });
  page.on("request", (request) => {
    if (new URL(request.url()).host !== nodes[0].api) browserErrors.push(`requested ${request.url()}`);
  });
});

after(async () => {
  await browser?.close();
  for (const child of children) child.kill();
  assert.deepEqual(browserErrors, []);
});

test("the page shows nothing without the right token", async () => {
  await page.goto(`http://${nodes[0].api}/`);
  await page.getByLabel("API token").fill("wrong");
  await page.getByRole("button", { name: "Connect" }).click();
  await page.getByText("The node refused the token.").waitFor();
  assert.ok(await page.locator("main").isHidden());
  await saveScreenshot("login");
  await page
    .getByLabel("API token")
    .fill(runCommand(nodes[0], "token", "create", "--prefix=team/", "--rights=read").token);
  await page.getByRole("button", { name: "Connect" }).click();
  await page.locator("#health", { hasText: "monitor.token" }).waitFor();
  await page.getByLabel("API token").fill(` ${readToken(nodes[0])} `);
  await page.getByRole("button", { name: "Connect" }).click();
  await page.locator("#identity", { hasText: nodes[0].peer_id }).waitFor();
});

test("the printed URL logs in, and the token leaves the address bar", async () => {
  await page.evaluate(() => sessionStorage.clear());
  await page.goto("about:blank");
  await page.goto(runCommand(nodes[0], "dashboard").url);
  await page.locator("#identity", { hasText: nodes[0].peer_id }).waitFor();
  assert.equal(page.url(), `http://${nodes[0].api}/`);
});

test("peers are listed by site, and the shards are healthy", async () => {
  await retryUntilPassed(async () => {
    assert.deepEqual(
      (await readRows("#peers")).map((row) => row.slice(0, 2)),
      SITES.map((site) => [site, "3"]),
    );
    assert.deepEqual(await Promise.all(["total", "unavailable", "under-replicated"].map(readTile)), ["8", "0", "0"]);
  });
  assert.equal(await page.locator(".peer.up").count(), PEER_COUNT);
  await page.locator("#health:has(.good)", { hasText: /Healthy.*last report \d s ago/ }).waitFor();
  await page.locator("#health", { hasText: "it can lose 3 more hosts, or any one site" }).waitFor();
});

test("the releases and the namespaces are listed", async () => {
  const { version } = runCommand(nodes[0], "status");
  runCommand(nodes[0], "namespace", "create", MARKUP, "--site=oregon", "--max-bytes=2KB");
  await retryUntilPassed(async () => {
    assert.deepEqual(await readRows("#namespaces"), [[MARKUP, "oregon", "2,000", "–"]]);
    assert.deepEqual(await readRows("#versions"), [[version, "4 to 6", String(PEER_COUNT), "0"]]);
  });
});

test("sends show in the rates, in the members' lag and in the tree", async () => {
  runCommand(nodes[0], "group", "create", "lobby", ...nodes.map((node) => `--member=${node.peer_id}`));
  // The last member has no subscriber, so it lags.
  for (const node of nodes.slice(0, -1)) startCommand(["listen", "--data-dir", node.data_directory]);
  await inspectGroup("lobby");
  let sendCount = 0;
  const sendBatch = async () => {
    await Promise.all(Array.from({ length: 5 }, () => sendMessage("lobby")));
    sendCount += 5;
  };
  // A screenshot needs a full window of samples.
  for (const end = Date.now() + (process.env.SCREENSHOT_DIRECTORY ? 62_000 : 0); Date.now() < end; await sleep(50))
    await sendBatch();
  await retryUntilPassed(async () => {
    await sendBatch();
    for (const label of ["sends/s", "deliveries/s", "send p50, ms", "send p99, ms"]) {
      assert.ok(Number.parseFloat(await readTile(label)) > 0, label);
    }
  });
  assert.equal(await readTile("failed sends/s"), "0");

  await inspectGroup("lobby");
  await retryUntilPassed(async () => {
    const [first, ...others] = await readRows("#members");
    const count = sendCount.toLocaleString("en");
    assert.deepEqual(first, [nodes.at(-1).peer_id.slice(0, 8), "0", count]);
    assert.deepEqual(
      others.map((row) => row.slice(1)),
      Array(PEER_COUNT - 1).fill([count, "0"]),
    );
  });
  const boxes = page.locator(".tree g");
  await boxes.first().waitFor();
  const titles = await boxes.locator("title").allTextContents();
  assert.deepEqual(titles.sort(), nodes.map((node, index) => `${node.peer_id} ${SITES[index % SITES.length]}`).sort());
  assert.equal(await boxes.filter({ hasText: "sub-list 3" }).count(), 2, "each remote site receives one copy");
  assert.equal(await page.locator(".tree path").count(), PEER_COUNT - 1);
  await page.getByText(`No subscriber at 1 of the members, including ${nodes.at(-1).peer_id.slice(0, 8)}.`).waitFor();
  await saveScreenshot("dashboard");
});

test("a narrow window needs no horizontal scrolling", async () => {
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await saveScreenshot("narrow");
  await page.setViewportSize({ width: 1200, height: 600 });
});

test("the lag counts the stored messages that a member is owed", async () => {
  const [peerId, member] = [nodes.at(-1).peer_id, `--peer=${nodes.at(-1).peer_id}`];
  const waitForLag = (lag) => retryUntilPassed(async () => assert.equal((await readRows("#members"))[0]?.[2], lag));
  runCommand(nodes[0], "group", "create", "rejoined", `--member=${peerId}`);
  for (let index = 0; index < 3; index++) await sendMessage("rejoined");
  runCommand(nodes[0], "group", "leave", "rejoined", member);
  runCommand(nodes[0], "group", "join", "rejoined", member);
  await inspectGroup("rejoined");
  await waitForLag("3");
  runCommand(nodes[0], "group", "purge", "rejoined");
  await sendMessage("rejoined");
  await waitForLag("1");
});

test("each member that is not up is marked", async () => {
  const members = Array.from({ length: 20 }, (_, index) => `--member=${index.toString(16).padStart(32, "e")}`);
  runCommand(nodes[0], "group", "create", "departed", `--member=${nodes[0].peer_id}`, ...members);
  await inspectGroup("departed");
  await retryUntilPassed(async () => {
    const rows = await readRows("#members");
    assert.deepEqual([rows.length, rows.filter(([member]) => member.endsWith(" down")).length], [21, 20]);
  });
});

test("devices are told apart, and are not marked as down", async () => {
  const members = ["1", "2"].map((digit) => ({
    peer_id: "de71ce0000".padEnd(32, digit),
    cursor: 0,
    owed_message_count: 0,
  }));
  await page.route("**/departed/members", (route) => route.fulfill({ json: { members, next_after: null } }));
  await inspectGroup("departed");
  await retryUntilPassed(async () => {
    assert.deepEqual(
      (await readRows("#members")).map(([member]) => member),
      ["device …11111111", "device …22222222"],
    );
  });
  await page.unrouteAll({ behavior: "wait" });
});

test("a peer that the directory has removed is counted as absent", async () => {
  // The directory removes a peer only after ten minutes, so the count is mocked.
  await page.route("**/v1/cluster", async (route) => {
    const cluster = await (await route.fetch()).json();
    assert.equal(cluster.absent_peer_count, 0);
    await route.fulfill({ json: { ...cluster, absent_peer_count: 1 } });
  });
  await page.locator("#health", { hasText: /^Storage is healthy.*absent peers: 1/ }).waitFor();
  await page.unrouteAll({ behavior: "wait" });
});

test("a listed group opens with its exact name, and a deleted one shows who holds its backlog", async () => {
  for (const name of [" two  spaces", "gone"]) {
    runCommand(nodes[0], "group", "create", name, `--member=${nodes.at(-1).peer_id}`);
    await sendMessage(name);
  }
  runCommand(nodes[0], "group", "delete", "gone");
  await page.getByRole("button", { name: "Largest backlogs" }).click();
  await page.locator("#groups td", { hasText: "gone (deleted)" }).waitFor();
  const button = page.locator("#groups button", { hasText: "two spaces" });
  assert.equal(await button.innerText(), " two  spaces");
  await button.click();
  await page.getByRole("heading", { name: "Members of two spaces" }).waitFor();
  await page.locator("#groups button", { hasText: "gone" }).click();
  await page.getByRole("heading", { name: "Members of gone (deleted)" }).waitFor();
  const holder = page.locator("#members tr", { hasText: "left" });
  assert.match(await holder.innerHTML(), new RegExp(nodes.at(-1).peer_id));
  assert.equal(await holder.locator("td").last().innerText(), "1");
  await page.evaluate(() => scrollTo(0, 0));
  await button.dispatchEvent("click");
  const heading = page.getByRole("heading", { name: "Members of two spaces" });
  const { y } = await heading.boundingBox();
  assert.ok(y >= 0 && y < page.viewportSize().height, `the heading is at ${y}`);
  await inspectGroup("gone");
  await page.getByRole("heading", { name: "Members of gone (deleted)" }).waitFor();
});

test("group, site and host names stay text", async () => {
  const relay = startRelay("relay", MARKUP, `--host=host${MARKUP}`);
  const badge = page.locator("#peers tr", { hasText: MARKUP }).locator(".peer", { hasText: `host${MARKUP}` });
  const [peerId] = (await badge.getAttribute("title")).split(" ");
  await inspectGroup(MARKUP);
  await page.locator("#members .bad").waitFor();
  runCommand(nodes[0], "group", "create", MARKUP, `--member=${peerId}`);
  await inspectGroup(MARKUP);
  await page.getByRole("heading", { name: `Members of ${MARKUP}` }).waitFor();
  await page.locator(".tree g", { hasText: MARKUP }).waitFor();
  assert.equal(await page.locator("img").count(), 0);
  relay.kill();
  await page.locator("#peers .peer.down").waitFor();
  await page.locator("#health .warning", { hasText: "Storage is healthy" }).waitFor();
  await page.emulateMedia({ colorScheme: "dark" });
  await saveScreenshot("markup");
});

test("unavailable shards and an incomplete trace are shown", async () => {
  // These states last too briefly in a real cluster, so real answers are altered.
  const alterAnswer = (pattern, alter) =>
    page.route(pattern, async (route) => route.fulfill({ json: alter(await (await route.fetch()).json()) }));
  const outage = { reason: "none of its replicas is live", awaited_peers: [nodes[1].peer_id] };
  await alterAnswer("**/v1/cluster", (cluster) => ({
    ...cluster,
    unavailable_shard_count: 2,
    unavailable_shards: [8, 11].map((shard) => ({ ...outage, shard })),
  }));
  await alterAnswer("**/trace", (trace) => {
    const relay = trace.hops.find((hop) => hop.hop_count === 1 && hop.destination_count === 3);
    return { ...trace, hops: trace.hops.filter((hop) => hop !== relay), missing: [relay.peer_id] };
  });
  await inspectGroup("lobby");
  await page.locator(".tree g.incomplete", { hasText: "no report" }).waitFor();
  await page.getByText("No report from 1 of the members").waitFor();
  const expected = [["8, 11", `none of its replicas is live; awaits ${nodes[1].peer_id.slice(0, 8)}`]];
  await retryUntilPassed(async () => assert.deepEqual(await readRows("#shards"), expected));
  await saveScreenshot("degraded");
  await page.unrouteAll({ behavior: "wait" });
});

test("a degraded cluster shows what it can still lose, and the health of its segments", async () => {
  const segments = { segment_count: 7, byte_count: 3 * 2 ** 20, under_replicated_count: 2, lowest_copy_count: 1 };
  const changes = {
    under_replicated_shard_count: 1,
    tolerated_host_loss_count: 0,
    critical_sites: ["oregon"],
    segments,
  };
  const home_sites = { oregon: { shard_count: 2, away_shard_count: 1 } };
  await page.route("**/v1/cluster", async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), ...changes, home_sites } }),
  );
  const hasText = /^Degraded.*0 more hosts, or one of the sites frankfurt, virginia, but not oregon/;
  await page.locator("#health", { hasText }).waitFor();
  const labels = ["sealed segments", "sealed MiB", "segments that lack copies", "fewest copies"];
  assert.deepEqual(await Promise.all(labels.map(readTile)), ["7", "3", "2", "1"]);
  await page.locator("#namespaces td", { hasText: "oregon (1 of 2 shards led elsewhere)" }).waitFor();
  await page.unrouteAll({ behavior: "wait" });
});

test("up to 100 peers that were down stay after their removal, unless they are live again", async () => {
  // The directory removes a peer only after ten minutes, so the route is mocked.
  const createPeers = (firstIndex, length, state) =>
    Array.from({ length }, (_, offset) => firstIndex + offset).map((index) => ({
      peer_id: index.toString(16).padStart(32, "0"),
      host: `mock-${index}`,
      address: "127.0.0.1:1",
      site: "mock",
      state,
    }));
  let laterPeers = createPeers(200, 150, "down");
  await page.route("**/v1/peers?*", (route) => {
    const { state, peer_ids, limit = 1000 } = Object.fromEntries(new URL(route.request().url()).searchParams);
    const peers = [...createPeers(0, 200, "up"), ...laterPeers].filter(
      (peer) => (!state || peer.state === state) && (!peer_ids || peer_ids.split(",").includes(peer.peer_id)),
    );
    const next_after = peers.length > limit ? limit - 1 : null;
    return route.fulfill({ json: { peers: peers.slice(0, limit), sites: ["mock"], next_after } });
  });
  const waitForCount = (selector, expected) =>
    retryUntilPassed(async () => assert.equal(await page.locator(selector).count(), expected));
  await page.reload();
  await waitForCount(".peer.down", 150);
  laterPeers = [];
  await waitForCount(".peer.removed:not(.up)", 100);
  const badge = page.getByText("mock-200 127.0.0.1:1 (down, removed)");
  await badge.waitFor();
  laterPeers = createPeers(200, 1, "up");
  await waitForCount(".peer.removed", 99);
  assert.equal(await badge.count(), 0);
  await page.unrouteAll({ behavior: "wait" });
  await page.reload();
  await page.locator("#health", { hasText: /^(Healthy|Storage is healthy)/ }).waitFor();
});

test("a paused node is shown as unknown, and a blocked request delays no other panel", async () => {
  process.kill(nodes[0].process_id, "SIGSTOP");
  try {
    await page
      .getByRole("alert")
      .getByText(/The node has not answered for \d s/)
      .waitFor();
    await retryUntilPassed(assertNothingIsGreen);
  } finally {
    process.kill(nodes[0].process_id, "SIGCONT");
  }
  await page.route("**/members", () => {});
  await inspectGroup("lobby");
  await page.locator("#health", { hasText: /^(Healthy|Storage is healthy)/ }).waitFor();
  assert.deepEqual(await readRows("#members"), []);
  await page.unrouteAll();
});

test("the only lagging member of a large group is shown, and so is its group's backlog", async () => {
  const laggingPeer = "f".repeat(32);
  const path = join(nodes[0].data_directory, "..", "members.txt");
  const laterPeers = Array.from({ length: 1200 }, (_, index) => index.toString(16).padStart(32, "0"));
  writeFileSync(path, [laggingPeer, ...laterPeers].join("\n"));
  runCommand(nodes[0], "group", "create", "large", `--member=${laggingPeer}`);
  await sendMessage("large");
  runCommand(nodes[0], "group", "sync", "large", path);
  await inspectGroup("large");
  await retryUntilPassed(async () => assert.deepEqual((await readRows("#members"))[0], ["ffffffff down", "–", "1"]));
  await page.getByRole("button", { name: "Largest backlogs" }).click();
  await page.locator("#groups tr", { hasText: /^large1,20137/ }).waitFor();
});

test("a peer that is down is shown among more than 200", async () => {
  const relays = Array.from({ length: 200 }, (_, index) => startRelay(`relay-${index}`, "edge"));
  await page.locator("#peers tr", { hasText: /^edge200/ }).waitFor();
  const lastRelay = startRelay("last-relay", "last");
  await page.locator("#peers tr", { hasText: /^last1/ }).waitFor();
  lastRelay.kill("SIGKILL");
  await page
    .locator("#peers tr", { hasText: /^last0/ })
    .locator(".peer.down")
    .waitFor();
  await page.locator("#health", { hasText: /peers down: [1-9]/ }).waitFor();
  const rows = await readRows("#peers");
  assert.ok(rows.findIndex(([site]) => site === "last") < rows.findIndex(([site]) => site === "edge"));
  // The directory drops a peer only after ten minutes, so the answer is altered.
  await page.route("**/v1/peers?*", async (route) =>
    route.fulfill({ json: { ...(await (await route.fetch()).json()), peers: [] } }),
  );
  await page.reload();
  await page.locator("#peers tr", { hasText: /^last0$/ }).waitFor();
  await page.unrouteAll({ behavior: "wait" });
  await saveScreenshot("large");
  await Promise.all(relays.map((relay) => relay.kill() && once(relay, "exit")));
});

test("a node that reaches no other shows nothing as healthy", async () => {
  for (const node of nodes.slice(1)) process.kill(node.process_id, "SIGSTOP");
  try {
    await page.locator(".peer.unknown").first().waitFor();
    await retryUntilPassed(assertNothingIsGreen);
    await saveScreenshot("partition");
  } finally {
    for (const node of nodes.slice(1)) process.kill(node.process_id, "SIGCONT");
  }
  await page.locator("#health", { hasText: /^(Healthy|Storage is healthy)/ }).waitFor();
});

test("an outage of the controllers and of the node is shown", async () => {
  for (const node of nodes.slice(1)) process.kill(node.process_id, "SIGKILL");
  await page.locator("#health", { hasText: /^(Failing|Unknown)/ }).waitFor();
  await page.locator("#health", { hasText: "peers down: unknown" }).waitFor();
  await retryUntilPassed(assertNothingIsGreen);
  assert.ok((await page.locator("#peers .peer").count()) >= PEER_COUNT);
  process.kill(nodes[0].process_id, "SIGKILL");
  await page.getByRole("alert").getByText("The node does not answer").waitFor();
  await saveScreenshot("outage");
});

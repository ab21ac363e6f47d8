// Drives the chat, and so mqtt.js, in headless Chromium. LISTCAST_EXECUTABLE and CHROMIUM_EXECUTABLE select the programs.

import assert from "node:assert/strict";
import { execSync, spawn } from "node:child_process";
import { once } from "node:events";
import { createInterface } from "node:readline";
import { test } from "node:test";
import { fileURLToPath } from "node:url";
import { chromium } from "playwright-core";

const TIMEOUT_MS = 60_000;
const resolvePath = (path) => fileURLToPath(new URL(path, import.meta.url));

async function sendMessage(page, text) {
  await page.getByLabel("Message").fill(text);
  await page.getByRole("button", { name: "Send" }).click();
}

async function assertLines(page, expectedLines) {
  await page.getByText(expectedLines.at(-1), { exact: true }).waitFor();
  assert.deepEqual(await page.locator("#messages li").allTextContents(), expectedLines);
}

const waitForPresence = (page, names) => page.locator("#presence").getByText(names, { exact: true }).waitFor();

test("users see each message once through a killed node, an absence, a second browser and a second tab", async (context) => {
  const server = spawn(process.execPath, [resolvePath("server.js")], {
    stdio: ["ignore", "pipe", "inherit"],
    env: { LISTCAST_EXECUTABLE: resolvePath("../../target/debug/listcast"), ...process.env, BROWSER: "true" },
  });
  context.after(() => server.kill());
  const [url] = await once(createInterface(server.stdout), "line", { signal: AbortSignal.timeout(TIMEOUT_MS) });
  const executablePath = process.env.CHROMIUM_EXECUTABLE ?? execSync("command -v chromium").toString().trim();
  const browser = await chromium.launch({ executablePath });
  context.after(() => browser.close());
  const profile = await browser.newContext();
  const openChat = async (user, browserContext = profile) => {
    const page = await browserContext.newPage();
    page.setDefaultTimeout(TIMEOUT_MS);
    await page.goto(url);
    await page.getByLabel("Name").fill(user);
    await page.getByRole("button", { name: "Join" }).click();
    return page;
  };

  const [alice, bob] = [await openChat("alice"), await openChat("bob")];
  for (const page of [alice, bob]) await waitForPresence(page, "alice, bob");
  const lines = ["alice: <b>hello</b>"];
  await sendMessage(alice, "<b>hello</b>");
  await assertLines(bob, lines);

  const status = await alice.getByRole("status").textContent();
  await alice.getByRole("button", { name: "Kill this node" }).click();
  for (let index = 0; index < 10; index++) {
    await sendMessage(alice, `message ${index}`);
    lines.push(`alice: message ${index}`);
  }
  await alice.getByRole("status").filter({ hasText: "Connected to", hasNotText: status }).waitFor();
  for (const page of [alice, bob]) await assertLines(page, lines);

  await bob.close();
  await waitForPresence(alice, "alice");
  await sendMessage(alice, "while bob is away");
  lines.push("alice: while bob is away");
  await assertLines(alice, lines);
  const returnedBob = await openChat("bob");
  await assertLines(returnedBob, lines);
  for (const page of [alice, returnedBob]) await waitForPresence(page, "alice, bob");

  const secondBob = await openChat("bob", await browser.newContext());
  await waitForPresence(secondBob, "alice, bob");
  await sendMessage(secondBob, "from another browser");
  lines.push("bob: from another browser");
  await assertLines(secondBob, lines.slice(-1));
  await returnedBob.reload();
  await sendMessage(returnedBob, "after a reload");
  lines.push("bob: after a reload");
  await assertLines(returnedBob, lines);

  await assertLines(await openChat("alice"), lines);
  await alice.getByText("alice has opened the chat in another tab.").waitFor();
  const carol = await openChat("a/#");
  await carol.getByText("A name has 1 to 32 letters").waitFor();
  // This name has combining marks.
  await carol.getByLabel("Name").fill("नमस्ते");
  await carol.route("**/login?*", (route) => route.abort());
  await carol.getByRole("button", { name: "Join" }).click();
  await sendMessage(carol, "while connecting");
  await carol.getByText("Sending: while connecting").waitFor();
  await returnedBob.locator("#messages").evaluate((list) => {
    list.style.height = "2rem";
    list.scrollTop = 0;
  });
  await carol.unrouteAll();
  await assertLines(returnedBob, [...lines, "नमस्ते: while connecting"]);
  assert.equal(await returnedBob.locator("#messages").evaluate((list) => list.scrollTop), 0);
  await carol.getByText("Sending: while connecting").waitFor({ state: "detached" });
});

// Starts a cluster, serves the chat's page, and issues its tokens. No message passes through this program.
//
// LISTCAST_EXECUTABLE selects the nodes' program, and BROWSER the one that opens the page.

import { spawn } from "node:child_process";
import { once } from "node:events";
import { mkdtempSync, readFileSync, rmSync, writeFileSync } from "node:fs";
import { createServer } from "node:http";
import { createRequire } from "node:module";
import { tmpdir } from "node:os";
import { dirname, join } from "node:path";
import { fileURLToPath } from "node:url";
import { exportJWK, generateKeyPair, SignJWT } from "jose";
import { startCluster } from "./cluster.js";

const resolvePath = (path) => fileURLToPath(new URL(path, import.meta.url));
const mqttDirectory = dirname(createRequire(import.meta.url).resolve("mqtt/package.json"));
const FILES = new Map([
  ["/", ["text/html; charset=utf-8", resolvePath("index.html")]],
  ["/chat.js", ["text/javascript", resolvePath("chat.js")]],
  ["/mqtt.js", ["text/javascript", join(mqttDirectory, "dist/mqtt.esm.js")]],
]);

const directory = mkdtempSync(join(tmpdir(), "listcast-chat-"));
process.on("exit", () => rmSync(directory, { recursive: true, maxRetries: 5 }));
for (const signal of ["SIGINT", "SIGTERM", "SIGHUP"]) process.on(signal, () => process.exit());

const { privateKey, publicKey } = await generateKeyPair("ES256");
writeFileSync(join(directory, "keys.json"), JSON.stringify({ keys: [await exportJWK(publicKey)] }));
const executable = process.env.LISTCAST_EXECUTABLE ?? resolvePath("../../target/demo/listcast");
const nodes = await startCluster(executable, directory);

/** A real application checks the user's credentials first. */
function createToken(user) {
  return new SignJWT({ publish: ["chat/messages", `chat/presence/${user}`], subscribe: ["chat/#"] })
    .setProtectedHeader({ alg: "ES256" })
    .setSubject(user)
    .setAudience("listcast")
    .setIssuedAt()
    .setExpirationTime("1h")
    .sign(privateKey);
}

const server = createServer(async (request, response) => {
  const [path, query] = request.url.split("?");
  const { user = "", node } = Object.fromEntries(new URLSearchParams(query));
  const sendResponse = (status, type, body) => response.writeHead(status, { "Content-Type": type }).end(body);
  if (FILES.has(path)) {
    const [type, file] = FILES.get(path);
    sendResponse(200, type, readFileSync(file));
  } else if (path === "/login" && /^[\p{L}\p{M}\p{N}_-]{1,32}$/u.test(user)) {
    const body = { token: await createToken(user), nodes: nodes.map(({ name, url }) => ({ name, url })) };
    sendResponse(200, "application/json", JSON.stringify(body));
  } else if (path === "/login") {
    sendResponse(400, "text/plain", "A name has 1 to 32 letters, digits, _ or -.");
  } else if (path === "/kill" && request.method === "POST") {
    nodes.find(({ name }) => name === node)?.process.kill("SIGKILL");
    sendResponse(200, "text/plain", "");
  } else {
    sendResponse(404, "text/plain", "Not found");
  }
});
await once(server.listen(0, "127.0.0.1"), "listening");
const url = `http://127.0.0.1:${server.address().port}/`;
console.log(url);
spawn(process.env.BROWSER ?? "xdg-open", [url], { stdio: "ignore" }).on("error", () => console.log("Open that URL."));

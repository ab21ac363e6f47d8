// Runs three nodes with MQTT over WebSocket, and restarts each one that exits.

import { execFileSync, spawn } from "node:child_process";
import { once } from "node:events";
import { join } from "node:path";
import { createInterface } from "node:readline";
import { setTimeout as sleep } from "node:timers/promises";

const NODE_COUNT = 3;
const RESTART_DELAY_MS = 5000;

async function startNode(executable, directory, nodes, node) {
  const seeds = nodes.filter((other) => other !== node && other.address).map((other) => `--seed=${other.address}`);
  const options = [`--data-dir=${join(directory, node.name)}`, `--runtime-dir=${join(directory, "run")}`];
  options.push(`--secret-file=${join(directory, "secret")}`, `--mqtt-jwks=${join(directory, "keys.json")}`);
  options.push(`--host=${node.name}`, `--listen=${node.address ?? "127.0.0.1:0"}`, "--api=127.0.0.1:0", ...seeds);
  node.process = spawn(executable, ["node", "--json", "--mqtt-websocket=127.0.0.1:0", ...options], {
    stdio: ["ignore", "ignore", "pipe"],
    env: {},
  });
  // The log has the ports that the node has selected.
  await new Promise((resolve, reject) => {
    let lastLine;
    node.process.once("close", () => reject(new Error(`${node.name} has exited: ${lastLine}`)));
    createInterface(node.process.stderr).on("line", (line) => {
      lastLine = line;
      const entry = line.startsWith("{") ? JSON.parse(line) : {};
      if (entry.message === "serving the API") node.address = entry.listen;
      if (entry.message !== "serving MQTT") return;
      node.url = `ws://${entry.address}`;
      resolve();
    });
  });
}

/** Returns the nodes, once the cluster tolerates the loss of one. `directory` must have `keys.json`. */
export async function startCluster(executable, directory) {
  const nodes = Array.from({ length: NODE_COUNT }, (_, index) => ({ name: `node-${index}` }));
  const runCommand = (...command) =>
    execFileSync(executable, [...command, "--json", `--data-dir=${join(directory, nodes[0].name)}`], { env: {} });
  const superviseNode = async (node) => {
    for (;;) {
      await once(node.process, "exit");
      await sleep(RESTART_DELAY_MS);
      await startNode(executable, directory, nodes, node);
    }
  };
  process.prependListener("exit", () => {
    for (const node of nodes) node.process?.kill("SIGKILL");
  });
  runCommand("init", `--secret-file=${join(directory, "secret")}`);
  for (const node of nodes) await startNode(executable, directory, nodes, node);
  const isSettled = ({ cluster }) =>
    cluster?.tolerated_host_loss_count > 0 &&
    cluster.controllers.filter(({ is_voter }) => is_voter).length === NODE_COUNT;
  while (!isSettled(JSON.parse(runCommand("status")))) await sleep(200);
  nodes.forEach(superviseNode);
  return nodes;
}

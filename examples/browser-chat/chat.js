// A chat over MQTT. Each message is shown once, also after a reload, an absence or the loss of a node.

import mqtt from "./mqtt.js";

const MAX_LINE_COUNT = 500;
const SESSION_TAKEN_OVER = 0x8e;
const user = new URLSearchParams(location.search).get("user")?.normalize() ?? null;
const presenceTopic = `chat/presence/${user}`;
const findElement = (selector) => document.querySelector(selector);
// The lines, the last position and the unconfirmed messages are stored together, so they always agree.
const state = JSON.parse(localStorage.getItem(`chat/${user}`)) ?? { lines: [], position: "0", outbox: [] };
// Each browser keeps its own lines, so it needs its own session.
state.clientId ??= crypto.randomUUID();
const presence = new Map();
let client;

function saveState() {
  state.lines = state.lines.slice(-MAX_LINE_COUNT);
  localStorage.setItem(`chat/${user}`, JSON.stringify(state));
}

function renderLines(list, lines) {
  list.replaceChildren(...lines.map((line) => Object.assign(document.createElement("li"), { textContent: line })));
}

function renderPage() {
  const list = findElement("#messages");
  const { scrollTop } = list;
  const isAtEnd = scrollTop + list.clientHeight >= list.scrollHeight - 1;
  renderLines(list, state.lines);
  list.scrollTop = isAtEnd ? list.scrollHeight : scrollTop;
  renderLines(
    findElement("#outbox"),
    state.outbox.map(({ text }) => `Sending: ${text}`),
  );
  const names = [...presence].filter(([, entry]) => entry.isOnline).map(([name]) => name);
  findElement("#presence").textContent = names.sort().join(", ");
}

function handleMessage(topic, payload, { properties }) {
  const { position, sender } = properties.userProperties;
  if (topic !== "chat/messages") {
    // The backlog may follow a newer retained value.
    const isNewer = BigInt(position) > (presence.get(sender)?.position ?? 0n);
    if (isNewer) presence.set(sender, { position: BigInt(position), isOnline: payload.length > 0 });
    // This is the will of another browser of the user.
    if (isNewer && sender === user && payload.length === 0) publishPresence();
  } else if (BigInt(position) > BigInt(state.position)) {
    state.position = position;
    state.lines.push(`${sender}: ${payload}`);
    saveState();
  }
  renderPage();
}

function publishMessage({ key, text }) {
  const properties = { userProperties: { "idempotency-key": key } };
  client.publish("chat/messages", text, { qos: 1, properties }, (error) => {
    if (error) return;
    state.outbox = state.outbox.filter((message) => message.key !== key);
    saveState();
    renderPage();
  });
}

function publishPresence() {
  client?.publish(presenceTopic, "online", { qos: 1, retain: true });
}

function handleConnect({ sessionPresent }) {
  if (!sessionPresent) {
    presence.clear();
    if (state.position !== "0") state.lines.push("(You were away for so long that messages may be missing.)");
  }
  // A repeated subscribe keeps the backlog, and sends the retained values again.
  client.subscribe("chat/#", { qos: 1 });
  publishPresence();
  state.outbox.forEach(publishMessage);
  renderPage();
}

/** Returns the reason code with which the node has ended the connection, if it has sent one. */
function runConnection({ name, url }, token) {
  const connection = mqtt.connect(url, {
    protocolVersion: 5,
    clientId: state.clientId,
    clean: false,
    username: "jwt",
    password: token,
    keepalive: 10,
    reconnectPeriod: 0,
    properties: { sessionExpiryInterval: 86_400, userProperties: { "listcast-metadata": "true" } },
    will: { topic: presenceTopic, payload: "", qos: 1, retain: true, properties: { willDelayInterval: 2 } },
  });
  connection.on("message", handleMessage).on("error", console.warn);
  connection.on("connect", (answer) => {
    client = connection;
    findElement("#status").textContent = `Connected to ${name}`;
    Object.assign(findElement("#kill"), {
      hidden: false,
      onclick: () => fetch(`kill?node=${name}`, { method: "POST" }),
    });
    handleConnect(answer);
  });
  return new Promise((resolve) => {
    connection.on("disconnect", ({ reasonCode }) => resolve(reasonCode)).on("close", resolve);
  }).finally(() => {
    client = undefined;
    connection.end(true);
    findElement("#status").textContent = "Connecting";
    findElement("#kill").hidden = true;
  });
}

/** Tries the nodes in turn, and returns why it has stopped. */
async function stayConnected() {
  for (let attempt = Math.floor(Math.random() * 100); ; attempt++) {
    const response = await fetch(`login?${new URLSearchParams({ user })}`).catch(console.warn);
    if (response?.status === 400) return response.text();
    if (response?.ok) {
      const { token, nodes } = await response.json();
      const reasonCode = await runConnection(nodes[attempt % nodes.length], token);
      if (reasonCode === SESSION_TAKEN_OVER) return `${user} has opened the chat in another tab.`;
    }
    await new Promise((resolve) => setTimeout(resolve, 300));
  }
}

findElement("#composer").addEventListener("submit", (event) => {
  event.preventDefault();
  const message = { key: crypto.randomUUID(), text: event.target.text.value };
  state.outbox.push(message);
  saveState();
  renderPage();
  event.target.reset();
  if (client) publishMessage(message);
});
findElement(user === null ? "#login" : "main").hidden = false;
if (user !== null) {
  saveState();
  renderPage();
  const reason = await stayConnected();
  findElement("#status").textContent = reason;
  findElement("#composer").hidden = true;
  findElement("#login").hidden = false;
}

// Draws a trace as a tree, from left to right.

import { createElement, createNote, formatInteger, formatMeasurement, shortenPeerId } from "./dom.js";

const BOX_WIDTH = 196;
const BOX_HEIGHT = 40;
const COLUMN_WIDTH = 250;
const ROW_HEIGHT = 48;
const SITE_COLOR_COUNT = 5;
const MAX_SITE_CHARACTERS = 15;
/** The hops nearest to the sender are drawn, up to this number. */
const MAX_DRAWN_HOPS = 500;
/** A client library may delay its acks for half of this. */
const MIN_LISTED_LAG_MS = 1000;

/** Returns the elements that show `trace`, which started in `originSite`. */
export function drawTrace(trace, originSite) {
  const hops = trace.hops.filter((hop) => hop.hop_count > 0);
  hops.sort((a, b) => a.hop_count - b.hop_count || a.site.localeCompare(b.site));
  const vertices = buildVertices(trace.origin, originSite, hops.slice(0, MAX_DRAWN_HOPS));
  let rowCount = 0;
  for (const root of vertices.filter((vertex) => !vertex.hop)) rowCount = assignRows(root, rowCount);

  const sites = [...new Set([originSite, ...hops.map((hop) => hop.site)])].sort();
  const edges = vertices.flatMap((parent) => parent.children.map((child) => drawEdge(parent, child)));
  const boxes = vertices.map((vertex) => drawVertex(vertex, sites));
  const width = Math.max(...vertices.map(getLeft)) + BOX_WIDTH + 1;
  const attributes = { width, height: rowCount * ROW_HEIGHT, role: "img", "aria-label": "Forwarding tree" };
  const picture = createElement("div", { class: "tree" }, createElement("svg", attributes, edges, boxes));
  return [picture, ...createNotes(hops.length, trace.missing, trace.unsubscribed), ...describeLags(hops)];
}

/** `hops` is sorted by hop count. A peer can receive more than one copy, so a vertex is a peer at a depth. */
function buildVertices(origin, originSite, hops) {
  const vertices = [];
  const verticesByKey = new Map();
  const addVertex = (fields) => {
    const vertex = { ...fields, children: [] };
    vertices.push(vertex);
    verticesByKey.set(`${vertex.depth} ${vertex.peerId}`, vertex);
    return vertex;
  };
  addVertex({ peerId: origin, depth: 0, site: originSite, detail: "sender" });
  for (const hop of hops) {
    const parent =
      verticesByKey.get(`${hop.hop_count - 1} ${hop.parent}`) ??
      addVertex({ peerId: hop.parent, depth: hop.hop_count - 1, detail: "no report" });
    const detail = `sub-list ${formatInteger(hop.destination_count)} · ${formatMeasurement(hop.report_delay_ms)} ms`;
    parent.children.push(addVertex({ peerId: hop.peer_id, depth: hop.hop_count, site: hop.site, detail, hop }));
  }
  return vertices;
}

/** Gives each leaf a row, centers each parent on its children, and returns the next free row. */
function assignRows(vertex, firstRow) {
  const nextRow = vertex.children.reduce((row, child) => assignRows(child, row), firstRow);
  vertex.row = vertex.children.length ? (vertex.children[0].row + vertex.children.at(-1).row) / 2 : firstRow;
  return Math.max(nextRow, firstRow + 1);
}

const getLeft = (vertex) => vertex.depth * COLUMN_WIDTH + 1;
const getTop = (vertex) => vertex.row * ROW_HEIGHT + 1;

function drawEdge(parent, child) {
  const [startX, endX] = [getLeft(parent) + BOX_WIDTH, getLeft(child)];
  const [startY, endY] = [parent, child].map((vertex) => getTop(vertex) + BOX_HEIGHT / 2);
  const middleX = (startX + endX) / 2;
  const d = `M${startX},${startY} C${middleX},${startY} ${middleX},${endY} ${endX},${endY}`;
  return createElement("path", { d, "stroke-width": 1 + Math.log2(child.hop.destination_count || 1) });
}

function drawVertex(vertex, sites) {
  const { peerId, site = "", detail, hop, depth } = vertex;
  const characters = [...site];
  const siteLabel =
    characters.length > MAX_SITE_CHARACTERS ? `${characters.slice(0, MAX_SITE_CHARACTERS).join("")}…` : site;
  const style = depth === 0 || hop?.is_destination ? "" : "incomplete";
  return createElement(
    "g",
    {
      class: `site-${sites.indexOf(site) % SITE_COLOR_COUNT} ${style}`,
      transform: `translate(${getLeft(vertex)} ${getTop(vertex)})`,
    },
    createElement("title", {}, `${peerId} ${site}`),
    createElement("rect", { width: BOX_WIDTH, height: BOX_HEIGHT, rx: 6 }),
    createElement("text", { x: 9, y: 17 }, `${shortenPeerId(peerId)} ${siteLabel}`),
    createElement("text", { x: 9, y: 32 }, detail),
  );
}

function describeLags(hops) {
  const lagging = hops.filter((hop) => hop.is_destination && hop.subscriber_lag_ms >= MIN_LISTED_LAG_MS);
  lagging.sort((a, b) => b.subscriber_lag_ms - a.subscriber_lag_ms);
  const formatLag = (hop) => `${shortenPeerId(hop.peer_id)} (${formatMeasurement(hop.subscriber_lag_ms / 1000)} s)`;
  return lagging.length
    ? [
        createNote(
          `Longest subscriber lags of these nodes, in any group: ${lagging.slice(0, 20).map(formatLag).join(", ")}.`,
        ),
      ]
    : [];
}

function createNotes(hopCount, missing, unsubscribed) {
  const notes = [
    "Times run until the hop's report returned to the sender. A dashed peer only relayed, or did not report.",
  ];
  if (hopCount > MAX_DRAWN_HOPS) {
    notes.push(`${MAX_DRAWN_HOPS} of ${formatInteger(hopCount)} hops are drawn; listcast trace prints all.`);
  }
  for (const [prefix, peers] of Object.entries({ "No report from": missing, "No subscriber at": unsubscribed })) {
    const names = peers.slice(0, 20).map(shortenPeerId).join(", ");
    if (peers.length > 0) notes.push(`${prefix} ${formatInteger(peers.length)} of the members, including ${names}.`);
  }
  return notes.map((note) => createNote(note));
}

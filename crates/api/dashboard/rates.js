// Rates and latencies, computed from successive samples of /metrics. The node keeps no history.

import { createElement, createTile, formatMeasurement } from "./dom.js";

const WINDOW_SECONDS = 60;
const SEND_BUCKET = /^listcast_request_duration_seconds_bucket\{operation="send",le="([\d.]+)"\}$/;
const SEND_COUNT = 'listcast_request_duration_seconds_count{operation="send"}';

/** Each tile's label, and its value between two samples. */
const TILES = [
  ["sends/s", computeRate(/^listcast_request_duration_seconds_count.*operation="send"/)],
  ["deliveries/s", computeRate(/^listcast_(member_|member_transient_|edge_)delivery_total/)],
  ["failed sends/s", computeRate(/^listcast_request_errors_total.*operation="send"/)],
  ["forwarded frames/s", computeRate(/^listcast_forward_sent_frame_total/)],
  ["bytes out/s", computeRate(/^listcast_transport_bytes_sent_total/)],
  ["send p50, ms", estimateSendLatency(0.5)],
  ["send p99, ms", estimateSendLatency(0.99)],
  ["subscriber lag, s", (_start, end) => end.values.get("listcast_subscriber_lag_seconds")],
];

let samples = [];

/** Records the Prometheus `text`, and returns the samples in the window. */
export function recordMetrics(text) {
  const sample = { time: performance.now() / 1000, values: parseMetrics(text) };
  const getStartTime = ({ values }) => values.get("listcast_start_time_seconds");
  // A restart resets the counters.
  const isComparable = (earlier) => getStartTime(earlier) === getStartTime(sample);
  if (!samples.every(isComparable)) samples = [];
  samples = [...samples.filter(({ time }) => sample.time - time <= WINDOW_SECONDS), sample];
  return samples;
}

export function describeRates() {
  return TILES.map(([label, computeValue]) => {
    const currentValue = computeValue(samples.at(-2) ?? samples[0], samples.at(-1));
    return createTile(label, formatMeasurement(currentValue), "", ...createSparkline(computeValue));
  });
}

function parseMetrics(text) {
  const lines = text.matchAll(/^(listcast_\S+) (\S+)$/gm);
  return new Map(Array.from(lines, ([, series, value]) => [series, Number(value)]));
}

function computeIncrease(start, end, series) {
  return end.values.get(series) - (start.values.get(series) ?? 0);
}

function computeRate(pattern) {
  return (start, end) => {
    const series = [...end.values.keys()].filter((name) => pattern.test(name));
    return series.reduce((sum, name) => sum + computeIncrease(start, end, name), 0) / (end.time - start.time);
  };
}

/** Interpolates within a bucket, as Prometheus's `histogram_quantile` does. */
function estimateSendLatency(quantile) {
  return (start, end) => {
    const rank = quantile * computeIncrease(start, end, SEND_COUNT);
    let lower = { bound: 0, count: 0 };
    for (const match of [...end.values.keys()].map((name) => SEND_BUCKET.exec(name)).filter(Boolean)) {
      const upper = { bound: 1000 * Number(match[1]), count: computeIncrease(start, end, match[0]) };
      if (upper.count >= rank) {
        return lower.bound + ((upper.bound - lower.bound) * (rank - lower.count)) / (upper.count - lower.count);
      }
      lower = upper;
    }
    return lower.bound;
  };
}

function createSparkline(computeValue) {
  const points = samples
    .slice(1)
    .map((sample, index) => ({ x: sample.time - samples.at(-1).time, y: computeValue(samples[index], sample) }))
    .filter(({ y }) => Number.isFinite(y));
  const maximum = Math.max(...points.map(({ y }) => y), 0);
  const line = createElement("polyline", {
    points: points.map(({ x, y }) => `${x},${1 - y / (maximum || 1)}`).join(" "),
  });
  const viewBox = `${-WINDOW_SECONDS} 0 ${WINDOW_SECONDS} 1`;
  const plot = createElement("svg", { viewBox, preserveAspectRatio: "none", "aria-hidden": "true" }, line);
  return [plot, createElement("span", {}, `0 to ${formatMeasurement(maximum)}`)];
}

//! Prometheus metrics. No label depends on a group or on any other text of a user.

use listcast_frames::OperationKind;
use listcast_group::{ErrorCode, Operation, OperationError, Outcome, Response};
use listcast_node::{ClusterStatus, PeerStatus, get_counter_help};
use prometheus::{
    Gauge, Histogram, HistogramOpts, HistogramVec, IntCounter, IntCounterVec, Opts, Registry, TextEncoder,
    core::Collector,
};
use std::{
    fmt::Write,
    sync::OnceLock,
    time::{Duration, Instant, UNIX_EPOCH},
};

const LATENCY_BUCKET_SECONDS: [f64; 14] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.02, 0.05, 0.1, 0.2, 0.5, 1.0, 2.5, 5.0, 10.0];
/// Indexed by `OperationKind`.
const KIND_LABELS: [&str; 4] = ["send", "membership", "ack", "read"];

/// A request whose latency is being measured.
pub(crate) struct RequestTimer {
    kind: OperationKind,
    start: Instant,
}

impl RequestTimer {
    pub fn start(operation: &Operation) -> Self {
        Self { kind: operation.into(), start: Instant::now() }
    }

    pub fn get_elapsed(&self) -> Duration {
        self.start.elapsed()
    }
}

pub(crate) struct Metrics {
    registry: Registry,
    latencies: [Histogram; KIND_LABELS.len()],
    errors: IntCounterVec,
    /// The one of `errors` that an overload increases for most requests.
    excess_sends: OnceLock<IntCounter>,
}

impl Metrics {
    pub fn new() -> Self {
        let registry = Registry::new();
        let options =
            HistogramOpts::new("listcast_request_duration_seconds", "The time from a request to its outcome.");
        let latencies = HistogramVec::new(options.buckets(LATENCY_BUCKET_SECONDS.to_vec()), &["operation"]);
        let latencies = register_metric(&registry, latencies);
        let options = Opts::new("listcast_request_errors_total", "Requests that were not acknowledged.");
        let errors = IntCounterVec::new(options, &["operation", "code", "outcome"]);
        let options = Opts::new("listcast_build_info", "1, with the version of the executable as a label.");
        register_metric(&registry, Gauge::with_opts(options.const_label("version", crate::status::VERSION))).set(1.0);
        let start_time = Gauge::new("listcast_start_time_seconds", "The Unix time at which the process started.");
        register_metric(&registry, start_time).set(UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64());
        Self {
            latencies: KIND_LABELS.map(|label| latencies.with_label_values(&[label])),
            errors: register_metric(&registry, errors),
            excess_sends: OnceLock::new(),
            registry,
        }
    }

    pub fn record_result(&self, timer: &RequestTimer, result: &Result<Response, OperationError>) {
        self.record_request(timer.kind, timer.get_elapsed(), result.as_ref().map(drop));
    }

    pub fn record_request(&self, kind: OperationKind, duration: Duration, result: Result<(), &OperationError>) {
        self.latencies[kind as usize].observe(duration.as_secs_f64());
        let Err(&OperationError { code, outcome, .. }) = result else { return };
        let find_counter = || {
            let (code, outcome) =
                (serde_json::json!(code), if outcome == Outcome::Refused { "refused" } else { "unknown" });
            self.errors.with_label_values(&[KIND_LABELS[kind as usize], code.as_str().unwrap_or_default(), outcome])
        };
        if (kind, code, outcome) == (OperationKind::Send, ErrorCode::Overloaded, Outcome::Refused) {
            self.excess_sends.get_or_init(find_counter).inc();
        } else {
            find_counter().inc();
        }
    }

    /// Returns the API's metrics and those of the peer and of `cluster` in the Prometheus text format.
    pub fn encode_text(&self, status: &PeerStatus, cluster: Option<&ClusterStatus>) -> String {
        let mut text = TextEncoder::new().encode_to_string(&self.registry.gather()).unwrap_or_default();
        let gauges = [
            ("ready", u64::from(status.is_ready), "1 if the peer is admitted and can serve."),
            ("live_peer_count", status.live_peer_count as u64, "Peers that the local directory does not mark down."),
            ("directory_version", status.directory_version, "The version of the local directory."),
            ("controller", u64::from(status.roles.is_controller), "1 if the peer is a controller."),
            ("controller_leader", u64::from(status.roles.is_controller_leader), "1 if the peer leads the controllers."),
        ];
        for gauge in gauges.into_iter().chain(cluster.into_iter().flat_map(list_cluster_gauges)) {
            write_sample(&mut text, true, gauge);
        }
        for (name, &value) in &status.counters {
            let help = get_counter_help(name).unwrap_or_default();
            write_sample(&mut text, describes_gauge(help), (name, value, help));
        }
        text
    }
}

/// A statistic's name, its value and its help text.
type Sample<'a> = (&'a str, u64, &'static str);

/// By convention, the doc comment of a statistic that can fall has the word "now" or "currently", or starts with "1".
fn describes_gauge(help: &str) -> bool {
    help.starts_with("1 ") || help.split([' ', ',', '.']).any(|word| matches!(word, "now" | "currently"))
}

/// Converts the name to Prometheus's conventions: base units, `_total` for a counter, and `_count` only in histograms.
fn write_sample(text: &mut String, is_gauge: bool, (name, value, help): Sample) {
    let (stem, value) = match (name.strip_suffix("_microseconds"), name.strip_suffix("_count")) {
        (Some(stem), _) => (format!("{stem}_seconds"), value as f64 / 1e6),
        (_, Some(stem)) if is_gauge => (format!("{stem}s"), value as f64),
        (_, stem) => (stem.unwrap_or(name.trim_end_matches("_total")).to_owned(), value as f64),
    };
    let (suffix, metric_type) = if is_gauge { ("", "gauge") } else { ("_total", "counter") };
    let name = format!("listcast_{stem}{suffix}");
    let _ = writeln!(text, "# HELP {name} {}", help.replace('\\', r"\\").replace('\n', " "));
    let _ = writeln!(text, "# TYPE {name} {metric_type}\n{name} {value}");
}

fn list_cluster_gauges(cluster: &ClusterStatus) -> [Sample<'static>; 5] {
    [
        ("tolerated_host_losses", cluster.tolerated_host_loss_count as u64, "Further hosts that can fail at once."),
        ("shard_count", cluster.shard_count as u64, "Shards in the cluster."),
        ("unavailable_shard_count", cluster.unavailable_shard_count as u64, "Shards that cannot serve."),
        ("under_replicated_shard_count", cluster.under_replicated_shard_count as u64, "Shards with too few replicas."),
        ("moving_shard_count", cluster.moving_shard_count as u64, "Shards that are moving to other peers."),
    ]
}

fn register_metric<M: Collector + Clone + 'static>(registry: &Registry, metric: prometheus::Result<M>) -> M {
    let metric = metric.expect("the metric's name and labels are valid constants");
    registry.register(Box::new(metric.clone())).expect("each metric has its own name");
    metric
}

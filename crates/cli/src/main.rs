//! The `listcast` executable: the node, and the commands that talk to a node or start a local cluster.
//!
//! Invariants:
//! - Results go to standard output, and logs and errors to standard error. `--json` makes each one line of JSON.
//! - The exit code tells a refused operation from one whose outcome is unknown.
//! - Users' text is escaped before it reaches a terminal.

mod backup_store;
mod commands;
mod configuration;
mod connection;
mod expected_settings;
mod file_modes;
mod heap;
mod http_client;
mod line_printer;
mod log_queue;
mod member_list;
mod output;
mod scheduling;
mod signal;
mod unread_output;

use clap::{CommandFactory, FromArgMatches, Parser, Subcommand, builder::FalseyValueParser};
use commands::{
    cluster, dashboard, demo, group, init, listen, namespace, node, peer, secret, send, shard, status, tail, token,
    trace, user,
};
use listcast_local_cluster::duration;
use log_queue::LogQueue;
use output::{Output, ignore_broken_pipe};
use std::{io, path::PathBuf, process::ExitCode};
use tokio::runtime::Builder;
use tracing_subscriber::{
    filter::{LevelFilter, Targets},
    fmt::writer::BoxMakeWriter,
    prelude::*,
};

const DEFAULT_LOG_FILTER: &str = "info";

/// Durable, ordered group messaging over a peer-to-peer overlay.
#[derive(Parser)]
#[command(name = "listcast", version)]
#[command(
    after_help = "Exit codes: 0 success, 1 failure, 2 usage error, 3 refused, 4 outcome unknown, 78 do not restart the node."
)]
struct Arguments {
    #[command(subcommand)]
    command: Command,
    /// A TOML file with defaults for the options of `node` and `init`; other commands take its data-dir
    #[arg(long, global = true, env = "LISTCAST_CONFIG", value_name = "FILE")]
    config: Option<PathBuf>,
    /// Print results, errors and logs as JSON, one object per line
    #[arg(long, global = true, env = "LISTCAST_JSON", value_parser = FalseyValueParser::new())]
    json: bool,
    /// The log level, optionally by module, such as `warn,listcast_shard=debug`
    #[arg(long, global = true, env = "LISTCAST_LOG", default_value = DEFAULT_LOG_FILTER, value_name = "FILTER")]
    #[arg(value_parser = parse_log_filter)]
    log: Targets,
}

#[derive(Subcommand)]
enum Command {
    /// Create a cluster: write its first node's data directory, and the secret file if it is absent
    Init(init::InitArguments),
    /// Run a node in the foreground; after SIGTERM or SIGINT, it hands over its roles and exits within 10 s
    Node(node::NodeArguments),
    /// Run a cluster on this machine, change its settings, or recover it
    #[command(subcommand)]
    Cluster(cluster::ClusterCommand),
    /// Start a cluster, send messages, kill a node, and check every delivery
    Demo(demo::DemoArguments),
    /// Manage a group
    #[command(subcommand)]
    Group(group::GroupCommand),
    /// Send to a group, and print the sequence once the message is saved
    Send(send::SendArguments),
    /// Print and acknowledge the messages of this peer's groups
    Listen(listen::ListenArguments),
    /// Follow a group's messages; it takes no subscription and acknowledges nothing
    Tail(tail::TailArguments),
    /// Show the state of a node and of its cluster
    Status(status::StatusArguments),
    /// Print the tree that a send to a group takes from this node
    Trace(trace::TraceArguments),
    /// Print the URL of the node's dashboard, which contains dashboard.token, or the token that is passed
    Dashboard(connection::ConnectionArguments),
    /// List, drain, decommission and revoke peers
    #[command(subcommand)]
    Peer(peer::PeerCommand),
    /// Create, list and revoke the tokens that limit a team to a prefix of group names
    #[command(subcommand)]
    Token(token::TokenCommand),
    /// Kick the users of MQTT clients
    #[command(subcommand)]
    User(user::UserCommand),
    /// Manage the quota and the settings that the groups with one prefix share
    #[command(subcommand)]
    Namespace(namespace::NamespaceCommand),
    /// Force the recovery of a shard
    #[command(subcommand)]
    Shard(shard::ShardCommand),
    /// Rotate the cluster secret, or create that of a successor cluster
    #[command(subcommand)]
    Secret(secret::SecretCommand),
    /// Measure latency, throughput and cost under the reference workload, and check every delivery
    Bench(listcast_bench::BenchArguments),
    /// Print a completion script
    Completions {
        /// The shell that reads the script
        shell: clap_complete::Shell,
    },
}

/// glibc's allocator takes a fifth of a busy node's time. See `journal/cpu-per-send.md`.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

fn main() -> ExitCode {
    #[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
    disable_name_service_modules();
    let parser = match build_configured_parser() {
        Ok(parser) => parser,
        Err(exit_code) => return exit_code,
    };
    let arguments = Arguments::from_arg_matches(&parser.get_matches()).unwrap_or_else(|error| error.exit());
    let output = Output { is_json: arguments.json };
    let log_queue = matches!(arguments.command, Command::Node(_)).then(LogQueue::start);
    start_logging(arguments.log, arguments.json, log_queue.clone());
    let result = run_command(arguments.command, output);
    let unreported_exit_code = ExitCode::from(u8::from(result.is_err()));
    let report_result = move || result.map_or_else(|error| output.report_error(&error), |()| ExitCode::SUCCESS);
    match log_queue {
        Some(queue) => queue.finish_with(report_result).unwrap_or(unreported_exit_code),
        None => report_result(),
    }
}

/// Resolves host names only by /etc/hosts and DNS, which glibc has built in since 2.34. A static executable would
/// otherwise load the modules that /etc/nsswitch.conf names, and those of another glibc version can crash it.
#[cfg(all(target_env = "gnu", target_feature = "crt-static"))]
#[allow(unsafe_code, reason = "no crate wraps this function of glibc")]
fn disable_name_service_modules() {
    unsafe extern "C" {
        fn __nss_configure_lookup(database: *const libc::c_char, services: *const libc::c_char) -> libc::c_int;
    }
    // SAFETY: Both arguments are static C strings, and no other thread exists yet.
    unsafe { __nss_configure_lookup(c"hosts".as_ptr(), c"files dns".as_ptr()) };
}

/// Finds `--config` in a first pass that tolerates missing options, because the file may supply them.
fn build_configured_parser() -> Result<clap::Command, ExitCode> {
    let parser = build_parser();
    let Ok(matches) = parser.clone().ignore_errors(true).try_get_matches() else { return Ok(parser) };
    let (Some(path), Some(subcommand)) = (matches.get_one::<PathBuf>("config"), matches.subcommand_name()) else {
        return Ok(parser);
    };
    let output = Output { is_json: matches.get_one("json") == Some(&true) };
    configuration::apply_configuration(parser, subcommand, path).map_err(|error| output.report_error(&error))
}

fn build_parser() -> clap::Command {
    Arguments::command().mut_subcommand("bench", add_bench_variables)
}

/// Gives each option of the benchmark an environment variable. They have their own prefix, because options such as
/// `--seed` mean something else to a node.
fn add_bench_variables(command: clap::Command) -> clap::Command {
    let add_variable = |option: clap::Arg| match option.get_long().map(|name| name.to_uppercase().replace('-', "_")) {
        Some(name) if name == "JSON" => option.env("LISTCAST_JSON").value_parser(FalseyValueParser::new()),
        Some(name) => option.env(format!("LISTCAST_BENCH_{name}")),
        None => option,
    };
    command.mut_args(add_variable).mut_subcommands(add_bench_variables)
}

/// `Targets` alone would take a misspelled level, such as `warning`, for a module, and disable every log line.
fn parse_log_filter(text: &str) -> anyhow::Result<Targets> {
    let directives: Vec<_> = text.split(',').map(str::trim).filter(|directive| !directive.is_empty()).collect();
    for directive in &directives {
        anyhow::ensure!(
            directive.contains('=') || directive.starts_with("listcast") || directive.parse::<LevelFilter>().is_ok(),
            "expected off, error, warn, info, debug, trace or MODULE=LEVEL, got {directive:?}"
        );
    }
    Ok(if directives.is_empty() { DEFAULT_LOG_FILTER.parse() } else { directives.join(",").parse() }?)
}

fn start_logging(filter: Targets, is_json: bool, queue: Option<LogQueue>) {
    let writer = queue.map_or(BoxMakeWriter::new(io::stderr), |queue| BoxMakeWriter::new(move || queue.clone()));
    // The NATS client of `bench` logs each of its hundreds of connections at the info level.
    let filter = filter.with_target("async_nats", tracing::Level::WARN);
    // Another crate of the build may enable the `ansi` feature, which would put color codes into log files.
    let layer = tracing_subscriber::fmt::layer().with_writer(writer).with_ansi(false).log_internal_errors(false);
    let layer = if is_json { layer.json().flatten_event(true).boxed() } else { layer.boxed() };
    tracing_subscriber::registry().with(layer.with_filter(filter)).init();
}

fn run_command(command: Command, output: Output) -> anyhow::Result<()> {
    match command {
        Command::Init(arguments) => run_on_current_thread(init::run_init(arguments, output)),
        Command::Node(arguments) => run_on_current_thread(async {
            let result = node::run_node(arguments).await;
            log_queue::IS_NODE_STOPPED.store(true, std::sync::atomic::Ordering::Relaxed);
            result
        }),
        Command::Cluster(command) => run_on_current_thread(cluster::run_cluster(command, output)),
        Command::Demo(arguments) => run_on_current_thread(demo::run_demo(arguments, output)),
        Command::Group(command) => ignore_broken_pipe(run_on_current_thread(group::run_group(command, output))),
        Command::Send(arguments) => run_on_current_thread(send::run_send(arguments, output)),
        Command::Listen(arguments) => run_on_current_thread(listen::run_listen(arguments, output)),
        Command::Tail(arguments) => ignore_broken_pipe(run_on_current_thread(tail::run_tail(arguments, output))),
        Command::Status(arguments) => run_on_current_thread(status::run_status(arguments, output)),
        Command::Trace(arguments) => ignore_broken_pipe(run_on_current_thread(trace::run_trace(arguments, output))),
        Command::Dashboard(arguments) => run_on_current_thread(dashboard::run_dashboard(arguments, output)),
        Command::Peer(command) => ignore_broken_pipe(run_on_current_thread(peer::run_peer(command, output))),
        Command::User(command) => ignore_broken_pipe(run_on_current_thread(user::run_user(command, output))),
        Command::Token(command) => run_on_current_thread(token::run_token(command, output)),
        Command::Namespace(command) => {
            ignore_broken_pipe(run_on_current_thread(namespace::run_namespace(command, output)))
        }
        Command::Shard(command) => run_on_current_thread(shard::run_shard(command, output)),
        Command::Secret(command) => run_on_current_thread(secret::run_secret(command, output)),
        Command::Bench(arguments) => run_on_current_thread(listcast_bench::run_bench(arguments)),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut build_parser(), "listcast", &mut script);
            Ok(io::Write::write_all(&mut io::stdout(), &script)?)
        }
    }
}

fn run_on_current_thread(future: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let runtime = Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(future);
    // A blocked read of standard input or a slow DNS query must not delay the exit.
    runtime.shutdown_background();
    result
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn arguments_are_consistent() {
        build_parser().debug_assert();
    }

    #[test]
    fn log_filter_refuses_unknown_levels_and_ignores_blanks() {
        let parse_filter =
            |text| Arguments::try_parse_from(["listcast", "status", "--log", text]).map(|parsed| parsed.log);
        for text in ["warning", "info.", "listcast_shard=verbose"] {
            assert!(parse_filter(text).is_err(), "{text}");
        }
        for (text, expected) in [("", "info"), ("WARN, listcast_shard=debug,", "warn,listcast_shard=debug")] {
            assert_eq!(parse_filter(text).unwrap(), expected.parse().unwrap());
        }
    }
}

//! `listcast trace`.

use crate::{connection::ConnectionArguments, output::Output};
use listcast_client::{GroupName, PeerId, TraceBody, TraceHopBody};
use std::collections::BTreeMap;

/// The hops by their hop count and parent. The hop count grows along each path, so there is no cycle.
type Children<'a> = BTreeMap<(u8, PeerId), Vec<&'a TraceHopBody>>;

#[derive(clap::Args)]
pub struct TraceArguments {
    /// The group's name
    group: GroupName,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_trace(arguments: TraceArguments, output: Output) -> anyhow::Result<()> {
    let trace = arguments.connection.connect().await?.trace_group(&arguments.group).await?;
    Ok(output.print_result(&trace, format_tree(&trace))?)
}

fn format_tree(trace: &TraceBody) -> String {
    let mut children = Children::new();
    for hop in trace.hops.iter().filter(|hop| hop.hop_count > 0) {
        children.entry((hop.hop_count, hop.parent)).or_default().push(hop);
    }
    let mut lines = vec![format!(
        "{} (sender){}",
        trace.origin,
        format_subscriber(trace, trace.origin, trace.origin_subscriber_lag_ms)
    )];
    append_branches(trace, &mut children, (1, trace.origin), "", &mut lines);
    while let Some(&key) = children.keys().next() {
        lines.push(format!("{} (its report is missing)", key.1));
        append_branches(trace, &mut children, key, "", &mut lines);
    }
    lines.extend(trace.missing.iter().map(|peer_id| {
        let cause = if trace.offline.binary_search(peer_id).is_ok() { ", which is down or unknown" } else { "" };
        format!("no report from member {peer_id}{cause}")
    }));
    lines.join("\n")
}

fn format_subscriber(trace: &TraceBody, peer_id: PeerId, lag_ms: u64) -> String {
    let absence = if trace.unsubscribed.binary_search(&peer_id).is_ok() { "  no subscriber" } else { "" };
    if lag_ms == 0 { absence.into() } else { format!("  lag {:.1} s{absence}", lag_ms as f64 / 1e3) }
}

fn append_branches(
    trace: &TraceBody,
    children: &mut Children,
    key: (u8, PeerId),
    prefix: &str,
    lines: &mut Vec<String>,
) {
    let hops = children.remove(&key).unwrap_or_default();
    for (index, hop) in hops.iter().enumerate() {
        let (branch, indentation) = if index + 1 == hops.len() { ("└─ ", "   ") } else { ("├─ ", "│  ") };
        let TraceHopBody { peer_id, site, destination_count, report_delay_ms, .. } = hop;
        let role = if hop.is_destination {
            format_subscriber(trace, *peer_id, hop.subscriber_lag_ms.unwrap_or(0))
        } else {
            "  relay only".into()
        };
        lines.push(format!(
            "{prefix}{branch}{peer_id}  site {site:?}  sub-list {destination_count}  {report_delay_ms:.2} ms{role}"
        ));
        if let Some(hop_count) = hop.hop_count.checked_add(1) {
            append_branches(trace, children, (hop_count, *peer_id), &format!("{prefix}{indentation}"), lines);
        }
    }
}

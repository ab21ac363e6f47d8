//! The figures of a run with absent members, as text.

use crate::measure::{BACKLOG_COUNTERS, BacklogFigures, BacklogSample, MessageTotal, Transfer};

pub fn format_backlog(figures: &BacklogFigures) -> Vec<String> {
    let format_cells = |label: &str, [before, after]: [String; 2]| format!("  {label:<38}{before:>16}{after:>16}");
    let format_row = |label, get_value: &dyn Fn(&BacklogSample) -> Option<u64>| {
        let values = [&figures.before_load, &figures.after_load].map(|sample| sample.as_ref().and_then(get_value));
        format_cells(label, values.map(|value| value.map_or("-".into(), |value| value.to_string())))
    };
    let mut lines = vec!["backlog of the absent members".to_owned()];
    lines.extend(figures.preload.map(|transfer| format_transfer("preload", transfer)));
    lines.extend([
        format_cells("", ["before the load", "after the load"].map(String::from)),
        format_row("retained messages", &|sample| Some(sample.retained.message_count)),
        format_row("retained bytes", &|sample| Some(sample.retained.bytes)),
    ]);
    lines.extend(BACKLOG_COUNTERS.map(|(name, label)| format_row(label, &|sample| sample.counters.get(name).copied())));
    lines.extend(figures.catch_up.map(|transfer| format_transfer("catch-up", transfer)));
    lines
}

fn format_transfer(label: &str, Transfer { payloads, seconds }: Transfer) -> String {
    let MessageTotal { message_count, bytes } = payloads;
    let megabytes = bytes as f64 / 1e6;
    format!(
        "  {label}: {message_count} messages, {megabytes:.1} MB in {seconds:.2} s ({:.0} messages/s, {:.1} MB/s)",
        message_count as f64 / seconds,
        megabytes / seconds
    )
}

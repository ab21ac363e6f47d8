//! Collects the measured times and formats them.

use crate::features::interface::InterfaceKind;
use std::time::Duration;

/// The samples of each feature, in the order of their first measurement.
#[derive(Default)]
pub struct Table {
    rows: Vec<(String, Vec<(InterfaceKind, Duration)>)>,
}

impl Table {
    pub fn add_sample(&mut self, feature: &str, kind: InterfaceKind, time: Duration) {
        eprintln!("{:<10} {:>10}  {feature}", format!("{kind:?}"), format_time(time));
        match self.rows.iter_mut().find(|(name, _)| name == feature) {
            Some((_, samples)) => samples.push((kind, time)),
            None => self.rows.push((feature.to_owned(), vec![(kind, time)])),
        }
    }

    pub fn format_markdown(&self, kinds: &[InterfaceKind]) -> String {
        let titles: String = kinds.iter().map(|kind| format!(" {} |", kind.get_title())).collect();
        let mut text = format!("| feature |{titles}\n|---|{}\n", "---:|".repeat(kinds.len()));
        for (feature, samples) in &self.rows {
            let format_cell = |kind: &InterfaceKind| {
                let times = samples.iter().filter(|(other, _)| other == kind).map(|(_, time)| *time);
                format!(" {} |", find_median(times.collect()).map(format_time).unwrap_or_default())
            };
            text += &format!("| {feature} |{}\n", kinds.iter().map(format_cell).collect::<String>());
        }
        text
    }
}

pub fn find_median(times: Vec<Duration>) -> Option<Duration> {
    find_percentile(times, 50)
}

pub fn find_percentile(mut times: Vec<Duration>, percent: usize) -> Option<Duration> {
    times.sort_unstable();
    times.get(times.len() * percent / 100).copied()
}

/// Formats with two or three significant digits.
fn format_time(time: Duration) -> String {
    let (value, unit) = match time.as_secs_f64() {
        seconds if seconds < 1e-3 => (seconds * 1e6, "µs"),
        seconds if seconds < 1.0 => (seconds * 1e3, "ms"),
        seconds => (seconds, "s"),
    };
    format!("{value:.*} {unit}", usize::from(value < 10.0) + usize::from(value < 1.0))
}

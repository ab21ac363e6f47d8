//! Checks that replacing a group's admins with `expected_admins` is a linearizable compare-and-swap.

use std::collections::BTreeMap;

use super::model::{Model, NEVER, PrefixMaximum};
use super::{Promise, Report};
use crate::history::{AdminMarker, Entry, Outcome, Record};

pub fn check_admins(model: &Model, records: &[Record], report: &mut Report) {
    // The call time of each marker that was not refused, and each time at which a marker was known to be saved.
    let (mut call_times, mut observations) = (BTreeMap::new(), Vec::new());
    for record in records {
        match record.entry {
            Entry::AdminCall { marker } => drop(call_times.insert(marker, record.time)),
            Entry::AdminReturn { marker, outcome: Outcome::Refused(_) } => drop(call_times.remove(&marker)),
            Entry::AdminReturn { marker, outcome: Outcome::Acknowledged(_) } | Entry::AdminRead { marker, .. } => {
                observations.push((record.time, marker));
            }
            _ => {}
        }
    }
    let mut add_violation = |marker: AdminMarker, time, problem: &str| {
        report.add_violation(Promise::Admins, format!("{marker:?} at {} {problem}", model.format_time(time)));
    };
    let mut saved_markers = BTreeMap::new();
    for &(time, marker) in &observations {
        if *saved_markers.entry(marker.version).or_insert(marker) != marker {
            add_violation(marker, time, "is the second one of its version");
        }
        if call_times.get(&marker).copied().unwrap_or(NEVER) > time + model.clock_error {
            add_violation(marker, time, "was refused or not yet requested");
        }
    }
    let versions = PrefixMaximum::new(observations.iter().map(|(time, marker)| (*time, marker.version)));
    for record in records {
        match &record.entry {
            Entry::AdminRead { call_time, marker }
                if Some(marker.version) < versions.find_maximum_below(call_time - model.clock_error) =>
            {
                add_violation(*marker, record.time, "is stale");
            }
            Entry::AdminReturn { marker, outcome: Outcome::Refused(code) } => {
                let mut contenders =
                    call_times.range(AdminMarker { nonce: 0, ..*marker }..=AdminMarker { nonce: u64::MAX, ..*marker });
                let is_explained = match code.as_str() {
                    "admins_conflict" | "group_exists" => {
                        contenders.any(|(_, time)| *time <= record.time + model.clock_error)
                    }
                    code => ["unavailable", "overloaded", "storage_full", "unauthorized"].contains(&code),
                };
                if !is_explained {
                    add_violation(*marker, record.time, &format!("was refused as {code} without a cause"));
                }
            }
            _ => {}
        }
    }
    report.add_count("admin lists saved", saved_markers.len() as u64);
}

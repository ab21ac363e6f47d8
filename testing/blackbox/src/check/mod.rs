//! Checks merged histories against the promises listed in the crate's documentation.

mod admins;
mod deletions;
mod delivery;
mod devices;
mod events;
mod features;
mod homes;
mod liveness;
mod membership;
mod model;
mod order;
mod skips;
#[cfg(test)]
mod tests;
mod transients;

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};

use crate::history::{Entry, Event, Microseconds, Outcome, Record};
use membership::Membership;
use model::Model;
use order::Order;

const PRINTED_VIOLATIONS_PER_PROMISE: usize = 8;

/// A promise of listcast. The crate's documentation states each one with its check.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the crate's documentation has the table")]
pub enum Promise {
    Integrity,
    OneOrder,
    Idempotency,
    Refusal,
    RealTime,
    SendOrder,
    Membership,
    MembershipEvents,
    Denial,
    Permission,
    Delivery,
    ExactlyOnce,
    DurableAck,
    Gap,
    Condition,
    History,
    CompactState,
    Deletion,
    Backup,
    HomeSite,
    Receipts,
    Admins,
    Timeout,
    Recovery,
    SingleSubscriber,
    Process,
    Protocol,
}

/// The result of a check.
#[derive(Debug, Default)]
pub struct Report {
    /// The descriptions of the violations of each promise.
    pub violations: BTreeMap<Promise, Vec<String>>,
    /// What the history contains, to show that the checks were not vacuous.
    pub counts: BTreeMap<String, u64>,
    /// Whether a delivery or a recovery is missing that a longer recording could still contain.
    pub is_incomplete: bool,
}

impl Report {
    fn add_violation(&mut self, promise: Promise, description: String) {
        self.violations.entry(promise).or_default().push(description);
    }

    fn add_count(&mut self, name: &str, count: u64) {
        match self.counts.get_mut(name) {
            Some(total) => *total += count,
            None => drop(self.counts.insert(name.into(), count)),
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        for (name, count) in &self.counts {
            writeln!(formatter, "{count:>10}  {name}")?;
        }
        for (promise, descriptions) in &self.violations {
            writeln!(formatter, "{promise:?}: {} violations", descriptions.len())?;
            for description in descriptions.iter().take(PRINTED_VIOLATIONS_PER_PROMISE) {
                writeln!(formatter, "  {description}")?;
            }
        }
        write!(formatter, "{}", if self.violations.is_empty() { "PASS" } else { "FAIL" })
    }
}

/// Checks the concatenated histories in `records`. The times of two peers differ by at most `clock_error`.
pub fn check_history(records: &[Record], clock_error: Microseconds) -> Report {
    let mut report = Report::default();
    summarize_records(records, &mut report);
    let model = Model::build(records, clock_error);
    let renumbered_records = skips::remove_skips(records, &model, &mut report);
    let model = renumbered_records.as_ref().map_or(model, |records| Model::build(records, clock_error));
    for group in model.groups.values() {
        let order = Order::check(&model, group, &mut report);
        let membership = Membership::check(&model, group, &order, &mut report);
        delivery::check_deliveries(&model, group, &order, &membership, &mut report);
        features::check_features(&model, group, &order, &mut report);
        deletions::check_deletions(&model, group, &order, &mut report);
    }
    homes::check_home_creations(&model, records, &mut report);
    admins::check_admins(&model, records, &mut report);
    transients::check_transients(&model, records, &mut report);
    devices::check_devices(records, &mut report);
    liveness::check_timeouts(&model, &mut report);
    liveness::check_recovery(&model, &mut report);
    report
}

fn summarize_records(records: &[Record], report: &mut Report) {
    let (mut peak_memory, mut segment_count) = (0, 0);
    for record in records {
        let name: &str = match &record.entry {
            Entry::Return { outcome: Outcome::Acknowledged(_), .. } => "calls acknowledged",
            Entry::Return { outcome: Outcome::Refused(code), .. } => &format!("calls refused: {code}"),
            Entry::Return { outcome: Outcome::Unknown(code), .. } => &format!("calls unknown: {code}"),
            Entry::Return { outcome: Outcome::Abandoned, .. } => "calls abandoned",
            Entry::Retry { .. } => "session retries",
            Entry::Subscribe { .. } => "subscriptions",
            Entry::Event { event: Event::Message { .. }, .. } => "deliveries",
            Entry::Event { event: Event::Gap { reason, .. }, .. } => &format!("gap notices: {reason}"),
            Entry::Event { event: Event::DeletedMessage { .. }, .. } => "deliveries of deleted messages",
            Entry::Page { page, .. } if page.is_restored => "pages read from backups",
            Entry::Page { .. } => "pages read",
            Entry::Receipts { .. } => "receipts read",
            Entry::Release => "groups released by shared subscribers",
            Entry::Fault { .. } => "fault steps",
            Entry::Retirement => "peers replaced",
            Entry::PeakMemory { bytes } => {
                peak_memory = peak_memory.max(*bytes);
                continue;
            }
            Entry::Segments { count } => {
                segment_count = segment_count.max(*count);
                continue;
            }
            Entry::Anomaly { promise, description } => {
                report.add_violation(*promise, format!("{} {description}", record.peer));
                continue;
            }
            _ => continue,
        };
        report.add_count(name, 1);
    }
    report.add_count("MiB peak RSS of a node", peak_memory >> 20);
    report.add_count("sealed segments at the end", segment_count);
}

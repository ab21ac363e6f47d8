//! Checks that a prefix gets a home site exactly if it has no group. Each prefix has one attempt.

use super::model::{Call, Group, Model};
use super::{Promise, Report};
use crate::history::{Entry, Outcome, Record};

pub fn check_home_creations(model: &Model, records: &[Record], report: &mut Report) {
    for Record { time, entry, .. } in records {
        let Entry::HomeCreation { call_time, prefix, outcome } = entry else { continue };
        let groups = model.groups.values().filter(|group| group.name.starts_with(prefix.as_str()));
        let mut groups = groups.map(Group::list_creations_and_deletions);
        let has_started = |call: &&Call| call.call_time <= time + model.clock_error;
        let has_succeeded =
            |call: &&Call| call.get_result().is_some() && call.return_time + model.clock_error < *call_time;
        let (count_name, is_possible) = match outcome {
            Outcome::Acknowledged(_) => (
                "home sites created",
                groups.all(|(creations, deletions)| {
                    !creations.iter().any(has_succeeded) || deletions.iter().any(has_started)
                }),
            ),
            Outcome::Refused(code) if code == "group_exists" => {
                ("home sites refused for a group", groups.any(|(creations, _)| creations.iter().any(has_started)))
            }
            _ => ("home sites that failed otherwise", true),
        };
        report.add_count(count_name, 1);
        if !is_possible {
            let time = model.format_time(*time);
            let description =
                format!("the namespace {prefix:?} ended as {outcome:?} at {time}, which its groups contradict");
            report.add_violation(Promise::HomeSite, description);
        }
    }
}

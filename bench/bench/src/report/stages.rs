//! Joins the machines' stage events, and divides the latencies of the sampled deliveries into parts that add up.

use crate::{
    clock::MICROSECONDS_PER_SECOND,
    measure::{StageEvent, StageEvents},
};
use listcast_wire::timing::{SampleId, Stage};
use serde::Serialize;
use std::{collections::BTreeMap, ops::Range};

/// Each column's name, and the range of ranks whose mean it shows.
const COLUMNS: [(&str, Range<f64>); 4] =
    [("p50", 0.45..0.55), ("p90", 0.88..0.92), ("p99", 0.985..0.995), ("mean", 0.0..1.0)];

type StageTimes = [Option<u64>; Stage::ALL.len()];

/// One delivery of a sampled send.
pub struct SampledDelivery {
    scheduled_us: u64,
    /// The time before each stage. It is 0 for a stage without an event, and the clocks' error can make it negative.
    parts_us: [i64; Stage::ALL.len()],
}

impl SampledDelivery {
    /// Returns `None` unless the driver and the sender have recorded the send.
    fn from_times(mut times: StageTimes) -> Option<Self> {
        let scheduled_us = times[Stage::Submitted as usize].and(times[Stage::Scheduled as usize])?;
        let mut next_us = times[Stage::Received as usize]?;
        // A flush can end after its datagram has arrived, and a quorum need not include the primary's sync.
        for stage in Stage::ALL.into_iter().rev() {
            let Some(time_us) = &mut times[stage as usize] else { continue };
            if matches!(stage, Stage::CallSent | Stage::Synced | Stage::CommitSent | Stage::MulticastSent) {
                *time_us = next_us.min(*time_us);
            }
            next_us = *time_us;
        }
        let mut previous_us = scheduled_us;
        let mut get_part = |time_us: u64| time_us.wrapping_sub(std::mem::replace(&mut previous_us, time_us)) as i64;
        Some(Self { scheduled_us, parts_us: times.map(|time_us| time_us.map_or(0, &mut get_part)) })
    }

    /// Joins the events of all machines. Of a repeated stage, the first time counts.
    pub fn join_events(machines: &[&StageEvents]) -> Vec<Self> {
        let zero_bit_count = machines.iter().map(|machine| machine.zero_bit_count).max().unwrap_or(0);
        let (mut sends, mut members) = (BTreeMap::<_, StageTimes>::new(), BTreeMap::<_, StageTimes>::new());
        for (machine_index, machine) in machines.iter().enumerate() {
            for &StageEvent { id, stage, node_index, time_us } in &machine.events {
                let times = match stage >= Stage::MulticastArrived {
                    _ if id.0.trailing_zeros() < zero_bit_count => continue,
                    true => members.entry((id, machine_index, node_index)).or_default(),
                    false => sends.entry(id).or_default(),
                };
                let first_us = times[stage as usize].get_or_insert(time_us);
                *first_us = time_us.min(*first_us);
            }
        }
        let join_member = |((id, ..), mut times): ((SampleId, _, _), StageTimes)| {
            let shared_count = Stage::MulticastArrived as usize;
            times[..shared_count].copy_from_slice(&sends.get(&id)?[..shared_count]);
            // A member that has fetched the message may get its multicast later.
            if times[Stage::MulticastRead as usize] > times[Stage::Delivered as usize] {
                times[shared_count..Stage::Delivered as usize].fill(None);
            }
            Self::from_times(times)
        };
        members.into_iter().filter_map(join_member).collect()
    }
}

#[derive(Debug, Serialize)]
pub struct StageSummary {
    pub delivery_count: usize,
    /// Each part's mean in the deliveries around the p50, the p90 and the p99, and in all.
    pub parts_ms: Vec<(&'static str, [f64; COLUMNS.len()])>,
}

impl StageSummary {
    /// Returns `None` if no sampled send was scheduled within `seconds`.
    pub fn summarize(deliveries: &[SampledDelivery], seconds: Range<u64>) -> Option<Self> {
        let is_selected =
            |delivery: &&SampledDelivery| seconds.contains(&(delivery.scheduled_us / MICROSECONDS_PER_SECOND));
        let mut parts = Vec::from_iter(deliveries.iter().filter(is_selected).map(|delivery| &delivery.parts_us));
        parts.sort_by_cached_key(|parts_us| parts_us.iter().sum::<i64>());
        let count = parts.len() as f64;
        let summarize_stage = |&stage: &Stage| {
            let get_mean_ms = |(_, ranks): (_, Range<f64>)| {
                let selected = &parts[(ranks.start * count) as usize..(ranks.end * count).ceil() as usize];
                selected.iter().map(|parts_us| parts_us[stage as usize] as f64 / 1e3).sum::<f64>()
                    / selected.len() as f64
            };
            (stage.describe_part(), COLUMNS.map(get_mean_ms))
        };
        let parts_ms = Stage::ALL[1..].iter().map(summarize_stage);
        (!parts.is_empty()).then(|| Self { delivery_count: parts.len(), parts_ms: parts_ms.collect() })
    }

    pub fn format_lines(&self) -> Vec<String> {
        let format_row = |name: &str, values: [f64; COLUMNS.len()]| {
            format!("  {name:<40}{}", values.map(|value| format!("{value:>9.2}")).concat())
        };
        let title = format!("stages of {} deliveries, ms", self.delivery_count);
        let totals = std::array::from_fn(|index| self.parts_ms.iter().map(|(_, values)| values[index]).sum());
        let mut lines = vec![format!("  {title:<40}{}", COLUMNS.map(|(name, _)| format!("{name:>9}")).concat())];
        lines.extend(self.parts_ms.iter().map(|&(name, values)| format_row(name, values)));
        lines.push(format_row("sum", totals));
        lines
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_events(events: &[(Stage, u32, u64)]) -> StageEvents {
        let events = events.iter().map(|&(stage, node_index, time_us)| StageEvent {
            id: SampleId(1),
            stage,
            node_index,
            time_us,
        });
        StageEvents { events: events.collect(), zero_bit_count: 0 }
    }

    #[test]
    fn parts_add_up_despite_missing_repeated_and_overlapping_stages() {
        use Stage::*;
        let sender =
            create_events(&[(Scheduled, 0, 1000), (Submitted, 0, 2000), (Delivered, 0, 9000), (Received, 0, 9500)]);
        let primary = create_events(&[
            (CallRead, 1, 7000),
            (CallRead, 1, 3000),
            (Synced, 1, 6000),
            (Committed, 1, 5000),
            (Delivered, 0, 20_000),
            (MulticastRead, 0, 30_000),
            (Received, 0, 21_500),
        ]);
        let deliveries = SampledDelivery::join_events(&[&sender, &primary]);
        let totals = Vec::from_iter(deliveries.iter().map(|delivery| delivery.parts_us.iter().sum::<i64>()));
        assert_eq!(totals, [8500, 20_500]);
        let summary = StageSummary::summarize(&deliveries, 0..1).unwrap();
        let get_mean_ms = |stage: Stage| summary.parts_ms[stage as usize - 1].1[3];
        assert_eq!([CallRead, Synced, Committed, MulticastRead, Delivered].map(get_mean_ms), [1.0, 2.0, 0.0, 0.0, 9.5]);
        assert!(StageSummary::summarize(&deliveries, 1..2).is_none());
    }
}

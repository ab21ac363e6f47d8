//! The times at which the sampled sends have passed their stages on one machine. See [`listcast_wire::timing`].

use listcast_wire::timing::{SampleId, Stage, TARGET};
use serde::{Deserialize, Serialize};

/// Beyond this, the sample is halved. An event takes about 10 bytes of a result file.
const MAX_EVENT_COUNT: usize = 50_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StageEvent {
    pub id: SampleId,
    pub stage: Stage,
    /// The index of the node on its machine.
    pub node_index: u32,
    /// By the reference clock.
    pub time_us: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct StageEvents {
    pub events: Vec<StageEvent>,
    /// Only the IDs with this many trailing zero bits are kept.
    pub zero_bit_count: u32,
}

impl StageEvents {
    pub fn add_event(&mut self, event: StageEvent) {
        if event.id.0.trailing_zeros() >= self.zero_bit_count {
            self.events.push(event);
        }
        if self.events.len() > MAX_EVENT_COUNT {
            self.zero_bit_count += 1;
            self.events.retain(|event| event.id.0.trailing_zeros() >= self.zero_bit_count);
        }
    }

    /// Adds the events of a node's log line, whose time is `offset_us` behind the reference clock. Returns `None` for a line
    /// of another target.
    pub fn add_line(&mut self, node_index: u32, line: &str, offset_us: i64) -> Option<()> {
        let (prefix, fields) = line.split_once(TARGET)?;
        let time: jiff::Timestamp = prefix.split_whitespace().next()?.parse().ok()?;
        let find_field = |name| fields.split_whitespace().find_map(|field| field.strip_prefix(name));
        let (id, stage_name) = (SampleId(find_field("id=")?.parse().ok()?), find_field("stage=")?);
        let stage = Stage::ALL.into_iter().find(|stage| format!("{stage:?}") == stage_name)?;
        let time_us = u64::try_from(time.as_microsecond() + offset_us).ok()?;
        self.add_event(StageEvent { id, stage, node_index, time_us });
        let arrival_stage = match stage {
            Stage::CallRead => Stage::CallArrived,
            Stage::ReplyRead => Stage::ReplyArrived,
            Stage::MulticastRead => Stage::MulticastArrived,
            _ => return Some(()),
        };
        if let Some(queued_us) = find_field("queued_us=").and_then(|text| text.parse().ok()) {
            self.add_event(StageEvent {
                id,
                stage: arrival_stage,
                node_index,
                time_us: time_us.saturating_sub(queued_us),
            });
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn line_with_a_queueing_time_also_gives_the_arrival() {
        let mut events = StageEvents::default();
        let line = format!("1970-01-01T00:00:01.000500Z TRACE {TARGET}: id=7 stage=CallRead queued_us=200");
        assert_eq!(events.add_line(3, &line, -100), Some(()));
        assert_eq!(events.add_line(3, "1970-01-01T00:00:01.000500Z INFO listcast_node: id=7", 0), None);
        let create_event = |stage, time_us| StageEvent { id: SampleId(7), stage, node_index: 3, time_us };
        assert_eq!(
            events.events,
            [create_event(Stage::CallRead, 1_000_400), create_event(Stage::CallArrived, 1_000_200)]
        );
    }

    #[test]
    fn full_list_keeps_every_event_of_fewer_sends() {
        let (mut events, id_count) = (StageEvents::default(), MAX_EVENT_COUNT as u64 * 3 / 2);
        for stage in [Stage::Called, Stage::Received] {
            (0..id_count)
                .for_each(|id| events.add_event(StageEvent { id: SampleId(id), stage, node_index: 0, time_us: 0 }));
        }
        assert_eq!((events.zero_bit_count, events.events.len() as u64), (2, id_count / 2));
    }
}

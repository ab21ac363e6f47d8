//! The clocks at which every group starts a new span. The first separates the messages of releases before 0.3.0 from the
//! later ones. Release 0.3.0 logged a further one at each recovery of the controllers.

use super::ShardState;
use super::entry::{ClockMillis, MAX_COUNTER};
use listcast_group::{GroupName, Sequence};
use minicbor::{Decode, Encode};

/// The limit of release 0.3.0, whose logs must replay to its checkpoints.
const MAX_BOUNDARY_COUNT: usize = 64;

#[derive(Clone, Copy, Encode, Decode)]
struct SpanBoundary {
    /// Every earlier message has a lower clock.
    #[n(2)]
    clock: ClockMillis,
}

/// Oldest first.
#[derive(Clone, Default, Encode, Decode)]
#[cbor(transparent)]
pub(crate) struct SpanBoundaries(Vec<SpanBoundary>);

impl SpanBoundaries {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the lowest clock of the messages after the last boundary.
    pub fn get_last_clock(&self) -> ClockMillis {
        self.0.last().map_or(0, |boundary| boundary.clock)
    }
}

impl ShardState {
    pub(super) fn add_span_boundary(&mut self) {
        let header = &mut self.header;
        header.clock = (header.clock + 1).min(MAX_COUNTER - 1);
        let boundaries = &mut header.span_boundaries.0;
        boundaries.drain(..boundaries.len().saturating_sub(MAX_BOUNDARY_COUNT - 1));
        boundaries.push(SpanBoundary { clock: header.clock });
    }

    /// Returns whether `name` retains the message `sequence`, and a release before 0.3.0 may have saved it.
    pub fn may_be_legacy_message(&self, name: &GroupName, sequence: Sequence) -> bool {
        self.groups.get(name).zip(self.header.span_boundaries.0.first()).is_some_and(|(group, boundary)| {
            group.is_retained(sequence)
                && group.backlog.find_first_since(boundary.clock).is_none_or(|first| sequence < first)
        })
    }
}

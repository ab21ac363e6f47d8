//! Chooses the packet identifiers of deliveries at QoS 2. See `journal/qos-2-with-stock-clients.md`.
//!
//! They form a ring, of which a session uses the part behind its stored start. An *index* counts from that start.
//! Some clients answer no PUBREL of an identifier that they do not hold, so nothing here depends on a PUBCOMP.

use super::{Exchanges, OpenDelivery};
use std::num::NonZeroU16;

const RING_LENGTH: u16 = 1 << 15;
/// The identifiers at QoS 1 end here.
const LAST_RESERVED_ID: u16 = RING_LENGTH - 256;
/// The identifier of the notice of a restore.
pub(crate) const RESTORE_PACKET_ID: NonZeroU16 = NonZeroU16::new(RING_LENGTH - 1).unwrap();
/// The identifiers between those two are for the delivery that precedes any other after a restore.
const SPARE_ID_COUNT: u16 = RESTORE_PACKET_ID.get() - LAST_RESERVED_ID - 1;
/// Overlapping deliveries take this many identifiers in turn, or twice as many as are open.
const MIN_CYCLE_LENGTH: u16 = 256;
/// After a restore, each connection releases this many identifiers.
const RELEASE_COUNT: usize = listcast_edge::MAX_WINDOW as usize;

/// The PUBRELs of one connection for identifiers of which the session knows nothing.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
enum Release {
    #[default]
    Unsent,
    /// Has the index of the last one.
    Sent(u16),
    Read,
}

/// What a connection knows about identifiers besides the stored state.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Allocator {
    next_index: u16,
    /// How far the start has yet to move. After a restore, that waits for the release.
    start_step: u16,
    release: Release,
    /// The connection's first new delivery. Its PUBREC shows that the client has read the PUBRELs before it.
    first_id: Option<NonZeroU16>,
    /// The received deliveries of earlier connections that exceed the largest window. They end with that PUBREC.
    surplus_ids: Vec<NonZeroU16>,
}

impl<Output> Exchanges<Output> {
    /// Returns the first of `count` identifiers at QoS 1. They follow those of the previous connections, so a late PUBACK
    /// for one of their packets acknowledges no other message.
    pub fn reserve_packet_ids(&mut self, count: u16) -> NonZeroU16 {
        let last_id = Some(self.state.last_reserved_id).filter(|&id| id <= LAST_RESERVED_ID - count).unwrap_or(0);
        self.state.last_reserved_id = last_id + count;
        self.record_change();
        NonZeroU16::MIN.saturating_add(last_id)
    }

    fn get_id(&self, index: u16) -> NonZeroU16 {
        NonZeroU16::MIN.saturating_add(self.state.ring_start.wrapping_add(index) % RING_LENGTH + RING_LENGTH - 1)
    }

    fn is_free(&self, id: &NonZeroU16) -> bool {
        !self.state.deliveries.contains_key(id)
    }

    /// Returns the number of identifiers from the start on that the client holds only if they are open.
    fn count_known_ids(&self) -> u16 {
        self.state.unknown_indexes.map_or(RING_LENGTH, |(first, _)| first)
    }

    /// Must precede the first PUBLISH of a resumed session. The start moves past the inherited identifiers, because
    /// libmosquitto keeps a second copy of a repeated PUBLISH, and passes that on for the next one with its identifier.
    pub fn start_identifiers(&mut self) {
        let ring_ids = self.inherited_ids.iter().map(|id| id.get()).filter(|&id| id >= RING_LENGTH);
        let indexes = ring_ids.map(|id| id.wrapping_sub(self.state.ring_start) % RING_LENGTH);
        // The second half of the ring has the identifiers that the start has passed.
        let start_step = indexes.filter(|&index| index < RING_LENGTH / 2).max().map_or(0, |index| index + 1);
        let mut surplus_ids = self.list_received_ids();
        surplus_ids.truncate(surplus_ids.len().saturating_sub(listcast_edge::MAX_WINDOW as usize));
        surplus_ids.shrink_to_fit();
        self.allocator = Allocator { start_step, surplus_ids, ..Allocator::default() };
        self.move_start();
    }

    fn move_start(&mut self) {
        if self.allocator.start_step + MIN_CYCLE_LENGTH <= self.count_known_ids() {
            let step = std::mem::take(&mut self.allocator.start_step);
            self.state.ring_start = self.state.ring_start.wrapping_add(step) % RING_LENGTH;
            self.state.unknown_indexes = self.state.unknown_indexes.map(|(first, end)| (first - step, end - step));
        }
    }

    /// Notes that the client may hold any identifier, and would drop a message with that.
    pub(super) fn distrust_identifiers(&mut self) {
        self.state.unknown_indexes = Some((0, RING_LENGTH));
    }

    /// Returns the identifiers whose PUBRELs must precede the connection's first PUBLISH at QoS 2.
    pub fn release_unknown_ids(&mut self) -> Vec<NonZeroU16> {
        let (Some((first, end)), Release::Unsent) = (self.state.unknown_indexes, self.allocator.release) else {
            return Vec::new();
        };
        let indexes =
            Vec::from_iter((first..end).filter(|&index| self.is_free(&self.get_id(index))).take(RELEASE_COUNT));
        self.allocator.release = Release::Sent(indexes.last().copied().unwrap_or(end - 1));
        indexes.into_iter().map(|index| self.get_id(index)).collect()
    }

    fn finish_release(&mut self) {
        let Release::Sent(last) = self.allocator.release else { return };
        self.allocator.release = Release::Read;
        let remaining = self.state.unknown_indexes.map(|(_, end)| (last + 1, end));
        self.state.unknown_indexes = remaining.filter(|(first, end)| first < end);
        self.move_start();
        self.record_change();
    }

    fn find_free_index(&self) -> Option<u16> {
        let open_count = self.state.deliveries.len() as u16;
        let end = MIN_CYCLE_LENGTH.max(2 * open_count).min(self.count_known_ids());
        let next_index = if open_count == 0 { 0 } else { self.allocator.next_index.min(end) };
        (next_index..end).chain(0..next_index).find(|&index| self.is_free(&self.get_id(index)))
    }

    /// Returns an identifier outside the ring, if only a PUBREC can show that the client has read the release.
    /// `seed` keeps it from being the one that an undone history has taken.
    fn find_spare_id(&self, seed: u64) -> Option<NonZeroU16> {
        let first = (seed % u64::from(SPARE_ID_COUNT)) as u16;
        let offsets = (first..SPARE_ID_COUNT).chain(0..first).filter(|_| self.allocator.first_id.is_none());
        offsets.map(|offset| NonZeroU16::MIN.saturating_add(LAST_RESERVED_ID + offset)).find(|id| self.is_free(id))
    }

    /// Returns whether [`Self::open_delivery`] is possible. Otherwise the client has yet to answer.
    pub fn has_free_id(&self) -> bool {
        self.state.deliveries.len() < super::MAX_DELIVERY_COUNT
            && !self.awaits_release()
            && (self.state.unknown_indexes.is_none()
                || self.find_free_index().is_some()
                || self.find_spare_id(0).is_some())
    }

    /// Returns the identifier for a new PUBLISH. `seed` must be random for each connection.
    pub fn open_delivery(&mut self, group: super::GroupHash, sequence: u64, seed: u64) -> NonZeroU16 {
        let index = self.find_free_index().inspect(|index| self.allocator.next_index = index + 1);
        let id = index.map(|index| self.get_id(index)).or_else(|| self.find_spare_id(seed));
        let id = id.expect("the caller has checked `has_free_id`");
        self.allocator.first_id.get_or_insert(id);
        self.state.deliveries.insert(id, OpenDelivery { group, sequence, is_received: false });
        self.record_change();
        id
    }

    /// Ends a new delivery whose PUBLISH has not been sent.
    pub fn cancel_delivery(&mut self, id: NonZeroU16) {
        self.allocator.first_id.take_if(|first_id| *first_id == id);
        self.state.deliveries.remove(&id);
    }

    /// Must follow each PUBREC.
    pub(super) fn confirm_releases(&mut self, id: NonZeroU16) {
        if self.allocator.first_id == Some(id) {
            self.finish_release();
            std::mem::take(&mut self.allocator.surplus_ids).iter().for_each(|id| _ = self.state.deliveries.remove(id));
        }
    }

    /// Must follow each PUBCOMP.
    pub(super) fn confirm_release(&mut self, id: NonZeroU16) {
        self.allocator.surplus_ids.retain(|&other| other != id);
        if matches!(self.allocator.release, Release::Sent(last) if self.get_id(last) == id) {
            self.finish_release();
        }
    }
}

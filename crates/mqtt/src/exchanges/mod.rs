//! The open exchanges of QoS 2 and the other state that a session stores, so that any node can continue it.
//! See `journal/mqtt-adapter.md`.
//!
//! One rule makes them exactly once: no packet leaves and no publication starts before the earlier changes are saved.

mod identifiers;
#[cfg(test)]
mod model;

use crate::connection::RECEIVE_MAXIMUM;
use bytes::Bytes;
use identifiers::Allocator;
pub(crate) use identifiers::RESTORE_PACKET_ID;
use listcast_edge::OpenGroup;
use listcast_group::Sequence;
use minicbor::{Decode, Encode};
use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU16;

/// With these limits, the state fits into [`listcast_edge::MAX_STATE_BYTES`].
pub(crate) const MAX_PUBLICATION_COUNT: usize = 4096;
/// One window of deliveries may await their PUBRECs, and another one the PUBCOMPs of earlier connections.
const MAX_DELIVERY_COUNT: usize = 2 * listcast_edge::MAX_WINDOW as usize + listcast_edge::MAX_STORED_FILTER_COUNT;
pub(crate) const MAX_GROUP_COUNT: usize = 2 * listcast_edge::MAX_STORED_FILTER_COUNT;

/// The hash of a group's name.
type GroupHash = u64;

#[derive(Clone, Copy, PartialEq, Eq, Hash, Encode, Decode)]
struct OpenDelivery {
    #[n(0)]
    group: GroupHash,
    /// It is 0 for a retained value, which is not repeated.
    #[n(1)]
    sequence: Sequence,
    /// Whether the next packet is PUBREL.
    #[n(2)]
    is_received: bool,
}

/// The stored part. It is tagged, so it can gain fields.
#[derive(Clone, Default, PartialEq, Eq, Hash, Encode, Decode)]
struct State {
    /// The idempotency key of each publication that has had no PUBREL.
    #[n(0)]
    publications: BTreeMap<NonZeroU16, u64>,
    #[n(1)]
    deliveries: BTreeMap<NonZeroU16, OpenDelivery>,
    /// The last message of each group that has had a PUBREC. The group's saved cursor may be lower.
    #[n(2)]
    received_sequences: BTreeMap<GroupHash, Sequence>,
    /// Whether the client may not know that the session is new.
    #[cbor(n(3), default)]
    is_unconfirmed: bool,
    /// The last identifier at QoS 1 that a connection has reserved.
    #[cbor(n(4), default)]
    last_reserved_id: u16,
    /// Whether the client has yet to acknowledge the notice of a restore.
    #[cbor(n(5), default)]
    is_restore_unreported: bool,
    /// Present after a restore: the first and the end index of the identifiers that the client may hold.
    #[n(6)]
    unknown_indexes: Option<(u16, u16)>,
    /// The offset in the ring of identifiers that has the index 0.
    #[cbor(n(7), default)]
    ring_start: u16,
    /// Like `is_restore_unreported`, for a restore that is only possible.
    #[cbor(n(8), default)]
    is_possible_restore_unreported: bool,
    /// The identifiers and the keys of the last refused publications, whose PUBRECs the client may lack.
    #[n(9)]
    refused_publications: Option<Vec<(NonZeroU16, u64)>>,
    /// No open publication has started under an earlier topic version.
    #[cbor(n(10), default)]
    first_topic_version: u32,
}

/// The exchanges of one connection, and its outputs that wait for a save.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(crate) struct Exchanges<Output> {
    state: State,
    /// A session that ends with its connection saves nothing.
    is_durable: bool,
    /// Whether a publication may be repeated by a later connection, or be the repetition of an earlier one's.
    needs_keys: bool,
    /// Counts the changes. A save has the version of its state as its token.
    version: u64,
    requested_version: u64,
    saved_version: u64,
    /// Whether a delivery has ended since the last save. Nothing waits for that: a lost one only repeats a PUBREL.
    has_completion: bool,
    /// The deliveries of earlier connections that wait for the repetition of their messages.
    inherited_ids: Vec<NonZeroU16>,
    /// Those that will not be repeated, and whose PUBRELs wait for the PUBRECs of earlier messages of their groups.
    abandoned_ids: Vec<NonZeroU16>,
    allocator: Allocator,
    held_outputs: VecDeque<(u64, Output)>,
}

impl<Output> Exchanges<Output> {
    pub fn new(is_durable: bool) -> Self {
        let (state, inherited_ids, abandoned_ids, allocator, held_outputs) = Default::default();
        let (version, requested_version, saved_version, has_completion) = Default::default();
        Self {
            state,
            is_durable,
            needs_keys: is_durable,
            version,
            requested_version,
            saved_version,
            has_completion,
            inherited_ids,
            abandoned_ids,
            allocator,
            held_outputs,
        }
    }

    /// Continues the `stored` exchanges, and returns the deliveries that need a PUBREL. The session still has a filter in
    /// the groups for which `has_filter` holds.
    pub fn load_state(
        &mut self,
        stored: &[u8],
        has_filter: impl Fn(GroupHash) -> bool,
    ) -> Result<Vec<NonZeroU16>, minicbor::decode::Error> {
        self.state = minicbor::decode(stored)?;
        self.needs_keys |= !self.state.publications.is_empty() || self.state.refused_publications.is_some();
        let inherited = self.state.deliveries.iter().filter(|(_, delivery)| !delivery.is_received);
        self.inherited_ids = inherited.map(|(&id, _)| id).collect();
        self.abandon_deliveries(|delivery| delivery.sequence == 0 || !has_filter(delivery.group));
        self.forget_groups(has_filter);
        Ok(self.list_received_ids())
    }

    /// Returns the deliveries whose next packet is PUBREL, in the order in which a client must pass them on.
    pub fn list_received_ids(&self) -> Vec<NonZeroU16> {
        let mut received = Vec::from_iter(self.state.deliveries.iter().filter(|(_, delivery)| delivery.is_received));
        received.sort_by_key(|(_, delivery)| delivery.sequence);
        received.into_iter().map(|(&id, _)| id).collect()
    }

    /// Ends the loaded exchanges, because a restore has rolled them back, while the client has continued them.
    pub fn void_exchanges(&mut self) {
        self.state.publications.clear();
        self.state.refused_publications = None;
        self.state.deliveries.values_mut().for_each(|delivery| delivery.is_received = true);
        self.inherited_ids.clear();
        self.state.is_restore_unreported = true;
        self.distrust_identifiers();
        self.record_change();
    }

    pub fn is_restore_unreported(&self) -> bool {
        self.state.is_restore_unreported
    }

    /// Keeps the loaded exchanges, because they are usually current, but makes them safe for a client that is ahead.
    pub fn distrust_exchanges(&mut self, needs_notice: bool) {
        self.state.is_possible_restore_unreported |= needs_notice;
        self.distrust_identifiers();
        self.record_change();
    }

    /// Returns the reason of the notice that must precede the deliveries.
    pub fn find_restore_reason(&self) -> Option<&'static str> {
        let reason = self.state.is_restore_unreported.then_some("restored");
        reason.or(self.state.is_possible_restore_unreported.then_some("possibly_restored"))
    }

    pub fn mark_restore_reported(&mut self) {
        (self.state.is_restore_unreported, self.state.is_possible_restore_unreported) = (false, false);
        self.record_change();
    }

    pub fn is_unconfirmed(&self) -> bool {
        self.state.is_unconfirmed
    }

    pub fn set_unconfirmed(&mut self, is_unconfirmed: bool) {
        self.state.is_unconfirmed = is_unconfirmed;
        self.record_change();
    }

    /// Makes every later output wait until the present state is saved.
    pub fn record_change(&mut self) {
        self.version += u64::from(self.is_durable);
    }

    pub fn is_durable(&self) -> bool {
        self.is_durable
    }

    pub fn needs_keys(&self) -> bool {
        self.needs_keys
    }

    pub fn get_version(&self) -> u64 {
        self.version
    }

    pub fn get_saved_version(&self) -> u64 {
        self.saved_version
    }

    /// Returns the next state to save, with its version. One save is in flight, and has all changes before its start.
    pub fn poll_save(&mut self, is_closing: bool) -> Option<(u64, Bytes)> {
        if is_closing && std::mem::take(&mut self.has_completion) {
            self.record_change();
        }
        if self.requested_version == self.version || (self.saved_version < self.requested_version && !is_closing) {
            return None;
        }
        (self.requested_version, self.has_completion) = (self.version, false);
        Some((self.version, minicbor::to_vec(&self.state).expect("a vector takes any bytes").into()))
    }

    pub fn handle_saved(&mut self, version: u64) {
        self.saved_version = version;
    }

    /// Returns whether an output must be given to [`Self::hold_output`].
    pub fn is_holding(&self) -> bool {
        self.saved_version < self.version || !self.held_outputs.is_empty()
    }

    pub fn hold_output(&mut self, output: Output) {
        self.held_outputs.push_back((self.version, output));
    }

    /// Returns the next held output whose state is saved.
    pub fn poll_output(&mut self) -> Option<Output> {
        if self.held_outputs.is_empty() {
            self.held_outputs = VecDeque::new();
        }
        self.held_outputs.pop_front_if(|(version, _)| *version <= self.saved_version).map(|(_, output)| output)
    }

    pub fn count_publications(&self) -> usize {
        self.state.publications.len()
    }

    /// Must precede [`Self::open_publication`]. Returns the lowest topic version of a publication that is then open.
    pub fn record_topic_version(&mut self, topic_version: u32) -> u32 {
        if self.state.publications.is_empty() {
            self.state.first_topic_version = topic_version;
        }
        self.state.first_topic_version
    }

    /// Handles a PUBLISH. Returns its idempotency key, which is `new_key` unless it is a repetition.
    pub fn open_publication(&mut self, id: NonZeroU16, new_key: u64) -> u64 {
        let key = *self.state.publications.entry(id).or_insert(new_key);
        if key == new_key {
            self.record_change();
        }
        key
    }

    /// Handles a PUBREL or a refusal, after which the client may use `id` for another message.
    pub fn close_publication(&mut self, id: NonZeroU16) {
        if self.state.publications.remove(&id).is_some() {
            self.record_change();
        }
    }

    /// Like [`Self::close_publication`], for the refusal of a shard, which repeats that for the same key.
    pub fn refuse_publication(&mut self, id: NonZeroU16) {
        if let Some(&key) = self.state.publications.get(&id).filter(|_| self.is_durable) {
            let refused = self.state.refused_publications.get_or_insert_default();
            refused.drain(..(refused.len() + 1).saturating_sub(RECEIVE_MAXIMUM.get().into()));
            refused.push((id, key));
        }
        self.close_publication(id);
    }

    /// Must precede [`Self::open_publication`]. Only the DUP flag tells the repetition of a refused publication from the
    /// next one with `id`, which may be the application's retry.
    pub fn reopen_refused_publication(&mut self, id: NonZeroU16, is_duplicate: bool) {
        let Some(refused) = &mut self.state.refused_publications else { return };
        let Some(index) = refused.iter().position(|&(other, _)| other == id) else { return };
        let (_, key) = refused.remove(index);
        self.state.refused_publications.take_if(|refused| refused.is_empty());
        self.state.publications.extend(is_duplicate.then_some((id, key)));
        self.record_change();
    }

    /// Returns the groups whose messages the inherited deliveries wait for.
    pub fn list_open_groups(&self) -> Vec<OpenGroup> {
        let mut groups = BTreeMap::new();
        for &OpenDelivery { group: hash, sequence, .. } in self.iter_inherited() {
            let group = groups.entry(hash).or_insert(OpenGroup { hash, last_sequence: 0, delivery_count: 0 });
            (group.last_sequence, group.delivery_count) = (group.last_sequence.max(sequence), group.delivery_count + 1);
        }
        groups.into_values().collect()
    }

    fn iter_inherited(&self) -> impl Iterator<Item = &OpenDelivery> {
        self.inherited_ids.iter().filter_map(|id| self.state.deliveries.get(id))
    }

    /// Returns whether a delivery of `group` waits for the repetition of its message.
    pub fn is_group_open(&self, group: GroupHash) -> bool {
        self.iter_inherited().any(|delivery| delivery.group == group)
    }

    pub fn count_groups(&self) -> usize {
        self.state.received_sequences.len()
    }

    pub fn forget_groups(&mut self, has_filter: impl Fn(GroupHash) -> bool) {
        self.state.received_sequences.retain(|&group, _| has_filter(group));
    }

    /// Returns whether an earlier connection has got a PUBREC for the message, or for a later one.
    pub fn is_received(&self, group: GroupHash, sequence: Sequence) -> bool {
        self.state.received_sequences.get(&group).is_some_and(|&last_sequence| sequence <= last_sequence)
    }

    /// Returns the identifier with which an earlier connection may have sent the message.
    pub fn find_inherited_id(&self, group: GroupHash, sequence: Sequence) -> Option<NonZeroU16> {
        let expected = OpenDelivery { group, sequence, is_received: false };
        self.inherited_ids.iter().copied().find(|id| self.state.deliveries.get(id) == Some(&expected))
    }

    /// Like [`Self::find_inherited_id`], for the repetition of the message.
    pub fn resume_delivery(&mut self, group: GroupHash, sequence: Sequence) -> Option<NonZeroU16> {
        self.find_inherited_id(group, sequence).inspect(|id| self.inherited_ids.retain(|other| other != id))
    }

    /// Handles a PUBREC. Returns false if `id` is not open.
    pub fn receive_delivery(&mut self, id: NonZeroU16) -> bool {
        let Some(delivery) = self.state.deliveries.get_mut(&id) else { return false };
        if !std::mem::replace(&mut delivery.is_received, true) {
            let last_sequence = self.state.received_sequences.entry(delivery.group).or_default();
            *last_sequence = delivery.sequence.max(*last_sequence);
            self.record_change();
        }
        self.confirm_releases(id);
        true
    }

    /// Handles a PUBCOMP. Returns whether that frees `id`. One before the PUBREC belongs to an earlier use of `id`.
    pub fn complete_delivery(&mut self, id: NonZeroU16) -> bool {
        self.confirm_release(id);
        let is_complete = self.state.deliveries.get(&id).is_some_and(|delivery| delivery.is_received);
        if is_complete {
            self.state.deliveries.remove(&id);
            self.has_completion = true;
        }
        is_complete
    }

    /// Gives up the inherited deliveries of `group` up to `sequence`, which will not be repeated. Each needs a PUBREL,
    /// because a client that still has its identifier would drop the next message with that. Returns those that are due.
    pub fn pass_deliveries(&mut self, group: GroupHash, sequence: Sequence) -> Vec<NonZeroU16> {
        self.abandon_deliveries(|delivery| delivery.group == group && delivery.sequence <= sequence)
    }

    /// The same, for those after `sequence`.
    pub fn pass_later_deliveries(&mut self, group: GroupHash, sequence: Sequence) -> Vec<NonZeroU16> {
        self.abandon_deliveries(|delivery| delivery.group == group && delivery.sequence > sequence)
    }

    /// The same, for the `id` from [`Self::resume_delivery`], whose PUBLISH has not been sent.
    pub fn abandon_repetition(&mut self, id: NonZeroU16) -> Vec<NonZeroU16> {
        self.abandoned_ids.push(id);
        self.release_abandoned_ids()
    }

    fn abandon_deliveries(&mut self, is_abandoned: impl Fn(&OpenDelivery) -> bool) -> Vec<NonZeroU16> {
        let is_selected = |id: &mut NonZeroU16| self.state.deliveries.get(id).is_some_and(&is_abandoned);
        self.abandoned_ids.extend(self.inherited_ids.extract_if(.., is_selected));
        self.release_abandoned_ids()
    }

    /// Returns the abandoned deliveries whose PUBRELs pass no earlier message. It must follow each PUBREC.
    pub fn release_abandoned_ids(&mut self) -> Vec<NonZeroU16> {
        if self.abandoned_ids.is_empty() {
            return Vec::new();
        }
        let mut first_sequences = BTreeMap::new();
        for (_, delivery) in self.iter_unreceived() {
            let first = first_sequences.entry(delivery.group).or_insert(delivery.sequence);
            *first = delivery.sequence.min(*first);
        }
        let deliveries = &self.state.deliveries;
        self.abandoned_ids.retain(|id| deliveries.get(id).is_some_and(|delivery| !delivery.is_received));
        let mut ids = Vec::from_iter(self.abandoned_ids.extract_if(.., |id| {
            first_sequences.get(&deliveries[id].group).is_none_or(|&first| deliveries[id].sequence <= first)
        }));
        ids.sort_by_key(|id| deliveries[id].sequence);
        ids.iter().for_each(|&id| _ = self.receive_delivery(id));
        ids
    }

    fn iter_unreceived(&self) -> impl Iterator<Item = (&NonZeroU16, &OpenDelivery)> {
        self.state.deliveries.iter().filter(|(id, delivery)| !delivery.is_received && !self.abandoned_ids.contains(id))
    }

    /// Returns whether the client still holds an abandoned identifier, and owes a PUBREC that may release it.
    fn awaits_release(&self) -> bool {
        !self.abandoned_ids.is_empty() && self.iter_unreceived().any(|(id, _)| !self.inherited_ids.contains(id))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const FIRST_PACKET_ID: NonZeroU16 = NonZeroU16::new(1 << 15).unwrap();

    #[test]
    fn largest_state_is_within_the_limit() {
        let mut exchanges = Exchanges::<()>::new(true);
        exchanges.state.refused_publications = Some(vec![(NonZeroU16::MAX, u64::MAX); RECEIVE_MAXIMUM.get().into()]);
        let ids = (0..MAX_PUBLICATION_COUNT as u16).map(|index| FIRST_PACKET_ID.saturating_add(index));
        ids.for_each(|id| _ = exchanges.open_publication(id, u64::MAX));
        for index in 0..MAX_DELIVERY_COUNT {
            let id = exchanges.open_delivery(u64::MAX - (index % (MAX_GROUP_COUNT + 1)) as u64, u64::MAX, 0);
            exchanges.receive_delivery(id);
        }
        assert!(exchanges.poll_save(false).unwrap().1.len() <= listcast_edge::MAX_STATE_BYTES);
    }

    #[test]
    fn releases_follow_the_sequences() {
        let mut exchanges = Exchanges::<()>::new(true);
        exchanges.state.deliveries.insert(NonZeroU16::MAX, OpenDelivery { group: 5, sequence: 1, is_received: true });
        let wrapped_id = exchanges.open_delivery(5, 2, 0);
        exchanges.receive_delivery(wrapped_id);
        let (_, stored) = exchanges.poll_save(false).unwrap();
        assert_eq!(exchanges.load_state(&stored, |_| true).unwrap(), [NonZeroU16::MAX, FIRST_PACKET_ID]);
    }

    #[test]
    fn release_of_an_abandoned_delivery_follows_that_of_an_earlier_one() {
        let mut exchanges = Exchanges::<()>::new(true);
        let [repeated_id, abandoned_id] = [1, 2].map(|sequence| exchanges.open_delivery(5, sequence, 0));
        let (_, stored) = exchanges.poll_save(false).unwrap();
        exchanges.load_state(&stored, |_| true).unwrap();
        assert_eq!(exchanges.resume_delivery(5, 1), Some(repeated_id));
        assert_eq!((exchanges.pass_deliveries(5, 2), exchanges.has_free_id()), (vec![], false));
        exchanges.receive_delivery(repeated_id);
        assert_eq!((exchanges.release_abandoned_ids(), exchanges.has_free_id()), (vec![abandoned_id], true));
    }

    #[test]
    fn repeated_identifier_is_not_used_again_after_a_possible_restore() {
        let mut exchanges = Exchanges::<()>::new(true);
        let repeated_id = exchanges.open_delivery(5, 1, 0);
        let (_, stored) = exchanges.poll_save(false).unwrap();
        exchanges.load_state(&stored, |_| true).unwrap();
        exchanges.distrust_exchanges(false);
        exchanges.start_identifiers();
        let released_ids = exchanges.release_unknown_ids();
        assert_eq!(exchanges.resume_delivery(5, 1), Some(repeated_id));
        exchanges.receive_delivery(repeated_id);
        released_ids.iter().chain([&repeated_id]).for_each(|&id| _ = exchanges.complete_delivery(id));
        assert_eq!(exchanges.open_delivery(5, 2, 0), released_ids[0]);
    }

    #[test]
    fn stored_state_keeps_its_encoding() {
        let stored = hex::decode("83a10107a219800083050af519800183050bf4a1050a").unwrap();
        let mut exchanges = Exchanges::<()>::new(true);
        assert_eq!(exchanges.load_state(&stored, |_| true).unwrap(), [FIRST_PACKET_ID]);
        assert_eq!((exchanges.open_publication(NonZeroU16::MIN, 8), exchanges.is_received(5, 10)), (7, true));
        assert_eq!(exchanges.resume_delivery(5, 11), FIRST_PACKET_ID.checked_add(1));
    }
}

//! Finds the retained messages and keys in rewritten segments that the shard does not list.
//!
//! A log that ends before a rewrite lists segments that the holders have deleted. Once an operator gives those up, the
//! primary asks every live storage peer for its segments, and reads the lists of the unlisted ones. A salvage then copies
//! from them. That is safe, because a sequence or a log index names the same message or key in each history of a cluster.

use super::ReadPurpose;
use super::drafts::Purpose;
use super::placement::Holder;
use crate::service::Server;
use crate::state::extents::{self, Location, TRAILER_BYTES};
use crate::state::rows;
use listcast_group::{GroupName, Sequence};
use listcast_holder::{Address, Body, MAX_LISTED_SEGMENT_COUNT, SegmentId};
use listcast_storage::Row;
use listcast_wire::{Endpoint, PeerId, PeerIndex, Time};
use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

/// The limit on the peers that have been asked and have not answered.
const MAX_QUERY_COUNT: usize = 256;
/// A live peer that has not answered for this long counts as absent.
const QUERY_TIMEOUT: Duration = Duration::from_secs(10);
/// The limit on the holders that are remembered for one segment.
const MAX_HOLDER_COUNT: usize = 16;

/// An extent of an unlisted segment.
#[derive(Clone)]
pub(super) struct UnlistedExtent {
    pub segment: SegmentId,
    pub name: GroupName,
    pub location: Location,
    pub has_keys: bool,
}

#[derive(Default)]
pub(super) struct UnlistedSearch {
    /// The peers from this index on have yet to be asked.
    next_peer_index: u32,
    /// The cursor and the deadline of each running query.
    queries: BTreeMap<Endpoint, (Option<SegmentId>, Time)>,
    holders: BTreeMap<SegmentId, Vec<PeerId>>,
    /// The segments whose lists have yet to be requested.
    unread_segments: Vec<SegmentId>,
    is_reading: bool,
    is_finished: bool,
    /// The live extents, by the key that their location or fingerprint row would have.
    extents: BTreeMap<Vec<u8>, Vec<UnlistedExtent>>,
}

impl UnlistedSearch {
    pub fn is_finished(&self) -> bool {
        self.is_finished
    }

    pub fn has_extents(&self) -> bool {
        !self.extents.is_empty()
    }

    /// Returns the sequences of the extent that the location or fingerprint row `row` points to, and the unlisted extents
    /// that have some of its contents. Both ends of the range are the bucket if the extent has keys.
    pub fn find_overlapping_extents(&self, row: &Row) -> Vec<(RangeInclusive<Sequence>, UnlistedExtent)> {
        let Some((name, first, last)) = extents::parse_location_row(row) else {
            let buckets = self.extents.get(&row.key[..]).into_iter().flatten();
            return buckets.map(|next| (next.location.first..=next.location.first, next.clone())).collect();
        };
        let keys =
            extents::get_location_key(&name, first)..=extents::get_location_key(&name, rows::get_last_readable(first));
        let extents = self.extents.range(keys).flat_map(|(_, extents)| extents);
        extents.filter(|next| next.location.first <= last).map(|next| (first..=last, next.clone())).collect()
    }
}

impl Server<'_> {
    /// Repeats the queries of the search, and ends those of absent peers.
    pub(super) fn review_unlisted_search(&mut self) {
        let (now, directory) = (self.context.now, self.context.directory);
        let Some(search) = &mut self.service.segments.unlisted_search else { return };
        search.queries.retain(|&endpoint, (_, deadline)| now < *deadline && directory.is_live(endpoint));
        for (endpoint, (after, _)) in search.queries.clone() {
            self.send_segment_message(Address::for_holder(endpoint), Body::ListSegments { after });
        }
        self.continue_unlisted_search();
    }

    /// Asks further peers. Once all have answered, it reads the trailer of the next segment.
    fn continue_unlisted_search(&mut self) {
        let directory = self.context.directory;
        while let Some(search) = self.service.segments.unlisted_search.as_mut().filter(|next| !next.is_finished) {
            if search.queries.len() < MAX_QUERY_COUNT && search.next_peer_index < directory.index_limit() {
                let index = PeerIndex(search.next_peer_index);
                let is_storage = directory.get_peer(index).is_some_and(|record| record.is_storage);
                let holder = Holder::from_index(directory, index).filter(|_| is_storage);
                search.next_peer_index += 1;
                holder.into_iter().for_each(|holder| self.query_segments(holder.endpoint, None));
            } else if search.is_reading || !search.queries.is_empty() {
                return;
            } else if let Some(id) = search.unread_segments.pop() {
                search.is_reading = true;
                let range = id.data_bytes.saturating_sub(TRAILER_BYTES)..id.data_bytes;
                self.start_unlisted_read(id, range, ReadPurpose::UnlistedTrailer);
            } else {
                search.is_finished = true;
                self.service.segments.review_time = Some(self.context.now);
            }
        }
    }

    fn query_segments(&mut self, holder: Endpoint, after: Option<SegmentId>) {
        let Some(search) = &mut self.service.segments.unlisted_search else { return };
        search.queries.insert(holder, (after, self.context.now + QUERY_TIMEOUT));
        self.send_segment_message(Address::for_holder(holder), Body::ListSegments { after });
    }

    /// Handles the page of the segments of `from` that follows `after`.
    pub(super) fn handle_segment_list(&mut self, from: Endpoint, after: Option<SegmentId>, ids: Vec<SegmentId>) {
        let Some(search) = &mut self.service.segments.unlisted_search else { return };
        let holder = Holder::find_live(self.context.directory, from);
        let Some(holder) = holder.filter(|_| search.queries.get(&from).is_some_and(|query| query.0 == after)) else {
            return;
        };
        search.queries.remove(&from);
        for &id in ids.iter().filter(|&&id| self.state.segments.find_segment(id).is_none()) {
            let holders = search.holders.entry(id).or_default();
            search.unread_segments.extend(holders.is_empty().then_some(id));
            holders.extend((holders.len() < MAX_HOLDER_COUNT).then_some(holder.peer));
        }
        if ids.len() >= MAX_LISTED_SEGMENT_COUNT.get() {
            self.query_segments(from, ids.last().copied());
        }
        self.continue_unlisted_search();
    }

    /// Starts reading `range` of the data of the unlisted segment `id`.
    pub(super) fn start_unlisted_read(&mut self, id: SegmentId, range: Range<u32>, purpose: ReadPurpose) {
        let peers = self.service.segments.unlisted_search.iter().filter_map(|search| search.holders.get(&id)).flatten();
        let holders = peers.filter_map(|&peer| Holder::find_by_peer(self.context.directory, peer));
        let sources = holders.map(|holder| Address::for_holder(holder.endpoint)).collect();
        self.start_block_read(id, range, sources, purpose);
    }

    /// Only a segment that this cluster has rewritten has a valid `trailer`.
    pub(super) fn handle_unlisted_trailer(&mut self, id: SegmentId, trailer: Option<Vec<u8>>) {
        let cluster_id = self.context.directory.cluster_id();
        match trailer.and_then(|trailer| extents::decode_list_offset(&trailer, cluster_id, id.origin)) {
            Some(offset) => self.start_unlisted_read(id, offset..id.data_bytes, ReadPurpose::UnlistedList),
            None => self.handle_unlisted_list(id, None),
        }
    }

    pub(super) fn handle_unlisted_list(&mut self, segment: SegmentId, data: Option<Vec<u8>>) {
        let listed = data.and_then(|data| extents::decode_extent_list(&data)).unwrap_or_default();
        let live = Vec::from_iter(extents::iter_locations(&listed).filter(|(next, _)| self.is_extent_live(next)));
        let Some(search) = &mut self.service.segments.unlisted_search else { return };
        for (extent, location) in live {
            let (name, has_keys) = (extent.group.clone(), extent.keys.is_some());
            let unlisted = UnlistedExtent { segment, name, location, has_keys };
            search.extents.entry(extent.get_row_key()).or_default().push(unlisted);
        }
        search.is_reading = false;
        self.continue_unlisted_search();
    }

    /// Drops the search, unless a read or a salvage still uses it.
    pub(super) fn end_unlisted_search(&mut self) {
        let segments = &mut self.service.segments;
        let is_salvaging = segments.drafts.current.as_ref().is_some_and(|draft| draft.purpose == Purpose::Salvage);
        segments.unlisted_search.take_if(|search| !search.is_reading && !is_salvaging);
    }
}

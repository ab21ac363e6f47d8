//! Lets the members of one site share the backlog that they all lack, so that it crosses the site's link once.
//!
//! The answer to one member lists the others that lack its messages, and that member multicasts it to them. They keep it
//! wherever they are in their own backlog, so nobody waits for a slower member. See `journal/catch-up.md`.

use super::RECIPIENT_COST_BYTES;
use super::turn_queue::Process;
use crate::service::Server;
use listcast_directory::SiteId;
use listcast_group::delivery::{Fetch, MAX_MISSING_RANGE_COUNT};
use listcast_group::{GroupName, Sequence};
use listcast_wire::{DestinationSet, PeerId, PeerIndex, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// For this long, a member that an answer has listed gets no own copy of it.
const SHARE_LIFETIME: Duration = Duration::from_secs(1);
/// A member is listed for this long after its last fetch.
const READER_LIFETIME: Duration = Duration::from_secs(4);

/// The first and the last sequence.
type Range = (Sequence, Sequence);

fn is_overlapping(left: Range, right: Range) -> bool {
    left.0 <= right.1 && right.0 <= left.1
}

struct Reader {
    index: PeerIndex,
    fetch_time: Time,
    missing_ranges: Vec<Range>,
}

/// An answer that is on its way.
struct Share {
    time: Time,
    range: Range,
    requester: PeerIndex,
    listed: DestinationSet,
}

impl Share {
    fn is_listed(&self, index: PeerIndex) -> bool {
        self.listed.indexes().binary_search(&index).is_ok()
    }
}

#[derive(Default)]
struct SiteReaders {
    readers: BTreeMap<PeerId, Reader>,
    /// The oldest first.
    shares: VecDeque<Share>,
}

/// The members that fetch a backlog of one group.
#[derive(Default)]
pub(super) struct Readers(BTreeMap<SiteId, SiteReaders>);

impl Readers {
    /// Returns whether no reader is left.
    pub fn remove_expired(&mut self, now: Time) -> bool {
        self.0.retain(|_, site| {
            site.remove_expired_shares(now);
            site.readers.retain(|_, reader| now - reader.fetch_time < READER_LIFETIME);
            !site.readers.is_empty()
        });
        self.0.is_empty()
    }
}

impl SiteReaders {
    fn remove_expired_shares(&mut self, now: Time) {
        while self.shares.pop_front_if(|share| now - share.time >= SHARE_LIFETIME).is_some() {}
    }

    /// Returns the start of `range`, up to the first message that is on its way to the reader `index`.
    fn find_unshared_start(&self, index: PeerIndex, range @ (first, last): Range) -> Option<Range> {
        let shares = self.shares.iter().filter(|share| is_overlapping(share.range, range) && share.is_listed(index));
        let last = shares.map(|share| share.range.0 - 1).fold(last, Sequence::min);
        (first <= last).then_some((first, last))
    }

    /// Returns the readers besides `requester` that lack a message of `range` which is not on its way to them.
    fn list_other_readers(&self, now: Time, requester: PeerIndex, range: Range) -> Vec<PeerId> {
        let covering = self.shares.iter().filter(|share| share.range.0 <= range.0 && range.1 <= share.range.1);
        let covering = Vec::from_iter(covering);
        let readers = self.readers.iter().filter(|(_, reader)| {
            reader.index != requester
                && now - reader.fetch_time < READER_LIFETIME
                && reader.missing_ranges.iter().any(|&missing| is_overlapping(missing, range))
                && !covering.iter().any(|share| share.requester == reader.index || share.is_listed(reader.index))
        });
        readers.map(|(&peer, _)| peer).collect()
    }
}

impl Server<'_> {
    fn find_site_readers(&mut self, name: &GroupName, index: PeerIndex) -> Option<&mut SiteReaders> {
        let site = self.context.directory.get_live_location(index)?.site;
        let readers = self.service.reconciler.watches.groups.get_mut(name)?.readers.get_or_insert_default();
        Some(readers.0.entry(site).or_default())
    }

    /// Notes what the sender of `fetch` lacks, if it fetches a backlog.
    pub(super) fn record_reader(&mut self, (endpoint, peer): Process, fetch: &Fetch) {
        let (index, fetch_time) = (endpoint.index, self.context.now);
        if !fetch.missing_ranges.is_empty()
            && let Some(site) = self.find_site_readers(&fetch.report.group, index)
        {
            let missing_ranges = fetch.missing_ranges.iter().copied().take(MAX_MISSING_RANGE_COUNT).collect();
            site.readers.insert(peer, Reader { index, fetch_time, missing_ranges });
        }
    }

    /// Returns the part of `range` that the reader `index` must be sent, and the others to which it must multicast that.
    /// Returns `None` if the start of `range` is on its way to it.
    pub(super) fn share_range(
        &mut self,
        name: &GroupName,
        index: PeerIndex,
        range: Range,
    ) -> Option<(Range, Option<DestinationSet>)> {
        let now = self.context.now;
        let Some(site) = self.find_site_readers(name, index).filter(|site| site.readers.len() > 1) else {
            return Some((range, None));
        };
        site.remove_expired_shares(now);
        let range = site.find_unshared_start(index, range)?;
        let (peers, reader_count) = (site.list_other_readers(now, index, range), site.readers.len());
        self.charge_budget(reader_count * RECIPIENT_COST_BYTES);
        let group = self.state.groups.get(name)?;
        let listed =
            self.list_destinations(name, peers.iter().filter_map(|&peer| group.find_recipient(peer)), range).listed;
        let share = Share { time: now, range, requester: index, listed: listed.clone() };
        self.find_site_readers(name, index)?.shares.push_back(share);
        Some((range, Some(listed).filter(|listed| !listed.indexes().is_empty())))
    }
}

//! The multicast to all live peers, which carries the directory's deltas. See `journal/directory-at-scale.md`.
//!
//! It is an ordinary list, divided by hashes instead of by counts. The tree therefore survives churn, and few of its hops
//! need a key agreement. One copy enters each site and, unless the list is short, each host.

use super::Forwarder;
use super::fan_out::{Payload, get_local_placement};
use crate::frame::Header;
use listcast_directory::{Context, Location, SiteId};
use listcast_wire::{Lane, PeerIndex, RelaySeed};
use rustc_hash::FxHashSet;
use std::collections::BTreeMap;
use std::time::Duration;
use xxhash_rust::xxh3::xxh3_64_with_seed;

/// From this size on, the branches inside a host leave one after another. Otherwise all its processes wake at the same
/// instant, and sends wait behind them. See `journal/fleet-start.md`.
const MIN_PACED_PEER_COUNT: usize = 10_000;
const PACING_INTERVAL_PER_PEER: Duration = Duration::from_micros(700);

/// The longest paths come first.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum BranchKey {
    OtherSite(SiteId),
    OtherHosts(u64),
    OwnHost(u64),
    Peer(PeerIndex),
}

impl Forwarder {
    /// Sends `body` to every other live peer.
    pub fn send_to_all(&mut self, context: &Context, lane: Lane, body: bytes::Bytes) {
        self.statistics.originated_count += 1;
        let header = Header { is_cluster_wide: true, ..self.create_header(lane) };
        let Some(payload) = self.create_payload(header, &body) else { return };
        let indexes = (0..context.directory.index_limit()).map(PeerIndex).filter(|&index| index != context.local.index);
        let locations = indexes.filter_map(|index| context.directory.get_live_location(index));
        self.fan_out_cluster_wide(context, &payload, locations);
    }

    pub(super) fn fan_out_cluster_wide(
        &mut self,
        context: &Context,
        payload: &Payload,
        locations: impl Iterator<Item = Location> + Clone,
    ) {
        let (local_site, local_host) = get_local_placement(context);
        let (mut other_hosts, mut own_host_count, mut own_site_count) = (FxHashSet::default(), 0, 0);
        for location in locations.clone().filter(|location| location.site == local_site) {
            other_hosts.extend((location.host != local_host).then_some(location.host));
            own_host_count += usize::from(location.host == local_host);
            own_site_count += 1;
        }
        // As few relays as possible, since only a frame to a relay is acknowledged. Powers of two seldom change.
        let get_bucket = |item: u32, item_count: usize, limit: usize| {
            if item_count <= limit {
                return item.into();
            }
            let bucket_count = item_count.div_ceil(limit).next_power_of_two().min(1 << limit.ilog2());
            xxh3_64_with_seed(&item.to_le_bytes(), payload.header.hop_count.into()) & (bucket_count as u64 - 1)
        };
        // Copies inside a host do not use its link, so their number does not depend on the size of the body.
        let (limit, own_host_limit) =
            (self.options.get_fan_out_limit(payload.body.len()), self.options.get_fan_out_limit(0));
        let mut branches = BTreeMap::<_, Vec<_>>::new();
        for location @ Location { endpoint, site, host } in locations {
            let key = if site != local_site {
                BranchKey::OtherSite(site)
            } else if own_site_count <= limit {
                BranchKey::Peer(endpoint.index)
            } else if host != local_host {
                BranchKey::OtherHosts(get_bucket(host.0, other_hosts.len(), limit))
            } else {
                BranchKey::OwnHost(get_bucket(endpoint.index.0, own_host_count, own_host_limit))
            };
            branches.entry(key).or_default().push(location);
        }
        self.outputs.extend(self.paced_outputs.drain(..).map(|(_, output)| output));
        let is_paced = own_host_count > own_host_limit && context.directory.peer_count() >= MIN_PACED_PEER_COUNT;
        let mut send_time = context.now;
        for (key, branch) in branches {
            let output_count = self.outputs.len();
            let is_delayed = is_paced && matches!(key, BranchKey::OwnHost(_));
            let now = if is_delayed { send_time } else { context.now };
            self.send_list_branch(&Context { now, ..*context }, payload, &branch, Some(RelaySeed::MAX));
            if is_delayed {
                self.paced_outputs.extend(self.outputs.drain(output_count..).map(|output| (send_time, output)));
                send_time = send_time + PACING_INTERVAL_PER_PEER * branch.len() as u32;
            }
        }
    }
}

//! The inputs that every call into a role shares.

use crate::{Directory, SiteId};
use listcast_wire::{Endpoint, PeerId, RoundTripEstimator, Time};
use std::time::Duration;

/// Sites whose IDs are equal modulo this count share an estimate.
const SITE_ESTIMATE_COUNT: usize = 16;

/// The current time, directory and identity of an admitted peer.
#[derive(Clone, Copy, Debug)]
pub struct Context<'a> {
    /// The current time.
    pub now: Time,
    /// The peer's latest directory.
    pub directory: &'a Directory,
    /// The peer's own process.
    pub local: Endpoint,
    /// The peer's own ID.
    pub local_id: PeerId,
    /// What the peer has measured of the network.
    pub network: &'a NetworkConditions,
}

impl Context<'_> {
    /// Returns the network's round trip to the site of `endpoint`. It includes queueing, but no processing by the peer.
    pub fn get_round_trip(&self, endpoint: Endpoint) -> RoundTripEstimator {
        let location = self.directory.get_live_location(endpoint.index);
        location.map_or(RoundTripEstimator::INITIAL, |location| self.network.get_round_trip(location.site))
    }

    /// Returns the part of [`Self::get_round_trip`] that queues cause, or 0 without a sample.
    /// Half of the shortest round trip is left for its jitter.
    pub fn get_excess_round_trip(&self, endpoint: Endpoint) -> Duration {
        let site = self.directory.get_live_location(endpoint.index).map(|location| usize::from(location.site.0));
        match site.map_or(0, |site| self.network.min_round_trip_micros[site % SITE_ESTIMATE_COUNT]) {
            0 => Duration::ZERO,
            micros => self
                .get_round_trip(endpoint)
                .smoothed_time()
                .saturating_sub(Duration::from_micros(micros.into()) * 3 / 2),
        }
    }
}

/// What one process has measured of the network.
#[derive(Clone, Copy, Debug)]
pub struct NetworkConditions {
    /// Whether no primary or controller answers this process, so that a new call could only time out.
    pub is_isolated: bool,
    /// Whether its own shards have no backups either: none of them commits, or no peer at all answers.
    pub is_alone: bool,
    /// Whether a running check has found no quorum for about a second, so that a new write would probably end as unknown.
    pub may_be_isolated: bool,
    /// How much later than usual live neighbors have recently answered. Distance does not raise it.
    pub queueing_delay: Duration,
    /// Packets have been lost recently, here or at a neighbor, if the current time is before this one.
    pub lossy_until: Time,
    /// The size of all datagrams with copies or backlogs that this process has transmitted.
    pub transferred_bytes: u64,
    site_round_trips: [RoundTripEstimator; SITE_ESTIMATE_COUNT],
    /// The shortest sample of each site, or 0 without one.
    min_round_trip_micros: [u32; SITE_ESTIMATE_COUNT],
}

impl NetworkConditions {
    /// The conditions before any measurement.
    pub const UNMEASURED: Self = Self {
        is_isolated: false,
        is_alone: false,
        may_be_isolated: false,
        queueing_delay: Duration::ZERO,
        lossy_until: Time(0),
        transferred_bytes: 0,
        site_round_trips: [RoundTripEstimator::INITIAL; SITE_ESTIMATE_COUNT],
        min_round_trip_micros: [0; SITE_ESTIMATE_COUNT],
    };

    /// Returns the round trip to the peers of `site`.
    pub fn get_round_trip(&self, site: SiteId) -> RoundTripEstimator {
        self.site_round_trips[usize::from(site.0) % SITE_ESTIMATE_COUNT]
    }

    /// Adds the measured round-trip time to a peer of `site`.
    pub fn add_round_trip_sample(&mut self, site: SiteId, sample: Duration) {
        self.site_round_trips[usize::from(site.0) % SITE_ESTIMATE_COUNT].add_sample(sample);
        let min_micros = &mut self.min_round_trip_micros[usize::from(site.0) % SITE_ESTIMATE_COUNT];
        let micros = u32::try_from(sample.as_micros()).unwrap_or(u32::MAX).max(1);
        *min_micros = if *min_micros == 0 { micros } else { micros.min(*min_micros) };
    }
}

//! Chooses the relays of a large group's multicasts.

use listcast_group::GroupName;
use listcast_wire::{DestinationSet, RateBudget, RelaySeed, Time};
use std::time::Duration;

/// In a smaller group, the members soon have keys for all their neighbors, whichever relays a sender chooses.
const MIN_SHARED_MEMBER_COUNT: usize = 512;
/// Other members become the relays at this interval, which costs a key agreement for each.
const ROTATION_INTERVAL: Duration = Duration::from_secs(300);
/// Shared relays carry 50 sends a second, at most 20 Mbit/s each. Further sends spread over all members.
const SHARED_SEND_INTERVAL: Duration = Duration::from_millis(20);
const SHARED_BURST_DURATION: Duration = Duration::from_secs(1);

/// Gives a large set the seed with which all multicasts to `name` take the same paths.
pub(super) fn share_relays(destinations: DestinationSet, name: &GroupName, now: Time) -> DestinationSet {
    let rotation_count = (now - Time(0)).as_secs() / ROTATION_INTERVAL.as_secs();
    let relay_seed = RelaySeed::new((name.get_hash().wrapping_add(rotation_count) % 255) as u8 + 1);
    let is_large = destinations.indexes().len() >= MIN_SHARED_MEMBER_COUNT;
    destinations.with_relay_seed(relay_seed.filter(|_| is_large))
}

/// Returns whether the next send to the group that has `budget` may use the shared relays.
pub(super) fn try_charge_shared_send(budget: &mut RateBudget, now: Time) -> bool {
    budget.try_charge_cost(now, SHARED_SEND_INTERVAL, SHARED_BURST_DURATION)
}

//! The moves that improve one target. Each replaces at most one replica.
//!
//! Each move lowers, in this order of precedence, the absence of a primary from its home site, the imbalance of
//! primaries, a layout's cost, or the imbalance of
//! replicas, and raises nothing earlier in that order. So rebalancing ends.

use super::placement::Placement;
use listcast_directory::Location;
use listcast_wire::PeerIndex;
use std::cmp::Reverse;

/// Returns `target` with a primary in its home site, or else with a better layout, if replacing one replica gives that.
pub(super) fn find_layout_move(placement: &Placement, target: &[Location]) -> Option<Vec<Location>> {
    if placement.is_away_from_home(target.first()?)
        && let Some(successor) = choose_successor(placement, target)
    {
        return Some(promote_successor(placement, target, successor));
    }
    let alternatives = (1..target.len()).filter_map(|position| {
        let (substitute, mut new_target) = placement.choose_substitute(target, position)?;
        new_target.push(substitute);
        let gain = placement.loads.replicas.get_move_gain(&target[position], &substitute);
        (!placement.is_overloaded(&substitute)).then_some((new_target, gain))
    });
    let (best, _) = alternatives.min_by_key(|(target, gain)| (placement.get_cost(target), Reverse(*gain)))?;
    (placement.get_cost(&best) < placement.get_cost(target)).then_some(best)
}

/// Returns `target` with a less loaded peer instead of the backup `donor`. Moving a primary would stall its senders.
pub(super) fn find_replica_move(placement: &Placement, donor: PeerIndex, target: &[Location]) -> Option<Vec<Location>> {
    let replicas = &placement.loads.replicas;
    let position = (1..target.len()).find(|&position| target[position].endpoint.index == donor)?;
    let (substitute, mut new_target) = placement.choose_substitute(target, position)?;
    if replicas.get_move_gain(&target[position], &substitute) < replicas.get_min_gain(&target[position]) {
        return None;
    }
    new_target.push(substitute);
    (placement.get_cost(&new_target) <= placement.get_cost(target)).then_some(new_target)
}

/// Returns `target` with a less loaded primary instead of `donor`: a backup, or else a peer that replaces a replica.
pub(super) fn find_primary_move(placement: &Placement, donor: PeerIndex, target: &[Location]) -> Option<Vec<Location>> {
    let primaries = &placement.loads.primaries;
    let primary = target.first().filter(|primary| primary.endpoint.index == donor)?;
    let successor = choose_successor(placement, target)?;
    (primaries.get_move_gain(primary, &successor) >= primaries.get_min_gain(primary))
        .then(|| promote_successor(placement, target, successor))
}

/// Returns the least loaded peer that can lead in place of the first of `target`.
fn choose_successor(placement: &Placement, target: &[Location]) -> Option<Location> {
    let (primary, backups) = target.split_first()?;
    let excluded_hosts = placement.list_excluded_hosts(target);
    let newcomers = placement.loads.iter_primary_recipients(&excluded_hosts);
    // The last of equal successors wins, and a backup needs no copy.
    let newcomers =
        newcomers.filter(|location| !placement.is_overloaded(location) || placement.is_away_from_home(primary));
    newcomers
        .chain(backups.iter().copied())
        .filter(|successor| placement.can_lead(successor))
        .max_by_key(|successor| placement.loads.primaries.get_move_gain(primary, successor))
}

/// Returns `target` with `successor` first. If that is a newcomer, it replaces the replica that the layout misses least.
fn promote_successor(placement: &Placement, target: &[Location], successor: Location) -> Vec<Location> {
    let replace_replica = |replaced: &Location| {
        let others = target.iter().filter(|&other| other != replaced).copied();
        [successor].into_iter().chain(others).collect::<Vec<_>>()
    };
    let replaced = target.iter().min_by_key(|&replaced| {
        let cost = placement.get_cost(&replace_replica(replaced));
        (*replaced != successor, cost, Reverse(placement.loads.replicas.get_move_gain(replaced, &successor)))
    });
    replaced.map_or(vec![successor], replace_replica)
}

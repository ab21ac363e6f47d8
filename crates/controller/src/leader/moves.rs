//! The moves that improve one target. Each replaces at most one replica.
//!
//! Each move lowers, in this order of precedence, the imbalance of primaries, a layout's cost, or the imbalance of
//! replicas, and raises nothing earlier in that order. So rebalancing ends.

use super::placement::Placement;
use listcast_directory::Location;
use listcast_wire::PeerIndex;
use std::cmp::Reverse;

/// Returns `target` with a better layout, if replacing one backup gives that.
pub(super) fn find_layout_move(placement: &Placement, target: &[Location]) -> Option<Vec<Location>> {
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
    let (replicas, primaries) = (&placement.loads.replicas, &placement.loads.primaries);
    let (primary, backups) = target.split_first().filter(|(primary, _)| primary.endpoint.index == donor)?;
    let excluded_hosts = placement.list_excluded_hosts(target);
    let newcomers = placement.loads.iter_primary_recipients(&excluded_hosts);
    // The last of equal successors wins, and a backup needs no copy.
    let successors = newcomers.filter(|location| !placement.is_overloaded(location)).chain(backups.iter().copied());
    let successor = successors
        .filter(|successor| placement.can_lead(successor))
        .max_by_key(|successor| primaries.get_move_gain(primary, successor))?;
    if primaries.get_move_gain(primary, &successor) < primaries.get_min_gain(primary) {
        return None;
    }
    let replace_replica = |replaced: &Location| {
        let others = target.iter().filter(|&other| other != replaced).copied();
        [successor].into_iter().chain(others).collect::<Vec<_>>()
    };
    let replaced = target.iter().min_by_key(|&replaced| {
        let cost = placement.get_cost(&replace_replica(replaced));
        (*replaced != successor, cost, Reverse(replicas.get_move_gain(replaced, &successor)))
    })?;
    Some(replace_replica(replaced))
}

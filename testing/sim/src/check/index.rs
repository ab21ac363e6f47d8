//! Divides a history by group and by peer, so that the time of a check is about linear in the history's length.

use std::collections::BTreeMap;

use listcast_wire::Time;
use rustc_hash::{FxHashMap, FxHashSet};

use super::Violation;
use super::membership::get_added_peers;
use super::skips::SkipFloors;
use crate::history::{Action, Call, GroupNumber, History, Observation, PeerNumber, SubscriberRecord};

/// The calls and records of one group, each in the order of the history.
#[derive(Default)]
pub(super) struct GroupHistory<'a> {
    pub calls: Vec<&'a Call>,
    pub records: Vec<&'a SubscriberRecord>,
}

pub(super) struct HistoryIndex<'a> {
    pub history: &'a History,
    pub groups: Vec<(GroupNumber, GroupHistory<'a>)>,
    /// The deletions of all groups that were not refused.
    pub deletions: Vec<&'a Call>,
    pub floors: SkipFloors,
    /// The records that concern all groups of a peer.
    peer_records: FxHashMap<PeerNumber, Vec<&'a SubscriberRecord>>,
    complete_peers: FxHashSet<PeerNumber>,
}

/// What concerns one peer in one group. No call in it was refused, except acks.
#[derive(Default)]
pub(super) struct PeerHistory<'a> {
    pub peer: PeerNumber,
    pub group: GroupNumber,
    /// Whether the peer must have received all that it is owed.
    pub is_complete: bool,
    /// Its records of this group and of none.
    pub records: Vec<&'a SubscriberRecord>,
    /// The creations and joins that name it.
    pub additions: Vec<&'a Call>,
    /// The leaves that name it, and the deletions.
    pub removals: Vec<&'a Call>,
    pub acks: Vec<&'a Call>,
    /// When it last read `long_absence`.
    pub notice_time: Option<Time>,
}

fn get_group(observation: &Observation) -> Option<GroupNumber> {
    use Observation::*;
    match *observation {
        Acked { group, .. } | Message { group, .. } | Gap { group, .. } | Joined { group, .. } | Left { group, .. } => {
            Some(group)
        }
        IdentityCreated | ProcessEnded | DiskErased | LongAbsence | Subscribed { .. } | Connected | Closed { .. } => {
            None
        }
    }
}

impl<'a> HistoryIndex<'a> {
    pub fn new(history: &'a History, complete_peers: &[PeerNumber]) -> Result<Self, Violation> {
        let (mut groups, mut peer_records) =
            (FxHashMap::<_, GroupHistory>::default(), FxHashMap::<_, Vec<_>>::default());
        for call in &history.calls {
            groups.entry(call.group).or_default().calls.push(call);
        }
        for record in &history.records {
            match get_group(&record.observation) {
                Some(group) => groups.entry(group).or_default().records.push(record),
                None => peer_records.entry(record.peer).or_default().push(record),
            }
        }
        let mut groups = Vec::from_iter(groups);
        groups.sort_unstable_by_key(|(group, _)| *group);
        let deletions =
            history.calls.iter().filter(|call| call.action == Action::Delete && !call.is_refused()).collect();
        let (floors, complete_peers) = (SkipFloors::collect(history)?, complete_peers.iter().copied().collect());
        Ok(Self { history, groups, deletions, floors, peer_records, complete_peers })
    }

    /// Returns the history of each peer that a call or a record of the group names.
    pub fn iter_peers(
        &self,
        group: GroupNumber,
        group_history: &GroupHistory<'a>,
    ) -> impl Iterator<Item = PeerHistory<'a>> {
        let (mut peers, mut deletions) = (BTreeMap::<_, PeerHistory>::new(), Vec::new());
        group_history.records.iter().for_each(|record| peers.entry(record.peer).or_default().records.push(record));
        for &call in &group_history.calls {
            match call.action {
                Action::Ack { .. } => peers.entry(call.peer).or_default().acks.push(call),
                _ if call.is_refused() => {}
                Action::Leave { peer } => peers.entry(peer).or_default().removals.push(call),
                Action::Delete => deletions.push(call),
                _ => get_added_peers(call).iter().for_each(|&peer| peers.entry(peer).or_default().additions.push(call)),
            }
        }
        peers.into_iter().map(move |(peer, mut history)| {
            let general_records = self.peer_records.get(&peer).map_or(&[][..], Vec::as_slice);
            let notice = general_records.iter().rfind(|record| record.observation == Observation::LongAbsence);
            history.records.extend(general_records);
            history.records.sort_by_key(|record| record.stamp);
            history.removals.extend(&deletions);
            let (is_complete, notice_time) =
                (self.complete_peers.contains(&peer), notice.map(|record| record.stamp.time));
            PeerHistory { peer, group, is_complete, notice_time, ..history }
        })
    }
}

//! Carries unsaved acks and held groups from a peer instance to the next one, within a process or through a file.

use crate::{Ack, AckTable, CallerId, Sessions};
use listcast_group::{EventId, GroupName, Sequence, SubscriberId};
use listcast_peer::Peer;
use listcast_wire::{PeerId, Time};
use serde::{Deserialize, Serialize};

/// The source of the acks that were carried over. It is the ID of an embedded application, whose flush reports a refusal.
const HANDOVER_ID: CallerId = SubscriberId(0);

/// What a node stores at its stop. Without it, messages may repeat as after a crash.
#[derive(Debug, Serialize, Deserialize)]
pub struct HandoverRecord {
    peer_id: PeerId,
    cluster_id: Option<String>,
    /// The acks that no shard has confirmed.
    acks: Vec<Ack>,
    /// The groups that were not released, each with the `subscriber_id` of its holder.
    holders: Vec<(GroupName, u64)>,
}

/// What waits for the admission of a peer.
#[derive(Default)]
pub(crate) struct Handover {
    /// The peer and the cluster that it belongs to. The cluster's ID is empty if no peer has had a directory yet.
    owner: Option<(PeerId, String)>,
    acks: AckTable,
    holders: Vec<(GroupName, u64)>,
    /// Whether an application of this process has given one of `acks`.
    has_own_acks: bool,
    /// Whether an ack was lost since the last [`Sessions::take_ack_loss`].
    has_lost_acks: bool,
}

impl Handover {
    pub fn is_empty(&self) -> bool {
        self.acks.is_empty() && self.holders.is_empty()
    }

    pub fn record_ack(&mut self, group: &GroupName, sequence: Sequence, event_id: EventId) {
        self.has_own_acks = true;
        self.has_lost_acks |= !self.acks.record_ack(group, sequence, event_id);
    }

    /// Takes the unsaved acks of a peer that has stopped, and the `holders` of its groups.
    pub fn take_over(&mut self, peer: &mut Peer, holders: Vec<(GroupName, u64)>) {
        if self.is_empty() || self.owner.is_none() {
            let owner = format_cluster_id(peer).map(|cluster_id| (peer.peer_id(), cluster_id)).or(self.owner.take());
            self.owner = Some(owner.unwrap_or((peer.peer_id(), String::new())));
        }
        for (group, sequence, event_id) in peer.list_unsaved_acks() {
            self.record_ack(&group, sequence, event_id);
        }
        // A repetition could confirm a later notice, so the event comes again instead.
        self.has_lost_acks |= peer.get_absence_state().has_unsaved_acks();
        self.holders.extend(holders);
    }
}

impl Sessions {
    /// Follows [`Self::handle_peer_stopped`], and returns the record for the next process, if it needs one.
    pub fn take_handover_record(&mut self) -> Option<HandoverRecord> {
        let (peer_id, cluster_id) = self.handover.owner.clone().filter(|_| !self.handover.is_empty())?;
        let (mut acks, holders) = (Vec::new(), std::mem::take(&mut self.handover.holders));
        self.handover.acks.drain_acks(|ack| acks.push(ack));
        Some(HandoverRecord { peer_id, cluster_id: Some(cluster_id), acks, holders })
    }

    /// Takes the record of an earlier process, before any command.
    pub fn restore_handover_record(&mut self, HandoverRecord { peer_id, cluster_id, acks, holders }: HandoverRecord) {
        if let Some(cluster_id) = cluster_id {
            acks.iter().for_each(|(group, sequence, event_id)| self.handover.record_ack(group, *sequence, *event_id));
            let acks = std::mem::take(&mut self.handover.acks);
            self.handover = Handover { owner: Some((peer_id, cluster_id)), acks, holders, ..Handover::default() };
        }
    }

    /// Returns whether an ack of this process waits for the admission of a peer.
    pub fn has_waiting_acks(&self) -> bool {
        self.handover.has_own_acks
    }

    /// Returns whether an ack was lost since the last call. The next flush of every caller must then fail.
    pub fn take_ack_loss(&mut self) -> bool {
        std::mem::take(&mut self.handover.has_lost_acks)
    }

    /// Must precede each command and each delivery.
    #[inline]
    pub(crate) fn apply_handover(&mut self, peer: &mut Peer, now: Time) {
        if self.handover.is_empty() || !peer.is_admitted() {
            return;
        }
        let Handover { owner, mut acks, holders, has_own_acks, has_lost_acks } = std::mem::take(&mut self.handover);
        let is_owner = owner.is_none_or(|(id, cluster_id)| {
            id == peer.peer_id() && (cluster_id.is_empty() || Some(cluster_id) == format_cluster_id(peer))
        });
        self.handover.has_lost_acks = has_lost_acks || (has_own_acks && !is_owner);
        if is_owner {
            // Nobody in this process waits for the refusal of an earlier process's ack.
            let source = if has_own_acks { HANDOVER_ID } else { SubscriberId(u32::MAX) };
            acks.drain_acks(|(group, sequence, event_id)| peer.record_ack(now, source, &group, sequence, event_id));
            holders.into_iter().for_each(|(group, client_id)| self.holds.reserve_group(group, client_id));
        }
    }
}

/// Returns the ID that cursors belong to. The ID of `init` alone is the same after a restore of the founder's initial
/// image, and the final ID does not exist before the second voter.
pub(crate) fn format_cluster_id(peer: &Peer) -> Option<String> {
    let directory = peer.get_directory()?;
    Some(format!("{}-{:016x}", hex::encode(directory.cluster_id()), directory.first_generation_id()?))
}

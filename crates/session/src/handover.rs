//! Carries unsaved acks and held groups from a peer instance to the next one, within a process or through a file.

use crate::{Ack, CallerId, Sessions};
use listcast_group::{GroupName, SubscriberId};
use listcast_peer::{AckSource, Peer, UnsavedAck};
use listcast_wire::{PeerId, Time};
use std::collections::BTreeSet;

/// Equals the member's limit of unverified acks.
const MAX_ACK_COUNT: usize = 1 << 22;
/// The source of the acks that were carried over. It is the ID of an embedded application, whose flush reports a refusal.
const HANDOVER_ID: CallerId = SubscriberId(0);

/// What a node stores at its stop. Without it, messages may repeat as after a crash.
#[derive(Debug)]
pub struct HandoverRecord {
    peer_id: PeerId,
    cluster_id: Option<String>,
    /// The acks that no shard has confirmed.
    acks: Vec<Ack>,
    /// The groups that were not released, each with the `subscriber_id` of its holder.
    holders: Vec<(GroupName, u64)>,
    /// The acks whose tokens may have been revoked.
    team_acks: Vec<UnsavedAck>,
}

listcast_wire::implement_extended_serde!(HandoverRecord { peer_id, [cluster_id + team_acks], acks, holders });

/// What waits for the admission of a peer.
#[derive(Default)]
pub(crate) struct Handover {
    /// The peer and the cluster that it belongs to. The cluster's ID is empty if no peer has had a directory yet.
    owner: Option<(PeerId, String)>,
    /// Any of them may be refused, so none replaces another.
    acks: BTreeSet<UnsavedAck>,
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

    pub fn record_ack(&mut self, ack: UnsavedAck) {
        self.has_own_acks = true;
        if self.acks.len() < MAX_ACK_COUNT {
            self.acks.insert(ack);
        } else {
            self.has_lost_acks = true;
        }
    }

    /// Takes the unsaved acks of a peer that has stopped, and the `holders` of its groups.
    pub fn take_over(&mut self, peer: &mut Peer, holders: Vec<(GroupName, u64)>) {
        if self.is_empty() || self.owner.is_none() {
            let owner = format_cluster_id(peer).map(|cluster_id| (peer.peer_id(), cluster_id)).or(self.owner.take());
            self.owner = Some(owner.unwrap_or((peer.peer_id(), String::new())));
        }
        peer.list_unsaved_acks().into_iter().for_each(|ack| self.record_ack(ack));
        // A repetition could confirm a later notice, so the event comes again instead.
        self.has_lost_acks |= peer.get_absence_state().has_unsaved_acks();
        self.holders.extend(holders);
    }
}

impl Sessions {
    /// Follows [`Self::handle_peer_stopped`], and returns the record for the next process, if it needs one.
    pub fn take_handover_record(&mut self) -> Option<HandoverRecord> {
        let (peer_id, cluster_id) = self.handover.owner.clone().filter(|_| !self.handover.is_empty())?;
        let holders = std::mem::take(&mut self.handover.holders);
        let (team_acks, acks): (Vec<_>, Vec<_>) =
            std::mem::take(&mut self.handover.acks).into_iter().partition(|(.., token_id)| token_id.is_some());
        let acks = acks.into_iter().map(|(group, sequence, event_id, _)| (group, sequence, event_id)).collect();
        Some(HandoverRecord { peer_id, cluster_id: Some(cluster_id), acks, holders, team_acks })
    }

    /// Takes the record of an earlier process, before any command.
    pub fn restore_handover_record(&mut self, record: HandoverRecord) {
        let HandoverRecord { peer_id, cluster_id, acks, holders, team_acks } = record;
        if let Some(cluster_id) = cluster_id {
            let acks = acks.into_iter().map(|(group, sequence, event_id)| (group, sequence, event_id, None));
            let acks = acks.chain(team_acks).collect();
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
        let Handover { owner, acks, holders, has_own_acks, has_lost_acks } = std::mem::take(&mut self.handover);
        let is_owner = owner.is_none_or(|(id, cluster_id)| {
            id == peer.peer_id() && (cluster_id.is_empty() || Some(cluster_id) == format_cluster_id(peer))
        });
        self.handover.has_lost_acks = has_lost_acks || (has_own_acks && !is_owner);
        if is_owner {
            // Nobody in this process waits for the refusal of an earlier process's ack.
            let subscriber = if has_own_acks { HANDOVER_ID } else { SubscriberId(u32::MAX) };
            for (group, sequence, event_id, token_id) in acks {
                peer.record_ack(now, AckSource { subscriber, token_id }, &group, sequence, event_id);
            }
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

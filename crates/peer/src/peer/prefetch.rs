//! Starts loading the groups that the calls and multicasts in one datagram name, so that their cache misses overlap. A wrong guess of a
//! frame's layout costs only time. See `journal/cpu-per-send.md`.

use super::PeerCore;
use crate::message::FORWARD_CHANNEL_TAG;
use listcast_group::SessionTag;
use listcast_wire::{Time, decode};
use smallvec::SmallVec;
use std::borrow::Cow;
use xxhash_rust::xxh3::xxh3_64;

/// Fewer frames have little to overlap.
pub(super) const MIN_FRAME_COUNT: usize = 3;

/// The fields of a [`listcast_group::protocol::Call`] up to its group.
type CallHead<'a> = (u64, Option<u64>, u64, Option<SessionTag>, bool, &'a [u8]);

/// Returns the hash of the group, if `frame` is a call.
fn find_call_hash(frame: &[u8]) -> Option<u64> {
    // These are the indexes of `Message::ToShard` and `ToShard::Call`.
    let (.., name) = decode::<CallHead>(frame.strip_prefix(&[4, 0])?).ok()?;
    Some(xxh3_64(name))
}

/// Returns the group, if `frame` is the last hop of a saved message.
fn find_multicast_group(frame: &[u8]) -> Option<&str> {
    let [FORWARD_CHANNEL_TAG, _, _, body @ ..] = frame else { return None };
    find_message_group(body).filter(|_| listcast_forward::is_last_hop(frame))
}

/// Returns the group, if the multicast's `body` is a saved message.
pub(crate) fn find_message_group(body: &[u8]) -> Option<&str> {
    // The zero is the index of `Broadcast::Message`.
    decode(body.strip_prefix(&[0])?).ok()
}

impl PeerCore {
    #[inline(never)]
    pub(super) fn prefetch_groups(&mut self, now: Time, frames: &[Cow<[u8]>]) {
        if let super::MemberLocation::Attached(roles) = &self.member {
            roles.member.prefetch_memberships(frames.iter().filter_map(|frame| find_multicast_group(frame)));
        }
        let Some(host) = self.shards.get_attached_host() else { return };
        let call_hashes: SmallVec<[u64; 32]> = frames.iter().filter_map(|frame| find_call_hash(frame)).collect();
        if call_hashes.len() > 1
            && let Some(context) = self.cluster.get_context(now)
        {
            host.prefetch_for_calls(&context, &call_hashes);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Message;
    use listcast_group::delivery::{Broadcast, MessageBatch, MulticastMessage};
    use listcast_group::protocol::{Call, ToShard};
    use listcast_group::{GroupName, Operation};
    use listcast_wire::encode;

    #[test]
    fn hash_is_found_only_in_a_call() {
        let (group, operation): (GroupName, _) = ("room".parse().unwrap(), Operation::Describe);
        let (expected_hash, probe) = (group.get_hash(), ToShard::Probe(group.clone()));
        let session = Some(SessionTag { id: Default::default(), counter: 300, floor: 200, is_retry: false });
        let call =
            Call { counter: 900, previous: Some(800), floor: 700, session, is_operator: false, group, operation };
        let hashes = [ToShard::Call(call), probe].map(|message| find_call_hash(&encode(&Message::ToShard(message))));
        assert_eq!(hashes, [Some(expected_hash), None]);
    }

    #[test]
    fn group_is_found_only_in_the_last_hop_of_a_message() {
        let (size_class, behind_mask, sender) = Default::default();
        let message = MulticastMessage {
            group: "room",
            size_class,
            behind_mask,
            sequence: 9,
            sender,
            key: None,
            saved_at_ms: None,
            payload: b"a",
        };
        let repair =
            Broadcast::Repair("room".parse().unwrap(), MessageBatch { after: 1, through: 2, messages: Vec::new() });
        // The lowest bit of the flags marks a frame with a list of destinations.
        let frames = [(0x84, Broadcast::Message(message)), (0x85, Broadcast::Message(message)), (0x84, repair)]
            .map(|(flags, broadcast)| [&[FORWARD_CHANNEL_TAG, flags, 1], &encode(&broadcast)[..]].concat());
        assert_eq!(frames.each_ref().map(|frame| find_multicast_group(frame)), [Some("room"), None, None]);
    }
}

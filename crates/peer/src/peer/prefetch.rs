//! Starts loading the groups that the calls in one datagram name, so that their cache misses overlap. A wrong guess of a
//! frame's layout costs only time. See `journal/cpu-per-send.md`.

use super::PeerCore;
use listcast_group::SessionTag;
use listcast_wire::{Extended, Time, decode};
use smallvec::SmallVec;
use std::borrow::Cow;
use xxhash_rust::xxh3::xxh3_64;

/// Fewer frames have little to overlap.
pub(super) const MIN_FRAME_COUNT: usize = 3;

/// The fields of a [`listcast_group::protocol::Call`] up to its group.
type CallHead<'a> = (u64, Option<u64>, u64, Option<SessionTag>, Extended<(), (Option<u64>, u64)>, &'a [u8]);

/// Returns the hash of the group, if `frame` is a call.
fn find_call_hash(frame: &[u8]) -> Option<u64> {
    // These are the indexes of `Message::ToShard` and `ToShard::Call`.
    let (.., name) = decode::<CallHead>(frame.strip_prefix(&[4, 0])?).ok()?;
    Some(xxh3_64(name))
}

impl PeerCore {
    #[inline(never)]
    pub(super) fn prefetch_groups(&mut self, now: Time, frames: &[Cow<[u8]>]) {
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
    use listcast_group::protocol::{Call, ToShard};
    use listcast_group::{GroupName, Operation};
    use listcast_wire::encode;

    #[test]
    fn hash_is_found_only_in_a_call() {
        let (group, operation): (GroupName, _) = ("room".parse().unwrap(), Operation::Describe);
        let (expected_hash, probe) = (group.get_hash(), ToShard::Probe(group.clone()));
        let session = Some(SessionTag { id: Default::default(), counter: 300, floor: 200, is_retry: false });
        let call = Call {
            counter: 900,
            previous: Some(800),
            floor: 700,
            session,
            is_operator: false,
            token_id: 600.try_into().ok(),
            removal_version: 0,
            group,
            operation,
        };
        let hashes = [ToShard::Call(call), probe].map(|message| find_call_hash(&encode(&Message::ToShard(message))));
        assert_eq!(hashes, [Some(expected_hash), None]);
    }
}

//! Asks the peers that a forced recovery would give up whether they run. In a large cluster, a running one can wait for its
//! admission longer than the command waits for it. See `journal/forced-recovery.md`.

use crate::ControllerOutput;
use crate::output::OutputQueue;
use listcast_directory::Directory;
use listcast_directory::control::{ClusterStatus, FromController, PeerContact, Recipient};
use listcast_wire::{PeerId, Time};
use std::collections::BTreeMap;
use std::time::Duration;

const PING_INTERVAL: Duration = Duration::from_millis(500);
/// A peer counts as running for this long after its last message.
const ANSWER_LIFETIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct AwaitedPeers {
    /// The awaited peers of the last status that are not live, and when each has last sent a message.
    message_times: BTreeMap<PeerId, Option<Time>>,
    next_ping_time: Time,
}

impl AwaitedPeers {
    pub fn record_message(&mut self, now: Time, peer_id: PeerId) {
        if let Some(time) = self.message_times.get_mut(&peer_id) {
            *time = Some(now);
        }
    }

    /// Marks the peers of `status` that run, and pings all those that are not live.
    pub fn complete_status(
        &mut self,
        now: Time,
        directory: &Directory,
        status: &mut ClusterStatus,
        outputs: &mut OutputQueue,
    ) {
        let is_ping_due = self.next_ping_time <= now && status.may_recovery_lose_data();
        if is_ping_due {
            self.next_ping_time = now + PING_INTERVAL;
        }
        let previous_times = std::mem::take(&mut self.message_times);
        for peer in status.awaited_peers.iter_mut().filter(|peer| directory.find_live_endpoint(&peer.peer_id).is_none())
        {
            let message_time = previous_times.get(&peer.peer_id).copied().flatten();
            self.message_times.insert(peer.peer_id, message_time);
            if message_time.is_some_and(|time| now - time < ANSWER_LIFETIME) {
                peer.contact = Some(PeerContact::Starting);
            }
            if let Some(address) = peer.address.filter(|_| is_ping_due) {
                let to = Recipient { address, endpoint: None };
                outputs.push_back(ControllerOutput::ToPeer { to, message: FromController::Ping });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_directory::ClusterSettings;
    use listcast_directory::control::AwaitedPeer;

    #[test]
    fn awaited_peer_is_pinged_at_an_interval_and_is_starting_while_it_answers() {
        let (directory, mut awaited_peers) =
            (Directory::new([1; 16], ClusterSettings::default()), AwaitedPeers::default());
        let peer = AwaitedPeer { address: Some(([127, 0, 0, 1], 7400).into()), ..AwaitedPeer::default() };
        let query_status = |awaited_peers: &mut AwaitedPeers, time| {
            let (mut status, mut outputs) = (ClusterStatus::default(), OutputQueue::new());
            (status.awaited_peers, status.diverged_peers) = (vec![peer.clone()], vec![PeerId([1; 16])]);
            awaited_peers.complete_status(time, &directory, &mut status, &mut outputs);
            (outputs.len(), status.awaited_peers[0].is_starting())
        };
        assert_eq!(query_status(&mut awaited_peers, Time(0)), (1, false));
        awaited_peers.record_message(Time(0), peer.peer_id);
        assert_eq!(query_status(&mut awaited_peers, Time(1)), (0, true));
        assert_eq!(query_status(&mut awaited_peers, Time(0) + ANSWER_LIFETIME), (1, false));
    }
}

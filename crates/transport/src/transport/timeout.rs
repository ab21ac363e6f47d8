//! Timer expiry: retransmission, the search for a detour, and giving up.

use super::Transport;
use crate::TransportEvent;
use crate::detour::Path;
use crate::dialer::DialTimeout;
use crate::link_table::LinkId;
use listcast_directory::Directory;
use listcast_wire::Time;
use std::time::Duration;

/// A peer that is marked down gets retransmissions only if it was heard from within this time.
const DOWN_PEER_TIMEOUT: Duration = Duration::from_secs(1);

impl Transport {
    /// Returns the time at which [`Self::handle_timeout`] must be called. An idle transport has none.
    pub fn poll_timeout(&self) -> Option<Time> {
        let retry_at = self.held.oldest_arrival().filter(|_| self.should_retry_held);
        [self.links.deadline(), self.dialer.deadline(), retry_at].into_iter().flatten().min()
    }

    /// Runs the timers that are due. It may be called at any time.
    pub fn handle_timeout(&mut self, now: Time, directory: Option<&Directory>) {
        if self.should_retry_held {
            self.retry_held_packets(now, directory);
        }
        while let Some(id) = self.links.pop_expired(now) {
            self.handle_link_timeout(now, directory, id);
            self.links.reschedule_link(now, id);
        }
        while let Some(timeout) = self.dialer.pop_timeout(now) {
            match timeout {
                DialTimeout::Retry(address) => self.send_hello(now, address, None),
                DialTimeout::GiveUp(address) => {
                    self.statistics.handshake_timeouts += 1;
                    let frames = self.dialer.take_frames(address, &mut self.queued_bytes);
                    self.report_undelivered(None, frames);
                }
            }
        }
    }

    fn handle_link_timeout(&mut self, now: Time, directory: Option<&Directory>, id: LinkId) {
        let link = &mut self.links[id];
        link.sender.late_ack_delay = self.late_acks.get_delay(now);
        let outcome = link.sender.handle_timeout(now);
        let is_heard = link.last_heard_at.is_some_and(|time| now - time < DOWN_PEER_TIMEOUT);
        let address = link.address;
        match (link.endpoint(), directory) {
            _ if outcome.should_give_up => self.give_up_frames(id),
            (Some(endpoint), Some(directory)) if directory.is_live(endpoint) => {
                if outcome.is_unresponsive {
                    self.events.push_back(TransportEvent::Unresponsive { endpoint });
                } else if outcome.is_retransmitting && link.sender.timeout_count() == 2 {
                    self.events.push_back(TransportEvent::Stalled { endpoint });
                }
                if outcome.is_retransmitting {
                    self.search_path(now, directory, id, self.links[id].sender.timeout_count());
                }
            }
            (Some(_), _) if outcome.is_retransmitting && !is_heard => self.give_up_frames(id),
            // The neighbor may have restarted, or evicted its link.
            (None, _) if outcome.is_retransmitting => self.send_hello(now, address, None),
            _ => {}
        }
    }

    /// Probes other paths, after `failure_count` consecutive segments or acknowledgments got no response.
    pub(super) fn search_path(&mut self, now: Time, directory: &Directory, id: LinkId, failure_count: u32) {
        let link = &mut self.links[id];
        let (Some(local), Some(remote)) = (self.local, link.endpoint()) else { return };
        let ends = [local.index, remote.index];
        let relays = self.relays.select_relays(
            now,
            directory,
            ends,
            failure_count,
            self.late_acks.get_delay(now),
            &mut link.path,
        );
        if link.path.current != Path::Direct {
            self.send_probe(Some(directory), id, Path::Direct);
        }
        for relay in relays {
            self.statistics.detour_probes_sent += 1;
            self.send_probe(Some(directory), id, Path::Detour(relay));
        }
    }
}

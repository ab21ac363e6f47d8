//! What this process has last heard from other nodes.

use crate::configuration::RaftId;
use crate::message::Report;
use listcast_wire::{PeerId, Time};
use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

/// The limit on contacts. The one that has been silent longest is dropped.
const MAX_CONTACT_COUNT: usize = 128;
/// A report outlasts the loss of one of the survey's slowest rounds.
const REPORT_LIFETIME: Duration = Duration::from_millis(2500);

/// The authenticated sender of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Origin {
    /// The node.
    pub peer_id: PeerId,
    /// A key that only one process of that node has.
    pub process_key: [u8; 32],
    /// The address at which it receives answers.
    pub address: SocketAddr,
}

struct Contact {
    origin: Origin,
    time: Time,
    raft_id: Option<RaftId>,
    report: Option<(Time, Report)>,
}

#[derive(Default)]
pub(crate) struct Contacts(BTreeMap<PeerId, Contact>);

impl Contacts {
    /// Records a message of `origin`, sent under `raft_id` if it has one. Returns false if that process is known to
    /// have a later Raft ID, so that the message is stale.
    pub fn record_origin(&mut self, now: Time, origin: Origin, raft_id: Option<RaftId>) -> bool {
        if self.0.len() >= MAX_CONTACT_COUNT
            && !self.0.contains_key(&origin.peer_id)
            && let Some((&peer_id, _)) = self.0.iter().min_by_key(|(_, contact)| contact.time)
        {
            self.0.remove(&peer_id);
        }
        let contact = self.0.entry(origin.peer_id).or_insert(Contact { origin, time: now, raft_id, report: None });
        if contact.origin.process_key != origin.process_key {
            (contact.raft_id, contact.report) = (None, None);
        }
        (contact.origin, contact.time, contact.raft_id) = (origin, now, contact.raft_id.max(raft_id));
        raft_id.is_none() || contact.raft_id == raft_id
    }

    pub fn record_report(&mut self, now: Time, peer_id: PeerId, report: Report) {
        self.0.entry(peer_id).and_modify(|contact| contact.report = Some((now, report)));
    }

    pub fn clear_reports(&mut self) {
        self.0.values_mut().for_each(|contact| contact.report = None);
    }

    pub fn get_origin(&self, peer_id: &PeerId) -> Option<Origin> {
        self.0.get(peer_id).map(|contact| contact.origin)
    }

    /// Returns whether the last message of `peer_id` shows that its Raft instance `raft_id` has ended.
    pub fn has_process_ended(&self, peer_id: &PeerId, raft_id: RaftId) -> bool {
        self.0.get(peer_id).and_then(|contact| contact.raft_id).is_some_and(|current_id| current_id != raft_id)
    }

    pub fn get_report(&self, now: Time, peer_id: &PeerId) -> Option<Report> {
        self.0.get(peer_id)?.report.filter(|&(time, _)| now - time < REPORT_LIFETIME).map(|(_, report)| report)
    }

    /// Iterates over the last report of each node, whatever its age.
    pub fn iter_last_reports(&self) -> impl Iterator<Item = (PeerId, Report)> {
        self.0.iter().filter_map(|(&peer_id, contact)| Some((peer_id, contact.report?.1)))
    }

    /// Iterates over the recent reports.
    pub fn iter_reports(&self, now: Time) -> impl Iterator<Item = (Origin, Report)> {
        self.0.iter().filter_map(move |(peer_id, contact)| Some((contact.origin, self.get_report(now, peer_id)?)))
    }
}

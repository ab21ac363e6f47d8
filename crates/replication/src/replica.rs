//! One shard on one host: its copy, the epoch that it has promised, and its role in that epoch.

use crate::backup::Backup;
use crate::copy::ShardCopy;
use crate::copy_totals::CopyTotals;
use crate::environment::Environment;
use crate::message::Body;
use crate::primary::Primary;
use crate::{Event, StateMachine};
use listcast_directory::{Assignment, DirectoryUpdate, Epoch, ShardId, ShardReport};
use listcast_wire::{Endpoint, Lane, PeerIndex, Time};
use std::time::Duration;

/// The interval at which a copy that no primary has contacted asks whether it is still needed.
pub(crate) const INQUIRY_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) enum Role<M> {
    Idle,
    Backup(Box<Backup<M>>),
    Primary(Box<Primary>),
}

pub(crate) struct Replica<M> {
    pub shard: ShardId,
    pub copy: Option<ShardCopy<M>>,
    pub role: Role<M>,
    /// Messages of earlier epochs are rejected. The promise need not be durable, because no configuration of an
    /// earlier epoch can name a later incarnation.
    promised_epoch: Epoch,
    /// The process that was appointed in `promised_epoch`, if it is known.
    pub appointee: Option<Endpoint>,
    inquiry_deadline: Option<Time>,
    /// Whether no primary has made contact since the last inquiry.
    is_inquiry_unanswered: bool,
    /// Its part of the host's totals.
    pub totals: CopyTotals,
}

impl<M: StateMachine> Replica<M> {
    pub fn new(shard: ShardId, copy: Option<ShardCopy<M>>) -> Self {
        Self {
            shard,
            copy,
            role: Role::Idle,
            promised_epoch: 0,
            appointee: None,
            inquiry_deadline: None,
            is_inquiry_unanswered: false,
            totals: CopyTotals::default(),
        }
    }

    /// Returns whether this is no primary, and neither has nor receives a copy.
    pub fn is_empty(&self) -> bool {
        match &self.role {
            Role::Idle => self.copy.is_none(),
            Role::Backup(backup) => self.copy.is_none() && !backup.is_receiving_snapshot(),
            Role::Primary(_) => false,
        }
    }

    pub fn is_serving(&self) -> bool {
        matches!(&self.role, Role::Primary(primary) if primary.is_serving())
    }

    fn iter_other_holders(&self, local: PeerIndex) -> impl Iterator<Item = PeerIndex> {
        let indexes = match &self.role {
            Role::Idle => Vec::new(),
            Role::Backup(backup) => backup.holders.clone(),
            Role::Primary(primary) => primary.list_holders(),
        };
        indexes.into_iter().filter(move |index| *index != local)
    }

    /// Returns the other live processes that may have rows of this shard, the likeliest first.
    pub fn list_holders(&self, environment: &Environment) -> Vec<Endpoint> {
        let find_process = |index: PeerIndex| environment.context.directory.get_live_endpoint(index);
        self.iter_other_holders(environment.context.local.index).filter_map(find_process).collect()
    }

    /// Returns whether a holder on another host is down, and a write quorum of the others remains, or all others if
    /// they are two or more. For each further holder that is down, one live holder counts as its substitute.
    pub fn is_spare_substitute(&self, environment: &Environment) -> bool {
        let (directory, local) = (environment.context.directory, environment.context.local.index);
        let local_host = directory.get_peer(local).map(|record| record.host);
        let records = self.iter_other_holders(local).filter_map(|index| directory.get_peer(index));
        let (live, down): (Vec<_>, Vec<_>) = records
            .filter(|record| record.is_storage && Some(record.host) != local_host)
            .partition(|record| record.is_live());
        let min_count = directory.settings().write_quorum.min(directory.settings().replica_count.max(3) - 1);
        !down.is_empty() && live.len() + 1 >= down.len() + usize::from(min_count)
    }

    /// A log implies a promise to the epoch of its last entry, also after a restart.
    fn get_promised_epoch(&self) -> Epoch {
        self.promised_epoch.max(self.copy.as_ref().map_or(0, |copy| copy.log.get_last_position().epoch))
    }

    /// Promises `epoch`, and ends the role of the earlier one.
    fn enter_epoch(&mut self, environment: &mut Environment, epoch: Epoch, appointee: Option<Endpoint>) {
        (self.promised_epoch, self.appointee) = (epoch, appointee);
        self.end_role(environment);
    }

    pub fn end_role(&mut self, environment: &mut Environment) {
        if let Role::Primary(_) = std::mem::replace(&mut self.role, Role::Idle) {
            environment.host.events.push_back(Event::Deposed(self.shard, self.appointee));
        }
        if let Some(copy) = &mut self.copy {
            copy.seal_batch(environment.storage);
            (copy.staged_keys, copy.pin) = (None, None);
        }
        self.schedule_inquiry(environment.context.now);
    }

    /// Turns this idle replica into that of the first child, and returns that of the second.
    pub fn split_off(&mut self, children: [ShardId; 2]) -> Self {
        self.shard = children[0];
        let copy = self.copy.as_mut().map(|copy| copy.split_off(children));
        Self { shard: children[1], copy, role: Role::Idle, totals: CopyTotals::default(), ..*self }
    }

    fn schedule_inquiry(&mut self, now: Time) {
        self.inquiry_deadline.get_or_insert(now + INQUIRY_INTERVAL);
    }

    pub fn handle_assignment(&mut self, environment: &mut Environment, assignment: Assignment) {
        if assignment.epoch > self.get_promised_epoch() {
            self.enter_epoch(environment, assignment.epoch, Some(assignment.primary));
        } else if assignment.epoch < self.get_promised_epoch() {
            // The controllers ignore this unless `assignment` is current, so that the promise is to another history.
            if assignment.primary == environment.context.local {
                let (shard, epoch, promised_epoch) = (self.shard, assignment.epoch, self.get_promised_epoch());
                environment.send_report(ShardReport::Superseded { shard, epoch, promised_epoch });
            }
            return;
        } else if let Role::Primary(primary) = &mut self.role {
            return primary.handle_assignment(environment, assignment);
        } else if self.appointee.is_some() {
            return self.schedule_inquiry(environment.context.now);
        }
        self.appointee = Some(assignment.primary);
        if assignment.primary == environment.context.local {
            tracing::debug!(?assignment, "appointed");
            self.role = Role::Primary(Box::new(Primary::new(environment, assignment)));
        }
    }

    pub fn handle_message(&mut self, environment: &mut Environment, from: Endpoint, body: Body) {
        let promised_epoch = self.get_promised_epoch();
        match (body, &mut self.role) {
            (Body::ToBackup { epoch, .. }, _) if epoch < promised_epoch => {
                environment.send_message(from, Lane::Control, self.shard, Body::Superseded(promised_epoch));
            }
            (Body::ToBackup { epoch, round, message }, _) => {
                if epoch > promised_epoch || matches!(self.role, Role::Idle) {
                    self.enter_epoch(environment, epoch, Some(from));
                    self.role = Role::Backup(Box::new(Backup::new(from, self.shard, epoch)));
                }
                if let Role::Backup(backup) = &mut self.role
                    && backup.primary == from
                {
                    (self.inquiry_deadline, self.is_inquiry_unanswered) = (None, false);
                    backup.handle_message(environment, &mut self.copy, round, message);
                }
            }
            (Body::ToPrimary { epoch, round, message }, Role::Primary(primary)) if epoch == promised_epoch => {
                primary.handle_message(environment, from, round, message);
            }
            (Body::Superseded(epoch), Role::Primary(_)) if epoch > promised_epoch => {
                self.enter_epoch(environment, epoch, None);
                environment.send_report(ShardReport::Query { shards: vec![self.shard] });
            }
            (Body::Inquire, Role::Primary(primary)) => primary.release_if_unneeded(environment, from),
            (Body::Pong(token), Role::Backup(backup)) => backup.handle_pong(environment, from, token),
            _ => {}
        }
    }

    /// Returns whether the replica must be flushed.
    pub fn handle_directory_update(&mut self, environment: &mut Environment, update: &DirectoryUpdate) -> bool {
        let context = environment.context;
        if let Role::Primary(primary) = &mut self.role {
            primary.handle_directory_update(environment, update);
            return true;
        }
        // This peer may have been dropped while it was down, or by a primary that has not contacted it.
        let has_arrived = update.is_reset || update.arrived.contains(&context.local.index);
        let primary = context.directory.get_primary(self.shard);
        let may_be_dropped = has_arrived || (update.shards.contains(&self.shard) && !self.is_following(primary));
        // No primary will make contact, and a forced recovery must know of this copy.
        if has_arrived && primary.is_none() {
            self.inquiry_deadline = Some(context.now);
        } else if may_be_dropped {
            self.schedule_inquiry(context.now);
        }
        may_be_dropped
    }

    fn is_following(&self, primary: Option<Endpoint>) -> bool {
        matches!(&self.role, Role::Backup(backup) if primary == Some(backup.primary))
    }

    /// Does all work that is due. Returns whether more waits for the disk.
    pub fn flush(&mut self, environment: &mut Environment) -> bool {
        if self.inquiry_deadline.take_if(|deadline| *deadline <= environment.context.now).is_some() {
            self.send_inquiry(environment);
        }
        if !environment.host.reserved_bytes.is_empty()
            && (self.is_empty() || self.copy.as_ref().is_some_and(|copy| copy.complete_checkpoint_count.is_some()))
        {
            for shard in std::iter::successors(Some(self.shard), |shard| shard.get_parent()) {
                environment.host.reserved_bytes.remove(&shard);
            }
        }
        match &mut self.role {
            Role::Idle => false,
            Role::Backup(backup) => backup.flush(environment, self.copy.as_mut()),
            Role::Primary(primary) => primary.flush(environment, &mut self.copy),
        }
    }

    fn send_inquiry(&mut self, environment: &mut Environment) {
        if matches!(self.role, Role::Primary(_)) || self.is_empty() {
            return;
        }
        let leaf = environment.context.directory.find_shard(*self.shard.get_hash_range().start());
        if leaf.depth() < self.shard.depth() {
            report_undone_split(environment, leaf);
        }
        let primary = environment.context.directory.get_primary(self.shard);
        let remote_primary = primary.filter(|&primary| primary != environment.context.local);
        // Without a primary that serves, this may be the last copy, of which the controllers must learn.
        if std::mem::replace(&mut self.is_inquiry_unanswered, true) || remote_primary.is_none() {
            environment.send_report(ShardReport::Query { shards: vec![self.shard] });
        }
        if let Some(primary) = remote_primary {
            environment.send_message(primary, Lane::Data, self.shard, Body::Inquire);
        }
        // A primary answers only to release the copy, so its own backup asks once.
        if !self.is_following(primary) {
            self.schedule_inquiry(environment.context.now);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let role_timeout = match &self.role {
            Role::Idle => None,
            Role::Backup(backup) => backup.watch.poll_timeout(),
            Role::Primary(primary) => primary.poll_timeout(),
        };
        role_timeout.into_iter().chain(self.inquiry_deadline).min()
    }
}

/// Reports that this host has replicas of the halves of `shard`, unless the directory shows that split.
pub(crate) fn report_undone_split(environment: &mut Environment, shard: ShardId) {
    if environment.context.directory.has_shard(shard) {
        environment.send_report(ShardReport::AlreadySplit { shard });
    }
}

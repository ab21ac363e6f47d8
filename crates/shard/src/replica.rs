//! One shard on one host: its copy, the epoch that it has promised, and its role in that epoch.

use crate::backup::Backup;
use crate::message::{Body, ToBackup, ToPrimary};
use crate::outbox::Environment;
use crate::primary::{LogHandle, Primary};
use crate::service::{Server, Service};
use crate::state::copy::ShardCopy;
use listcast_directory::{Assignment, Context, DirectoryUpdate, Epoch, ShardId};
use listcast_group::GroupName;
use listcast_group::protocol::ToShard;
use listcast_wire::{Endpoint, Lane, PeerId, Time};
use std::time::Duration;

/// The interval at which a copy that no primary has contacted asks whether it is still needed.
const INQUIRY_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) enum Role {
    Idle,
    Backup(Box<Backup>),
    Primary(Box<Primary>),
}

pub(crate) struct Replica {
    pub shard: ShardId,
    pub copy: Option<ShardCopy>,
    pub role: Role,
    /// Present from the activation of a primary until it is deposed.
    service: Option<Box<Service>>,
    /// Messages of earlier epochs are rejected. The promise need not be durable, because no configuration of an
    /// earlier epoch can name a later incarnation.
    promised_epoch: Epoch,
    /// The process that was appointed in `promised_epoch`, if it is known.
    appointee: Option<Endpoint>,
    inquiry_deadline: Option<Time>,
}

impl Replica {
    pub fn new(shard: ShardId, copy: Option<ShardCopy>) -> Self {
        Self {
            shard,
            copy,
            role: Role::Idle,
            service: None,
            promised_epoch: 0,
            appointee: None,
            inquiry_deadline: None,
        }
    }

    /// Returns whether this is no primary, and neither has nor receives a copy.
    pub fn is_empty(&self) -> bool {
        match &self.role {
            Role::Idle => self.copy.is_none(),
            Role::Backup(backup) => self.copy.is_none() && backup.incoming.is_none(),
            Role::Primary(_) => false,
        }
    }

    /// A log implies a promise to the epoch of its last entry, also after a restart.
    fn get_promised_epoch(&self) -> Epoch {
        self.promised_epoch.max(self.copy.as_ref().map_or(0, |copy| copy.log.get_last_position().epoch))
    }

    /// Promises `epoch`, and ends the role of the earlier one.
    fn enter_epoch(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        epoch: Epoch,
        appointee: Option<Endpoint>,
    ) {
        (self.promised_epoch, self.appointee) = (epoch, appointee);
        self.end_role(context, environment);
    }

    pub fn end_role(&mut self, context: &Context, environment: &mut Environment) {
        self.role = Role::Idle;
        if let Some(service) = self.service.take() {
            service.handle_deposition(context, environment, self.appointee);
        }
        self.schedule_inquiry(context.now);
    }

    /// Turns this idle replica into that of the first child, and returns that of the second.
    pub fn split_off(&mut self, children: [ShardId; 2]) -> Self {
        self.shard = children[0];
        let copy = self.copy.as_mut().map(|copy| copy.split_off(children));
        Self { shard: children[1], copy, role: Role::Idle, service: None, ..*self }
    }

    pub fn schedule_inquiry(&mut self, now: Time) {
        self.inquiry_deadline.get_or_insert(now + INQUIRY_INTERVAL);
    }

    pub fn handle_assignment(&mut self, context: &Context, environment: &mut Environment, assignment: Assignment) {
        if assignment.epoch > self.get_promised_epoch() {
            self.enter_epoch(context, environment, assignment.epoch, Some(assignment.primary));
        } else if assignment.epoch < self.get_promised_epoch() {
            return;
        } else if let Role::Primary(primary) = &mut self.role {
            primary.handle_assignment(context, environment, assignment);
            if primary.is_activated() && self.service.is_none() {
                self.service = Some(Box::default());
                self.create_server(context, environment).iter_mut().for_each(Server::handle_activation);
            }
            return;
        } else if self.appointee.is_some() {
            return self.schedule_inquiry(context.now);
        }
        self.appointee = Some(assignment.primary);
        if assignment.primary == context.local {
            tracing::debug!(?assignment, "appointed");
            self.role = Role::Primary(Box::new(Primary::new(context, assignment)));
        }
    }

    pub fn handle_message(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        from: Endpoint,
        epoch: Epoch,
        body: Body,
    ) {
        let promised_epoch = self.get_promised_epoch();
        match body {
            Body::ToBackup { round, .. } if epoch < promised_epoch => {
                let body = Body::ToPrimary { round, message: ToPrimary::Superseded };
                environment.send_to_replica(from, Lane::Control, self.shard, promised_epoch, body);
            }
            Body::ToBackup { round, message } => {
                if epoch > promised_epoch || matches!(self.role, Role::Idle) {
                    self.enter_epoch(context, environment, epoch, Some(from));
                    self.role = Role::Backup(Box::new(Backup::new(from, self.shard, epoch)));
                }
                if let Role::Backup(backup) = &mut self.role
                    && backup.primary == from
                    && backup.enter_round(round)
                {
                    self.inquiry_deadline = None;
                    match message {
                        ToBackup::Release => {
                            self.copy.take().into_iter().for_each(|copy| copy.delete(&mut environment.disk))
                        }
                        message => backup.handle_message(context, environment, &mut self.copy, message),
                    }
                }
            }
            Body::ToPrimary { round, message } => match &mut self.role {
                Role::Primary(_) if epoch > promised_epoch => self.enter_epoch(context, environment, epoch, None),
                Role::Primary(primary) if message == ToPrimary::Inquire => {
                    primary.release_if_unneeded(environment, from)
                }
                Role::Primary(primary) if epoch == promised_epoch => {
                    primary.handle_replica_message(context, from, round, message)
                }
                _ => {}
            },
            Body::Yield => {
                if let Role::Primary(primary) = &mut self.role {
                    primary.handle_yield_request(context.now);
                }
            }
        }
    }

    pub fn handle_member_message(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        from: (Endpoint, PeerId),
        message: ToShard,
    ) {
        match self.create_server(context, environment) {
            Some(mut server) => server.handle_member_message(from, message),
            None => redirect_message(context, environment, from.0, &message, self.appointee),
        }
    }

    /// Returns the service, if this is an activated primary that has not resigned.
    pub fn create_server<'a>(
        &'a mut self,
        context: &'a Context<'a>,
        environment: &'a mut Environment,
    ) -> Option<Server<'a>> {
        let Role::Primary(primary) = &mut self.role else { return None };
        let state = self.copy.as_mut().filter(|copy| !copy.is_damaged && primary.is_serving())?;
        Some(Server {
            service: self.service.as_mut()?,
            log: LogHandle::new(primary, state),
            state,
            context,
            environment,
        })
    }

    pub fn handle_directory_update(
        &mut self,
        context: &Context,
        environment: &mut Environment,
        update: &DirectoryUpdate,
    ) {
        match &mut self.role {
            Role::Primary(primary) => {
                primary.handle_directory_update(context, environment, update);
                if let Some(mut server) = self.create_server(context, environment) {
                    server.handle_directory_update(update);
                }
            }
            // This peer may have been dropped while it was down, or by a primary that has not contacted it.
            _ if update.is_reset
                || update.arrived.contains(&context.local.index)
                || update.shards.contains(&self.shard) =>
            {
                let is_following = matches!(&self.role, Role::Backup(backup)
                    if context.directory.get_primary(self.shard) == Some(backup.primary));
                if !is_following || !update.shards.contains(&self.shard) {
                    self.schedule_inquiry(context.now);
                }
            }
            _ => {}
        }
    }

    /// Does all work that is due. Returns whether more waits for the disk.
    pub fn flush(&mut self, context: &Context, environment: &mut Environment) -> bool {
        if self.inquiry_deadline.take_if(|deadline| *deadline <= context.now).is_some() {
            self.send_inquiry(context, environment);
        }
        self.create_server(context, environment).iter_mut().for_each(Server::run_timers);
        match &mut self.role {
            Role::Idle => false,
            Role::Backup(backup) => backup.flush(environment, &mut self.copy),
            Role::Primary(primary) => {
                let is_waiting = primary.flush(context, environment, &mut self.copy);
                if let Some(service) = &mut self.service {
                    service.handle_commit(context.now, environment, primary.get_commit_index());
                }
                is_waiting
            }
        }
    }

    fn send_inquiry(&mut self, context: &Context, environment: &mut Environment) {
        if matches!(self.role, Role::Primary(_)) || self.iter_copies().next().is_none() {
            return;
        }
        let primary = context.directory.get_primary(self.shard);
        if let Some(primary) = primary {
            let body = Body::ToPrimary { round: 0, message: ToPrimary::Inquire };
            environment.send_to_replica(primary, Lane::Data, self.shard, 0, body);
        }
        // A primary answers only to release the copy, so its own backup asks once.
        if !matches!(&self.role, Role::Backup(backup) if primary == Some(backup.primary)) {
            self.schedule_inquiry(context.now);
        }
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        let Role::Primary(primary) = &self.role else { return self.inquiry_deadline };
        let service = self.service.as_ref().filter(|_| primary.is_serving());
        let service_timeout = service.and_then(|service| service.poll_timeout());
        [primary.poll_timeout(), service_timeout, self.inquiry_deadline].into_iter().flatten().min()
    }

    /// Returns the copy, and the one that is being received.
    pub fn iter_copies(&mut self) -> impl Iterator<Item = &mut ShardCopy> {
        let incoming = if let Role::Backup(backup) = &mut self.role { backup.incoming.as_mut() } else { None };
        self.copy.iter_mut().chain(incoming.and_then(|transfer| transfer.copy.as_mut()))
    }
}

/// Returns the group that routes `message`.
pub(crate) fn get_routing_group(message: &ToShard) -> Option<&GroupName> {
    match message {
        ToShard::Call(call) => Some(&call.group),
        ToShard::GetDestinations { group, .. } => Some(group),
        ToShard::Reports(reports) => reports.first().map(|report| &report.group),
        ToShard::Fetches(fetches) => fetches.first().map(|fetch| &fetch.report.group),
    }
}

/// Answers a member's message that this host cannot serve.
pub(crate) fn redirect_message(
    context: &Context,
    environment: &mut Environment,
    to: Endpoint,
    message: &ToShard,
    primary: Option<Endpoint>,
) {
    if let Some(group) = get_routing_group(message).filter(|_| !matches!(message, ToShard::Reports(_))) {
        environment.send_redirect(context, to, group.clone(), primary);
    }
}

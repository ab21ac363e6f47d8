//! A minimal peer around a real controller: it joins, answers probes and activates whatever it is assigned.

use listcast_controller::Controller;
use listcast_directory::control::{AdmissionRequest, FromController, Refusal, Sender, ToController};
use listcast_directory::{Assignment, Configuration, Directory, LogPosition, ShardId, ShardReport};
use listcast_storage::MemoryDisk;
use listcast_wire::Endpoint;
use std::collections::BTreeMap;

pub struct Process {
    pub controller: Controller,
    pub disk: MemoryDisk,
    pub sender: Sender,
    pub admission: AdmissionRequest,
    pub endpoint: Option<Endpoint>,
    /// The local copy, used only with `Cluster::has_local_views`.
    pub directory: Option<Directory>,
    pub refusal: Option<Refusal>,
    pub is_draining: bool,
    pub is_storage_full: bool,
    /// Whether the shard role ignores its assignments.
    pub is_shard_role_stuck: bool,
    pub assignments: BTreeMap<ShardId, Assignment>,
}

impl Process {
    pub fn create_alive_message(&self) -> ToController {
        ToController::Alive { is_draining: self.is_draining, is_storage_full: self.is_storage_full }
    }

    /// Returns the immediate answer, if there is one.
    pub fn handle_message(&mut self, message: FromController, min_replica_count: usize) -> Option<ToController> {
        match message {
            FromController::Admitted { nonce, endpoint, .. } if nonce == self.admission.nonce => {
                self.endpoint = Some(endpoint)
            }
            FromController::AdmissionConflict { current_incarnation, .. } if self.endpoint.is_none() => {
                self.admission.replaced_incarnation = Some(current_incarnation);
                return Some(ToController::Admit(self.admission.clone()));
            }
            FromController::Refused(_, refusal) if refusal != Refusal::Superseded => self.refusal = Some(refusal),
            FromController::Ping if self.endpoint.is_some() => return Some(self.create_alive_message()),
            FromController::Shards(directive) => {
                let mut reports = Vec::new();
                for assignment in directive.assignments {
                    if self.assignments.get(&assignment.shard).is_none_or(|old| old.revision < assignment.revision) {
                        reports.extend(self.create_report(&assignment, min_replica_count));
                        self.assignments.retain(|shard, _| !shard.contains_shard(assignment.shard));
                        self.assignments.insert(assignment.shard, assignment);
                    }
                }
                return (!reports.is_empty()).then_some(ToController::Shards(reports));
            }
            _ => {}
        }
        None
    }

    pub fn create_report(&self, assignment: &Assignment, min_replica_count: usize) -> Option<ShardReport> {
        let Assignment { shard, epoch, activation_count, primary, ref target, ref active, .. } = *assignment;
        if Some(primary) != self.endpoint || target.len() < min_replica_count || self.is_shard_role_stuck {
            return None;
        }
        let mut members = target.clone();
        members.extend((!target.contains(&primary)).then_some(primary));
        members.sort_unstable();
        if active.as_ref().is_none_or(|active| active.start.epoch != epoch || active.members != members) {
            let configuration =
                Configuration { members, start: LogPosition { epoch, index: 0 }, ..Configuration::default() };
            return Some(ShardReport::Activate { shard, epoch, activation_count, configuration });
        }
        (target[0] != primary).then_some(ShardReport::Resign {
            shard,
            epoch,
            successor: Some(target[0]),
            is_requested: true,
        })
    }
}

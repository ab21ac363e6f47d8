//! The random use of conditional sends, histories, compact groups, receipts, lists and the replacement of admins.

use std::time::Duration;

use listcast_group::{CreateOptions, GroupQuery, GroupSettings, Operation, Response, SendOptions};
use listcast_wire::PeerId;
use rand::{RngExt, SeedableRng};

use super::{FeatureCall, FeatureHistory, HOST_GROUP, MATCH_GROUP, NAME_PREFIX, PRESENCE_GROUP};
use crate::{Random, RunConfiguration, Simulation};

const MAX_CALL_COUNT: usize = 600;

/// Has its own generator, so that the other calls and the faults of a seed do not depend on it.
pub(crate) struct FeatureWorkload(Random);

/// Returns the last sequence of [`MATCH_GROUP`] that a result has shown.
fn estimate_last_sequence(history: &FeatureHistory) -> u64 {
    let get_sequence = |call: &FeatureCall| match &call.end.as_ref()?.1 {
        Ok(Response::Sent { sequence }) if call.request.group.as_str() == MATCH_GROUP => Some(*sequence),
        Ok(_) => None,
        Err(error) => error.last_sequence,
    };
    history.calls.iter().filter_map(get_sequence).max().unwrap_or(0)
}

fn estimate_admins(history: &FeatureHistory) -> Option<Vec<PeerId>> {
    history.calls.iter().rev().find_map(|call| match (&call.request.operation, call.get_response()?.1) {
        (Operation::ReplaceAdmins { admins, .. }, _) => Some(admins.clone()),
        (_, Response::Group(info)) => Some(info.admins.clone()),
        _ => None,
    })
}

impl FeatureWorkload {
    pub fn new(seed: u64) -> Self {
        Self(Random::seed_from_u64(seed.rotate_left(32)))
    }

    /// A payload and a value of the register have the number of their call, so they are unique.
    fn draw_call(&mut self, history: &FeatureHistory, action: u32) -> (&'static str, Operation) {
        let (random, number, peer_ids) = (&mut self.0, history.calls.len(), &history.peer_ids);
        let is_created = |name: &&str| {
            history.calls.iter().any(|call| {
                call.request.group.as_str() == *name
                    && call.end.as_ref().is_some_and(|(_, result)| {
                        result.as_ref().err().is_none_or(|error| error.code == listcast_group::ErrorCode::GroupExists)
                    })
            })
        };
        if let Some(name) = [MATCH_GROUP, PRESENCE_GROUP, HOST_GROUP].into_iter().find(|name| !is_created(name)) {
            let history_ms = if name == MATCH_GROUP { RunConfiguration::LONG_RETENTION.as_millis() as u64 } else { 0 };
            let options = CreateOptions {
                is_open: true,
                is_compact: name == PRESENCE_GROUP,
                admins: [&peer_ids[..], &[PeerId::default()]].concat(),
                settings: GroupSettings { history_ms, ..GroupSettings::default() },
            };
            return (name, Operation::CreateWithOptions { members: peer_ids.clone(), options: options.into() });
        }
        let (last_sequence, limit) = (estimate_last_sequence(history), random.random_range(1..=8));
        let create_send = |payload: String, options: SendOptions| Operation::SendWithOptions {
            payload: payload.into(),
            options: options.into(),
        };
        let key = Some(random.random_range(0..5).to_string());
        match action {
            0..20 => {
                let (idempotency_key, expected_sequence) = (Some(number.to_string()), Some(last_sequence + 1));
                (
                    MATCH_GROUP,
                    create_send(number.to_string(), SendOptions { idempotency_key, expected_sequence, key: None }),
                )
            }
            20..28 => (MATCH_GROUP, Operation::ReadMessages { after: random.random_range(0..=last_sequence), limit }),
            28..34 => {
                let wait = Duration::from_millis(random.random_range(0..2) * 1500);
                (MATCH_GROUP, Operation::GetReceipts { sequence: last_sequence, after: None, limit: 1000, wait })
            }
            34..64 => {
                let payload = if random.random_bool(0.2) { String::new() } else { number.to_string() };
                (PRESENCE_GROUP, create_send(payload, SendOptions { key, ..SendOptions::default() }))
            }
            64..72 => (PRESENCE_GROUP, Operation::ReadState { after: key.filter(|_| random.random()), limit }),
            72..76 => {
                (PRESENCE_GROUP, Operation::Join { peer: Some(peer_ids[random.random_range(0..peer_ids.len())]) })
            }
            76..80 => {
                (PRESENCE_GROUP, Operation::Leave { peer: Some(peer_ids[random.random_range(0..peer_ids.len())]) })
            }
            80..90 if let Some(expected) = estimate_admins(history) => {
                let admins = [&peer_ids[..], &[PeerId((number as u128).to_be_bytes())]].concat();
                (HOST_GROUP, Operation::ReplaceAdmins { admins, expected_admins: Some(expected) })
            }
            80..97 => (HOST_GROUP, Operation::Describe),
            _ => (
                HOST_GROUP,
                Operation::ListGroups(GroupQuery { prefix: NAME_PREFIX.into(), limit, ..Default::default() }.into()),
            ),
        }
    }
}

impl Simulation {
    /// Makes up to three peers start calls of one kind at once, so that they contend, or repeats a keyed send.
    pub(crate) fn run_feature_step(&mut self) {
        let (configuration, history) = (&self.cluster.configuration, &mut self.history.features);
        let random = &mut self.feature_workload.0;
        let is_enabled = configuration.settings.retention >= RunConfiguration::LONG_RETENTION;
        let has_version_5 = configuration.initial_version >= 5;
        if !is_enabled
            || history.calls.len() >= MAX_CALL_COUNT + self.transient_workload.call_count
            || random.random_bool(0.6)
        {
            return;
        }
        if history.peer_ids.is_empty() {
            history.peer_ids = self.cluster.machines.iter().map(|machine| machine.peer_id).collect();
        }
        let is_keyed = |call: &&FeatureCall| call.request.operation.as_send().is_some_and(|send| send.key.is_none());
        if let Some(call) = history.calls.iter().rfind(is_keyed).filter(|_| random.random_bool(0.05)) {
            let (peer, operation) = (call.peer, call.request.operation.clone());
            return self.start_feature_call(peer, MATCH_GROUP, operation);
        }
        for _ in 0..if has_version_5 { random.random_range(0..3) } else { 0 } {
            let (peer, operation) = super::chat::draw_chat_call(&mut self.feature_workload.0, &self.history.features);
            self.start_feature_call(peer, super::CHAT_GROUP, operation);
        }
        let random = &mut self.feature_workload.0;
        let action = random.random_range(0..100);
        for _ in 0..random.random_range(1..=3) {
            let peer = self.feature_workload.0.random_range(0..self.history.features.peer_ids.len());
            let (name, operation) = self.feature_workload.draw_call(&self.history.features, action);
            self.start_feature_call(peer, name, operation);
        }
    }
}

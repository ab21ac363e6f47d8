//! Transient sends to groups whose members come and go, pipelined with the changes of those members.

use listcast_group::{CreateOptions, ErrorCode, Operation};
use rand::{RngExt, SeedableRng};

use super::{FeatureCall, TRANSIENT_PREFIX};
use crate::{Random, Simulation};

const GROUP_COUNT: usize = 3;
const MAX_CALL_COUNT: usize = 600;

/// Has its own generator, so that the other calls and the faults of a seed do not depend on it.
pub(crate) struct TransientWorkload {
    random: Random,
    pub(super) call_count: usize,
}

impl TransientWorkload {
    pub fn new(seed: u64) -> Self {
        Self { random: Random::seed_from_u64(seed.rotate_left(16)), call_count: 0 }
    }
}

impl Simulation {
    /// Makes `peer` start a transient send to the group `name`. Its payload is the index of the call, which it returns.
    pub fn start_transient_send(&mut self, peer: usize, name: &str) -> usize {
        let index = self.history.features.calls.len();
        self.start_feature_call(peer, name, Operation::SendTransient { payload: index.to_string().into() });
        index
    }

    /// Makes one peer start a pipeline of calls. The peers with even numbers are the admins.
    pub(crate) fn run_transient_step(&mut self) {
        let (workload, first_index) = (&mut self.transient_workload, self.history.features.calls.len());
        if workload.call_count >= MAX_CALL_COUNT || workload.random.random_bool(0.7) {
            return;
        }
        let peer_ids = self.history.peer_ids.clone();
        let name = format!("{TRANSIENT_PREFIX}{}", workload.random.random_range(0..GROUP_COUNT));
        let caller = workload.random.random_range(0..peer_ids.len());
        let has_result = |call: &&FeatureCall| call.request.group.as_str() == name && call.end.is_some();
        let last_result = self.history.features.calls.iter().rfind(has_result).and_then(|call| call.end.as_ref());
        let is_missing = last_result
            .is_none_or(|(_, result)| result.as_ref().is_err_and(|error| error.code == ErrorCode::GroupNotFound));
        if is_missing {
            let admins = peer_ids.iter().copied().step_by(2).collect();
            let members = peer_ids.iter().copied().filter(|_| workload.random.random()).collect();
            let options = CreateOptions { is_open: true, admins, ..CreateOptions::default() }.into();
            self.start_feature_call(caller / 2 * 2, &name, Operation::CreateWithOptions { members, options });
        }
        for _ in 0..self.transient_workload.random.random_range(1..=5) {
            let random = &mut self.transient_workload.random;
            let peer = caller.is_multiple_of(2).then(|| peer_ids[random.random_range(0..peer_ids.len())]);
            match random.random_range(0..100) {
                0..15 => self.start_feature_call(caller, &name, Operation::Join { peer }),
                15..28 => self.start_feature_call(caller, &name, Operation::Leave { peer }),
                28 => self.start_feature_call(caller, &name, Operation::Delete),
                _ => _ = self.start_transient_send(caller, &name),
            }
        }
        self.transient_workload.call_count += self.history.features.calls.len() - first_index;
    }
}

//! Searches for one order of a group's calls that explains every result and delivery (Wing and Gong, with memoization).
//!
//! Known sequences fix the order of most sends, and reads and denials are taken as soon as they fit, so the search
//! branches only on membership changes and unknown outcomes.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Write;
use std::time::Duration;

use fixedbitset::FixedBitSet;
use listcast_group::{ErrorCode, Response, Sequence};
use listcast_wire::PeerId;
use rustc_hash::FxHashMap;

use super::group_model::{GroupModel, ObservedBoundaries};
use super::index::HistoryIndex;
use super::membership::{get_first_sequence, get_last_sequence};
use super::messages::GroupLog;
use super::retention::find_drop_limit;
use super::subscriptions::Receiver;
use super::{Promise, Violation};
use crate::history::{Action, Call, CallResult, GroupNumber, History, PeerNumber};

/// A primary judges by its backups' last reports, so it may refuse data for this long after a shortage.
const MAX_SPACE_REPORT_DELAY: Duration = Duration::from_secs(5);

/// A search that visits more states fails the run, because an undecided history is not a checked one.
const MAX_STATE_COUNT: usize = 2_000_000;

/// A call with its ordering constraints. Sets hold indexes into `Search::steps`.
struct Step<'a> {
    call: &'a Call,
    /// The sequence of the call's message, if any application has learned it.
    sequence: Option<Sequence>,
    /// The highest sequence that was known when the call started.
    min_sequence: Sequence,
    /// The highest last sequence of the group that the call's response allows.
    max_sequence: Sequence,
    /// The sequence floors that a create may start above.
    floors: BTreeSet<Sequence>,
    /// The calls with a definite result that come first.
    predecessors: FixedBitSet,
    /// The highest of them. It rules out most undecided steps in constant time.
    last_predecessor: Option<usize>,
    /// The calls with an unknown result that cannot take effect after this one.
    superseded: FixedBitSet,
    /// If another call may answer this one: the later calls of its peer, after which it can no longer save its message.
    superseding: FixedBitSet,
}

#[derive(Clone)]
struct State {
    /// The steps that have taken effect or no longer can.
    decided: FixedBitSet,
    model: GroupModel,
}

/// The expanded states: the sets of decided steps, by their required steps and their model.
#[derive(Default)]
struct Visited {
    decided_sets: FxHashMap<(FixedBitSet, GroupModel), Vec<FixedBitSet>>,
    state_count: usize,
}

impl Visited {
    /// Adds `state`, unless an expanded one differs only in having fewer unknown calls decided. No step needs an unknown
    /// call as its predecessor, so every order that continues from `state` also continues from that one.
    fn insert_state(&mut self, state: &State, required: &FixedBitSet) -> bool {
        let decided_sets = self.decided_sets.entry((&state.decided & required, state.model.clone())).or_default();
        if decided_sets.iter().any(|decided| decided.is_subset(&state.decided)) {
            return false;
        }
        decided_sets.retain(|decided| !state.decided.is_subset(decided));
        decided_sets.push(state.decided.clone());
        self.state_count += 1;
        true
    }
}

struct Search<'a> {
    group: GroupNumber,
    log: &'a GroupLog,
    receivers: &'a BTreeMap<PeerNumber, Receiver<'a>>,
    peer_ids: &'a [PeerId],
    boundaries: ObservedBoundaries,
    steps: Vec<Step<'a>>,
    /// The steps with a definite result.
    required: FixedBitSet,
    /// The highest sequence that any peer has received or been acknowledged.
    final_sequence: Sequence,
}

/// Returns whether `call` needs space, and a disk may have had no room for it.
fn is_explained_by_shortage(history: &History, call: &Call) -> bool {
    let (call_start, call_end) = (call.get_start().time, call.get_end().unwrap_or(history.last_stamp).time);
    // A list of the members restores those that have been absent for two retention periods.
    let may_restore_members = call.action == Action::ListMembers
        && history.retention_settings.iter().any(|setting| 2 * setting.period < call_end - listcast_wire::Time(0));
    (may_restore_members || matches!(call.action, Action::Send { .. } | Action::Create { .. } | Action::Join { .. }))
        && history
            .disk_shortages
            .iter()
            .any(|&(start, end)| start <= call_end && call_start <= end + MAX_SPACE_REPORT_DELAY)
}

fn is_explained_by_quota(history: &History, call: &Call) -> bool {
    let name = crate::client::format_group_name(call.group);
    call.get_message().is_some() && history.quota_prefixes.iter().any(|prefix| name.as_str().starts_with(prefix))
}

/// Returns whether `call` reveals or may change the group's state.
fn is_relevant(history: &History, call: &Call) -> bool {
    use ErrorCode::{Overloaded, SessionExpired, StorageFull, Superseded, Unavailable};
    if *call.get_result() == CallResult::Refused(StorageFull) {
        return !is_explained_by_shortage(history, call) && !is_explained_by_quota(history, call);
    }
    !matches!(
        (&call.action, call.get_result()),
        (Action::Ack { .. } | Action::GetReceipts { .. }, _)
            | (Action::Describe | Action::ListMembers | Action::Purge { .. }, CallResult::Unknown)
            | (_, CallResult::Refused(Overloaded | SessionExpired | Superseded | Unavailable))
    )
}

fn is_read_only(call: &Call) -> bool {
    call.action.is_read() || call.is_refused()
}

/// Returns whether call order puts `earlier` before `later`, if both take effect.
fn is_call_ordered(earlier: &Call, later: &Call) -> bool {
    let are_both_writes = !is_read_only(earlier) && !is_read_only(later);
    // A read, or an attempt that was repeated, may be evaluated after a later call that changed nothing.
    let is_evaluated_once = !earlier.action.is_read() && earlier.attempts.len() == 1 && earlier.get_end().is_some();
    let is_by_operator = [earlier, later].iter().any(|call| matches!(call.action, Action::Decommission { .. }));
    earlier.peer == later.peer && !is_by_operator && (are_both_writes || is_evaluated_once)
}

/// Returns whether a repeated attempt of `call` may only have found what another call with its idempotency key has saved.
fn may_report_other_call(calls: &[&Call], call: &Call) -> bool {
    matches!(call.action, Action::Send { is_keyed: true, .. })
        && call.attempts.len() > 1
        && calls.iter().filter(|other| other.action == call.action).count() > 1
}

/// Returns the sequences after which `call` may continue its name: the floors of skips and, for a creation, the last
/// sequences that groups may have had when they were deleted, seven retention periods before.
fn list_floors(index: &HistoryIndex, call: &Call, log: &GroupLog) -> BTreeSet<Sequence> {
    let HistoryIndex { history, deletions, floors: skip_floors, .. } = index;
    if call.is_refused() || !matches!(call.action, Action::Create { .. } | Action::Send { .. }) {
        return BTreeSet::new();
    } else if call.get_message().is_some() {
        return skip_floors
            .iter()
            .filter(|floor| log.find_sequence(call).is_none_or(|known| known == floor + 1))
            .collect();
    }
    let (end_time, name) =
        (call.get_end().unwrap_or(history.last_stamp).time, crate::client::format_group_name(call.group));
    let has_home = history.home_prefixes.iter().any(|prefix| name.as_str().starts_with(prefix));
    let drop_limit = if has_home { Some(end_time) } else { find_drop_limit(history, end_time) };
    let old_calls = deletions.iter().take_while(|old| Some(old.get_start().time) <= drop_limit);
    let floors = old_calls.flat_map(|deletion| {
        let starts = skip_floors.iter().chain([history.sequence_floor]);
        let all_sequences = || starts.flat_map(|floor| floor..=floor + history.calls.len() as Sequence).collect();
        get_last_sequence(deletion).map_or_else(all_sequences, |sequence| vec![sequence])
    });
    // A group of devices is deleted without a call, and has at most one message for each thing that they have done.
    let mqtt = &history.mqtt;
    let has_old_device = mqtt.connections.first().is_some_and(|next| Some(next.start.time) <= drop_limit);
    let message_count = if has_old_device { mqtt.items.len() + history.devices.calls.len() } else { 0 } as Sequence;
    let starts = skip_floors.iter().chain([history.sequence_floor]);
    let floors = floors.chain(starts.flat_map(|floor| floor..=floor + message_count));
    floors.filter(|floor| get_first_sequence(call).is_none_or(|first| first == floor + 1)).collect()
}

fn build_step<'a>(history: &HistoryIndex, calls: &[&'a Call], index: usize, log: &GroupLog) -> Step<'a> {
    let call = calls[index];
    let mut predecessors = FixedBitSet::with_capacity(calls.len());
    let mut superseded = predecessors.clone();
    for (earlier_index, earlier) in calls[..index].iter().enumerate() {
        match earlier.get_end() {
            Some(end) => predecessors.set(
                earlier_index,
                end < call.get_start() || (is_call_ordered(earlier, call) && !may_report_other_call(calls, earlier)),
            ),
            None => superseded.set(earlier_index, is_call_ordered(earlier, call)),
        }
    }
    let mut superseding = FixedBitSet::with_capacity(calls.len());
    if call.get_end().is_some() && may_report_other_call(calls, call) {
        superseding.extend((index + 1..calls.len()).filter(|&later_index| is_call_ordered(call, calls[later_index])));
    }
    let min_sequence = log.get_last_known_sequence(call.get_start());
    let max_sequence = match call.get_response() {
        Some(Response::Group(info)) => info.last_sequence,
        Some(Response::Deleted { last_sequence } | Response::Purged { last_sequence }) => *last_sequence,
        _ => Sequence::MAX,
    };
    Step {
        call,
        sequence: log.find_sequence(call),
        min_sequence,
        max_sequence,
        floors: list_floors(history, call, log),
        last_predecessor: predecessors.maximum(),
        predecessors,
        superseded,
        superseding,
    }
}

impl Search<'_> {
    /// Returns the model after `step`, or why the step cannot be next.
    fn apply_step(&self, model: &GroupModel, step: &Step) -> Result<GroupModel, String> {
        let result = step.call.get_result();
        if model.last_sequence < step.min_sequence {
            return Err(format!("sequence {} was known at its start", step.min_sequence));
        }
        if let (Action::Send { is_keyed: true, .. }, Some(sequence)) = (&step.call.action, step.sequence)
            && sequence <= model.last_sequence
        {
            let expected = match sequence <= model.inherited_sequence {
                true => CallResult::Refused(ErrorCode::IdempotencyConflict),
                false => CallResult::Acknowledged(Response::Sent { sequence }),
            };
            return if *result == expected {
                Ok(model.clone())
            } else {
                Err(format!("its key has sequence {sequence}"))
            };
        }
        // An earlier attempt that was saved in a deleted group may have a sequence that no application has learned.
        if *result == CallResult::Refused(ErrorCode::IdempotencyConflict)
            && step.sequence.is_none()
            && self.steps.iter().any(|other| other.call.action == step.call.action && other.call.get_end().is_none())
            && (1..=model.inherited_sequence).any(|sequence| !self.log.messages.contains_key(&sequence))
        {
            return Ok(model.clone());
        }
        match (model.find_denial(step.call), result) {
            (Some(expected), CallResult::Refused(code)) if expected == *code => return Ok(model.clone()),
            (Some(expected), _) => return Err(format!("expected {expected:?}")),
            (None, CallResult::Refused(ErrorCode::StorageFull))
                if step.call.get_message().is_some() && model.may_be_full() =>
            {
                return Ok(model.clone());
            }
            (None, CallResult::Refused(_)) => return Err("expected no denial".to_owned()),
            (None, _) => {}
        }
        if step.call.get_message().is_some() {
            self.check_next_message(model, step)?;
        }
        let mut next = model.clone();
        if !next.apply_call(step.call, self.peer_ids) {
            return Err("expected another response".to_owned());
        }
        // Otherwise every position of an unknown join or leave among the sends would be a separate state.
        next.erase_unobserved_boundaries(&self.boundaries);
        Ok(next)
    }

    /// Checks that the step's message can have the next sequence, and that exactly the members received that.
    fn check_next_message(&self, model: &GroupModel, step: &Step) -> Result<(), String> {
        let sequence = model.last_sequence + 1;
        if step.sequence != self.log.messages.contains_key(&sequence).then_some(sequence) {
            return Err("the next sequence is another message's".to_owned());
        }
        if let Some(peer) = model.members.keys().find(|peer| self.receivers[peer].is_missing(sequence)) {
            return Err(format!("member {peer} lacks sequence {sequence}"));
        }
        let mut receivers = self.receivers.iter().filter(|(peer, _)| !model.members.contains_key(peer));
        match receivers.find(|(_, receiver)| receiver.get_received().contains(&sequence)) {
            Some((peer, _)) => Err(format!("non-member {peer} received sequence {sequence}")),
            None => Ok(()),
        }
    }

    fn iter_enabled_steps<'s>(&'s self, state: &'s State) -> impl Iterator<Item = (usize, &'s Step<'s>)> {
        let undecided = state.decided.zeroes().map(|index| (index, &self.steps[index]));
        undecided.filter(|(_, step)| {
            step.last_predecessor.is_none_or(|index| state.decided[index])
                && step.predecessors.is_subset(&state.decided)
        })
    }

    /// Returns the states that may follow `state`, the most promising last.
    fn list_successors(&self, state: &State) -> Vec<State> {
        // The last sequence never decreases. Without this test, every order of the unknown sends would be tried.
        if state.decided.zeroes().any(|index| self.steps[index].max_sequence < state.model.last_sequence) {
            return Vec::new();
        }
        let mut successors = Vec::new();
        let outcomes = self.iter_enabled_steps(state).flat_map(|(index, step)| {
            let floors = step
                .floors
                .range(state.model.last_sequence + 1..)
                .filter(|_| state.model.find_denial(step.call).is_none());
            let jumps = floors.map(|&floor| self.apply_step(&state.model.skip_sequences(floor), step));
            [self.apply_step(&state.model, step)]
                .into_iter()
                .chain(jumps)
                .flatten()
                .map(move |model| (index, step, model))
        });
        for (index, step, model) in outcomes {
            let is_saved_late = model != state.model && !step.superseding.is_disjoint(&state.decided);
            if is_saved_late || (!self.required[index] && model == state.model) {
                continue;
            }
            let mut decided = &state.decided | &step.superseded;
            // The operator repeats a decommission, so it can also undo a concurrent join.
            decided.set(index, !matches!(step.call.action, Action::Decommission { .. }));
            if is_read_only(step.call) {
                return vec![State { decided, model }];
            }
            successors.push((self.required[index], step.call.get_message().is_none(), State { decided, model }));
        }
        successors.reverse();
        successors.sort_by_key(|(is_required, is_membership_change, _)| (*is_required, *is_membership_change));
        successors.into_iter().map(|(_, _, state)| state).collect()
    }

    fn describe_dead_end(&self, state: &State) -> String {
        let mut text = format!("group {}: no order continues from {:?}", self.group, state.model);
        for (_, step) in self.iter_enabled_steps(state) {
            let reason = self.apply_step(&state.model, step).err().unwrap_or_else(|| "possible".to_owned());
            let _ = write!(text, "\n    {}: {reason}", step.call);
        }
        text
    }

    fn find_order(&self) -> Result<(), Violation> {
        let initial = State { decided: FixedBitSet::with_capacity(self.steps.len()), model: GroupModel::default() };
        let get_depth = |state: &State| (state.decided.intersection_count(&self.required), state.model.last_sequence);
        let mut deepest = initial.clone();
        let mut visited = Visited::default();
        let mut stack = vec![initial];
        while let Some(state) = stack.pop() {
            if self.required.is_subset(&state.decided) && state.model.last_sequence >= self.final_sequence {
                return Ok(());
            }
            if visited.state_count > MAX_STATE_COUNT {
                let dead_end = self.describe_dead_end(&deepest);
                return Promise::Linearizable.fail(format!("undecided after {MAX_STATE_COUNT} states; {dead_end}"));
            }
            if get_depth(&state) > get_depth(&deepest) {
                deepest = state.clone();
            }
            if visited.insert_state(&state, &self.required) {
                stack.extend(self.list_successors(&state));
            }
        }
        Promise::Linearizable.fail(self.describe_dead_end(&deepest))
    }
}

pub(super) fn check_group(
    history_index: &HistoryIndex,
    group: GroupNumber,
    calls: &[&Call],
    log: &GroupLog,
    receivers: &BTreeMap<PeerNumber, Receiver>,
) -> Result<(), Violation> {
    let history = history_index.history;
    let calls: Vec<&Call> = calls.iter().copied().filter(|call| is_relevant(history, call)).collect();
    let steps = (0..calls.len()).map(|index| build_step(history_index, &calls, index, log)).collect();
    let mut required = FixedBitSet::with_capacity(calls.len());
    required.extend((0..calls.len()).filter(|index| calls[*index].get_end().is_some()));
    let last_received = receivers.values().filter_map(|receiver| receiver.get_received().last());
    let final_sequence = last_received.chain(log.messages.keys()).copied().max().unwrap_or(0);
    let boundaries = ObservedBoundaries::new(&calls);
    Search { group, log, receivers, peer_ids: &history.peer_ids, boundaries, steps, required, final_sequence }
        .find_order()
}

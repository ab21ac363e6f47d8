//! Applies the log entries of release 0.1.0 as that release did. This code is frozen.

use super::format::*;
use listcast_directory::ShardId;
use listcast_group::GroupName;
use std::collections::BTreeMap;

const MAX_SESSION_COUNT: usize = 64;
const MAX_WINDOW_CALL_COUNT: usize = 1 << 17;
const MAX_INTERVAL_COUNT: usize = 1024;

pub(super) struct KeyedSend {
    pub generation: u64,
    pub sender: Peer,
    pub key: String,
    pub sequence: u64,
}

/// What the log adds to the rows of one name.
#[derive(Default)]
pub(super) struct LoggedRows {
    pub messages: Vec<StoredMessage>,
    pub keyed_sends: Vec<KeyedSend>,
    /// The last sequence with which the deleted group left memory.
    pub tombstone: Option<u64>,
}

pub(super) struct OldCopy {
    pub shard: ShardId,
    pub summary: CopySummary,
    /// The key generation at the checkpoint.
    pub stored_generation: u64,
    pub groups: BTreeMap<GroupName, Group>,
    pub logged_rows: BTreeMap<GroupName, LoggedRows>,
}

impl OldCopy {
    /// Turns this copy into that of `low`, and returns that of `high`.
    pub fn split_off(&mut self, [low, high]: [ShardId; 2]) -> Self {
        self.shard = low;
        Self {
            shard: high,
            summary: self.summary.clone(),
            stored_generation: self.stored_generation,
            groups: self.groups.extract_if(.., |name, _| high.contains_hash(name.get_hash())).collect(),
            logged_rows: self.logged_rows.extract_if(.., |name, _| high.contains_hash(name.get_hash())).collect(),
        }
    }

    fn find_group(&mut self, name: &str) -> Option<&mut Group> {
        self.groups.get_mut(&name.parse::<GroupName>().ok()?)
    }

    pub fn apply_entry(&mut self, entry: Entry) {
        self.summary.index = self.summary.index.saturating_add(1);
        match entry {
            Entry::StartEpoch(epoch) => self.summary.epoch = epoch,
            Entry::Barrier => {}
            Entry::Call(call) => _ = self.apply_call(*call),
            Entry::Cursors { peer, reports } => reports.iter().for_each(|report| self.apply_report(peer, report)),
            Entry::Tick { clock, retention_millis, forgotten_callers } => {
                forgotten_callers.iter().for_each(|peer| drop(self.summary.callers.remove(peer)));
                self.apply_tick(clock, retention_millis);
            }
            Entry::Expire { group, through, stalled_before } => {
                let recipients = self.find_group(&group).into_iter().flat_map(|group| group.recipients.values_mut());
                for recipient in recipients.filter(|recipient| recipient.progress_clock < stalled_before) {
                    recipient.expired_through = recipient.expired_through.max(through);
                }
            }
        }
    }

    fn apply_call(&mut self, call: CallEntry) -> Option<()> {
        let name: GroupName = call.group.parse().ok()?;
        let CopySummary { clock, index, key_generation: generation, .. } = self.summary;
        self.summary.callers.entry(call.caller).or_default().record_call(&call, name.get_hash(), clock);
        let (caller, sequence, operation) = (call.caller, call.verdict.ok()?, call.effect?);
        if matches!(operation, Operation::Create { .. }) && self.shard.contains_hash(name.get_hash()) {
            self.groups.entry(name.clone()).or_default();
        }
        let group = self.groups.get_mut(&name)?;
        match operation {
            Operation::Create { members, is_open } => {
                (group.exists, group.is_open, group.admins) = (true, is_open, vec![caller]);
                group.last_sequence = sequence.saturating_sub(1);
                members.into_iter().for_each(|peer| group.add_member(peer, index, clock));
            }
            Operation::Delete => {
                (group.exists, group.admins) = (false, Vec::new());
                group
                    .recipients
                    .values_mut()
                    .for_each(|recipient| recipient.close_interval(group.last_sequence, index));
            }
            Operation::Join { peer } => group.add_member(peer.unwrap_or(caller), index, clock),
            Operation::Leave { peer } => {
                group.recipients.get_mut(&peer.unwrap_or(caller))?.close_interval(group.last_sequence, index);
            }
            Operation::SetAdmin { peer, is_admin } => {
                group.admins.retain(|admin| *admin != peer);
                group.admins.extend(is_admin.then_some(peer));
            }
            Operation::Send { payload, idempotency_key } => {
                group.last_sequence = sequence;
                let rows = self.logged_rows.entry(name).or_default();
                rows.messages.push(StoredMessage { clock, sequence, sender: caller, payload });
                rows.keyed_sends.extend(idempotency_key.map(|key| KeyedSend {
                    generation,
                    sender: caller,
                    key,
                    sequence,
                }));
            }
            Operation::Ack { .. } => {
                let report = CursorReport {
                    group: call.group,
                    cursor: sequence,
                    confirmed_leave_index: 0,
                    is_progressing: false,
                };
                self.apply_report(caller, &report);
            }
            Operation::Describe | Operation::ListMembers { .. } => {}
        }
        Some(())
    }

    fn apply_report(&mut self, peer: Peer, report: &CursorReport) {
        let clock = self.summary.clock;
        let Some(group) = self.find_group(&report.group) else { return };
        let Some(recipient) = group.recipients.get_mut(&peer) else { return };
        let Some(last_interval) = recipient.intervals.last() else { return };
        let cursor =
            report.cursor.min(group.last_sequence).min(last_interval.get_last_sequence()).max(recipient.cursor);
        let is_settled = |next: &&Interval| {
            !next.has_sequence_after(cursor) && (1..=report.confirmed_leave_index).contains(&next.leave_index)
        };
        let settled_count = recipient.intervals.iter().take_while(is_settled).count();
        let cursor = recipient.intervals.drain(..settled_count).map(|next| next.last_sequence).fold(cursor, u64::max);
        if cursor > recipient.cursor || report.is_progressing || recipient.intervals.is_empty() {
            recipient.progress_clock = clock;
        }
        recipient.cursor = cursor;
    }

    fn apply_tick(&mut self, clock: u64, retention_millis: u64) {
        self.summary.clock = clock;
        if clock / retention_millis.saturating_add(retention_millis / 4).max(1) > self.summary.key_generation {
            self.summary.key_generation += 1;
        }
        let settled_before = clock.saturating_sub(retention_millis);
        self.groups.retain(|name, Group { exists, recipients, last_sequence, .. }| {
            recipients
                .retain(|_, next| !next.intervals.is_empty() || (*exists && next.progress_clock >= settled_before));
            let is_kept = *exists || !recipients.is_empty();
            if !is_kept {
                self.logged_rows.entry(name.clone()).or_default().tombstone = Some(*last_sequence);
            }
            is_kept
        });
    }
}

impl Interval {
    fn get_last_sequence(&self) -> u64 {
        if self.leave_index == 0 { u64::MAX } else { self.last_sequence }
    }

    fn has_sequence_after(&self, cursor: u64) -> bool {
        cursor < self.get_last_sequence() && self.first_sequence <= self.get_last_sequence()
    }
}

impl Recipient {
    fn close_interval(&mut self, last_sequence: u64, leave_index: u64) {
        if let Some(interval) = self.intervals.last_mut().filter(|interval| interval.leave_index == 0) {
            (interval.last_sequence, interval.leave_index) = (last_sequence, leave_index);
        }
    }
}

impl Group {
    fn add_member(&mut self, peer: Peer, join_index: u64, clock: u64) {
        let Recipient { cursor, expired_through, progress_clock, intervals } = self.recipients.entry(peer).or_default();
        match intervals.last() {
            None => (*cursor, *progress_clock) = (self.last_sequence, clock),
            Some(interval) if interval.leave_index == 0 => return,
            Some(_) => {}
        }
        if intervals.len() >= MAX_INTERVAL_COUNT {
            intervals.retain(|interval| interval.has_sequence_after(*cursor));
            intervals.dedup_by(|later, earlier| {
                let has_expired = later.last_sequence <= *expired_through;
                if has_expired {
                    (earlier.last_sequence, earlier.leave_index) = (later.last_sequence, later.leave_index);
                }
                has_expired
            });
        }
        intervals.push(Interval {
            first_sequence: self.last_sequence.saturating_add(1),
            last_sequence: 0,
            join_index,
            leave_index: 0,
        });
    }

    /// Sets `retained` to exactly the owed messages. Which others a replica still has depends on its checkpoints.
    pub fn trim_messages(&mut self) {
        self.retained.clear();
        for Recipient { cursor, expired_through, intervals, .. } in self.recipients.values() {
            let first = cursor.max(expired_through).saturating_add(1);
            let get_range =
                |next: &Interval| (next.first_sequence.max(first), next.get_last_sequence().min(self.last_sequence));
            self.retained.extend(intervals.iter().map(get_range).filter(|(first, last)| first <= last));
        }
        self.retained.sort_unstable();
        self.retained
            .dedup_by(|later, earlier| (later.0 <= earlier.1).then(|| earlier.1 = earlier.1.max(later.1)).is_some());
    }
}

impl Caller {
    fn record_call(&mut self, entry: &CallEntry, group_hash: u64, clock: u64) {
        if self.incarnation != entry.incarnation {
            (self.incarnation, self.window) = (entry.incarnation, Window::default());
        }
        self.last_call_clock = clock;
        let call = LoggedCall { counter: entry.counter, group_hash, verdict: entry.verdict };
        self.window.insert_call(entry.floor, call);
        let Some(tag) = entry.session else { return };
        let index = self.sessions.iter().position(|(id, _)| *id == tag.id);
        let mut window = index.map(|index| self.sessions.remove(index).1).unwrap_or_default();
        if self.sessions.len() == MAX_SESSION_COUNT {
            self.highest_forgotten_session = self.highest_forgotten_session.max(self.sessions.remove(0).0);
        }
        window.insert_call(tag.floor, LoggedCall { counter: tag.counter, ..call });
        self.sessions.push((tag.id, window));
    }
}

impl Window {
    fn insert_call(&mut self, floor: u64, call: LoggedCall) {
        let oldest = self.calls.front().filter(|_| self.calls.len() >= MAX_WINDOW_CALL_COUNT);
        self.floor = self.floor.max(floor).max(oldest.map_or(0, |oldest| oldest.counter.saturating_add(1)));
        while self.calls.pop_front_if(|first| first.counter < self.floor).is_some() {}
        if call.counter >= self.floor
            && let Err(index) = self.calls.binary_search_by_key(&call.counter, |logged| logged.counter)
        {
            self.calls.insert(index, call);
        }
    }
}

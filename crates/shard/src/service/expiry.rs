//! Advances the shard's clock while anything can expire, and expires the messages of stalled members.

use super::Server;
use crate::state::entry::{ClockMillis, Entry, get_tick_interval};
use crate::state::group::Group;
use crate::state::rows::read_messages;
use listcast_group::{GroupName, Sequence};
use listcast_storage::StorageError;
use listcast_wire::Time;

/// Expiry comes this many ticks after the retention period: two by which a clock stamp can be early, and two in
/// which the progress of a member that has just come back is reported.
const SLACK_TICK_COUNT: u64 = 4;
/// However short the retention period is, a caller is remembered for twice the longest timeout of a client's retries.
const MIN_CALLER_LIFETIME_MILLIS: u64 = 2 * 3600 * 1000;

#[derive(Default)]
pub(super) struct TickTimer {
    /// `None` while the shard holds nothing that can expire.
    pub deadline: Option<Time>,
    /// The log index of the last tick.
    log_index: u64,
}

impl Server<'_> {
    pub(super) fn arm_tick(&mut self) {
        let interval = get_tick_interval(self.context.directory.settings().retention);
        self.service.tick.deadline.get_or_insert(self.context.now + interval);
    }

    pub(super) fn run_tick(&mut self) -> Result<(), StorageError> {
        let now = self.context.now;
        let Some(deadline) = self.service.tick.deadline.take_if(|deadline| *deadline <= now) else { return Ok(()) };
        let retention = self.context.directory.settings().retention;
        let interval = get_tick_interval(retention);
        // The clock stands still while the shard cannot commit, because no member can make progress then.
        if self.log.get_commit_index() < self.service.tick.log_index {
            self.arm_tick();
            return Ok(());
        }
        let retention_millis = retention.as_millis() as u64;
        let clock = self.state.shared.clock + (interval + (now - deadline).min(interval)).as_millis() as u64;
        let idle_before = clock.saturating_sub(retention_millis.max(MIN_CALLER_LIFETIME_MILLIS));
        let idle_callers = self.state.shared.history.iter_idle_callers(idle_before);
        let forgotten_callers = idle_callers.filter(|peer| self.context.directory.find_index(peer).is_none()).collect();
        self.append_entry(Entry::Tick { clock, retention_millis, forgotten_callers });
        self.service.tick.log_index = self.log.get_last_index();
        self.expire_messages(clock.saturating_sub(retention_millis + SLACK_TICK_COUNT * interval.as_millis() as u64))?;
        self.measure_size();
        let shared = &self.state.shared;
        let can_expire = |group: &Group| !group.retained.is_empty() || group.has_tombstone();
        let has_keys = shared.key_generation < shared.key_expiry_generation;
        if has_keys || self.has_extra_replica() || self.state.groups.values().any(can_expire) {
            self.arm_tick();
        }
        Ok(())
    }

    /// Expires the messages from before `stalled_before`, for the members that have made no progress since then.
    fn expire_messages(&mut self, stalled_before: ClockMillis) -> Result<(), StorageError> {
        let retaining = self.state.groups.iter().filter(|(_, group)| !group.retained.is_empty());
        for name in retaining.map(|(name, _)| name.clone()).collect::<Vec<_>>() {
            self.state.trim_group(&name);
            let group = &self.state.groups[&name];
            let stalled = group.recipients.iter().filter(|recipient| recipient.progress_clock < stalled_before);
            let first_ranges =
                stalled.filter_map(|next| Some((next.iter_owed_ranges(0, group.last_sequence).next()?.0, next.peer)));
            let mut stalled: Vec<_> = first_ranges.collect();
            if let Some(&(first, _)) = stalled.iter().min()
                && let Some(through) =
                    Self::find_last_message_before(&mut self.environment.disk, (&name, group), first, stalled_before)?
            {
                stalled.retain(|&(first, peer)| first <= through && self.confirm_stall(&name, peer));
                if !stalled.is_empty() {
                    let peers = stalled.iter().map(|&(_, peer)| peer).collect();
                    self.append_entry(Entry::ExpireForPeers { group: name, through, peers });
                }
            }
        }
        Ok(())
    }

    /// Returns the last retained message, from `first_sequence` on, that was saved before `clock`.
    fn find_last_message_before(
        disk: &mut crate::disk::Disk,
        (name, group): (&GroupName, &Group),
        first_sequence: Sequence,
        clock: ClockMillis,
    ) -> Result<Option<Sequence>, StorageError> {
        let mut is_old = |sequence: Sequence| {
            let messages = read_messages(disk, (name, group), (sequence, sequence), 1)?;
            Ok::<_, StorageError>(messages.iter().all(|stored| stored.clock < clock))
        };
        let mut found = None;
        for &(first, last) in group.retained.iter().filter(|(_, last)| *last >= first_sequence) {
            let (mut low, mut high) = (first.max(first_sequence), last);
            if !is_old(low)? {
                break;
            }
            while low < high {
                let middle = (low + high).div_ceil(2);
                (low, high) = if is_old(middle)? { (middle, high) } else { (low, middle - 1) };
            }
            found = Some(low);
        }
        Ok(found)
    }
}

//! Applies log entries.

mod deletions;
mod devices;

use super::archive::{ArchivedRecipient, Locator};
use super::entry::{CallEntry, ClockMillis, Effect, Entry, GroupProgress, MAX_COUNTER};
use super::group::{Group, Lifecycle, StoredMessage};
use super::hash_ordered_map::END_PREFIX;
use super::member_page::{PAGE_MEMBER_COUNT, encode_page};
use super::notices::OwedNotice;
use super::{Header, RecordKey, ShardState, rows};
use itertools::Itertools;
use listcast_group::protocol::Message;
use listcast_group::{GroupName, Position, Sequence};
use listcast_replication::SkipCause;
use listcast_storage::Storage;
use listcast_wire::{PeerId, encode};

/// The storage, and the index of the entry that is being applied.
type Target<'a> = (&'a mut dyn Storage, u64);

impl ShardState {
    /// Applies the entry at `index`. An entry from before a split may name groups of the other half, which are skipped.
    pub fn apply_entry(&mut self, storage: &mut dyn Storage, index: u64, entry: Entry) {
        match entry {
            Entry::Call(call) => self.apply_call((storage, index), call.caller, call),
            Entry::Device(entry) => self.apply_device_entry((storage, index), *entry),
            Entry::DeviceSend(device, call) => {
                let name = call.group.clone();
                self.apply_call((storage, index), device, call);
                self.delete_unused_group((storage, index), &name);
            }
            Entry::Progress(groups) => {
                for GroupProgress { group: name, recipients } in groups {
                    self.update_group((storage, index), &name, |group, header| {
                        recipients.into_iter().for_each(|(peer, position)| apply_ack(group, peer, position, header));
                        group.trim_messages(header);
                    });
                }
            }
            Entry::Tick { clock, retention_millis } => self.apply_tick(index, clock, retention_millis),
            Entry::Expire { group: name, stalled_peers, outdated_peers } => {
                if self.header.is_upgraded()
                    && self.groups.get(&name).is_some_and(|next| next.is_release_late(&self.header))
                {
                    self.header.late_release_clock = self.header.clock;
                }
                let mut unaware_peers = Vec::new();
                self.update_group((storage, index), &name, |group, header| {
                    unaware_peers = group.apply_expiry(&stalled_peers, &outdated_peers, header);
                });
                let notice = OwedNotice { log_index: index, clock: self.header.clock };
                for peer in unaware_peers.into_iter().filter(|peer| self.header.is_upgraded() && !peer.is_device()) {
                    self.notices.record_drop((peer, name.get_hash()), notice);
                }
            }
            Entry::ReleaseHistory { group: name, through } => {
                self.update_group((storage, index), &name, |group, header| group.release_history(through, header));
            }
            Entry::Archive { group: name, peers } => {
                let recipients = peers.into_iter().filter_map(|peer| self.groups.get(&name)?.find_recipient(peer));
                let peers = recipients.map(|next| (next.peer, next.progress_clock)).collect();
                self.archive_recipients((storage, index), &name, peers);
            }
            Entry::ArchiveAbsent { group: name, peers } => self.archive_recipients((storage, index), &name, peers),
            Entry::AddPageRecords(pages) => {
                pages.iter().for_each(|(row_hash, page)| self.archive.add_page_record(*row_hash, page));
            }
            Entry::FoldNotices(peers) => peers.into_iter().for_each(|peer| self.fold_notice(peer)),
            Entry::UnfoldNotice(peer) => self.unfold_notice(peer, index),
            Entry::ClearNotices(notices) => {
                notices.into_iter().for_each(|(peer, log_index)| self.clear_notice(peer, log_index));
            }
            Entry::Restore(recipients) | Entry::LegacyRestore(recipients) => {
                self.restore_recipients((storage, index), recipients)
            }
            Entry::RemovePeers { version, groups } => {
                self.header.decommission_version = self.header.decommission_version.max(version);
                for (name, peers) in groups {
                    self.update_group((storage, index), &name, |group, header| {
                        for peer in peers {
                            // An expired peer can return, and only an admin can let it join a closed group again.
                            if group.admins.len() > 1 || !header.has_version_6_rules() {
                                group.admins.set_role(peer, false);
                            }
                            group.drop_recipient(peer, header);
                            group.end_key_leases(peer, header);
                        }
                        group.trim_messages(header);
                    });
                }
            }
            Entry::ForgetCallers(peers) => {
                let forgotten = peers.iter().filter_map(|&peer| Some((peer, self.history.forget_caller(peer)?)));
                forgotten.for_each(|(peer, incarnation)| self.header.record_forgotten_caller(peer, incarnation));
                self.dirty_keys.extend(peers.into_iter().map(RecordKey::Caller));
            }
            Entry::ForgetSessions(peers) => {
                let changed_peers = peers.into_iter().filter(|&peer| self.history.forget_session(peer));
                self.dirty_keys.extend(changed_peers.map(RecordKey::Caller));
            }
            Entry::AddSpanBoundary(..) => self.add_span_boundary(),
            Entry::RecordIdleness { group: name, peer, incarnation, idle_millis } => {
                self.update_group((storage, index), &name, |group, header| {
                    group.record_idleness((peer, incarnation), idle_millis, header.clock);
                });
            }
            Entry::Segments(entry) => self.apply_segment_entry(storage, index, entry),
            Entry::RemoveLeasedKey { group: name, key, sequence, saved_at_ms } => {
                self.update_group((storage, index), &name, |group, header| {
                    group.remove_leased_key(key, (sequence, index), saved_at_ms, header);
                });
            }
            Entry::FoldNames => self.header.generations.fold_names(index),
            Entry::DropLocators(locators) => self.drop_locators((storage, index), locators),
            Entry::Upgrade => self.apply_upgrade((storage, index)),
            Entry::ExpireKeys(names) => {
                names.iter().for_each(|name| self.update_group((storage, index), name, Group::expire_keys));
            }
            Entry::CountEarlierKeys { end_prefix, groups } => {
                self.header.uncounted_prefix = end_prefix;
                for (name, keys) in groups {
                    self.update_group((storage, index), &name, |group, header| group.add_earlier_keys(&keys, header));
                }
            }
            Entry::RenewKey { group: name, sender, idempotency_key, send: (send, row_index) } => {
                if self.groups.get(&name).is_some() {
                    let value = rows::encode_key_row(rows::KeyedSend { is_renewed: true, ..send }, &[]);
                    storage.put_row(&rows::get_idempotency_key(&name, sender, &idempotency_key), index, &value);
                }
                self.update_group((storage, index), &name, |group, header| group.renew_key(row_index, index, header));
            }
            Entry::PurgeKeys(name) => self.update_group((storage, index), &name, |group, _| group.purge_keys()),
            Entry::DropGroup(name) => self.update_group((storage, index), &name, |group, _| group.clear()),
            Entry::AdoptVersion6Rules => _ = self.header.version_6_index.get_or_insert(index),
        }
    }

    fn apply_upgrade(&mut self, (storage, index): Target) {
        self.header.upgrade_index.get_or_insert(index);
        let groups = self.groups.iter_range(0..END_PREFIX).filter(|(_, group)| group.lacks_earlier_keys(&self.header));
        for name in groups.map(|(name, _)| name.clone()).collect_vec() {
            self.update_group((storage, index), &name, Group::record_earlier_keys);
        }
    }

    /// Makes every name continue after the sequence `index`, to which the log has skipped. Each send is an entry, so a
    /// lost history has given out only lower sequences. After an accepted loss, every member is owed them as a gap.
    pub(super) fn skip_sequences(&mut self, storage: &mut dyn Storage, index: u64, cause: SkipCause) {
        let (floor, generations) = (index.min(MAX_COUNTER - 1), &mut self.header.generations);
        generations.sequence_floor = generations.sequence_floor.max(floor);
        if cause == SkipCause::PossibleRollback {
            return self.header.skip_index = floor;
        }
        let is_behind = |group: &Group| group.lifecycle != Lifecycle::Retired && group.last_sequence < floor;
        let groups = self.groups.iter_range(0..END_PREFIX).filter(|(_, group)| is_behind(group));
        for name in groups.map(|(name, _)| name.clone()).collect_vec() {
            self.update_group((storage, index), &name, |group, header| {
                group.backlog.push_skipped((group.last_sequence + 1, floor), header.clock);
                group.last_sequence = floor;
                group.trim_messages(header);
            });
        }
    }

    /// Changes the group `name` if it is in memory. A deleted group that is left empty becomes a row.
    pub(super) fn update_group(
        &mut self,
        (storage, index): Target,
        name: &GroupName,
        change: impl FnOnce(&mut Group, &Header),
    ) {
        let Some(group) = self.groups.get_mut(name) else { return };
        let (old_sizes, parted_tables) = (group.get_sizes(), group.get_parted_tables());
        group.convert_history(&self.header);
        change(group, &self.header);
        group.drain_trimmed(|stored| self.trimmed_messages.push_back((index, name.clone(), stored)));
        if parted_tables.contains(&true) && (parted_tables != group.get_parted_tables() || group.can_retire()) {
            self.parts.mark_group_dirty(name);
        }
        self.parts.mark_dirty(name, group.update_parts(&self.header));
        let new_sizes = group.get_sizes();
        self.sizes.replace_part(old_sizes, new_sizes);
        self.namespace_sizes.replace_group(name, old_sizes, new_sizes);
        if !std::mem::replace(&mut group.is_dirty, true) {
            self.dirty_keys.push_back(RecordKey::Group(name.clone()));
        }
        if group.can_retire() {
            if group.lifecycle == Lifecycle::Deleted {
                let last_sequence = group.last_sequence;
                self.put_deleted_name(storage, index, name, last_sequence);
            }
            self.groups.remove(name);
        }
    }

    /// Puts the row that lets `name` continue after `last_sequence`. The sequence floor must not decide that, because it
    /// differs among the replicas after a split, and a copy combines the header of one with the rows of another.
    pub fn put_deleted_name(
        &mut self,
        storage: &mut dyn Storage,
        index: u64,
        name: &GroupName,
        last_sequence: Sequence,
    ) {
        if last_sequence > 0 {
            let (key, value) = (rows::get_deleted_name_key(name), encode(&last_sequence));
            storage.put_row(&key, index, &value);
            self.header.generations.record_name(index, last_sequence, key.len() + value.len());
        }
    }

    /// `caller` is the device that acts, or else the peer that has made the call.
    fn apply_call(&mut self, (storage, index): Target, caller: PeerId, call: CallEntry) {
        let hash = call.group.get_hash();
        if self.history.record_call(&call, self.header.clock, self.header.is_upgraded()) {
            self.dirty_keys.push_back(RecordKey::Caller(call.caller));
        }
        let CallEntry { group: name, verdict: Ok(sequence), effect: Some(effect), saved_at_ms, .. } = call else {
            return;
        };
        if !self.shard.contains_hash(hash) || sequence >= MAX_COUNTER {
            return;
        }
        let (mut leased_key, is_leased) = (None, matches!(effect, Effect::SendLeased { .. }));
        let (effect, predecessor_sends) = match effect {
            Effect::SendLeased { payload, key, idempotency_key, predecessor_sends } => {
                leased_key = (!payload.is_empty()).then(|| key.clone());
                (Effect::Send { payload, key: Some(key), idempotency_key }, predecessor_sends)
            }
            Effect::SendWithReusedKey { payload, key, idempotency_key, predecessor_sends } => {
                (Effect::Send { payload, key, idempotency_key }, predecessor_sends)
            }
            Effect::DeleteMessage { tombstone, row_index } => {
                return self.apply_deletion((storage, index), &name, (*tombstone, row_index), (caller, saved_at_ms));
            }
            effect => (effect, Box::default()),
        };
        match &effect {
            Effect::Create { .. } => _ = self.groups.get_or_insert_default(&name),
            Effect::Send { payload, key, idempotency_key: Some(idempotency_key) } => {
                let send = rows::KeyedSend {
                    sequence,
                    digest: Some(rows::hash_message(key.as_deref(), payload, is_leased)),
                    is_renewed: false,
                };
                let value = rows::encode_key_row(send, &predecessor_sends);
                storage.put_row(&rows::get_idempotency_key(&name, caller, idempotency_key), index, &value);
                self.header.sealing.record_key();
                if !self.header.is_upgraded() {
                    self.header.generations.record_key(index);
                }
            }
            _ => {}
        }
        if let Effect::Send { payload, key, .. } = &effect
            && (key.is_none() || self.groups.get(&name).is_some_and(|group| !group.has_compact_keys(&self.header)))
        {
            self.header.sealing.record_send(payload);
        }
        let changes_settings = matches!(effect, Effect::Configure(_));
        self.update_group((storage, index), &name, |group, header| {
            apply_effect(group, (caller, sequence, effect), (index, saved_at_ms), header);
            leased_key.into_iter().for_each(|key| group.lease_key(key, caller, sequence));
            predecessor_sends.iter().for_each(|&(_, key_index)| group.extend_last_key_span(key_index));
            if changes_settings {
                group.record_earlier_keys(header);
            }
        });
    }

    fn apply_tick(&mut self, index: u64, clock: ClockMillis, retention_millis: u64) {
        let header = &mut self.header;
        (header.clock, header.retention_millis) = (clock.min(MAX_COUNTER - 1), retention_millis.min(MAX_COUNTER - 1));
        let dropped_mask = header.generations.advance_clock(index, header.clock, header.retention_millis);
        if dropped_mask != 0 && !header.is_upgraded() {
            self.archive.drop_generations(dropped_mask);
        }
    }

    fn archive_recipients(&mut self, (storage, index): Target, name: &GroupName, peers: Vec<(PeerId, ClockMillis)>) {
        self.archive.new_pages.clear();
        let Some(group) = self.groups.get(name) else { return };
        let peers = peers.into_iter().map(|(peer, clock)| (peer, clock.min(self.header.clock)));
        let peers = peers.unique_by(|&(peer, _)| Locator::for_former_member(name, peer));
        let (members, mut former_members): (Vec<_>, Vec<_>) =
            peers.partition(|&(peer, _)| group.find_member(peer).is_some());
        former_members.retain(|&(peer, _)| !self.archive.contains(Locator::for_former_member(name, peer)));
        let find_number = |first_number| self.archive.find_free_page_number(name, first_number);
        let page_numbers = std::iter::successors(find_number(0), |number| find_number(number + 1));
        let pages = members.chunks(PAGE_MEMBER_COUNT.get()).zip(page_numbers).collect_vec();
        let (mut former_values, mut page_values) = (Vec::new(), Vec::new());
        self.update_group((storage, index), name, |group, header| {
            let mut archive_peers = |peers: &[(PeerId, ClockMillis)], page_number| {
                let values = peers.iter().map(|&peer| group.archive_recipient(name, peer, page_number, index, header));
                values.flatten().collect_vec()
            };
            former_values = archive_peers(&former_members, None);
            page_values.extend(pages.into_iter().map(|(peers, number)| (number, archive_peers(peers, Some(number)))));
            group.trim_messages(header);
        });
        if self.header.is_upgraded() {
            self.header.archived_name_length.add_rows(
                self.archive.get_former_member_count(),
                former_values.len(),
                name,
            );
        }
        for archived in former_values {
            let locator = Locator::for_former_member(name, archived.recipient.peer);
            storage.put_row(&rows::get_archive_key(locator), index, &rows::encode_former_member(&archived));
            let (leave_index, gap_clock) = match archived.recipient.intervals.last() {
                Some(last) if archived.hold_id == 0 && self.header.is_upgraded() => {
                    (last.leave_index, if archived.recipient.has_gap() { archived.recipient.progress_clock } else { 0 })
                }
                _ => (index, self.header.clock),
            };
            self.archive.insert(locator, self.header.generations.record_notice(index, leave_index, gap_clock));
        }
        for (page_number, mut members) in page_values {
            let get_locator =
                |member: &ArchivedRecipient| Locator::for_member(name, page_number, member.recipient.peer);
            let (locator, page) = (get_locator(&members[0]), encode_page(&mut members));
            storage.put_row(&rows::get_archive_key(locator), index, &page);
            self.archive.new_pages.push((locator.get_row_hash(), page.into()));
            self.archive.insert_page(members.iter().map(get_locator), index);
        }
    }

    fn drop_locators(&mut self, (storage, index): Target, mut locators: Vec<Locator>) {
        locators.retain(|&locator| self.archive.remove(locator) && self.header.is_upgraded());
        self.record_lost_recipients(locators.iter().map(|locator| locator.get_peer_hash()).collect(), index);
        for locator in locators.into_iter().filter(|locator| locator.is_member()) {
            let owners = self.groups.iter_range(locator.get_group_prefixes());
            let owners = owners.filter(|(name, group)| locator.matches_group(name.get_hash(), group.get_page_count()));
            // A count that is too low would hide the other pages of a group with a similar hash.
            if let Some(name) = owners.exactly_one().ok().map(|(name, _)| name.clone()) {
                self.update_group((storage, index), &name, |group, header| {
                    group.record_archive_exit(true, 0);
                    group.trim_messages(header);
                });
            }
        }
    }

    fn restore_recipients(&mut self, (storage, index): Target, mut recipients: Vec<(Locator, ArchivedRecipient)>) {
        recipients.retain(|(locator, archived)| locator.matches_recipient(archived) && self.archive.remove(*locator));
        let former_members = recipients.iter().filter(|(locator, _)| !locator.is_member());
        self.header.archived_name_length.remove_rows(
            self.archive.get_former_member_count(),
            former_members.clone().count(),
            former_members.map(|(_, archived)| archived.group.as_str().len()).sum(),
        );
        for (name, recipients) in
            &recipients.into_iter().map(|(_, archived)| archived).chunk_by(|archived| archived.group.clone())
        {
            self.groups.get_or_insert_default(&name);
            self.update_group((storage, index), &name, |group, header| group.restore_recipients(recipients, header));
        }
    }
}

/// A trim must follow.
fn apply_ack(group: &mut Group, peer: PeerId, position: Position, header: &Header) {
    group.acknowledge_position(peer, position, header.clock);
    if group.lifecycle != Lifecycle::Live && group.find_recipient(peer).is_some_and(|next| next.intervals.is_empty()) {
        group.remove_recipient(peer);
    }
}

/// An effect that no primary would decide is skipped, because it could break the order of the group's messages.
fn apply_effect(
    group: &mut Group,
    (caller, sequence, effect): (PeerId, Sequence, Effect),
    (index, saved_at_ms): (u64, Option<u64>),
    header: &Header,
) {
    let is_live = group.lifecycle == Lifecycle::Live;
    match effect {
        Effect::Send { payload, key, idempotency_key } if is_live && sequence == group.get_next_sequence(header) => {
            if idempotency_key.is_some() && header.is_upgraded() {
                group.record_key(index, header);
            }
            let message = Message { sequence, sender: caller, key, payload, saved_at_ms, is_deleted: false };
            group.add_message(StoredMessage { log_index: index, message }, header);
        }
        Effect::Ack { event_id } => {
            if let Some(recipient) = group.find_recipient(caller) {
                apply_ack(
                    group,
                    caller,
                    recipient.acknowledged.advance(&recipient.intervals, sequence, event_id),
                    header,
                );
                group.trim_if_due(header);
            }
        }
        Effect::Create { members, options } if !is_live && sequence > group.last_sequence => {
            group.record_predecessor(header);
            group.last_sequence = sequence - 1;
            group.admins = [caller].into_iter().chain(options.admins.iter().copied()).collect();
            group.create(members, &options, index, header);
        }
        Effect::Delete if is_live => {
            group.delete(index, header);
            let settled = group.iter_former_members().filter(|former| former.intervals.is_empty());
            settled
                .map(|former| former.peer)
                .collect_vec()
                .into_iter()
                .for_each(|peer| _ = group.remove_recipient(peer));
        }
        Effect::Join(peer) if is_live => {
            group.add_member(peer, index, header.clock);
            group.end_span(header);
        }
        Effect::Leave(peer) => {
            group.remove_member(peer, index);
            group.end_key_leases(peer, header);
            group.end_span(header);
        }
        Effect::SetAdmin { peer, is_admin } => group.admins.set_role(peer, is_admin),
        Effect::ReplaceAdmins(peers) => group.admins = peers.into_iter().collect(),
        Effect::Configure(settings) => group.set_settings(settings, header),
        Effect::Purge { kept_through } => group.purge_messages(kept_through, index, header),
        Effect::Send { .. }
        | Effect::SendWithReusedKey { .. }
        | Effect::SendLeased { .. }
        | Effect::DeleteMessage { .. }
        | Effect::Create { .. }
        | Effect::Delete
        | Effect::Join(_) => {}
    }
}

//! Applies the entries of devices.

use super::{Target, apply_ack, apply_effect};
use crate::state::ShardState;
use crate::state::devices::{DeviceEntry, RefusedSend, Session};
use crate::state::entry::{Effect, MAX_COUNTER};
use listcast_group::device::{AUTOMATIC_ADMIN, DeviceAck};
use listcast_group::{CreateOptions, GroupName};

impl ShardState {
    /// An entry from before a split may be for the other half, which has its records and groups.
    pub(super) fn apply_device_entry(&mut self, (storage, index): Target, entry: DeviceEntry) {
        let (clock, devices) = (self.header.clock, &mut self.devices);
        match entry {
            DeviceEntry::RaiseFence(key, epoch) if self.shard.contains_hash(key.0) => {
                devices.raise_fence(key, epoch, clock);
            }
            DeviceEntry::Claim { name, device, owner, terms, lapse } if self.shard.contains_hash(name.get_hash()) => {
                let key = (name.get_hash(), device);
                devices.raise_fence(key, index, clock).session.get_or_insert_with(|| Session::new(name).into());
                devices.update_session(key, |session| session.apply_claim((index, &self.header), owner, terms, lapse));
            }
            DeviceEntry::Release { key, discards_will, expiry_millis } => devices.update_session(key, |session| {
                session.release(clock);
                session.will.take_if(|_| discards_will);
                session.expiry_millis = expiry_millis.unwrap_or(session.expiry_millis);
            }),
            DeviceEntry::Withdraw(key) => devices.update_session(key, |session| session.withdraw_claim(clock)),
            DeviceEntry::DiscardWill(key) => devices.update_session(key, |session| session.will = None),
            DeviceEntry::Evict(key) if self.shard.contains_hash(key.0) => {
                devices.raise_fence(key, index, clock);
                devices.update_session(key, |session| session.release(clock));
            }
            DeviceEntry::SetFilters(key, group, filters) => {
                devices.update_session(key, |session| session.state.groups.set_filters(group, filters))
            }
            DeviceEntry::ClearDueWill(key) => devices.update_session(key, Session::clear_earlier_wills),
            DeviceEntry::SetSessionHash(key, hash) => devices.set_session_hash(key, hash),
            DeviceEntry::RecordRefusedSend { key, digest, refusal, max_count } => {
                devices.record_refused_send(key, RefusedSend { digest, refusal }, max_count, clock)
            }
            DeviceEntry::SetAccount(key, account) => devices.set_account(key, account),
            DeviceEntry::SetState(key, state) => {
                devices.update_session(key, |session| session.state.set_front_end_state(state))
            }
            DeviceEntry::MarkPossiblyRestored(key) => {
                devices.update_session(key, |session| session.state.may_be_restored = true)
            }
            DeviceEntry::MarkRestored(key) => devices.update_session(key, |session| session.state.is_restored = true),
            DeviceEntry::Forget(key) => devices.remove_record(key),
            DeviceEntry::CreateGroup { name, first_sequence }
                if self.shard.contains_hash(name.get_hash()) && first_sequence < MAX_COUNTER =>
            {
                let options = CreateOptions { is_open: true, ..CreateOptions::default() }.into();
                let creation = (AUTOMATIC_ADMIN, first_sequence, Effect::Create { members: Vec::new(), options });
                self.groups.get_or_insert_default(&name);
                self.update_group((storage, index), &name, |group, header| {
                    apply_effect(group, creation, (index, None), header)
                });
            }
            DeviceEntry::Join(name, device) => {
                self.update_group((storage, index), &name, |group, header| group.add_device(device, index, header));
            }
            DeviceEntry::Suspend(name, device) => {
                self.update_group((storage, index), &name, |group, header| group.suspend_device(device, index, header));
            }
            DeviceEntry::Rejoin(name, device) => {
                self.update_group((storage, index), &name, |group, header| group.resume_device(device, index, header));
            }
            DeviceEntry::EndFilter(name, device) => {
                self.update_group((storage, index), &name, |group, _| group.end_filter(device));
            }
            DeviceEntry::Leave(name, device) => {
                self.update_group((storage, index), &name, |group, header| group.remove_device(device, header));
                self.delete_unused_group((storage, index), &name);
            }
            DeviceEntry::Acks(name, acks) if self.shard.contains_hash(name.get_hash()) => {
                let hash = name.get_hash();
                acks.iter().for_each(|ack| _ = devices.raise_fence((hash, ack.device), ack.epoch, clock));
                self.update_group((storage, index), &name, |group, header| {
                    for DeviceAck { device, sequence, .. } in acks {
                        if let Some(position) = group.find_advanced_position(device, sequence, header) {
                            apply_ack(group, device, position, header);
                        }
                    }
                    group.trim_if_due(header);
                });
            }
            DeviceEntry::RaiseFence(..)
            | DeviceEntry::Claim { .. }
            | DeviceEntry::Evict(_)
            | DeviceEntry::CreateGroup { .. }
            | DeviceEntry::Acks(..) => {}
        }
    }

    /// Must follow each entry by which a device may have removed the last member or value of `name`.
    pub(super) fn delete_unused_group(&mut self, (storage, index): Target, name: &GroupName) {
        if self.find_live_group(name).is_some_and(|group| group.is_unused()) {
            self.update_group((storage, index), name, |group, header| {
                apply_effect(group, (AUTOMATIC_ADMIN, 0, Effect::Delete), (index, None), header);
            });
        }
    }
}

//! The entries of devices for the golden logs.

use crate::state::ShardState;
use crate::state::devices::{DeviceEntry, Lapse};
use crate::state::entry::{CallEntry, Effect, Entry};
use listcast_group::GroupName;
use listcast_group::device::{DeviceAck, DeviceSend, Filter, FilterEnd, Owner, SessionTerms, StoredWill, UserToken};
use listcast_group::headers::Headers;
use listcast_wire::{Endpoint, PeerId, PeerIndex};

/// Returns an entry for about two of three values of `random`.
pub(super) fn create_device_entry(state: &ShardState, index: u64, random: u64) -> Option<Entry> {
    let [.., action, number, device_number, variety] = random.to_le_bytes();
    let (group, name): (GroupName, GroupName) =
        (format!("g{}", number % 4).parse().unwrap(), "session".parse().unwrap());
    let (device, last_sequence) =
        (PeerId::from_device_hash([1 + device_number % 2; 11]), state.get_sequence_bound(&group));
    let (key, owner) = (
        (name.get_hash(), device),
        Owner { edge: Endpoint { index: PeerIndex(2), incarnation: 3 }, connection: index },
    );
    let headers = Headers {
        subject: "a/b".into(),
        session: Some(name.to_string()),
        properties: vec![("k".into(), "v".into())],
        ..Headers::default()
    };
    let send = DeviceSend {
        payload: headers.prepend_to(&[7; 2][..usize::from(variety % 3)]),
        key: (variety & 4 == 0).then(|| headers.subject.clone()),
        idempotency_key: (variety & 8 == 0).then(|| index.to_string()),
        creates_group: true,
    };
    Some(Entry::Device(Box::new(match action % 32 {
        0 => DeviceEntry::RaiseFence((group.get_hash(), device), index),
        1..=3 => {
            let token = Some(UserToken { user: "alice".into(), issued_at_ms: 6 }.into());
            let will = Some(StoredWill { group, send, delay_millis: 5, token });
            let terms = (variety % 4 > 0).then_some(SessionTerms { is_clean: false, expiry_millis: 900, will });
            let lapse = Lapse { is_will_due: variety & 16 == 0, is_expired: variety >= 224 };
            DeviceEntry::Claim { name, device, owner, terms, lapse }
        }
        4 => DeviceEntry::Release { key, discards_will: variety & 1 == 0, expiry_millis: Some(index) },
        5 => DeviceEntry::Evict(key),
        6 | 7 => {
            let ends = [FilterEnd::Unsubscribed(last_sequence + 2), FilterEnd::Removed(Some(last_sequence))];
            let end = ends.get(usize::from(variety % 3)).copied();
            let filter = Filter {
                pattern: "a/#".into(),
                options: 9,
                first_sequence: last_sequence + 1,
                end,
                value_boundary: None,
            };
            DeviceEntry::SetFilters(key, group, (variety % 4 > 0).then(|| vec![filter]))
        }
        8 => DeviceEntry::ClearDueWill(key),
        9 => DeviceEntry::Forget(key),
        10 => DeviceEntry::CreateGroup { name: group, first_sequence: last_sequence + 1 },
        11 | 12 => DeviceEntry::Join(group, device),
        13 => DeviceEntry::Leave(group, device),
        14 | 15 => DeviceEntry::Acks(
            group,
            vec![DeviceAck { device, epoch: index, sequence: last_sequence.saturating_sub(1) }],
        ),
        16..=20 => {
            let effect =
                Some(Effect::Send { payload: send.payload, key: send.key, idempotency_key: send.idempotency_key });
            let (caller, verdict) = (super::PEERS[0], Ok(last_sequence + 1));
            let call = CallEntry {
                caller,
                incarnation: 2,
                counter: index,
                floor: index,
                session: None,
                group,
                verdict,
                effect,
                saved_at_ms: Some(index),
            };
            return Some(Entry::DeviceSend(device, call));
        }
        21 => DeviceEntry::SetState(key, send.payload),
        22 => DeviceEntry::MarkRestored(key),
        23 => DeviceEntry::Withdraw(key),
        24 => DeviceEntry::DiscardWill(key),
        25 => DeviceEntry::Suspend(group, device),
        26 => DeviceEntry::Rejoin(group, device),
        27 => DeviceEntry::EndFilter(group, device),
        28 => DeviceEntry::SetAccount(key, variety.into()),
        29 => DeviceEntry::MarkPossiblyRestored(key),
        30 => DeviceEntry::SetSessionHash((group.get_hash(), device), name.get_hash()),
        31 if variety % 2 == 0 => {
            let refusal = listcast_group::RefusalReason::GroupNotFound.into();
            DeviceEntry::RecordRefusedSend { key: (group.get_hash(), device), digest: random, refusal, max_count: 2 }
        }
        _ => return None,
    })))
}

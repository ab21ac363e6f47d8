//! Conversions of logs that are encoded here as release 0.1.0 encoded them.

use super::import_shards;
use crate::state::group::KeyOrigin;
use crate::state::{ShardState, rows};
use bytes::Bytes;
use listcast_directory::ShardId;
use listcast_group::{GroupName, Outcome, Refusal, RefusalReason};
use listcast_replication::{IMPORTED_ROW_INDEX, ReplicaHost};
use listcast_storage::{ImportTarget, MemoryStorage, Read, RowVisitor, Storage, StorageError, Version1Storage};
use listcast_wire::{PeerId, decode, encode};

const ADMIN: [u8; 16] = [1; 16];
const MEMBER: [u8; 16] = [2; 16];
const OTHER: [u8; 16] = [3; 16];

/// An empty copy of the root shard, and the calls to the group `room` that follow it.
#[derive(Default)]
struct OldStorage(Vec<Bytes>);

impl OldStorage {
    /// `operation` starts with the number of its variant.
    fn append_call(&mut self, caller: [u8; 16], sequence: u64, operation: impl serde::Serialize) -> &mut Self {
        let (counter, verdict) = (self.0.len() as u64, Ok::<_, ()>(sequence));
        let entry = encode(&(2u8, caller, 1u64, counter, counter, None::<()>, "room", verdict, Some(operation)));
        self.0.push(encode(&(1u64, u32::from(ShardId::ROOT), &entry[..])));
        self
    }

    fn create_group(&mut self, caller: [u8; 16], first_sequence: u64, members: &[[u8; 16]]) -> &mut Self {
        self.append_call(caller, first_sequence, (0u8, members, false))
    }

    fn send_message(&mut self, sequence: u64) -> &mut Self {
        self.append_call(ADMIN, sequence, (5u8, &b"payload"[..], Some(sequence.to_string())))
    }

    fn convert_storage(&self) -> (ReplicaHost<ShardState>, MemoryStorage) {
        let mut target = NewStorage(MemoryStorage::new());
        import_shards(self, &mut target).unwrap();
        (ReplicaHost::open(&mut target.0).unwrap(), target.0)
    }

    fn find_predecessor_sequence(&self) -> Option<u64> {
        let host = self.convert_storage().0;
        let group = host.iter_copies().next().unwrap().1.groups.get(&get_group_name()).unwrap();
        group.get_predecessor().inspect(|next| assert_eq!(next.admins.len(), 0)).map(|next| next.last_sequence)
    }
}

impl Version1Storage for OldStorage {
    fn visit_rows(&self, first_key: &[u8], _: &[u8], visit: &mut RowVisitor) -> Result<(), StorageError> {
        let header = encode(&(1u8, u32::from(ShardId::ROOT), [1u64, 1, 1], [0u8; 7]));
        if first_key == b"h" { visit(first_key, &header) } else { Ok(()) }
    }

    fn get_records(&self) -> &[Bytes] {
        &self.0
    }
}

struct NewStorage(MemoryStorage);

impl ImportTarget for NewStorage {
    fn get_storage(&mut self) -> Result<&mut dyn Storage, StorageError> {
        Ok(&mut self.0)
    }

    fn run_checkpoint(&mut self) -> Result<(), StorageError> {
        self.0.start_checkpoint();
        Ok(())
    }
}

fn get_group_name() -> GroupName {
    "room".parse().unwrap()
}

#[test]
fn messages_from_before_a_possible_deletion_belong_to_a_predecessor() {
    for members in [&[][..], &[OTHER], &[MEMBER, OTHER]] {
        let mut storage = OldStorage::default();
        storage.create_group(ADMIN, 1, &[MEMBER]).send_message(1).send_message(2).append_call(ADMIN, 2, 1u8);
        storage.create_group(OTHER, 3, members).send_message(3);
        assert_eq!(storage.find_predecessor_sequence(), Some(2), "{members:?}");
    }
}

#[test]
fn leave_during_another_membership_is_no_deletion() {
    let mut storage = OldStorage::default();
    storage.create_group(ADMIN, 1, &[MEMBER, OTHER]).send_message(1).append_call(MEMBER, 1, (3u8, None::<()>));
    assert_eq!(storage.send_message(2).find_predecessor_sequence(), None);
}

#[test]
fn idempotency_key_of_a_retained_message_has_its_digest() {
    let mut storage = OldStorage::default();
    storage.create_group(ADMIN, 1, &[MEMBER]).send_message(1).send_message(2).append_call(MEMBER, 1, (6u8, 1u64));
    let mut storage = storage.convert_storage().1;
    let digests = ["1", "2"].map(|key| {
        storage.start_read(Read::from_key(rows::get_idempotency_key(&get_group_name(), PeerId(ADMIN), key)), 100);
        decode::<rows::KeyedSend>(&storage.poll_read().unwrap().1.rows[0].value).unwrap().digest
    });
    assert_eq!(digests, [None, Some(rows::hash_message(None, b"payload", false))]);
}

#[test]
fn receipts_cover_the_messages_from_before_a_possible_deletion() {
    let mut storage = OldStorage::default();
    storage.create_group(ADMIN, 1, &[MEMBER]).send_message(1).append_call(MEMBER, 1, (3u8, None::<()>));
    let host = storage.convert_storage().0;
    let group = host.iter_copies().next().unwrap().1.groups.get(&get_group_name()).unwrap();
    assert_eq!((group.get_inherited_sequence(), group.get_receipt_floor()), (1, 0));
}

#[test]
fn retry_from_before_a_possible_deletion_is_neither_acknowledged_nor_refused() {
    let mut storage = OldStorage::default();
    storage.create_group(ADMIN, 1, &[MEMBER]).send_message(1).append_call(MEMBER, 1, (3u8, None::<()>));
    let host = storage.convert_storage().0;
    let state = host.iter_copies().next().unwrap().1;
    let send = (rows::KeyedSend { sequence: 1, digest: Some(0), is_renewed: false }, IMPORTED_ROW_INDEX);
    assert_eq!(state.groups.get(&get_group_name()).unwrap().find_key_origin(send, &state.header), KeyOrigin::Unknown);
    assert_eq!(Refusal::from(RefusalReason::UnknownKeyOrigin).into_error(&get_group_name()).outcome, Outcome::Unknown);
}

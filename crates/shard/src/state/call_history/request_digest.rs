//! The digest of a session's call. It is logged and stored, and a retry may follow an upgrade, so **its input is frozen**:
//! it names each field instead of following the layout of [`Operation`].

use listcast_group::{CreateOptions, GroupQuery, GroupSettings, GroupUpdate, Operation, SendOptions};
use listcast_wire::encode;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

/// Tells a retry from another operation that reuses its session counter. The default, which is the digest of a call that
/// release 0.1.0 logged, matches every operation.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RequestDigest(pub(super) [u8; 4]);

impl RequestDigest {
    pub fn new(operation: &Operation) -> Self {
        Self((hash_operation(operation) as u32).max(1).to_le_bytes())
    }
}

fn hash_send(payload: &[u8], options: (Option<&str>, Option<&str>, Option<u64>)) -> u64 {
    xxh3_64_with_seed(payload, if options == (None, None, None) { 0 } else { xxh3_64(&encode(&options)) })
}

fn hash_fields(operation_number: u8, fields: impl Serialize) -> u64 {
    xxh3_64_with_seed(&encode(&(operation_number, fields)), 1)
}

fn hash_creation(operation_number: u8, members: impl Serialize, options: &CreateOptions) -> u64 {
    let CreateOptions { is_open, is_compact, admins, settings } = options;
    let GroupSettings { retention_ms, max_bytes, history_ms, is_public } = settings;
    hash_fields(operation_number, (members, is_open, is_compact, admins, retention_ms, max_bytes, history_ms))
        ^ (u64::from(*is_public) << 1)
}

/// A new operation takes the next number. A new field may add to the input only if it differs from its default.
fn hash_operation(operation: &Operation) -> u64 {
    match operation {
        Operation::Create { members, is_open } => hash_fields(0, (members, is_open)),
        Operation::Delete => hash_fields(1, ()),
        Operation::Join { peer } => hash_fields(2, peer),
        Operation::Leave { peer } => hash_fields(3, peer),
        Operation::SetAdmin { peer, is_admin } => hash_fields(4, (peer, is_admin)),
        Operation::Send { payload, idempotency_key } => hash_send(payload, (idempotency_key.as_deref(), None, None)),
        Operation::Ack { sequence, event_id } => hash_fields(6, (sequence, event_id)),
        Operation::Describe => hash_fields(7, ()),
        Operation::ListMembers { after, limit } => hash_fields(8, (after, limit)),
        Operation::CreateWithOptions { members, options } => hash_creation(9, members, options),
        Operation::JoinOrCreate { peer, options } => hash_creation(30, peer, options),
        Operation::SendWithOptions { payload, options } => {
            let SendOptions { idempotency_key, key, expected_sequence } = &**options;
            hash_send(payload, (idempotency_key.as_deref(), key.as_deref(), *expected_sequence))
        }
        Operation::Update(GroupUpdate { retention_ms, max_bytes, history_ms, is_public }) => {
            hash_fields(11, (retention_ms, max_bytes, history_ms)) ^ is_public.map_or(0, |next| 2 << u8::from(next))
        }
        Operation::Purge => hash_fields(12, ()),
        Operation::ReplaceAdmins { admins, expected_admins } => hash_fields(13, (admins, expected_admins)),
        Operation::ReadMessages { after, limit } => hash_fields(14, (after, limit)),
        Operation::ReadState { after, limit } => hash_fields(15, (after, limit)),
        Operation::GetReceipts { sequence, after, limit, wait } => hash_fields(16, (sequence, after, limit, wait)),
        Operation::ListGroups(query) => {
            let GroupQuery { prefix, member, order, after, limit } = &**query;
            hash_fields(17, (prefix, member, order, after, limit))
        }
        // An edge has no client session, so these are never stored.
        Operation::Device(_) | Operation::DeviceAcks(_) => 0,
        // It is never a call.
        Operation::SendTransient { .. } => 0,
        Operation::ReadMessagesBefore { after, before, limit } => hash_fields(31, (after, before, limit)),
        Operation::CountUnread(cursors) => hash_fields(32, cursors),
        Operation::DeleteMessage { sequence, .. } => hash_fields(33, sequence),
        Operation::DescribeBacklog => hash_fields(18, ()),
        Operation::SendLeased { payload, options } => {
            let SendOptions { idempotency_key, key, expected_sequence } = &**options;
            hash_fields(19, hash_send(payload, (idempotency_key.as_deref(), key.as_deref(), *expected_sequence)))
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_group::GroupOrder;
    use listcast_wire::PeerId;
    use std::time::Duration;

    #[test]
    fn each_operation_keeps_its_golden_digest_of_release_0_3_0() {
        let (peer, payload, text) =
            (PeerId([1; 16]), bytes::Bytes::from("payload"), |text: &str| Some(text.to_owned()));
        let settings = GroupSettings { retention_ms: Some(2), max_bytes: Some(3), history_ms: 4, is_public: false };
        let options = CreateOptions { is_open: true, is_compact: false, admins: vec![peer], settings }.into();
        let send_options =
            SendOptions { idempotency_key: text("a"), key: text("b"), expected_sequence: Some(5) }.into();
        let query =
            GroupQuery { prefix: "p".into(), member: Some(peer), order: GroupOrder::Rate, after: text("c"), limit: 6 };
        let operations = [
            Operation::Create { members: vec![peer], is_open: true },
            Operation::Delete,
            Operation::Join { peer: Some(peer) },
            Operation::Leave { peer: Some(peer) },
            Operation::SetAdmin { peer, is_admin: true },
            Operation::Send { payload: payload.clone(), idempotency_key: None },
            Operation::Send { payload: payload.clone(), idempotency_key: text("a") },
            Operation::Ack { sequence: 7, event_id: 8 },
            Operation::Describe,
            Operation::ListMembers { after: Some(peer), limit: 9 },
            Operation::CreateWithOptions { members: vec![peer; 2], options },
            Operation::SendWithOptions { payload, options: send_options },
            Operation::Update(GroupUpdate {
                is_public: None,
                retention_ms: Some(None),
                max_bytes: Some(Some(10)),
                history_ms: Some(11),
            }),
            Operation::Purge,
            Operation::ReplaceAdmins { admins: vec![peer], expected_admins: Some(Vec::new()) },
            Operation::ReadMessages { after: 12, limit: 13 },
            Operation::ReadState { after: text("d"), limit: 14 },
            Operation::GetReceipts { sequence: 15, after: Some(peer), limit: 16, wait: Duration::from_millis(1700) },
            Operation::ListGroups(query.into()),
            Operation::DescribeBacklog,
        ];
        let expected = [
            0x4118ccd1, 0x8536156c, 0xb51a0aae, 0x25ef3b1b, 0x4aa54a5a, 0x5b2d8d7b, 0xe0ff7d1b, 0x1170c751, 0x12eca100,
            0x245172fb, 0x901f8f28, 0xdf9efbdb, 0x56c42d35, 0x630f0807, 0xb07b6e61, 0x28a70ba3, 0xd796c870, 0x1bf846a4,
            0x0c952af7, 0x32686d33,
        ];
        assert_eq!(operations.map(|operation| u32::from_le_bytes(RequestDigest::new(&operation).0)), expected);
    }
}

//! The random use of a public group: joins that create it, sends, deletions, backward pages and unread counts.

use listcast_group::{CreateOptions, GroupSettings, Operation, Response, Sequence};
use rand::RngExt;
use rand::seq::IndexedRandom;

use super::{CHAT_GROUP, FeatureCall, FeatureHistory, HOST_GROUP, MATCH_GROUP, PRESENCE_GROUP};
use crate::history::PeerNumber;
use crate::{Random, RunConfiguration};

/// Returns a call to [`CHAT_GROUP`], and the peer that makes it.
pub(super) fn draw_chat_call(random: &mut Random, history: &FeatureHistory) -> (PeerNumber, Operation) {
    let calls = || history.calls.iter().filter(|call| call.request.group.as_str() == CHAT_GROUP);
    let get_send = |call: &FeatureCall| match call.get_response()? {
        (_, &Response::Sent { sequence }) => Some((call.peer, sequence)),
        _ => None,
    };
    let (peer, sends) = (random.random_range(0..history.peer_ids.len()), Vec::from_iter(calls().filter_map(get_send)));
    let (sender, sequence) = sends.choose(random).copied().unwrap_or((peer, 1));
    let exists = calls().any(|call| matches!(call.get_response(), Some((_, Response::Joined { .. }))));
    let operation = match random.random_range(0..20) {
        action if action == 0 || !exists => {
            let history_ms = RunConfiguration::LONG_RETENTION.as_millis() as u64;
            let settings = GroupSettings { history_ms, is_public: true, ..GroupSettings::default() };
            let options = CreateOptions { is_open: true, settings, ..CreateOptions::default() }.into();
            Operation::JoinOrCreate { peer: None, options }
        }
        1 => Operation::Leave { peer: None },
        2..11 => Operation::Send { payload: format!("{:100}", history.calls.len()).into(), idempotency_key: None },
        11..14 => return (sender, Operation::DeleteMessage { sequence, requires_sender: true }),
        14 => Operation::DeleteMessage { sequence, requires_sender: false },
        15..18 => {
            let (after, before) =
                *[(0, Sequence::MAX), (0, sequence), (sequence, Sequence::MAX)].choose(random).unwrap();
            Operation::ReadMessagesBefore { after, before, limit: random.random_range(1..=20) }
        }
        _ => {
            let names = [CHAT_GROUP, HOST_GROUP, MATCH_GROUP, PRESENCE_GROUP];
            let cursors = names.map(|name| (name.parse().expect("the name is valid"), Some(sequence)));
            Operation::CountUnread(cursors.into())
        }
    };
    (peer, operation)
}

//! Sends and reads without a membership, and joins that create their group.

use crate::harness::{DAY, Harness};
use crate::operations::{CALLER_ID, SECOND, create_ack, create_text_send};
use listcast_group::{CreateOptions, ErrorCode, GroupSettings, GroupUpdate, Operation, Response, SendOptions};
use listcast_wire::PeerId;

const OUTSIDER: u8 = 9;

#[test]
fn outsider_sends_and_reads_only_while_the_group_is_public() {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(OUTSIDER);
    harness.create_group("chat", &[CALLER_ID], GroupSettings::default());
    for (is_public, sequence) in [(true, 1), (false, 0), (true, 2)] {
        let update = GroupUpdate { is_public: Some(is_public), ..GroupUpdate::default() };
        assert_eq!(harness.call_as_peer(OUTSIDER, "chat", Operation::Update(update)), Err(ErrorCode::Forbidden));
        harness.call_group("chat", Operation::Update(update)).unwrap();
        harness.restart_intact_host();
        assert_eq!(harness.describe_group("chat").is_public, is_public);
        let sent = harness.call_as_peer(OUTSIDER, "chat", create_text_send("text", SendOptions::default()));
        match (sent, harness.call_as_peer(OUTSIDER, "chat", Operation::ReadMessages { after: 0, limit: 9 })) {
            (Ok(sent), Ok(Response::Messages(page))) if is_public => {
                assert_eq!((sent, page.messages.len() as u64), (Response::Sent { sequence }, sequence));
            }
            (Err(ErrorCode::NotMember), Err(ErrorCode::NotMember)) if !is_public => {}
            results => panic!("is_public is {is_public}: {results:?}"),
        }
        assert_eq!(harness.call_as_peer(OUTSIDER, "chat", Operation::Join { peer: None }), Err(ErrorCode::Forbidden));
    }
}

#[test]
fn join_creates_a_deleted_name_after_its_last_sequence_and_grants_nothing_in_a_live_group() {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(OUTSIDER);
    let join = Operation::JoinOrCreate { peer: None, options: CreateOptions::default().into() };
    assert_eq!(harness.call_group("chat", join.clone()), Ok(Response::Joined { first_sequence: 1 }));
    assert_eq!(harness.call_as_peer(OUTSIDER, "chat", join.clone()), Err(ErrorCode::Forbidden));
    harness.send_text("chat", "text");
    assert_eq!(harness.call_group("chat", join.clone()), Ok(Response::Joined { first_sequence: 1 }));
    harness.call_group("chat", Operation::Delete).unwrap();
    harness.call_group("chat", create_ack(1)).unwrap();
    harness.advance_time(SECOND);
    assert_eq!(harness.call_as_peer(OUTSIDER, "chat", join), Ok(Response::Joined { first_sequence: 2 }));
    let info = harness.describe_group("chat");
    assert_eq!((info.admins, info.member_count), (vec![PeerId([OUTSIDER; 16])], 1));
}

#[test]
fn unread_count_starts_at_the_last_ack_after_a_leave() {
    let mut harness = Harness::new(DAY);
    harness.admit_peer(OUTSIDER);
    let settings = GroupSettings { history_ms: 3_600_000, is_public: true, ..GroupSettings::default() };
    harness.create_group("chat", &[PeerId([OUTSIDER; 16])], settings);
    (0..10).for_each(|_| _ = harness.send_text("chat", "text"));
    for operation in [create_ack(7), Operation::Leave { peer: None }] {
        harness.call_as_peer(OUTSIDER, "chat", operation).unwrap();
    }
    let result = harness.call_as_peer(OUTSIDER, "chat", Operation::CountUnread(vec![("chat".parse().unwrap(), None)]));
    let Ok(Response::UnreadCounts(counts)) = result else { panic!("expected counts, got {result:?}") };
    assert_eq!(counts[0].unread_count, 3);
}

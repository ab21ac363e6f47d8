//! The retained values of a group that is not compact, and the messages that they have been.

use crate::harness::{CALLER, DAY, Harness, OFFLINE_PEER};
use crate::operations::{CALLER_ID, CallResult, SECOND, create_absent_peer, create_ack, create_device_call};
use listcast_directory::{Change, ClusterSettings};
use listcast_group::device::{DeviceAction, DeviceSend};
use listcast_group::headers::Headers;
use listcast_group::protocol::Call;
use listcast_group::{CreateOptions, ErrorCode, GroupSettings, MAX_COMPACT_MESSAGES, Operation, Response, Sequence};

const NAME: &str = "team/sensors";

fn publish_value(harness: &mut Harness, key: &str, body_bytes: usize) -> CallResult {
    let payload = Headers { subject: key.into(), ..Headers::default() }.prepend_to(&vec![7; body_bytes]);
    let send = DeviceSend { payload, key: Some(key.into()), idempotency_key: None, creates_group: false };
    let call = harness.create_call(NAME, create_device_call(DeviceAction::Send(send, Default::default())));
    harness.complete_call(CALLER, Call { is_operator: true, ..call })
}

fn list_values(harness: &mut Harness) -> Vec<Sequence> {
    match harness.call_group(NAME, Operation::ReadState { after: None, limit: 1000 }) {
        Ok(Response::State(page)) => page.entries.iter().map(|value| value.sequence).collect(),
        result => panic!("reading the values: {result:?}"),
    }
}

fn create_harnesses() -> [Harness; 2] {
    [5, 6].map(|version| Harness::with_version(ClusterSettings::default(), version))
}

#[test]
fn namespace_quota_counts_replaced_values_that_are_owed_or_in_the_history() {
    for (members, history_ms) in [(&[OFFLINE_PEER][..], 0), (&[], 3_600_000)] {
        for mut harness in create_harnesses() {
            harness.create_group(NAME, members, GroupSettings { history_ms, ..GroupSettings::default() });
            harness.set_team_quota(10_500);
            assert_eq!((0..100).take_while(|_| publish_value(&mut harness, "a", 1000).is_ok()).count(), 10);
        }
    }
}

#[test]
fn max_bytes_drops_replaced_values_and_no_current_one() {
    for mut harness in create_harnesses() {
        let settings = GroupSettings { history_ms: 3_600_000, max_bytes: Some(4300), ..GroupSettings::default() };
        harness.create_group(NAME, &[], settings);
        publish_value(&mut harness, "a", 1000).unwrap();
        (0..100).for_each(|_| _ = publish_value(&mut harness, "b", 1000).unwrap());
        assert_eq!(list_values(&mut harness), [1, 101]);
        assert_eq!(harness.list_retained(NAME), Vec::from_iter([1].into_iter().chain(99..=101)));
        assert_eq!(publish_value(&mut harness, "b", 3500), Err(ErrorCode::StorageFull));
        assert_eq!(harness.describe_group(NAME).retained_message_count, 4);
        publish_value(&mut harness, "b", 3000).unwrap();
        assert_eq!(harness.list_retained(NAME), [1, 102]);
    }
}

#[test]
fn value_outlasts_its_ack_its_history_a_purge_and_a_restart() {
    let mut harness = Harness::new(DAY);
    harness.create_group(NAME, &[CALLER_ID], GroupSettings { history_ms: 10_000, ..GroupSettings::default() });
    for key in ["a", "b", "b"] {
        publish_value(&mut harness, key, 1000).unwrap();
    }
    let value_bytes = harness.describe_group(NAME).retained_bytes / 3;
    harness.call_group(NAME, create_ack(3)).unwrap();
    harness.advance_time(20 * SECOND);
    assert_eq!(harness.describe_group(NAME).retained_bytes, 2 * value_bytes);
    for (key, body_bytes) in [("c", 1000), ("b", 0)] {
        publish_value(&mut harness, key, body_bytes).unwrap();
    }
    harness.restart_intact_host();
    harness.call_group(NAME, Operation::Purge).unwrap();
    assert_eq!(list_values(&mut harness), [1, 4]);
    assert_eq!(harness.describe_group(NAME).retained_bytes, 2 * value_bytes);
    harness.call_group(NAME, Operation::Delete).unwrap();
    assert_eq!(harness.host.statistics().retained_bytes, 0);
}

#[test]
fn absent_member_is_owed_more_publications_than_a_compact_group_retains() {
    let mut harness = Harness::new(DAY);
    harness.create_group(NAME, &[OFFLINE_PEER], GroupSettings::default());
    for _ in 0..=MAX_COMPACT_MESSAGES {
        publish_value(&mut harness, "a", 1).unwrap();
        harness.advance_time(SECOND / 10_000);
    }
    assert_eq!(harness.describe_group(NAME).retained_message_count, MAX_COMPACT_MESSAGES as u64 + 1);
}

#[test]
fn publications_from_before_version_6_stay_while_they_are_owed() {
    let mut harness = Harness::with_version(ClusterSettings::default(), 5);
    harness.create_group(NAME, &[OFFLINE_PEER], GroupSettings::default());
    for (key, body_bytes) in [("a", 1), ("a", 1), ("b", 1), ("b", 0)] {
        publish_value(&mut harness, key, body_bytes).unwrap();
    }
    harness.announce_change(Change::ActivateVersion { version: 6 });
    for (key, body_bytes) in [("a", 0), ("b", 0)] {
        publish_value(&mut harness, key, body_bytes).unwrap();
    }
    harness.announce_arrival(OFFLINE_PEER.0[0]);
    harness.call_as_peer(OFFLINE_PEER.0[0], NAME, create_ack(1)).unwrap();
    publish_value(&mut harness, "c", 1).unwrap();
    assert_eq!(harness.fetch_backlog(OFFLINE_PEER.0[0], NAME).1, Vec::from_iter(2..=7));
    harness.call_as_peer(OFFLINE_PEER.0[0], NAME, create_ack(7)).unwrap();
    assert_eq!(harness.list_retained(NAME), [7]);
}

#[test]
fn lag_counts_the_messages_with_and_without_a_key() {
    for mut harness in create_harnesses() {
        harness.create_group(NAME, &[OFFLINE_PEER], GroupSettings::default());
        (0..2).for_each(|_| _ = publish_value(&mut harness, "a", 1).unwrap());
        (0..500).for_each(|_| _ = harness.send_text(NAME, "x"));
        let info = harness.describe_group(NAME);
        let owed_counts = Vec::from_iter(info.backlog_holders.iter().map(|holder| holder.owed_message_count));
        assert_eq!((info.absent_member_count, owed_counts), (1, vec![502]));
    }
}

#[test]
fn value_keeps_no_former_member_in_memory() {
    let mut harness = Harness::new(DAY);
    harness.create_group(NAME, &[], GroupSettings::default());
    for peer in (0..256).map(create_absent_peer).map(Some) {
        harness.call_group(NAME, Operation::Join { peer }).unwrap();
        publish_value(&mut harness, "a", 1).unwrap();
        harness.call_group(NAME, Operation::Leave { peer }).unwrap();
    }
    assert_eq!(harness.host.statistics().archived_recipients, 256);
    assert_eq!(harness.describe_group(NAME).retained_message_count, 256);
}

#[test]
fn device_removes_a_value_at_a_quota() {
    for (is_compact, max_bytes) in [(false, Some(2000)), (true, Some(2000)), (false, None), (true, None)] {
        let mut harness = Harness::new(DAY);
        let settings = GroupSettings { max_bytes, ..GroupSettings::default() };
        let options = CreateOptions { is_compact, settings, ..CreateOptions::default() }.into();
        harness.call_group(NAME, Operation::CreateWithOptions { members: vec![OFFLINE_PEER], options }).unwrap();
        harness.set_team_quota(3000);
        assert!((100..1000).any(|number| publish_value(&mut harness, &number.to_string(), 1).is_err()));
        harness.call_group(NAME, Operation::Leave { peer: Some(OFFLINE_PEER) }).unwrap();
        let errors = [(); 2].map(|()| publish_value(&mut harness, "100", 0).err());
        assert_eq!(errors, [None, Some(ErrorCode::StorageFull)]);
    }
}

#[test]
fn plain_publication_does_not_delete_a_group_before_its_first_value() {
    for mut harness in create_harnesses() {
        let payload = Headers::default().prepend_to(b"reading");
        let send = DeviceSend { payload, key: None, idempotency_key: None, creates_group: false };
        let results = [DeviceAction::Create, DeviceAction::Send(send, Default::default())].map(|action| {
            let call = harness.create_call(NAME, create_device_call(action));
            harness.complete_call(CALLER, Call { is_operator: true, ..call }).map(drop)
        });
        assert_eq!(results, [Ok(()), Err(ErrorCode::GroupNotFound)]);
        publish_value(&mut harness, "status", 10).unwrap();
    }
}

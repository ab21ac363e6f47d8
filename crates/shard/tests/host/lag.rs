//! The figures that say who holds a group's backlog.

use crate::harness::{DAY, Harness, OFFLINE_PEER};
use crate::operations::{PERIOD, SECOND, create_absent_peer, create_ack, create_text_send};
use listcast_group::{CreateOptions, GroupInfo, GroupSettings, MemberInfo, Operation, Response, SendOptions};
use listcast_wire::PeerId;

fn describe_backlog(harness: &mut Harness, name: &str) -> GroupInfo {
    let Ok(Response::Group(info)) = harness.call_group(name, Operation::DescribeBacklog) else { panic!("refused") };
    *info
}

fn list_members(harness: &mut Harness, name: &str) -> Vec<MemberInfo> {
    let result = harness.call_group(name, Operation::ListMembers { after: None, limit: 1000 });
    let Ok(Response::Members(page)) = result else { panic!("{result:?}") };
    page.members
}

#[test]
fn lag_in_a_compact_group_omits_replaced_values() {
    let mut harness = Harness::new(DAY);
    let (members, options) =
        (vec![PeerId([2; 16]), PeerId([3; 16])], CreateOptions { is_compact: true, ..Default::default() });
    [2, 3].into_iter().for_each(|number| harness.admit_peer(number));
    harness.call_group("list", Operation::CreateWithOptions { members, options: options.into() }).unwrap();
    let set_keys = |harness: &mut Harness, keys: Vec<u32>| {
        for key in keys {
            let options = SendOptions { key: Some(key.to_string()), ..SendOptions::default() };
            harness.call_group("list", create_text_send("x", options)).unwrap();
        }
    };
    set_keys(&mut harness, (0..100).collect());
    harness.call_as_peer(2, "list", create_ack(100)).unwrap();
    set_keys(&mut harness, (0..60).collect());
    harness.call_as_peer(3, "list", create_ack(160)).unwrap();
    set_keys(&mut harness, vec![0; 500]);
    let holders = harness.describe_group("list").backlog_holders;
    assert_eq!(Vec::from_iter(holders.iter().map(|holder| holder.owed_message_count)), [60, 1]);
    assert_eq!(Vec::from_iter(list_members(&mut harness, "list").iter().map(|next| next.owed_message_count)), [60, 1]);
}

#[test]
fn removed_offline_members_are_named_as_holders() {
    let mut harness = Harness::new(DAY);
    let members = Vec::from_iter((0..256).map(create_absent_peer));
    harness.create_group("chat", &members, GroupSettings::default());
    (0..1200).for_each(|_| _ = harness.send_text("chat", "x"));
    members.iter().for_each(|&peer| _ = harness.call_group("chat", Operation::Leave { peer: Some(peer) }).unwrap());
    harness.advance_time(SECOND);
    assert_eq!(harness.host.statistics().archived_recipients, 256);
    let holders = describe_backlog(&mut harness, "chat").backlog_holders;
    assert_eq!(
        Vec::from_iter(holders.iter().map(|next| (next.owed_message_count, next.is_member))),
        [(1200, false); 16]
    );
}

#[test]
fn every_listed_member_has_its_exact_lag() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[], GroupSettings::default());
    for number in 0..40 {
        harness.call_group("chat", Operation::Join { peer: Some(create_absent_peer(number)) }).unwrap();
        harness.send_text("chat", "x");
    }
    let lags = list_members(&mut harness, "chat").into_iter().map(|member| member.owed_message_count);
    assert_eq!(Vec::from_iter(lags), Vec::from_iter((1..=40).rev()));
}

#[test]
fn absent_member_count_does_not_depend_on_the_archive() {
    let mut harness = Harness::new(PERIOD);
    let members = Vec::from_iter((0..1500).map(create_absent_peer).chain([OFFLINE_PEER]));
    harness.create_group("chat", &members, GroupSettings::default());
    assert_eq!(harness.describe_group("chat").absent_member_count, 0);
    harness.send_text("chat", "x");
    assert_eq!(harness.describe_group("chat").absent_member_count, 1501);
    harness.advance_time(3 * PERIOD);
    assert_eq!(harness.host.statistics().archived_recipients, 1501);
    assert_eq!(harness.describe_group("chat").absent_member_count, 1501);
    list_members(&mut harness, "chat");
    assert_eq!(harness.host.statistics().archived_recipients, 0);
    assert_eq!(harness.describe_group("chat").absent_member_count, 1501);
    harness.announce_arrival(OFFLINE_PEER.0[0]);
    assert_eq!(harness.describe_group("chat").absent_member_count, 1500);
}

#[test]
fn summary_names_an_archived_holder() {
    let mut harness = Harness::new(PERIOD);
    harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
    harness.send_text("chat", "x");
    harness.advance_time(3 * PERIOD);
    (0..5).for_each(|_| _ = harness.send_text("chat", "x"));
    assert_eq!(harness.host.statistics().archived_recipients, 1);
    let holders = harness.describe_group("chat").backlog_holders;
    assert_eq!(Vec::from_iter(holders.iter().map(|next| (next.peer_id, next.owed_message_count))), [(OFFLINE_PEER, 5)]);
}

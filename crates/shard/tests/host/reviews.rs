//! The shard's clock through outages, and the entries and the schedule of its reviews.

use crate::harness::{DAY, Harness, OFFLINE_PEER};
use crate::operations::{PERIOD, SECOND, create_absent_peer, create_ack};
use listcast_directory::Change;
use listcast_group::{GroupSettings, Operation};
use std::time::Duration;

const OFFLINE: u8 = OFFLINE_PEER.0[0];
const SHORT_PERIOD: Duration = Duration::from_secs(20);

fn create_settings(retention: Duration) -> GroupSettings {
    GroupSettings { retention_ms: Some(retention.as_millis() as u64), ..GroupSettings::default() }
}

fn count_retained(harness: &mut Harness, duration: Duration) -> u64 {
    harness.advance_time(duration);
    harness.host.statistics().retained_messages
}

#[test]
fn repeated_outages_do_not_advance_the_clock() {
    for is_paused in [true, false] {
        let mut harness = Harness::new(DAY);
        harness.create_group("chat", &[OFFLINE_PEER], create_settings(SHORT_PERIOD));
        harness.send_text("chat", "x");
        for _ in 0..40 {
            if is_paused {
                harness.now = harness.now + 3 * SECOND;
            } else {
                harness.is_disk_stalled = true;
                harness.advance_time(3 * SECOND);
                harness.is_disk_stalled = false;
            }
            harness.call_host(|_, _| {});
            harness.advance_time(SECOND / 5);
        }
        let retained_counts = [12 * SECOND, SHORT_PERIOD].map(|duration| count_retained(&mut harness, duration));
        assert_eq!(retained_counts, [1, 0], "is_paused: {is_paused}");
    }
}

#[test]
fn pause_before_the_periodic_review_of_a_short_group_expires_nothing() {
    let cluster_period = 16 * PERIOD;
    let mut harness = Harness::new(cluster_period);
    harness.admit_peer(2);
    let former_member = listcast_wire::PeerId([2; 16]);
    harness.create_group("chat", &[OFFLINE_PEER, former_member], create_settings(SHORT_PERIOD));
    harness.call_group("chat", Operation::Leave { peer: Some(former_member) }).unwrap();
    // The next review is due at the first multiple of the cluster's step, 32.768 s, after a quarter of its period.
    harness.advance_time(Duration::from_secs(262 - 21));
    harness.send_text("chat", "x");
    harness.now = harness.now + 21 * SECOND;
    assert_eq!([19 * SECOND, SHORT_PERIOD].map(|duration| count_retained(&mut harness, duration)), [1, 0]);
}

#[test]
fn own_period_applies_as_soon_as_the_messages_of_the_predecessor_are_gone() {
    for is_decommissioned in [true, false] {
        let mut harness = Harness::new(DAY);
        harness.create_group("chat", &[OFFLINE_PEER], GroupSettings::default());
        harness.send_text("chat", "x");
        harness.call_group("chat", Operation::Delete).unwrap();
        harness.create_group("chat", &[create_absent_peer(0)], create_settings(SHORT_PERIOD));
        harness.send_text("chat", "x");
        assert_eq!(count_retained(&mut harness, 10 * SHORT_PERIOD), 2);
        if is_decommissioned {
            harness.announce_change(Change::Decommission { peer_id: OFFLINE_PEER });
        } else {
            harness.announce_arrival(OFFLINE);
            harness.call_as_peer(OFFLINE, "chat", create_ack(1)).unwrap();
        }
        assert_eq!(count_retained(&mut harness, SHORT_PERIOD / 3), 0);
    }
}

#[test]
fn expiry_of_more_members_than_fit_one_entry_is_divided() {
    let entry_counts = [1000, 140_000].map(|member_count| {
        let mut harness = Harness::new(DAY);
        let members: Vec<_> = (0..member_count).map(create_absent_peer).collect();
        harness.create_group("chat", &members, create_settings(SHORT_PERIOD));
        harness.send_text("chat", "x");
        let mut entry_count = 0;
        while harness.host.statistics().retained_messages > 0 {
            entry_count = harness.host.statistics().entry_count;
            harness.advance_time(SECOND / 10);
        }
        harness.host.statistics().entry_count - entry_count
    });
    // 2.2 MB of peer IDs take four entries instead of one.
    assert_eq!(entry_counts[1] - entry_counts[0], 3);
}

#[test]
fn clock_runs_while_every_commit_is_slow() {
    let mut harness = Harness::new(DAY);
    harness.create_group("chat", &[OFFLINE_PEER], create_settings(SHORT_PERIOD));
    harness.send_text("chat", "x");
    harness.is_disk_stalled = true;
    for _ in 0..20 {
        harness.advance_time(SECOND * 3 / 2);
        harness.disk.complete_writes();
        harness.call_host(|_, _| {});
    }
    assert_eq!(harness.host.statistics().retained_messages, 0);
}

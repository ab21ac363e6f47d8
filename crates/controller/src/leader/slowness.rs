//! Tells a slow host from a busy cluster. See `journal/failover.md` and `journal/slow-primaries.md`.
//!
//! Moving roles helps only if the host is an outlier. If many are slow, the load is the cause, and it would move along.

use listcast_directory::{HostId, ShardId};
use listcast_wire::Time;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;
use std::time::Duration;

/// Longer than a first penalty, so that a shard which makes each of its hosts slow does not alternate between two.
const REPORT_LIFETIME: Duration = Duration::from_secs(45);
/// One host, and one more of this many, can lose their replicas at a time.
const HOSTS_PER_OUTLIER: usize = 100;
/// A handover copies nothing, so two hosts, or one and one more of this many, can lose their primary roles.
const HOSTS_PER_SLOW_PRIMARY: usize = 8;
/// The same for the shards. Only hosts with a primary report, so an overload of a few shards on many hosts never reaches that limit.
const SHARDS_PER_SLOW_PRIMARY: usize = 4;
/// If the slowness follows a shard through this many moves, its own load is the cause, and it stays while that lasts.
const MAX_MOVE_COUNT: usize = 2;
/// A move within this time counts whatever its latency was, because the queues of an overloaded shard grow with each move.
const RECENT_MOVE_DURATION: Duration = Duration::from_secs(10);
/// A primary must repeat its report within these times. If the load is the cause, the others have reported by then.
const CONFIRMATION_DELAYS: RangeInclusive<Duration> = Duration::from_millis(200)..=Duration::from_secs(2);

/// The cause of a host's slowness, such as a busy neighbor, usually lasts. Balancing can wait, and each test of that host with a
/// primary would stall a shard for seconds. See `journal/slowed-tenth.md`.
const SLOW_HOST_LIFETIME: Duration = Duration::from_secs(600);
/// At most one host in this many is avoided, beyond the first as many, so that the others can carry the roles.
const HOSTS_PER_AVOIDED_HOST: usize = 4;
const MAX_VERDICTS_PER_HOST: usize = 2;

/// The hosts that have lost roles for their slowness, once for each of their last verdicts, the earliest first. They get a role
/// only if no other host is as suitable.
#[derive(Default)]
pub(super) struct RecentlySlowHosts(VecDeque<(HostId, Time)>);

impl RecentlySlowHosts {
    /// Continues with the `hosts` of an earlier leader.
    pub fn new(now: Time, hosts: &[HostId]) -> Self {
        Self(hosts.iter().map(|&host| (host, now + SLOW_HOST_LIFETIME)).collect())
    }

    /// Adds a verdict on `host`, which is one of `host_count`. Balancing soon gives a primary role to an evicted host, which has
    /// none. So the hosts with one verdict are evicted first: most were only briefly slow. See `journal/slow-hosts.md`.
    pub fn insert_host(&mut self, now: Time, host: HostId, host_count: usize) {
        self.0.push_back((host, now + SLOW_HOST_LIFETIME));
        let mut verdict_counts = BTreeMap::<HostId, usize>::new();
        self.0.iter().for_each(|&(other, _)| *verdict_counts.entry(other).or_default() += 1);
        if verdict_counts[&host] > MAX_VERDICTS_PER_HOST {
            self.0.iter().position(|&(other, _)| other == host).map(|index| self.0.remove(index));
        }
        let max_count = (host_count / HOSTS_PER_AVOIDED_HOST).saturating_sub(1);
        for _ in max_count..verdict_counts.len() {
            let hosts = self.0.iter().map(|&(other, _)| other);
            let evicted_host = hosts.min_by_key(|other| (*other == host, verdict_counts[other] > 1));
            self.0.retain(|&(other, _)| Some(other) != evicted_host);
        }
    }

    pub fn list_hosts(&self) -> Vec<HostId> {
        self.0.iter().map(|(host, _)| *host).collect()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.0.front().map(|(_, deadline)| *deadline)
    }

    pub fn pop_expired(&mut self, now: Time) -> Option<HostId> {
        self.0.pop_front_if(|(_, deadline)| *deadline <= now).map(|(host, _)| host)
    }
}

/// The time and the latency of the latest report about each key.
struct RecentReports<K>(BTreeMap<K, (Time, Duration)>);

impl<K> Default for RecentReports<K> {
    fn default() -> Self {
        Self(BTreeMap::new())
    }
}

impl<K: Ord> RecentReports<K> {
    /// Iterates over the keys that have recently had half of `latency` or more.
    fn iter_similar(&self, now: Time, latency: Duration) -> impl Iterator<Item = &K> {
        let is_similar = move |(time, other): &(Time, Duration)| now - *time < REPORT_LIFETIME && *other >= latency / 2;
        self.0.iter().filter(move |(_, report)| is_similar(report)).map(|(key, _)| key)
    }

    fn insert_report(&mut self, now: Time, key: K, latency: Duration) {
        self.0.retain(|_, (time, _)| now - *time < REPORT_LIFETIME);
        self.0.insert(key, (now, latency));
    }
}

#[derive(Default)]
pub(super) struct SlownessReports {
    replica_hosts: RecentReports<HostId>,
    primary_hosts: RecentReports<HostId>,
    /// The shards that have left a host for its slowness, each with that host, or with none once that has proven useless.
    moved_shards: RecentReports<(ShardId, Option<HostId>)>,
}

impl SlownessReports {
    /// Returns whether few other of the `host_count` hosts have recently had half of `latency` or more.
    pub fn record_report(&mut self, now: Time, host: HostId, latency: Duration, host_count: usize) -> bool {
        self.replica_hosts.insert_report(now, host, latency);
        self.replica_hosts.iter_similar(now, latency).count() <= 1 + host_count / HOSTS_PER_OUTLIER
    }

    /// Counts `host` among those with a late primary, and returns whether this report confirms its previous one.
    pub fn record_late_host(&mut self, now: Time, host: HostId, latency: Duration) -> bool {
        let previous = self.primary_hosts.0.get(&host).filter(|(time, _)| now - *time <= *CONFIRMATION_DELAYS.end());
        // A much lower latency was that of an earlier load, and the other hosts have yet to report the present one.
        let is_confirmed =
            previous.is_some_and(|(time, peak)| CONFIRMATION_DELAYS.contains(&(now - *time)) && *peak >= latency / 2);
        // A host keeps the peak of its consecutive reports. One low report would otherwise make the others outliers.
        let peak_latency = previous.map_or(latency, |(_, peak)| latency.max(*peak));
        self.primary_hosts.insert_report(now, host, peak_latency);
        is_confirmed
    }

    /// Returns whether `host`, on which the slow process leads `shards`, must give up its primary roles.
    pub fn record_slow_primary(
        &mut self,
        now: Time,
        (host, shards): (HostId, &[ShardId]),
        latency: Duration,
        (host_count, shard_count): (usize, usize),
    ) -> bool {
        let is_confirmed = self.record_late_host(now, host, latency);
        let is_own_load = shards.iter().any(|&shard| {
            let recent_moves = self.moved_shards.0.iter().filter(|(_, (time, _))| now - *time < RECENT_MOVE_DURATION);
            let moves = self.moved_shards.iter_similar(now, latency).chain(recent_moves.map(|(key, _)| key));
            let moves = moves.filter(|(moved_shard, _)| *moved_shard == shard);
            let origins = BTreeSet::from_iter(moves.map(|(_, origin)| *origin).filter(|origin| *origin != Some(host)));
            origins.len() >= MAX_MOVE_COUNT || origins.contains(&None)
        });
        let max_count = 1 + (host_count / HOSTS_PER_SLOW_PRIMARY).min(shard_count / SHARDS_PER_SLOW_PRIMARY).max(1);
        let is_outlier = is_confirmed && self.primary_hosts.iter_similar(now, latency).count() <= max_count;
        if is_own_load || is_outlier {
            let origin = (!is_own_load).then_some(host);
            shards.iter().for_each(|&shard| self.moved_shards.insert_report(now, (shard, origin), latency));
        }
        is_outlier && !is_own_load
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn full_list_evicts_the_earliest_host_with_one_verdict_but_never_the_new_one() {
        let list_after = |verdicts: &[u32], host_count| {
            let mut hosts = RecentlySlowHosts::default();
            verdicts.iter().for_each(|&host| hosts.insert_host(Time(0), HostId(host), host_count));
            Vec::from_iter(hosts.list_hosts().into_iter().map(|host| host.0))
        };
        assert_eq!(list_after(&[1, 1, 2, 1, 3, 4], 16), [1, 1, 3, 4]);
        assert_eq!(list_after(&[1, 1, 2, 2, 3], 12), [2, 2, 3]);
        assert_eq!(list_after(&[1, 1], 7), [0; 0]);
    }

    /// Returns whether two reports of `host` about `shard`, 250 ms apart, move its role. `millis` has their start and latency.
    fn is_moved(reports: &mut SlownessReports, (host, shard): (u32, ShardId), millis: (u64, u64)) -> bool {
        let (start_millis, latency) = (millis.0, Duration::from_millis(millis.1));
        let verdicts = [start_millis, start_millis + 250].map(|time_millis| {
            reports.record_slow_primary(Time(time_millis * 1000), (HostId(host), &[shard]), latency, (100, 8))
        });
        verdicts[1]
    }

    #[test]
    fn overload_of_few_shards_on_many_hosts_moves_at_most_three_roles() {
        let mut reports = SlownessReports::default();
        let shards = (0..3).fold(vec![ShardId::ROOT], |shards, _| {
            shards.iter().flat_map(|shard| shard.get_children().unwrap()).collect()
        });
        let moves = (0..).zip(shards).filter(|&role| is_moved(&mut reports, role, (u64::from(role.0) * 300, 400)));
        assert_eq!(moves.count(), 3);
    }

    #[test]
    fn shard_whose_latency_grows_with_each_move_stays_after_the_second() {
        let mut reports = SlownessReports::default();
        let verdicts = [(0, (0, 30)), (1, (1000, 100)), (2, (6000, 700)), (2, (13_000, 1600))]
            .map(|(host, millis)| is_moved(&mut reports, (host, ShardId::ROOT), millis));
        assert_eq!(verdicts, [true, true, false, false]);
    }

    #[test]
    fn report_is_confirmed_only_by_an_earlier_one_of_similar_latency() {
        let mut reports = SlownessReports::default();
        let verdicts = [(0, 30), (1800, 150), (2050, 160)].map(|(time_millis, latency_millis)| {
            let latency = Duration::from_millis(latency_millis);
            reports.record_slow_primary(Time(time_millis * 1000), (HostId(1), &[ShardId::ROOT]), latency, (5, 5))
        });
        assert_eq!(verdicts, [false, false, true]);
    }
}

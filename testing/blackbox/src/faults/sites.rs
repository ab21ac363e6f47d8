//! Namespaces with a home site, and the loss of a site.

use std::time::Duration;

use anyhow::Result;
use compact_str::format_compact;
use futures_util::future::join_all;
use rand::RngExt;
use rand::seq::IndexedRandom;
use serde_json::Value;
use tokio::time::{Instant, sleep};

use super::Injector;
use crate::check::Promise;
use crate::cluster::Node;
use crate::history::{HOME_PREFIX, Operation};

/// One for each of the workload's mixes of operations.
const GROUP_COUNT: usize = 3;
const MAX_GROUP_DELAY_MILLISECONDS: f64 = 1_000.0;
const NAMESPACE_DELAY: Duration = Duration::from_millis(5);
const POLL_INTERVAL: Duration = Duration::from_millis(200);

impl Injector<'_> {
    /// The groups are created before, during or after the namespace, and are then part of the workload.
    pub(super) async fn create_home_site(&mut self) -> Result<()> {
        if !self.is_activated() {
            return Ok(());
        }
        let (options, operator, site) = (&self.cluster.options, self.choose_node(), self.choose_site());
        // A recorder that continues after a power loss repeats its random numbers.
        let prefix = format_compact!("{HOME_PREFIX}{}/", self.cluster.history.get_time());
        self.cluster.history.report_fault(format!("give {prefix} the home site {site}"));
        let groups = Vec::from_iter((0..GROUP_COUNT).map(|index| format_compact!("{prefix}{index}")));
        let min_delay = Duration::from_secs_f64(MAX_GROUP_DELAY_MILLISECONDS.powf(self.random.random()) / 1e3);
        let creations = groups.iter().map(|group| {
            let delay = min_delay.mul_f64(self.random.random_range(1.0..2.0));
            let client = self.choose_node().client.clone();
            async move {
                sleep(delay).await;
                let creation = client.call(group, Operation::Create { members: client.list_peers(), open: true });
                tokio::join!(creation, client.call(group, client.create_send(64, false, None)))
            }
        });
        let namespace = async {
            sleep(NAMESPACE_DELAY).await;
            operator.client.create_namespace(&prefix, &site).await
        };
        tokio::join!(join_all(creations), namespace);
        options.workload.home_groups.lock().unwrap().extend(groups);
        Ok(())
    }

    pub(super) async fn lose_site(&mut self) -> Result<()> {
        let site = self.choose_site();
        let (lost_nodes, other_nodes): (Vec<_>, Vec<_>) =
            self.cluster.get_nodes().into_iter().partition(|node| node.site == site);
        let Some(observer) = other_nodes.first().filter(|_| !lost_nodes.is_empty()) else { return Ok(()) };
        if !self.cluster.wait_until_healthy().await {
            return Ok(());
        }
        let is_tolerated = observer.client.api.get_json("/v1/cluster").await.is_ok_and(|status| {
            status["critical_sites"].as_array().is_some_and(|sites| !sites.iter().any(|name| *name == site))
        });
        self.stop_nodes(&lost_nodes, false).await;
        if is_tolerated {
            let is_serving = |status: &Value| {
                status["live_peers_by_site"][&site].as_u64().unwrap_or(0) == 0
                    && status["unavailable_shard_count"] == 0
                    && status["outage"].is_null()
            };
            self.wait_for_status(observer, &format!("the failover from the site {site}"), is_serving).await;
        }
        self.sleep_randomly(500, 4_000).await;
        self.start_nodes(&lost_nodes)?;
        let has_returned = |status: &Value| {
            status["live_peers_by_site"][&site].as_u64().unwrap_or(0) > 0
                && status["home_sites"][&site]["away_shard_count"].as_u64().unwrap_or(0) == 0
        };
        self.wait_for_status(observer, &format!("the return of the primaries to the site {site}"), has_returned).await;
        Ok(())
    }

    fn choose_site(&mut self) -> String {
        self.cluster.options.sites.choose(&mut self.random).expect("--sites has a default").clone()
    }

    /// Reports a violation unless the cluster's status fulfills `condition` within the recovery timeout.
    async fn wait_for_status(&self, observer: &Node, description: &str, condition: impl Fn(&Value) -> bool) {
        let deadline = Instant::now() + self.cluster.options.recovery_timeout;
        loop {
            match observer.client.api.get_json("/v1/cluster").await {
                Ok(status) if condition(&status) => return self.report_step(&format!("{description} has ended"), &[]),
                status if Instant::now() > deadline => {
                    let description = format!("{description} does not end: {:?}", status.map(|body| body.to_string()));
                    return self.cluster.history.report_anomaly("", Promise::HomeSite, description);
                }
                _ => sleep(POLL_INTERVAL).await,
            }
        }
    }
}

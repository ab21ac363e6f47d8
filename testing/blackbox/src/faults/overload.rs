//! More sends than a group can take.

use compact_str::format_compact;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use rand::RngExt;
use tokio::time::{Duration, Instant, MissedTickBehavior, interval};

use super::Injector;
use crate::client::MAXIMUM_PAYLOAD_LENGTH;
use crate::history::{Operation, Outcome};

const BATCH_INTERVAL: Duration = Duration::from_millis(20);
const MAXIMUM_BATCH_SIZE: usize = 400;
const MAXIMUM_DURATION: Duration = Duration::from_secs(5);
/// The flood lasts this long after its first refusal.
const REFUSAL_DURATION: Duration = Duration::from_secs(1);

impl Injector<'_> {
    /// Makes one node send to all others at a rate that rises until sends are refused. Sometimes nodes restart meanwhile.
    pub(super) async fn overload_group(&mut self) -> anyhow::Result<()> {
        let (history, node) = (&self.cluster.history, self.choose_node());
        let (sender, group) = (&node.client, format_compact!("overload/{}", self.random.random::<u32>()));
        let nodes = self.cluster.get_nodes();
        let members = nodes.iter().map(|node| sender.register_peer(&node.client.get_peer_id(&node.client.peer)));
        sender.call(&group, Operation::Create { members: members.collect(), open: false }).await;
        let flood = async {
            let (mut calls, mut ticks) = (FuturesUnordered::new(), interval(BATCH_INTERVAL));
            ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
            let (mut end_time, mut batch_size) = (Instant::now() + MAXIMUM_DURATION, 0);
            let (mut saved_count, mut refused_count) = (0, 0);
            while Instant::now() < end_time {
                tokio::select! {
                    _ = ticks.tick() => {
                        batch_size = MAXIMUM_BATCH_SIZE.min(batch_size + if refused_count == 0 { 4 } else { 0 });
                        let create_send = || sender.create_send(MAXIMUM_PAYLOAD_LENGTH, false, None);
                        calls.extend((0..batch_size).map(|_| sender.call(&group, create_send())));
                    }
                    Some(outcome) = calls.next() => match outcome {
                        Some(Outcome::Acknowledged(_)) => saved_count += 1,
                        Some(Outcome::Refused(code)) if code == "overloaded" => {
                            refused_count += 1;
                            end_time = end_time.min(Instant::now() + REFUSAL_DURATION);
                        }
                        _ => {}
                    }
                }
            }
            history
                .report_fault(format!("overload by {}: {saved_count} sends saved, {refused_count} refused", node.name));
        };
        let restart = async {
            if !self.random.random_bool(0.3) {
                return Ok(());
            }
            self.sleep_randomly(500, 1_500).await;
            self.restart_some_nodes(2, false).await
        };
        tokio::join!(flood, restart).1
    }
}

//! A drain is reported as refused only if it has no effect.

mod common;

use common::{TestCluster, run_with_timeout};
use listcast_node::Outcome;

#[tokio::test]
async fn every_caller_of_a_completed_drain_succeeds() {
    let cluster = TestCluster::start(4).await;
    let node = &cluster.nodes[3];
    assert_eq!(run_with_timeout(async { tokio::join!(node.drain(), node.drain()) }).await, (Ok(()), Ok(())));
    assert_eq!(node.drain().await, Ok(()));
    cluster.abort_nodes().await;
}

#[tokio::test]
async fn drain_that_a_stop_interrupts_has_an_unknown_outcome() {
    let cluster = TestCluster::start(4).await;
    let node = &cluster.nodes[3];
    for other_node in &cluster.nodes[..3] {
        other_node.abort().await.unwrap();
    }
    // Commands are applied in order, so the drain has started when the status arrives.
    let (result, ()) = tokio::join!(biased; node.drain(), async {
        node.get_status().await.unwrap();
        node.abort().await.unwrap();
    });
    assert_eq!(result.unwrap_err().outcome, Outcome::Unknown);
    assert_eq!(node.drain().await.unwrap_err().outcome, Outcome::Refused);
}

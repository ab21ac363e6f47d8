//! What all connections share.

use crate::metrics::Metrics;
use listcast_auth::{Authenticator, Tokens};
use listcast_group::{OperationError, SubscribeOptions};
use listcast_node::{Node, Subscription};
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::sync::Mutex;
use tokio_util::{sync::CancellationToken, task::TaskTracker};

pub(crate) struct ApiState {
    pub node: Node,
    pub metrics: Metrics,
    pub is_draining: AtomicBool,
    /// Cancelled once the node has stopped.
    pub stopped: CancellationToken,
    pub tasks: TaskTracker,
    pub authenticator: Authenticator,
    /// The `subscriber_id` of the newest subscription.
    last_subscriber_id: Mutex<Option<u64>>,
}

impl ApiState {
    pub fn new(node: Node, tokens: Tokens) -> Self {
        Self {
            node,
            metrics: Metrics::new(),
            is_draining: AtomicBool::new(false),
            stopped: CancellationToken::new(),
            tasks: TaskTracker::new(),
            authenticator: Authenticator::new(std::time::Instant::now(), tokens),
            last_subscriber_id: Mutex::new(None),
        }
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Ordering::Relaxed)
    }

    /// Subscribes. A client that reconnects replaces its own dead subscription, and never that of another client.
    pub async fn subscribe(
        &self,
        mut options: SubscribeOptions,
        subscriber_id: Option<u64>,
    ) -> Result<Subscription, OperationError> {
        let mut last_subscriber_id = self.last_subscriber_id.lock().await;
        options.takeover |= subscriber_id.is_some() && subscriber_id == *last_subscriber_id;
        let subscription = self.node.subscribe(options).await?;
        *last_subscriber_id = subscriber_id;
        Ok(subscription)
    }
}

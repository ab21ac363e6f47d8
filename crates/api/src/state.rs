//! What all connections share.

use crate::{grants::Grants, limits::Limits, metrics::Metrics};
use listcast_auth::{Authenticator, Tokens};
use listcast_node::Node;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

pub(crate) struct ApiState {
    pub node: Node,
    pub metrics: Metrics,
    pub limits: Limits,
    pub is_draining: AtomicBool,
    /// Cancelled once the node has stopped.
    pub stopped: CancellationToken,
    pub tasks: TaskTracker,
    pub authenticator: Authenticator,
    pub grants: Grants,
}

impl ApiState {
    pub fn new(node: Node, tokens: Tokens) -> Self {
        Self {
            node,
            metrics: Metrics::new(),
            limits: Limits::new(),
            is_draining: AtomicBool::new(false),
            stopped: CancellationToken::new(),
            tasks: TaskTracker::new(),
            grants: Grants::default(),
            authenticator: Authenticator::new(std::time::Instant::now(), tokens),
        }
    }

    pub fn is_draining(&self) -> bool {
        self.is_draining.load(Ordering::Relaxed)
    }
}

//! Stops a node once its data is safe elsewhere.

use crate::Node;
use crate::inbox::Command;
use listcast_group::{ErrorCode, OperationError};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

pub(crate) fn refuse_drain(reason: String) -> OperationError {
    OperationError::refused(ErrorCode::Unavailable, format!("the node cannot be drained, and keeps serving: {reason}"))
}

impl Node {
    /// Moves the node's replicas to other hosts while it keeps serving, then stops it like [`Node::shutdown`]. After
    /// success its data directory may be deleted. There is no timeout: [`Node::get_status`] shows the progress.
    ///
    /// It fails with `unavailable`, and has no effect, if too few storage hosts would be left. Once it has started, it
    /// waits for hosts that fail.
    pub async fn drain(&self) -> Result<(), OperationError> {
        while self.call(Command::Evacuate).await?.is_some() {
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.shutdown().await.map_err(|error| OperationError::unknown(ErrorCode::Unavailable, error.to_string()))
    }
}

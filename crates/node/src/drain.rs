//! Stops a node once its data is safe elsewhere.

use crate::Node;
use crate::inbox::Command;
use listcast_group::{ErrorCode, OperationError};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

impl Node {
    /// Moves the node's replicas to other hosts while it keeps serving, then stops it like [`Node::shutdown`]. After
    /// success its data directory may be deleted. There is no timeout: [`Node::get_status`] shows the progress.
    ///
    /// It fails with `unavailable` if too few storage hosts would be left, and the node then keeps serving.
    pub async fn drain(&self) -> Result<(), OperationError> {
        while let Some(progress) = self.call(Command::Evacuate).await? {
            if progress.is_blocked {
                let message = format!("the node cannot be drained, and keeps serving: {}", progress.reason);
                return Err(OperationError::refused(ErrorCode::Unavailable, message));
            }
            tokio::time::sleep(POLL_INTERVAL).await;
        }
        self.shutdown().await.map_err(|error| OperationError::unknown(ErrorCode::Unavailable, error.to_string()))
    }
}

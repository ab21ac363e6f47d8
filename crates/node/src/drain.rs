//! Stops a node once its data is safe elsewhere.

use crate::Node;
use crate::inbox::Command;
use listcast_group::{ErrorCode, OperationError};
use std::time::Duration;

const POLL_INTERVAL: Duration = Duration::from_millis(50);

fn refuse_drain(reason: String) -> OperationError {
    OperationError::refused(ErrorCode::Unavailable, format!("the node cannot be drained, and keeps serving: {reason}"))
}

impl Node {
    /// Moves the node's replicas to other hosts while it keeps serving, then stops it like [`Node::shutdown`]. After
    /// success its data directory may be deleted. There is no timeout: [`Node::get_status`] shows the progress.
    ///
    /// It fails with `unavailable`, and has no effect, if too few storage hosts would be left. Once it has started, it
    /// waits for hosts that fail, and its outcome is unknown if the node is stopped first. Repeated calls share one drain.
    pub async fn drain(&self) -> Result<(), OperationError> {
        self.get_evacuation().get_or_try_init(|| self.evacuate_roles()).await?;
        self.shutdown().await.map_err(|error| OperationError::unknown(ErrorCode::Unavailable, error.to_string()))
    }

    async fn evacuate_roles(&self) -> Result<(), OperationError> {
        let mut progress = self.call(Command::Evacuate).await?;
        while progress.map_err(refuse_drain)?.is_some() {
            tokio::time::sleep(POLL_INTERVAL).await;
            progress = self.call(Command::Evacuate).await.map_err(|error| {
                let message = format!("the drain is incomplete, so keep the data directory: {}", error.message);
                OperationError::unknown(ErrorCode::Unavailable, message)
            })?;
        }
        Ok(())
    }
}

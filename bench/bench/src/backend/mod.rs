//! The systems that the driver can measure, behind the operations of a listcast client.

mod embedded;
#[cfg(feature = "nats")]
mod nats;
mod processes;

use anyhow::Result;
pub use embedded::EmbeddedBackend;
use futures_util::future::BoxFuture;
use listcast_group::{Event, GroupName, Operation, OperationError, Response, Sequence};
use listcast_local_cluster::LocalCluster;
use listcast_wire::PeerId;
#[cfg(feature = "nats")]
pub use nats::NatsBackend;
use serde_json::Value;
use std::{path::PathBuf, sync::Arc};

/// The most events that one call of [`EventSource::receive_events`] appends.
const EVENT_BATCH_LIMIT: usize = 256;

/// A running system with one node per application.
pub trait Backend: Send + Sync {
    /// Connects the application at `index`. The connection's tasks run on the runtime that polls the future.
    fn connect_application(&self, index: usize) -> BoxFuture<'_, Result<Arc<dyn Connection>>>;

    /// Starts one more node, which has no storage. Its application has the index after the last.
    fn start_absent_node(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// Returns the ID of the process whose usage is reported under `index`, if there is one.
    fn get_process_id(&self, index: usize) -> Option<u32>;

    /// Waits until every node can serve, in a cluster of `peer_count` peers.
    fn wait_until_settled(&self, peer_count: usize) -> BoxFuture<'_, Result<()>>;

    /// Creates the namespace `prefix` in the site `site_name`, unless it exists or the system has no namespaces.
    fn create_namespace<'a>(&'a self, _prefix: &'a str, _site_name: &'a str) -> BoxFuture<'a, Result<()>> {
        Box::pin(async { Ok(()) })
    }

    /// Returns the data directory of the peer at `index`, if the system is listcast.
    fn get_data_directory(&self, index: usize) -> Option<PathBuf> {
        Some(self.get_cluster()?.get_data_directory(index))
    }

    /// Returns the node processes, if they can be stopped and restarted.
    fn get_cluster(&self) -> Option<&LocalCluster> {
        None
    }

    /// Returns whether a group's sequences are 1, 2, 3 and so on.
    fn has_consecutive_sequences(&self) -> bool {
        true
    }
}

/// One application's connection.
pub trait Connection: Send + Sync {
    fn peer_id(&self) -> PeerId;

    /// Starts an operation at once, so that call order is effect order.
    fn submit_operation(
        &self,
        group: GroupName,
        operation: Operation,
    ) -> BoxFuture<'static, Result<Response, OperationError>>;

    /// Subscribes to the peer's groups.
    fn start_subscription(&self) -> BoxFuture<'_, Result<Box<dyn EventSource>>>;

    fn ack_message(&self, group: &GroupName, sequence: Sequence);

    /// Returns the object of `GET /v1/status`.
    fn get_status(&self) -> BoxFuture<'_, Result<Value>>;
}

pub trait EventSource: Send {
    /// Appends at least one event. Is cancel safe.
    fn receive_events<'a>(&'a mut self, events: &'a mut Vec<Event>) -> BoxFuture<'a, Result<()>>;
}

//! Node processes, reached through the Rust client.

use super::{Backend, Connection, EVENT_BATCH_LIMIT, EventSource};
use anyhow::Result;
use futures_util::{FutureExt, future::BoxFuture};
use listcast_client::{Client, ClientOptions, Subscription};
use listcast_group::{Event, GroupName, Operation, OperationError, Response, Sequence, SubscribeOptions};
use listcast_local_cluster::LocalCluster;
use listcast_wire::PeerId;
use serde_json::Value;
use std::sync::Arc;

impl Backend for LocalCluster {
    fn connect_application(&self, index: usize) -> BoxFuture<'_, Result<Arc<dyn Connection>>> {
        Box::pin(async move {
            let options = ClientOptions::from_data_directory(self.get_data_directory(index));
            Ok(Arc::new(Client::connect(options).await?) as _)
        })
    }

    fn start_absent_node(&self) -> BoxFuture<'_, Result<()>> {
        Box::pin(async { self.add_node_with_arguments(&["--no-storage"]).await.map(drop) })
    }

    fn get_process_id(&self, index: usize) -> Option<u32> {
        LocalCluster::get_process_id(self, index)
    }

    fn wait_until_settled(&self, peer_count: usize) -> BoxFuture<'_, Result<()>> {
        self.wait_until_settled_at(peer_count).boxed()
    }

    fn create_namespace<'a>(&'a self, prefix: &'a str, site_name: &'a str) -> BoxFuture<'a, Result<()>> {
        self.create_home_namespace(prefix, site_name).boxed()
    }

    fn get_cluster(&self) -> Option<&LocalCluster> {
        Some(self)
    }
}

impl Connection for Client {
    fn peer_id(&self) -> PeerId {
        Client::peer_id(self)
    }

    fn submit_operation(
        &self,
        group: GroupName,
        operation: Operation,
    ) -> BoxFuture<'static, Result<Response, OperationError>> {
        self.submit(group, operation).boxed()
    }

    fn start_subscription(&self) -> BoxFuture<'_, Result<Box<dyn EventSource>>> {
        Box::pin(async { Ok(Box::new(self.subscribe(SubscribeOptions::default()).await?) as _) })
    }

    fn ack_message(&self, group: &GroupName, sequence: Sequence) {
        self.ack(group, sequence);
    }

    fn get_status(&self) -> BoxFuture<'_, Result<Value>> {
        Box::pin(async { Ok(Client::get_status(self).await?) })
    }
}

impl EventSource for Subscription {
    fn receive_events<'a>(&'a mut self, events: &'a mut Vec<Event>) -> BoxFuture<'a, Result<()>> {
        Box::pin(async { Ok(self.recv_many(events, EVENT_BATCH_LIMIT).await.map(drop)?) })
    }
}

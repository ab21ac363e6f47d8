//! The two Rust interfaces: the embedded node, and the client with its binary WebSocket.

use super::{Answer, Call, Item};
use crate::features::fixture::PIPELINE_DEPTH;
use anyhow::{Context, Result, bail};
use futures_util::{StreamExt, TryStreamExt, future::Either, stream};
use listcast_client::{Client, ClientOptions};
use listcast_group::{GroupName, Request, Sequence, SubscribeOptions};
use listcast_node::Node;
use listcast_wire::PeerId;
use std::path::Path;

const BATCH_EVENT_COUNT: usize = 512;

pub enum NativeInterface {
    Library(Node, Option<listcast_node::Subscription>),
    Binary(Client, Option<listcast_client::Subscription>),
}

impl NativeInterface {
    pub fn from_node(node: Node) -> Self {
        Self::Library(node, None)
    }

    pub async fn connect(data_directory: &Path) -> Result<Self> {
        Ok(Self::Binary(Client::connect(ClientOptions::from_data_directory(data_directory)).await?, None))
    }

    /// Saves the acks.
    pub async fn close(&self) -> Result<()> {
        match self {
            Self::Library(node, _) => Ok(node.flush_acks().await?),
            Self::Binary(client, _) => Ok(client.close().await?),
        }
    }

    pub fn peer_id(&self) -> PeerId {
        match self {
            Self::Library(node, _) => node.peer_id(),
            Self::Binary(client, _) => client.peer_id(),
        }
    }

    pub fn ack_message(&self, group: &GroupName, sequence: Sequence) {
        match self {
            Self::Library(node, _) => node.ack(group, sequence),
            Self::Binary(client, _) => client.ack(group, sequence),
        }
    }

    pub async fn run_calls(&self, calls: Vec<Call>) -> Result<Vec<Answer>> {
        let results = stream::iter(calls).map(|(group, operation)| match self {
            Self::Library(node, _) => Either::Left(node.submit(Request::new(group, operation))),
            Self::Binary(client, _) => Either::Right(client.submit(group, operation)),
        });
        Ok(results.buffered(PIPELINE_DEPTH).map_ok(Answer::from).try_collect().await?)
    }

    pub async fn subscribe(&mut self, is_shared: bool) -> Result<()> {
        let options = SubscribeOptions { takeover: true, ..SubscribeOptions::default() };
        match self {
            Self::Library(..) if is_shared => bail!("the library has no shared subscription"),
            Self::Binary(client, subscription) if is_shared => *subscription = Some(client.subscribe_shared().await?),
            Self::Library(node, subscription) => *subscription = Some(node.subscribe(options).await?),
            Self::Binary(client, subscription) => *subscription = Some(client.subscribe(options).await?),
        }
        Ok(())
    }

    /// Returns once the node has answered a later request, and so has ended the subscription.
    pub async fn unsubscribe(&mut self) -> Result<()> {
        match self {
            Self::Library(node, subscription) => {
                *subscription = None;
                node.get_status().await?;
            }
            Self::Binary(client, subscription) => {
                *subscription = None;
                client.get_status().await?;
            }
        }
        Ok(())
    }

    pub async fn receive_messages(&mut self, messages: &mut Vec<Item>) -> Result<()> {
        let mut events = Vec::new();
        match self {
            Self::Library(_, subscription) => {
                subscription.as_mut().context("no subscription")?.recv_many(&mut events, BATCH_EVENT_COUNT).await?;
            }
            Self::Binary(_, subscription) => {
                subscription.as_mut().context("no subscription")?.recv_many(&mut events, BATCH_EVENT_COUNT).await?;
            }
        }
        for event in events {
            messages.extend(Item::from(event).into_message()?);
        }
        Ok(())
    }
}

//! One application's NATS connection.

use super::{STREAM_COUNT, publisher::Publisher, retry_until_timeout};
use crate::backend::{Connection, EVENT_BATCH_LIMIT, EventSource};
use anyhow::{Context, Result};
use async_nats::{Client, Message, Subscriber, header::NATS_SEQUENCE};
use futures_util::{
    FutureExt, StreamExt, TryFutureExt,
    future::{BoxFuture, ready},
    stream::SelectAll,
};
use listcast_group::{DEFAULT_TIMEOUT, ErrorCode, Event, GroupName, Operation, OperationError, Response, Sequence};
use listcast_wire::PeerId;
use listcast_workload::{PayloadHeader, format_group_name, parse_group_name};
use parking_lot::Mutex;
use serde_json::{Value, json};
use std::{
    sync::{Arc, Weak},
    time::Duration,
};
use tokio::time::{sleep, timeout};

const CHECKPOINT_INTERVAL: Duration = Duration::from_secs(1);

/// The highest processed sequence of each stream.
type Positions = Mutex<[Sequence; STREAM_COUNT as usize]>;

pub struct NatsConnection {
    client: Client,
    peer: u32,
    groups: Vec<u32>,
    publisher: Publisher,
    positions: Arc<Positions>,
}

impl NatsConnection {
    pub async fn start(client: Client, peer: u32, groups: Vec<u32>) -> Result<Self> {
        let (publisher, positions) = (Publisher::start(client.clone(), peer).await?, Arc::default());
        tokio::spawn(store_positions(client.clone(), peer, Arc::downgrade(&positions)));
        Ok(Self { client, peer, groups, publisher, positions })
    }
}

impl Connection for NatsConnection {
    fn peer_id(&self) -> PeerId {
        create_peer_id(self.peer)
    }

    fn submit_operation(
        &self,
        group: GroupName,
        operation: Operation,
    ) -> BoxFuture<'static, Result<Response, OperationError>> {
        match operation {
            Operation::Send { payload, .. } => {
                let subject = format!("in.{}.{group}", get_stream_index(&group));
                self.publisher.publish_message(subject, payload).map_ok(|sequence| Response::Sent { sequence }).boxed()
            }
            Operation::SendTransient { payload } => {
                let subject = format!("out.{}.{group}", get_stream_index(&group));
                self.publisher.publish_message(subject, payload).map_ok(|_| Response::TransientSent).boxed()
            }
            Operation::Create { members, .. } => {
                let peers: Vec<_> = members.iter().map(|peer_id| u128::from_be_bytes(peer_id.0) as u32).collect();
                let stored =
                    self.publisher.publish_message(format!("state.roster.{group}"), json!(peers).to_string().into());
                stored.map_ok(|_| Response::Created { first_sequence: 1 }).boxed()
            }
            _ => ready(Err(OperationError::refused(ErrorCode::InvalidRequest, "NATS rosters are static"))).boxed(),
        }
    }

    fn start_subscription(&self) -> BoxFuture<'_, Result<Box<dyn EventSource>>> {
        Box::pin(async {
            let mut subscribers = SelectAll::new();
            for &group in &self.groups {
                let subject = format!("out.{}.{}", group % STREAM_COUNT, format_group_name(group));
                subscribers.push(self.client.subscribe(subject).await?);
            }
            wait_until_routed(&self.client, &self.client, 6 * DEFAULT_TIMEOUT).await?;
            Ok(Box::new(subscribers) as _)
        })
    }

    fn ack_message(&self, group: &GroupName, sequence: Sequence) {
        self.positions.lock()[get_stream_index(group)] = sequence;
    }

    fn get_status(&self) -> BoxFuture<'_, Result<Value>> {
        ready(Ok(Value::Null)).boxed()
    }
}

impl EventSource for SelectAll<Subscriber> {
    fn receive_events<'a>(&'a mut self, events: &'a mut Vec<Event>) -> BoxFuture<'a, Result<()>> {
        Box::pin(async {
            if self.is_empty() {
                return std::future::pending().await;
            }
            let first = self.next().await.context("the NATS connection is closed")?;
            let others = std::iter::from_fn(|| self.next().now_or_never().flatten());
            for message in std::iter::once(first).chain(others).take(EVENT_BATCH_LIMIT) {
                events.push(convert_message(message)?);
            }
            Ok(())
        })
    }
}

fn convert_message(message: Message) -> Result<Event> {
    let group = message.subject.rsplit('.').next().unwrap_or_default().parse()?;
    let sequence = message.headers.as_ref().and_then(|headers| headers.get(NATS_SEQUENCE));
    // NATS does not name the sender, so the payload's checksum covers the sender that the payload names.
    let sender = create_peer_id(PayloadHeader::decode_unverified(&message.payload).unwrap_or_default().sender);
    let Some(sequence) = sequence.map(|value| value.as_str().parse()).transpose()? else {
        return Ok(Event::Transient { group, sender, payload: message.payload });
    };
    Ok(Event::Message {
        group,
        sequence,
        sender,
        key: None,
        payload: message.payload,
        saved_at_ms: None,
        is_deleted: false,
    })
}

fn create_peer_id(peer: u32) -> PeerId {
    PeerId(u128::from(peer).to_be_bytes())
}

fn get_stream_index(group: &GroupName) -> usize {
    (parse_group_name(group.as_str()).unwrap_or(0) % STREAM_COUNT) as usize
}

/// Waits until a message from `sender` reaches a new subscription of `receiver`, and so all of its earlier ones.
pub async fn wait_until_routed(sender: &Client, receiver: &Client, wait_timeout: Duration) -> Result<()> {
    let subject = receiver.new_inbox();
    let subscriber = tokio::sync::Mutex::new(receiver.subscribe(subject.clone()).await?);
    retry_until_timeout(wait_timeout, || async {
        sender.publish(subject.clone(), "".into()).await?;
        let received = timeout(Duration::from_millis(20), subscriber.lock().await.next()).await;
        received.map(drop).context("a NATS subscription did not propagate")
    })
    .await
}

/// Publishes the positions to the state stream in each interval in which they changed.
async fn store_positions(client: Client, peer: u32, positions: Weak<Positions>) -> Result<()> {
    let mut stored_positions = Default::default();
    sleep(CHECKPOINT_INTERVAL * (peer % 64) / 64).await;
    while let Some(positions) = positions.upgrade().map(|positions| *positions.lock()) {
        if std::mem::replace(&mut stored_positions, positions) != positions {
            client.publish(format!("state.position.{peer}"), json!(positions).to_string().into()).await?;
        }
        sleep(CHECKPOINT_INTERVAL).await;
    }
    Ok(())
}

//! Pipelined JetStream publishes, in call order.

use anyhow::Result;
use async_nats::{Client, HeaderMap, Message, Subscriber, header::NATS_MESSAGE_ID};
use bytes::Bytes;
use futures_util::StreamExt;
use listcast_group::{DEFAULT_TIMEOUT, ErrorCode, OperationError, Sequence};
use serde::Deserialize;
use std::{collections::BTreeMap, time::Duration};
use tokio::{
    sync::{mpsc, oneshot},
    time::{Instant, interval},
};

/// Beyond this many queued publishes, a new one is refused.
const QUEUE_CAPACITY: usize = 1 << 16;

struct Publish {
    subject: String,
    payload: Bytes,
    reply: oneshot::Sender<Sequence>,
}

#[derive(Deserialize)]
struct PublishAcknowledgment {
    seq: Sequence,
}

#[derive(Clone)]
pub struct Publisher(mpsc::Sender<Publish>);

impl Publisher {
    pub async fn start(client: Client, peer: u32) -> Result<Self> {
        let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
        let replies = client.subscribe(format!("ack.{peer}.*")).await?;
        tokio::spawn(run_publisher(client, peer, receiver, replies));
        Ok(Self(sender))
    }

    /// Queues a publish at once. The future returns its sequence in the stream, or 0 for a subject of core NATS.
    pub fn publish_message(
        &self,
        subject: String,
        payload: Bytes,
    ) -> impl Future<Output = Result<Sequence, OperationError>> + use<> {
        let (reply, sequence) = oneshot::channel();
        let is_queued = self.0.try_send(Publish { subject, payload, reply }).is_ok();
        async move {
            if !is_queued {
                return Err(OperationError::refused(ErrorCode::Overloaded, "the publish queue is full"));
            }
            sequence
                .await
                .map_err(|_| OperationError::unknown(ErrorCode::Unavailable, "the stream did not acknowledge"))
        }
    }
}

async fn run_publisher(
    client: Client,
    peer: u32,
    mut queue: mpsc::Receiver<Publish>,
    mut replies: Subscriber,
) -> Result<()> {
    let mut pending = BTreeMap::new();
    let mut expiry_timer = interval(Duration::from_secs(1));
    let mut next_id = 0u64;
    loop {
        tokio::select! {
            publish = queue.recv() => {
                let Some(Publish { subject, payload, reply }) = publish else { return Ok(()) };
                if subject.starts_with("out.") {
                    client.publish(subject, payload).await?;
                    let _ = reply.send(0);
                    continue;
                }
                let mut headers = HeaderMap::new();
                headers.insert(NATS_MESSAGE_ID, format!("{peer}.{next_id}"));
                client.publish_with_reply_and_headers(subject, format!("ack.{peer}.{next_id}"), headers, payload).await?;
                pending.insert(next_id, (Instant::now(), reply));
                next_id += 1;
            }
            Some(message) = replies.next() => {
                if let Some((_, reply)) = parse_publish_id(&message).and_then(|id| pending.remove(&id))
                    && let Ok(PublishAcknowledgment { seq: sequence @ 1.. }) = serde_json::from_slice(&message.payload)
                {
                    let _ = reply.send(sequence);
                }
            }
            now = expiry_timer.tick() => pending.retain(|_, (start, _)| now < *start + DEFAULT_TIMEOUT),
        }
    }
}

fn parse_publish_id(reply: &Message) -> Option<u64> {
    reply.subject.rsplit_once('.')?.1.parse().ok()
}

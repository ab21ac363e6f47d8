//! The subscriber: resubscribes with current, old or no cursors, takes over, stalls, and acks with and without an ID.
//!
//! After the workload it keeps its subscription, because a new one would hide a message that the node failed to fetch.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use rand::RngExt;
use rand::rngs::StdRng;
use serde_json::{Value, json};
use tokio::time::{Instant, MissedTickBehavior, interval, sleep, timeout};

use super::api::{Socket, read_frame, write_frame};
use super::{Client, RECONNECT_INTERVAL};
use crate::check::Promise;
use crate::history::{Entry, Event, Name, Operation};

pub(super) const ACK_INTERVAL: Duration = Duration::from_millis(100);
const TAKEOVER_TIMEOUT: Duration = Duration::from_secs(60);

pub(super) type Cursors = BTreeMap<Name, u64>;

pub(super) struct Subscriber {
    pub client: Arc<Client>,
    pub random: StdRng,
    cursors: Cursors,
    /// The cursors at the start of the previous subscription.
    old_cursors: Cursors,
    pending_acks: Cursors,
    /// Whether an unshared subscription has ended all earlier shared ones.
    can_share: bool,
}

pub async fn run_subscriber(client: Arc<Client>, random: StdRng) {
    let (cursors, old_cursors, pending_acks) = Default::default();
    let mut subscriber = Subscriber { client, random, cursors, old_cursors, pending_acks, can_share: false };
    let mut previous = None;
    loop {
        previous = subscriber.run_subscription(previous).await.ok().filter(|_| subscriber.random.random_bool(0.5));
        if previous.is_none() {
            sleep(RECONNECT_INTERVAL).await;
        }
    }
}

impl Subscriber {
    /// Subscribes, taking over from `previous`, reads for a random time, and returns the still subscribed socket.
    async fn run_subscription(&mut self, previous: Option<Socket>) -> Result<Socket> {
        let mut socket = self.client.api.connect_stream().await?;
        let is_shared = std::mem::take(&mut self.can_share) && self.random.random_bool(0.3);
        let cursors = match self.random.random_range(0..10) {
            _ if is_shared => Cursors::new(),
            0 => self.old_cursors.clone(),
            1..4 => Cursors::new(),
            _ => self.cursors.clone(),
        };
        let request = match is_shared {
            true => json!({"op": "subscribe", "id": 1, "shared": true, "takeover": true}),
            false => json!({"op": "subscribe", "id": 1, "cursors": cursors, "takeover": true}),
        };
        let previous = match previous {
            Some(previous) => self.check_exclusion(previous, &mut socket).await?,
            None => None,
        };
        self.client.record(Entry::Subscribe { cursors });
        self.client.history.flush();
        write_frame(&mut socket, &request).await?;
        ensure!(read_frame(&mut socket).await.is_some_and(|answer| answer["type"] == "result"), "subscribe failed");
        if let Some(previous) = previous {
            self.check_takeover(previous).await;
        }
        self.old_cursors = self.cursors.clone();
        if is_shared {
            return self.read_shared_events(socket).await;
        }
        self.can_share = !self.client.is_before_upgrade();
        self.read_events(&mut socket).await?;
        Ok(socket)
    }

    /// Checks that `second` cannot subscribe without `takeover` while `first` is subscribed. Returns `first` if it still is.
    async fn check_exclusion(&self, mut first: Socket, second: &mut Socket) -> Result<Option<Socket>> {
        write_frame(second, &json!({"op": "subscribe", "id": 0})).await?;
        let answer = read_frame(second).await.context("the connection ended")?;
        if answer["type"] != "result" {
            return Ok((answer["code"] == "subscriber_exists").then_some(first));
        }
        // The first subscription may have ended with its node. Its connection shows whether it did.
        write_frame(&mut first, &json!({"op": "status", "id": 2})).await?;
        let answer = read_answer(&mut first).await.context("the first connection ended")?;
        if answer["code"] != "unavailable" {
            self.report_anomaly(Promise::SingleSubscriber, format!("a second subscriber was accepted, then {answer}"));
        }
        bail!("the second connection is subscribed without cursors")
    }

    async fn check_takeover(&self, mut previous: Socket) {
        match timeout(TAKEOVER_TIMEOUT, read_answer(&mut previous)).await {
            Ok(None) => {}
            Ok(Some(answer)) if answer["code"] == "taken_over" || answer["code"] == "unavailable" => {}
            result => {
                self.report_anomaly(Promise::SingleSubscriber, format!("the displaced subscriber received {result:?}"))
            }
        }
    }

    async fn read_events(&mut self, socket: &mut Socket) -> Result<()> {
        let deadline = Instant::now() + Duration::from_millis(self.random.random_range(200..10_000));
        let is_acknowledging = self.random.random_bool(0.85);
        let is_acknowledging_events = self.random.random_bool(0.7);
        let mut ticks = interval(ACK_INTERVAL);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            tokio::select! {
                frame = read_frame(socket) => {
                    let frame = frame.context("the connection ended")?;
                    let ack = self.handle_frame(socket, &frame, is_acknowledging_events).await?;
                    self.pending_acks.extend(ack);
                }
                _ = ticks.tick() => {
                    let has_workload_ended = self.client.has_workload_ended();
                    if is_acknowledging || has_workload_ended {
                        self.send_acks();
                    }
                    if !has_workload_ended && Instant::now() >= deadline {
                        return Ok(());
                    }
                    if !has_workload_ended && self.random.random_bool(0.005) {
                        sleep(Duration::from_millis(self.random.random_range(500..5_000))).await;
                    }
                }
            }
        }
    }

    fn send_acks(&mut self) {
        for (group, sequence) in std::mem::take(&mut self.pending_acks) {
            // Only answered acks prove progress to the check of expiry.
            let has_id = self.client.options.has_short_retention || self.random.random_bool(0.5);
            drop(self.client.call(&group, Operation::Ack { sequence, has_id }));
        }
    }

    /// Records an event, and returns the ack that a message or a gap notice needs.
    pub(super) async fn handle_frame(
        &mut self,
        socket: &mut Socket,
        frame: &Value,
        is_acknowledging_events: bool,
    ) -> Result<Option<(Name, u64)>> {
        match frame["type"].as_str() {
            Some("left_confirmed" | "long_absence") => return Ok(None),
            Some("transient") if let Some(entry) = self.client.decode_transient(frame) => {
                self.client.record(entry);
                return Ok(None);
            }
            // Only an earlier release omits the ID. Without an upgrade, the checker reports the event as missing.
            Some("joined" | "left") if frame["event_id"].is_null() => return Ok(None),
            _ => {}
        }
        ensure!(frame["code"] != "unavailable", "the node ended the subscription");
        let (Some(group), Some(event)) = (frame["group"].as_str().map(Name::from), self.decode_event(frame)) else {
            self.report_anomaly(Promise::Protocol, format!("the subscriber received {frame}"));
            bail!("unexpected frame");
        };
        let range = event.get_range();
        self.client.record(Entry::Event { group: group.clone(), event });
        if let Some((_, last_sequence)) = range {
            let cursor = self.cursors.entry(group.clone()).or_default();
            *cursor = last_sequence.max(*cursor);
            return Ok(Some((group, last_sequence)));
        }
        self.client.history.flush();
        if is_acknowledging_events {
            write_frame(socket, &json!({"op": "ack", "group": group, "event_id": frame["event_id"]})).await?;
        }
        Ok(None)
    }

    fn decode_event(&self, frame: &Value) -> Option<Event> {
        let (first_sequence, last_sequence) = (frame["first_sequence"].as_u64(), frame["last_sequence"].as_u64());
        Some(match frame["type"].as_str()? {
            "message" => self.client.decode_message(frame["group"].as_str()?, frame)?,
            "gap" => {
                let reason = frame["reason"].as_str()?.into();
                Event::Gap { first_sequence: first_sequence?, last_sequence: last_sequence?, reason }
            }
            "joined" => Event::Joined { first_sequence: first_sequence?, event_id: frame["event_id"].as_u64()? },
            "left" => Event::Left { last_sequence: last_sequence?, event_id: frame["event_id"].as_u64()? },
            _ => return None,
        })
    }

    fn report_anomaly(&self, promise: Promise, description: String) {
        self.client.history.report_anomaly(&self.client.peer, promise, description);
    }
}

/// Skips events up to the next result or error.
async fn read_answer(socket: &mut Socket) -> Option<Value> {
    loop {
        let frame = read_frame(socket).await?;
        if frame.get("id").is_some() {
            return Some(frame);
        }
    }
}

//! The application of one process: it submits operations, and verifies and acknowledges what it receives.

use super::event::{Call, Observation, create_group_name};
use listcast_group::{Event, Operation, Request, SubscribeOptions, SubscriberId};
use listcast_peer::Peer;
use listcast_wire::Time;
use listcast_workload::{PayloadHeader, parse_group_name};
use std::collections::BTreeMap;

#[derive(Default)]
pub struct Application {
    /// The peer's sink.
    pub events: Vec<Event>,
    /// While set, it neither reads nor acknowledges events.
    pub is_paused: bool,
    subscription_time: Option<Time>,
    calls: BTreeMap<u64, Call>,
    call_count: u32,
}

impl Application {
    pub fn is_subscribed(&self) -> bool {
        self.subscription_time.is_some()
    }

    pub fn is_idle(&self) -> bool {
        self.calls.is_empty()
    }

    pub fn submit_operation(&mut self, peer: &mut Peer, call: Call, operation: Operation) {
        self.call_count += 1;
        self.calls.insert(self.call_count.into(), call);
        let request = Request::new(create_group_name(call.group), operation);
        peer.submit_request(call.start_time, self.call_count.into(), request);
    }

    pub fn submit_send(&mut self, now: Time, peer: &mut Peer, group: u32, payload_bytes: usize, phase: u8) {
        let header = PayloadHeader { scheduled_us: now.0, sender: 0, counter: self.call_count, phase };
        let (payload, checksum) = header.encode(group, &peer.peer_id(), payload_bytes);
        let call = Call { group, start_time: now, send: Some((phase, checksum)) };
        self.submit_operation(peer, call, Operation::Send { payload: payload.into(), idempotency_key: None });
    }

    /// Takes the peer's results and events, and returns whether the peer needs another flush.
    pub fn poll_peer(&mut self, now: Time, peer: &mut Peer, mut observe: impl FnMut(Observation)) -> bool {
        while let Some((token, result)) = peer.poll_completion() {
            observe(match self.calls.remove(&token) {
                Some(call) => Observation::Completion { call, result: Some(result.map_err(Box::new)) },
                None => Observation::Violation(format!("token {token} was completed twice")),
            });
        }
        let Some(subscription_time) = self.subscription_time else {
            let is_subscribed = peer.is_ready()
                && peer.add_subscriber(now, SubscriberId::default(), SubscribeOptions::default()).is_ok();
            self.subscription_time = is_subscribed.then_some(now);
            return is_subscribed;
        };
        if self.is_paused {
            return false;
        }
        for event in std::mem::take(&mut self.events) {
            if let Some((group, sequence, event_id)) = event.get_ack() {
                peer.record_ack(now, SubscriberId::default(), group, sequence, event_id);
            }
            if matches!(event, Event::Joined { .. } | Event::Left { .. }) {
                continue;
            }
            let delivery = verify_message(&event, subscription_time);
            observe(delivery.unwrap_or_else(|| Observation::Violation(format!("unexpected event {event:?}"))));
        }
        false
    }

    /// Returns the operations that the end of the process leaves without a result.
    pub fn abandon_calls(self) -> impl Iterator<Item = Observation> {
        self.calls.into_values().map(|call| Observation::Completion { call, result: None })
    }
}

fn verify_message(event: &Event, subscription_time: Time) -> Option<Observation> {
    let &Event::Message { ref group, sequence, ref sender, ref payload, .. } = event else { return None };
    let group = parse_group_name(group.as_str())?;
    let (PayloadHeader { scheduled_us, phase, .. }, checksum) = PayloadHeader::decode(group, sender, payload)?;
    Some(Observation::Delivery { group, sequence, checksum, phase, send_time: Time(scheduled_us), subscription_time })
}

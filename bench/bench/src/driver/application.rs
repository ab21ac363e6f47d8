//! The application of one peer: it calls what is scheduled, and checks, measures and acks what it receives.

use super::{Shared, worker::Recorder};
use crate::{
    backend::{Connection, EventSource},
    check::{CallOutcome, Delivery, Ledger, Violation},
    measure::{MessageTotal, SizeClass, StageEvent},
    phase::PRELOAD_PHASE,
};
use anyhow::Result;
use futures_util::{FutureExt, StreamExt, stream::FuturesUnordered};
use listcast_group::{ErrorCode, Event, GroupName, Operation, OperationError, Outcome, Response};
use listcast_wire::timing::{SampleId, Stage};
use listcast_workload::{HOT_GROUP, PlannedSend, Workload};
use parking_lot::Mutex;
use std::sync::{
    Arc,
    atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering::Relaxed},
};
use tokio::{
    runtime,
    sync::{Notify, mpsc},
};

/// When this many calls wait for the application's thread, the scheduler waits too. Their latency includes the wait.
const CALL_QUEUE_CAPACITY: usize = 1 << 16;
const OFFLINE: u64 = u64::MAX;

#[derive(Clone, Copy, Debug)]
pub enum Action {
    Send(PlannedSend),
    Join(u32),
    Leave(u32),
}

#[derive(Clone, Copy, Debug)]
pub struct Call {
    pub action: Action,
    pub phase: u8,
    pub scheduled_us: u64,
}

/// A call with its result. `counter` is that of a send.
struct FinishedCall {
    call: Call,
    counter: u32,
    result: Result<Response, OperationError>,
}

/// The results of one application's sends in the preload.
#[derive(Debug, Default)]
pub struct PreloadProgress {
    /// The acknowledged sends.
    pub saved: MessageTotal,
    pub last_error: Option<OperationError>,
}

pub struct Application {
    pub peer: u32,
    pub connection: Arc<dyn Connection>,
    pub ledger: Mutex<Ledger>,
    pub shared: Arc<Shared>,
    recorder: Arc<Mutex<Recorder>>,
    calls: mpsc::Sender<Call>,
    /// Taken by [`Self::start_calls`].
    call_receiver: Mutex<Option<mpsc::Receiver<Call>>>,
    unfinished_call_count: AtomicUsize,
    /// The time at which the node last became ready, or [`OFFLINE`].
    online_since_us: AtomicU64,
    has_been_offline: AtomicBool,
    pub joined_event_count: AtomicU64,
    pub received_payload_bytes: AtomicU64,
    pub preload_progress: Mutex<PreloadProgress>,
    departure_signal: Notify,
}

impl Application {
    /// Creates an application that is online unless it `is_replacement` of a departed peer.
    pub fn new(
        peer: u32,
        is_replacement: bool,
        connection: Arc<dyn Connection>,
        shared: Arc<Shared>,
        recorder: Arc<Mutex<Recorder>>,
    ) -> Self {
        let (calls, call_receiver) = mpsc::channel(CALL_QUEUE_CAPACITY);
        Self {
            peer,
            ledger: Mutex::new(Ledger::new(peer, connection.peer_id(), is_replacement)),
            connection,
            shared,
            recorder,
            calls,
            call_receiver: Mutex::new(Some(call_receiver)),
            unfinished_call_count: AtomicUsize::new(0),
            online_since_us: AtomicU64::new(if is_replacement { OFFLINE } else { 0 }),
            has_been_offline: AtomicBool::new(is_replacement),
            joined_event_count: AtomicU64::new(0),
            received_payload_bytes: AtomicU64::new(0),
            preload_progress: Mutex::default(),
            departure_signal: Notify::new(),
        }
    }

    pub fn is_online(&self) -> bool {
        self.online_since_us.load(Relaxed) != OFFLINE
    }

    pub fn set_online(&self) {
        self.online_since_us.store(self.shared.clock.get_time_us(), Relaxed);
    }

    pub fn set_offline(&self) {
        self.online_since_us.store(OFFLINE, Relaxed);
        self.has_been_offline.store(true, Relaxed);
    }

    /// Ends the subscription, because the peer has departed permanently.
    pub fn record_departure(&self) {
        self.ledger.lock().record_departure();
        self.departure_signal.notify_one();
    }

    pub fn has_unfinished_calls(&self) -> bool {
        self.count_unfinished_calls() > 0
    }

    pub fn count_unfinished_calls(&self) -> usize {
        self.unfinished_call_count.load(Relaxed)
    }

    pub async fn queue_call(&self, call: Call) {
        self.unfinished_call_count.fetch_add(1, Relaxed);
        // The receiver is dropped only with the worker's runtime, after the run.
        let _ = self.calls.send(call).await;
    }

    /// Makes the queued calls through `connection` on `runtime`, unless that has been started before.
    pub fn start_calls(self: &Arc<Self>, runtime: &runtime::Handle, connection: Arc<dyn Connection>) {
        if let Some(calls) = self.call_receiver.lock().take() {
            runtime.spawn(self.clone().run_calls(connection, calls));
        }
    }

    /// Runs until the worker stops.
    pub async fn run(self: Arc<Self>, events: Box<dyn EventSource>) {
        self.start_calls(&runtime::Handle::current(), self.connection.clone());
        tokio::select! {
            biased;
            () = self.departure_signal.notified() => {}
            Err(error) = self.receive_events(events) => {
                let description = format_args!("the subscription of peer {} ended: {error:#}", self.peer);
                self.ledger.lock().verdict.record_violation(Violation::NodeFailure, description);
            }
        }
    }

    async fn run_calls(self: Arc<Self>, connection: Arc<dyn Connection>, mut calls: mpsc::Receiver<Call>) {
        let mut unfinished_calls = FuturesUnordered::new();
        loop {
            tokio::select! {
                biased;
                Some(finished_call) = unfinished_calls.next() => self.finish_call(finished_call),
                Some(call) = calls.recv() => unfinished_calls.push(self.start_call(&*connection, call)),
                else => return,
            }
        }
    }

    fn start_call(&self, connection: &dyn Connection, call: Call) -> impl Future<Output = FinishedCall> + use<> {
        let mut ledger = self.ledger.lock();
        let (group, counter, operation) = match call.action {
            Action::Send(send) => {
                let (counter, payload) = ledger.begin_send(&send, call.phase, call.scheduled_us);
                if call.phase != PRELOAD_PHASE {
                    let lag_us = self.shared.clock.get_time_us().saturating_sub(call.scheduled_us);
                    self.recorder.lock().measurements.get_phase(call.phase).schedule_lag.record_duration(lag_us);
                    self.record_stage(&payload, Stage::Scheduled, call.scheduled_us);
                    self.record_stage(&payload, Stage::Called, call.scheduled_us + lag_us);
                }
                let operation = match self.shared.is_transient {
                    true => Operation::SendTransient { payload: payload.into() },
                    false => Operation::Send { payload: payload.into(), idempotency_key: None },
                };
                (send.group, counter, operation)
            }
            Action::Join(group) => {
                ledger.record_join(group, CallOutcome::Unknown);
                (group, 0, Operation::Join { peer: None })
            }
            Action::Leave(group) => {
                ledger.record_leave(group, CallOutcome::Unknown);
                (group, 0, Operation::Leave { peer: None })
            }
        };
        drop(ledger);
        let result = connection.submit_operation(create_group_name(&self.shared.workload, group), operation);
        result.map(move |result| FinishedCall { call, counter, result })
    }

    fn finish_call(&self, FinishedCall { call, counter, result }: FinishedCall) {
        let outcome = match result {
            Ok(
                Response::Sent { sequence }
                | Response::Joined { first_sequence: sequence }
                | Response::Left { last_sequence: sequence },
            ) => CallOutcome::Acknowledged(sequence),
            Ok(Response::TransientSent) if let Action::Send(send) = call.action => {
                CallOutcome::Multicast(send.group_size)
            }
            Err(OperationError { outcome: Outcome::Refused, .. }) => CallOutcome::Refused,
            Ok(_) | Err(_) => CallOutcome::Unknown,
        };
        match call.action {
            Action::Send(_) => self.ledger.lock().finish_send(counter, outcome),
            Action::Join(group) => self.ledger.lock().record_join(group, outcome),
            Action::Leave(group) => self.ledger.lock().record_leave(group, outcome),
        }
        match (call.phase, call.action, result.err()) {
            (PRELOAD_PHASE, Action::Send(send), None) => {
                let message = MessageTotal { message_count: 1, bytes: send.payload_bytes as u64 };
                self.preload_progress.lock().saved.merge(message);
            }
            (PRELOAD_PHASE, _, error) => self.preload_progress.lock().last_error = error,
            (.., error) => self.measure_call(call, error),
        }
        self.unfinished_call_count.fetch_sub(1, Relaxed);
    }

    fn measure_call(&self, call: Call, error: Option<OperationError>) {
        let now_us = self.shared.clock.get_time_us();
        let latency_us = now_us.saturating_sub(call.scheduled_us);
        let measurements = &mut self.recorder.lock().measurements;
        let statistics = measurements.get_phase(call.phase);
        match (call.action, error) {
            (Action::Join(_) | Action::Leave(_), None) => {
                return statistics.membership_latency.record_duration(latency_us);
            }
            (Action::Join(_) | Action::Leave(_), Some(_)) => return statistics.membership_latency.record_infinite(1),
            (Action::Send(send), None) => {
                statistics.acknowledgment_latency.record_duration(latency_us);
                let second = measurements.get_second(now_us);
                second.acknowledged_count += 1;
                second.owed_count += u64::from(send.group_size);
            }
            (Action::Send(send), Some(error)) => {
                let class = SizeClass::classify_group(&self.shared.workload, send.group);
                statistics.acknowledgment_latency.record_infinite(1);
                statistics.get_delivery_latency(class).record_infinite(send.group_size.into());
                statistics.last_member_latency.record_infinite((class == SizeClass::LARGE).into());
                if (error.outcome, error.code) == (Outcome::Refused, ErrorCode::Overloaded) {
                    statistics.refusal_latency.record_duration(latency_us);
                } else {
                    let count = statistics.failures.entry(format!("{:?} {:?}", error.outcome, error.code)).or_default();
                    *count += 1;
                    if *count == 1 {
                        eprintln!("a send of peer {} failed: {error}", self.peer);
                    }
                }
                measurements.get_second(call.scheduled_us).failed_count += 1;
            }
        }
        if self.online_since_us.load(Relaxed) <= call.scheduled_us {
            let second = measurements.get_second(call.scheduled_us);
            second.max_stall_us = second.max_stall_us.max(latency_us);
        }
    }

    async fn receive_events(&self, mut source: Box<dyn EventSource>) -> Result<()> {
        let mut events = Vec::new();
        loop {
            source.receive_events(&mut events).await?;
            self.process_events(&events);
            events.clear();
        }
    }

    fn process_events(&self, events: &[Event]) {
        let now_us = self.shared.clock.get_time_us();
        let (mut ledger, mut recorder) = (self.ledger.lock(), self.recorder.lock());
        let (mut delivery_count, mut payload_bytes) = (0, 0);
        for event in events {
            if let Some(delivery) = ledger.check_event(&self.shared.workload, event) {
                if delivery.header.phase != PRELOAD_PHASE {
                    self.measure_delivery(&mut recorder, &delivery, now_us);
                }
                if let Event::Message { payload, .. } = event
                    && delivery.header.scheduled_us >= self.online_since_us.load(Relaxed)
                {
                    self.record_stage(payload, Stage::Received, now_us);
                }
                delivery_count += 1;
                payload_bytes += delivery.payload_bytes as u64;
            }
            if let Event::Message { group, sequence, .. } | Event::Gap { group, last_sequence: sequence, .. } = event {
                self.connection.ack_message(group, *sequence);
            } else if let Event::Joined { .. } = event {
                self.joined_event_count.fetch_add(1, Relaxed);
            }
        }
        recorder.measurements.get_second(now_us).delivery_count += delivery_count;
        self.received_payload_bytes.fetch_add(payload_bytes, Relaxed);
    }

    fn record_stage(&self, payload: &[u8], stage: Stage, time_us: u64) {
        if let Some(id) = SampleId::from_payload(payload) {
            let node_index = self.peer - self.shared.first_peer;
            self.shared.stage_events.lock().add_event(StageEvent { id, stage, node_index, time_us });
        }
    }

    fn measure_delivery(&self, recorder: &mut Recorder, delivery: &Delivery, now_us: u64) {
        let (header, online_since_us) = (delivery.header, self.online_since_us.load(Relaxed));
        let statistics = recorder.measurements.get_phase(header.phase);
        if header.scheduled_us < online_since_us {
            return statistics.catch_up_time.record_duration(now_us.saturating_sub(online_since_us));
        }
        let latency_us = now_us.saturating_sub(header.scheduled_us);
        statistics.get_delivery_latency(delivery.class).record_duration(latency_us);
        let is_undisturbed = !self.has_been_offline.load(Relaxed);
        if is_undisturbed {
            statistics.undisturbed_latency.record_duration(latency_us);
            if delivery.group != HOT_GROUP {
                statistics.other_group_latency.record_duration(latency_us);
            }
        }
        let second = recorder.measurements.get_second(header.scheduled_us);
        second.max_delivery_latency_us = second.max_delivery_latency_us.max(latency_us);
        second.late_count += u64::from(latency_us > self.shared.latency_limit_us);
        if delivery.class == SizeClass::LARGE {
            let max_latency_us = recorder
                .completions
                .entry((delivery.group, delivery.sequence, header.phase, is_undisturbed))
                .or_default();
            *max_latency_us = latency_us.max(*max_latency_us);
        }
    }
}

pub fn create_group_name(workload: &Workload, group: u32) -> GroupName {
    workload.format_group_name(group).parse().expect("the name has at most 22 bytes")
}

//! The protocol state that a client's handles share with its driver task. It performs no I/O.

use crate::{
    ClientOptions,
    acks::AckTable,
    calls::{CallResult, CallTable, RETRY_DELAY, get_ack_position},
    clock::CLOCK_ID,
    inbox::{Inbox, InboxItem, START_COMMAND_ID},
};
use bytes::Buf;
use listcast_frames::{Command, Reply, ServerItem, binary};
use listcast_group::{ErrorCode, Event, GroupName, OperationError, Response, Sequence, SessionId, SubscribeOptions};
use std::{collections::VecDeque, sync::LazyLock, task::Waker, time::Duration};
use tokio::{
    sync::{oneshot, watch},
    time::Instant,
};

/// A frame is closed once it has this size.
const TARGET_FRAME_BYTES: usize = 64 << 10;
/// A `subscribe` waits for earlier ack requests, but no longer than this after the last one was answered.
const ACK_WAIT_TIMEOUT: Duration = Duration::from_secs(1);
/// A full window of ack requests is emptied after this time, because they may all be for a silent shard.
const ACK_WINDOW_TIMEOUT: Duration = Duration::from_millis(250);
/// The longest time for which a shared subscription's release or `unsubscribe` waits for its handlers.
const HANDOVER_TIMEOUT: Duration = Duration::from_secs(60);
const PROBE_ID: u64 = 1;

/// Whether a client's operations reach an admitted node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum ConnectionState {
    /// The node is unreachable or not admitted, for the given cause. Operations wait within their timeouts.
    Connecting(String),
    /// The node is admitted.
    Connected,
    /// The node's token, identity or cluster has changed. This state is final.
    Failed(OperationError),
    /// The client is closed. This state is final.
    Closed,
}

/// Each connection first waits until its node is admitted. Otherwise the node could refuse one call and accept the next.
enum Admission {
    ProbeAt(Instant),
    Probing,
    Admitted,
}

/// Public only for the simulator.
#[doc(hidden)]
pub struct State {
    pub driver_waker: Waker,
    pub connection_state: watch::Sender<ConnectionState>,
    pub cluster_id: Option<String>,
    /// Set once the client is closed or has failed permanently.
    pub close_result: Option<Result<(), OperationError>>,
    options: ClientOptions,
    calls: CallTable,
    acks: AckTable,
    /// The last subscription. After its end, handlers may still acknowledge its messages.
    inbox: Option<Inbox>,
    /// Frames that precede the next commands: the pages of cursors, and their subscribe command.
    queued_frames: VecDeque<Vec<u8>>,
    is_unsubscribe_due: bool,
    handover_deadline: Option<Instant>,
    ack_wait_deadline: Option<Instant>,
    ack_window_deadline: Option<Instant>,
    last_id: u64,
    /// The first session that the node issued. It outlives connections and restarts of the node.
    session: Option<SessionId>,
    admission: Admission,
    ack_deadline: Option<Instant>,
    /// When the acks were last written, or made due by [`Self::expedite_acks`].
    ack_write_time: Instant,
    /// Why new operations are refused: the client is closing, or has failed permanently.
    refusal: Option<OperationError>,
    /// The end of the time that a closing client allows for its last acks.
    close_deadline: Option<Instant>,
}

/// The methods that the application's handles call.
impl State {
    pub fn new(now: Instant, options: &ClientOptions) -> Self {
        Self {
            driver_waker: Waker::noop().clone(),
            connection_state: watch::Sender::new(ConnectionState::Connecting("the node did not answer".into())),
            cluster_id: options.cluster_id.clone(),
            close_result: None,
            options: options.clone(),
            calls: CallTable::new(options.max_pending_operations, options.max_pending_bytes),
            acks: AckTable::default(),
            inbox: None,
            queued_frames: VecDeque::new(),
            is_unsubscribe_due: false,
            handover_deadline: None,
            ack_wait_deadline: None,
            ack_window_deadline: None,
            last_id: START_COMMAND_ID,
            session: None,
            admission: Admission::ProbeAt(now),
            ack_deadline: None,
            ack_write_time: now,
            refusal: None,
            close_deadline: None,
        }
    }

    pub fn start_call(
        &mut self,
        command: Command,
        now: Instant,
        timeout: Duration,
    ) -> Result<oneshot::Receiver<CallResult>, OperationError> {
        let (id, ack) = (self.allocate_id()?, get_ack_position(&command));
        let receiver = self.calls.insert_call(id, command, now, timeout)?;
        if ack.is_some_and(|(group, sequence)| self.mark_delivered(&group, 0, sequence)) {
            self.calls.record_attempt(id);
        }
        Ok(receiver)
    }

    /// Marks a range of sequences as processed. A cumulative ack has `first_sequence` 0.
    pub fn record_processed(&mut self, group: &GroupName, first_sequence: Sequence, last_sequence: Sequence) {
        if self.is_finished() {
            return tracing::error!(?group, last_sequence, "an ack after the client's end is not saved");
        }
        if !self.mark_delivered(group, first_sequence, last_sequence) && first_sequence == 0 {
            self.acks.record_request(group.clone(), last_sequence);
            self.schedule_acks(Instant::now());
        }
    }

    /// Marks a range as processed. Returns false, without an effect, if the subscription has not delivered it.
    fn mark_delivered(&mut self, group: &GroupName, first_sequence: Sequence, last_sequence: Sequence) -> bool {
        let Some(inbox) = &mut self.inbox else { return false };
        let Some(progress) =
            inbox.get_message_progress(group, last_sequence).filter(|progress| progress.has_delivered(last_sequence))
        else {
            return false;
        };
        // The node refuses an ack without an ID beyond the messages that it has received.
        let sequence = progress
            .mark_processed(first_sequence, last_sequence)
            .map(|sequence| sequence.min(progress.get_delivered_sequence()));
        let event_id = progress.acked_event_id;
        if let Some(sequence) = sequence {
            self.record_ack(group, sequence, event_id);
        }
        self.advance_handover(group);
        true
    }

    fn advance_handover(&mut self, group: &GroupName) {
        if self.inbox.as_mut().is_some_and(|inbox| inbox.advance_handover(group)) {
            self.driver_waker.wake_by_ref();
        }
    }

    /// Marks everything up to an ack that the shard has accepted, including the events that are still unread.
    fn confirm_ack(&mut self, group: &GroupName, sequence: Sequence) {
        self.inbox.iter_mut().for_each(|inbox| inbox.confirm_earlier_ack(group, sequence));
        if let Some(progress) = self.inbox.as_mut().and_then(|inbox| inbox.get_or_create_progress(group))
            && sequence > progress.processed_sequence
        {
            progress.mark_processed(0, sequence);
            let last_sequence = sequence.min(progress.verified_sequence);
            self.mark_delivered(group, 0, last_sequence);
        }
    }

    /// Acknowledges the membership events of `group` up to `event_id`.
    pub fn ack_event(&mut self, group: &GroupName, event_id: u64) {
        if let Some(progress) = self.inbox.as_mut().and_then(|inbox| inbox.get_progress(group)) {
            progress.has_unprocessed_event &= event_id < progress.event_id;
            progress.acked_event_id = progress.acked_event_id.max(event_id.min(progress.event_id));
        }
        self.record_ack(group, 0, event_id);
        self.advance_handover(group);
    }

    pub fn record_ack(&mut self, group: &GroupName, sequence: Sequence, event_id: u64) {
        self.acks.record_ack(group, sequence, event_id);
        if self.ack_deadline.is_none() {
            self.schedule_acks(compute_aligned_deadline(self.options.ack_delay));
        }
    }

    pub fn start_subscription(&mut self, options: SubscribeOptions) -> Result<u64, OperationError> {
        self.open_inbox(options, false)
    }

    pub(crate) fn open_inbox(&mut self, options: SubscribeOptions, is_shared: bool) -> Result<u64, OperationError> {
        let id = self.allocate_id()?;
        if let Some(inbox) = self.inbox.as_mut().filter(|inbox| !inbox.has_ended()) {
            if !options.takeover {
                return Err(OperationError::refused(ErrorCode::SubscriberExists, "this client has a subscription"));
            }
            inbox.wake_application();
            // The node would keep the previous subscriber if it refuses the new one.
            self.is_unsubscribe_due = true;
        }
        // Without an `unsubscribe`, the node asks the new subscription to release the groups of the running handlers.
        self.is_unsubscribe_due &=
            !is_shared || self.inbox.as_ref().is_none_or(|inbox| inbox.draining_groups.is_empty());
        self.inbox =
            Some(Inbox::new(id, options, is_shared, self.options.subscription_window_bytes, self.inbox.take()));
        (self.handover_deadline, self.ack_wait_deadline) = (None, None);
        Ok(id)
    }

    pub fn end_subscription(&mut self, id: u64, error: OperationError) {
        if let Some(inbox) = self.get_inbox(id).filter(|inbox| !inbox.has_ended()) {
            inbox.close(error);
            self.handover_deadline = inbox.expire_handovers(Instant::now(), HANDOVER_TIMEOUT);
            (self.is_unsubscribe_due, self.acks.is_flush_due) = (true, true);
            self.schedule_acks(Instant::now());
        }
    }

    pub(crate) fn get_inbox(&mut self, id: u64) -> Option<&mut Inbox> {
        self.inbox.as_mut().filter(|inbox| inbox.id == id)
    }

    /// Makes the pending acks due if none was written for `ack_delay` and the subscription `id` has an event, whose
    /// handler may block the driver's thread. Returns whether it did.
    pub(crate) fn expedite_acks(&mut self, id: u64) -> bool {
        let is_due = self.ack_deadline.is_some()
            && self.get_inbox(id).is_some_and(|inbox| inbox.has_events())
            && self.ack_write_time.elapsed() >= self.options.ack_delay;
        if is_due {
            self.ack_write_time = Instant::now();
            self.schedule_acks(self.ack_write_time);
        }
        is_due
    }

    /// Returns the next event of the subscription `id`.
    pub fn take_event(&mut self, id: u64) -> Option<Event> {
        let inbox = self.inbox.as_mut().filter(|inbox| inbox.id == id)?;
        let event = inbox.take_event(&mut self.acks);
        if inbox.is_credit_due() {
            self.driver_waker.wake_by_ref();
        }
        if let Some(Event::Joined { group, event_id, .. } | Event::Left { group, event_id, .. }) = &event
            && self.options.acks_membership_events
        {
            self.ack_event(group, *event_id);
        } else if event == Some(Event::LongAbsence) && self.options.acks_membership_events {
            self.record_ack(&listcast_group::get_absence_ack_group(), 0, 0);
        }
        event
    }

    pub fn begin_close(&mut self) {
        let error = self.refusal.get_or_insert_with(create_closed_error).clone();
        self.end_subscription(self.inbox.as_ref().map_or(0, |inbox| inbox.id), error);
        self.schedule_acks(Instant::now());
    }

    pub fn get_outage_cause(&self) -> String {
        match &*self.connection_state.borrow() {
            ConnectionState::Connecting(cause) | ConnectionState::Failed(OperationError { message: cause, .. }) => {
                cause.clone()
            }
            ConnectionState::Connected | ConnectionState::Closed => "the node did not answer".into(),
        }
    }

    fn allocate_id(&mut self) -> Result<u64, OperationError> {
        self.refusal.clone().map_or(Ok(()), Err)?;
        self.driver_waker.wake_by_ref();
        self.last_id += 1;
        Ok(self.last_id)
    }

    fn schedule_acks(&mut self, deadline: Instant) {
        self.ack_deadline = Some(self.ack_deadline.map_or(deadline, |current| current.min(deadline)));
        self.driver_waker.wake_by_ref();
    }
}

/// The methods that the driver calls.
impl State {
    pub fn is_finished(&self) -> bool {
        self.close_result.is_some()
    }

    /// Returns the first time after `now` at which [`Self::handle_timeout`] or [`Self::take_frame`] has work.
    pub fn get_deadline(&self, now: Instant) -> Option<Instant> {
        let write_deadline = if let Admission::ProbeAt(time) = self.admission { Some(time) } else { self.ack_deadline };
        let deadlines = [
            self.calls.get_next_deadline(),
            self.calls.get_retry_time(),
            self.close_deadline,
            self.handover_deadline,
            self.ack_wait_deadline,
            self.ack_window_deadline,
            write_deadline,
        ];
        deadlines.into_iter().flatten().filter(|deadline| *deadline > now).min()
    }

    /// Returns those of the operations that wait for the node, including a `subscribe` or a `close`.
    pub(crate) fn list_timeouts(&self) -> impl Iterator<Item = Duration> {
        let is_subscribing = self.inbox.as_ref().is_some_and(|inbox| !inbox.has_started && !inbox.has_ended());
        let timeout = (is_subscribing || self.refusal.is_some()).then_some(self.options.timeout);
        timeout.into_iter().chain(self.calls.list_timeouts())
    }

    pub fn handle_timeout(&mut self, now: Instant) {
        if self.calls.get_next_deadline().is_some_and(|deadline| deadline <= now) {
            let message = format!("the operation timed out: {}", self.get_outage_cause());
            self.calls.abandon_calls(Some(now), &OperationError::refused(ErrorCode::Unavailable, message));
        }
        if self.refusal.is_some() && self.calls.is_empty() {
            let deadline = *self.close_deadline.get_or_insert(now + self.options.timeout);
            let is_drained = self.inbox.as_ref().is_none_or(|inbox| inbox.draining_groups.is_empty());
            if (self.acks.is_empty() && is_drained) || deadline <= now {
                self.finish_close();
            }
        }
    }

    pub fn handle_disconnect(&mut self, now: Instant, cause: String) {
        self.set_connecting(cause);
        self.admission = Admission::ProbeAt(now);
        self.is_unsubscribe_due = self.inbox.as_ref().is_some_and(|inbox| !inbox.draining_groups.is_empty());
        self.queued_frames.clear();
        self.calls.mark_all_unsent();
        self.acks.handle_disconnect();
        self.ack_deadline = Some(now);
        if let Some(inbox) = &mut self.inbox {
            inbox.handle_disconnect();
        }
    }

    pub fn set_connecting(&mut self, cause: String) {
        self.set_connection_state(ConnectionState::Connecting(cause));
    }

    pub fn fail_permanently(&mut self, error: OperationError) {
        self.calls.abandon_calls(None, &error);
        self.refusal = Some(error.clone());
        self.begin_close();
        self.set_connection_state(ConnectionState::Failed(error));
        self.finish_close();
    }

    pub fn handle_driver_exit(&mut self) {
        if self.acks.has_unsent() {
            tracing::error!("the client has ended with acks that are not saved");
        }
        self.calls.abandon_calls(None, &create_closed_error());
        self.finish_close();
    }

    /// Returns the next frame to write.
    pub fn take_frame(&mut self, now: Instant) -> Option<Vec<u8>> {
        if let Some(frame) = self.queued_frames.pop_front() {
            return Some(frame);
        }
        let mut frame = Vec::new();
        match self.admission {
            Admission::Admitted => self.write_commands(now, &mut frame),
            Admission::ProbeAt(time) if time <= now => {
                self.admission = Admission::Probing;
                // Its answer precedes that of the probe, and so any change.
                self.calls.clock.request_sample(now, &mut frame);
                binary::encode_command(PROBE_ID, &Command::Session, &mut frame);
            }
            Admission::ProbeAt(_) | Admission::Probing => {
                self.calls.write_calls(now, None, &mut frame, TARGET_FRAME_BYTES);
            }
        }
        (!frame.is_empty()).then_some(frame).or_else(|| self.queued_frames.pop_front())
    }

    /// Handles a frame of the node that has arrived before `now`. An error ends the connection.
    pub fn handle_frame(&mut self, now: Instant, mut frame: impl Buf) -> Result<(), OperationError> {
        while frame.has_remaining() {
            match binary::take_server_item(&mut frame)? {
                ServerItem::Event(event) => self.push_item(InboxItem { event, is_confirmation: false }),
                ServerItem::LeftConfirmed { group, event_id } => self.push_item(InboxItem {
                    event: Event::Left { group, last_sequence: 0, event_id },
                    is_confirmation: true,
                }),
                ServerItem::Release { group } => {
                    if let Some(inbox) = &mut self.inbox {
                        inbox.begin_release(group);
                        // The next write starts the timeouts, in one pass for many releases.
                        self.handover_deadline = Some(now);
                    }
                }
                ServerItem::Result { id, reply } => self.handle_result(now, id, Ok(reply))?,
                ServerItem::Error { id, error } => self.handle_result(now, id, Err(error))?,
                ServerItem::AckError { group, sequence, error } => self.acks.handle_refusal(&group, sequence, &error),
            }
        }
        Ok(())
    }

    fn push_item(&mut self, item: InboxItem) {
        if let Some(inbox) = &mut self.inbox {
            inbox.push_item(item);
        }
    }

    fn set_connection_state(&mut self, new_state: ConnectionState) {
        self.connection_state.send_if_modified(|state| {
            let is_changed =
                *state != new_state && !matches!(state, ConnectionState::Failed(_) | ConnectionState::Closed);
            if is_changed {
                *state = new_state;
            }
            is_changed
        });
    }

    fn finish_close(&mut self) {
        let message = format!("the last acks may not be saved: {}", self.get_outage_cause());
        let unsaved_error = (!self.acks.is_empty()).then(|| OperationError::unknown(ErrorCode::Unavailable, message));
        self.close_result.get_or_insert(unsaved_error.or(self.acks.error.take()).map_or(Ok(()), Err));
        self.set_connection_state(ConnectionState::Closed);
    }

    fn write_commands(&mut self, now: Instant, frame: &mut Vec<u8>) {
        if self.handover_deadline.take_if(|deadline| *deadline <= now).is_some()
            && let Some(inbox) = &mut self.inbox
        {
            self.handover_deadline = inbox.expire_handovers(now, HANDOVER_TIMEOUT);
        }
        if self.ack_window_deadline.take_if(|deadline| *deadline <= now).is_some() {
            self.acks.clear_window();
            self.ack_deadline = Some(now);
        }
        let can_unsubscribe =
            self.is_unsubscribe_due && self.inbox.as_ref().is_none_or(|inbox| inbox.draining_groups.is_empty());
        // The acks go first: the next subscription resumes after them.
        let ack_wait = ACK_WAIT_TIMEOUT.min(self.options.timeout / 2);
        let inbox = self.inbox.as_mut().filter(|inbox| {
            inbox.has_commands()
                && (inbox.has_started
                    || !self.acks.has_requests()
                    || *self.ack_wait_deadline.get_or_insert(now + ack_wait) <= now)
        });
        if inbox.is_some()
            || self.calls.has_writable()
            || can_unsubscribe
            || self.ack_deadline.is_some_and(|deadline| deadline <= now)
        {
            self.acks.is_flush_due |= self.refusal.is_some();
            let is_complete = self.acks.write_commands(&mut self.last_id, frame, TARGET_FRAME_BYTES);
            (self.ack_deadline, self.ack_write_time) = ((!is_complete).then_some(now), now);
            if self.acks.is_window_full() {
                self.ack_window_deadline.get_or_insert(now + ACK_WINDOW_TIMEOUT);
            }
            if !is_complete {
                return;
            }
        }
        if can_unsubscribe {
            self.is_unsubscribe_due = false;
            binary::encode_command(binary::NO_ID, &Command::Unsubscribe, frame);
        }
        if let Some(inbox) = inbox {
            inbox.write_commands(frame, &mut self.queued_frames);
        }
        if self.queued_frames.is_empty() && !self.calls.is_empty() {
            self.calls.write_calls(now, self.session, frame, TARGET_FRAME_BYTES);
        }
    }

    fn handle_result(&mut self, now: Instant, id: u64, result: CallResult) -> Result<(), OperationError> {
        if id == PROBE_ID {
            self.handle_probe_result(now, result);
        } else if id == START_COMMAND_ID {
            if let (Some(inbox), Ok(Reply::Session { id, .. })) = (&mut self.inbox, result) {
                inbox.handle_start_id(id);
            }
        } else if id == CLOCK_ID {
            self.calls
                .clock
                .handle_answer(now, if let Ok(Reply::Clock(clock_us)) = result { Some(clock_us) } else { None });
        } else if let Some(inbox) = self.get_inbox(id) {
            match result {
                Ok(_) => inbox.handle_started(),
                // The node is stopping. The subscription resumes on the next connection.
                Err(error) if error.code == ErrorCode::Unavailable => return Err(error),
                Err(error) => inbox.handle_error(error),
            }
        } else if self.acks.has_command(id) {
            if let Some((group, sequence)) = self.acks.get_request(id).filter(|_| result.is_ok()) {
                self.confirm_ack(&group, sequence);
                self.ack_wait_deadline = None;
            }
            let delay = if self.acks.handle_answer(id, result.err()) { Duration::ZERO } else { RETRY_DELAY };
            self.schedule_acks(now + delay);
        } else {
            if let Ok(Reply::Response(Response::Acked { .. })) = result
                && let Some((group, sequence)) = self.calls.get_ack(id)
            {
                self.confirm_ack(&group, sequence);
            }
            self.calls.resolve_call(now, id, result);
        }
        Ok(())
    }

    fn handle_probe_result(&mut self, now: Instant, result: CallResult) {
        let Ok(Reply::Session { id, cluster_id }) = result else {
            self.admission = Admission::ProbeAt(now + RETRY_DELAY);
            return self.set_connecting(result.err().map(|error| error.message).unwrap_or_default());
        };
        let expected_id = self.cluster_id.get_or_insert_with(|| cluster_id.clone());
        if *expected_id != cluster_id {
            let message =
                format!("the node is now in cluster {cluster_id}; the cursors belong to cluster {expected_id}");
            return self.fail_permanently(OperationError::refused(ErrorCode::InvalidRequest, message));
        }
        self.session.get_or_insert(id);
        self.admission = Admission::Admitted;
        self.set_connection_state(ConnectionState::Connected);
    }
}

pub(crate) fn create_closed_error() -> OperationError {
    OperationError::refused(ErrorCode::Unavailable, "the client is closed")
}

/// Returns a time in the last eighth of `delay` that other clients also select, so that they share one wake-up.
fn compute_aligned_deadline(delay: Duration) -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(Instant::now);
    let deadline = Instant::now() + delay;
    let excess_nanos = (deadline - *ORIGIN).as_nanos().checked_rem((delay / 8).as_nanos()).unwrap_or(0);
    deadline - Duration::from_nanos(excess_nanos as u64)
}

//! The application's end of a subscription.

use crate::{
    Client,
    inbox::{Inbox, Phase},
    state::{State, create_closed_error},
};
use listcast_frames::Subscribe;
use listcast_group::{ErrorCode, Event, OperationError, Outcome};
use std::{
    future::poll_fn,
    task::Poll,
    time::{Duration, Instant},
};

/// The longest time for which a backlog keeps the client's task from running on the same thread.
const YIELD_INTERVAL: Duration = Duration::from_millis(5);

/// The events of the peer's groups. It resumes after reconnects. Dropping it unsubscribes. A shared one keeps
/// its groups until what it has returned is acknowledged, for at most 60 s.
pub struct Subscription {
    client: Client,
    id: u64,
    yield_deadline: Instant,
    /// Whether the driver has had its turn to write acks since the last value. Without a connection it writes none.
    has_expedited_acks: bool,
}

impl Subscription {
    pub(crate) async fn start(client: Client, request: Subscribe) -> Result<Self, OperationError> {
        let id = client.shared().lock_state().open_inbox(request)?;
        let mut subscription = Self { client, id, yield_deadline: Instant::now(), has_expedited_acks: false };
        let client = subscription.client.clone();
        let shared = client.shared();
        let started = subscription.wait_for_value(|state| state.get_inbox(id)?.has_started().then_some(()));
        let result = tokio::time::timeout(shared.options.timeout, started).await.unwrap_or_else(|_| {
            let message = format!("the subscription timed out: {}", shared.lock_state().get_outage_cause());
            Err(OperationError::refused(ErrorCode::Unavailable, message))
        });
        if let Err(mut error) = result {
            let mut state = shared.lock_state();
            state.end_subscription(id, create_closed_error());
            if error.code == ErrorCode::Unavailable
                && state.get_inbox(id).is_some_and(|inbox| inbox.has_requested_takeover)
            {
                error.outcome = Outcome::Unknown;
            }
            return Err(error);
        }
        Ok(subscription)
    }

    /// Returns the next event. It fails with `taken_over` once another subscriber has replaced this one, with
    /// `unavailable` once the client is closed, and with the cause of a permanent failure. It is cancel safe.
    pub async fn recv(&mut self) -> Result<Event, OperationError> {
        let id = self.id;
        self.wait_for_value(|state| state.take_event(id)).await
    }

    /// Appends between 1 and `limit` events to `events` and returns their number. It fails as [`Self::recv`] does.
    pub async fn recv_many(&mut self, events: &mut Vec<Event>, limit: usize) -> Result<usize, OperationError> {
        let id = self.id;
        self.wait_for_value(|state| {
            let initial_count = events.len();
            events.extend(std::iter::from_fn(|| state.take_event(id)).take(limit.max(1)));
            Some(events.len() - initial_count).filter(|event_count| *event_count > 0)
        })
        .await
    }

    /// Unsubscribes without waiting for the acks of what a shared subscription has returned.
    pub fn abandon(self) {
        let mut state = self.client.shared().lock_state();
        state.end_subscription(self.id, create_closed_error());
        if state.get_inbox(self.id).is_some() {
            state.abandon_handlers();
        }
    }

    /// Waits until `take_value` returns a value, or the subscription ends.
    async fn wait_for_value<T>(
        &mut self,
        mut take_value: impl FnMut(&mut State) -> Option<T>,
    ) -> Result<T, OperationError> {
        let has_backlog = self.client.shared().lock_state().get_inbox(self.id).is_some_and(|inbox| inbox.has_events());
        if has_backlog && Instant::now() > self.yield_deadline {
            tokio::task::yield_now().await;
            self.yield_deadline = Instant::now() + YIELD_INTERVAL;
        }
        poll_fn(|context| {
            let mut state = self.client.shared().lock_state();
            if !self.has_expedited_acks && state.expedite_acks(self.id) {
                self.has_expedited_acks = true;
                // This yields to the driver.
                context.waker().wake_by_ref();
                return Poll::Pending;
            }
            self.has_expedited_acks = false;
            match (take_value(&mut state), state.get_inbox(self.id)) {
                (Some(value), _) => Poll::Ready(Ok(value)),
                (None, Some(Inbox { phase: Phase::Ended(error), .. })) => Poll::Ready(Err(error.clone())),
                (None, Some(inbox)) => {
                    inbox.waker = Some(context.waker().clone());
                    Poll::Pending
                }
                (None, None) => {
                    let message = "another subscription of this client took over";
                    Poll::Ready(Err(OperationError::refused(ErrorCode::TakenOver, message)))
                }
            }
        })
        .await
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.client.shared().lock_state().end_subscription(self.id, create_closed_error());
    }
}

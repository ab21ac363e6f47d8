//! The application's end of a subscription.

use crate::{Client, inbox::Inbox};
use listcast_group::{ErrorCode, Event, OperationError, SubscribeOptions};
use std::{
    future::poll_fn,
    task::{Poll, Waker},
};

/// The events of all of the peer's groups. It resumes after reconnects. Dropping it unsubscribes.
pub struct Subscription {
    client: Client,
    id: u64,
}

impl Subscription {
    pub(crate) async fn start(client: Client, options: SubscribeOptions) -> Result<Self, OperationError> {
        let id = client.shared().lock_state().start_subscription(options)?;
        let subscription = Self { client, id };
        let shared = subscription.client.shared();
        shared.writer_signal.notify_one();
        let started = subscription.wait_for_inbox(Inbox::poll_started);
        tokio::time::timeout(shared.options.timeout, started).await.unwrap_or_else(|_| {
            let message = format!("the subscription timed out: {}", shared.lock_state().get_outage_cause());
            Err(OperationError::refused(ErrorCode::Unavailable, message))
        })?;
        Ok(subscription)
    }

    /// Returns the next event. It fails with `taken_over` once another subscriber has replaced this one, and with
    /// `unavailable` once the client is closed. It is cancel safe.
    pub async fn recv(&mut self) -> Result<Event, OperationError> {
        self.wait_for_inbox(|inbox, waker| match inbox.take_event() {
            Some(event) => Poll::Ready(Ok(event)),
            None => inbox.poll_error(waker).map(Err),
        })
        .await
    }

    /// Appends between 1 and `limit` events to `events` and returns their number. It fails as [`Self::recv`] does.
    pub async fn recv_many(&mut self, events: &mut Vec<Event>, limit: usize) -> Result<usize, OperationError> {
        self.wait_for_inbox(|inbox, waker| {
            let initial_count = events.len();
            events.extend(std::iter::from_fn(|| inbox.take_event()).take(limit.max(1)));
            match events.len() - initial_count {
                0 => inbox.poll_error(waker).map(Err),
                event_count => Poll::Ready(Ok(event_count)),
            }
        })
        .await
    }

    async fn wait_for_inbox<T>(
        &self,
        mut poll_inbox: impl FnMut(&mut Inbox, &Waker) -> Poll<Result<T, OperationError>>,
    ) -> Result<T, OperationError> {
        let shared = self.client.shared();
        tokio::task::coop::cooperative(poll_fn(|context| {
            let mut state = shared.lock_state();
            let Some(inbox) = state.get_inbox(self.id) else {
                let message = "another subscription of this client took over";
                return Poll::Ready(Err(OperationError::refused(ErrorCode::TakenOver, message)));
            };
            let result = poll_inbox(inbox, context.waker());
            if inbox.is_credit_due() {
                shared.writer_signal.notify_one();
            }
            result
        }))
        .await
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        let shared = self.client.shared();
        shared.lock_state().end_subscription(self.id);
        shared.writer_signal.notify_one();
    }
}

//! The two ends of a subscription, with a small buffer between them.

use crate::Node;
use crate::inbox::Command;
use listcast_group::{ErrorCode, Event, OperationError, SubscribeOptions};
use std::sync::{Arc, OnceLock};
use tokio::sync::mpsc;

const BUFFERED_EVENT_COUNT: usize = 256;

/// The events of all of a peer's groups. Dropping it unsubscribes.
///
/// It ends with `taken_over` when another subscription takes over, and with `unavailable` when the node stops or has to
/// be admitted again. To continue without repeats, subscribe with the cursors of the processed messages.
pub struct Subscription {
    events: mpsc::Receiver<Event>,
    takeover_error: Arc<OnceLock<OperationError>>,
    node: Node,
}

/// The event loop's end of a [`Subscription`].
pub(crate) struct Subscriber {
    events: mpsc::Sender<Event>,
    takeover_error: Arc<OnceLock<OperationError>>,
    /// Whether the peer may have events that did not fit in the buffer.
    is_blocked: bool,
}

impl Node {
    /// Subscribes to all of this peer's groups. A second subscription is refused unless `options.takeover` is set.
    pub async fn subscribe(&self, options: SubscribeOptions) -> Result<Subscription, OperationError> {
        let (sender, receiver) = mpsc::channel(BUFFERED_EVENT_COUNT);
        let takeover_error = Arc::<OnceLock<_>>::default();
        let subscriber = Subscriber { events: sender, takeover_error: takeover_error.clone(), is_blocked: false };
        self.call(|reply| Command::Subscribe(options, subscriber, reply)).await?;
        Ok(Subscription { events: receiver, takeover_error, node: self.clone() })
    }
}

impl Subscription {
    /// Returns the next event, or why the subscription has ended. Cancel safe.
    pub async fn recv(&mut self) -> Result<Event, OperationError> {
        self.check_takeover()?;
        self.events.recv().await.ok_or_else(|| self.get_end_error())
    }

    /// Appends 1 to `limit` events to `buffer` and returns their number, or why the subscription has ended.
    /// Cancel safe.
    pub async fn recv_many(&mut self, buffer: &mut Vec<Event>, limit: usize) -> Result<usize, OperationError> {
        self.check_takeover()?;
        match self.events.recv_many(buffer, limit.max(1)).await {
            0 => Err(self.get_end_error()),
            event_count => Ok(event_count),
        }
    }

    /// After a takeover, the buffered events belong to the new subscription.
    fn check_takeover(&self) -> Result<(), OperationError> {
        self.takeover_error.get().cloned().map_or(Ok(()), Err)
    }

    fn get_end_error(&self) -> OperationError {
        let create_error = || OperationError::refused(ErrorCode::Unavailable, "the node stopped or restarted");
        self.check_takeover().err().unwrap_or_else(create_error)
    }
}

impl Drop for Subscription {
    fn drop(&mut self) {
        self.events.close();
        self.node.wake_event_loop();
    }
}

impl Subscriber {
    pub(crate) fn is_closed(&self) -> bool {
        self.events.is_closed()
    }

    /// Moves events from `poll_event` to the buffer while it has room, and returns their number.
    pub(crate) fn forward_events(&mut self, mut poll_event: impl FnMut() -> Option<Event>) -> usize {
        let capacity = self.events.capacity();
        let mut event_count = 0;
        for event in std::iter::from_fn(&mut poll_event).take(capacity) {
            // This is the only sender, so a send fails only if the subscription has been dropped.
            drop(self.events.try_send(event));
            event_count += 1;
        }
        self.is_blocked = event_count == capacity;
        event_count
    }

    /// Returns when a buffer that was full is half empty. Cancel safe.
    pub(crate) async fn wait_for_room(&self) {
        if self.is_blocked {
            drop(self.events.reserve_many(BUFFERED_EVENT_COUNT / 2).await);
        } else {
            std::future::pending().await
        }
    }

    pub(crate) fn end_by_takeover(self) {
        self.takeover_error
            .get_or_init(|| OperationError::refused(ErrorCode::TakenOver, "another subscriber took over"));
    }
}

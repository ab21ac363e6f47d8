//! Skips the polls of a source that has not woken its task.

use futures_util::task::AtomicWaker;
use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    task::{Context, Poll, Wake, Waker},
};

/// The waker of one of a task's sources, for which even a pending poll is expensive.
#[derive(Default)]
pub(super) struct WakeFlag {
    /// Whether the source's last poll was pending, and it has not woken the task since.
    is_pending: AtomicBool,
    task_waker: AtomicWaker,
}

impl WakeFlag {
    /// Calls `poll_source`, unless it is known to be pending.
    pub fn poll_if_woken<T>(
        self: &Arc<Self>,
        context: &Context<'_>,
        poll_source: impl FnOnce(&mut Context<'_>) -> Poll<T>,
    ) -> Poll<T> {
        self.task_waker.register(context.waker());
        if self.is_pending.swap(true, Ordering::AcqRel) {
            return Poll::Pending;
        }
        let poll = poll_source(&mut Context::from_waker(&Waker::from(self.clone())));
        if poll.is_ready() {
            self.is_pending.store(false, Ordering::Release);
        }
        poll
    }
}

impl Wake for WakeFlag {
    fn wake(self: Arc<Self>) {
        self.is_pending.store(false, Ordering::Release);
        self.task_waker.wake();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn source_is_polled_only_after_a_wake_up_or_a_value() {
        let (flag, mut poll_count) = (Arc::<WakeFlag>::default(), 0);
        let (sender, mut receiver) = tokio::sync::mpsc::unbounded_channel();
        let mut poll_receiver = || {
            flag.poll_if_woken(&Context::from_waker(Waker::noop()), |context| {
                poll_count += 1;
                receiver.poll_recv(context)
            })
        };
        assert_eq!([(); 3].map(|()| poll_receiver()), [Poll::Pending; 3]);
        [1, 2].into_iter().for_each(|value| sender.send(value).unwrap());
        let expected = [Poll::Ready(Some(1)), Poll::Ready(Some(2)), Poll::Pending, Poll::Pending];
        assert_eq!([(); 4].map(|()| poll_receiver()), expected);
        assert_eq!(poll_count, 4);
    }
}

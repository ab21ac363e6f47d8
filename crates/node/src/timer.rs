//! The monotonic clock and the event loop's only timer.

use listcast_wire::Time;
use std::io;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

/// Deadlines are rounded up to a multiple of this, so that close ones share a wake-up and a system call.
const GRANULARITY_MICROSECONDS: u64 = 250;

pub(crate) struct Timer {
    origin: Instant,
    deadline: Option<Time>,
    alarm: Alarm,
}

impl Timer {
    pub(crate) fn new() -> io::Result<Self> {
        Ok(Self { origin: Instant::now(), deadline: None, alarm: Alarm::new()? })
    }

    pub(crate) fn get_time(&self) -> Time {
        Time::default() + self.origin.elapsed()
    }

    /// Replaces the deadline. This is free if the rounded deadline is unchanged.
    pub(crate) fn set_deadline(&mut self, deadline: Option<Time>) {
        let deadline = deadline.and_then(|time| time.0.checked_next_multiple_of(GRANULARITY_MICROSECONDS)).map(Time);
        if deadline != self.deadline {
            self.deadline = deadline;
            self.alarm.set_delay(deadline.map(|deadline| deadline - self.get_time()));
        }
    }

    /// It may be ready early once after the deadline was replaced.
    pub(crate) fn poll_expired(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.alarm.poll_expired(context).map(|()| self.deadline = None)
    }
}

/// A timerfd, which costs one wake-up per expiry. See `journal/event-loop-timer.md` for the cost of tokio's timer.
#[cfg(target_os = "linux")]
struct Alarm(tokio::io::unix::AsyncFd<std::os::fd::OwnedFd>);

#[cfg(target_os = "linux")]
impl Alarm {
    #[allow(deprecated, reason = "the replacement is unsafe; an OwnedFd owns one descriptor, as both require")]
    fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        let descriptor = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        tokio::io::unix::AsyncFd::with_interest(descriptor, tokio::io::Interest::READABLE).map(Self)
    }

    fn set_delay(&mut self, delay: Option<Duration>) {
        use rustix::time::{Itimerspec, TimerfdTimerFlags, Timespec, timerfd_settime};
        // A zero value disarms the timer.
        let delay = delay.map(|delay| delay.max(Duration::from_nanos(1)));
        let it_value = delay.and_then(|delay| Timespec::try_from(delay).ok()).unwrap_or_default();
        timerfd_settime(
            &self.0,
            TimerfdTimerFlags::empty(),
            &Itimerspec { it_interval: Timespec::default(), it_value },
        )
        .expect("the descriptor and the delay are valid");
    }

    fn poll_expired(&mut self, context: &mut Context<'_>) -> Poll<()> {
        // The descriptor is edge-triggered and `timerfd_settime` resets its counter, so it need not be read.
        self.0.poll_read_ready(context).map(|guard| guard.into_iter().for_each(|mut guard| guard.clear_ready()))
    }
}

#[cfg(not(target_os = "linux"))]
struct Alarm(Option<std::pin::Pin<Box<tokio::time::Sleep>>>);

#[cfg(not(target_os = "linux"))]
impl Alarm {
    fn new() -> io::Result<Self> {
        Ok(Self(None))
    }

    fn set_delay(&mut self, delay: Option<Duration>) {
        self.0 = delay.map(|delay| Box::pin(tokio::time::sleep(delay)));
    }

    fn poll_expired(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.0.as_mut().map_or(Poll::Pending, |sleep| sleep.as_mut().poll(context)).map(|()| self.0 = None)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn timer_expires_at_each_new_deadline() {
        let mut timer = Timer::new().unwrap();
        for delay_milliseconds in [2, 0, 0, 5] {
            timer.set_deadline(Some(Time(u64::MAX / 2)));
            let deadline = timer.get_time() + Duration::from_millis(delay_milliseconds);
            timer.set_deadline(Some(deadline));
            std::future::poll_fn(|context| timer.poll_expired(context)).await;
            assert!(timer.get_time() >= deadline);
        }
    }
}

//! Lets fetches yield to the live multicasts that they delay on a congested link.
//!
//! A multicast crosses a site's link once. If it is late, each member there fetches a copy, which delays the next ones further.
//! See `journal/bug-842-small-site-never-catches-up.md`.

use listcast_directory::Context;
use listcast_wire::Time;
use std::time::Duration;

/// No backlog is fetched for this long after a late multicast, because more are queued behind it.
const PAUSE_DURATION: Duration = Duration::from_millis(250);
/// An answer has taken the link for at most the duration of its fetch. A link that is four fifths full makes that up in this many
/// such durations. Multicasts that are late after that have another cause, so fetches keep a fifth of the time.
const DRAIN_FACTOR: u32 = 4;
/// For this long after a pause, the backlogs count as limited to what the live traffic leaves of the link.
const YIELD_DURATION: Duration = Duration::from_secs(30);
/// Added to the limits of the buffers meanwhile. A discarded multicast would have to be fetched from that remainder too.
const EXTRA_BUFFER_BYTES: usize = 13 << 20;

#[derive(Clone, Copy, Default)]
pub(super) struct LivePriority {
    pause_end_time: Option<Time>,
    /// The answers so far delay no multicast after this time.
    drain_end_time: Time,
}

impl LivePriority {
    /// Records a multicast that its primary has already announced, and that waits for no other message.
    pub fn record_late_multicast(&mut self, context: &Context) {
        if context.now < context.network.congested_until {
            self.pause_end_time = Some(context.now + PAUSE_DURATION);
        }
    }

    pub fn record_answer(&mut self, now: Time, fetch_duration: Duration) {
        self.drain_end_time = self.drain_end_time.max(now + fetch_duration * DRAIN_FACTOR);
    }

    pub fn get_pause_end(&self, now: Time) -> Option<Time> {
        self.pause_end_time.map(|time| time.min(self.drain_end_time)).filter(|&time| now < time)
    }

    pub fn remove_expired_pause(&mut self, now: Time) {
        self.pause_end_time.take_if(|time| now - *time >= YIELD_DURATION);
    }

    pub fn is_yielding(&self) -> bool {
        self.pause_end_time.is_some()
    }

    pub fn get_extra_buffer_bytes(&self) -> usize {
        if self.is_yielding() { EXTRA_BUFFER_BYTES } else { 0 }
    }
}

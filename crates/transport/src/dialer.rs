//! Addresses that have frames waiting for a handshake.

use crate::QueueFull;
use crate::send_queue::SendQueue;
use crate::sender::GIVE_UP_TIMEOUT;
use bytes::Bytes;
use listcast_wire::{Backoff, Lane, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

/// At the limit, frames to further addresses are refused.
const MAX_DIALS: usize = 4096;
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(800);

struct Dial {
    queue: SendQueue,
    started_at: Time,
    retry_at: Time,
    backoff: Backoff,
}

pub(crate) enum DialTimeout {
    Retry { address: SocketAddr, attempt_count: u32 },
    GiveUp(SocketAddr),
}

#[derive(Default)]
pub(crate) struct Dialer {
    dials: BTreeMap<SocketAddr, Box<Dial>>,
    timers: BTreeSet<(Time, SocketAddr)>,
}

impl Dialer {
    /// Queues `frame`, and returns whether that started a new dial.
    pub fn push_frame(
        &mut self,
        now: Time,
        address: SocketAddr,
        lane: Lane,
        frame: Bytes,
        total_bytes: &mut usize,
    ) -> Result<bool, QueueFull> {
        if let Some(dial) = self.dials.get_mut(&address) {
            return dial.queue.push_frame(lane, frame, total_bytes).map(|()| false);
        }
        if self.dials.len() >= MAX_DIALS {
            return Err(QueueFull);
        }
        let mut dial = Dial {
            queue: SendQueue::default(),
            started_at: now,
            retry_at: now + MIN_RETRY_INTERVAL,
            backoff: Backoff::default(),
        };
        dial.queue.push_frame(lane, frame, total_bytes)?;
        self.timers.insert((dial.retry_at, address));
        self.dials.insert(address, Box::new(dial));
        Ok(true)
    }

    /// Ends the dial to `address`, if any, and returns its frames.
    pub fn take_frames(&mut self, address: SocketAddr, total_bytes: &mut usize) -> Vec<(Lane, Bytes)> {
        let Some(mut dial) = self.dials.remove(&address) else { return Vec::new() };
        self.timers.remove(&(dial.retry_at, address));
        dial.queue.take_frames(total_bytes).collect()
    }

    pub fn deadline(&self) -> Option<Time> {
        // An emptied set keeps its root node, which would be a cache miss.
        if self.timers.is_empty() { None } else { self.timers.first().map(|&(deadline, _)| deadline) }
    }

    pub fn pop_timeout(&mut self, now: Time) -> Option<DialTimeout> {
        self.deadline().filter(|&deadline| deadline <= now)?;
        let (_, address) = self.timers.pop_first()?;
        let dial = self.dials.get_mut(&address)?;
        if now - dial.started_at >= GIVE_UP_TIMEOUT {
            return Some(DialTimeout::GiveUp(address));
        }
        dial.retry_at = now + dial.backoff.next_delay(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
        self.timers.insert((dial.retry_at, address));
        Some(DialTimeout::Retry { address, attempt_count: dial.backoff.attempt_count() })
    }
}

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
/// Beyond this total for one address, unreliable frames are queued like reliable ones.
const MAX_UNRELIABLE_BYTES: usize = 1024;
const MIN_RETRY_INTERVAL: Duration = Duration::from_millis(100);
const MAX_RETRY_INTERVAL: Duration = Duration::from_millis(800);

#[derive(Default)]
struct Dial {
    queue: SendQueue,
    /// Without duplicates. In `queue`, they would be retransmitted after the handshake.
    unreliable_frames: Vec<Bytes>,
    started_at: Time,
    retry_at: Time,
    backoff: Backoff,
    /// Whether a frame was queued since the last hello.
    has_new_frame: bool,
    repetition_count: u32,
}

impl Dial {
    fn push_frame(&mut self, lane: Lane, frame: Bytes, total_bytes: &mut usize) -> Result<(), QueueFull> {
        if lane == Lane::Unreliable {
            self.unreliable_frames.retain(|earlier| *earlier != frame);
            if self.unreliable_frames.iter().chain([&frame]).map(Bytes::len).sum::<usize>() <= MAX_UNRELIABLE_BYTES {
                self.unreliable_frames.push(frame);
                return Ok(());
            }
        }
        self.queue.push_frame(lane, frame, total_bytes)
    }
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
            dial.has_new_frame = true;
            return dial.push_frame(lane, frame, total_bytes).map(|()| false);
        }
        if self.dials.len() >= MAX_DIALS {
            return Err(QueueFull);
        }
        let mut dial = Dial { started_at: now, retry_at: now + MIN_RETRY_INTERVAL, ..Dial::default() };
        dial.push_frame(lane, frame, total_bytes)?;
        self.timers.insert((dial.retry_at, address));
        self.dials.insert(address, Box::new(dial));
        Ok(true)
    }

    /// Ends the dial to `address`, if any, and returns its frames.
    pub fn take_frames(&mut self, address: SocketAddr, total_bytes: &mut usize) -> Vec<(Lane, Bytes)> {
        let Some(mut dial) = self.dials.remove(&address) else { return Vec::new() };
        self.timers.remove(&(dial.retry_at, address));
        let unreliable_frames = dial.unreliable_frames.into_iter().map(|frame| (Lane::Unreliable, frame));
        dial.queue.take_frames(total_bytes).chain(unreliable_frames).collect()
    }

    /// Returns each address that has not answered, and the number of its repeated hellos.
    pub fn list_dials(&self) -> Vec<(SocketAddr, u32)> {
        self.dials.iter().map(|(&address, dial)| (address, dial.repetition_count)).collect()
    }

    pub fn deadline(&self) -> Option<Time> {
        // An emptied set keeps its root node, which would be a cache miss.
        if self.timers.is_empty() { None } else { self.timers.first().map(|&(deadline, _)| deadline) }
    }

    /// An unreliable frame causes at most one hello, so that its sender's backoff governs the load on `address`.
    pub fn pop_timeout(&mut self, now: Time) -> Option<DialTimeout> {
        loop {
            self.deadline().filter(|&deadline| deadline <= now)?;
            let (_, address) = self.timers.pop_first()?;
            let dial = self.dials.get_mut(&address)?;
            if now - dial.started_at >= GIVE_UP_TIMEOUT {
                return Some(DialTimeout::GiveUp(address));
            }
            dial.retry_at = now + dial.backoff.next_delay(MIN_RETRY_INTERVAL, MAX_RETRY_INTERVAL);
            self.timers.insert((dial.retry_at, address));
            if std::mem::take(&mut dial.has_new_frame) || dial.queue.has_frames() {
                dial.repetition_count += 1;
                return Some(DialTimeout::Retry { address, attempt_count: dial.repetition_count });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unreliable_frame_causes_one_hello_and_stays_unreliable() {
        let (mut dialer, address, frame) = (Dialer::default(), ([127, 0, 0, 1], 1).into(), Bytes::from("frame"));
        let get_time = |milliseconds| Time::default() + Duration::from_millis(milliseconds);
        assert!(dialer.push_frame(get_time(0), address, Lane::Unreliable, frame.clone(), &mut 0).unwrap());
        assert_eq!((0..1000).filter_map(|time| dialer.pop_timeout(get_time(time))).count(), 0);
        assert!(!dialer.push_frame(get_time(1000), address, Lane::Unreliable, frame.clone(), &mut 0).unwrap());
        assert_eq!((1000..4000).filter_map(|time| dialer.pop_timeout(get_time(time))).count(), 1);
        assert_eq!(dialer.take_frames(address, &mut 0), [(Lane::Unreliable, frame)]);
    }
}

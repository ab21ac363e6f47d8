//! The hellos of new neighbors that wait for their key agreements. See `journal/readmission.md`.
//!
//! A handshake costs as much CPU time as dozens of packets. While a starting fleet greets a controller, its Raft messages and
//! the requests of earlier neighbors must not wait behind all those hellos.

use crate::route::Route;
use listcast_wire::{PeerId, Time};
use rustc_hash::FxHashSet;
use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

/// A new neighbor costs a signature check and a key agreement, so a process accepts one in this time on average.
const INTRODUCTION_INTERVAL: Duration = Duration::from_micros(250);
/// New neighbors are accepted without that interval until it adds up to this.
const BURST_DURATION: Duration = INTRODUCTION_INTERVAL.saturating_mul(2048);
/// The limit on the key agreements for hellos between two batches of datagrams.
const MIN_BATCH_LIMIT: usize = 16;
/// A large batch raises that limit. Peers that are not admitted cause much of a leader's backlog, so it must go on admitting.
const DATAGRAMS_PER_HELLO: usize = 8;
/// A hello is dropped after this time, which is shorter than the life of its challenge. Its sender repeats it.
const HELLO_LIFETIME: Duration = Duration::from_secs(3);
/// The hellos that can be answered within [`HELLO_LIFETIME`].
const MAX_HELLO_COUNT: usize = (HELLO_LIFETIME.as_micros() / INTRODUCTION_INTERVAL.as_micros()) as usize;

pub(crate) struct QueuedHello {
    pub arrival_time: Time,
    /// The peer that the hello claims to come from.
    pub peer_id: PeerId,
    pub exchange_key: [u8; 32],
    pub from: SocketAddr,
    pub return_route: Route,
    pub datagram: Box<[u8]>,
}

#[derive(Default)]
pub(crate) struct HelloQueue {
    /// The hellos that [`Self::rank_hellos`] has not seen. They are the last of the regular ones.
    unranked_hellos: VecDeque<QueuedHello>,
    regular_hellos: VecDeque<QueuedHello>,
    /// These go first, and do not wait for the budget.
    urgent_hellos: VecDeque<QueuedHello>,
    /// The keys of all queued hellos. A process has one, so its repetitions and their replays take no room.
    exchange_keys: FxHashSet<[u8; 32]>,
    /// When the token bucket will have refilled. Only completed handshakes use it up, so replayed hellos cannot.
    budget_full_time: Time,
    batch_time: Time,
    batch_hello_count: usize,
    /// The size of the latest batch.
    datagram_count: usize,
}

impl HelloQueue {
    /// Returns whether a new hello may be answered without waiting, and counts it if so.
    pub fn try_skip_queue(&mut self, now: Time) -> bool {
        self.exchange_keys.is_empty() && self.get_budget_time() <= now && self.try_count_hello(now)
    }

    fn try_count_hello(&mut self, now: Time) -> bool {
        if std::mem::replace(&mut self.batch_time, now) != now {
            self.batch_hello_count = 0;
        }
        self.batch_hello_count = self.batch_hello_count.saturating_add(1);
        self.batch_hello_count <= self.get_batch_limit()
    }

    fn get_budget_time(&self) -> Time {
        Time(self.budget_full_time.0.saturating_sub(BURST_DURATION.as_micros() as u64))
    }

    /// Charges a completed handshake.
    pub fn charge_introduction(&mut self, now: Time) {
        self.budget_full_time = self.budget_full_time.max(now) + INTRODUCTION_INTERVAL;
    }

    /// Lets the hellos keep their share of the time if the batches have `datagram_count` datagrams.
    pub fn set_batch_size(&mut self, datagram_count: usize) {
        self.datagram_count = datagram_count;
    }

    fn get_batch_limit(&self) -> usize {
        MIN_BATCH_LIMIT.max(self.datagram_count / DATAGRAMS_PER_HELLO)
    }

    pub fn push_hello(&mut self, hello: QueuedHello) {
        if self.unranked_hellos.len() < MAX_HELLO_COUNT && self.exchange_keys.insert(hello.exchange_key) {
            self.unranked_hellos.push_back(hello);
        }
    }

    /// Ranks the new hellos, and drops those for which their rank has no room.
    #[inline]
    pub fn rank_hellos(&mut self, is_urgent: impl Fn(&PeerId) -> bool) {
        while let Some(hello) = self.unranked_hellos.pop_front() {
            let hellos = if is_urgent(&hello.peer_id) { &mut self.urgent_hellos } else { &mut self.regular_hellos };
            if hellos.len() < MAX_HELLO_COUNT {
                hellos.push_back(hello);
            } else {
                self.exchange_keys.remove(&hello.exchange_key);
            }
        }
    }

    /// Returns the next hello that may be answered now.
    pub fn pop_hello(&mut self, now: Time) -> Option<QueuedHello> {
        self.rank_hellos(|_| false);
        for hellos in [&mut self.urgent_hellos, &mut self.regular_hellos] {
            while let Some(hello) = hellos.pop_front_if(|hello| now - hello.arrival_time >= HELLO_LIFETIME) {
                self.exchange_keys.remove(&hello.exchange_key);
            }
        }
        if self.exchange_keys.is_empty() {
            (self.unranked_hellos, self.regular_hellos, self.urgent_hellos, self.exchange_keys) = Default::default();
        }
        self.poll_timeout().filter(|&time| time <= now && self.try_count_hello(now))?;
        let hello = self.urgent_hellos.pop_front().or_else(|| self.regular_hellos.pop_front())?;
        self.exchange_keys.remove(&hello.exchange_key);
        Some(hello)
    }

    #[inline]
    pub fn poll_timeout(&self) -> Option<Time> {
        if self.exchange_keys.is_empty() {
            return None;
        }
        let batch_time = Time(self.batch_time.0 + u64::from(self.batch_hello_count >= self.get_batch_limit()));
        Some(if self.urgent_hellos.is_empty() { batch_time.max(self.get_budget_time()) } else { batch_time })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_queue(indexes: impl Iterator<Item = u8>) -> HelloQueue {
        let mut queue = HelloQueue::default();
        for index in indexes {
            queue.push_hello(QueuedHello {
                arrival_time: Time(0),
                peer_id: PeerId([index; 16]),
                exchange_key: [index; 32],
                from: ([127, 0, 0, 1], 1).into(),
                return_route: Route::new(),
                datagram: Box::default(),
            });
        }
        queue
    }

    fn pop_indexes(queue: &mut HelloQueue, now: Time) -> Vec<u8> {
        std::iter::from_fn(|| queue.pop_hello(now)).map(|hello| hello.exchange_key[0]).collect()
    }

    #[test]
    fn batch_answers_a_limited_number_of_hellos_and_each_process_once() {
        let mut queue = create_queue((0..20).chain(0..20));
        assert_eq!(pop_indexes(&mut queue, Time(1)), Vec::from_iter(0..16));
        assert_eq!(queue.poll_timeout(), Some(Time(2)));
        assert_eq!(pop_indexes(&mut queue, Time(2)), Vec::from_iter(16..20));
        assert_eq!(queue.poll_timeout(), None);
    }

    #[test]
    fn full_batch_of_datagrams_leaves_the_hellos_a_share() {
        let mut queue = create_queue(0..100);
        queue.set_batch_size(512);
        assert_eq!(pop_indexes(&mut queue, Time(1)).len(), 64);
    }

    #[test]
    fn only_urgent_hellos_pass_an_exhausted_budget_and_the_others_expire() {
        let mut queue = create_queue(0..20);
        queue.rank_hellos(|peer_id| peer_id.0[0] == 19);
        (0..3000).for_each(|_| queue.charge_introduction(Time(0)));
        assert_eq!(pop_indexes(&mut queue, Time(1)), [19]);
        assert_eq!(pop_indexes(&mut queue, Time(0) + HELLO_LIFETIME), [0; 0]);
        assert_eq!(queue.poll_timeout(), None);
    }
}

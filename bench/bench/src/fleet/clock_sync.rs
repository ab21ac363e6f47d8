//! Follows the clock of machine 0 with UDP probes, as NTP does.
//!
//! The reference clock was read at some time within a probe's round trip, so the offset of its midpoint is wrong by at
//! most half of the round trip, however asymmetric the path is. Drift adds to that bound until a better probe arrives.

use crate::clock::Clock;
use anyhow::{Context, Result};
use std::{
    net::{SocketAddr, UdpSocket},
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    thread,
    time::Duration,
};

/// The assumed limit of the difference between two clocks' rates.
const MAX_DRIFT: f64 = 100e-6;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const INITIAL_PROBE_COUNT: u32 = 8;
const NO_ESTIMATE: u64 = u64::MAX;

/// A request and its reply have the same size: the run's ID, the requester's time and the reference time.
type Probe = [[u8; 8]; 3];

#[derive(Clone, Copy, Debug, PartialEq)]
struct Estimate {
    offset_us: i64,
    round_trip_us: u64,
    local_time_us: u64,
}

impl Estimate {
    fn from_probe(sent_us: u64, reference_us: u64, received_us: u64) -> Self {
        let offset_us = reference_us.wrapping_sub(sent_us.midpoint(received_us)) as i64;
        Self { offset_us, round_trip_us: received_us - sent_us, local_time_us: sent_us }
    }

    fn get_error_bound_us(&self, local_time_us: u64) -> u64 {
        self.round_trip_us.div_ceil(2) + (local_time_us.saturating_sub(self.local_time_us) as f64 * MAX_DRIFT) as u64
    }
}

/// Its thread ends soon after this is dropped.
pub struct ClockSync {
    current_error_us: AtomicU64,
    max_error_us: AtomicU64,
}

impl ClockSync {
    /// Answers probes on `socket` if `reference_address` is `None`, and else keeps the offset of `clock` up to date.
    pub fn start(
        socket: UdpSocket,
        reference_address: Option<SocketAddr>,
        run_id: u64,
        clock: Arc<Clock>,
    ) -> Result<Arc<Self>> {
        let current_error_us = AtomicU64::new(reference_address.map_or(0, |_| NO_ESTIMATE));
        let sync = Arc::new(Self { current_error_us, max_error_us: AtomicU64::new(0) });
        socket.set_read_timeout(Some(PROBE_INTERVAL))?;
        let endpoint = ProbeEndpoint { socket, run_id, clock, sync: Arc::downgrade(&sync) };
        thread::Builder::new().name("bench-clock".into()).spawn(move || match reference_address {
            Some(address) => endpoint.follow_reference(address),
            None => endpoint.answer_probes(),
        })?;
        Ok(sync)
    }

    /// Waits for the first estimate, and then restarts the maximum of the error bound.
    pub async fn wait_until_synchronized(&self, timeout: Duration) -> Result<()> {
        let wait = async {
            while self.current_error_us.load(Relaxed) == NO_ESTIMATE {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        tokio::time::timeout(timeout, wait).await.context("machine 0 does not answer clock probes over UDP")?;
        self.max_error_us.store(self.current_error_us.load(Relaxed), Relaxed);
        Ok(())
    }

    pub fn get_max_error_us(&self) -> u64 {
        self.max_error_us.load(Relaxed)
    }
}

struct ProbeEndpoint {
    socket: UdpSocket,
    run_id: u64,
    clock: Arc<Clock>,
    sync: Weak<ClockSync>,
}

impl ProbeEndpoint {
    fn answer_probes(&self) {
        while self.sync.strong_count() > 0 {
            if let Some((requester_us, _, address)) = self.receive_probe() {
                self.send_probe(requester_us, self.clock.get_time_us(), address);
            }
        }
    }

    fn follow_reference(&self, address: SocketAddr) {
        let (mut best, mut reply_count): (Option<Estimate>, u32) = (None, 0);
        while let Some(sync) = self.sync.upgrade() {
            let estimate = self.measure_offset(address);
            estimate.inspect(|estimate| self.clock.round_trip_us.store(estimate.round_trip_us, Relaxed));
            reply_count += u32::from(estimate.is_some());
            let now_us = self.clock.get_local_time_us();
            let previous_error_us = best.map_or(0, |estimate| estimate.get_error_bound_us(now_us));
            best = best.into_iter().chain(estimate).min_by_key(|estimate| estimate.get_error_bound_us(now_us));
            if let Some(best) = best.filter(|_| reply_count >= INITIAL_PROBE_COUNT) {
                self.clock.set_offset_us(best.offset_us);
                sync.current_error_us.store(best.get_error_bound_us(now_us), Relaxed);
                sync.max_error_us.fetch_max(previous_error_us, Relaxed);
            }
            if estimate.is_none() || reply_count >= INITIAL_PROBE_COUNT {
                thread::sleep(PROBE_INTERVAL);
            }
        }
    }

    fn measure_offset(&self, address: SocketAddr) -> Option<Estimate> {
        let sent_us = self.clock.get_local_time_us();
        self.send_probe(sent_us, 0, address);
        // Keepalives and replies to earlier probes are skipped.
        let is_waiting = || self.clock.get_local_time_us() < sent_us + PROBE_INTERVAL.as_micros() as u64;
        let mut replies = std::iter::from_fn(|| is_waiting().then(|| self.receive_probe())).flatten();
        let (_, reference_us, _) = replies.find(|probe| probe.0 == sent_us)?;
        Some(Estimate::from_probe(sent_us, reference_us, self.clock.get_local_time_us()))
    }

    fn send_probe(&self, requester_us: u64, reference_us: u64, address: SocketAddr) {
        let probe: Probe = [self.run_id, requester_us, reference_us].map(u64::to_be_bytes);
        // A probe that cannot be sent is a lost probe.
        let _ = self.socket.send_to(probe.as_flattened(), address);
    }

    fn receive_probe(&self) -> Option<(u64, u64, SocketAddr)> {
        let mut probe = Probe::default();
        let (length, address) = self.socket.recv_from(probe.as_flattened_mut()).ok()?;
        let [run_id, requester_us, reference_us] = probe.map(u64::from_be_bytes);
        (length == size_of::<Probe>() && run_id == self.run_id).then_some((requester_us, reference_us, address))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn error_bound_covers_a_fully_asymmetric_path_and_grows_with_drift() {
        let true_offset_us = -30_000;
        for reference_local_us in [100_000u64, 108_000] {
            let estimate =
                Estimate::from_probe(100_000, reference_local_us.saturating_add_signed(true_offset_us), 108_000);
            assert!(estimate.offset_us.abs_diff(true_offset_us) <= estimate.get_error_bound_us(108_000));
            assert_eq!(estimate.get_error_bound_us(10_100_000), 5000);
        }
    }

    #[tokio::test]
    async fn follower_adopts_the_reference_offset_within_its_bound() {
        let [reference_socket, follower_socket] = [(); 2].map(|()| UdpSocket::bind("127.0.0.1:0").unwrap());
        let [reference_clock, follower_clock] = [(); 2].map(|()| Arc::new(Clock::new()));
        let address = reference_socket.local_addr().unwrap();
        reference_clock.set_offset_us(3_600_000_000);
        let _reference = ClockSync::start(reference_socket, None, 7, reference_clock.clone()).unwrap();
        let follower = ClockSync::start(follower_socket, Some(address), 7, follower_clock.clone()).unwrap();
        follower.wait_until_synchronized(Duration::from_secs(60)).await.unwrap();
        let [before_us, time_us, after_us] =
            [&reference_clock, &follower_clock, &reference_clock].map(|clock| clock.get_time_us());
        let error_us = follower.get_max_error_us() + 2;
        assert!((before_us - error_us..=after_us + error_us).contains(&time_us));
    }
}

//! Detects a connection that was dropped silently, in time to repeat the waiting operations on the next one.

use crate::{socket::Socket, state::State};
use std::{io, time::Duration};
use tokio::time::Instant;

const IDLE_INTERVAL: Duration = Duration::from_secs(5);
/// The interval of the checks while an operation waits for the node.
const WAITING_INTERVAL: Duration = Duration::from_millis(250);
/// Within these limits, a ping may take a third of the shortest timeout of the waiting operations.
const MIN_PING_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_PING_TIMEOUT: Duration = Duration::from_secs(15);

/// Pings the node after an interval without input. Any input answers the ping.
pub(crate) struct LivenessCheck {
    pub deadline: Instant,
    interval: Duration,
    /// It adds intervals instead of reading a clock, so that a blocked runtime does not end the connection.
    ping_age: Option<Duration>,
}

impl LivenessCheck {
    pub fn new(now: Instant) -> Self {
        Self { deadline: now + IDLE_INTERVAL, interval: IDLE_INTERVAL, ping_age: None }
    }

    /// Must follow the start of an operation, and the deadline. An error ends the connection.
    pub fn check_socket(&mut self, now: Instant, socket: &mut Socket, state: &State) -> io::Result<()> {
        if self.deadline > now {
            if self.interval != WAITING_INTERVAL && state.list_timeouts().next().is_some() {
                (self.deadline, self.interval) = (now + WAITING_INTERVAL, WAITING_INTERVAL);
            }
            return Ok(());
        }
        if std::mem::take(&mut socket.has_received) {
            self.ping_age = None;
        } else if let Some(ping_age) = &mut self.ping_age {
            *ping_age += self.interval;
            let timeout = state.list_timeouts().min().map_or(MAX_PING_TIMEOUT, |timeout| timeout / 3);
            if *ping_age >= timeout.clamp(MIN_PING_TIMEOUT, MAX_PING_TIMEOUT) {
                return Err(io::Error::other(format!("the node has not answered a ping for {ping_age:?}")));
            }
        } else {
            self.ping_age = Some(Duration::ZERO);
            socket.push_ping();
        }
        self.interval = if state.list_timeouts().next().is_some() { WAITING_INTERVAL } else { IDLE_INTERVAL };
        self.deadline = now + self.interval;
        Ok(())
    }
}

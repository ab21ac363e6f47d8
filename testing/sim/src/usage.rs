//! The resources that a machine has used.

use std::ops::{Add, Sub};
use std::time::Duration;

#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    pub wake_count: u64,
    pub sent_datagram_count: u64,
    pub sent_bytes: u64,
    pub received_datagram_count: u64,
    pub received_bytes: u64,
    /// Datagrams that found the receiver's queue full.
    pub dropped_datagram_count: u64,
    /// Measured only for timed machines and for the controller leader.
    pub cpu_time: Duration,
}

impl Usage {
    pub fn record_arrival(&mut self, byte_count: usize) {
        self.received_datagram_count += 1;
        self.received_bytes += byte_count as u64;
    }
}

macro_rules! implement_operator {
    ($operator:ident, $method:ident) => {
        impl $operator for Usage {
            type Output = Self;

            fn $method(self, other: Self) -> Self {
                Self {
                    wake_count: self.wake_count.$method(other.wake_count),
                    sent_datagram_count: self.sent_datagram_count.$method(other.sent_datagram_count),
                    sent_bytes: self.sent_bytes.$method(other.sent_bytes),
                    received_datagram_count: self.received_datagram_count.$method(other.received_datagram_count),
                    received_bytes: self.received_bytes.$method(other.received_bytes),
                    dropped_datagram_count: self.dropped_datagram_count.$method(other.dropped_datagram_count),
                    cpu_time: self.cpu_time.$method(other.cpu_time),
                }
            }
        }
    };
}

implement_operator!(Add, add);
implement_operator!(Sub, sub);

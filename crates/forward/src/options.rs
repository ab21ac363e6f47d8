//! The limits of a forwarder.

use std::time::Duration;

/// The limits of a [`crate::Forwarder`]. Peers with different options interoperate. `journal/forwarding-rule.md` has
/// the measurements behind the defaults.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ForwardOptions {
    /// The most copies that one hop sends inside its own site, and separately the most that it sends to other sites.
    pub max_fan_out: usize,
    /// The fan-out limit for a list without a relay seed that has at most this many destinations, which then needs no relay in its site. A
    /// relay costs a hop and an acknowledgment.
    pub max_flat_fan_out: usize,
    /// Lowers the fan-out limit for large bodies to `max_fan_out_bytes / body length`, but not below 4.
    pub max_fan_out_bytes: usize,
    /// A frame that has taken this many hops is not forwarded. At most 31.
    pub hop_limit: u8,
    /// How often the path to one destination may be rerouted. At most 7.
    pub max_retry_count: u8,
    /// The bytes of rerouted frames allowed in a burst.
    pub retry_burst_bytes: usize,
    /// The sustained bytes of rerouted frames, as a percentage of the bytes sent regularly.
    pub retry_percent: usize,
    /// The bytes of frames that may wait for a newer directory. Further frames are dropped.
    pub max_held_bytes: usize,
    /// How long a frame waits for a newer directory before it is dropped.
    pub hold_timeout: Duration,
    /// How long one list keeps the same next hops. Stable hops keep frames in order and reuse the transport's keys;
    /// rotating them spreads the load.
    pub rotation_interval: Duration,
}

impl Default for ForwardOptions {
    fn default() -> Self {
        Self {
            max_fan_out: 32,
            max_flat_fan_out: 96,
            max_fan_out_bytes: 48 * 1024,
            hop_limit: 16,
            max_retry_count: 6,
            retry_burst_bytes: 512 * 1024,
            retry_percent: 20,
            max_held_bytes: 1024 * 1024,
            hold_timeout: Duration::from_secs(2),
            rotation_interval: Duration::from_secs(5),
        }
    }
}

impl ForwardOptions {
    pub(crate) fn get_list_fan_out_limit(&self, body_length: usize, destination_count: usize) -> usize {
        let is_flat =
            destination_count <= self.max_flat_fan_out && destination_count * body_length <= self.max_fan_out_bytes;
        self.get_fan_out_limit(body_length).max(if is_flat { destination_count } else { 0 })
    }

    pub(crate) fn get_fan_out_limit(&self, body_length: usize) -> usize {
        (self.max_fan_out_bytes / body_length.max(1)).max(4).min(self.max_fan_out).max(2)
    }
}

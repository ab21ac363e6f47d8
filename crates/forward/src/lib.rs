//! Explicit-destination multicast in the style of Xcast (RFC 5058), as a sans-I/O state machine.
//!
//! A frame carries its destinations and an opaque body. Each hop delivers the body if it is listed, splits the other
//! destinations by site and host, and sends one copy to one destination of each branch.
//!
//! Invariants:
//! - A [`Forwarder`] knows no group and keeps nothing about a frame once it is acknowledged. Its state is bounded by constants.
//! - Branches are disjoint, so without failures each live destination receives one copy, and so does each remote site.
//! - A listed index is skipped if its peer is down or its incarnation exceeds the list's version.
//! - Delivery is best effort: a body may be lost, repeated or reordered, and the layer above repairs that.
//! - Repair traffic is bounded per path by a retry count and per forwarder by a fraction of its regular traffic.
//!
//! The driver passes frames that start with the forwarder's channel tag to [`Forwarder::handle_frame`], the transport's
//! unacknowledged frames to [`Forwarder::handle_unresponsive`] and [`Forwarder::handle_undelivered`]. After each
//! batch of inputs, it calls [`Forwarder::reroute_late_branches`] and drains [`Forwarder::poll_output`].

mod arrivals;
mod forwarder;
mod frame;
mod held_frames;
mod late_hops;
mod merger;
mod options;
mod output;
mod retry_budget;
mod split;
mod suspects;
mod trace;

pub use forwarder::Forwarder;
pub use frame::is_last_hop;
pub use merger::{Envelope, EnvelopeMerger};
pub use options::ForwardOptions;
pub use output::{ForwardOutput, ForwardStatistics};
pub use trace::{TooManyTraces, Trace, TraceHop, TraceId};

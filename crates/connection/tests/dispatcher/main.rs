//! A dispatcher and a cluster of one peer, with a virtual clock and connections that are buffers.

mod acks;
mod harness;
mod limits;
mod order;
mod overload;
mod prefixes;
mod read_progress;
mod sharing;
mod sharing_properties;

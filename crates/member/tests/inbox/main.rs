//! The receiving side of one member, against a scripted primary.

mod acks;
mod fetches;
mod harness;
mod membership_events;

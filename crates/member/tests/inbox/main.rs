//! The receiving side of one member, against a scripted primary.

mod absence;
mod acks;
mod backlogs;
mod fetches;
mod harness;
mod lag;
mod membership_events;
mod skips;
mod team_acks;

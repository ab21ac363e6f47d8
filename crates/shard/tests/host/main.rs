//! The only replica of a shard against scripted members and controllers.

mod harness;
mod memberships;
mod primary;
mod repair;
mod storage;

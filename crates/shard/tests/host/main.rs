//! The only replica of a shard against scripted members and controllers.

mod harness;
mod memberships;
mod primary;
mod reconciler;
mod repair;
mod storage;

//! The only replica of a shard against scripted members and controllers.

mod absences;
mod backlogs;
mod calls;
mod deletions;
mod disk_pressure;
mod harness;
mod histories;
mod key_leases;
mod keys;
mod lag;
mod lifetime;
mod memberships;
mod operations;
mod primary;
mod public_groups;
mod quotas;
mod reads;
mod receipts;
mod reconciler;
mod repair;
mod retained_values;
mod reviews;
mod scans;
mod skips;
mod storage;
mod upgrades;

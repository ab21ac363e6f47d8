//! Checks every delivery, with constant work for each and no record of it.
//!
//! Each peer's [`Ledger`] verifies payloads and the growth of sequences as messages arrive, folds each group's messages
//! into a digest, and remembers the outcome of the peer's own operations. After the load, the [`Evidence`] of all
//! ledgers is partitioned by group, and the [`Auditor`] compares each digest with the sequences that the senders saw.

mod audit;
mod evidence;
mod ledger;
#[cfg(test)]
mod tests;
mod transients;
mod unknown_digests;
mod verdict;

pub use audit::{Audit, Auditor};
pub use evidence::{Completion, Evidence};
pub use ledger::{CallOutcome, Delivery, Ledger};
pub use transients::TransientLedger;
pub use verdict::{Verdict, Violation};

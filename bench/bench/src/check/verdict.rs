//! The result of the check.

use crate::measure::merge_counts;
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, fmt};

const MAX_EXAMPLE_COUNT: usize = 10;

/// A kind of wrong result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Violation {
    /// The payload, the group or the sender of a delivery is not that of a send.
    WrongPayload,
    /// A peer received a message outside its membership.
    NotMember,
    /// A delivery's sequence is not higher than that of the previous one.
    RepeatedOrReordered,
    /// A member received a message although it lacks an earlier one.
    Skipped,
    /// A member got a gap notice, although nothing expires during a run.
    GapNotice,
    /// A member's messages differ from the acknowledged ones, or from another member's.
    WrongMessages,
    /// A send was delivered at two sequences, or at another than the acknowledged one.
    WrongSequence,
    /// Two sends have the same sequence.
    SequenceReused,
    /// The sequences of one sender's sends to one group are not in call order.
    CallOrder,
    /// A refused send was delivered.
    RefusedButDelivered,
    /// A group has more messages than acknowledged and unknown sends.
    UnexplainedMessage,
    /// A node or a subscription ended although the benchmark did not stop it, or a node did not restart.
    NodeFailure,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Verdict {
    /// Deliveries that the applications received.
    pub delivery_count: u64,
    /// Deliveries whose digests were audited.
    pub audited_count: u64,
    /// Deliveries that were still owed to a remaining member after the drain timeout.
    pub undelivered_count: u64,
    pub violations: BTreeMap<Violation, u64>,
    /// Descriptions of the first violations and undelivered messages.
    pub examples: Vec<String>,
}

impl Verdict {
    pub fn record_violation(&mut self, violation: Violation, description: fmt::Arguments) {
        *self.violations.entry(violation).or_default() += 1;
        self.add_example(format_args!("{violation:?}: {description}"));
    }

    pub fn add_example(&mut self, description: impl fmt::Display) {
        if self.examples.len() < MAX_EXAMPLE_COUNT {
            self.examples.push(description.to_string());
        }
    }

    pub fn is_correct(&self) -> bool {
        self.violations.is_empty() && self.undelivered_count == 0
    }

    pub fn merge(&mut self, other: &Self) {
        self.delivery_count += other.delivery_count;
        self.audited_count += other.audited_count;
        self.undelivered_count += other.undelivered_count;
        merge_counts(&mut self.violations, &other.violations);
        other.examples.iter().for_each(|example| self.add_example(example));
    }
}

//! The outcome of an audit, for all machines together.

use crate::check::{Audit, Verdict};
use serde::{Deserialize, Serialize};
use std::fmt;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum CheckOutcome {
    /// Every delivery was audited, and none was wrong or missing.
    Passed,
    /// A delivery was wrong, or was still missing after the drain timeout.
    Failed,
    /// Nothing wrong was found, but not everything was audited.
    Unfinished,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct AuditSummary {
    /// The audit covers this many phases, from the first.
    pub phase_count: usize,
    /// Whether the absent members had returned, so that it covers their backlog.
    pub covers_backlog: bool,
    pub outcome: CheckOutcome,
    pub verdict: Verdict,
    /// The time from the end of those phases to the end of the audit's last attempt.
    pub seconds: f64,
    /// The machines whose records were not audited. Their peers count as departed.
    pub absent_machines: Vec<u32>,
}

impl AuditSummary {
    /// `has_all_shares` is false if a machine that had to audit some groups did not answer.
    pub fn new(phase_count: usize, audit: &Audit, has_all_shares: bool, is_timed_out: bool) -> Self {
        let verdict = audit.verdict.clone();
        let is_complete = has_all_shares && !audit.is_partial && verdict.audited_count == verdict.delivery_count;
        let outcome = match verdict.is_correct() {
            true if is_complete => CheckOutcome::Passed,
            false if is_timed_out || !verdict.violations.is_empty() => CheckOutcome::Failed,
            _ => CheckOutcome::Unfinished,
        };
        Self { phase_count, covers_backlog: false, outcome, verdict, seconds: 0.0, absent_machines: Vec::new() }
    }

    /// Returns a value that is higher for an audit that covers more of the run.
    pub fn get_scope(&self) -> (usize, bool) {
        (self.phase_count, self.covers_backlog)
    }

    /// Returns whether another attempt cannot add anything.
    pub fn is_finished(&self) -> bool {
        self.outcome != CheckOutcome::Unfinished && self.verdict.undelivered_count == 0
    }
}

pub fn format_outcome(outcome: CheckOutcome, verdict: &Verdict) -> String {
    let Verdict { delivery_count, audited_count, undelivered_count, violations, .. } = verdict;
    let audited = format!("{audited_count} of {delivery_count} deliveries audited");
    match outcome {
        CheckOutcome::Passed => format!("passed: all {delivery_count} deliveries are right, and none is missing"),
        CheckOutcome::Failed => {
            format!("FAILED: {audited}, {undelivered_count} undelivered, violations {violations:?}")
        }
        CheckOutcome::Unfinished => {
            format!("unfinished: {audited}, {undelivered_count} outstanding, no violation so far")
        }
    }
}

impl fmt::Display for AuditSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        write!(formatter, "{} ({:.1} s after the load", format_outcome(self.outcome, &self.verdict), self.seconds)?;
        if !self.absent_machines.is_empty() {
            write!(formatter, ", without the machines {:?}", self.absent_machines)?;
        }
        write!(formatter, ")")
    }
}

#[cfg(test)]
mod tests {
    use super::{CheckOutcome::*, *};
    use crate::check::Violation;

    #[test]
    fn only_a_complete_audit_passes_and_only_a_violation_or_a_timeout_fails() {
        let get_outcomes = |has_all_shares, change: fn(&mut Audit)| {
            let mut audit = Audit::default();
            change(&mut audit);
            [false, true].map(|is_timed_out| AuditSummary::new(1, &audit, has_all_shares, is_timed_out).outcome)
        };
        assert_eq!(get_outcomes(true, |_| {}), [Passed; 2]);
        assert_eq!(get_outcomes(false, |_| {}), [Unfinished; 2]);
        assert_eq!(get_outcomes(true, |audit| audit.is_partial = true), [Unfinished; 2]);
        assert_eq!(get_outcomes(true, |audit| audit.verdict.delivery_count = 1), [Unfinished; 2]);
        assert_eq!(get_outcomes(true, |audit| audit.verdict.undelivered_count = 1), [Unfinished, Failed]);
        let add_violation = |audit: &mut Audit| audit.verdict.record_violation(Violation::Skipped, format_args!(""));
        assert_eq!(get_outcomes(false, add_violation), [Failed; 2]);
    }
}

//! What a node has seen of the clock of one key's issuer.

use std::collections::BTreeMap;

/// A lead also applies to the tokens whose `iat` is at most this much later than that of the token which has shown it.
const LEAD_LIFETIME_MS: u64 = 10 * 60 * 1000;

/// The leads by their whole seconds, of which there are at most 61. Each has the last `iat` that it applies to.
#[derive(Clone, Default)]
pub(super) struct ClockLeads(BTreeMap<u64, (u64, u64)>);

impl ClockLeads {
    /// Takes a token with the `iat` `issue_ms` at the node's time `time_ms`. Returns by how much that `iat` may be ahead.
    pub fn record_token(&mut self, issue_ms: u64, time_ms: u64) -> u64 {
        if let lead_ms @ 1.. = issue_ms.saturating_sub(time_ms) {
            let entry = self.0.entry(lead_ms / 1000).or_default();
            *entry = (entry.0.max(lead_ms), entry.1.max(issue_ms + LEAD_LIFETIME_MS));
        }
        self.0.values().rfind(|&&(_, last_issue_ms)| issue_ms <= last_issue_ms).map_or(0, |&(lead_ms, _)| lead_ms)
    }

    pub fn merge_leads(&mut self, other: &Self) {
        for (&seconds, &(lead_ms, last_issue_ms)) in &other.0 {
            let entry = self.0.entry(seconds).or_default();
            *entry = (entry.0.max(lead_ms), entry.1.max(last_issue_ms));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lead_ends_for_later_tokens_and_stays_for_earlier_ones() {
        let (mut leads, start_ms, hour_ms) = (ClockLeads::default(), 1 << 40, 3_600_000);
        assert_eq!(leads.record_token(start_ms + 55_000, start_ms), 55_000);
        assert_eq!(leads.record_token(start_ms + 2000, start_ms + 2000), 55_000);
        assert_eq!(leads.record_token(start_ms + hour_ms + 300, start_ms + hour_ms), 300);
        assert_eq!(leads.record_token(start_ms + 55_000, start_ms + 2 * hour_ms), 55_000);
        assert_eq!(leads.record_token(start_ms + 2 * hour_ms, start_ms + 2 * hour_ms), 0);
    }
}

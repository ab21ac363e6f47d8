//! Compares what each member of a group received with what the group's senders saw.

use super::{
    Completion, Evidence, Verdict, Violation,
    evidence::{OwedEnd, Receipt, SavedMessage, hash_message},
    unknown_digests::UnknownDigests,
};
use crate::{
    measure::{Measurements, SizeClass},
    phase::PRELOAD_PHASE,
};
use listcast_group::Sequence;
use listcast_workload::Workload;
use rustc_hash::FxHashSet;
use serde::{Deserialize, Serialize};

/// The findings for some groups.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Audit {
    pub verdict: Verdict,
    /// The infinite latencies of undelivered messages, and the last-member latencies of large groups.
    pub measurements: Measurements,
    /// Whether some evidence was missing, or some calls had no result yet.
    pub is_partial: bool,
}

impl Audit {
    pub fn merge(&mut self, other: &Self) {
        self.verdict.merge(&other.verdict);
        self.measurements.merge(&other.measurements);
        self.is_partial |= other.is_partial;
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Auditor<'a> {
    pub workload: &'a Workload,
    /// Whether a group's sequences are 1, 2, 3 and so on. In NATS they are those of a stream that groups share.
    pub has_consecutive_sequences: bool,
    /// False if a lost machine took its senders' records with it.
    pub has_all_senders: bool,
}

impl Auditor<'_> {
    /// Audits the groups in `evidence`, which must hold all remaining peers' records of them.
    pub fn audit_evidence(&self, mut evidence: Evidence) -> Audit {
        evidence.messages.sort_unstable_by_key(|message| (message.group, message.sequence));
        evidence.receipts.sort_unstable_by_key(|receipt| receipt.group);
        evidence.completions.sort_unstable_by_key(|record| (record.group, record.sequence, record.latency_us));
        evidence.unknown_sends.sort_unstable();
        let departed_peers: FxHashSet<_> = evidence.departed_peers.iter().copied().collect();
        let mut groups: Vec<_> = evidence.receipts.iter().map(|receipt| receipt.group).collect();
        groups.extend(evidence.messages.chunk_by(|left, right| left.group == right.group).map(|chunk| chunk[0].group));
        groups.sort_unstable();
        groups.dedup();

        let mut audit = Audit::default();
        for group in groups {
            let receipts = find_records(&evidence.receipts, group, |receipt| receipt.group);
            let messages = find_records(&evidence.messages, group, |message| message.group);
            let mut log = GroupLog::new(self, group, messages, receipts, &mut audit.verdict);
            receipts.iter().for_each(|receipt| log.check_receipt(receipt, &mut audit.verdict));
            for peer in self.list_silent_members(group, receipts, &departed_peers) {
                log.record_undelivered(peer, 0, log.head, &mut audit.verdict);
            }
            let unknown_count = find_records(&evidence.unknown_sends, group, |&group| group).len() as u64;
            let unrecorded_count = log.locate_sequence(log.head).unrecorded_count;
            if self.has_all_senders && unrecorded_count > unknown_count {
                let description =
                    format_args!("group {group}: {unrecorded_count} messages, {unknown_count} unknown sends");
                audit.verdict.record_violation(Violation::UnexplainedMessage, description);
            }
            let completions = find_records(&evidence.completions, group, |record| record.group);
            log.record_latencies(SizeClass::classify_group(self.workload, group), completions, &mut audit.measurements);
        }
        audit
    }

    /// Returns the remaining initial members that received nothing.
    fn list_silent_members(&self, group: u32, receipts: &[Receipt], departed_peers: &FxHashSet<u32>) -> Vec<u32> {
        let roster = self.workload.get_roster(group);
        let peers = receipts.iter().filter(|receipt| receipt.is_initial_member).map(|receipt| receipt.peer);
        if peers.clone().count() == roster.size() as usize {
            return Vec::new();
        }
        let peers: FxHashSet<_> = peers.collect();
        roster.iter_members().filter(|peer| !peers.contains(peer) && !departed_peers.contains(peer)).collect()
    }
}

/// Returns the part of `records`, which are sorted by key, that has `key`.
fn find_records<T, K: Ord>(records: &[T], key: K, get_key: impl Fn(&T) -> K) -> &[T] {
    let records = &records[records.partition_point(|record| get_key(record) < key)..];
    &records[..records.partition_point(|record| get_key(record) == key)]
}

/// The numbers of a group's messages up to some sequence.
#[derive(Clone, Copy)]
struct Position {
    recorded_count: usize,
    /// Messages without a sender's record.
    unrecorded_count: u64,
}

impl Position {
    fn count_messages_since(self, start: Self) -> u64 {
        let count = |position: Self| position.recorded_count as u64 + position.unrecorded_count;
        count(self).saturating_sub(count(start))
    }
}

/// One group's messages as its senders saw them.
struct GroupLog {
    group: u32,
    has_consecutive_sequences: bool,
    messages: Vec<SavedMessage>,
    /// The highest sequence that any peer saw.
    head: Sequence,
    /// For each `n`, the digest of the first `n` of `messages`.
    prefix_digests: Vec<u64>,
    unknown_digests: UnknownDigests,
    /// For each of `messages`, the number of members that lack it minus the number that lack the previous one.
    undelivered_changes: Vec<i64>,
}

impl GroupLog {
    fn new(
        auditor: &Auditor,
        group: u32,
        messages: &[SavedMessage],
        receipts: &[Receipt],
        verdict: &mut Verdict,
    ) -> Self {
        let mut messages = messages.to_vec();
        messages.dedup_by(|next, previous| {
            let is_reused = next.sequence == previous.sequence;
            if is_reused {
                let description = format_args!("group {group}, sequence {}", next.sequence);
                verdict.record_violation(Violation::SequenceReused, description);
            }
            is_reused
        });
        let digests = messages.iter().scan(0u64, |digest, message| {
            *digest = digest.wrapping_add(hash_message(message.sequence, message.checksum));
            Some(*digest)
        });
        let last_sequences = receipts.iter().map(|receipt| receipt.received.last_sequence);
        Self {
            group,
            has_consecutive_sequences: auditor.has_consecutive_sequences,
            head: last_sequences.chain(messages.last().map(|message| message.sequence)).max().unwrap_or(0),
            prefix_digests: std::iter::once(0).chain(digests).collect(),
            unknown_digests: UnknownDigests::default(),
            undelivered_changes: vec![0; messages.len() + 1],
            messages,
        }
    }

    fn locate_sequence(&self, sequence: Sequence) -> Position {
        let recorded_count = self.messages.partition_point(|message| message.sequence <= sequence);
        let message_count = if self.has_consecutive_sequences { sequence } else { 0 };
        Position { recorded_count, unrecorded_count: message_count.saturating_sub(recorded_count as u64) }
    }

    fn check_receipt(&mut self, receipt: &Receipt, verdict: &mut Verdict) {
        if receipt.received.count > 0 {
            verdict.audited_count += receipt.received.count;
            if let Some(violation) = self.find_violation(receipt) {
                verdict.record_violation(violation, format_args!("{receipt:?}"));
            }
        }
        let cursor = receipt.received.last_sequence.max(receipt.owed_first.saturating_sub(1));
        match receipt.owed_end {
            OwedEnd::Head => self.record_undelivered(receipt.peer, cursor, self.head, verdict),
            OwedEnd::Left(last_sequence) => self.record_undelivered(receipt.peer, cursor, last_sequence, verdict),
            OwedEnd::Unknown => {}
        }
    }

    fn find_violation(&mut self, receipt: &Receipt) -> Option<Violation> {
        let received = receipt.received;
        let is_after_leave = matches!(receipt.owed_end, OwedEnd::Left(last) if received.last_sequence > last);
        if received.first_sequence < receipt.owed_first || is_after_leave {
            return Some(Violation::NotMember);
        }
        let start = self.locate_sequence(receipt.owed_first.saturating_sub(1));
        let end = self.locate_sequence(received.last_sequence);
        if received.count < end.count_messages_since(start) {
            return Some(Violation::Skipped);
        }
        let recorded_digest =
            self.prefix_digests[end.recorded_count].wrapping_sub(self.prefix_digests[start.recorded_count]);
        let unknown_digest = received.digest.wrapping_sub(recorded_digest);
        let is_consistent =
            self.unknown_digests.add_equation(start.unrecorded_count, end.unrecorded_count, unknown_digest);
        (!is_consistent).then_some(Violation::WrongMessages)
    }

    /// Records that `peer` lacks the messages after `cursor`, up to `last_sequence`.
    fn record_undelivered(&mut self, peer: u32, cursor: Sequence, last_sequence: Sequence, verdict: &mut Verdict) {
        let (start, end) = (self.locate_sequence(cursor), self.locate_sequence(last_sequence));
        let count = end.count_messages_since(start);
        if count > 0 {
            verdict.undelivered_count += count;
            let group = self.group;
            verdict.add_example(format_args!("Undelivered: peer {peer}, group {group}, {cursor} of {last_sequence}"));
            self.undelivered_changes[start.recorded_count] += 1;
            self.undelivered_changes[end.recorded_count] -= 1;
        }
    }

    fn record_latencies(&self, class: SizeClass, completions: &[Completion], measurements: &mut Measurements) {
        let mut undelivered_count = 0;
        for (message, change) in self.messages.iter().zip(&self.undelivered_changes) {
            undelivered_count += change;
            if message.phase == PRELOAD_PHASE {
                continue;
            }
            let statistics = measurements.get_phase(message.phase);
            let completions = find_records(completions, message.sequence, |record| record.sequence);
            if let Some(last) = completions.iter().rfind(|record| record.is_undisturbed) {
                statistics.last_undisturbed_latency.record_duration(last.latency_us);
            }
            if let Some(last) = completions.iter().rfind(|record| record.is_undisturbed && record.is_machine_healthy) {
                statistics.last_healthy_latency.record_duration(last.latency_us);
            }
            if undelivered_count > 0 {
                statistics.get_delivery_latency(class).record_infinite(undelivered_count as u64);
                statistics.last_member_latency.record_infinite((class == SizeClass::LARGE).into());
            } else if let Some(last) = completions.last() {
                statistics.last_member_latency.record_duration(last.latency_us);
            }
        }
    }
}

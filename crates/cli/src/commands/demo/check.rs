//! Checks what the members received against what the senders were told.

use listcast_client::{OperationError, Outcome, PeerId, Sequence};
use serde::Serialize;
use std::{collections::HashMap, fmt};

/// One send and its outcome. The sender and the payload identify it.
pub struct SendRecord {
    pub sender: PeerId,
    pub payload: Vec<u8>,
    pub result: Result<Sequence, OperationError>,
}

#[derive(Clone, PartialEq)]
pub struct Delivery {
    pub sequence: Sequence,
    pub sender: PeerId,
    pub payload: Vec<u8>,
}

#[derive(Default, Serialize)]
pub struct Report {
    acknowledged_count: usize,
    refused_count: usize,
    unknown_count: usize,
    member_count: usize,
    delivery_count: usize,
    pub violations: Vec<String>,
}

/// Checks a group whose membership never changed. `sends` holds each sender's sends in call order, and `deliveries`
/// each member's messages in arrival order.
pub fn check_history(sends: &[Vec<SendRecord>], deliveries: &[Vec<Delivery>]) -> Report {
    let delivery_count = deliveries.iter().map(Vec::len).sum();
    let mut report = Report { member_count: deliveries.len(), delivery_count, ..Report::default() };
    let reference = deliveries.first().map_or(&[][..], Vec::as_slice);
    for (index, _) in deliveries.iter().enumerate().filter(|(_, received)| *received != reference) {
        report.violations.push(format!("members 0 and {index} received different messages"));
    }
    let mut sequences = HashMap::new();
    for (expected_sequence, Delivery { sequence, sender, payload }) in (1..).zip(reference) {
        if *sequence != expected_sequence {
            report.violations.push(format!("expected sequence {expected_sequence}, got {sequence}"));
        }
        if let Some(earlier) = sequences.insert((*sender, payload.as_slice()), *sequence) {
            report.violations.push(format!("sequence {sequence} repeats sequence {earlier}"));
        }
    }
    for records in sends {
        let mut previous_sequence = 0;
        for record in records {
            let sequence = sequences.remove(&(record.sender, record.payload.as_slice()));
            report.check_send(record, sequence, previous_sequence);
            previous_sequence = sequence.unwrap_or(previous_sequence);
        }
    }
    report.violations.extend(sequences.values().map(|sequence| format!("nobody sent sequence {sequence}")));
    report
}

impl Report {
    fn check_send(&mut self, record: &SendRecord, delivered_sequence: Option<Sequence>, previous_sequence: Sequence) {
        let (count, is_consistent) = match &record.result {
            Ok(sequence) => (&mut self.acknowledged_count, delivered_sequence == Some(*sequence)),
            Err(error) if error.outcome == Outcome::Refused => (&mut self.refused_count, delivered_sequence.is_none()),
            Err(_) => (&mut self.unknown_count, true),
        };
        *count += 1;
        if !is_consistent {
            self.violations.push(format!("a send with result {:?} arrived as {delivered_sequence:?}", record.result));
        }
        if let Some(sequence) = delivered_sequence.filter(|sequence| *sequence < previous_sequence) {
            self.violations.push(format!("sequence {sequence} was sent after sequence {previous_sequence}"));
        }
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { acknowledged_count, refused_count, unknown_count, member_count, delivery_count, violations } = self;
        writeln!(
            formatter,
            "\nsends       {acknowledged_count} acknowledged, {refused_count} refused, {unknown_count} unknown"
        )?;
        writeln!(formatter, "deliveries  {delivery_count} to {member_count} members")?;
        if violations.is_empty() {
            return write!(formatter, "PASS: every member received every saved message exactly once and in order.");
        }
        write!(formatter, "FAIL:\n  {}", violations.join("\n  "))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use listcast_client::ErrorCode;

    /// Checks two acknowledged sends and one refused send, with payloads 1 to 3, against `(sequence, payload)` pairs.
    fn count_violations(acknowledged: [Sequence; 2], members: &[&[(Sequence, u8)]]) -> usize {
        let sender = PeerId::default();
        let results =
            [Ok(acknowledged[0]), Ok(acknowledged[1]), Err(OperationError::refused(ErrorCode::Overloaded, ""))];
        let sends =
            (1..).zip(results).map(|(byte, result)| SendRecord { sender, payload: vec![byte], result }).collect();
        let create_delivery = |&(sequence, byte): &(Sequence, u8)| Delivery { sequence, sender, payload: vec![byte] };
        let deliveries: Vec<_> = members.iter().map(|member| member.iter().map(create_delivery).collect()).collect();
        check_history(&[sends], &deliveries).violations.len()
    }

    #[test]
    fn each_kind_of_violation_is_found() {
        let correct: &[_] = &[(1, 1), (2, 2)];
        assert_eq!(count_violations([1, 2], &[correct, correct]), 0);
        assert_ne!(count_violations([1, 2], &[correct, &[(1, 1)]]), 0, "one member missed a message");
        assert_ne!(count_violations([1, 2], &[&[(1, 1)]]), 0, "all members missed a message");
        assert_ne!(count_violations([1, 2], &[&[(1, 1), (2, 2), (3, 2)]]), 0, "duplicate");
        assert_ne!(count_violations([1, 2], &[&[(1, 1), (2, 2), (3, 3)]]), 0, "a refused send arrived");
        assert_ne!(count_violations([1, 2], &[&[(1, 1), (2, 2), (3, 4)]]), 0, "a message that nobody sent");
        assert_ne!(count_violations([2, 1], &[&[(1, 2), (2, 1)]]), 0, "reordered sends");
    }
}

//! One peer's record of what it sent and received.

use super::{
    Evidence, TransientLedger, Verdict, Violation,
    evidence::{OwedEnd, Receipt, Received, SavedMessage, hash_message},
};
use crate::measure::SizeClass;
use listcast_group::{Event, GroupName, Sequence};
use listcast_wire::PeerId;
use listcast_workload::{PayloadHeader, PlannedSend, Workload, parse_group_name};
use rustc_hash::FxHashMap;

/// The result of a send, join or leave. An operation without a result yet is `Unknown`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum CallOutcome {
    Acknowledged(Sequence),
    /// A transient send was multicast to a group of this size.
    Multicast(u32),
    Refused,
    Unknown,
}

#[derive(Debug)]
struct SendRecord {
    group: u32,
    phase: u8,
    checksum: u64,
    outcome: CallOutcome,
    /// The sequence at which the sender received its own message, or 0.
    received_sequence: Sequence,
}

/// A delivery that passed the immediate checks.
#[derive(Clone, Copy, Debug)]
pub struct Delivery {
    pub group: u32,
    pub sequence: Sequence,
    pub class: SizeClass,
    pub header: PayloadHeader,
    pub payload_bytes: usize,
}

/// A peer joins a group at most once, so that it has one interval of sequences in each.
#[derive(Debug)]
pub struct Ledger {
    peer: u32,
    peer_id: PeerId,
    /// Whether the peer took the number of a departed one, and so is in no initial roster.
    is_replacement: bool,
    has_departed: bool,
    /// Indexed by `PayloadHeader::counter`.
    sends: Vec<SendRecord>,
    groups: FxHashMap<u32, (Received, SizeClass)>,
    joins: FxHashMap<u32, CallOutcome>,
    leaves: FxHashMap<u32, CallOutcome>,
    pub transients: TransientLedger,
    pub verdict: Verdict,
}

impl Ledger {
    pub fn new(peer: u32, peer_id: PeerId, is_replacement: bool) -> Self {
        Self {
            peer,
            peer_id,
            is_replacement,
            has_departed: false,
            sends: Vec::new(),
            groups: FxHashMap::default(),
            joins: FxHashMap::default(),
            leaves: FxHashMap::default(),
            transients: TransientLedger::default(),
            verdict: Verdict::default(),
        }
    }

    /// Records the call of a send, and returns its counter and its payload.
    pub fn begin_send(&mut self, send: &PlannedSend, phase: u8, scheduled_us: u64) -> (u32, Vec<u8>) {
        let (group, counter) = (send.group, self.sends.len() as u32);
        let header = PayloadHeader { scheduled_us, sender: self.peer, counter, phase };
        let (payload, checksum) = header.encode(group, &self.peer_id, send.payload_bytes);
        self.sends.push(SendRecord { group, phase, checksum, outcome: CallOutcome::Unknown, received_sequence: 0 });
        (counter, payload)
    }

    pub fn finish_send(&mut self, counter: u32, outcome: CallOutcome) {
        self.sends[counter as usize].outcome = outcome;
        if let CallOutcome::Multicast(member_count) = outcome {
            self.transients.record_send(self.sends[counter as usize].checksum, member_count);
        }
    }

    pub fn record_join(&mut self, group: u32, outcome: CallOutcome) {
        self.joins.insert(group, outcome);
    }

    pub fn record_leave(&mut self, group: u32, outcome: CallOutcome) {
        self.leaves.insert(group, outcome);
    }

    /// Records that the peer departed permanently, so that nothing more is owed to it.
    pub fn record_departure(&mut self) {
        self.has_departed = true;
    }

    /// Checks one event of the subscription. Returns it if it is a message that passed.
    pub fn check_event(&mut self, workload: &Workload, event: &Event) -> Option<Delivery> {
        let peer = self.peer;
        match event {
            Event::Message { group: name, sequence, sender, payload, .. } => {
                let (group, (header, checksum)) = self.decode_payload(name, *sequence, sender, payload)?;
                let class = self.add_message(workload, group, *sequence, checksum)?;
                if *sender == self.peer_id {
                    self.match_own_send(header.counter, *sequence);
                }
                Some(Delivery { group, sequence: *sequence, class, header, payload_bytes: payload.len() })
            }
            Event::Transient { group: name, sender, payload } => {
                let (group, (header, checksum)) = self.decode_payload(name, 0, sender, payload)?;
                let description = format_args!("peer {peer}, group {group}, {header:?}");
                if !workload.get_roster(group).contains(peer) {
                    self.verdict.record_violation(Violation::NotMember, description);
                } else if !self.transients.record_delivery(group, header.sender, header.counter, checksum) {
                    self.verdict.record_violation(Violation::RepeatedOrReordered, description);
                }
                self.verdict.delivery_count += 1;
                let class = SizeClass::classify_group(workload, group);
                Some(Delivery { group, sequence: 0, class, header, payload_bytes: payload.len() })
            }
            Event::Gap { .. } => {
                self.verdict.record_violation(Violation::GapNotice, format_args!("peer {peer}, {event:?}"));
                None
            }
            Event::Joined { .. } | Event::Left { .. } | Event::LongAbsence => None,
        }
    }

    fn decode_payload(
        &mut self,
        name: &GroupName,
        sequence: Sequence,
        sender: &PeerId,
        payload: &[u8],
    ) -> Option<(u32, (PayloadHeader, u64))> {
        let group = parse_group_name(name.as_str());
        let decoded = group.and_then(|group| Some((group, PayloadHeader::decode(group, sender, payload)?)));
        if decoded.is_none() {
            let description = format_args!("peer {}, group {name:?}, sequence {sequence}", self.peer);
            self.verdict.record_violation(Violation::WrongPayload, description);
        }
        decoded
    }

    fn add_message(&mut self, workload: &Workload, group: u32, sequence: Sequence, checksum: u64) -> Option<SizeClass> {
        let (received, class) = self.groups.entry(group).or_insert_with(|| {
            (Received { first_sequence: sequence, ..Received::default() }, SizeClass::classify_group(workload, group))
        });
        let (peer, last_sequence) = (self.peer, received.last_sequence);
        if sequence <= last_sequence {
            let description = format_args!("peer {peer}, group {group}, sequence {sequence} after {last_sequence}");
            self.verdict.record_violation(Violation::RepeatedOrReordered, description);
            return None;
        }
        received.last_sequence = sequence;
        received.count += 1;
        received.digest = received.digest.wrapping_add(hash_message(sequence, checksum));
        self.verdict.delivery_count += 1;
        Some(*class)
    }

    fn match_own_send(&mut self, counter: u32, sequence: Sequence) {
        match self.sends.get_mut(counter as usize) {
            Some(send) if send.received_sequence == 0 => send.received_sequence = sequence,
            _ => {
                let description = format_args!("send {counter} of peer {} repeats at sequence {sequence}", self.peer);
                self.verdict.record_violation(Violation::WrongSequence, description);
            }
        }
    }

    /// Adds this peer's records to `evidence`, and the violations that need no other peer's records to `verdict`.
    pub fn export_evidence(&self, workload: &Workload, evidence: &mut Evidence, verdict: &mut Verdict) {
        verdict.merge(&self.verdict);
        self.export_sends(evidence, verdict);
        let silent_groups = self.joins.keys().filter(|group| !self.groups.contains_key(group));
        let groups = self.groups.iter().map(|(&group, &(received, _))| (group, received));
        for (group, received) in groups.chain(silent_groups.map(|&group| (group, Received::default()))) {
            match self.create_receipt(workload, group, received) {
                Some(receipt) => evidence.receipts.push(receipt),
                None if received.count == 0 => {}
                None => {
                    verdict.record_violation(Violation::NotMember, format_args!("peer {}, group {group}", self.peer))
                }
            }
        }
        evidence.departed_peers.extend(self.has_departed.then_some(self.peer));
    }

    fn export_sends(&self, evidence: &mut Evidence, verdict: &mut Verdict) {
        let mut last_sequences = FxHashMap::default();
        for (counter, send) in self.sends.iter().enumerate() {
            let SendRecord { group, phase, checksum, outcome, received_sequence } = *send;
            let mut report = |violation| {
                verdict.record_violation(violation, format_args!("send {counter} of peer {}: {send:?}", self.peer));
            };
            let sequence = match (outcome, received_sequence) {
                (CallOutcome::Refused, 0) | (CallOutcome::Multicast(_), _) => continue,
                (CallOutcome::Unknown, 0) => {
                    evidence.unknown_sends.push(group);
                    continue;
                }
                (CallOutcome::Acknowledged(sequence), _) => sequence,
                (CallOutcome::Refused | CallOutcome::Unknown, sequence) => sequence,
            };
            if outcome == CallOutcome::Refused {
                report(Violation::RefusedButDelivered);
            }
            if received_sequence != 0 && received_sequence != sequence {
                report(Violation::WrongSequence);
            }
            if last_sequences.insert(group, sequence).unwrap_or(0) >= sequence {
                report(Violation::CallOrder);
            }
            evidence.messages.push(SavedMessage { group, sequence, checksum, phase });
        }
    }

    /// Returns `None` if the peer is not known to have been a member.
    fn create_receipt(&self, workload: &Workload, group: u32, received: Received) -> Option<Receipt> {
        let is_initial_member = !self.is_replacement && workload.get_roster(group).contains(self.peer);
        let owed_first = match self.joins.get(&group) {
            _ if is_initial_member => 1,
            Some(&CallOutcome::Acknowledged(first_sequence)) => first_sequence,
            Some(CallOutcome::Unknown) if received.count > 0 => received.first_sequence,
            _ => return None,
        };
        let owed_end = match self.leaves.get(&group) {
            _ if self.has_departed => OwedEnd::Unknown,
            Some(&CallOutcome::Acknowledged(last_sequence)) => OwedEnd::Left(last_sequence),
            Some(CallOutcome::Unknown) => OwedEnd::Unknown,
            Some(CallOutcome::Refused | CallOutcome::Multicast(_)) | None => OwedEnd::Head,
        };
        Some(Receipt { group, peer: self.peer, is_initial_member, owed_first, owed_end, received })
    }
}

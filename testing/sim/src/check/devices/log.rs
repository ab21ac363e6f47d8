//! The messages of the devices' groups: who has sent each, and which sequence anybody has seen it with.

use std::collections::BTreeMap;

use listcast_edge::{Delivery, DeviceCommand, DeviceEvent, DeviceMessage, Publication, get_device_id};
use listcast_group::{Event, GroupName, Operation, Outcome, Response, Sequence};
use listcast_wire::PeerId;

use super::PERMANENT_GROUP;
use crate::check::{Promise, Violation};
use crate::devices::{ConnectionNumber, DeviceHistory, Item};
use crate::history::{History, Stamp};

/// The payload and the properties, which only the attempts of one message share.
type Content<'a> = (&'a [u8], &'a [(String, String)]);

/// A message that somebody has tried to send.
#[derive(Clone, Debug)]
pub struct Send<'a> {
    group: &'a GroupName,
    sender: PeerId,
    pub subject: &'a str,
    pub is_retained: bool,
    /// The connection of its first attempt, unless a peer has sent it.
    connection: Option<ConnectionNumber>,
    is_will: bool,
    /// The start of its first and of its last attempt, and its first acknowledgment.
    pub start: Stamp,
    last_start: Stamp,
    pub end: Option<Stamp>,
    /// The attempts that were not refused.
    open_attempt_count: usize,
    sequence: Option<Sequence>,
}

pub struct Log<'a> {
    history: &'a DeviceHistory,
    sends: Vec<Send<'a>>,
    indexes: BTreeMap<Content<'a>, usize>,
    /// The index of each message whose sequence is known.
    saved: BTreeMap<(&'a GroupName, Sequence), usize>,
}

fn get_content(publication: &Publication) -> Content<'_> {
    (&publication.payload, &publication.properties)
}

impl<'a> Log<'a> {
    pub fn new(full_history: &'a History) -> Result<Self, Violation> {
        let history = &full_history.devices;
        let (sends, indexes, saved) = Default::default();
        let mut log = Self { history, sends, indexes, saved };
        for call in history.calls.iter().filter(|_| !history.connections.is_empty()) {
            let Operation::Send { payload, .. } = &call.request.operation else { continue };
            let index =
                log.add_attempt((payload, &[]), &call.request.group, full_history.peer_ids[call.peer], call.start);
            if let Some((stamp, result)) = &call.end {
                let get_sequence =
                    |response: &Response| if let Response::Sent { sequence } = response { *sequence } else { 0 };
                log.record_result(index, *stamp, result.as_ref().map(get_sequence).map_err(|error| error.outcome))?;
            }
        }
        for (number, (start, options)) in history.connections.iter().enumerate() {
            if let Some(will) = &options.will {
                let index = log.add_publication(number, &will.publication, *start);
                log.sends[index].is_will = true;
                log.sends[index].open_attempt_count -=
                    usize::from(log.find_disconnection(number) == Some((true, true)));
            }
        }
        let mut attempts = BTreeMap::new();
        for (stamp, number, item) in &history.items {
            match item {
                Item::Command(DeviceCommand::Publish(token, publication)) => {
                    attempts.insert((number, token), log.add_publication(*number, publication, *stamp));
                }
                Item::Event(DeviceEvent::Published(token, result)) => {
                    log.record_result(
                        attempts[&(number, token)],
                        *stamp,
                        result.as_ref().copied().map_err(|error| error.outcome),
                    )?;
                }
                Item::Event(DeviceEvent::Delivery(
                    _,
                    group,
                    Delivery::Message(message, _) | Delivery::Value(message, _),
                )) => {
                    log.record_delivery(group, message, &history.connections)?;
                }
                _ => {}
            }
        }
        log.check_peer_events(full_history)?;
        match log.sends.iter().find(|send| send.sequence.is_some() && send.open_attempt_count == 0) {
            Some(send) => {
                Promise::RefusedHasNoEffect.fail(format!("a refused message or discarded will is saved: {send:?}"))
            }
            None => Ok(log),
        }
    }

    fn add_attempt(&mut self, content: Content<'a>, group: &'a GroupName, sender: PeerId, start: Stamp) -> usize {
        let index = *self.indexes.entry(content).or_insert(self.sends.len());
        if index == self.sends.len() {
            let (subject, is_retained, connection, is_will, end, open_attempt_count, sequence) = Default::default();
            let last_start = start;
            self.sends.push(Send {
                group,
                sender,
                subject,
                is_retained,
                connection,
                is_will,
                start,
                last_start,
                end,
                open_attempt_count,
                sequence,
            });
        }
        self.sends[index].open_attempt_count += 1;
        self.sends[index].last_start = start;
        index
    }

    fn add_publication(&mut self, number: ConnectionNumber, publication: &'a Publication, start: Stamp) -> usize {
        let sender = get_device_id(&self.history.connections[number].1.session);
        let index = self.add_attempt(get_content(publication), &publication.group, sender, start);
        let send = &mut self.sends[index];
        (send.subject, send.is_retained) = (&publication.subject, publication.is_retained);
        send.connection.get_or_insert(number);
        index
    }

    fn record_result(
        &mut self,
        index: usize,
        stamp: Stamp,
        result: Result<Sequence, Outcome>,
    ) -> Result<(), Violation> {
        self.sends[index].open_attempt_count -= usize::from(result == Err(Outcome::Refused));
        let Ok(sequence) = result else { return Ok(()) };
        self.record_sequence(index, sequence)?;
        self.sends[index].end.get_or_insert(stamp);
        Ok(())
    }

    fn record_sequence(&mut self, index: usize, sequence: Sequence) -> Result<(), Violation> {
        let send = &mut self.sends[index];
        let other = *self.saved.entry((send.group, sequence)).or_insert(index);
        if *send.sequence.get_or_insert(sequence) != sequence || other != index {
            let sends = (&self.sends[index], &self.sends[other]);
            return Promise::OneSequence.fail(format!("the sequence {sequence} was seen for {sends:?}"));
        }
        Ok(())
    }

    fn record_delivery(
        &mut self,
        group: &GroupName,
        message: &DeviceMessage,
        connections: &[(Stamp, listcast_edge::ConnectOptions)],
    ) -> Result<(), Violation> {
        let is_equal = |&index: &usize| {
            let send = &self.sends[index];
            let session = send.connection.map(|number| connections[number].1.session.as_str());
            (send.group, send.sender, send.subject, send.is_retained, session)
                == (
                    group,
                    message.sender,
                    &message.headers.subject,
                    message.is_retained,
                    message.headers.session.as_deref(),
                )
        };
        match self.indexes.get(&(&message.payload[..], &message.headers.properties[..])).copied().filter(is_equal) {
            Some(index) => self.record_sequence(index, message.sequence),
            None => Promise::OneSequence.fail(format!("nobody has sent {message:?} to {group:?}")),
        }
    }

    /// Checks that peers get the messages of these groups from their senders, and without headers.
    fn check_peer_events(&mut self, history: &History) -> Result<(), Violation> {
        let payloads = BTreeMap::from_iter(self.indexes.iter().map(|(&(payload, _), &index)| (payload, index)));
        for (_, peer, event) in &history.features.events {
            let Event::Message { group, sequence, sender, payload, .. } = event else { continue };
            if payload.is_empty() || self.saved.range((group, 0)..=(group, Sequence::MAX)).next().is_none() {
                continue;
            }
            match payloads
                .get(&payload[..])
                .filter(|&&index| (self.sends[index].group, self.sends[index].sender) == (group, *sender))
            {
                Some(&index) => self.record_sequence(index, *sequence)?,
                None => return Promise::OneSequence.fail(format!("nobody has sent {event:?}, which peer {peer} got")),
            }
        }
        Ok(())
    }

    /// Returns whether the device's disconnect has discarded the will of the connection, and whether it was confirmed.
    fn find_disconnection(&self, number: ConnectionNumber) -> Option<(bool, bool)> {
        let discards_will = self.history.items.iter().find_map(|(_, next, item)| match item {
            Item::Command(DeviceCommand::Disconnect { discards_will, .. }) if *next == number => Some(*discards_will),
            _ => None,
        });
        Some((discards_will?, self.history.iter_events(number).next_back() == Some(&DeviceEvent::Closed(Ok(())))))
    }

    fn is_established(&self, number: ConnectionNumber) -> bool {
        let mut items = self.history.items.iter().filter(|(_, next, _)| *next == number).map(|(.., item)| item);
        let is_decisive =
            |item: &&Item| matches!(item, Item::Event(_) | Item::Command(DeviceCommand::Disconnect { .. }));
        matches!(items.find(is_decisive), Some(Item::Event(DeviceEvent::Connected { .. })))
    }

    /// Returns the messages of `group` from `first` to `last` whose sequences are known.
    pub fn iter_saved(
        &self,
        group: &'a GroupName,
        first: Sequence,
        last: Sequence,
    ) -> impl Iterator<Item = (Sequence, &Send<'a>)> {
        let saved = self
            .saved
            .range((group, first)..)
            .take_while(move |((name, sequence), _)| *name == group && *sequence <= last);
        saved.map(|(&(_, sequence), &index)| (sequence, &self.sends[index]))
    }

    /// Returns whether `first` must have a lower sequence than `second` of the same group.
    fn must_precede(&self, first: &Send, second: &Send) -> bool {
        if first.end.is_some_and(|end| end < second.start) {
            return true;
        }
        let Some(connections) = first.connection.zip(second.connection).filter(|_| first.sender == second.sender)
        else {
            return false;
        };
        if first.is_will || second.is_will {
            // The claim of a connection that was not established may have come at any later time.
            return connections.0 < connections.1
                && self.is_established(connections.0)
                && self.is_established(connections.1)
                && !second.is_will;
        }
        // The repetition of a message whose refusal was lost follows the messages that were pipelined behind it.
        let may_be_refused = first.group.as_str() != PERMANENT_GROUP;
        second.start > if may_be_refused { first.last_start } else { first.start }
    }

    /// Checks that the sequences follow real time, each device's order, and the order of wills and later connections.
    pub fn check_order(&self) -> Result<(), Violation> {
        let saved = Vec::from_iter(self.saved.values().map(|&index| &self.sends[index]));
        for (position, lower) in saved.iter().enumerate() {
            let mut higher = saved[position + 1..].iter().take_while(|higher| higher.group == lower.group);
            if let Some(higher) = higher.find(|higher| higher.start < lower.start && self.must_precede(higher, lower)) {
                return Promise::SendOrder.fail(format!("{higher:?} has a higher sequence than {lower:?}"));
            }
        }
        Ok(())
    }
}

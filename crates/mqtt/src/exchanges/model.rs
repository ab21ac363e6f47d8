//! Explores every interleaving of [`Exchanges`] with a standard client, its store, and connections that end at any point.

use super::Exchanges;
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::num::NonZeroU16;

const GROUP: u64 = 1;
const MESSAGE_COUNT: u64 = 3;
const MAX_LOSS_COUNT: u8 = 2;
/// The client has few identifiers, so that it uses them again.
const CLIENT_ID_COUNT: u16 = 2;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Packet {
    Publish(NonZeroU16, u64),
    Received(NonZeroU16),
    Release(NonZeroU16),
    Complete(NonZeroU16),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Bug {
    SendsBeforeSave,
    PublishesBeforeSave,
    ForgetsReceivedSequence,
    RenumbersDelivery,
    KeepsKeyAfterRelease,
}

/// What a lost connection takes with it.
#[derive(Clone, PartialEq, Eq, Hash)]
struct Link {
    exchanges: Exchanges<Packet>,
    to_client: VecDeque<Packet>,
    to_server: VecDeque<Packet>,
    save: Option<(u64, Bytes)>,
    /// The identifier, the message, the key and the needed version of each publication.
    publications: VecDeque<(NonZeroU16, u64, u64, u64)>,
    /// The deliveries without a PUBCOMP, by their sequences.
    window: BTreeMap<u64, NonZeroU16>,
    last_sequence: u64,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    is_client_sending: bool,
    bug: Option<Bug>,
    link: Link,
    loss_count: u8,
    stored_state: Bytes,
    stored_cursor: u64,
    stored_keys: BTreeSet<u64>,
    /// The last packet of each open exchange of a sending client, in order, and the identifiers of a receiving one.
    client_packets: Vec<Packet>,
    client_ids: BTreeSet<NonZeroU16>,
    published_count: u64,
    /// The messages that the receiving application or the group has got.
    results: Vec<u64>,
}

impl Link {
    fn new(last_sequence: u64) -> Self {
        let (to_client, to_server, save, publications, window) = Default::default();
        Self { exchanges: Exchanges::new(true), to_client, to_server, save, publications, window, last_sequence }
    }
}

impl World {
    fn send_to_client(&mut self, packet: Packet) {
        match self.link.exchanges.is_holding() && self.bug != Some(Bug::SendsBeforeSave) {
            true => self.link.exchanges.hold_output(packet),
            false => self.link.to_client.push_back(packet),
        }
    }

    fn lose_connection(&mut self) -> Option<()> {
        self.loss_count = Some(self.loss_count + 1).filter(|&count| count <= MAX_LOSS_COUNT)?;
        self.link = Link { to_server: self.client_packets.clone().into(), ..Link::new(self.stored_cursor) };
        let ids = self.link.exchanges.load_state(&self.stored_state, |_| true).unwrap_or_default();
        ids.into_iter().for_each(|id| self.send_to_client(Packet::Release(id)));
        Some(())
    }

    fn start_save(&mut self) -> Option<()> {
        self.link.exchanges.poll_save(false).map(|save| self.link.save = Some(save))
    }

    fn commit_save(&mut self) -> Option<()> {
        self.stored_state = self.link.save.clone().filter(|(_, state)| *state != self.stored_state)?.1;
        Some(())
    }

    fn confirm_save(&mut self) -> Option<()> {
        let (version, _) = self.link.save.take_if(|(_, state)| *state == self.stored_state)?;
        self.link.exchanges.handle_saved(version);
        self.link.to_client.extend(std::iter::from_fn(|| self.link.exchanges.poll_output()));
        Some(())
    }

    fn save_cursor(&mut self) -> Option<()> {
        let cursor = self.link.window.first_key_value().map_or(self.link.last_sequence, |(sequence, _)| sequence - 1);
        (cursor > self.stored_cursor).then(|| self.stored_cursor = cursor)
    }

    fn deliver_message(&mut self) -> Option<()> {
        let sequence =
            Some(self.link.last_sequence + 1).filter(|&next| next <= MESSAGE_COUNT && !self.is_client_sending)?;
        self.link.last_sequence = sequence;
        let exchanges = &mut self.link.exchanges;
        let id = match exchanges.resume_delivery(GROUP, sequence).filter(|_| self.bug != Some(Bug::RenumbersDelivery)) {
            Some(id) => id,
            None if exchanges.is_received(GROUP, sequence) && self.bug != Some(Bug::ForgetsReceivedSequence) => {
                return Some(());
            }
            None => exchanges.open_delivery(GROUP, sequence),
        };
        self.link.window.insert(sequence, id);
        self.send_to_client(Packet::Publish(id, sequence));
        Some(())
    }

    fn publish_message(&mut self) -> Option<()> {
        let is_open = |id| {
            self.client_packets
                .iter()
                .any(|packet| matches!(*packet, Packet::Publish(next, _) | Packet::Release(next) if next == id))
        };
        let id = (1..=CLIENT_ID_COUNT).filter_map(NonZeroU16::new).find(|&id| !is_open(id))?;
        self.published_count =
            Some(self.published_count + 1).filter(|&next| next <= MESSAGE_COUNT && self.is_client_sending)?;
        self.client_packets.push(Packet::Publish(id, self.published_count));
        self.link.to_server.push_back(Packet::Publish(id, self.published_count));
        Some(())
    }

    fn commit_publication(&mut self) -> Option<()> {
        let saved_version =
            if self.bug == Some(Bug::PublishesBeforeSave) { u64::MAX } else { self.link.exchanges.get_saved_version() };
        let (id, message, key, _) = self.link.publications.pop_front_if(|next| next.3 <= saved_version)?;
        self.results.extend(self.stored_keys.insert(key).then_some(message));
        self.send_to_client(Packet::Received(id));
        Some(())
    }

    fn run_server(&mut self) -> Option<()> {
        let exchanges = &mut self.link.exchanges;
        match self.link.to_server.pop_front()? {
            Packet::Publish(id, message) => {
                let key = exchanges.open_publication(id, 10 * message + u64::from(self.loss_count));
                self.link.publications.push_back((id, message, key, exchanges.get_version()));
            }
            Packet::Release(id) => {
                if self.bug != Some(Bug::KeepsKeyAfterRelease) {
                    exchanges.close_publication(id);
                }
                self.send_to_client(Packet::Complete(id));
            }
            Packet::Received(id) => {
                exchanges.receive_delivery(id);
                self.send_to_client(Packet::Release(id));
            }
            Packet::Complete(id) => {
                exchanges.complete_delivery(id);
                self.link.window.retain(|_, next| *next != id);
            }
        }
        Some(())
    }

    fn run_client(&mut self) -> Option<()> {
        match self.link.to_client.pop_front()? {
            Packet::Publish(id, message) => {
                self.results.extend(self.client_ids.insert(id).then_some(message));
                self.link.to_server.push_back(Packet::Received(id));
            }
            Packet::Release(id) => {
                self.client_ids.remove(&id);
                self.link.to_server.push_back(Packet::Complete(id));
            }
            Packet::Received(id) => {
                let packet = self
                    .client_packets
                    .iter_mut()
                    .find(|packet| matches!(packet, Packet::Publish(next, _) if *next == id));
                packet.into_iter().for_each(|packet| *packet = Packet::Release(id));
                self.link.to_server.push_back(Packet::Release(id));
            }
            Packet::Complete(id) => self.client_packets.retain(|packet| *packet != Packet::Release(id)),
        }
        Some(())
    }
}

/// Returns the number of states, or the results of one that repeats, reorders or finally lacks a message.
fn explore_states(is_client_sending: bool, bug: Option<Bug>) -> Result<usize, Vec<u64>> {
    const ACTIONS: [fn(&mut World) -> Option<()>; 9] = [
        World::start_save,
        World::commit_save,
        World::confirm_save,
        World::save_cursor,
        World::deliver_message,
        World::publish_message,
        World::commit_publication,
        World::run_server,
        World::run_client,
    ];
    let (loss_count, stored_state, stored_cursor, stored_keys, client_packets, client_ids, published_count, results) =
        Default::default();
    let link = Link::new(0);
    let start = World {
        is_client_sending,
        bug,
        link,
        loss_count,
        stored_state,
        stored_cursor,
        stored_keys,
        client_packets,
        client_ids,
        published_count,
        results,
    };
    let (mut visited, mut stack) = (HashSet::new(), vec![start]);
    while let Some(world) = stack.pop() {
        let apply_action = |action: fn(&mut World) -> Option<()>| {
            let mut next = world.clone();
            action(&mut next).map(|()| next)
        };
        let successors = Vec::from_iter(ACTIONS.into_iter().filter_map(apply_action));
        let expected_count = if successors.is_empty() { MESSAGE_COUNT } else { world.results.len() as u64 };
        if !world.results.iter().copied().eq(1..=expected_count) {
            return Err(world.results);
        }
        stack.extend(
            successors
                .into_iter()
                .chain(apply_action(World::lose_connection))
                .filter(|next| visited.insert(next.clone())),
        );
    }
    Ok(visited.len())
}

#[test]
fn each_message_arrives_once_and_in_order() {
    for is_client_sending in [false, true] {
        let state_count = explore_states(is_client_sending, None).unwrap();
        println!("is_client_sending = {is_client_sending}: {state_count} states");
        assert!(state_count > 1000);
    }
}

#[test]
fn each_planted_bug_is_found() {
    for bug in [Bug::SendsBeforeSave, Bug::ForgetsReceivedSequence, Bug::RenumbersDelivery] {
        assert!(explore_states(false, Some(bug)).is_err(), "{bug:?}");
    }
    for bug in [Bug::SendsBeforeSave, Bug::PublishesBeforeSave, Bug::KeepsKeyAfterRelease] {
        assert!(explore_states(true, Some(bug)).is_err(), "{bug:?}");
    }
}

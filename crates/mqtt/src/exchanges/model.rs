//! Explores every interleaving of [`Exchanges`] with a client, its store, and connections that end at any point.

use super::Exchanges;
use bytes::Bytes;
use listcast_edge::OpenGroup;
use std::collections::{BTreeMap, BTreeSet, HashSet, VecDeque};
use std::num::NonZeroU16;

const MESSAGE_COUNT: u64 = 3;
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
    IgnoresOpenGroups,
    ReusesRepeatedId,
    TrustsRestoredIds,
}

/// How a client receives at QoS 2.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Receiver {
    /// Passes a message on at its first PUBLISH.
    Standard,
    /// Passes it on at its PUBREL, and holds no more messages than its Receive Maximum.
    MqttJs,
    /// Passes it on at its PUBREL, and answers no PUBREL of an identifier that it does not hold.
    PahoWithManualAcks,
    /// Queues each PUBLISH, also a repeated one. A PUBREL passes on the first with its identifier.
    Mosquitto,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Scenario {
    /// It is `None` if the client sends.
    receiver: Option<Receiver>,
    /// The group of each message. A message's number is its sequence.
    groups: [u64; MESSAGE_COUNT as usize],
    window: usize,
    max_loss_count: u8,
    /// Whether the first loss also undoes the session's state and the delivered messages.
    has_restore: bool,
    bug: Option<Bug>,
}

const SENDER: Scenario =
    Scenario { receiver: None, groups: [0; 3], window: 3, max_loss_count: 2, has_restore: false, bug: None };
const RECEIVER: Scenario = Scenario { receiver: Some(Receiver::Standard), ..SENDER };
const TWO_GROUPS: Scenario = Scenario { receiver: Some(Receiver::MqttJs), groups: [0, 0, 1], window: 2, ..SENDER };
const MOSQUITTO: Scenario = Scenario { receiver: Some(Receiver::Mosquitto), max_loss_count: 1, ..SENDER };
const RESTORE: Scenario = Scenario { window: 2, has_restore: true, ..RECEIVER };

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
    /// The last delivered message of each group.
    last_sequences: [u64; 2],
    open_groups: Vec<OpenGroup>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct World {
    scenario: Scenario,
    link: Link,
    loss_count: u8,
    stored_state: Bytes,
    stored_cursors: [u64; 2],
    /// The last message that the restore has undone.
    undone_sequence: u64,
    stored_keys: BTreeSet<u64>,
    /// The last packet of each open exchange of a sending client, in order, and the messages that a receiving one holds.
    client_packets: Vec<Packet>,
    client_messages: Vec<(NonZeroU16, u64)>,
    published_count: u64,
    /// The messages that the receiving application or the group has got.
    results: Vec<u64>,
}

impl Link {
    fn new(last_sequences: [u64; 2]) -> Self {
        let (to_client, to_server, save, publications, window, open_groups) = Default::default();
        let exchanges = Exchanges::new(true);
        Self { exchanges, to_client, to_server, save, publications, window, last_sequences, open_groups }
    }
}

impl World {
    fn has_bug(&self, bug: Bug) -> bool {
        self.scenario.bug == Some(bug)
    }

    fn get_group(&self, sequence: u64) -> u64 {
        self.scenario.groups[sequence as usize - 1]
    }

    fn send_to_client(&mut self, packet: Packet) {
        match self.link.exchanges.is_holding() && !self.has_bug(Bug::SendsBeforeSave) {
            true => self.link.exchanges.hold_output(packet),
            false => self.link.to_client.push_back(packet),
        }
    }

    fn restore_backup(&mut self) {
        let mut exchanges = Exchanges::<Packet>::new(true);
        exchanges.record_change();
        if !self.has_bug(Bug::TrustsRestoredIds) {
            exchanges.void_exchanges();
        }
        self.stored_state = exchanges.poll_save(false).unwrap().1;
        (self.stored_cursors, self.undone_sequence) = (self.link.last_sequences, self.link.last_sequences[0]);
        self.results.clear();
    }

    fn lose_connection(&mut self) -> Option<()> {
        self.loss_count = Some(self.loss_count + 1).filter(|&count| count <= self.scenario.max_loss_count)?;
        if self.scenario.has_restore && self.loss_count == 1 {
            self.restore_backup();
        }
        self.link = Link { to_server: self.client_packets.clone().into(), ..Link::new(self.stored_cursors) };
        let ids = self.link.exchanges.load_state(&self.stored_state, |_| true).unwrap_or_default();
        if !self.has_bug(Bug::ReusesRepeatedId) {
            self.link.exchanges.start_identifiers();
        }
        if !self.has_bug(Bug::IgnoresOpenGroups) {
            self.link.open_groups = self.link.exchanges.list_open_groups();
        }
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

    fn save_cursor(&mut self, group: u64) -> Option<()> {
        let first_open = self.link.window.keys().find(|&&sequence| self.get_group(sequence) == group);
        let cursor = first_open.map_or(self.link.last_sequences[group as usize], |sequence| sequence - 1);
        let stored_cursor = &mut self.stored_cursors[group as usize];
        (cursor > *stored_cursor).then(|| *stored_cursor = cursor)
    }

    /// Returns whether the edge's window has room for a delivery in `group`.
    fn has_room(&self, group: u64) -> bool {
        let Link { open_groups, last_sequences, window, .. } = &self.link;
        let open_groups = open_groups.iter().filter(|open| last_sequences[open.hash as usize] < open.last_sequence);
        let reserved_count = match open_groups.clone().any(|open| open.hash == group) {
            true => 0,
            false => open_groups.map(|open| open.delivery_count as usize).sum(),
        };
        window.len() + reserved_count < self.scenario.window
    }

    fn deliver_message(&mut self, group: u64) -> Option<()> {
        let mut sequences = self.link.last_sequences[group as usize] + 1..=MESSAGE_COUNT;
        let sequence = sequences.find(|&next| self.get_group(next) == group).filter(|_| self.has_room(group))?;
        self.scenario.receiver?;
        self.link.last_sequences[group as usize] = sequence;
        // Only the last PUBREL and those of held identifiers have an effect.
        let ids = self.link.exchanges.release_unknown_ids();
        let held_ids = ids.iter().filter(|&&id| self.client_messages.iter().any(|held| held.0 == id));
        Vec::from_iter(held_ids.chain(ids.last())).into_iter().for_each(|&id| self.send_to_client(Packet::Release(id)));
        let (bug, exchanges) = (self.scenario.bug, &mut self.link.exchanges);
        let id = match exchanges.resume_delivery(group, sequence).filter(|_| bug != Some(Bug::RenumbersDelivery)) {
            Some(id) => id,
            None if exchanges.is_received(group, sequence) && bug != Some(Bug::ForgetsReceivedSequence) => {
                return Some(());
            }
            None if exchanges.has_free_id() => exchanges.open_delivery(group, sequence, 0),
            None => return None,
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
            Some(self.published_count + 1).filter(|&next| next <= MESSAGE_COUNT && self.scenario.receiver.is_none())?;
        self.client_packets.push(Packet::Publish(id, self.published_count));
        self.link.to_server.push_back(Packet::Publish(id, self.published_count));
        Some(())
    }

    fn commit_publication(&mut self) -> Option<()> {
        let saved_version =
            if self.has_bug(Bug::PublishesBeforeSave) { u64::MAX } else { self.link.exchanges.get_saved_version() };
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
                if self.scenario.bug != Some(Bug::KeepsKeyAfterRelease) {
                    exchanges.close_publication(id);
                }
                self.send_to_client(Packet::Complete(id));
            }
            Packet::Received(id) => {
                exchanges.receive_delivery(id);
                self.send_to_client(Packet::Release(id));
            }
            Packet::Complete(id) => {
                let is_complete = exchanges.complete_delivery(id);
                self.link.window.retain(|_, next| !is_complete || *next != id);
            }
        }
        Some(())
    }

    fn pass_message(&mut self, message: u64) {
        self.results.extend(Some(message).filter(|&message| message > self.undone_sequence));
    }

    fn run_client(&mut self) -> Option<()> {
        let receiver = self.scenario.receiver;
        let find_held = |id, messages: &[(NonZeroU16, u64)]| messages.iter().position(|held| held.0 == id);
        match self.link.to_client.pop_front()? {
            Packet::Publish(id, message) => {
                let index = find_held(id, &self.client_messages).filter(|_| receiver != Some(Receiver::Mosquitto));
                match index {
                    Some(index) => self.client_messages[index].1 = message,
                    None => self.client_messages.push((id, message)),
                }
                if index.is_none() && receiver == Some(Receiver::Standard) {
                    self.pass_message(message);
                }
                self.link.to_server.push_back(Packet::Received(id));
            }
            Packet::Release(id) => {
                let held = find_held(id, &self.client_messages).map(|index| self.client_messages.remove(index));
                if let Some((_, message)) = held.filter(|_| receiver != Some(Receiver::Standard)) {
                    self.pass_message(message);
                }
                if held.is_some() || receiver != Some(Receiver::PahoWithManualAcks) {
                    self.link.to_server.push_back(Packet::Complete(id));
                }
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

    /// Returns whether no message is repeated or reordered, none is missing at the end, and no client is overrun.
    fn is_valid(&self, is_final: bool) -> bool {
        let is_group_valid = |group| {
            let is_in_group = |message: &u64| self.get_group(*message) == group;
            let results = Vec::from_iter(self.results.iter().copied().filter(is_in_group));
            let expected = Vec::from_iter((self.undone_sequence + 1..=MESSAGE_COUNT).filter(is_in_group));
            expected.starts_with(&results) && (!is_final || results == expected)
        };
        [0, 1].into_iter().all(is_group_valid)
            && (self.scenario.receiver != Some(Receiver::MqttJs) || self.client_messages.len() <= self.scenario.window)
    }
}

/// Returns the number of states, or the results of one that is not valid.
fn explore_states(scenario: Scenario) -> Result<usize, Vec<u64>> {
    const ACTIONS: [fn(&mut World) -> Option<()>; 11] = [
        World::start_save,
        World::commit_save,
        World::confirm_save,
        |world| world.save_cursor(0),
        |world| world.save_cursor(1),
        |world| world.deliver_message(0),
        |world| world.deliver_message(1),
        World::publish_message,
        World::commit_publication,
        World::run_server,
        World::run_client,
    ];
    let (loss_count, stored_state, stored_cursors, undone_sequence, stored_keys) = Default::default();
    let (client_packets, client_messages, published_count, results) = Default::default();
    let start = World {
        scenario,
        link: Link::new(stored_cursors),
        loss_count,
        stored_state,
        stored_cursors,
        undone_sequence,
        stored_keys,
        client_packets,
        client_messages,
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
        if !world.is_valid(successors.is_empty()) {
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

fn check_scenario(scenario: Scenario) {
    let state_count = explore_states(scenario).unwrap_or_else(|results| panic!("{scenario:?} gives {results:?}"));
    println!("{scenario:?}: {state_count} states");
    assert!(state_count > 1000);
}

#[test]
fn each_message_arrives_once_and_in_order() {
    [RECEIVER, SENDER].into_iter().for_each(check_scenario);
}

#[test]
fn stock_clients_get_each_message_once_and_in_order() {
    let paho = Scenario { receiver: Some(Receiver::PahoWithManualAcks), ..TWO_GROUPS };
    [TWO_GROUPS, MOSQUITTO, paho].into_iter().for_each(check_scenario);
}

#[test]
fn each_message_after_a_restore_arrives_once_and_in_order() {
    for receiver in [Receiver::Standard, Receiver::MqttJs, Receiver::PahoWithManualAcks] {
        check_scenario(Scenario { receiver: Some(receiver), ..RESTORE });
    }
}

#[test]
fn each_planted_bug_is_found() {
    let cases = [
        (RECEIVER, Bug::SendsBeforeSave),
        (RECEIVER, Bug::ForgetsReceivedSequence),
        (RECEIVER, Bug::RenumbersDelivery),
        (SENDER, Bug::SendsBeforeSave),
        (SENDER, Bug::PublishesBeforeSave),
        (SENDER, Bug::KeepsKeyAfterRelease),
        (TWO_GROUPS, Bug::IgnoresOpenGroups),
        (MOSQUITTO, Bug::ReusesRepeatedId),
        (RESTORE, Bug::TrustsRestoredIds),
    ];
    for (scenario, bug) in cases {
        assert!(explore_states(Scenario { bug: Some(bug), ..scenario }).is_err(), "{bug:?}");
    }
}

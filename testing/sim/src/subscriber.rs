//! The receiving side of a simulated application. It runs the state machine of the Rust client over a connection to
//! the node's dispatcher, so an event passes every buffer that it passes in production.

use std::collections::BTreeMap;
use std::sync::LazyLock;
use std::time::Duration;

use listcast_client::{ClientOptions, ConnectionState, State};
use listcast_connection::ConnectionId;
use listcast_group::{Event, Sequence, SubscribeOptions};
use listcast_wire::Time;
use tokio::time::Instant;

use crate::client::{MessageTable, format_group_name, parse_group_name};
use crate::features::is_feature_group;
use crate::history::{GroupNumber, Observation};
use crate::journal::{Entry, Journal};
use crate::machine::Process;

type Sequences = BTreeMap<GroupNumber, Sequence>;

/// How an application's subscription is disturbed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Interruption {
    /// The connection breaks, and the client reconnects.
    Disconnect,
    /// The application crashes, and a new one subscribes.
    Crash,
    /// The application closes its client, and a new one subscribes.
    Close,
}

/// One run of the application.
struct Instance {
    client: State,
    subscription_id: u64,
    connection: Option<ConnectionId>,
    /// The cursors that it has subscribed with, and the acks that it has given to `client`.
    initial_cursors: Sequences,
    acks: Sequences,
    is_closing: bool,
    ignores_event_ids: bool,
}

/// Subscribes whenever its node is ready, reads, and acknowledges.
#[derive(Default)]
pub struct Subscriber {
    /// Whether it has stopped reading.
    pub is_stalled: bool,
    /// Whether it stays stalled whatever the workload draws.
    pub is_hung: bool,
    /// Whether it acknowledges only when the workload says so, instead of after each read.
    pub delays_acks: bool,
    /// Whether the next subscription passes no cursors, as after a crash of an application that stores none.
    pub loses_cursors: bool,
    /// Whether the next subscription has credit for only one event, so that the node's sink is often full.
    pub has_small_window: bool,
    /// Whether the next subscription acknowledges only messages, like a raw WebSocket subscriber.
    pub ignores_event_ids: bool,
    /// What happens at the next [`Subscriber::poll_events`].
    pub interruption: Option<Interruption>,
    instance: Option<Box<Instance>>,
    /// The highest processed sequence of each group.
    cursors: Sequences,
    /// The highest sequence of each group that was passed to the node as an ack or a cursor.
    declared_sequences: Sequences,
    pending_acks: Sequences,
}

/// The client reads the real clock to delay acks. Its inputs are far ahead of that clock, so no run depends on it.
fn convert_time(now: Time) -> Instant {
    static ORIGIN: LazyLock<Instant> = LazyLock::new(|| Instant::now() + Duration::from_secs(1 << 25));
    *ORIGIN + (now - Time(0))
}

impl Instance {
    fn is_reading(&self) -> bool {
        !self.is_closing && *self.client.connection_state.borrow() == ConnectionState::Connected
    }

    fn disconnect(&mut self, now: Time, process: Option<&mut Process>) {
        if let Some((id, process)) = self.connection.take().zip(process) {
            process.dispatcher.get_stream(id).into_iter().for_each(|socket| socket.is_closed = true);
            process.dispatcher.handle_ready(id);
        }
        self.client.handle_disconnect(convert_time(now), "the connection ended".into());
    }

    /// Does the work of the client's driver task. Returns whether the node has had an input.
    fn exchange_frames(&mut self, now: Time, process: &mut Process) -> bool {
        if self.connection.is_none() && process.peer.is_ready() && process.peer.is_serving() {
            self.connection = Some(process.open_connection(now));
        }
        let Some(id) = self.connection else { return false };
        let result = process.dispatcher.get_stream(id).ok_or(()).and_then(|socket| {
            while let Some(frame) = socket.read_message() {
                self.client.handle_frame(convert_time(now), frame).map_err(drop)?;
            }
            self.client.handle_timeout(convert_time(now));
            let frames = std::iter::from_fn(|| self.client.take_frame(convert_time(now)));
            Ok(frames.map(|frame| socket.write_message(frame)).count() > 0)
        });
        match result {
            Ok(true) => process.dispatcher.handle_ready(id),
            Ok(false) => return false,
            Err(()) => self.disconnect(now, Some(process)),
        }
        true
    }
}

impl Subscriber {
    pub fn handle_process_end(&mut self, now: Time) {
        if let Some(instance) = &mut self.instance {
            instance.disconnect(now, None);
            // An application without cursors shows which acks have survived the process.
            self.interruption = self.interruption.or(self.loses_cursors.then_some(Interruption::Crash));
            self.pending_acks = self.cursors.clone();
        }
    }

    fn start_instance(&mut self, journal: &mut Journal) -> Box<Instance> {
        let cursors = if self.loses_cursors { BTreeMap::new() } else { self.cursors.clone() };
        let mut options = ClientOptions::new("simulated", "");
        options.acks_membership_events = !self.ignores_event_ids;
        if self.has_small_window {
            options.subscription_window_bytes = 2;
        }
        let mut client = State::new(convert_time(journal.now), &options);
        let named_cursors = cursors.iter().map(|(group, cursor)| (format_group_name(*group), *cursor)).collect();
        let options = SubscribeOptions { cursors: named_cursors, takeover: true };
        let subscription_id = client.start_subscription(options).expect("the client is new");
        tracing::debug!(?cursors, "subscribed");
        self.declared_sequences.extend(&cursors);
        self.cursors = self.declared_sequences.clone();
        self.pending_acks = cursors.clone();
        journal.record_observation(Observation::Subscribed { cursors: cursors.clone().into_iter().collect() });
        let acks = Sequences::new();
        Box::new(Instance {
            client,
            subscription_id,
            connection: None,
            initial_cursors: cursors,
            acks,
            is_closing: false,
            ignores_event_ids: self.ignores_event_ids,
        })
    }

    /// Subscribes if needed and reads every event. Returns whether the node has had an input and needs another flush.
    pub fn poll_events(&mut self, process: &mut Process, journal: &mut Journal, messages: &MessageTable) -> bool {
        let now = journal.now;
        let mut instance = self.instance.take().unwrap_or_else(|| self.start_instance(journal));
        let interruption = self.interruption.take();
        match interruption {
            Some(Interruption::Close) => {
                instance.is_closing = true;
                instance.client.begin_close();
            }
            Some(_) => instance.disconnect(now, Some(process)),
            None => {}
        }
        if interruption == Some(Interruption::Crash) {
            return true;
        }
        let was_connected = instance.connection.is_some();
        let mut has_input = instance.exchange_frames(now, process) || interruption.is_some();
        if !was_connected && instance.connection.is_some() {
            journal.record_observation(Observation::Connected);
        }
        if let Some(result) = instance.client.close_result.clone() {
            if result.is_ok() {
                journal.record_observation(Observation::Closed { acks: instance.acks.clone().into_iter().collect() });
            }
            instance.disconnect(now, Some(process));
            return true;
        }
        while !self.is_stalled
            && instance.is_reading()
            && let Some(event) = instance.client.take_event(instance.subscription_id)
        {
            let is_feature = |group: &str| is_feature_group(group) || group.starts_with(crate::devices::GROUP_PREFIX);
            if event.group().is_some_and(|group| is_feature(group.as_str())) {
                tracing::debug!(?event, "received");
                if let Some((group, sequence @ 1.., _)) = event.get_ack() {
                    instance.client.record_ack(group, sequence, 0);
                }
                journal.record_entry(Entry::FeatureEvent(event.into()));
                continue;
            }
            let observation = self.process_event(event, messages);
            tracing::debug!(?observation, "received");
            journal.record_observation(observation);
        }
        has_input |= instance.exchange_frames(now, process);
        self.instance = Some(instance);
        (!self.delays_acks && self.send_acks(process, journal)) || has_input
    }

    fn process_event(&mut self, event: Event, messages: &MessageTable) -> Observation {
        let (group, sequence, observation) = match event {
            Event::Message { group, sequence, sender, payload, .. } => {
                let (group, message) = (parse_group_name(&group), messages.find_message(sender, &payload));
                (group, sequence, Observation::Message { group, sequence, message })
            }
            Event::Gap { group, first_sequence, last_sequence, reason } => {
                let group = parse_group_name(&group);
                (group, last_sequence, Observation::Gap { group, first_sequence, last_sequence, reason })
            }
            Event::Joined { group, first_sequence, event_id } => {
                return Observation::Joined { group: parse_group_name(&group), first_sequence, event_id };
            }
            Event::Left { group, last_sequence, event_id } => {
                return Observation::Left { group: parse_group_name(&group), last_sequence, event_id };
            }
            Event::Transient { group, .. } => panic!("no application has sent a transient message to {group:?}"),
            Event::LongAbsence => return Observation::LongAbsence,
        };
        raise_sequence(&mut self.cursors, group, sequence);
        raise_sequence(&mut self.pending_acks, group, sequence);
        observation
    }

    pub fn is_connected(&self) -> bool {
        self.instance.as_ref().is_some_and(|instance| instance.connection.is_some())
    }

    /// Returns whether the current subscription acknowledges `long_absence` itself.
    pub fn confirms_absences(&self) -> bool {
        self.instance.as_ref().is_some_and(|instance| !instance.ignores_event_ids)
    }

    /// Returns what has been processed and not acknowledged.
    pub fn get_pending_acks(&self) -> &Sequences {
        &self.pending_acks
    }

    /// Notes that the pending ack of `group` has been passed to the node.
    pub fn record_ack(&mut self, group: GroupNumber, sequence: Sequence) {
        raise_sequence(&mut self.declared_sequences, group, sequence);
        self.pending_acks.remove(&group);
    }

    /// Acknowledges everything processed, without confirmation. Returns whether there was anything.
    pub fn send_acks(&mut self, process: &mut Process, journal: &mut Journal) -> bool {
        let now = journal.now;
        let Some(instance) = self.instance.as_mut().filter(|instance| instance.is_reading()) else { return false };
        let acks = std::mem::take(&mut self.pending_acks);
        for (&group, &sequence) in &acks {
            raise_sequence(&mut self.declared_sequences, group, sequence);
            tracing::debug!(group, sequence, "ack");
            journal.record_observation(Observation::Acked { group, sequence });
            if instance.initial_cursors.get(&group).is_some_and(|&cursor| sequence <= cursor) {
                // The client would turn this ack into a call, which the history would lack.
                process.peer.record_ack(
                    process.read_clock(now),
                    Default::default(),
                    &format_group_name(group),
                    sequence,
                    0,
                );
            } else {
                instance.client.record_ack(&format_group_name(group), sequence, 0);
                raise_sequence(&mut instance.acks, group, sequence);
            }
        }
        instance.exchange_frames(now, process) || !acks.is_empty()
    }

    /// Makes the application acknowledge `sequence` again, because a call that acknowledged it has failed.
    pub fn repeat_ack(&mut self, group: GroupNumber, sequence: Sequence) {
        raise_sequence(&mut self.pending_acks, group, sequence);
    }
}

fn raise_sequence(sequences: &mut Sequences, group: GroupNumber, sequence: Sequence) {
    let highest = sequences.entry(group).or_default();
    *highest = sequence.max(*highest);
}

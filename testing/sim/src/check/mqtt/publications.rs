//! Checks the answers to requests, and that publications are saved in order, and once if they must be.

use std::collections::{BTreeMap, VecDeque};
use std::num::NonZeroU16;

use listcast_group::Operation;
use rmqtt_codec::types::Publish;
use rmqtt_codec::v5::{Packet, PublishAckReason, QoS};

use super::log::{Log, Message, Save, find_number};
use super::require;
use crate::check::{Promise, Violation};
use crate::history::Stamp;
use crate::mqtt::{ConnectionNumber, GROUPS, LIMITED_GROUP, MqttItem, PERMANENT_GROUP};

fn is_temporary(group: &str) -> bool {
    ![PERMANENT_GROUP, LIMITED_GROUP].contains(&group)
}

fn has_key(message: &Message) -> bool {
    message.qos == QoS::ExactlyOnce || message.has_key
}

/// Checks the PUBACK or PUBREC that the connection `number` has got at `stamp`.
fn check_answer(
    log: &Log,
    (stamp, number): (Stamp, ConnectionNumber),
    publish: &Publish,
    code: PublishAckReason,
    is_complete: bool,
) -> Result<(), Violation> {
    let message = &log.messages[&find_number(publish).unwrap_or(0)];
    let (group, describe_answer) =
        (message.get_group(), || format!("MQTT connection {number} got {code:?} at {stamp:?} for {message:?}"));
    if code == PublishAckReason::Success {
        // MQTT 3.1.1 cannot say that the group is absent.
        let may_be_dropped = is_temporary(group) && !log.connections[number].connection.is_version_5;
        // The edge does not tell the sequence for a repetition with a lower expiry, and perhaps nobody subscribes.
        let is_lowered =
            publish.dup && publish.properties.as_ref().is_some_and(|next| next.message_expiry_interval.is_some());
        let is_saved = log.find_first_save(message).is_some_and(|save| save.end < stamp || is_lowered);
        let may_be_unseen = is_lowered && (message.open_attempt_count > 0 || !is_complete);
        return require(is_saved || may_be_dropped || may_be_unseen, Promise::SavedIsDelivered, describe_answer);
    }
    let has_cause = match code {
        PublishAckReason::NoMatchingSubscribers => is_temporary(group),
        PublishAckReason::QuotaExceeded => group == LIMITED_GROUP || log.history.mqtt.may_refuse_sends,
        _ => false,
    };
    require(has_cause, Promise::CallsEnd, describe_answer)?;
    require(
        message.sequences.is_empty() || message.start < message.last_start,
        Promise::RefusedHasNoEffect,
        describe_answer,
    )
}

fn check_answers(log: &Log, is_complete: bool) -> Result<(), Violation> {
    let mut requests = BTreeMap::<ConnectionNumber, VecDeque<(NonZeroU16, &Packet)>>::new();
    for &(stamp, number, ref item) in &log.history.mqtt.items {
        let (MqttItem::Sent(packet) | MqttItem::Received(packet)) = item else { continue };
        let queue = requests.entry(number).or_default();
        let (packet_id, code) = match (matches!(item, MqttItem::Sent(_)), packet) {
            (true, Packet::Publish(publish)) => (publish.packet_id, None),
            (true, Packet::Subscribe(request)) => (Some(request.packet_id), None),
            (true, Packet::Unsubscribe(request)) => (Some(request.packet_id), None),
            (false, Packet::PublishAck(answer) | Packet::PublishReceived(answer)) => {
                (Some(answer.packet_id), Some(answer.reason_code))
            }
            (false, Packet::SubscribeAck(answer)) => (Some(answer.packet_id), None),
            (false, Packet::UnsubscribeAck(answer)) => (Some(answer.packet_id), None),
            _ => (None, None),
        };
        let Some(packet_id) = packet_id else { continue };
        if matches!(item, MqttItem::Sent(_)) {
            queue.push_back((packet_id, packet));
            continue;
        }
        // The connection closes at a publication that it cannot answer, and may still answer later ones of other groups.
        let index = queue.iter().position(|(id, _)| *id == packet_id);
        let index = index.filter(|&index| {
            index == 0 || log.connections[number].has_fatal_publication || log.history.mqtt.may_refuse_sends
        });
        match (index.and_then(|index| queue.remove(index)), code) {
            (Some((_, Packet::Publish(publish))), Some(code)) => {
                check_answer(log, (stamp, number), publish, code, is_complete)?
            }
            (Some((_, Packet::Subscribe(_) | Packet::Unsubscribe(_))), None) => {}
            _ => {
                return Promise::CallsEnd
                    .fail(format!("{packet:?} does not answer the first open request of MQTT connection {number}"));
            }
        }
    }
    Ok(())
}

fn check_single_save(log: &Log, message: &Message) -> Result<(), Violation> {
    let is_repeated = message.start < message.last_start;
    // A purge of a deleted group drops its keys.
    let may_lose_key =
        !log.has_long_retention() || log.iter_calls(message.get_group(), Operation::Purge).next().is_some();
    let may_repeat = is_repeated
        && (!has_key(message)
            || may_lose_key
            || message.connection.is_some_and(|number| log.has_known_issue_1556(number)));
    require(message.sequences.len() <= 1 || may_repeat, Promise::OneSequence, || format!("{message:?} is saved twice"))
}

/// Returns whether `later` must have a higher sequence than `earlier`, of the same client and group.
fn must_follow(log: &Log, later: &Message, earlier: &Message) -> bool {
    let (Some(first), Some(second)) = (earlier.connection, later.connection) else { return false };
    let [first_summary, second_summary] = [first, second].map(|number| &log.connections[number]);
    if earlier.is_will || later.is_will {
        return !later.is_will && first < second && first_summary.acceptance.and(second_summary.acceptance).is_some();
    }
    // The repetition of a message whose refusal was lost follows the messages that were pipelined behind it.
    let group = earlier.get_group();
    let is_refusal_fatal = !first_summary.connection.is_version_5 && !log.has_version_5_rules(earlier.start);
    // Only with a key, and protocol version 6, is the repetition of a dropped or refused message not saved.
    let is_refusal_repeated = has_key(earlier)
        && !log.has_version_5_rules(earlier.start)
        && log.has_long_retention()
        && log.iter_calls(group, Operation::Purge).next().is_none();
    let may_be_refused = (group == LIMITED_GROUP && !is_refusal_repeated) || log.history.mqtt.may_refuse_sends;
    let may_be_passed = (is_temporary(group) && !is_refusal_repeated) || (may_be_refused && !is_refusal_fatal);
    later.start > if may_be_passed { earlier.last_start } else { earlier.start } && !log.has_known_issue_1556(first)
}

fn check_order(log: &Log, group: &str) -> Result<(), Violation> {
    // The first save with the latest start, of each client and of the peers.
    let mut latest_saves = BTreeMap::<_, Save>::new();
    for save in log.iter_saves(group, 0, u64::MAX) {
        let Save { sequence, message, end } = save;
        let client = message.connection.map(|number| log.connections[number].connection.client);
        // An attempt without an answer may have been saved earlier, with a sequence that nobody has seen.
        let may_be_copy = message.open_attempt_count > 0 && message.start < message.last_start && !has_key(message);
        let is_first = message.sequences[0] == sequence && !may_be_copy;
        let passing = latest_saves.iter().find(|(other_client, other)| {
            end < other.message.start
                || (is_first && **other_client == client && must_follow(log, other.message, message))
        });
        require(passing.is_none(), Promise::SendOrder, || format!("{save:?} follows {passing:?}"))?;
        if is_first
            && !message.is_will
            && latest_saves.get(&client).is_none_or(|other| other.message.start < message.start)
        {
            latest_saves.insert(client, save);
        }
    }
    Ok(())
}

pub fn check_publications(log: &Log, is_complete: bool) -> Result<(), Violation> {
    check_answers(log, is_complete)?;
    log.messages.values().try_for_each(|message| check_single_save(log, message))?;
    GROUPS.into_iter().try_for_each(|group| check_order(log, group))
}

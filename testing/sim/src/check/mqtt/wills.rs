//! Checks that a will is saved if its connection was lost, and not otherwise.

use std::time::Duration;

use rmqtt_codec::v5::DisconnectReasonCode;

use super::connections::Summary;
use super::log::{Log, Message};
use super::require;
use crate::check::{Promise, Violation};
use crate::mqtt::{ConnectionNumber, MqttItem, OBSERVER};

fn has_normal_disconnect(summary: &Summary) -> bool {
    summary.disconnect.is_some_and(|(_, packet)| packet.reason_code == DisconnectReasonCode::NormalDisconnection)
}

fn get_delay(summary: &Summary) -> Duration {
    let will = summary.connection.connect.last_will.as_ref();
    Duration::from_secs(will.and_then(|will| will.will_delay_interval_sec).unwrap_or(0).into())
}

/// Returns the connections of the same client after `number`.
fn iter_successors<'a>(log: &'a Log, number: ConnectionNumber) -> impl Iterator<Item = &'a Summary<'a>> {
    let client = log.connections[number].connection.client;
    log.connections[number + 1..].iter().filter(move |next| next.connection.client == client)
}

fn check_saved_will(log: &Log, number: ConnectionNumber, will: &Message) -> Result<(), Violation> {
    let (summary, Some(save)) = (&log.connections[number], log.find_first_save(will)) else { return Ok(()) };
    let describe_will = |cause| format!("the will of MQTT connection {number} is saved {cause}: {save:?}");
    require(!summary.has_discarded_will, Promise::NoFalseWill, || describe_will("after its disconnect was confirmed"))?;
    if !log.history.mqtt.is_cluster_stable {
        return Ok(());
    }
    // The node may have ended the connection before the DISCONNECT.
    let may_be_ended = summary.has_fatal_publication || summary.has_notice;
    let is_discarded = has_normal_disconnect(summary) && !summary.has_lost_input && !may_be_ended;
    require(!is_discarded, Promise::NoFalseWill, || describe_will("after a DISCONNECT"))?;
    let first_end = [summary.close_stamp, summary.release_stamp].into_iter().flatten().min();
    let due_time = first_end.map(|stamp| stamp.time + get_delay(summary));
    let mut successors = iter_successors(log, number).take_while(|next| next.connection.start < save.end);
    let mut may_end_session = summary.has_short_expiry() || log.may_lose_messages(summary.connection.client);
    let resumed = successors.find_map(|next| {
        may_end_session |= next.connection.connect.clean_start;
        next.acceptance
    });
    let is_early =
        due_time.is_none_or(|time| save.end.time < time || resumed.is_some_and(|(stamp, _)| stamp.time < time));
    require(
        !is_early || may_end_session || get_delay(summary).is_zero() && due_time.is_some(),
        Promise::NoFalseWill,
        || describe_will("within its delay"),
    )
}

/// Returns whether the will must be saved, because no resume can have come within its delay.
fn is_will_due(log: &Log, number: ConnectionNumber) -> bool {
    let (summary, margin) = (&log.connections[number], Duration::from_secs(1));
    let is_delay_over = |release: crate::history::Stamp| {
        let end_time = release.time + get_delay(summary) + margin;
        let mut claims =
            iter_successors(log, number).filter_map(|next| next.claim_stamp.map(|_| next.connection.start));
        claims.next().is_some_and(|start| end_time < start.time)
    };
    summary.acceptance.is_some()
        && summary.close_stamp.is_some()
        && !has_normal_disconnect(summary)
        && (get_delay(summary).is_zero()
            || (log.history.mqtt.is_cluster_stable && summary.release_stamp.is_some_and(is_delay_over)))
}

pub fn check_wills(log: &Log, is_complete: bool) -> Result<(), Violation> {
    // Only the observer is sure to see a will, from the last SUBACK on that gave it its filter.
    let observed_stamp = log.history.mqtt.items.iter().rev().find_map(|(stamp, number, item)| {
        let is_answer = matches!(item, MqttItem::Received(rmqtt_codec::v5::Packet::SubscribeAck(_)));
        (is_answer && log.connections[*number].connection.client == OBSERVER).then_some(*stamp)
    });
    for will in log.messages.values().filter(|message| message.is_will) {
        let Some(number) = will.connection else { continue };
        check_saved_will(log, number, will)?;
        let is_visible =
            is_complete && observed_stamp.is_some_and(|stamp| stamp < will.start) && !log.history.mqtt.may_refuse_sends;
        let is_missing = will.sequences.is_empty() && is_visible && is_will_due(log, number);
        require(!is_missing, Promise::WillsAreSent, || format!("the will of MQTT connection {number} is not saved"))?;
    }
    Ok(())
}

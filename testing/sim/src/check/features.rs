//! The promises of conditional sends, histories, compact groups, receipts, lists and the replacement of admins.

use std::collections::BTreeMap;

use listcast_group::{
    ErrorCode, Event, MessageInfo, MessagePage, Operation, OperationError, Outcome, Response, SendRef, Sequence,
    StatePage,
};
use listcast_wire::PeerId;

use super::skips::SkipFloors;
use super::{Promise, Violation};
use crate::features::{CHAT_GROUP, FeatureCall, FeatureHistory, HOST_GROUP, MATCH_GROUP, PRESENCE_GROUP};
use crate::history::{History, PeerNumber, Stamp};

/// The messages of one group that results and events have shown, and when each was first shown.
type KnownMessages = BTreeMap<Sequence, (Stamp, MessageInfo)>;

pub(super) fn require(promise: Promise, condition: bool, problem: &str, call: &FeatureCall) -> Result<(), Violation> {
    if condition { Ok(()) } else { promise.fail(format!("{problem}: {call:?}")) }
}

pub(super) fn get_refusal(call: &FeatureCall) -> Option<&OperationError> {
    call.end.as_ref()?.1.as_ref().err().filter(|error| error.outcome == Outcome::Refused)
}

pub(super) fn iter_calls<'a>(history: &'a FeatureHistory, name: &str) -> impl Iterator<Item = &'a FeatureCall> {
    history.calls.iter().filter(move |call| call.request.group.as_str() == name)
}

/// Returns the sends to `name` that were not refused.
pub(super) fn iter_sends<'a>(
    history: &'a FeatureHistory,
    name: &str,
) -> impl Iterator<Item = (&'a FeatureCall, SendRef<'a>)> {
    let calls = iter_calls(history, name).filter(|call| get_refusal(call).is_none());
    calls.filter_map(|call| Some((call, call.request.operation.as_send()?)))
}

fn get_last_known(known: &KnownMessages, before: Stamp) -> Sequence {
    known.iter().rev().find(|(_, (stamp, _))| *stamp < before).map_or(0, |(sequence, _)| *sequence)
}

pub(super) fn get_unix_millis(stamp: Stamp) -> u64 {
    (crate::operator::START_WALL_TIME + (stamp.time - listcast_wire::Time(0))).as_millis() as u64
}

/// Fails if a sequence names two messages or times, or one that no send could have saved with that sequence and time.
fn collect_messages(history: &FeatureHistory, floors: &SkipFloors, name: &str) -> Result<KnownMessages, Violation> {
    let mut sightings = Vec::new();
    for call in iter_calls(history, name) {
        let Some((stamp, response)) = call.get_response() else { continue };
        let messages = match (response, call.request.operation.as_send()) {
            (&Response::Sent { sequence }, Some(SendRef { payload, key, .. })) => {
                let (sender, key) = (history.peer_ids[call.peer], key.map(String::from));
                &vec![MessageInfo { sequence, sender, key, payload: payload.clone(), ..MessageInfo::default() }]
            }
            (Response::Messages(page), _) => &page.messages,
            (Response::State(page), _) => &page.entries,
            _ => continue,
        };
        let is_read = call.request.operation.is_read();
        sightings.extend(messages.iter().map(|message| (stamp, message.clone(), is_read)));
    }
    for (stamp, peer, event) in
        history.events.iter().filter(|(.., event)| event.group().is_some_and(|next| next.as_str() == name))
    {
        match event.clone() {
            event @ Event::Message { .. } => {
                sightings.extend(event.into_message().map(|(_, next)| (*stamp, next, true)))
            }
            Event::Gap { .. } => return Promise::GapOnlyIfExpired.fail(format!("peer {peer} got {event:?}")),
            _ => {}
        }
    }
    sightings.sort_by_key(|(stamp, ..)| *stamp);
    let (mut known, mut save_times) = (KnownMessages::new(), BTreeMap::new());
    for (stamp, mut message, is_read) in sightings {
        // The result of a send has no time.
        let saved_at_ms = message.saved_at_ms.take();
        if is_read && *save_times.entry(message.sequence).or_insert(saved_at_ms) != saved_at_ms {
            return Promise::OneSequence.fail(format!("{message:?} of {name} has another time than {saved_at_ms:?}"));
        }
        let (_, first) = known.entry(message.sequence).or_insert((stamp, message.clone()));
        if *first != message {
            return Promise::OneSequence.fail(format!("group {name} has {first:?} and {message:?}"));
        }
    }
    for (stamp, message) in known.values() {
        let saved_at_ms = save_times.get(&message.sequence).copied().flatten();
        let is_source = |(call, send): (&FeatureCall, SendRef)| {
            (history.peer_ids[call.peer], send.key, send.payload)
                == (message.sender, message.key.as_deref(), &message.payload)
                && saved_at_ms
                    .is_none_or(|time| (get_unix_millis(call.start)..=get_unix_millis(*stamp)).contains(&time))
                && send.expected_sequence.is_none_or(|expected| {
                    floors.can_follow(expected - 1, message.sequence)
                        && known.range(expected..message.sequence).next().is_none()
                })
        };
        if !iter_sends(history, name).any(is_source) {
            return Promise::OneWinner.fail(format!("no send to group {name} could have saved {message:?}"));
        }
    }
    Ok(known)
}

fn check_history_page(
    history: &History,
    floors: &SkipFloors,
    known: &KnownMessages,
    call: &FeatureCall,
    after: Sequence,
    page: &MessagePage,
) -> Result<(), Violation> {
    // A reader from within a skipped range learns that its next message is the one after that range.
    let is_after_skip = floors.precedes(page.first_available_sequence)
        && known.range(after.min(page.first_available_sequence)..page.first_available_sequence).next().is_none();
    let is_retained = is_after_skip || page.first_available_sequence == history.sequence_floor + 1;
    require(Promise::ExactReads, is_retained, "the history has lost its first messages", call)?;
    let first = page.first_available_sequence.max(after + 1);
    let mut end = first;
    for &MessageInfo { sequence, .. } in &page.messages {
        let is_next = floors.can_follow(end - 1, sequence) && known.range(end..sequence).next().is_none();
        require(Promise::ExactReads, is_next, "a message is skipped", call)?;
        end = sequence + 1;
    }
    let is_whole =
        page.next_after.map_or(get_last_known(known, call.start) < end, |next| next + 1 == end && first < end);
    require(Promise::ExactReads, is_whole, "the pages end before a saved message", call)
}

fn check_match(full_history: &History, floors: &SkipFloors) -> Result<(), Violation> {
    let history = &full_history.features;
    let known = collect_messages(history, floors, MATCH_GROUP)?;
    for call in iter_calls(history, MATCH_GROUP) {
        if let Some((send, last_sequence)) =
            call.request.operation.as_send().zip(get_refusal(call).and_then(|error| error.last_sequence))
        {
            let was_saved =
                known.values().any(|(stamp, message)| *stamp < call.start && message.payload == send.payload);
            let is_conflict = send.expected_sequence != Some(last_sequence + 1)
                && get_last_known(&known, call.start) <= last_sequence;
            require(Promise::OneWinner, is_conflict && !was_saved, "the conflict is false or out of date", call)?;
        }
        match (&call.request.operation, call.get_response()) {
            (&Operation::ReadMessages { after, .. }, Some((_, Response::Messages(page)))) => {
                check_history_page(full_history, floors, &known, call, after, page)?;
            }
            (&Operation::GetReceipts { sequence, wait, .. }, Some((end, Response::Receipts(receipts)))) => {
                let has_read = |peer: PeerNumber| {
                    history.events.iter().any(|(stamp, reader, event)| {
                        let ack = event.get_ack().filter(|_| *stamp < end && *reader == peer);
                        ack.is_some_and(|(group, read, _)| (group.as_str(), read) == (MATCH_GROUP, sequence))
                    })
                };
                let mut peers = history
                    .peer_ids
                    .iter()
                    .enumerate()
                    .filter(|(peer, _)| full_history.decommissions.get(peer).is_none_or(|start| end < *start));
                let is_exact = (peers.clone().count()..=history.peer_ids.len())
                    .contains(&(receipts.owed_count as usize))
                    && peers.all(|(peer, id)| receipts.pending.contains(id) || has_read(peer))
                    && receipts.acknowledged_count + receipts.pending.len() as u32 == receipts.owed_count
                    && (receipts.pending.is_empty() || call.start.time + wait <= end.time);
                require(Promise::ExactReads, is_exact, "the receipts are wrong or early", call)?;
            }
            _ => {}
        }
    }
    Ok(())
}

/// Returns each key's last known message in `first..=last`, unless a send with an unknown outcome may have replaced it.
fn iter_last_values<'a>(
    history: &'a FeatureHistory,
    known: &'a KnownMessages,
    (first, last): (Sequence, Sequence),
) -> impl Iterator<Item = &'a MessageInfo> {
    let messages =
        known.values().map(|(_, message)| message).filter(|message| (first..=last).contains(&message.sequence));
    let last_values: BTreeMap<_, _> = messages.map(|message| (message.key.as_deref(), message)).collect();
    last_values.into_values().filter(move |message| {
        let has_unknown_sequence = (message.sequence..=last).any(|sequence| !known.contains_key(&sequence));
        let is_unknown_update = |(call, send): (&FeatureCall, SendRef)| {
            let is_known = known.values().any(|(_, other)| !other.payload.is_empty() && other.payload == send.payload);
            call.get_response().is_none()
                && !is_known
                && send.key == message.key.as_deref()
                && get_last_known(known, call.start) < last
        };
        !has_unknown_sequence || !iter_sends(history, PRESENCE_GROUP).any(is_unknown_update)
    })
}

fn check_state_page(
    history: &FeatureHistory,
    known: &KnownMessages,
    call: &FeatureCall,
    after: &Option<String>,
    page: &StatePage,
) -> Result<(), Violation> {
    let is_replaced = |entry: &MessageInfo| {
        known
            .range(entry.sequence + 1..)
            .any(|(&sequence, (_, later))| sequence <= page.last_sequence && later.key == entry.key)
    };
    let is_current = get_last_known(known, call.start) <= page.last_sequence
        && page
            .entries
            .iter()
            .all(|entry| entry.sequence <= page.last_sequence && !entry.payload.is_empty() && !is_replaced(entry))
        && [after]
            .into_iter()
            .chain(page.entries.iter().map(|entry| &entry.key))
            .is_sorted_by(|first, second| first < second);
    require(Promise::ExactReads, is_current, "the state is out of date or out of order", call)?;
    let is_on_page = |value: &&MessageInfo| {
        !value.payload.is_empty() && *after < value.key && (page.next_after.is_none() || value.key <= page.next_after)
    };
    let mut values = iter_last_values(history, known, (0, page.last_sequence)).filter(is_on_page);
    require(
        Promise::ExactReads,
        values.all(|value| page.entries.iter().any(|entry| entry.sequence == value.sequence)),
        "the state lacks a key",
        call,
    )
}

fn check_presence(
    history: &FeatureHistory,
    floors: &SkipFloors,
    complete_peers: &[PeerNumber],
) -> Result<(), Violation> {
    let known = collect_messages(history, floors, PRESENCE_GROUP)?;
    for call in iter_calls(history, PRESENCE_GROUP) {
        if let (Operation::ReadState { after, .. }, Some((_, Response::State(page)))) =
            (&call.request.operation, call.get_response())
        {
            check_state_page(history, &known, call, after, page)?;
        }
    }
    for &peer in complete_peers {
        let (mut boundaries, mut received) = (BTreeMap::new(), Vec::new());
        for (.., event) in history.events.iter().filter(|(_, reader, _)| *reader == peer) {
            match *event {
                _ if event.group().is_none_or(|group| group.as_str() != PRESENCE_GROUP) => {}
                Event::Joined { first_sequence: sequence, event_id, .. }
                | Event::Left { last_sequence: sequence, event_id, .. } => {
                    boundaries.insert(event_id, sequence);
                }
                Event::Message { sequence, .. } => received.push(sequence),
                _ => {}
            }
        }
        for interval in Vec::from_iter(boundaries.into_values()).chunks(2) {
            let range = (interval[0], interval.get(1).copied().unwrap_or(Sequence::MAX));
            if let Some(value) =
                iter_last_values(history, &known, range).find(|value| !received.contains(&value.sequence))
            {
                return Promise::LastValuesAreDelivered.fail(format!("peer {peer} lacks {value:?} in {range:?}"));
            }
        }
    }
    Ok(())
}

/// Checks that the values of the register that any call has shown form one chain, which no call sees going back.
fn check_host(full_history: &History) -> Result<(), Violation> {
    let history = &full_history.features;
    let get_value = |admins: &[PeerId]| admins.iter().copied().find(|id| !history.peer_ids.contains(id));
    let (mut predecessors, mut sightings) = (BTreeMap::new(), Vec::new());
    for call in iter_calls(history, HOST_GROUP).filter(|call| get_refusal(call).is_none()) {
        if let Operation::ReplaceAdmins { admins, expected_admins: Some(expected) } = &call.request.operation {
            predecessors.insert(get_value(admins), get_value(expected));
            sightings.extend(call.get_response().map(|(end, _)| (call, end, get_value(expected), get_value(admins))));
        } else if let Some((end, Response::Group(info))) = call.get_response() {
            sightings.push((call, end, get_value(&info.admins), get_value(&info.admins)));
        }
    }
    let is_at_or_after = |later, earlier| {
        std::iter::successors(Some(later), |value| predecessors.get(value).copied()).any(|value| value == earlier)
    };
    for &(call, _, value_before, value) in &sightings {
        require(
            Promise::OneWinner,
            is_at_or_after(value, Some(PeerId::default())),
            "a refused call set these admins",
            call,
        )?;
        for &(_, other_end, _, other_value) in &sightings {
            let is_ordered = is_at_or_after(value, other_value) || is_at_or_after(other_value, value);
            let is_current = call.start < other_end || is_at_or_after(value_before, other_value);
            require(Promise::OneWinner, is_ordered && is_current, "another call has replaced the same admins", call)?;
        }
    }
    for call in iter_calls(history, HOST_GROUP) {
        if let Operation::ReplaceAdmins { expected_admins: Some(expected), .. } = &call.request.operation
            && get_refusal(call).is_some_and(|error| error.code == ErrorCode::AdminsConflict)
        {
            let has_contender = predecessors.values().any(|value| *value == get_value(expected));
            let has_lost_admin = full_history.decommissions.iter().any(|(&peer, start)| {
                expected.contains(&full_history.peer_ids[peer]) && call.end.as_ref().is_some_and(|(end, _)| start < end)
            });
            require(
                Promise::OneWinner,
                has_contender || has_lost_admin,
                "no other call has replaced the expected admins",
                call,
            )?;
        }
    }
    Ok(())
}

fn check_lists(history: &FeatureHistory) -> Result<(), Violation> {
    for call in &history.calls {
        if let (Operation::ListGroups(query), Some((_, Response::Groups(page)))) =
            (&call.request.operation, call.get_response())
        {
            let has_chat = page.groups.first().is_some_and(|group| group.name.as_str() == CHAT_GROUP);
            let is_created = |other: &FeatureCall| matches!(other.get_response(), Some((end, Response::Joined { .. })) if end < call.start);
            let names = &[CHAT_GROUP, HOST_GROUP, MATCH_GROUP, PRESENCE_GROUP][usize::from(!has_chat)..];
            let expected = names.iter().copied().take(query.limit as usize);
            let is_exact = page.groups.iter().map(|group| group.name.as_str()).eq(expected)
                && (has_chat || !iter_calls(history, CHAT_GROUP).any(is_created));
            require(
                Promise::ExactReads,
                is_exact && page.next_after.is_some() == ((query.limit as usize) < names.len()),
                "the list is wrong",
                call,
            )?;
        }
    }
    Ok(())
}

pub(super) fn check_features(
    history: &History,
    floors: &SkipFloors,
    complete_peers: &[PeerNumber],
) -> Result<(), Violation> {
    check_match(history, floors)?;
    check_presence(&history.features, floors, complete_peers)?;
    check_host(history)?;
    super::chat::check_chat(&history.features)?;
    check_lists(&history.features)
}

//! Checks the positions whose history a client has named. Unlike a bare cursor, such a position is exact without any
//! record of this peer: it is undone if and only if it is beyond the fork point of that history.

use super::Inbox;
use super::membership::CursorState;
use super::table::Key;
use listcast_directory::Context;
use listcast_group::{
    ErrorCode, EventId, EventSink, HistoryId, HistoryPosition, OperationError, Position, PositionKind, Sequence,
    SubscriberId,
};
use listcast_wire::DirectoryVersion;
use rustc_hash::FxHashMap;

/// A position and an ack for each of the most groups that a subscription can have cursors for.
const MAX_CLAIM_COUNT: usize = 1 << 23;

struct NamedClaim {
    subscriber: SubscriberId,
    position: HistoryPosition,
    kind: PositionKind,
    fork_version: DirectoryVersion,
}

#[derive(Default)]
pub(super) struct NamedPositions {
    /// The positions that wait for their fork points. The `named_version` of a membership is that of its first.
    claims: FxHashMap<Key, Vec<NamedClaim>>,
    claim_count: usize,
    /// What the sink has to get before any further event.
    fork_points: Vec<(SubscriberId, HistoryPosition)>,
    pub is_history_changed: bool,
    /// The groups of the subscription's cursors that may be unchecked.
    pub cursor_keys: Vec<Key>,
}

impl NamedPositions {
    /// Returns the version that an unchecked position waits for, if that covers `sequence` and `event_id`.
    pub fn find_version(&self, key: Key, (sequence, event_id): (Sequence, EventId)) -> Option<DirectoryVersion> {
        let mut claims = self.claims.get(&key)?.iter();
        let claim = claims.find(|claim| sequence <= claim.position.sequence && event_id <= claim.position.event_id);
        claim.map(|claim| claim.fork_version)
    }

    /// Returns whether a client has read an event after `intact_end`, or acknowledged one after the `fork_point` of
    /// `version`. Clients also repeat the acks of groups that they have left, whose ends the shard no longer has.
    pub fn has_event_after(
        &self,
        key: Key,
        version: DirectoryVersion,
        intact_end: Position,
        fork_point: Position,
    ) -> bool {
        self.claims.get(&key).into_iter().flatten().filter(|claim| claim.fork_version == version).any(|claim| {
            let HistoryPosition { sequence, event_id, .. } = claim.position;
            match claim.kind {
                PositionKind::Read => sequence > intact_end.sequence || event_id > intact_end.event_id,
                PositionKind::Ack if event_id > 0 => event_id > fork_point.event_id,
                // Another subscriber has received the `joined`.
                PositionKind::Ack => sequence > fork_point.sequence,
                PositionKind::Cursor => false,
            }
        })
    }

    pub fn has_output(&self) -> bool {
        self.is_history_changed || !self.fork_points.is_empty() || !self.cursor_keys.is_empty()
    }
}

impl Inbox {
    pub fn get_history_id(&self) -> Option<HistoryId> {
        self.history.id.clone()
    }

    pub fn list_verified_acks(&self) -> Vec<HistoryPosition> {
        let unsaved = self.table.entries.iter().filter(|(_, membership)| membership.saved < membership.acknowledged);
        let applied_acks = unsaved.filter_map(|(_, membership)| {
            let history_id = match membership.get_rare_fields().unchecked_version {
                Some(version) => self.forks.unchecked_histories.get(&version)?.clone(),
                None => self.get_history_id()?,
            };
            let Position { sequence, event_id } = membership.acknowledged;
            Some(HistoryPosition { group: membership.name.clone(), sequence, event_id, history_id })
        });
        let claims = self.named.claims.values().flatten().filter(|claim| claim.kind == PositionKind::Ack);
        claims.map(|claim| claim.position.clone()).chain(applied_acks).collect()
    }

    /// See [`crate::Member::claim_named_position`].
    pub fn claim_named_position(
        &mut self,
        context: &Context,
        subscriber: SubscriberId,
        position: HistoryPosition,
        kind: PositionKind,
    ) -> Result<(), OperationError> {
        let generation_ids = position.history_id.get_generation_ids();
        if generation_ids.first().copied() != context.directory.first_generation_id() {
            let message = format!("the \"history_id\" for group {:?} belongs to another cluster", position.group);
            return Err(OperationError::refused(ErrorCode::InvalidRequest, message));
        }
        let Some(fork_version) = context.directory.find_fork_version(generation_ids) else {
            if kind == PositionKind::Ack {
                self.ack(context, subscriber, position.group.as_str(), (position.sequence, position.event_id));
            }
            return Ok(());
        };
        if self.named.claim_count >= MAX_CLAIM_COUNT {
            let message = format!("{MAX_CLAIM_COUNT} positions of earlier histories wait for their shards");
            return Err(OperationError::refused(ErrorCode::Overloaded, message));
        }
        let key = self.table.find_or_insert_key(&position.group);
        if kind == PositionKind::Ack {
            // A flush must wait for the check.
            self.defer_ack(subscriber, key, (0, 0));
        }
        let claims = self.named.claims.entry(key).or_insert_with(|| {
            self.table.entries[key].update_rare_fields(|fields| fields.named_version = Some(fork_version));
            self.fetches.cancel_fetch(key);
            Vec::with_capacity(2)
        });
        claims.push(NamedClaim { subscriber, position, kind, fork_version });
        self.named.claim_count += 1;
        self.mark_changed(key);
        Ok(())
    }

    /// Takes the `fork_point` of the group's `named_version`. Its shard has the acks up to `saved_sequence`, and
    /// the messages up to `last_sequence`.
    pub(super) fn resolve_named_claims(
        &mut self,
        key: Key,
        fork_point: Position,
        saved_sequence: Sequence,
        last_sequence: Sequence,
    ) {
        let mut claims = self.named.claims.remove(&key).unwrap_or_default();
        let version = self.table.entries[key].get_rare_fields().named_version;
        for claim in claims.extract_if(.., |claim| Some(claim.fork_version) == version) {
            let (NamedClaim { subscriber, position, kind, .. }, Position { sequence, event_id }) = (claim, fork_point);
            self.named.claim_count -= 1;
            if kind == PositionKind::Cursor
                && !self.check_named_cursor(key, subscriber, position.sequence, last_sequence)
            {
                continue;
            }
            if position.sequence > sequence.max(saved_sequence) {
                self.table.entries[key].add_undone_range(sequence.max(saved_sequence), position.sequence);
            }
            if kind == PositionKind::Ack {
                self.defer_ack(subscriber, key, (position.sequence.min(sequence), position.event_id.min(event_id)));
            }
            self.named.fork_points.push((subscriber, HistoryPosition { sequence, event_id, ..position }));
        }
        let next_version = claims.first().map(|claim| claim.fork_version);
        self.table.entries[key].update_rare_fields(|fields| fields.named_version = next_version);
        if !claims.is_empty() {
            self.named.claims.insert(key, claims);
        } else if self.named.claims.is_empty() {
            self.named.claims = FxHashMap::default();
        }
    }

    /// Returns whether `cursor` is that of the current subscription, and hides no future message. Beyond `last_sequence` and
    /// the reused range it may be a wrong one, which proves no loss, so it ends the subscription.
    fn check_named_cursor(
        &mut self,
        key: Key,
        subscriber: SubscriberId,
        cursor: Sequence,
        last_sequence: Sequence,
    ) -> bool {
        let membership = &self.table.entries[key];
        let is_current = self.subscriber.is_some_and(|current| current.id == subscriber)
            && membership.cursor_state == CursorState::Unverified
            && membership.delivered.sequence == cursor;
        let is_known = cursor <= last_sequence || membership.find_reused_end(cursor).is_some();
        if is_current && !is_known {
            self.refuse_cursor(key, last_sequence);
        }
        is_current && is_known
    }

    #[cold]
    pub(super) fn write_history_items(&mut self, sink: &mut dyn EventSink) {
        if std::mem::take(&mut self.named.is_history_changed)
            && let Some(history_id) = &self.history.id
        {
            sink.set_history(history_id);
        }
        for (subscriber, fork_point) in std::mem::take(&mut self.named.fork_points) {
            sink.push_fork_point(subscriber, fork_point);
        }
        let is_checked =
            |key: &mut Key| self.table.entries.get(*key).is_none_or(|membership| !membership.has_earlier_position());
        while self.named.cursor_keys.pop_if(is_checked).is_some() {
            if let Some(subscriber) = self.subscriber.filter(|_| self.named.cursor_keys.is_empty()) {
                self.named.cursor_keys = Vec::new();
                sink.confirm_cursors(subscriber.id);
            }
        }
    }
}

//! Starts and ends subscriptions. Each covers the groups of one prefix, and an exclusive one has one worker.

use crate::handover::format_cluster_id;
use crate::lag::LagDetector;
use crate::paused_groups::PausedGroups;
use crate::sessions::Lifecycle;
use crate::sharing::Sharing;
use crate::{Adapter, Caller, CallerId, Output, Sessions};
use listcast_frames::{Release, Subscribe, refuse_invalid};
use listcast_group::{ErrorCode, GroupName, OperationError, SessionId, SubscriberId};
use listcast_peer::Peer;
use listcast_wire::Time;
use smallvec::SmallVec;

/// The one subscriber that the member knows.
pub(crate) const SINK_ID: SubscriberId = SubscriberId(0);

pub(crate) struct Worker {
    pub id: CallerId,
    /// The `subscriber_id` with which a client replaces its own dead connection.
    pub client_id: Option<u64>,
    /// Orders the starts of resumed subscriptions. A new one has none.
    start_id: Option<SessionId>,
    /// The remaining credit, which the last event may have made negative.
    pub credit: i64,
    /// Whether the member has an event that did not fit.
    pub is_blocked: bool,
    /// The groups that had an event for which only this worker had no room.
    pub paused_groups: PausedGroups,
    pub lag: LagDetector,
}

pub(crate) struct Subscription {
    pub prefix: String,
    pub workers: SmallVec<[Worker; 1]>,
    /// `None` for an exclusive subscription.
    pub sharing: Option<Box<Sharing>>,
}

/// Sorted by prefix. No prefix starts with another.
#[derive(Default)]
pub(crate) struct Subscriptions(pub SmallVec<[Subscription; 1]>);

impl Subscription {
    fn overlaps(&self, prefix: &str) -> bool {
        self.prefix.starts_with(prefix) || prefix.starts_with(&self.prefix)
    }
}

impl Subscriptions {
    /// Returns the index of the subscription that covers `group`.
    #[inline]
    pub fn find_index(&self, group: &str) -> Option<usize> {
        if let [subscription] = &self.0[..] {
            return (subscription.prefix.is_empty() || group.starts_with(&subscription.prefix)).then_some(0);
        }
        let index = self.0.partition_point(|subscription| subscription.prefix.as_str() <= group).checked_sub(1)?;
        group.starts_with(&self.0[index].prefix).then_some(index)
    }

    pub fn iter_workers(&self) -> impl Iterator<Item = &Worker> {
        self.0.iter().flat_map(|subscription| &subscription.workers)
    }

    pub fn iter_workers_mut(&mut self) -> impl Iterator<Item = &mut Worker> {
        self.0.iter_mut().flat_map(|subscription| &mut subscription.workers)
    }
}

/// Returns the error that ends a subscription which another has replaced.
pub fn create_taken_over_error() -> OperationError {
    OperationError::refused(ErrorCode::TakenOver, "another subscriber took over")
}

fn validate_subscribe(peer: &Peer, subscribe: &Subscribe) -> Result<(), OperationError> {
    let Subscribe { prefix, cursors, .. } = subscribe;
    if let Some((expected_id, cluster_id)) = subscribe.cluster_id.as_ref().zip(format_cluster_id(peer))
        && !expected_id.eq_ignore_ascii_case(&cluster_id)
    {
        return Err(refuse_invalid(format!(
            "this node is in cluster {cluster_id}, but \"cluster_id\" is {expected_id:?}"
        )));
    }
    if prefix.len() > GroupName::MAX_BYTES {
        return Err(refuse_invalid(format!(
            "a prefix has at most {} bytes, got {}",
            GroupName::MAX_BYTES,
            prefix.len()
        )));
    }
    if let Some((group, _)) = cursors.iter().find(|(group, _)| !group.as_str().starts_with(prefix)) {
        return Err(refuse_invalid(format!(
            "the group {group:?} of a cursor does not start with the prefix {prefix:?}"
        )));
    }
    if subscribe.is_shared && subscribe.subscriber_id.is_none() && !cursors.is_empty() {
        return Err(refuse_invalid("a shared subscription takes no cursors: it resumes after the acks"));
    }
    Ok(())
}

impl Sessions {
    /// Returns the caller that has subscribed with `subscriber_id`.
    pub fn find_subscriber(&self, subscriber_id: u64) -> Option<CallerId> {
        self.subscriptions.iter_workers().find(|worker| worker.client_id == Some(subscriber_id)).map(|worker| worker.id)
    }

    /// Returns whether `id` has a subscription or holds a group, so that its end needs [`Self::handle_disconnect`].
    pub fn has_caller(&self, id: CallerId) -> bool {
        self.is_subscribed(id) || self.holds.iter_callers().any(|caller| caller == id)
    }

    /// Returns whether a caller other than `id` has a subscription.
    pub fn has_other_subscriber(&self, id: CallerId) -> bool {
        self.subscriptions.iter_workers().any(|worker| worker.id != id)
    }

    pub(crate) fn subscribe(
        &mut self,
        peer: &mut Peer,
        now: Time,
        adapter: &mut impl Adapter,
        Caller { id, identity }: Caller<'_>,
        subscribe: Subscribe,
    ) -> Result<(), OperationError> {
        // The failure of an earlier subscription must not end the new one.
        self.handle_notices(peer, adapter);
        validate_subscribe(peer, &subscribe)?;
        let Subscribe { prefix, mut cursors, takeover, is_shared, subscriber_id: client_id, start_id, credit, .. } =
            subscribe;
        let new_start_id = peer.create_session(now)?;
        let is_joined = |other: &Subscription| is_shared && other.sharing.is_some() && other.prefix == prefix;
        let is_rival = |other: &Subscription| other.overlaps(&prefix) && !is_joined(other);
        // A resumed subscription that started earlier was disconnected at this one's start, and has yet to learn of its end.
        let can_replace = |other: &Worker| {
            (client_id.is_some() && other.client_id == client_id)
                || other.start_id.zip(start_id).is_some_and(|(other_id, own_id)| other_id < own_id)
        };
        let mut rivals = self.subscriptions.0.iter().filter(|other| is_rival(other));
        if rivals.clone().any(|rival| !rival.prefix.starts_with(identity.get_prefix())) {
            let message = "this peer has a subscriber that covers more groups than the token, which cannot replace it";
            return Err(OperationError::refused(ErrorCode::SubscriberExists, message));
        }
        if let Some(rival) = rivals.find(|rival| !takeover && !rival.workers.iter().all(can_replace)) {
            let scope =
                if rival.prefix.is_empty() { String::new() } else { format!(" for the prefix {:?}", rival.prefix) };
            let message = format!("this peer already has a subscriber{scope}; set takeover to replace it");
            return Err(OperationError::refused(ErrorCode::SubscriberExists, message));
        }
        if !self.subscriptions.0.iter().any(is_joined) {
            peer.require_serving()?;
        }

        // A caller that replaces its own subscription gets no error for the previous one.
        self.remove_worker(peer, id, client_id.is_some());
        self.replace_connection(peer, adapter, id, client_id);
        let rivals = self.subscriptions.0.iter().filter(|other| is_rival(other)).flat_map(|rival| &rival.workers);
        for rival_id in Vec::from_iter(rivals.map(|worker| worker.id)) {
            self.end_subscription(peer, adapter, rival_id, create_taken_over_error());
        }
        let read_positions = if is_shared { std::mem::take(&mut cursors) } else { Vec::new() };
        let index = self.subscriptions.0.partition_point(|other| other.prefix < prefix);
        if !self.subscriptions.0.get(index).is_some_and(is_joined) {
            peer.add_subscriber(SINK_ID, &prefix, cursors);
            if !is_shared {
                self.holds.remove_prefix(&prefix);
                self.startup_groups.retain(|group| !group.as_str().starts_with(&prefix));
            }
            let sharing = is_shared.then(Box::default);
            self.subscriptions.0.insert(index, Subscription { prefix, workers: SmallVec::new(), sharing });
        }
        adapter.write_output(id, Output::Subscribed(start_id.unwrap_or(new_start_id)));

        let subscription = &mut self.subscriptions.0[index];
        let credit = credit.and_then(|credit| credit.try_into().ok()).unwrap_or(i64::MAX);
        let (paused_groups, lag) = Default::default();
        subscription.workers.push(Worker { id, client_id, start_id, credit, is_blocked: false, paused_groups, lag });
        if let Some(sharing) = &mut subscription.sharing {
            peer.add_read_positions(id, read_positions);
            peer.resume_subscriber(SINK_ID);
            let mut groups =
                client_id.map_or_else(Vec::new, |client_id| self.holds.take_reserved_groups(peer, client_id));
            groups.retain(|group| group.as_str().starts_with(&subscription.prefix));
            sharing.add_worker(peer, now, adapter, id, groups);
            if matches!(self.lifecycle, Lifecycle::Draining { .. }) {
                sharing.request_releases(now, adapter, |_, _| true);
            }
        }
        self.write_initial_absence_notice(peer, now, adapter, id, client_id);
        Ok(())
    }

    /// Ends the subscription that the client `client_id` has under another caller than `id`.
    fn replace_connection(
        &mut self,
        peer: &mut Peer,
        adapter: &mut impl Adapter,
        id: CallerId,
        client_id: Option<u64>,
    ) {
        if let Some(previous_id) =
            client_id.and_then(|client_id| self.find_subscriber(client_id)).filter(|other| *other != id)
        {
            self.handle_disconnect(peer, previous_id);
            adapter.write_output(previous_id, Output::Unsubscribed(create_taken_over_error()));
        }
    }

    /// Lets a group move once the position that its worker has read is acknowledged.
    pub(crate) fn release_group(
        &mut self,
        peer: &mut Peer,
        now: Time,
        adapter: &mut impl Adapter,
        id: CallerId,
        release: Release,
    ) {
        let Release { group, sequence, event_id, subscriber_id } = release;
        self.replace_connection(peer, adapter, id, subscriber_id);
        let has_handlers = (sequence, event_id) != (0, 0) && !peer.is_acknowledged(&group, sequence, event_id);
        if let Some(index) = self.subscriptions.find_index(group.as_str()) {
            let Some(sharing) = &mut self.subscriptions.0[index].sharing else { return };
            let was_requested = sharing.take_release_request(id, &group);
            if !(was_requested || has_handlers) || sharing.find_holder(&group).is_some_and(|holder| holder != id) {
                return;
            }
            sharing.rewind_group(peer, &group);
        }
        if has_handlers {
            self.holds.await_ack(now, group, id, subscriber_id, (sequence, event_id));
        }
    }

    /// Ends the subscription of a caller whose connection has broken. A shared subscriber with an ID may return for its groups.
    pub fn handle_disconnect(&mut self, peer: &mut Peer, id: CallerId) {
        self.remove_worker(peer, id, true);
        self.holds.handle_disconnect(peer, id);
    }

    /// Ends the subscription of `id`, if it has one, and tells it so.
    pub(crate) fn end_subscription(
        &mut self,
        peer: &mut Peer,
        adapter: &mut impl Adapter,
        id: CallerId,
        error: OperationError,
    ) {
        if self.remove_worker(peer, id, false) {
            adapter.write_output(id, Output::Unsubscribed(error));
        }
    }

    /// Returns whether `id` had a subscription. The events that were not acknowledged come again in the next one.
    pub(crate) fn remove_worker(&mut self, peer: &mut Peer, id: CallerId, may_return: bool) -> bool {
        let find_worker = |(index, subscription): (usize, &Subscription)| {
            Some((index, subscription.workers.iter().position(|worker| worker.id == id)?))
        };
        let Some((index, worker_index)) = self.subscriptions.0.iter().enumerate().find_map(find_worker) else {
            return false;
        };
        let subscription = &mut self.subscriptions.0[index];
        let worker = subscription.workers.remove(worker_index);
        if subscription.sharing.is_none() {
            peer.keep_prefix_progress(id, &subscription.prefix);
        }
        for group in subscription.sharing.iter_mut().flat_map(|sharing| sharing.remove_worker(id)) {
            peer.keep_group_progress(id, &group);
            match worker.client_id.filter(|_| may_return) {
                Some(client_id) => self.holds.reserve_group(group, client_id),
                None => peer.rewind_group(&group),
            }
        }
        if subscription.workers.is_empty() {
            self.subscriptions.0.remove(index);
        }
        if self.subscriptions.0.is_empty() {
            peer.remove_subscriber(SINK_ID);
        }
        true
    }
}

//! A model of a device's session while several edges take it over. See `journal/device-sessions.md`.
//!
//! The session's record and one group are linearizable, and have no order between them. Each call is one atomic step,
//! which its owner may take arbitrarily late or never. No owner is ever evicted, so safety rests on the fences alone.

use stateright::{Model, Property};

/// The filters of the session. Message `n` matches only the filter `n % FILTER_COUNT`.
const FILTER_COUNT: usize = 2;

/// A deviation from the protocol that the check must catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum TakeoverBug {
    /// The record takes a change from an earlier epoch.
    UnfencedRecord,
    /// The group takes a send from an earlier epoch.
    UnfencedSend,
    /// The group takes an ack from an earlier epoch.
    UnfencedAck,
    /// The leave of a device that is no member raises no fence.
    LeaveWithoutTombstone,
    /// The call that finds the first sequence of a further filter raises no fence.
    MarkWithoutFence,
    /// An owner joins a group that the record does not list.
    JoinBeforeListing,
    /// An owner removes a group from the record before it has left.
    UnlistBeforeLeave,
    /// An owner passes messages while it adds a filter.
    DeliverWhileSubscribing,
    /// A will has no idempotency key.
    WillWithoutKey,
    /// An owner publishes before it has sent the will of an earlier connection.
    PublishBeforeDueWill,
    /// An edge delivers with a status from before the group's last removal.
    IgnoreStatusFloor,
}

/// The protocol within its bounds.
#[derive(Clone, Copy, Debug)]
pub struct TakeoverModel {
    /// The number of claims. Owner `n` has the epoch `n + 1`.
    pub owner_count: u8,
    /// The number of messages that other members send.
    pub message_count: u8,
    /// The number of subscribe and unsubscribe requests of all owners.
    pub request_count: u8,
    /// Whether each connection has a will, and publishes once.
    pub has_wills: bool,
    /// The planted bug.
    pub bug: Option<TakeoverBug>,
}

/// The first sequence of each filter.
type Filters = [Option<u8>; FILTER_COUNT];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Record {
    /// `None` unless the record lists the group.
    filters: Option<Filters>,
    /// The epoch of the connection whose will must be sent.
    due_will: Option<u8>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Membership {
    first_sequence: u8,
    cursor: u8,
    /// Set once an admin has removed the device.
    last_sequence: Option<u8>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Owner {
    record: Record,
    /// The filter that is being added, and its first sequence once that is known.
    request: Option<(usize, Option<u8>)>,
    /// Its copy of the membership, whose cursor is the last message that it has passed.
    status: Option<Membership>,
    has_left: bool,
    has_sent_will: bool,
    has_published: bool,
}

/// The record, the group, the owners, and what the invariants need to remember.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct TakeoverState {
    record: Record,
    fence: u8,
    last_sequence: u8,
    membership: Option<Membership>,
    owners: Vec<Owner>,
    request_count: u8,
    /// A bit for each message that a connection has received, and for each epoch whose will is saved.
    delivered_mask: u8,
    will_mask: u8,
    /// The epoch of the last connection whose publication is saved.
    published_epoch: u8,
    is_order_broken: bool,
    is_removal_ignored: bool,
    was_call_fenced: bool,
}

/// One atomic step. A number is the index of an owner, and then that of a filter.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "each is the call or the event of that name")]
pub enum TakeoverAction {
    Claim { is_clean: bool },
    SendMessage,
    RemoveDevice,
    Subscribe(usize, usize),
    Unsubscribe(usize, usize),
    List(usize),
    Join(usize),
    Mark(usize),
    SaveFilter(usize),
    Leave(usize),
    Unlist(usize),
    Attach(usize),
    Deliver(usize),
    Ack(usize),
    SendWill(usize),
    ClearWill(usize),
    Publish(usize),
}

fn has_filter(record: Record) -> bool {
    record.filters.is_some_and(|filters| filters.iter().any(Option::is_some))
}

fn is_matched(record: Record, sequence: u8) -> bool {
    record
        .filters
        .and_then(|filters| filters[usize::from(sequence) % FILTER_COUNT])
        .is_some_and(|first| first <= sequence)
}

impl TakeoverModel {
    fn has_bug(&self, bug: TakeoverBug) -> bool {
        self.bug == Some(bug)
    }

    fn list_owner_actions(&self, state: &TakeoverState, index: usize, actions: &mut Vec<TakeoverAction>) {
        use TakeoverAction::*;
        let owner = &state.owners[index];
        let (is_listed, is_subscribed) = (owner.record.filters.is_some(), has_filter(owner.record));
        match owner.request {
            Some((_, None)) if !is_listed && !self.has_bug(TakeoverBug::JoinBeforeListing) => actions.push(List(index)),
            Some((_, None)) => actions.push(if is_subscribed { Mark(index) } else { Join(index) }),
            Some(_) => actions.push(SaveFilter(index)),
            None if is_listed && !is_subscribed => {
                let may_unlist = owner.has_left || self.has_bug(TakeoverBug::UnlistBeforeLeave);
                actions.push(if may_unlist { Unlist(index) } else { Leave(index) });
            }
            None => {}
        }
        if owner.request.is_none() && state.request_count < self.request_count {
            let filters = owner.record.filters.unwrap_or_default().into_iter().enumerate();
            actions.extend(filters.map(|(filter, first)| match first {
                Some(_) => Unsubscribe(index, filter),
                None => Subscribe(index, filter),
            }));
        }
        if is_subscribed {
            actions.extend([Attach(index), Ack(index)]);
            let may_deliver = owner.request.is_none() || self.has_bug(TakeoverBug::DeliverWhileSubscribing);
            actions.extend(may_deliver.then_some(Deliver(index)));
        }
        if owner.record.due_will.is_some() {
            actions.push(if owner.has_sent_will { ClearWill(index) } else { SendWill(index) });
        }
        let is_connected = owner.record.due_will.is_none() || self.has_bug(TakeoverBug::PublishBeforeDueWill);
        actions.extend((self.has_wills && is_connected && !owner.has_published).then_some(Publish(index)));
    }

    /// Changes the record and the copy of owner `index`, unless a later owner has claimed the session.
    fn update_record(&self, state: &mut TakeoverState, index: usize, change: impl Fn(&mut Record)) -> Option<()> {
        (index + 1 == state.owners.len() || self.has_bug(TakeoverBug::UnfencedRecord)).then(|| {
            change(&mut state.record);
            change(&mut state.owners[index].record);
        })
    }

    fn claim_session(&self, state: &mut TakeoverState, is_clean: bool) {
        if is_clean {
            state.record.filters = state.record.filters.map(|_| Filters::default());
        }
        // A connection that had yet to send a due will was never established, so its own will is void.
        if self.has_wills && !state.owners.is_empty() {
            state.record.due_will.get_or_insert(state.owners.len() as u8);
        }
        state.owners.push(Owner { record: state.record, ..Owner::default() });
    }

    fn deliver_message(&self, state: &mut TakeoverState, index: usize) -> Option<()> {
        let Owner { record, status, .. } = &mut state.owners[index];
        let (status, removal) = (status.as_mut()?, state.membership.and_then(|next| next.last_sequence));
        let sequence = status.cursor + 1;
        // A message after the removal brings the floor that makes the status outdated.
        let is_after_removal = removal.is_some_and(|last| sequence > last);
        if sequence > status.last_sequence.unwrap_or(state.last_sequence)
            || (is_after_removal && !self.has_bug(TakeoverBug::IgnoreStatusFloor))
        {
            return None;
        }
        status.cursor = sequence;
        state.delivered_mask |= u8::from(is_matched(*record, sequence)) << sequence;
        state.is_removal_ignored |= is_after_removal;
        Some(())
    }

    /// Applies a call of owner `index` to the group.
    fn call_group(&self, state: &mut TakeoverState, index: usize, action: TakeoverAction) -> Option<()> {
        use {TakeoverAction::*, TakeoverBug::*};
        let epoch = index as u8 + 1;
        let (is_checked, is_recorded) = match action {
            Publish(_) | SendWill(_) => (!self.has_bug(UnfencedSend), true),
            Ack(_) => (!self.has_bug(UnfencedAck), true),
            Leave(_) => (true, state.membership.is_some() || !self.has_bug(LeaveWithoutTombstone)),
            Mark(_) => (true, !self.has_bug(MarkWithoutFence)),
            _ => (true, true),
        };
        if is_checked && epoch < state.fence {
            state.was_call_fenced = true;
            return Some(());
        }
        state.fence = state.fence.max(if is_recorded { epoch } else { 0 });
        let (owner, next_sequence) = (&mut state.owners[index], state.last_sequence + 1);
        match action {
            Join(_) => {
                let cursor = state.last_sequence;
                state.membership = Some(Membership { first_sequence: next_sequence, cursor, last_sequence: None });
                (owner.request.as_mut()?.1, owner.status, owner.has_left) = (Some(next_sequence), None, false);
            }
            Mark(_) => owner.request.as_mut()?.1 = Some(next_sequence),
            Leave(_) => (state.membership, owner.status, owner.has_left) = (None, None, true),
            Ack(_) => {
                let membership = state.membership.as_mut()?;
                membership.cursor = membership.cursor.max(owner.status?.cursor);
            }
            Publish(_) => {
                state.is_order_broken |= epoch < state.published_epoch;
                (state.published_epoch, owner.has_published) = (epoch, true);
            }
            _ => {
                let will_epoch = owner.record.due_will?;
                let is_repeat = state.will_mask & 1 << will_epoch != 0;
                if !is_repeat || self.has_bug(WillWithoutKey) {
                    state.is_order_broken |= is_repeat || will_epoch < state.published_epoch;
                }
                state.will_mask |= 1 << will_epoch;
                owner.has_sent_will = true;
            }
        }
        Some(())
    }
}

impl Model for TakeoverModel {
    type State = TakeoverState;
    type Action = TakeoverAction;

    fn init_states(&self) -> Vec<TakeoverState> {
        vec![TakeoverState::default()]
    }

    fn actions(&self, state: &TakeoverState, actions: &mut Vec<TakeoverAction>) {
        if state.owners.len() < self.owner_count.into() {
            actions.extend([false, true].map(|is_clean| TakeoverAction::Claim { is_clean }));
        }
        actions.extend((state.last_sequence < self.message_count).then_some(TakeoverAction::SendMessage));
        actions.push(TakeoverAction::RemoveDevice);
        (0..state.owners.len()).for_each(|index| self.list_owner_actions(state, index, actions));
    }

    fn next_state(&self, state: &TakeoverState, action: TakeoverAction) -> Option<TakeoverState> {
        use TakeoverAction::*;
        let mut next = state.clone();
        let set_filter =
            |filter: usize, first| move |record: &mut Record| record.filters.get_or_insert_default()[filter] = first;
        match action {
            Claim { is_clean } => self.claim_session(&mut next, is_clean),
            SendMessage => next.last_sequence += 1,
            RemoveDevice => _ = next.membership.as_mut()?.last_sequence.get_or_insert(state.last_sequence),
            Subscribe(index, filter) => {
                next.request_count += 1;
                next.owners[index].request = Some((filter, None));
            }
            Unsubscribe(index, filter) => {
                next.request_count += 1;
                self.update_record(&mut next, index, set_filter(filter, None))?;
            }
            List(index) => self.update_record(&mut next, index, |record| record.filters = Some(Filters::default()))?,
            Unlist(index) => self.update_record(&mut next, index, |record| record.filters = None)?,
            SaveFilter(index) => {
                let (filter, first_sequence) = next.owners[index].request.take()?;
                self.update_record(&mut next, index, set_filter(filter, first_sequence))?;
            }
            ClearWill(index) => self.update_record(&mut next, index, |record| record.due_will = None)?,
            Attach(index) => {
                let (status, membership) = (&mut next.owners[index].status, state.membership?);
                let cursor = status.map_or(0, |status| status.cursor).max(membership.cursor);
                *status = Some(Membership { cursor, ..membership });
            }
            Deliver(index) => self.deliver_message(&mut next, index)?,
            Join(index) | Mark(index) | Leave(index) | Ack(index) | SendWill(index) | Publish(index) => {
                self.call_group(&mut next, index, action)?;
            }
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always("the record lists the group of every membership", |_, state| {
                state.membership.is_none() || state.record.filters.is_some()
            }),
            Property::<Self>::always("a membership includes the start of every filter", |_, state| {
                let mut first_sequences = state.record.filters.into_iter().flatten().flatten();
                first_sequences.all(|first| state.membership.is_some_and(|next| next.first_sequence <= first))
            }),
            Property::<Self>::always("the cursor passes only what is delivered or matches no filter", |_, state| {
                let mut passed = 1..=state.membership.map_or(0, |membership| membership.cursor);
                passed.all(|sequence| !is_matched(state.record, sequence) || state.delivered_mask & 1 << sequence != 0)
            }),
            Property::<Self>::always("publications and wills are saved once and in epoch order", |_, state| {
                !state.is_order_broken
            }),
            Property::<Self>::always("no message after a removal is delivered", |_, state| !state.is_removal_ignored),
            Property::<Self>::sometimes("a group refuses an earlier owner", |_, state| state.was_call_fenced),
            Property::<Self>::sometimes("a message is acknowledged, or a will is saved", |_, state| {
                state.will_mask != 0
                    || (state.delivered_mask != 0 && state.membership.is_some_and(|next| next.cursor > 0))
            }),
        ]
    }
}

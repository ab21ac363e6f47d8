//! Executes each call of a member once and in order, logs its verdict and answers it.

mod decisions;
mod deletions;
mod devices;
mod keys;
mod listing;
mod pacing;
mod pages;
mod queries;
mod quota;
mod unread;
mod waiting;

pub(super) use listing::Listing;

use super::Server;
use crate::outbox::{MulticastSource, ShardOutput};
use crate::state::call_history::{CallStatus, RequestDigest};
use crate::state::entry::{CallEntry, ClockMillis, Effect, Entry, Verdict};
use crate::state::rows;
use listcast_group::credit::Credit;
use listcast_group::delivery::FanOut;
use listcast_group::protocol::{Call, ToMember};
use listcast_group::{GroupName, Operation, Refusal, RefusalReason, Response, SendRef, Sequence};
use listcast_storage::{ReadId, ReadResult};
use listcast_wire::timing::SampleId;
use listcast_wire::{Endpoint, HomeIndex, Lane, PeerId};

#[derive(Default)]
pub(super) struct Calls {
    waiting: waiting::WaitingCalls,
    pages: Vec<pages::PageRead>,
    rate_samples: listing::RateSamples,
    pub paced: pacing::PacedSends,
    /// The device, the epoch and the link ID of each decided send whose successor has yet to arrive.
    decided_links: rustc_hash::FxHashSet<(PeerId, u64, u64)>,
    /// When the last scan for expired idempotency keys started.
    key_scan_clock: Option<ClockMillis>,
}

/// A call that has yet to be answered.
struct ReceivedCall {
    from: Endpoint,
    caller: PeerId,
    call: Call,
    digest: RequestDigest,
    /// The group's home at the first transmission.
    first_home: Option<HomeIndex>,
    prerequisites: waiting::Prerequisites,
}

impl Server<'_> {
    pub(super) fn handle_call(
        &mut self,
        from: Endpoint,
        caller: PeerId,
        mut call: Call,
        first_home: Option<HomeIndex>,
    ) {
        self.environment.sharing.record_call(self.context.now, caller, &call);
        // A read or an ack must not supersede the session's other operations.
        call.session.take_if(|_| call.operation.is_repeatable());
        if self.is_backlogged() {
            return self.request_repetition(from, call.group);
        }
        let digest = call.session.map(|_| RequestDigest::new(&call.operation)).unwrap_or_default();
        let mut received = ReceivedCall { from, caller, call, digest, first_home, prerequisites: Default::default() };
        if self.is_behind_waiting_call(&received) || !self.try_call(&mut received) {
            self.enqueue_call(received);
        } else {
            self.release_call(&mut received);
        }
    }

    /// Returns `result` unless a call has started that read.
    pub(super) fn handle_call_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let result = self.handle_lookup(id, result)?;
        self.handle_page_read(id, result)
    }

    /// Tells the member `to` that this primary is busy. That is no refusal, because a delayed duplicate may still commit.
    fn request_repetition(&mut self, to: Endpoint, group: GroupName) {
        self.environment.send_redirect(self.context, to, group, Some(self.context.local));
    }

    fn classify_call(&self, received: &ReceivedCall) -> CallStatus {
        let &ReceivedCall { from, caller, ref call, digest, .. } = received;
        // A caller is forgotten only while the directory does not know it.
        let may_be_forgotten = call.session.is_some_and(|tag| {
            tag.is_retry
                && self.context.directory.find_listed_version(from).is_none_or(|version| tag.id.incarnation < version)
        });
        let forgotten_incarnation =
            if may_be_forgotten { self.state.header.get_forgotten_incarnation(caller) } else { 0 };
        match self.state.history.classify_call(caller, from.incarnation, call, digest, forgotten_incarnation) {
            CallStatus::New if self.may_have_run_in_earlier_home(call, received.first_home) => {
                CallStatus::Retry(Err(RefusalReason::SessionExpired.into()))
            }
            status => status,
        }
    }

    /// Returns false if the call must wait for the disk, or for its group's fan-out or removal of leased keys.
    fn try_call(&mut self, received: &mut ReceivedCall) -> bool {
        // A call that has waited can outlast its process, and must not follow the removal of its peer from the groups.
        if self.context.directory.find_listed_version(received.from).is_none() {
            return true;
        }
        if self.may_have_moved(&received.call.group)
            || self.get_live_members().has_pending_removal(received.from, received.caller)
        {
            self.request_repetition(received.from, received.call.group.clone());
            return true;
        }
        match self.classify_call(received) {
            CallStatus::Abandoned => {}
            CallStatus::OutOfOrder => self.request_repetition(received.from, received.call.group.clone()),
            // The session knows only that this attempt must not take effect. An earlier one may have saved the key.
            CallStatus::Retry(Err(refusal))
                if matches!(refusal.reason, RefusalReason::Superseded | RefusalReason::SessionExpired)
                    && received.call.operation.as_send().is_some_and(|send| send.idempotency_key.is_some()) =>
            {
                let Some(row) = self.poll_prerequisites(received) else { return false };
                match row.map(|row| self.find_key_verdict(received.caller, &received.call, &row)) {
                    Ok(Some(Ok(sequence))) => {
                        // A new record of an expired session would let its other retries take effect.
                        received.call.session = None;
                        self.log_call(received, Ok(sequence), None);
                    }
                    Ok(_) => self.log_call(received, Err(refusal), None),
                    Err(waiting::RowUnavailable) => self.request_repetition(received.from, received.call.group.clone()),
                }
            }
            CallStatus::Retry(verdict) => self.log_call(received, verdict, None),
            // A repeated read is evaluated again.
            CallStatus::Duplicate(_)
                if received.call.operation.is_read()
                    && !(self.poll_key_removals(received) && self.poll_recipients(received)) =>
            {
                return false;
            }
            CallStatus::Duplicate(Ok(_))
                if received.prerequisites.lacks_space
                    || (received.call.operation.is_read() && self.has_ended_lease(&received.call.group)) =>
            {
                self.request_repetition(received.from, received.call.group.clone())
            }
            CallStatus::Duplicate(verdict) => {
                self.append_barrier();
                let verdict = self.get_repeated_verdict(&received.call, verdict);
                let fan_out = self.find_lost_fan_out(&received.call, verdict);
                self.answer_call(received, verdict, fan_out, Lane::Data);
            }
            CallStatus::New
                if received.call.operation.as_send().is_some()
                    && self.is_awaiting_namespace_usage(&received.call.group) =>
            {
                self.request_repetition(received.from, received.call.group.clone())
            }
            CallStatus::New if self.adds_decommissioned_peer(received.caller, &received.call) => {
                self.request_repetition(received.from, received.call.group.clone())
            }
            CallStatus::New if !self.poll_key_removals(received) => return false,
            CallStatus::New => {
                let Some(row) = self.poll_prerequisites(received) else { return false };
                if received.prerequisites.lacks_space && is_refusable_for_space(&received.call.operation) {
                    self.log_call(received, Err(RefusalReason::DiskFull.into()), None);
                    return true;
                }
                let pacing = self.pace_call(received);
                if pacing == pacing::Pacing::Wait {
                    return false;
                }
                match row.map(|row| self.decide_call(received.caller, &received.call, row)) {
                    Ok(Ok((_, Some(_)))) if pacing == pacing::Pacing::Refuse => {
                        self.log_call(received, Err(RefusalReason::FanOutBehind.into()), None)
                    }
                    Ok(Ok((sequence, effect))) => self.log_call(received, Ok(sequence), effect),
                    Ok(Err(refusal)) => self.log_call(received, Err(refusal), None),
                    Err(waiting::RowUnavailable) => self.request_repetition(received.from, received.call.group.clone()),
                }
            }
        }
        true
    }

    /// Returns the row that the call's verdict depends on, once that and the recipients that it concerns are in memory.
    fn poll_prerequisites(
        &mut self,
        received: &mut ReceivedCall,
    ) -> Option<Result<waiting::StoredRow, waiting::RowUnavailable>> {
        self.poll_recipients(received).then_some(())?;
        if received.prerequisites.lacks_space {
            return Some(Err(waiting::RowUnavailable));
        }
        let row = self.poll_row(received)?;
        row.as_ref().ok().is_none_or(|row| self.poll_key_origin(received, row)).then_some(())?;
        Some(if received.prerequisites.lacks_space { Err(waiting::RowUnavailable) } else { row })
    }

    /// Returns the answer to a repetition of `call`. That is the logged `verdict`, unless it would acknowledge a message
    /// that may be on fewer disks than a write quorum.
    fn get_repeated_verdict(&self, call: &Call, verdict: Verdict) -> Verdict {
        let sequence = verdict?;
        let may_lack_write_quorum = call.operation.as_send().is_some()
            && self.log.may_lack_legacy_rows(self.context.directory.settings())
            && self.state.may_be_legacy_message(&call.group, sequence);
        if may_lack_write_quorum {
            Err(Refusal { reason: RefusalReason::TooFewCopies, value: sequence })
        } else {
            verdict
        }
    }

    fn log_call(&mut self, received: &ReceivedCall, verdict: Verdict, effect: Option<Effect>) {
        let &ReceivedCall { from, caller, ref call, digest, .. } = received;
        let name = &call.group;
        let is_effective = effect.is_some();
        if let Some(Effect::Create { .. }) = effect {
            self.discard_row(&rows::get_deleted_name_key(name));
        }
        let changed_recipients = match effect {
            Some(Effect::Create { .. } | Effect::Delete | Effect::Purge { .. }) => Some(None),
            Some(Effect::Join(peer) | Effect::Leave(peer)) => Some(Some(peer)),
            _ => None,
        };
        // These say nothing about the request that the session's counter stands for.
        let is_foreign = |reason| matches!(reason, RefusalReason::CounterReused | RefusalReason::SessionExpired);
        let session = call.session.filter(|_| !verdict.is_err_and(|refusal| is_foreign(refusal.reason)));
        let deletes_message = matches!(effect, Some(Effect::DeleteMessage { .. }));
        let removes_payloads = deletes_message || matches!(effect, Some(Effect::Purge { .. }));
        let outdates_edges = removes_payloads
            || matches!(effect, Some(Effect::Delete))
            || matches!(effect, Some(Effect::Leave(peer)) if peer.is_device());
        let removal = effect.as_ref().and_then(|effect| self.find_appended_removal(name, effect));
        let saves_message = removal.is_some() || (is_effective && call.operation.as_send().is_some());
        let saved_at_ms = saves_message.then(|| self.read_save_time()).flatten();
        let entry = CallEntry {
            caller,
            incarnation: from.incarnation,
            counter: call.counter,
            floor: call.floor,
            session: session.map(|tag| (tag, digest)),
            group: name.clone(),
            verdict,
            effect,
            saved_at_ms,
        };
        let actor = call.operation.get_actor(caller);
        self.append_entry(if is_effective && actor != caller {
            Entry::DeviceSend(actor, entry)
        } else {
            Entry::Call(entry)
        });
        if outdates_edges {
            self.raise_status_floor(name);
        }
        self.measure_load(name);
        self.environment.check_budget.record_call(self.context.now);
        let mut fan_out = None;
        match (call.operation.as_send(), verdict) {
            (Some(send), Ok(sequence)) if is_effective => {
                fan_out = self.finish_send(name, (sequence, saved_at_ms), (from, actor), send)
            }
            _ if is_effective => {
                if let Operation::Update(_) = call.operation {
                    self.evict_history(name);
                }
                self.review_changed_group(name, &call.operation);
            }
            _ => {}
        }
        changed_recipients.into_iter().for_each(|peer| self.handle_recipient_change(name, peer));
        if deletes_message {
            self.announce_deletion(name);
        }
        if removes_payloads {
            self.require_notice_confirmations(name);
        }
        if let Some((key, sequence)) = removal {
            self.announce_removal(name, &key, caller, (sequence, saved_at_ms));
        }
        if matches!(call.operation, Operation::Leave { .. }) {
            self.remove_leased_keys(name);
        }
        let verdict = if is_effective { verdict } else { self.get_repeated_verdict(call, verdict) };
        self.advance_chain(call, verdict);
        self.answer_call(received, verdict, fan_out, Lane::Recoverable);
    }

    /// Returns what the sender needs for the multicast of a new message.
    fn finish_send(
        &mut self,
        name: &GroupName,
        (sequence, saved_at_ms): (Sequence, Option<u64>),
        (from, sender): (Endpoint, PeerId),
        send: SendRef,
    ) -> Option<FanOut> {
        self.environment.statistics.send_count += 1;
        SampleId::from_payload(send.payload).into_iter().for_each(|id| self.log.record_sample(id));
        self.schedule_expiry(name);
        self.evict_history(name);
        self.send_to_edges(name, (sequence, saved_at_ms), sender, send);
        let fan_out = self.begin_fan_out(name, sequence, saved_at_ms)?;
        self.charge_fan_out(name, (sequence, send.payload.len()), fan_out.destinations.indexes().len());
        if self.choose_multicast_source(from, &fan_out, send.payload.len()) == MulticastSource::Sender {
            return Some(fan_out);
        }
        if fan_out.needs_confirmation {
            self.confirm_fan_out(name, sequence);
        }
        let body = fan_out.encode_message(name, sequence, sender, send);
        self.hold_output(ShardOutput::Multicast { destinations: fan_out.destinations, lane: Lane::Data, body }, None);
        None
    }

    /// Returns the fan-out for a retransmission of a saved send, whose sender ignores every answer but the first. A
    /// retry gets none: only a digest shows that it has the saved payload, so the reconciler repairs its multicast.
    fn find_lost_fan_out(&mut self, call: &Call, verdict: Verdict) -> Option<FanOut> {
        call.operation.as_send().filter(|send| send.idempotency_key.is_none())?;
        call.session.is_none_or(|tag| !tag.is_retry).then(|| self.repeat_fan_out(&call.group, verdict.ok()?))?
    }

    fn answer_call(&mut self, received: &ReceivedCall, verdict: Verdict, fan_out: Option<FanOut>, lane: Lane) {
        let Call { counter, group: name, operation, .. } = &received.call;
        let result = match (operation, verdict) {
            (_, Err(refusal)) => Err(refusal),
            (
                Operation::Send { .. } | Operation::SendWithOptions { .. } | Operation::SendLeased { .. },
                Ok(sequence),
            ) => Ok(Response::Sent { sequence }),
            (Operation::Device(_), Ok(sequence)) if operation.as_send().is_some() => Ok(Response::Sent { sequence }),
            (Operation::Ack { .. } | Operation::Device(_) | Operation::DeviceAcks(_), Ok(sequence)) => {
                Ok(Response::Acked { sequence })
            }
            (Operation::Create { .. } | Operation::CreateWithOptions { .. }, Ok(first_sequence)) => {
                Ok(Response::Created { first_sequence })
            }
            (Operation::Delete, Ok(last_sequence)) => Ok(Response::Deleted { last_sequence }),
            (Operation::Join { .. } | Operation::JoinOrCreate { .. }, Ok(first_sequence)) => {
                Ok(Response::Joined { first_sequence })
            }
            (Operation::Leave { .. }, Ok(last_sequence)) => Ok(Response::Left { last_sequence }),
            (Operation::SetAdmin { .. } | Operation::ReplaceAdmins { .. }, _) => Ok(Response::AdminSet),
            (Operation::SendTransient { .. }, _) => Err(RefusalReason::OutsideLimits.into()),
            (Operation::Update(_), _) => Ok(Response::Updated),
            (Operation::Purge, Ok(last_sequence)) => Ok(Response::Purged { last_sequence }),
            (Operation::DeleteMessage { .. }, Ok(sequence)) => Ok(Response::MessageDeleted { sequence }),
            (Operation::Describe, _) => self.describe_group(name),
            (Operation::DescribeBacklog, _) => self.describe_backlog(name),
            (&Operation::ListMembers { after, limit }, _) => self.list_members(name, after, limit),
            (&Operation::GetReceipts { sequence, after, limit, .. }, _) => {
                self.get_receipts(name, sequence, after, limit)
            }
            (Operation::ListGroups(query), _) => return self.start_listing(received, query),
            (Operation::CountUnread(_), _) => Ok(self.count_unread(received)),
            (
                Operation::ReadMessages { .. } | Operation::ReadMessagesBefore { .. } | Operation::ReadState { .. },
                _,
            ) => match self.plan_page(received) {
                Ok(page) => return self.start_page_read(page),
                Err(refusal) => Err(refusal),
            },
        };
        let reply = ToMember::Reply { counter: *counter, result, fan_out, credit: Credit::INITIAL };
        self.hold_answer(received.from, lane, name.clone(), reply);
    }
}

/// Returns whether `operation` is refused if its recipients cannot be restored. The others are repeated: a send may be the
/// retry of a saved one, and acks and the calls of devices have nobody who would repeat them after a refusal.
fn is_refusable_for_space(operation: &Operation) -> bool {
    operation.as_send().is_none() && !operation.is_for_devices() && !matches!(operation, Operation::Ack { .. })
}

fn require(condition: bool, reason: RefusalReason) -> Result<(), Refusal> {
    if condition { Ok(()) } else { Err(reason.into()) }
}

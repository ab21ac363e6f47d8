//! The unanswered publications of one connection, which it sends in rounds. See `journal/mqtt-adapter.md`.
//!
//! The sends of a round to one group form a [`ChainLink`] chain. So none is saved unless those before it are decided, and
//! the device's retransmission of a failed one cannot follow a later one.

use crate::connection::Identity;
use crate::outbox::{Caller, Outbox};
use crate::topic::{list_earlier_sends, move_send};
use crate::{ConnectionId, TopicOrigin};
use listcast_directory::{Context, Tenancy};
use listcast_group::device::{ChainLink, DeviceAction, DeviceSend, RepeatTerms, is_transient};
use listcast_group::{ErrorCode, GroupName, OperationError, Sequence};
use listcast_wire::Time;
use std::collections::VecDeque;

const MAX_ROUND_LENGTH: usize = 128;

type SendResult = Result<Sequence, OperationError>;

enum Progress {
    /// Waits for the next round, or is in this one.
    Sending(DeviceSend),
    /// The same, for the creation of its group.
    Creating(DeviceSend),
    Decided(SendResult),
}

struct QueuedSend {
    /// `None` for a will.
    token: Option<u64>,
    group: GroupName,
    origin: Option<TopicOrigin>,
    progress: Progress,
    is_refusal_fatal: bool,
    repeat_terms: Option<RepeatTerms>,
    /// The other groups that may have saved an earlier attempt. Each round asks the last one, instead of sending.
    probes: Vec<(GroupName, DeviceSend)>,
    /// The lowest topic version that an earlier attempt can have had.
    first_topic_version: Option<u32>,
}

impl QueuedSend {
    /// Must follow each change of `group`, which `probes` omits.
    fn update_probes(&mut self, tenancy: &Tenancy) {
        if let (Progress::Sending(send), Some(origin)) = (&self.progress, self.origin)
            && let Some(topic_version) = self.first_topic_version
        {
            self.probes = list_earlier_sends(tenancy, (&self.group, send), TopicOrigin { topic_version, ..origin });
        }
    }

    /// Returns whether no later send may start.
    fn has_failed(&self) -> bool {
        let Progress::Decided(Err(error)) = &self.progress else { return false };
        is_transient(error) || (self.is_refusal_fatal && error.code != ErrorCode::GroupNotFound)
    }
}

#[derive(Default)]
pub(crate) struct Publications {
    sends: VecDeque<QueuedSend>,
    /// The number of the first send.
    first_number: u64,
    /// Each round has its own range of link IDs.
    round_count: u64,
    round_time: Time,
    in_flight_count: usize,
    is_cancelled: bool,
}

impl Publications {
    pub fn len(&self) -> usize {
        self.sends.len()
    }

    /// Returns whether no call is in flight, and none will start.
    pub fn is_idle(&self) -> bool {
        self.in_flight_count == 0 && (self.is_cancelled || self.sends.is_empty())
    }

    /// Returns when the round in flight has started.
    pub fn get_wait_start(&self) -> Option<Time> {
        (self.in_flight_count > 0).then_some(self.round_time)
    }

    /// An invalid publication waits for its turn too, so that the answers are in order.
    pub fn push_send(
        &mut self,
        token: Option<u64>,
        (group, origin): (GroupName, Option<TopicOrigin>),
        send: Result<DeviceSend, OperationError>,
        (is_refusal_fatal, repeat_terms): (bool, Option<RepeatTerms>),
    ) {
        let progress = send.map_or_else(|error| Progress::Decided(Err(error)), Progress::Sending);
        let (probes, first_topic_version) = (Vec::new(), None);
        self.sends.push_back(QueuedSend {
            token,
            group,
            origin,
            progress,
            is_refusal_fatal,
            repeat_terms,
            probes,
            first_topic_version,
        });
    }

    /// Makes the last send search the groups that its topic has had since `topic_version` for an earlier attempt.
    pub fn add_probes(&mut self, tenancy: &Tenancy, topic_version: u32) {
        if let Some(queued) = self.sends.back_mut().filter(|queued| queued.repeat_terms.is_some()) {
            queued.first_topic_version = Some(topic_version);
            queued.update_probes(tenancy);
        }
    }

    /// Ensures that no further call starts.
    pub fn cancel_sends(&mut self) {
        self.is_cancelled = true;
    }

    /// Must precede each round. Gives the waiting sends the groups that their topics have in `tenancy`.
    pub fn follow_namespaces(&mut self, tenancy: &Tenancy) {
        if self.in_flight_count > 0 {
            return;
        }
        for queued in &mut self.sends {
            let QueuedSend { group, origin, progress, .. } = queued;
            if let Some(origin) = origin.as_mut().filter(|origin| origin.topic_version < tenancy.get_topic_version())
                && let Progress::Sending(send) | Progress::Creating(send) = progress
            {
                *progress = match move_send(tenancy, (group, send), origin.is_namespace) {
                    Ok(new_origin) => {
                        *origin = new_origin;
                        Progress::Sending(send.clone())
                    }
                    Err(error) => Progress::Decided(Err(error)),
                };
                queued.update_probes(tenancy);
            }
        }
    }

    /// Starts the calls of the waiting sends, unless a round is in flight.
    pub fn start_round(&mut self, context: &Context, outbox: &mut Outbox, id: ConnectionId, identity: &Identity) {
        if self.in_flight_count > 0 || self.is_idle() {
            return;
        }
        let sends = self.sends.iter().take(MAX_ROUND_LENGTH).take_while(|send| !send.has_failed()).enumerate();
        let round = sends.filter(|(_, send)| !matches!(send.progress, Progress::Decided(_)));
        let round = smallvec::SmallVec::<[_; 4]>::from_iter(round);
        (self.round_count, self.round_time) = (self.round_count + 1, context.now);
        let get_link_id = |index: usize| self.round_count * MAX_ROUND_LENGTH as u64 + index as u64;
        // The later sends to these groups wait for a creation or a probe.
        let mut absent_groups = Vec::new();
        for (
            position,
            &(index, QueuedSend { token, group, origin, progress, is_refusal_fatal, repeat_terms, probes, .. }),
        ) in round.iter().enumerate()
        {
            let is_in_group = |(_, other): &&(usize, &QueuedSend)| other.group == *group;
            let action = match progress {
                _ if absent_groups.contains(&group) => continue,
                _ if let Some((_, send)) = probes.last() => {
                    absent_groups.push(group);
                    let repeat_terms = repeat_terms.map(|terms| RepeatTerms { is_probe: true, ..terms });
                    DeviceAction::Send(send.clone(), ChainLink { repeat_terms, ..ChainLink::default() })
                }
                Progress::Sending(send) => {
                    let previous = round[..position].iter().rfind(is_in_group).map(|&(index, _)| get_link_id(index));
                    let id = round[position + 1..].iter().find(is_in_group).map(|_| get_link_id(index));
                    let ends_at_refusal = *is_refusal_fatal && id.is_some() && context.directory.is_version_6_active();
                    let topic_version =
                        origin.map(|origin| origin.topic_version).filter(|_| context.directory.is_version_6_active());
                    let repeat_terms = repeat_terms.filter(|_| context.directory.is_version_6_active());
                    let link = ChainLink { previous, id, ends_at_refusal, topic_version, repeat_terms };
                    DeviceAction::Send(send.clone(), link)
                }
                _ => {
                    absent_groups.push(group);
                    DeviceAction::Create
                }
            };
            // A device repeats its own publications, but nobody else would repeat a will.
            let caller = Caller::Publication(id, self.first_number + index as u64);
            let group = probes.last().map_or(group, |(earlier_group, _)| earlier_group);
            outbox.start_call(caller, group, identity.create_operation(action), token.is_none());
            self.in_flight_count += 1;
        }
    }

    /// Handles the result of the call for the send `number`. Returns whether that has saved it.
    pub fn handle_result(&mut self, number: u64, result: SendResult) -> bool {
        self.in_flight_count -= 1;
        let QueuedSend { progress, probes, .. } = &mut self.sends[(number - self.first_number) as usize];
        // A probe that finds nothing is a sequence conflict too.
        probes.pop();
        let code = result.as_ref().err().map(|error| error.code);
        *progress = match (std::mem::replace(progress, Progress::Decided(Ok(0))), code) {
            // The namespaces have changed, or the chain was broken, perhaps only by a failover. An earlier result tells.
            (Progress::Sending(send), Some(ErrorCode::SequenceConflict)) | (Progress::Creating(send), None) => {
                Progress::Sending(send)
            }
            (Progress::Sending(send), Some(ErrorCode::GroupNotFound)) if send.creates_group => Progress::Creating(send),
            _ => Progress::Decided(result),
        };
        matches!(progress, Progress::Decided(Ok(_)))
    }

    /// Removes the first send if it is decided, and returns its token, its result, and whether no later one may start.
    pub fn poll_answer(&mut self) -> Option<(Option<u64>, SendResult, bool)> {
        let has_failed = self.sends.front()?.has_failed();
        let QueuedSend { token, progress: Progress::Decided(result), .. } =
            self.sends.pop_front_if(|send| matches!(send.progress, Progress::Decided(_)))?
        else {
            unreachable!("the send is decided")
        };
        self.first_number += 1;
        if self.sends.is_empty() {
            self.sends = VecDeque::new();
        }
        Some((token, result, has_failed))
    }
}

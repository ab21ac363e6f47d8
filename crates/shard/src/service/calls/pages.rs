//! Reads pages of a group's messages or of a compact group's values.

use super::decisions::has_full_access;
use super::queries::take_page;
use super::{ReceivedCall, require};
use crate::service::Server;
use crate::state::group::Group;
use crate::state::group::backlog::SequenceRange;
use crate::state::rows;
use itertools::Itertools;
use listcast_group::RefusalReason::{NotCompact, NotMember};
use listcast_group::credit::Credit;
use listcast_group::protocol::{Call, Message, ToMember};
use listcast_group::{GroupName, MAX_PAGE_BYTES, MessagePage, Operation, Refusal, Response, Sequence, StatePage};
use listcast_storage::{ReadId, ReadResult};
use listcast_wire::{Endpoint, Lane, PeerId};
use rustc_hash::{FxHashMap, FxHashSet};
use std::ops::RangeInclusive;

/// Further pages wait for the disk, with at most 80 kB of sequences each.
const MAX_PAGE_READ_COUNT: usize = 8;
/// Further readers are told to try again, which also makes them repeat the calls whose pages are in transit.
const MAX_PAGE_COUNT: usize = 256;
/// A page has no more messages than fit in this size at the cluster's payload limit.
const MAX_READ_BYTES: usize = 4 << 20;

enum PageKind {
    /// `readable_count` includes the messages of further pages. The sequences of a backward page descend.
    Messages {
        first_available_sequence: Sequence,
        readable_count: Option<u64>,
        is_backward: bool,
    },
    State {
        last_sequence: Sequence,
    },
}

/// A page whose sequences were chosen at one instant, and whose messages are being read.
pub(super) struct PageRead {
    from: Endpoint,
    counter: u64,
    name: GroupName,
    kind: PageKind,
    sequences: Vec<Sequence>,
    has_more: bool,
    messages: FxHashMap<Sequence, Message>,
    /// The messages that a forced recovery has given up, which the page omits.
    lost_sequences: FxHashSet<Sequence>,
    /// The sequences of each running read.
    reads: FxHashMap<ReadId, RangeInclusive<Sequence>>,
}

/// Returns the `joined_after` of [`Group::iter_readable`] for `caller`, unless that may not read `group`.
pub(super) fn find_read_start(group: &Group, caller: PeerId, call: &Call) -> Result<Option<Sequence>, Refusal> {
    if has_full_access(group, caller, call) {
        return Ok(None);
    }
    let interval = group.find_member(caller).and_then(|member| member.get_open_interval()).ok_or(NotMember)?;
    Ok(Some(interval.first_sequence.saturating_sub(1)))
}

fn count_messages(ranges: impl Iterator<Item = SequenceRange>) -> u64 {
    ranges.map(|(first, last)| last - first + 1).sum()
}

/// Returns the newest `limit` readable sequences between `after` and `before`, and whether there are more. Unless the
/// group is compact, no message is missing between them.
fn plan_backward(
    group: &Group,
    joined_after: Option<Sequence>,
    (after, before): (Sequence, Sequence),
    limit: usize,
) -> (PageKind, (Vec<Sequence>, bool)) {
    let ranges = group.iter_readable(after, joined_after).take_while(|range| range.0 < before);
    let mut ranges = ranges.map(|(first, last)| (first, last.min(before - 1))).collect_vec();
    let readable_count = count_messages(ranges.iter().copied());
    let has_hole = |pair: &[SequenceRange]| group.iter_unskipped((pair[0].1 + 1, pair[1].0 - 1)).next().is_some();
    let first_index = ranges.windows(2).rposition(has_hole).filter(|_| !group.is_compact).map_or(0, |index| index + 1);
    ranges.drain(..first_index);
    let first = ranges.first().map_or(before.min(group.last_sequence + 1), |range| range.0);
    let first_available_sequence = group.find_skipped_range(first.saturating_sub(1)).map_or(first, |skip| skip.0);
    let sequences = ranges.into_iter().flat_map(|(first, last)| first..=last).rev().take(limit).collect_vec();
    let has_more = (sequences.len() as u64) < readable_count;
    let kind = PageKind::Messages { first_available_sequence, readable_count: Some(readable_count), is_backward: true };
    (kind, (sequences, has_more))
}

/// Returns up to `limit` readable sequences after `after`, and whether there are more. Unless the group is compact, they
/// end before the first one that is missing, so that the `first_available_sequence` of the next page shows it.
fn plan_messages(
    group: &Group,
    joined_after: Option<Sequence>,
    after: Sequence,
    limit: usize,
    has_count: bool,
) -> (PageKind, (Vec<Sequence>, bool)) {
    let last_read = after.min(group.last_sequence.saturating_sub(1));
    let ranges = group.iter_readable(if group.is_compact { last_read } else { 0 }, joined_after);
    // A range starts with the skip before it, except for a reader of the undone messages within that skip.
    let include_skip = |(first, last): (Sequence, Sequence)| {
        let skip = group.find_skipped_range(first - 1).filter(|skip| !(skip.0..skip.1).contains(&after));
        (skip.map_or(first, |skip| skip.0), last)
    };
    let ranges = ranges.map(include_skip).coalesce(|earlier, later| {
        if earlier.1 + 1 == later.0 { Ok((earlier.0, later.1)) } else { Err((earlier, later)) }
    });
    let mut ranges = ranges.skip_while(|range| range.1 <= last_read).peekable();
    let (first_available_sequence, last) = ranges.peek().copied().unwrap_or((group.last_sequence + 1, Sequence::MAX));
    let ranges = ranges.take(if group.is_compact { usize::MAX } else { 1 });
    let ranges = ranges.flat_map(|(first, last)| group.iter_unskipped((first.max(after.saturating_add(1)), last)));
    let (sequences, has_more) = take_page(ranges.flat_map(|(first, last)| first..=last), limit);
    let precedes_hole = !group.is_compact && last < group.last_sequence;
    let readable_count = has_count.then(|| count_messages(group.iter_readable(after, joined_after)));
    (
        PageKind::Messages { first_available_sequence, readable_count, is_backward: false },
        (sequences, has_more || precedes_hole),
    )
}

impl PageRead {
    /// Makes a page of messages start after the lost ones that it starts with, and end before any other.
    fn omit_lost_messages(&mut self) {
        let is_lost = |sequence: &Sequence| self.lost_sequences.contains(sequence);
        if let PageKind::Messages { first_available_sequence, readable_count, is_backward } = &mut self.kind {
            let lost_count = self.sequences.iter().take_while(|next| is_lost(next)).count();
            readable_count.iter_mut().for_each(|count| *count -= lost_count as u64);
            if let Some(last) = self.sequences.drain(..lost_count).next_back().filter(|_| !*is_backward) {
                *first_available_sequence = last + 1;
            }
            if let Some(index) = self.sequences.iter().position(is_lost) {
                if *is_backward {
                    *first_available_sequence = self.sequences[index] + 1;
                }
                self.sequences.truncate(index);
                self.has_more = true;
            }
        }
        self.sequences.retain(|sequence| !is_lost(sequence));
    }

    /// Returns the first messages that were found, unless the very first was dropped meanwhile or is on another replica.
    fn create_response(&mut self, group: Option<&Group>) -> Option<Response> {
        let mut byte_count = 0;
        let last_planned = self.sequences.last().copied();
        self.omit_lost_messages();
        let find_deleted = |sequence| group?.find_deleted(sequence).cloned();
        let found =
            self.sequences.iter().map_while(|sequence| find_deleted(*sequence).or(self.messages.remove(sequence)));
        let messages = found.take_while_inclusive(|message| {
            byte_count += message.payload.len();
            byte_count < MAX_PAGE_BYTES
        });
        let mut messages = messages.collect_vec();
        let (next_sequence, next_key) = match (messages.last(), &self.kind) {
            _ if !self.has_more && messages.len() == self.sequences.len() => (None, None),
            (Some(last), _) => (Some(last.sequence), last.key.clone()),
            (None, PageKind::Messages { .. }) => (last_planned, None),
            (None, PageKind::State { .. }) => (None, Some(group?.get_compaction()?.find_key(last_planned?)?.into())),
        };
        (messages.is_empty() == self.sequences.is_empty()).then(|| match self.kind {
            PageKind::Messages { first_available_sequence, readable_count, is_backward } => {
                let remaining_count = readable_count.map(|count| count - messages.len() as u64);
                let (mut next_after, mut next_before) = (next_sequence, None);
                if is_backward {
                    messages.reverse();
                    std::mem::swap(&mut next_after, &mut next_before);
                }
                Response::Messages(
                    MessagePage {
                        messages,
                        first_available_sequence,
                        next_after,
                        next_before,
                        is_backward,
                        remaining_count,
                    }
                    .into(),
                )
            }
            PageKind::State { last_sequence } => {
                Response::State(StatePage { entries: messages, last_sequence, next_after: next_key }.into())
            }
        })
    }
}

impl Server<'_> {
    pub(super) fn plan_page(&self, received: &ReceivedCall) -> Result<PageRead, Refusal> {
        let ReceivedCall { from, caller, ref call, .. } = *received;
        let group = self.find_existing_group(&call.group)?;
        let joined_after = find_read_start(group, caller, call)?;
        let max_count = (MAX_READ_BYTES / self.context.directory.settings().max_payload_bytes.max(1) as usize).max(1);
        let (kind, (sequences, has_more)) = match call.operation {
            Operation::ReadState { ref after, limit } => {
                require(group.has_state(), NotCompact)?;
                let values = group.get_compaction().into_iter().flat_map(|next| next.iter_values(after.as_deref()));
                (
                    PageKind::State { last_sequence: group.last_sequence },
                    take_page(values, max_count.min(limit as usize)),
                )
            }
            Operation::ReadMessages { after, limit } => {
                let has_count = self.context.directory.is_version_5_active();
                plan_messages(group, joined_after, after, max_count.min(limit as usize), has_count)
            }
            Operation::ReadMessagesBefore { after, before, limit } => {
                plan_backward(group, joined_after, (after, before), max_count.min(limit as usize))
            }
            _ => unreachable!("answer_call passes only reads of messages"),
        };
        let (messages, reads) = Default::default();
        Ok(PageRead {
            from,
            counter: call.counter,
            name: call.group.clone(),
            kind,
            sequences,
            has_more,
            messages,
            lost_sequences: FxHashSet::default(),
            reads,
        })
    }

    pub(super) fn start_page_read(&mut self, page: PageRead) {
        let pages = &self.service.calls.pages;
        if pages.iter().any(|other| (other.from, other.counter) == (page.from, page.counter)) {
            return;
        }
        if self.is_output_blocked() || pages.len() >= MAX_PAGE_COUNT {
            return self.request_repetition(page.from, page.name);
        }
        self.service.calls.pages.push(page);
        self.read_waiting_pages();
    }

    /// The pages that are being read precede those that wait.
    fn read_waiting_pages(&mut self) {
        let is_waiting = |page: &PageRead| page.reads.is_empty();
        while let Some(index) = self.service.calls.pages.iter().take(MAX_PAGE_READ_COUNT).position(is_waiting) {
            let mut page = self.service.calls.pages.remove(index);
            self.read_messages(&mut page);
            if page.reads.is_empty() { self.answer_page(page) } else { self.service.calls.pages.insert(index, page) }
        }
    }

    fn read_messages(&mut self, page: &mut PageRead) {
        let group = self.state.groups.get(&page.name);
        let unstored =
            page.sequences.iter().filter_map(|&sequence| Some((sequence, group?.find_unstored(sequence)?.clone())));
        page.messages = unstored.collect();
        let stored = page.sequences.iter().filter(|sequence| !page.messages.contains_key(sequence)).sorted_unstable();
        let ranges = stored.map(|&sequence| (sequence, sequence)).coalesce(|earlier, later| {
            let can_merge = later.0 == earlier.1 + 1 && later.0 <= rows::get_last_readable(earlier.0);
            if can_merge { Ok((earlier.0, later.1)) } else { Err((earlier, later)) }
        });
        for (first, last) in ranges.collect_vec() {
            self.read_range(page, first..=last);
        }
    }

    fn read_range(&mut self, page: &mut PageRead, range: RangeInclusive<Sequence>) {
        let id = self.start_read(rows::get_message_read(&page.name, *range.start(), *range.end()), 2 * MAX_PAGE_BYTES);
        page.reads.insert(id, range);
    }

    /// Returns `result` unless it belongs to a page.
    pub(super) fn handle_page_read(&mut self, id: ReadId, result: ReadResult) -> Option<ReadResult> {
        let pages = &mut self.service.calls.pages;
        let found = pages.iter_mut().enumerate().find_map(|(index, page)| Some((index, page.reads.remove(&id)?)));
        let Some((index, sequences)) = found else { return Some(result) };
        let messages = result.rows.iter().filter_map(rows::decode_message);
        let mut page = pages.remove(index);
        page.messages.extend(messages.map(|message| (message.sequence, message)));
        let missing = sequences.clone().filter(|sequence| !page.messages.contains_key(sequence));
        page.lost_sequences.extend(missing.filter(|&sequence| self.state.is_row_lost(&page.name, sequence, &result)));
        // A read stops at its size limit, but a backward page starts with its last message, and one of values with any.
        let is_unread =
            |&sequence: &Sequence| !result.covered.keys.contains(&rows::get_message_key(&page.name, sequence));
        if matches!(page.kind, PageKind::State { .. } | PageKind::Messages { is_backward: true, .. })
            && let Some(first) = sequences.clone().find(is_unread).filter(|first| first > sequences.start())
        {
            self.read_range(&mut page, first..=*sequences.end());
        }
        if page.reads.is_empty() {
            self.answer_page(page);
            self.read_waiting_pages();
        } else {
            self.service.calls.pages.insert(index, page);
        }
        None
    }

    fn answer_page(&mut self, mut page: PageRead) {
        let group = self.state.groups.get(&page.name);
        let Some(response) = page.create_response(group) else { return self.request_repetition(page.from, page.name) };
        let reply =
            ToMember::Reply { counter: page.counter, result: Ok(response), fan_out: None, credit: Credit::INITIAL };
        self.hold_answer(page.from, Lane::Bulk, page.name, reply);
    }
}

//! The reads that take several calls: a list of groups and unread counts ask several shards, and a wait for receipts asks repeatedly.

use crate::calls::Calls;
use crate::outbox::Outbox;
use listcast_directory::{Context, Directory, Homes, ShardId};
use listcast_group::{
    ErrorCode, GroupName, GroupOrder, GroupPage, GroupQuery, GroupSummary, MAX_PAGE_LENGTH, Operation, OperationError,
    Request, Response,
};
use listcast_wire::{Backoff, HomeIndex, Time, Timers};
use rustc_hash::FxHashMap;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

/// Further queries are refused as `overloaded`.
const MAX_QUERY_COUNT: usize = 4096;
/// The shards that one list asks at a time, and the requests for receipts of one group that ask at a time.
const MAX_CALL_COUNT: usize = 64;
/// The time between the two rounds of a list by rate, the first of which makes each shard take a sample.
const RATE_DURATION: Duration = Duration::from_secs(1);
const MIN_ROUND_DELAY: Duration = Duration::from_millis(25);
const MAX_ROUND_DELAY: Duration = Duration::from_millis(400);

type Completion = (u64, Result<Response, OperationError>);

struct Query {
    request: Request,
    start_time: Time,
    backoff: Backoff,
    has_sampled_rates: bool,
    /// The results of earlier calls, whose groups have been removed from `request`.
    unread_counts: Vec<listcast_group::UnreadCount>,
    round: Round,
}

/// One call to each shard concerned.
#[derive(Default)]
struct Round {
    /// A name in each shard that has yet to be asked.
    names: Vec<GroupName>,
    call_count: usize,
    /// A shard that stays in this set has been split, and one of its halves has answered instead.
    unanswered_shards: BTreeSet<u32>,
    result: Option<Result<Response, OperationError>>,
}

/// The requests for receipts of one group take turns, because its later calls queue behind theirs.
#[derive(Default)]
struct Turns {
    active_tokens: Vec<u64>,
    queued_tokens: VecDeque<u64>,
}

/// All calls of a query have the query's token.
#[derive(Default)]
pub(crate) struct Queries {
    queries: FxHashMap<u64, Query>,
    round_timers: Timers<u64>,
    turns: FxHashMap<GroupName, Turns>,
    completions: VecDeque<Completion>,
}

/// Returns a name in each shard, because calls are routed by name.
fn find_routing_names(directory: &Directory) -> BTreeMap<ShardId, GroupName> {
    const ROUTING_NAME_START: char = Homes::ROUTING_NAME_START;
    let mut names = BTreeMap::new();
    let mut candidates =
        (0u64..).filter_map(|number| format!("{ROUTING_NAME_START}{number}").parse::<GroupName>().ok());
    while names.len() < directory.shard_count()
        && let Some(name) = candidates.next()
    {
        names.entry(directory.find_group_shard(&name)).or_insert(name);
    }
    names
}

/// Returns how many groups to ask a shard for: twice its share of the page, because names hash uniformly. If it has more
/// of them, the merged page is only shorter. The range of a home site may have the whole page.
fn get_shard_limit(directory: &Directory, limit: u32, shard: ShardId) -> u32 {
    let range_depth = directory.homes().find_site(shard).map_or(0, |_| HomeIndex::BIT_COUNT);
    limit.min(2 * limit.unbounded_shr(shard.depth() - range_depth) + 32)
}

/// The result ends with the first page that has a successor, because the groups beyond its end are incomplete.
fn merge_pages(query: &GroupQuery, pages: [GroupPage; 2]) -> GroupPage {
    let compare = |first: &GroupSummary, second: &GroupSummary| {
        first.get_sort_key(query.order).cmp(&second.get_sort_key(query.order))
    };
    let ends = pages.iter().filter(|page| page.next_after.is_some()).filter_map(|page| page.groups.last());
    let end = ends.cloned().min_by(compare);
    let mut groups: Vec<_> = pages.into_iter().flat_map(|page| page.groups).collect();
    groups.retain(|group| end.as_ref().is_none_or(|end| compare(group, end).is_le()));
    groups.sort_by(compare);
    let has_more = end.is_some() || groups.len() > query.limit as usize;
    groups.truncate(query.limit as usize);
    let next_after = groups.last().filter(|_| has_more).map(|last| query.format_after(last.get_sort_key(query.order)));
    GroupPage { groups, next_after, shard_id: 0 }
}

impl Query {
    fn start_round(&mut self, directory: &Directory) {
        self.round = Round { names: vec![self.request.group.clone()], ..Round::default() };
        if matches!(self.request.operation, Operation::ListGroups(_)) {
            let names = find_routing_names(directory).into_iter();
            (self.round.unanswered_shards, self.round.names) =
                names.map(|(shard, name)| (u32::from(shard), name)).unzip();
        } else if let Operation::CountUnread(cursors) = &self.request.operation {
            let names = BTreeMap::from_iter(cursors.iter().map(|(name, _)| (directory.find_group_shard(name), name)));
            self.round.names = names.into_values().cloned().collect();
            self.round.result = Some(Ok(Response::UnreadCounts(Vec::new())));
        }
    }

    fn get_wait_end(&self) -> Time {
        let wait = if let Operation::GetReceipts { wait, .. } = self.request.operation { wait } else { Duration::ZERO };
        self.start_time + wait
    }

    fn get_deadline(&self) -> Time {
        self.get_wait_end() + self.request.timeout
    }

    fn merge_result(&mut self, mut result: Result<Response, OperationError>) {
        if let (Ok(Response::UnreadCounts(counts)), Operation::CountUnread(cursors)) =
            (&mut result, &mut self.request.operation)
        {
            let names = BTreeSet::from_iter(counts.iter().map(|count| &count.name));
            cursors.retain(|(name, _)| !names.contains(name));
            self.unread_counts.append(counts);
        }
        let round = &mut self.round;
        round.call_count -= 1;
        if let Ok(Response::Groups(page)) = &result {
            round.unanswered_shards.remove(&page.shard_id);
        }
        round.result = Some(match (round.result.take(), result, &self.request.operation) {
            (Some(Err(error)), ..) | (_, Err(error), _) => {
                round.names.clear();
                Err(error)
            }
            (earlier, Ok(Response::Groups(page)), Operation::ListGroups(query)) => {
                let earlier = if let Some(Ok(Response::Groups(page))) = earlier { *page } else { GroupPage::default() };
                Ok(Response::Groups(Box::new(merge_pages(query, [earlier, *page]))))
            }
            (_, result, _) => result,
        });
    }

    /// Returns when the round after the finished one starts, unless the query has its answer.
    fn plan_next_round(&mut self, now: Time) -> Option<Time> {
        let retry_time = now + self.backoff.next_delay(MIN_ROUND_DELAY, MAX_ROUND_DELAY);
        match (self.round.result.as_ref()?.as_ref().ok()?, &self.request.operation) {
            (Response::Receipts(receipts), Operation::GetReceipts { .. }) => {
                let end_time = self.get_wait_end();
                (receipts.acknowledged_count < receipts.owed_count && now < end_time)
                    .then_some(retry_time.min(end_time))
            }
            // A shard answers only for its own groups, which a split may have divided.
            (_, Operation::CountUnread(cursors)) if !cursors.is_empty() => Some(retry_time.min(self.get_deadline())),
            (_, Operation::CountUnread(_)) => {
                self.unread_counts.sort_by(|first, second| first.name.cmp(&second.name));
                // The calls of a round overlap if the directory has changed between them.
                self.unread_counts.dedup_by(|first, second| first.name == second.name);
                self.round.result = Some(Ok(Response::UnreadCounts(std::mem::take(&mut self.unread_counts))));
                None
            }
            _ if !self.round.unanswered_shards.is_empty() => Some(retry_time.min(self.get_deadline())),
            (_, Operation::ListGroups(query)) if query.order == GroupOrder::Rate && !self.has_sampled_rates => {
                self.has_sampled_rates = true;
                Some(now + RATE_DURATION.min((self.get_deadline() - now) / 2))
            }
            _ => None,
        }
    }
}

impl Queries {
    /// Returns `request` unless it needs several calls.
    pub fn submit_request(&mut self, now: Time, token: u64, request: Request) -> Option<Request> {
        if !matches!(
            request.operation,
            Operation::ListGroups(_) | Operation::GetReceipts { .. } | Operation::CountUnread(_)
        ) {
            return Some(request);
        }
        // A limit on the whole request would not show in its calls.
        if let (Operation::CountUnread(_), Err(error)) = (&request.operation, request.operation.check_limits(0)) {
            self.completions.push_back((token, Err(error)));
            return None;
        }
        if self.queries.len() >= MAX_QUERY_COUNT {
            let message = format!(
                "this peer has {MAX_QUERY_COUNT} unanswered requests for receipts, unread counts and lists of groups"
            );
            self.completions.push_back((token, Err(OperationError::refused(ErrorCode::Overloaded, message))));
            return None;
        }
        let (backoff, unread_counts, round) = Default::default();
        self.queries
            .insert(token, Query { request, start_time: now, backoff, has_sampled_rates: false, unread_counts, round });
        self.round_timers.set(token, now);
        None
    }

    pub fn cancel_query(&mut self, token: u64) {
        self.end_turn(token);
        self.queries.remove(&token);
        self.round_timers.cancel(&token);
    }

    /// Returns whether the due round of `token` may start. A wait that ends without a turn gets its last result.
    fn acquire_turn(&mut self, now: Time, token: u64) -> bool {
        let needs_turn = |query: &&Query| {
            matches!(query.request.operation, Operation::GetReceipts { .. }) && now < query.get_deadline()
        };
        let Some(query) = self.queries.get(&token).filter(needs_turn) else {
            self.end_turn(token);
            return true;
        };
        let turns = self.turns.entry(query.request.group.clone()).or_default();
        if turns.active_tokens.contains(&token) {
            return true;
        }
        let has_room = turns.active_tokens.len() < MAX_CALL_COUNT;
        let end_time = if query.round.result.is_some() { query.get_wait_end() } else { query.get_deadline() };
        if has_room {
            turns.active_tokens.push(token);
        } else if now < end_time {
            turns.queued_tokens.push_back(token);
            self.round_timers.set(token, end_time);
        } else {
            self.end_turn(token);
            self.complete_query(token);
        }
        has_room
    }

    fn complete_query(&mut self, token: u64) {
        self.completions.extend(self.queries.remove(&token).and_then(|query| Some((token, query.round.result?))));
    }

    /// Takes `token` out of its group's queue, or passes its turn on.
    fn end_turn(&mut self, token: u64) {
        let Some(query) = self.queries.get(&token) else { return };
        let Some(turns) = self.turns.get_mut(&query.request.group) else { return };
        match turns.active_tokens.iter().position(|&next| next == token) {
            Some(index) => {
                turns.active_tokens.swap_remove(index);
                if let Some(next_token) = turns.queued_tokens.pop_front() {
                    turns.active_tokens.push(next_token);
                    self.round_timers.set(next_token, query.start_time);
                }
            }
            None => turns.queued_tokens.retain(|&next| next != token),
        }
        if turns.active_tokens.is_empty() {
            self.turns.remove(&query.request.group);
        }
    }

    /// Starts the rounds that are due, and takes the results of their calls.
    pub fn flush(&mut self, context: &Context, outbox: &mut Outbox, calls: &mut Calls) {
        if self.queries.is_empty() {
            return;
        }
        while let Some(token) = self.round_timers.pop_due(context.now) {
            if self.acquire_turn(context.now, token) {
                self.queries.get_mut(&token).into_iter().for_each(|query| query.start_round(context.directory));
                self.continue_round(context, outbox, calls, token);
            }
        }
        let mut index = 0;
        while let Some((token, _)) = calls.completions.get(index) {
            if let Some(query) = self.queries.get_mut(token)
                && let Some((token, result)) = calls.completions.remove(index)
            {
                query.merge_result(result);
                self.continue_round(context, outbox, calls, token);
            } else {
                index += 1;
            }
        }
    }

    fn continue_round(&mut self, context: &Context, outbox: &mut Outbox, calls: &mut Calls, token: u64) {
        let Some(query) = self.queries.get_mut(&token) else { return };
        while query.round.call_count < MAX_CALL_COUNT
            && let Some(group) = query.round.names.pop()
        {
            query.round.call_count += 1;
            let mut request = Request { group, timeout: query.get_deadline() - context.now, ..query.request.clone() };
            if let Operation::ListGroups(list) = &mut request.operation
                && list.limit <= MAX_PAGE_LENGTH
            {
                let shard = context.directory.find_group_shard(&request.group);
                list.limit = get_shard_limit(context.directory, list.limit, shard);
            }
            if let Operation::CountUnread(cursors) = &mut request.operation {
                let shard = context.directory.find_group_shard(&request.group);
                cursors.retain(|(name, _)| context.directory.find_group_shard(name) == shard);
            }
            calls.submit_request(context, outbox, token, request);
        }
        if query.round.call_count > 0 {
            return;
        }
        let next_round_time = query.plan_next_round(context.now);
        self.end_turn(token);
        match next_round_time {
            Some(time) => self.round_timers.set(token, time),
            None => self.complete_query(token),
        }
    }

    /// Returns the next result of a query or of a single call. Those of a query's calls stay for [`Self::flush`].
    pub fn poll_completion(&mut self, calls: &mut Calls) -> Option<Completion> {
        self.completions
            .pop_front()
            .or_else(|| calls.completions.pop_front_if(|(token, _)| !self.queries.contains_key(token)))
    }

    /// A flush is due at once if a query's call has ended since the last one.
    pub fn poll_timeout(&self, calls: &Calls) -> Option<Time> {
        let query = calls.completions.iter().find_map(|(token, _)| self.queries.get(token));
        query.map(|query| query.start_time).or(self.round_timers.get_earliest())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_page(names: &str, next_after: Option<&str>) -> GroupPage {
        let create_summary = |name: char| GroupSummary {
            name: name.to_string().parse().unwrap(),
            member_count: 0,
            last_sequence: 0,
            retained_message_count: 0,
            retained_bytes: 0,
            history_bytes: 0,
            idempotency_key_bytes: 0,
            is_deleted: false,
            send_rate: None,
            owed_bytes: None,
        };
        GroupPage {
            groups: names.chars().map(create_summary).collect(),
            next_after: next_after.map(Into::into),
            shard_id: 0,
        }
    }

    #[test]
    fn merged_page_skips_no_group_of_a_shard_that_has_more_than_its_share() {
        let query = GroupQuery { limit: 4, ..GroupQuery::default() };
        for (pages, expected) in [
            ([create_page("ac", Some("c")), create_page("bx", None)], create_page("abc", Some("c"))),
            ([create_page("ac", None), create_page("bx", None)], create_page("abcx", None)),
            ([create_page("acd", None), create_page("bx", None)], create_page("abcd", Some("d"))),
        ] {
            assert_eq!(merge_pages(&query, pages), expected);
        }
    }
}

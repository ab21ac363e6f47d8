//! Operators' requests to the controllers: the cluster status, revocations and forced recoveries.

use crate::retry::Retry;
use listcast_directory::control::{CommandError, ToController};
use listcast_wire::Time;
use rand::rngs::SmallRng;
use std::collections::VecDeque;
use std::time::Duration;

const QUERY_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_PENDING_COUNT: usize = 256;

/// Why a request to the controllers has no result.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum QueryError {
    /// The request was not sent.
    #[error("{MAX_PENDING_COUNT} requests to the controllers are pending already")]
    TooManyPending,
    /// The request may have been received.
    #[error("the controllers did not answer within {QUERY_TIMEOUT:?}")]
    TimedOut,
    /// The controllers refused the command.
    #[error(transparent)]
    Refused(CommandError),
}

struct Query {
    token: u64,
    request: ToController,
    retry: Retry,
    deadline: Time,
}

/// Requests that are repeated until they yield a `T` or time out.
pub(crate) struct Queries<T> {
    pending: Vec<Query>,
    command_count: u64,
    results: VecDeque<(u64, Result<T, QueryError>)>,
}

impl<T: Clone> Queries<T> {
    pub fn new() -> Self {
        Self { pending: Vec::new(), command_count: 0, results: VecDeque::new() }
    }

    pub fn start_query(&mut self, now: Time, token: u64, mut request: ToController) {
        if self.pending.len() == MAX_PENDING_COUNT {
            return self.results.push_back((token, Err(QueryError::TooManyPending)));
        }
        // The controllers need growing numbers to tell a late copy from a new command, and callers choose their tokens freely.
        if let ToController::Command { token: number, .. } = &mut request {
            self.command_count += 1;
            *number = self.command_count;
        }
        self.pending.push(Query { token, request, retry: Retry::new(now), deadline: now + QUERY_TIMEOUT });
    }

    /// Completes every query that sent `request`.
    pub fn handle_answer(&mut self, request: &ToController, answer: Result<T, QueryError>) {
        let answered_queries = self.pending.extract_if(.., |query| query.request == *request);
        self.results.extend(answered_queries.map(|query| (query.token, answer.clone())));
    }

    /// Completes the query with `token`, for an answer that does not repeat its request.
    pub fn complete_query(&mut self, token: u64, answer: T) {
        if self.pending.extract_if(.., |query| query.token == token).next().is_some() {
            self.results.push_back((token, Ok(answer)));
        }
    }

    pub fn repeat_requests(&mut self, now: Time) {
        self.pending.iter_mut().for_each(|query| query.retry = Retry::new(now));
    }

    /// Ends the expired queries, and adds the requests that are due to `requests`, with their attempt numbers.
    pub fn collect_requests(&mut self, now: Time, random: &mut SmallRng, requests: &mut Vec<(u32, ToController)>) {
        let expired_queries = self.pending.extract_if(.., |query| query.deadline <= now);
        self.results.extend(expired_queries.map(|query| (query.token, Err(QueryError::TimedOut))));
        for query in &mut self.pending {
            requests.extend(query.retry.poll_attempt(now, random).map(|attempt| (attempt, query.request.clone())));
        }
    }

    pub fn poll_result(&mut self) -> Option<(u64, Result<T, QueryError>)> {
        self.results.pop_front()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.pending.iter().flat_map(|query| query.retry.deadline().into_iter().chain([query.deadline])).min()
    }
}

//! The names of a user's sessions, and the rate limits that its connections to one node share.

use crate::refusal::{Reason, Refusal};
use crate::topic::is_valid_text;
use listcast_group::GroupName;
use parking_lot::Mutex;
use percent_encoding::percent_decode_str;
use std::borrow::Cow;
use std::time::{Duration, Instant};

const SESSION_PREFIX: &str = "$listcast/session/";
/// A user may use the allowance of this time at once.
const BURST_DURATION: Duration = Duration::from_secs(10);
const CONNECTS_PER_SECOND: u32 = 10;

/// Returns the name of a session. It contains the user, so no user can take over the session of another.
pub(crate) fn build_session_name(user: &str, client_id: &str) -> Result<GroupName, Refusal> {
    let name = format!("{SESSION_PREFIX}{}/{client_id}", user.replace('%', "%25").replace('/', "%2F"));
    name.parse().ok().filter(|_| is_valid_text(client_id)).ok_or_else(|| {
        let max_bytes = GroupName::MAX_BYTES.saturating_sub(name.len() - client_id.len());
        let message = format!("this user's client ID must have at most {max_bytes} bytes, without control characters");
        Reason::InvalidClientId.with_message(message)
    })
}

/// Returns the user of the session `name`, unless that is anonymous or belongs to no MQTT client.
pub(crate) fn find_session_user(name: &str) -> Option<Cow<'_, str>> {
    let (user, _) = name.strip_prefix(SESSION_PREFIX)?.split_once('/')?;
    (!user.is_empty()).then(|| percent_decode_str(user).decode_utf8_lossy())
}

/// A token bucket, as the time at which it is full again.
#[derive(Default)]
struct RateLimit(Mutex<Option<Instant>>);

impl RateLimit {
    fn try_acquire(&self, now: Instant, count_per_second: u32) -> bool {
        let mut full_time = self.0.lock();
        let next_time = full_time.map_or(now, |time| time.max(now)) + Duration::from_secs(1) / count_per_second;
        let is_allowed = next_time <= now + BURST_DURATION;
        if is_allowed {
            *full_time = Some(next_time);
        }
        is_allowed
    }
}

/// What one user has recently done at one node.
#[derive(Default)]
pub struct User {
    connects: RateLimit,
    requests: RateLimit,
}

impl User {
    pub(crate) fn count_connect(&self, now: Instant) -> Result<(), Refusal> {
        let is_allowed = self.connects.try_acquire(now, CONNECTS_PER_SECOND);
        let message = format_args!("the user exceeds {CONNECTS_PER_SECOND} connects per second");
        Reason::ConnectionRateExceeded.require(is_allowed, message)
    }

    pub(crate) fn count_request(&self, now: Instant, max_rate: u32) -> Result<(), Refusal> {
        let message = format_args!("the user exceeds its token's `max_rate` of {max_rate} requests per second");
        Reason::RateTooHigh.require(self.requests.try_acquire(now, max_rate), message)
    }

    /// Returns whether the user equals a new one.
    pub(crate) fn is_idle(&self, now: Instant) -> bool {
        [&self.connects, &self.requests].iter().all(|limit| limit.0.lock().is_none_or(|time| time <= now))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn session_name_identifies_its_user() {
        let pairs = [("a", "b/c"), ("a/b", "c"), ("a%2Fb", "c")];
        let names = pairs.map(|(user, client_id)| build_session_name(user, client_id).unwrap());
        assert_eq!(names.each_ref().map(|name| find_session_user(name.as_str()).unwrap()), pairs.map(|pair| pair.0));
        assert!(names[0].as_str().starts_with(crate::topic::RESERVED_PREFIX));
        assert_eq!(find_session_user(build_session_name("", "a/b").unwrap().as_str()), None);
    }

    #[test]
    fn rate_limit_allows_a_burst_and_then_its_rate() {
        let (user, start) = (User::default(), Instant::now());
        let count_allowed = |now| (0..100).filter(|_| user.count_request(now, 5).is_ok()).count();
        assert_eq!([0, 0, 1, 100].map(|seconds| count_allowed(start + Duration::from_secs(seconds))), [50, 0, 5, 50]);
        assert!(!user.is_idle(start + Duration::from_secs(109)) && user.is_idle(start + Duration::from_secs(110)));
    }
}

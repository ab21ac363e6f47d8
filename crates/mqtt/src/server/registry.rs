//! The users that are connected to this node.

use crate::refusal::{Reason, Refusal};
use crate::user::User;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Instant;

const MAX_USER_CONNECTION_COUNT: usize = 64;

#[derive(Default)]
pub(super) struct Registry {
    users: Mutex<HashMap<Box<str>, Arc<User>>>,
}

impl Registry {
    /// Counts a connection of the user `name`, until the result is dropped. An anonymous client has no limit.
    pub fn admit_user(&self, name: &str, now: Instant) -> Result<Arc<User>, Refusal> {
        if name.is_empty() {
            return Ok(Arc::default());
        }
        let user = self.users.lock().entry(name.into()).or_default().clone();
        let message = format_args!("the user has {MAX_USER_CONNECTION_COUNT} connections to this node");
        Reason::QuotaExceeded.require(Arc::strong_count(&user) - 1 <= MAX_USER_CONNECTION_COUNT, message)?;
        user.count_connect(now).map(|()| user)
    }

    pub fn remove_unused_entries(&self, now: Instant) {
        self.users.lock().retain(|_, user| Arc::strong_count(user) > 1 || !user.is_idle(now));
    }
}

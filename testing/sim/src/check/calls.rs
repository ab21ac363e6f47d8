//! Every call ends within its timeout.

use std::time::Duration;

use super::{Promise, Violation};
use crate::history::{History, format_time};

/// Covers the simulated scheduling delay between a timer's deadline and the wake-up.
const SCHEDULING_TOLERANCE: Duration = Duration::from_millis(5);

pub(super) fn check_calls_end(history: &History) -> Result<(), Violation> {
    for call in &history.calls {
        for attempt in &call.attempts {
            let end = attempt.end.as_ref().map_or(history.last_stamp, |(stamp, _)| *stamp);
            if end.time > attempt.deadline + SCHEDULING_TOLERANCE {
                return Promise::CallsEnd.fail(format!("{call} passed its deadline {}", format_time(attempt.deadline)));
            }
        }
    }
    Ok(())
}

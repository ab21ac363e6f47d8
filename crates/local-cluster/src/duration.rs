//! Durations on the command line.

use jiff::{Span, SpanRelativeTo};
use std::time::Duration;

/// Parses a duration with units, such as `500ms`, `1h 30m` or `7 days`.
pub fn parse_duration(text: &str) -> Result<Duration, jiff::Error> {
    text.trim().parse::<Span>()?.to_duration(SpanRelativeTo::days_are_24_hours())?.try_into()
}

//! Subjects, and the patterns that select them. They follow MQTT's topics, but an empty one has no level.

use listcast_group::device::MAX_SUBJECT_BYTES;
use listcast_group::{ErrorCode, OperationError};

/// The key of the retained value of the empty subject. No subject has this text, and no key is empty.
const EMPTY_SUBJECT_KEY: &str = "#";

fn iter_levels(text: &str) -> impl Iterator<Item = &str> {
    text.split('/').filter(move |_| !text.is_empty())
}

/// Returns whether `pattern` selects `subject`. `+` matches one level, and a final `#` any number of them.
pub fn matches_subject(pattern: &str, subject: &str) -> bool {
    let mut levels = iter_levels(subject);
    for expected in iter_levels(pattern) {
        if expected == "#" {
            return true;
        }
        if levels.next().is_none_or(|level| expected != "+" && expected != level) {
            return false;
        }
    }
    levels.next().is_none()
}

fn check_text(kind: &str, text: &str, is_valid: bool, rule: &str) -> Result<(), OperationError> {
    let message = match text.len() {
        length if length > MAX_SUBJECT_BYTES => format!("a {kind} has at most {MAX_SUBJECT_BYTES} bytes, got {length}"),
        _ if !is_valid => format!("the {kind} {text:?} is invalid: {rule}"),
        _ => return Ok(()),
    };
    Err(OperationError::refused(ErrorCode::InvalidRequest, message))
}

pub(crate) fn check_subject(subject: &str) -> Result<(), OperationError> {
    check_text("subject", subject, !subject.contains(['+', '#']), "it must not contain + or #")
}

pub(crate) fn check_pattern(pattern: &str) -> Result<(), OperationError> {
    let mut levels = pattern.rsplit('/').enumerate();
    let is_valid =
        levels.all(|(index, level)| level == "+" || (index, level) == (0, "#") || !level.contains(['+', '#']));
    check_text("pattern", pattern, is_valid, "+ must be a whole level, and # the whole last level")
}

/// Returns the key of the retained value of `subject`.
pub(crate) fn get_value_key(subject: &str) -> String {
    if subject.is_empty() { EMPTY_SUBJECT_KEY } else { subject }.into()
}

/// Returns the text that the key of every value that `pattern` selects starts with.
pub(crate) fn get_key_prefix(pattern: &str) -> &str {
    let literal = pattern.split(['+', '#']).next().unwrap_or_default();
    literal.strip_suffix('/').unwrap_or(literal)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pattern_selects_by_level() {
        let subjects = ["", "a", "a/", "a/b", "a/b/c", "/a", "ab"];
        for (pattern, expected) in [
            ("", &[""][..]),
            ("#", &subjects),
            ("+", &["a", "ab"]),
            ("a", &["a"]),
            ("a/#", &["a", "a/", "a/b", "a/b/c"]),
            ("a/+", &["a/", "a/b"]),
            ("+/+", &["a/", "a/b", "/a"]),
            ("/#", &["/a"]),
        ] {
            let selected = Vec::from_iter(subjects.into_iter().filter(|subject| matches_subject(pattern, subject)));
            assert_eq!((selected.as_slice(), check_pattern(pattern)), (expected, Ok(())), "{pattern:?}");
            assert!(selected.iter().all(|subject| get_value_key(subject).starts_with(get_key_prefix(pattern))));
        }
    }

    #[test]
    fn misplaced_wildcard_is_refused() {
        assert!(["#/a", "a#", "a/+b", "#/#", &"a".repeat(256)].iter().all(|pattern| check_pattern(pattern).is_err()));
        assert!(["+", "a/#"].iter().all(|subject| check_subject(subject).is_err()));
    }
}

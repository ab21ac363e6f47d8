//! Subjects, and the patterns that select them. They follow MQTT's topics, but an empty one has no level.

use listcast_group::device::MAX_SUBJECT_BYTES;
use listcast_group::{ErrorCode, OperationError};
use rustc_hash::FxBuildHasher;
use std::hash::BuildHasher;

/// The key of the retained value of the empty subject. No subject has this text, and no key is empty.
const EMPTY_SUBJECT_KEY: &str = "#";
/// Matches like an empty level. With it, a subject of one empty level can differ from the empty subject.
pub const EMPTY_LEVEL: &str = "\0";

/// The hash of the first levels of a subject or a pattern. A collision costs only a match that fails.
pub(crate) type PrefixHash = u64;
/// The hash of no level, which is a prefix of every subject.
pub(crate) const ROOT_PREFIX: PrefixHash = 0;

fn iter_levels(text: &str) -> impl Iterator<Item = &str> {
    text.split('/').filter(move |_| !text.is_empty()).map(|level| if level == EMPTY_LEVEL { "" } else { level })
}

/// Returns the hashes of the first level of `text`, of its first two levels, and so on until a wildcard.
pub(crate) fn iter_prefix_hashes(text: &str) -> impl Iterator<Item = PrefixHash> {
    iter_levels(text).take_while(|level| !matches!(*level, "+" | "#")).scan(ROOT_PREFIX, |hash, level| {
        *hash = FxBuildHasher.hash_one((*hash, level));
        Some(*hash)
    })
}

/// Returns the hash of the longest prefix that all subjects have which `pattern` selects.
pub(crate) fn hash_pattern_prefix(pattern: &str) -> PrefixHash {
    iter_prefix_hashes(pattern).last().unwrap_or(ROOT_PREFIX)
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
    // A key may have an empty level in either form.
    let literal = pattern.split(['+', '#', '\0']).next().unwrap_or_default();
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
            ("\0/a", &["/a"]),
        ] {
            let selected = Vec::from_iter(subjects.into_iter().filter(|subject| matches_subject(pattern, subject)));
            assert_eq!((selected.as_slice(), check_pattern(pattern)), (expected, Ok(())), "{pattern:?}");
            assert!(selected.iter().all(|subject| get_value_key(subject).starts_with(get_key_prefix(pattern))));
            let prefix = hash_pattern_prefix(pattern);
            let has_prefix = |subject: &&str| iter_prefix_hashes(subject).any(|hash| hash == prefix);
            assert!(prefix == ROOT_PREFIX || selected.iter().all(has_prefix));
        }
    }

    #[test]
    fn misplaced_wildcard_is_refused() {
        assert!(["#/a", "a#", "a/+b", "#/#", &"a".repeat(256)].iter().all(|pattern| check_pattern(pattern).is_err()));
        assert!(["+", "a/#"].iter().all(|subject| check_subject(subject).is_err()));
    }
}

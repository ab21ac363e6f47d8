//! Results and errors as text or JSON, and exit codes.

use listcast_frames::json::ErrorBody;
use listcast_group::{OperationError, Outcome};
use listcast_node::NodeError;
use serde::Serialize;
use serde_json::json;
use std::{
    fmt::{Display, Write as _},
    io::{self, Write},
    process::ExitCode,
};

const EXIT_USAGE: u8 = 2;
const EXIT_REFUSED: u8 = 3;
const EXIT_UNKNOWN: u8 = 4;
/// A restart of the node would fail again, or evict another process with its identity. It is `EX_CONFIG` of sysexits.h.
const EXIT_PERMANENT: u8 = 78;

/// An error whose exit code no [`OperationError`] determines.
#[derive(Debug, thiserror::Error)]
pub enum CommandError {
    /// The parser has accepted arguments that do not fit together.
    #[error("{0}")]
    Usage(&'static str),
    /// Some of the command's operations have taken effect.
    #[error("{0}")]
    PartialEffect(String),
}

/// The output format.
#[derive(Clone, Copy)]
pub struct Output {
    pub is_json: bool,
}

impl Output {
    /// Prints `value` as one line of JSON, or else `text`, in which users' text must be escaped.
    pub fn print_result(self, value: &impl Serialize, text: impl Display) -> io::Result<()> {
        self.write_result(&mut io::stdout(), value, text)
    }

    /// Like [`Self::print_result`], but writes to `writer`.
    pub fn write_result(self, writer: &mut impl Write, value: &impl Serialize, text: impl Display) -> io::Result<()> {
        if self.is_json {
            writeln!(writer, "{}", escape_json(serde_json::to_string(value)?))
        } else {
            writeln!(writer, "{text}")
        }
    }

    /// Prints a line that only the text format has.
    pub fn print_progress(self, text: impl Display) -> io::Result<()> {
        if self.is_json { Ok(()) } else { writeln!(io::stdout(), "{text}") }
    }

    /// Prints `error` to standard error and returns its exit code.
    pub fn report_error(self, error: &anyhow::Error) -> ExitCode {
        let message = format!("{error:#}");
        let (body, label, exit_code) = match error.downcast_ref::<OperationError>() {
            Some(error @ OperationError { outcome, .. }) => {
                let body = json!(ErrorBody { message: message.clone(), ..error.clone().into() });
                let code = body["code"].as_str().unwrap_or_default();
                let (label, exit_code) = match outcome {
                    Outcome::Refused => (format!("refused ({code})"), EXIT_REFUSED),
                    Outcome::Unknown => (format!("outcome unknown ({code})"), EXIT_UNKNOWN),
                };
                (body, label, exit_code.into())
            }
            None => {
                let exit_code = match error.downcast_ref() {
                    Some(CommandError::Usage(_)) => EXIT_USAGE.into(),
                    Some(CommandError::PartialEffect(_)) => EXIT_UNKNOWN.into(),
                    None if matches!(error.downcast_ref(), Some(NodeError::Fatal(_))) => EXIT_PERMANENT.into(),
                    None => ExitCode::FAILURE,
                };
                (json!({ "code": "failed", "message": message }), "error".to_owned(), exit_code)
            }
        };
        let text = if self.is_json {
            escape_json(body.to_string())
        } else {
            format!("{label}: {}", message.lines().map(escape_text).collect::<Vec<_>>().join("\n"))
        };
        // There is no other channel on which to report that standard error is closed.
        let _ = writeln!(io::stderr(), "{text}");
        exit_code
    }
}

/// Appends `effect` to `error`, for a command of several operations. Its outcome is then no longer a refusal.
pub fn mark_partial_effect(error: anyhow::Error, effect: impl Display) -> anyhow::Error {
    let message = format!("{error:#}; {effect}");
    match error.downcast::<OperationError>() {
        Ok(error) => OperationError { outcome: Outcome::Unknown, message, ..error }.into(),
        Err(_) => CommandError::PartialEffect(message).into(),
    }
}

/// A reader such as `head` has seen enough.
pub fn ignore_broken_pipe(result: anyhow::Result<()>) -> anyhow::Result<()> {
    let is_broken_pipe = |error: &io::Error| error.kind() == io::ErrorKind::BrokenPipe;
    result.or_else(|error| if error.downcast_ref().is_some_and(is_broken_pipe) { Ok(()) } else { Err(error) })
}

/// Escapes the characters that a terminal would interpret or hide.
pub fn escape_text(text: &str) -> String {
    const UNCHANGED: [char; 3] = ['"', '\'', '\\'];
    let mut escaped = String::with_capacity(text.len());
    for part in text.split_inclusive(UNCHANGED) {
        let (content, suffix) = part.split_at(part.trim_end_matches(UNCHANGED).len());
        escaped.extend(content.escape_debug());
        escaped.push_str(suffix);
    }
    escaped
}

/// Escapes like [`escape_text`], and writes bytes that are not UTF-8 as `\xNN`.
pub fn escape_bytes(bytes: &[u8]) -> String {
    bytes.utf8_chunks().map(|chunk| escape_text(chunk.valid()) + &chunk.invalid().escape_ascii().to_string()).collect()
}

/// Escapes DEL and the C1 controls, which JSON allows in strings and terminals interpret.
pub fn escape_json(json: String) -> String {
    // Every escaped character is below U+0020 or above U+007E. A fold without an early exit is vectorized.
    if json.bytes().fold(true, |is_plain, byte| is_plain & matches!(byte, b' '..=b'~')) {
        return json;
    }
    let mut escaped = String::with_capacity(json.len());
    for character in json.chars() {
        if character.is_control() {
            let _ = write!(escaped, "\\u{:04x}", u32::from(character));
        } else {
            escaped.push(character);
        }
    }
    escaped
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn control_characters_are_escaped_and_other_text_is_kept() {
        assert_eq!(escape_text("it's \"caf\u{e9}\" \u{1b}[2J\n\u{202e}"), "it's \"caf\u{e9}\" \\u{1b}[2J\\n\\u{202e}");
        assert_eq!(escape_bytes(b"a\xff\x07"), "a\\xff\\u{7}");
        assert_eq!(escape_json("\"\u{9b}\"".into()), "\"\\u009b\"");
    }
}

//! Member lists as users save them.

use anyhow::{Context, ensure};
use listcast_client::PeerId;
use std::{fs, io, path::Path};

/// Reads one peer ID or `self` per line from `path`, or from standard input for `-`. `None` stands for `self`.
pub fn read_member_list(path: &Path) -> anyhow::Result<Vec<Option<PeerId>>> {
    let text = if path == Path::new("-") { io::read_to_string(io::stdin()) } else { fs::read_to_string(path) };
    let text = text.with_context(|| format!("cannot read the member list {path:?}"))?;
    parse_member_list(&text).with_context(|| format!("invalid member list {path:?}"))
}

fn parse_member_list(text: &str) -> anyhow::Result<Vec<Option<PeerId>>> {
    let lines = (1..).zip(text.trim_start_matches('\u{feff}').lines().map(str::trim));
    let members: Vec<_> = lines
        .filter(|(_, line)| !line.is_empty() && !line.starts_with('#'))
        .map(|(number, line)| listcast_frames::json::parse_peer(line).with_context(|| format!("line {number}")))
        .collect::<anyhow::Result<_>>()?;
    // An empty file is more often a failed export than a request for an empty group.
    ensure!(!members.is_empty(), "it lists no peer; omit --members-file to create a group without members");
    Ok(members)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn byte_order_mark_crlf_blank_lines_and_upper_case_are_accepted() {
        let text = format!("\u{feff}{}\r\n\r\n# comment\r\n self \r\n", "AB".repeat(16));
        assert_eq!(parse_member_list(&text).unwrap(), [Some(PeerId([0xab; 16])), None]);
    }

    #[test]
    fn empty_list_is_rejected() {
        assert!(parse_member_list("# comment\n").unwrap_err().to_string().contains("lists no peer"));
    }

    #[test]
    fn error_names_the_line() {
        let error = parse_member_list("self\n\nabc\n").unwrap_err();
        assert_eq!(format!("{error:#}"), "line 3: a peer ID must be 32 hex digits, got \"abc\"");
    }
}

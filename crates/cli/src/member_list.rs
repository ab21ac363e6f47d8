//! Member lists as users save them.

use anyhow::{Context, bail, ensure};
use listcast_client::PeerId;
use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

const MAX_WORD_HEX_DIGITS: usize = 8;

/// Reads one peer ID or `self` per line from `path`, or from standard input for `-`. `None` stands for `self`.
/// Header lines, other columns, quotes and `#` comments are ignored.
pub fn read_member_list(path: &Path) -> anyhow::Result<Vec<Option<PeerId>>> {
    let mut bytes = Vec::new();
    let result = match path == Path::new("-") {
        true => io::stdin().read_to_end(&mut bytes),
        false => File::open(path).and_then(|mut file| file.read_to_end(&mut bytes)),
    };
    result.with_context(|| format!("cannot read the member list {path:?}"))?;
    // A byte order mark selects UTF-16. Peer IDs are ASCII, so other columns may have any legacy encoding.
    parse_member_list(&encoding_rs::UTF_8.decode(&bytes).0).with_context(|| format!("invalid member list {path:?}"))
}

fn parse_member_list(text: &str) -> anyhow::Result<Vec<Option<PeerId>>> {
    let mut members = Vec::new();
    for (line_number, line) in (1..).zip(text.lines().flat_map(|line| line.split('\r'))) {
        let content = remove_comment(line);
        let fields: Vec<_> = split_fields(content).collect();
        let peers: Vec<PeerId> = fields.iter().filter_map(|field| field.parse().ok()).collect();
        match peers[..] {
            [peer] => members.push(Some(peer)),
            [] if fields.first().is_some_and(|field| field.eq_ignore_ascii_case("self")) => members.push(None),
            [] if fields.is_empty() || (members.is_empty() && is_header(&fields)) => {}
            [] => bail!("line {line_number}: a peer ID must be 32 hex digits, got {:?}", content.trim()),
            _ => bail!("line {line_number} has {} peer IDs; expected one per line", peers.len()),
        }
    }
    // An empty file is more often a failed export than a request for an empty group.
    ensure!(!members.is_empty(), "it lists no peer");
    Ok(members)
}

fn count_hex_digits(field: &str) -> usize {
    field.bytes().filter(u8::is_ascii_hexdigit).count()
}

/// Any delimiter and any quoting separate the fields, because a peer ID contains neither.
fn split_fields(line: &str) -> impl Iterator<Item = &str> {
    line.split(|character: char| !character.is_alphanumeric()).filter(|field| !field.is_empty())
}

/// A `#` before the line's peer ID, as in `Player #1,ID`, belongs to another column. A damaged ID counts as one.
fn remove_comment(line: &str) -> &str {
    if line.trim_start().starts_with('#') {
        return "";
    }
    let has_peer = |part: &str| {
        part.trim().eq_ignore_ascii_case("self")
            || split_fields(part).any(|field| count_hex_digits(field) > 3 * MAX_WORD_HEX_DIGITS)
    };
    line.split(" #").find(|part| has_peer(part)).unwrap_or(line)
}

/// Returns whether `fields` are words, and not a damaged peer ID or one that a spreadsheet has converted to a number.
fn is_header(fields: &[&str]) -> bool {
    fields.iter().any(|field| count_hex_digits(field) < field.len())
        && fields.iter().all(|field| count_hex_digits(field) <= MAX_WORD_HEX_DIGITS)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn crlf_blank_lines_and_upper_case_are_accepted() {
        let text = format!("{}\r\n\r\n# comment\r\n self \r\n", "AB".repeat(16));
        assert_eq!(parse_member_list(&text).unwrap(), [Some(PeerId([0xab; 16])), None]);
    }

    #[test]
    fn exports_and_the_output_of_group_members_are_accepted() {
        let peer = "ab".repeat(16);
        for text in [
            format!("peer_id,name\n\"{peer}\",\"Smith, Ada\"\n,\n"),
            format!("Members\n\nname;peer\nself;{peer}"),
            format!("{peer} # replaces {}", "cd".repeat(16)),
            format!("Player #1,{peer}"),
            format!("peer_id\r{peer}\r"),
            format!("{peer}  first sequence 1  cursor 0"),
            format!(r#"{{"peer_id":"{peer}","first_sequence":1,"cursor":0}}"#),
        ] {
            assert_eq!(parse_member_list(&text).unwrap(), [Some(PeerId([0xab; 16]))], "{text}");
        }
    }

    #[test]
    fn damaged_or_ambiguous_first_line_is_not_taken_for_a_header() {
        let peer = "ab".repeat(16);
        for line in [
            &peer[1..],
            &peer.replacen('a', "x", 1),
            "1.23457E+31",
            &format!("{peer},{peer}"),
            &format!("{} # replaces {peer}", &peer[1..]),
        ] {
            assert!(
                parse_member_list(&format!("{line}\n{peer}")).unwrap_err().to_string().starts_with("line 1"),
                "{line}"
            );
        }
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

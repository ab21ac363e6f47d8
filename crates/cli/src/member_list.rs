//! Member lists as users save them.

use anyhow::{Context, bail, ensure};
use listcast_client::PeerId;
use std::{
    fs::File,
    io::{self, Read},
    path::Path,
};

const MAX_WORD_HEX_DIGITS: usize = 8;
const DELIMITERS: [char; 4] = [',', ';', '\t', '|'];

/// Reads one peer ID or `self` per line from `path`, or from standard input for `-`. `None` stands for `self`.
/// Header lines, other columns, quotes and `#` comments are ignored. A line that may or may not list a peer is refused.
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
    let (mut members, mut has_column_names) = (Vec::new(), false);
    for (line_number, line) in split_rows(text)? {
        let Some(content) = remove_comment(&line) else {
            bail!(
                "line {line_number} names a peer after a '#' that may or may not start a comment; start a comment line with \"# \", or remove the '#'"
            );
        };
        let fields: Vec<_> = split_fields(content).collect();
        let peers: Vec<PeerId> = fields.iter().filter_map(|field| field.parse().ok()).collect();
        match peers[..] {
            [peer] => members.push(Some(peer)),
            [] if fields.is_empty() => {}
            [] if has_self_column(content) && !fields.iter().any(|field| resembles_peer_id(field)) => {
                members.push(None)
            }
            [] if members.is_empty() && !has_column_names && is_header(&fields) => {
                // A title or a `sep=` line may precede the names of the columns.
                has_column_names = content.split(DELIMITERS).filter(|column| !column.trim().is_empty()).count() > 1;
            }
            [] => bail!("line {line_number}: a peer ID must be 32 hex digits, got {:?}", content.trim()),
            _ => bail!("line {line_number} has {} peer IDs; expected one per line", peers.len()),
        }
    }
    // An empty file is more often a failed export than a request for an empty group.
    ensure!(!members.is_empty(), "it lists no peer");
    Ok(members)
}

/// Returns each row with the number of its first line. A line break in a quoted field becomes a space.
fn split_rows(text: &str) -> anyhow::Result<Vec<(usize, String)>> {
    let (mut rows, mut is_quoted) = (Vec::<(usize, String)>::new(), false);
    let lines: Vec<_> = text.lines().flat_map(|line| line.split('\r')).collect();
    for (line_number, &line) in (1..).zip(&lines) {
        match rows.last_mut().filter(|_| is_quoted) {
            Some((first_line_number, row)) => {
                // If the opening quote is a stray one, this line is a row of its own. Both readings must list the same peers, so
                // a peer in it must follow the field, in a row that has neither another peer nor a comment so far.
                let is_peer_quoted = has_peer(line.replace("\"\"", "").split('"').next().unwrap_or_default());
                ensure!(
                    !(is_peer_quoted || has_peer(line) && (has_peer(row) || row.contains('#'))),
                    "line {line_number} names a peer, and may continue a quoted field of the row that starts on line {first_line_number}; close the quote, or remove the peer"
                );
                row.extend([" ", line]);
            }
            None => rows.push((line_number, line.to_owned())),
        }
        is_quoted =
            ends_in_quoted_field(line, is_quoted) && (is_quoted || !has_comment_quote(line, &lines[line_number..]));
    }
    Ok(rows)
}

/// Returns whether the unclosed quote of `line` is in a comment. A `#` may also be a column's text, if a field ends later.
fn has_comment_quote(line: &str, next_lines: &[&str]) -> bool {
    let check_field_end = |line: &&str| {
        let line = line.replace("\"\"", "");
        let rest = line.split_once('"')?.1.trim_start_matches(' ');
        Some(rest.is_empty() || rest.starts_with(DELIMITERS) || rest.starts_with('#'))
    };
    line.trim_start().starts_with("# ")
        || (remove_comment(line).is_some_and(|content| !ends_in_quoted_field(content, false))
            && next_lines.iter().find_map(check_field_end) != Some(true))
}

/// A quote opens a field only at its start, or as the second half of an escaped quote.
fn ends_in_quoted_field(line: &str, mut is_quoted: bool) -> bool {
    let mut can_open = true;
    for character in line.chars() {
        let is_toggle = character == '"' && (is_quoted || can_open);
        is_quoted ^= is_toggle;
        can_open = is_toggle || character.is_whitespace() || DELIMITERS.contains(&character);
    }
    is_quoted
}

fn count_hex_digits(field: &str) -> usize {
    field.bytes().filter(u8::is_ascii_hexdigit).count()
}

/// Any delimiter and any quoting separate the fields, because a peer ID contains neither.
fn split_fields(line: &str) -> impl Iterator<Item = &str> {
    line.split(|character: char| !character.is_alphanumeric()).filter(|field| !field.is_empty())
}

fn resembles_peer_id(field: &str) -> bool {
    count_hex_digits(field) > 3 * MAX_WORD_HEX_DIGITS
}

fn has_self_column(text: &str) -> bool {
    text.split(DELIMITERS).any(|column| column.trim().trim_matches(['"', '\'']).trim().eq_ignore_ascii_case("self"))
}

/// A damaged ID counts as a peer.
fn has_peer(text: &str) -> bool {
    has_self_column(text) || split_fields(text).any(resembles_peer_id)
}

/// Returns `None` if the line's only peer follows a `#` that may start either a comment or a column's text.
fn remove_comment(line: &str) -> Option<&str> {
    if let Some(comment) = line.trim_start().strip_prefix('#').map(|rest| rest.trim_start_matches('#')) {
        // `#general,ID` and `#N/A,ID` may be rows.
        let first_column = comment.split(DELIMITERS).next().unwrap_or_default();
        return (comment.starts_with(' ') || has_peer(first_column) || !has_peer(comment)).then_some("");
    }
    let mut indexes = line.match_indices('#').map(|(index, _)| index);
    let Some(index) = indexes.find(|&index| !is_part_of_name(&line[..index], &line[index + 1..])) else {
        return Some(line);
    };
    let (content, comment) = (&line[..index], &line[index + 1..]);
    (has_peer(content) || !has_peer(comment)).then_some(content)
}

/// Returns whether the `#` between `before` and `after` is that of a column such as `Player #1` or `C#`.
fn is_part_of_name(before: &str, after: &str) -> bool {
    let Some((number, columns)) = after.split_once(DELIMITERS) else { return false };
    let number = number.trim_end_matches('"');
    let follows_word = if number.is_empty() { before } else { before.trim_end() }.ends_with(char::is_alphanumeric);
    follows_word
        && !has_peer(before)
        // A peer among other words, as in `Bob #2024, was ID`, may be in a comment.
        && columns.split(DELIMITERS).find(|column| has_peer(column)).is_none_or(|column| split_fields(column).next().is_some_and(has_peer))
        && number.len() <= MAX_WORD_HEX_DIGITS
        && number.bytes().all(|byte| byte.is_ascii_digit())
}

/// Returns whether `fields` are words, and not a damaged peer ID or one that a spreadsheet has converted to a number.
fn is_header(fields: &[&str]) -> bool {
    fields.iter().any(|field| count_hex_digits(field) < field.len())
        && fields
            .iter()
            .all(|field| count_hex_digits(field) <= MAX_WORD_HEX_DIGITS && !field.eq_ignore_ascii_case("self"))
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
    fn line_that_may_or_may_not_list_a_peer_is_refused() {
        let (peer, other) = ("ab".repeat(16), "cd".repeat(16));
        for line in [
            format!("Bob, # removed, was {other}"),
            format!("Bob # removed,{other}"),
            format!("Bob #2024, was {other}"),
            format!("Bob,#{other}"),
            format!("Bob,#12,{other}"),
            format!("\"# {other}, left in March\""),
            format!("#N/A,{other}"),
            format!("#general\t{other}"),
            format!("self,{}", &other[1..]),
            "Bob,#self".to_owned(),
            "Self-hosted relays".to_owned(),
        ] {
            for (text, prefix) in [(format!("{line}\n{peer}"), "line 1"), (format!("{peer}\n{line}"), "line 2")] {
                assert!(parse_member_list(&text).unwrap_err().to_string().starts_with(prefix), "{text}");
            }
        }
    }

    #[test]
    fn line_break_in_a_quoted_field_starts_no_row() {
        let (peer, other) = ("ab".repeat(16), "cd".repeat(16));
        for text in [
            format!("peer,note\r\n{peer},\"New \"\"laptop\"\",\r\n\r\nin March\"\r\n"),
            format!("address;peer\n\"1 Main St\nSpringfield\";{peer}"),
            format!("# an \"unclosed quote\n5\" disk,{peer}"),
        ] {
            assert_eq!(parse_member_list(&text).unwrap(), [Some(PeerId([0xab; 16]))], "{text}");
        }
        for text in [
            format!("{peer},\"New laptop.\nReplaces {other}\""),
            format!("{peer},\"A \"\"new\"\" laptop.\n{other}\nwas stolen\""),
            format!("{peer},\"Added by\nself\""),
            format!("{peer},\"unclosed\n{other},Bob"),
        ] {
            assert!(parse_member_list(&text).unwrap_err().to_string().starts_with("line 2"), "{text}");
        }
    }

    #[test]
    fn quote_in_a_comment_opens_no_field() {
        let (peer, other) = ("ab".repeat(16), "cd".repeat(16));
        for comment in ["  # the 27 \" kiosk", " # \"", "\n## Team \"Blue"] {
            for row in [format!("\"{other}\",\"Bob\""), format!("{other},Bob")] {
                let text = format!("\"{peer}\",\"Ada\"{comment}\n{row}\n");
                assert_eq!(
                    parse_member_list(&text).unwrap(),
                    [0xab, 0xcd].map(|byte| Some(PeerId([byte; 16]))),
                    "{text}"
                );
            }
        }
    }

    #[test]
    fn no_preceding_line_hides_a_row() {
        let (peer, other) = ("ab".repeat(16), "cd".repeat(16));
        let parts = [&peer, "self", "\"", "#", " ", ",", "x"];
        for number in 0..parts.len().pow(5) {
            let line: String = (0..5).map(|index| parts[number / parts.len().pow(index) % parts.len()]).collect();
            for row in [format!("\"{other}\",\"Bob\""), format!("\", Bob\",{other}"), format!("27\",{other}")] {
                let members = parse_member_list(&format!("{peer}\n{line}\n{row}"));
                assert!(
                    members.ok().is_none_or(|members| members.contains(&Some(PeerId([0xcd; 16])))),
                    "{line}\n{row}"
                );
            }
        }
    }

    #[test]
    fn commented_peers_are_not_listed() {
        let (peer, other) = ("ab".repeat(16), "cd".repeat(16));
        let text = format!("#{other}\n#{other},Bob\n# Bob,{other}\n#self\n#name,peer\nC#,{peer},#{other}");
        assert_eq!(parse_member_list(&text).unwrap(), [Some(PeerId([0xab; 16]))]);
    }

    #[test]
    fn first_row_is_not_taken_for_a_header() {
        let peer = "ab".repeat(16);
        let members = parse_member_list(&format!("name,peer\nAda,self\nBob,{peer}")).unwrap();
        assert_eq!(members, [None, Some(PeerId([0xab; 16]))]);
        let error = parse_member_list(&format!("name,peer\nEve,#N/A\nBob,{peer}")).unwrap_err();
        assert!(error.to_string().starts_with("line 2"));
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

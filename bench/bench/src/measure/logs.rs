//! A digest of the nodes' logs, of bounded size.

use serde::{Deserialize, Serialize};
use std::{
    collections::BTreeMap,
    fs::File,
    io::{self, Read, Seek, SeekFrom},
    path::PathBuf,
};

/// Further kinds are counted as [`OTHER_KIND`].
const MAX_KIND_COUNT: usize = 48;
const OTHER_KIND: &str = "other";
/// A kind keeps this many of its first lines, and as many of its last.
const KEPT_LINE_COUNT: usize = 12;
const MAX_LINE_CHARACTERS: usize = 300;
const MAX_READ_BYTES: u64 = 4 << 20;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogKind {
    pub count: u64,
    /// Each starts with its time and ends with its node.
    pub lines: Vec<String>,
}

/// The lines by kind, which is a line's level, module and message without fields and numbers.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct LogDigest(pub BTreeMap<String, LogKind>);

impl LogDigest {
    fn add_line(&mut self, node_index: usize, line: &str) {
        let line: String = line.chars().take(MAX_LINE_CHARACTERS).collect();
        let words = line.split_whitespace().take_while(|word| !word.contains('='));
        let mut name = words.filter(|word| !word.contains(char::is_numeric)).collect::<Vec<_>>().join(" ");
        if self.0.len() >= MAX_KIND_COUNT && !self.0.contains_key(&name) {
            name = OTHER_KIND.into();
        }
        let kind = self.0.entry(name).or_default();
        kind.count += 1;
        if kind.lines.len() == 2 * KEPT_LINE_COUNT {
            kind.lines.remove(KEPT_LINE_COUNT);
        }
        kind.lines.push(format!("{line} node={node_index}"));
    }

    /// Adds all lines of the digest of the machine at `machine_index`.
    pub fn merge_machine(&mut self, machine_index: u32, other: &Self) {
        for (name, other) in &other.0 {
            let kind = self.0.entry(name.clone()).or_default();
            kind.count += other.count;
            kind.lines.extend(other.lines.iter().map(|line| format!("{line} machine={machine_index}")));
        }
    }
}

/// Each node's log file, with the number of bytes that have been read.
#[derive(Debug, Default)]
pub struct LogReader(Vec<(PathBuf, u64)>);

impl LogReader {
    pub fn new(paths: impl Iterator<Item = PathBuf>) -> Self {
        Self(paths.map(|path| (path, 0)).collect())
    }

    /// Adds the new lines to `digest`, except those for which `take_line` returns true. It gets the node's index too.
    pub fn read_new_lines(&mut self, digest: &mut LogDigest, mut take_line: impl FnMut(usize, &str) -> bool) {
        for (index, (path, offset)) in self.0.iter_mut().enumerate() {
            let mut bytes = Vec::new();
            // A node that has not started has no file.
            let _: io::Result<_> = File::open(path).and_then(|mut file| {
                file.seek(SeekFrom::Start(*offset))?;
                file.take(MAX_READ_BYTES).read_to_end(&mut bytes)
            });
            let length = bytes.iter().rposition(|&byte| byte == b'\n').map_or(0, |position| position + 1);
            let text = String::from_utf8_lossy(&bytes[..length]);
            text.lines().filter(|line| !take_line(index, line)).for_each(|line| digest.add_line(index, line));
            *offset += length as u64;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn each_complete_line_is_counted_once_and_the_first_and_last_are_kept() {
        let (mut file, mut digest) = (tempfile::NamedTempFile::new().unwrap(), LogDigest::default());
        let mut reader = LogReader::new(["absent".into(), file.path().to_owned()].into_iter());
        for number in 0..100 {
            for part in [format!("12:00:{number} WARN module: peer {number} is"), " late cause=no answer\n".into()] {
                file.write_all(part.as_bytes()).unwrap();
                reader.read_new_lines(&mut digest, |_, _| false);
            }
        }
        let kind = &digest.0["WARN module: peer is late"];
        assert_eq!((digest.0.len(), kind.count, kind.lines.len()), (1, 100, 2 * KEPT_LINE_COUNT));
        assert_eq!(kind.lines[0], "12:00:0 WARN module: peer 0 is late cause=no answer node=1");
        assert!(kind.lines.last().unwrap().starts_with("12:00:99 "));
    }
}

//! Golden files: the bytes that each release has encoded, in `VERSION.txt`. A line is a name and values in hex.
//!
//! `LISTCAST_UPDATE_GOLDEN=1 cargo test --workspace --lib golden` writes the files of the unreleased version. Nothing
//! writes those of another. See `docs/changing-formats.md`.

mod samples;

pub use samples::create_samples;

use bytes::Bytes;
use serde::de::DeserializeOwned;
use std::fs;
use std::path::Path;
use std::sync::{Mutex, PoisonError};

/// The unreleased version.
pub const CURRENT_VERSION: &str = env!("CARGO_PKG_VERSION");
/// A version is added when it is released, which freezes its files.
const RELEASED_VERSIONS: [&str; 5] = ["0.1.0", "0.2.0", "0.3.0", "0.4.0", "0.5.0"];
const UPDATE_VARIABLE: &str = "LISTCAST_UPDATE_GOLDEN";

/// One line of a golden file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Line {
    /// Says what the values are. It has no space.
    pub name: String,
    /// The encoded values.
    pub values: Vec<Bytes>,
}

impl Line {
    /// Copies `name` and `values`.
    pub fn new(name: &str, values: &[&[u8]]) -> Self {
        Self { name: name.into(), values: values.iter().map(|value| Bytes::copy_from_slice(value)).collect() }
    }

    /// Parses one line of a file.
    pub fn parse(text: &str) -> Self {
        let mut words = text.split(' ');
        let name = words.next().expect("a split has a first part").into();
        let parse_value = |word| hex::decode(word).unwrap_or_else(|error| panic!("{error} in {text:?}")).into();
        Self { name, values: words.map(parse_value).collect() }
    }

    fn format(&self) -> String {
        self.values.iter().fold(self.name.clone(), |text, value| text + " " + &hex::encode(value)) + "\n"
    }
}

/// Returns the version and the lines of each file in `directory`. If `LISTCAST_UPDATE_GOLDEN` is set, the result of
/// `create_lines` replaces the file of the current version first.
pub fn read_files(directory: impl AsRef<Path>, create_lines: impl FnOnce() -> Vec<Line>) -> Vec<(String, Vec<Line>)> {
    // Another test of this process would otherwise read a file while it is truncated, and write that back.
    static FILE_LOCK: Mutex<()> = Mutex::new(());
    let (_guard, directory) = (FILE_LOCK.lock().unwrap_or_else(PoisonError::into_inner), directory.as_ref());
    if std::env::var_os(UPDATE_VARIABLE).is_some() {
        assert!(
            !RELEASED_VERSIONS.contains(&CURRENT_VERSION),
            "version {CURRENT_VERSION} is released, so its golden files must not change: raise it in Cargo.toml"
        );
        let text: String = create_lines().iter().map(Line::format).collect();
        fs::create_dir_all(directory).unwrap();
        fs::write(directory.join(format!("{CURRENT_VERSION}.txt")), text).unwrap();
    }
    let read_file = |entry: std::io::Result<fs::DirEntry>| {
        let path = entry.unwrap().path();
        let version = path.file_stem().unwrap().to_string_lossy().into_owned();
        (version, fs::read_to_string(path).unwrap().lines().map(Line::parse).collect())
    };
    let mut files: Vec<(String, _)> = fs::read_dir(directory).unwrap().map(read_file).collect();
    assert!(!files.is_empty(), "{directory:?} has no golden file");
    files.sort_by(|first, second| first.0.cmp(&second.0));
    files
}

/// Panics unless `create_lines` still returns each line of each file in `directory`.
pub fn assert_unchanged(directory: &str, create_lines: fn() -> Vec<Line>) {
    let current_lines = create_lines();
    for (version, lines) in read_files(directory, create_lines) {
        for line in lines {
            assert!(current_lines.contains(&line), "the bytes of {} differ from those of release {version}", line.name);
        }
    }
}

/// Panics unless each variant of the positional enum `T` starts one of `encodings`.
pub fn assert_all_variants<T: DeserializeOwned>(encodings: impl IntoIterator<Item = impl AsRef<[u8]>>) {
    let covered_indexes = Vec::from_iter(encodings.into_iter().map(|encoding| encoding.as_ref()[0]));
    let is_variant = |&index: &u8| !matches!(postcard::from_bytes::<T>(&[index]), Err(postcard::Error::SerdeDeCustom));
    let missing_indexes =
        Vec::from_iter((0..128).take_while(is_variant).filter(|next| !covered_indexes.contains(next)));
    assert!(
        missing_indexes.is_empty(),
        "the variants {missing_indexes:?} of {} have no golden bytes: add samples, and run the test with {UPDATE_VARIABLE}=1",
        std::any::type_name::<T>()
    );
}

//! The planted bugs of `mutants.toml`.

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use std::path::{Path, PathBuf};

/// One protocol bug, as text replacements in one source file.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Mutant {
    pub name: String,
    /// Relative to `crates/`.
    file: PathBuf,
    /// Pairs of the original text, which occurs exactly once, and its replacement.
    edits: Vec<(String, String)>,
    /// The test in `testing/sim/tests/scripted` that catches a bug whose history is too rare for random seeds.
    pub script: Option<String>,
    /// Whether only the seeds of `listcast-sim run --mqtt` are tried.
    #[serde(default)]
    pub is_mqtt: bool,
    /// The package and the test target of a `script` that is elsewhere.
    test_target: Option<(String, String)>,
}

#[derive(Deserialize)]
struct MutantFile {
    mutant: Vec<Mutant>,
}

pub fn load_mutants() -> Result<Vec<Mutant>> {
    let file: MutantFile = toml::from_str(include_str!("../mutants.toml")).context("cannot parse mutants.toml")?;
    Ok(file.mutant)
}

pub fn get_repository_root() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

impl Mutant {
    pub fn get_path(&self, root: &Path) -> PathBuf {
        root.join("crates").join(&self.file)
    }

    /// Returns the package and the test target that have `script`. The target `lib` has the unit tests.
    pub fn get_test_target(&self) -> (&str, &str) {
        if let Some((package, target)) = &self.test_target {
            (package, target)
        } else if self.file.starts_with("consensus") {
            ("listcast-controller", "cluster")
        } else {
            ("listcast-sim", "scripted")
        }
    }

    /// Returns `source` with the bug.
    pub fn apply_edits(&self, source: &str) -> Result<String> {
        self.edits.iter().try_fold(source.to_owned(), |source, (original, replacement)| {
            let count = source.matches(original).count();
            ensure!(count == 1, "{}: expected {original:?} once in {:?}, found it {count} times", self.name, self.file);
            Ok(source.replace(original, replacement))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_edit_applies_to_the_current_sources() -> Result<()> {
        for mutant in load_mutants()? {
            let source = std::fs::read_to_string(mutant.get_path(&get_repository_root()))?;
            assert!(mutant.apply_edits(&source)? != source, "{} changes nothing", mutant.name);
        }
        Ok(())
    }
}

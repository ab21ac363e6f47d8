//! A copy of the sources under `target/`, in which the simulator is built with one bug at a time.

use crate::mutant::{Mutant, get_repository_root};
use anyhow::{Context, Result, ensure};
use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};

pub struct Scratch {
    directory: PathBuf,
    job_count: usize,
    profile: String,
}

impl Scratch {
    /// Brings the copy up to date. Unchanged files keep their modification times, so builds are incremental.
    pub fn synchronize(job_count: usize, profile: String) -> Result<Self> {
        let root = get_repository_root();
        let directory = root.join("target/mutants");
        fs::create_dir_all(&directory)?;
        for name in ["Cargo.lock", "crates", "testing", "bench"] {
            copy_tree(&root.join(name), &directory.join(name)).with_context(|| format!("cannot copy {name}"))?;
        }
        // The examples and the SDK are not copied.
        let manifest = fs::read_to_string(root.join("Cargo.toml"))?;
        let mut manifest: toml::Value = toml::from_str(&manifest)?;
        manifest["workspace"]["members"] = vec!["crates/*", "testing/*", "bench/*"].into();
        fs::write(directory.join("Cargo.toml"), toml::to_string(&manifest)?)?;
        Ok(Self { directory, job_count, profile })
    }

    /// Builds the simulator without a bug, and returns the path of an executable that later builds leave alone.
    pub fn build_original(&self) -> Result<PathBuf> {
        let path = self.directory.join("original-simulator");
        fs::copy(self.build_simulator()?, &path)?;
        Ok(path)
    }

    /// Calls `run` while the sources contain `mutant`.
    pub fn run_with_mutant<T>(&self, mutant: &Mutant, run: impl FnOnce() -> Result<T>) -> Result<T> {
        let path = mutant.get_path(&self.directory);
        let source = fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
        fs::write(&path, mutant.apply_edits(&source)?)?;
        let result = run().with_context(|| format!("cannot run {}", mutant.name));
        fs::write(&path, source)?;
        result
    }

    /// Returns the path of the executable.
    pub fn build_simulator(&self) -> Result<PathBuf> {
        let output = self.run_cargo("build", &["--package", "listcast-sim"])?;
        ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let profile_directory = if self.profile == "dev" { "debug" } else { &self.profile };
        Ok(self.directory.join("target").join(profile_directory).join("listcast-sim"))
    }

    /// Returns whether the scripted test `name` passes.
    pub fn run_script(&self, (package, target): (&str, &str), name: &str) -> Result<bool> {
        let target_option = if target == "lib" { "--lib".into() } else { format!("--test={target}") };
        let output = self.run_cargo("test", &["--package", package, &target_option, name])?;
        let has_run = String::from_utf8_lossy(&output.stdout).contains("running 1 test\n");
        ensure!(has_run, "expected one test named {name}: {}", String::from_utf8_lossy(&output.stderr));
        Ok(output.status.success())
    }

    fn run_cargo(&self, subcommand: &str, arguments: &[&str]) -> std::io::Result<Output> {
        Command::new(env!("CARGO"))
            .args([subcommand, "--quiet", "--profile", &self.profile, "--target-dir", "target"])
            .arg(format!("--jobs={}", self.job_count))
            .args(arguments)
            // A check that only prevents the effect of a bug in a release build must still show the bug.
            .env("CARGO_PROFILE_RELEASE_DEBUG_ASSERTIONS", "true")
            .current_dir(&self.directory)
            .output()
    }
}

/// Makes `destination` equal to `source`.
fn copy_tree(source: &Path, destination: &Path) -> std::io::Result<()> {
    if source.is_file() {
        let contents = fs::read(source)?;
        let is_current = fs::read(destination).is_ok_and(|existing| existing == contents);
        return if is_current { Ok(()) } else { fs::write(destination, contents) };
    }
    fs::create_dir_all(destination)?;
    for entry in fs::read_dir(destination)? {
        let entry = entry?;
        if !source.join(entry.file_name()).exists() {
            if entry.path().is_dir() { fs::remove_dir_all(entry.path())? } else { fs::remove_file(entry.path())? }
        }
    }
    for entry in fs::read_dir(source)? {
        let name = entry?.file_name();
        copy_tree(&source.join(&name), &destination.join(&name))?;
    }
    Ok(())
}

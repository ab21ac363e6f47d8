//! Reads the JSON Web Key Set, and follows its changes.

use super::{REFRESH_INTERVAL, ServerState};
use crate::token::Authenticator;
use std::fs::File;
use std::io::{self, Read};
use std::path::PathBuf;
use std::sync::Weak;
use std::thread;

const MAX_KEY_FILE_BYTES: u64 = 1 << 20;

pub(super) struct KeyFile {
    path: PathBuf,
    /// The contents of the keys that are in use.
    json: Option<Vec<u8>>,
}

impl KeyFile {
    /// Reads the keys at `path`.
    pub fn open(path: PathBuf) -> io::Result<(Self, Authenticator)> {
        let mut file = Self { path, json: None };
        let authenticator = file.load_changed_keys()?.expect("the first contents are a change");
        Ok((file, authenticator))
    }

    fn read_json(&self) -> io::Result<Vec<u8>> {
        let mut json = Vec::new();
        File::open(&self.path)?.take(MAX_KEY_FILE_BYTES + 1).read_to_end(&mut json)?;
        let is_within_limit = json.len() as u64 <= MAX_KEY_FILE_BYTES;
        is_within_limit
            .then_some(json)
            .ok_or_else(|| io::Error::other(format!("it exceeds {MAX_KEY_FILE_BYTES} bytes")))
    }

    fn load_changed_keys(&mut self) -> io::Result<Option<Authenticator>> {
        let result = self.read_json().and_then(|json| {
            let is_changed = self.json.as_ref() != Some(&json);
            let authenticator = is_changed.then(|| Authenticator::parse_key_set(&json)).transpose()?;
            self.json = Some(json);
            Ok(authenticator)
        });
        result.map_err(|error| io::Error::other(format!("cannot read the JSON Web Key Set {:?}: {error}", self.path)))
    }

    /// Starts a thread that reloads the keys until the server ends. So a read that hangs delays nothing else, and no reload
    /// depends on the creation of a thread.
    pub fn follow_changes(mut self, state: Weak<ServerState>) -> io::Result<()> {
        let mut last_error = None;
        let reload_keys = move || {
            while state.strong_count() > 0 {
                thread::sleep(REFRESH_INTERVAL);
                match self.load_changed_keys() {
                    Ok(authenticator) => {
                        last_error = None;
                        if let Some((authenticator, state)) = authenticator.zip(state.upgrade()) {
                            let mut current = state.authenticator.write();
                            authenticator.inherit_clock_leads(&current);
                            *current = authenticator.into();
                        }
                    }
                    Err(error) if last_error.replace(error.to_string()) != last_error => {
                        tracing::warn!(%error, "keeping the previous keys for MQTT");
                    }
                    Err(_) => {}
                }
            }
        };
        thread::Builder::new().name("mqtt-keys".into()).spawn(reload_keys).map(drop)
    }
}

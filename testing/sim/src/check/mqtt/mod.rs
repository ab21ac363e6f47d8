//! Checks the packets of MQTT clients against the promises of `docs/reference/mqtt.md`.

mod connections;
mod deliveries;
mod filters;
mod log;
mod publications;
mod sessions;
mod wills;

use std::collections::BTreeMap;

use super::{Promise, Violation};
use crate::history::History;
use log::Log;
use sessions::Session;

fn require(condition: bool, promise: Promise, details: impl FnOnce() -> String) -> Result<(), Violation> {
    if condition { Ok(()) } else { promise.fail(details()) }
}

fn check_history(history: &History, is_complete: bool) -> Result<(), Violation> {
    let log = Log::new(history)?;
    publications::check_publications(&log, is_complete)?;
    connections::check_ends(&log)?;
    let mut sessions = BTreeMap::new();
    for (stamp, number, item) in &history.mqtt.items {
        let client = history.mqtt.connections[*number].client;
        let result =
            sessions.entry(client).or_insert_with(|| Session::new(&log, client)).replay_item(*stamp, *number, item);
        result.or_else(|Violation { promise, details }| {
            promise.fail(format!("MQTT connection {number} of client {client} at {stamp:?}: {details}, in {item:?}"))
        })?;
    }
    sessions.values_mut().filter(|_| is_complete).try_for_each(Session::check_complete)?;
    wills::check_wills(&log, is_complete)
}

/// Checks the safety of the MQTT clients' history.
pub(crate) fn check_mqtt(history: &History) -> Result<(), Violation> {
    check_history(history, false)
}

/// Also checks that the last connection of each client has all its messages, and that the wills which are due are saved.
pub(crate) fn check_mqtt_progress(history: &History) -> Result<(), Violation> {
    check_history(history, true)
}

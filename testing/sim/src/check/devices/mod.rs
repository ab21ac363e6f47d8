//! Checks what devices did and saw against the messages that their groups are known to have.

mod log;
mod sessions;

use std::collections::BTreeMap;

use listcast_group::GroupName;

use super::Violation;
use crate::devices::ConnectionNumber;
use crate::history::History;
use log::Log;
use sessions::Session;

/// Exists before a device uses it, and is neither purged nor deleted. Only a full disk makes it refuse a message.
pub const PERMANENT_GROUP: &str = "device/0";

fn replay_sessions<'a>(
    history: &'a History,
    log: &'a Log<'a>,
) -> Result<BTreeMap<&'a GroupName, Session<'a>>, Violation> {
    let mut sessions = BTreeMap::new();
    for (stamp, number, item) in &history.devices.items {
        let name = &history.devices.connections[*number].1.session;
        let result =
            sessions.entry(name).or_insert_with(|| Session::new(history, log, name)).replay_item(*stamp, *number, item);
        result.or_else(|violation| {
            violation
                .promise
                .fail(format!("connection {number} of {name:?} at {stamp:?}: {}, in {item:?}", violation.details))
        })?;
    }
    Ok(sessions)
}

/// Checks the safety of the devices' history.
pub(super) fn check_devices(history: &History) -> Result<(), Violation> {
    let log = Log::new(history)?;
    log.check_order()?;
    replay_sessions(history, &log).map(drop)
}

/// Checks that the open `connections` have all their answers and messages.
pub fn check_device_progress(history: &History, connections: &[ConnectionNumber]) -> Result<(), Violation> {
    let log = Log::new(history)?;
    let mut sessions = replay_sessions(history, &log)?;
    for &number in connections {
        let name = &history.devices.connections[number].1.session;
        sessions.get_mut(name).map_or(Ok(()), |session| session.check_complete(number))?;
    }
    Ok(())
}

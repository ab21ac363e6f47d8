//! Stores the [`SessionCounters`] at an orderly stop.

use crate::directory_file::{read_record, write_records};
use listcast_connection::SessionCounters;
use std::fs::File;
use std::path::Path;

const FILE_NAME: &str = "session.counters";

/// Returns the counters unless their file is absent or damaged.
pub(crate) fn read_session_counters(data_directory: &Path) -> Option<SessionCounters> {
    let mut file = File::open(data_directory.join(FILE_NAME)).ok()?;
    listcast_wire::decode(&read_record(&mut file).ok()?).ok()
}

/// The file is not synced, because a correct client never needs it, and a slow disk must not delay the stop.
pub(crate) fn write_session_counters(data_directory: &Path, counters: &SessionCounters) {
    let path = data_directory.join(FILE_NAME);
    if let Err(error) = File::create(&path).and_then(|file| write_records(&file, [listcast_wire::encode(counters)])) {
        tracing::warn!(?path, %error, "cannot save the session counters; the next start may not refuse their reuse");
    }
}

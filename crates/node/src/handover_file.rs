//! Stores the [`HandoverRecord`] from an orderly stop until the next start.

use crate::data_directory::sync_parent;
use crate::directory_file::{read_record, write_records};
use listcast_connection::HandoverRecord;
use std::fs::{self, File};
use std::path::Path;

const FILE_NAME: &str = "handover.record";

/// Returns the record unless its file is absent or damaged. The file is removed, because a restore could make its acks
/// false once the node has run.
pub(crate) fn take_handover_record(data_directory: &Path) -> Option<HandoverRecord> {
    let path = data_directory.join(FILE_NAME);
    let mut file = File::open(&path).ok()?;
    fs::remove_file(&path).and_then(|()| sync_parent(&path)).ok()?;
    listcast_wire::decode(&read_record(&mut file).ok()?).ok()
}

pub(crate) fn write_handover_record(data_directory: &Path, record: &HandoverRecord) {
    let path = data_directory.join(FILE_NAME);
    let write_file = |file| write_records(&file, [listcast_wire::encode(record)]).and_then(|()| file.sync_all());
    if let Err(error) = File::create(&path).and_then(write_file).and_then(|()| sync_parent(&path)) {
        tracing::warn!(?path, %error, "cannot save the state of the shared subscribers; their messages may repeat");
    }
}

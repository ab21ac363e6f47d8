//! Moves committed rows between replicas: one request, which any holder answers without keeping state.
//!
//! A new replica, a returning one and a damaged block all leave holes. [`HoleFiller`] fills them in the background, and
//! resumes from the stored holes after a crash or a failover. [`RemoteReads`] completes the reads that cannot wait.

mod filler;
mod remote_read;
mod server;

pub(crate) use filler::HoleFiller;
pub(crate) use remote_read::RemoteReads;
pub(crate) use server::RowServer;

use crate::copy::ShardCopy;
use crate::environment::Environment;
use crate::message::{Body, RowRequest};
use listcast_storage::{Region, Row};
use listcast_wire::{Endpoint, Lane};

/// A response ends with the key that reaches this size.
const RESPONSE_BYTES: usize = 256 << 10;

/// Why rows are requested.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Read,
    Fill,
    /// No holder has a complete part of the hole, so the rows of all of them are collected.
    Merge,
}

/// Asks `holder` for rows of `region`, and returns the request's ID.
fn request_rows<M>(
    environment: &mut Environment,
    copy: &ShardCopy<M>,
    holder: Endpoint,
    region: Region,
    purpose: Purpose,
) -> u64 {
    environment.host.row_request_count += 1;
    let (request_id, history) = (environment.host.row_request_count, copy.log.history.clone());
    let (is_urgent, accepts_incomplete) = (purpose == Purpose::Read, purpose != Purpose::Fill);
    let request = RowRequest { request_id, region, is_urgent, accepts_incomplete, history };
    environment.send_message(holder, Lane::Data, copy.shard, Body::RowRequest(Box::new(request)));
    request_id
}

fn get_row_bytes(rows: &[Row]) -> usize {
    rows.iter().map(|row| row.key.len() + row.value.len()).sum()
}

//! Passes the reads of a backup to the controllers, the primaries and the holders, and collects their answers.

use super::PeerCore;
use super::get_serving_context;
use crate::message::Message;
use crate::{ClusterDescription, ExportRequest, ExportResponse};
use listcast_directory::{Context, ShardId};
use listcast_group::{ErrorCode, OperationError};
use listcast_holder::{Address, Body, FinishedRead, Output, RangeReadId, RangeReader, Role, SegmentMessage};
use listcast_shard::ReplicaMessage;
use listcast_wire::{Endpoint, Lane, Time};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

/// Further reads are refused as `overloaded`. Each may hold 1 MiB.
const MAX_READ_COUNT: usize = 64;
/// A primary's answers take only the bandwidth that other traffic leaves.
const SHARD_TIMEOUT: Duration = Duration::from_secs(20);

/// The running reads by their tokens.
pub(super) struct Exports {
    shard_reads: BTreeMap<u64, (ShardId, Endpoint, Time)>,
    reader: RangeReader,
    segment_tokens: BTreeMap<RangeReadId, u64>,
    results: VecDeque<(u64, Result<ExportResponse, OperationError>)>,
}

impl Default for Exports {
    fn default() -> Self {
        let (shard_reads, segment_tokens, results) = Default::default();
        Self { shard_reads, reader: RangeReader::for_background(), segment_tokens, results }
    }
}

impl Exports {
    pub fn has_results(&self) -> bool {
        !self.results.is_empty()
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.shard_reads.values().map(|(.., deadline)| *deadline).chain(self.reader.poll_timeout()).min()
    }
}

fn refuse_unavailable(message: impl Into<String>) -> OperationError {
    OperationError::refused(ErrorCode::Unavailable, message)
}

fn check_export(context: &Context, exports: &Exports) -> Result<(), OperationError> {
    let (code, message) = if !context.directory.is_version_5_active() {
        (ErrorCode::InvalidRequest, "a backup needs protocol version 5; see `listcast cluster upgrade`")
    } else if !context.directory.get_peer(context.local.index).is_some_and(|record| record.is_storage) {
        (ErrorCode::InvalidRequest, "a backup must be taken through a storage node, and this node has no storage")
    } else if exports.shard_reads.len() + exports.segment_tokens.len() >= MAX_READ_COUNT {
        (ErrorCode::Overloaded, "too many reads of backups are running on this node")
    } else {
        return Ok(());
    };
    Err(OperationError::refused(code, message))
}

impl PeerCore {
    /// Starts one read of a backup. The result comes from [`Self::poll_export`]. No other read of this process may have
    /// had `token`.
    pub fn start_export(&mut self, now: Time, token: u64, request: ExportRequest) {
        let result = self.route_export(now, token, request).transpose();
        self.exports.get_or_insert_default().results.extend(result.map(|result| (token, result)));
    }

    /// Returns the response if this peer has it.
    fn route_export(
        &mut self,
        now: Time,
        token: u64,
        request: ExportRequest,
    ) -> Result<Option<ExportResponse>, OperationError> {
        let context = get_serving_context(&self.cluster, self.drain_phase, now)?;
        let (directory, exports) = (context.directory, self.exports.get_or_insert_default());
        check_export(&context, exports)?;
        match request {
            ExportRequest::Describe => {
                return Ok(Some(ExportResponse::Describe(ClusterDescription {
                    cluster_id: directory.cluster_id(),
                    restored_version: directory.restored_version(),
                    protocol_version: directory.active_version(),
                    shards: directory.iter_shards().map(|(shard, _)| shard).collect(),
                    home_move_count: directory.homes().move_count(),
                })));
            }
            ExportRequest::Controllers(cursor) => self.cluster.query_state(now, token, cursor),
            ExportRequest::Shard(shard, request) => {
                let primary =
                    directory.get_primary(shard).ok_or_else(|| refuse_unavailable("it has no live primary"))?;
                exports.shard_reads.insert(token, (shard, primary, now + SHARD_TIMEOUT));
                let message = Message::Replica(ReplicaMessage::from_export_request(shard, token, request));
                self.network.send_to_endpoint(&context, primary, Lane::Data, message);
            }
            ExportRequest::Segment { segment, holders, blocks } => {
                if blocks.len() > ExportRequest::MAX_BLOCK_COUNT as usize {
                    let message =
                        format!("blocks must have at most {}, got {blocks:?}", ExportRequest::MAX_BLOCK_COUNT);
                    return Err(OperationError::refused(ErrorCode::InvalidRequest, message));
                }
                let mut sources = Vec::from_iter(holders.iter().filter_map(|peer| directory.find_live_endpoint(peer)));
                sources.sort_by_key(|&holder| (holder != context.local, context.get_round_trip(holder).get_timeout()));
                let sources = sources.into_iter().map(Address::for_holder).collect();
                exports.segment_tokens.insert(exports.reader.start_read(&context, segment, blocks, sources), token);
            }
        }
        Ok(None)
    }

    /// Returns the result of a [`Self::start_export`] call, with its token.
    pub fn poll_export(&mut self) -> Option<(u64, Result<ExportResponse, OperationError>)> {
        self.exports.as_mut()?.results.pop_front().or_else(|| {
            let (token, result) = self.cluster.poll_state()?;
            let chunk = result.map_err(|error| refuse_unavailable(error.to_string()));
            let chunk = chunk.and_then(|chunk| chunk.ok_or_else(|| refuse_unavailable("their leader has changed")));
            Some((token, chunk.map(ExportResponse::Controllers)))
        })
    }

    pub(super) fn dispatch_export_response(&mut self, from: Endpoint, message: ReplicaMessage) {
        if let Some((exports, (token, response))) = self.exports.as_mut().zip(message.into_export_response())
            && exports.shard_reads.get(&token).is_some_and(|(_, primary, _)| *primary == from)
        {
            exports.shard_reads.remove(&token);
            exports.results.push_back((token, Ok(ExportResponse::Shard(response))));
        }
    }

    pub(super) fn dispatch_exported_blocks(&mut self, now: Time, from: Endpoint, message: SegmentMessage) {
        if let Some((exports, context)) = self.exports.as_mut().zip(self.cluster.get_context(now))
            && let Body::Blocks { segment, first_block, sealed } = message.body
        {
            exports.reader.handle_blocks(&context, Address::for_holder(from), (segment, first_block), sealed);
        }
    }

    #[inline(never)]
    pub(super) fn flush_exports(&mut self, now: Time) {
        let Some((exports, context)) = self.exports.as_mut().zip(self.cluster.get_context(now)) else { return };
        exports.shard_reads.retain(|&token, &mut (shard, primary, deadline)| {
            let cause = match context.directory.get_primary(shard) {
                current if current != Some(primary) => "its primary has changed".to_owned(),
                _ if deadline <= now => format!("its primary has not answered within {SHARD_TIMEOUT:?}"),
                _ => return true,
            };
            exports.results.push_back((token, Err(refuse_unavailable(cause))));
            false
        });
        exports.reader.run_timers(&context);
        while let Some(FinishedRead { id, sealed, .. }) = exports.reader.poll_result() {
            let token = exports.segment_tokens.remove(&id).expect("each read ends once");
            let sealed = sealed.ok_or_else(|| refuse_unavailable("no live holder supplies it"));
            exports.results.push_back((token, sealed.map(|sealed| ExportResponse::Segment(sealed.into()))));
        }
        while let Some((holder, body)) = exports.reader.poll_request() {
            let Output { to, lane, message } = Output::new(Role::Exporter, holder, body);
            self.network.send_to_endpoint(&context, to, lane, Message::Segment(message));
        }
    }
}

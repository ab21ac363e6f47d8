//! What an activated primary does for members: validates calls, serves fetches and notifies those that are behind.

mod absent_backlog;
mod archive_views;
mod calls;
mod clock;
mod decommissions;
mod earlier_keys;
mod expiry;
mod homes;
mod key_leases;
mod live_members;
mod load;
mod namespaces;
mod notices;
mod outputs;
mod page_records;
mod quorum;
mod reconciler;
mod removal_space;
mod restore_space;
mod restores;
mod result_limit;
mod row_scan;
mod scans;
mod segments;
mod sessions;
mod sharing;
mod transients;

use crate::outbox::{Environment, ShardOutput};
use crate::state::ShardState;
use crate::state::entry::Entry;
use listcast_directory::{Context, DirectoryUpdate};
use listcast_group::GroupName;
use listcast_group::credit::CreditController;
use listcast_group::protocol::ToShard;
use listcast_replication::LogHandle;
use listcast_storage::{Read, ReadId, ReadResult};
use listcast_wire::{Endpoint, HomeIndex, PeerId, Time};
pub(crate) use reconciler::CheckBudget;
use scans::Scan;
pub(crate) use sharing::SharingDetector;
use std::collections::VecDeque;

/// The soft state of a primary, from its activation until it is deposed. [`Server`] has the logic.
#[derive(Default)]
pub(crate) struct Service {
    /// Outputs that wait for the commit of an index, with the group to redirect if that never happens.
    held_outputs: VecDeque<(u64, ShardOutput, Option<GroupName>)>,
    /// The size of the fetched messages in `held_outputs`.
    held_message_bytes: usize,
    /// The number of destinations in `held_outputs`.
    held_destination_count: usize,
    /// Since when `held_outputs` has waited without progress.
    commit_wait_start: Option<Time>,
    credit: CreditController,
    reconciler: reconciler::Reconciler,
    calls: calls::Calls,
    pub member_queries: transients::MemberQueries,
    clock: clock::Clock,
    /// The calls with a session that may be logged before the sessions' results are counted again.
    result_allowance: usize,
    reviews: expiry::Reviews,
    restores: restores::Restores,
    page_reader: page_records::PageReader,
    removal_space: removal_space::RemovalSpace,
    archive_views: archive_views::ArchiveViews,
    notices: notices::NoticeSchedule,
    decommissions: decommissions::Decommissions,
    absent_backlog: absent_backlog::AbsentBacklog,
    load: load::LoadMeter,
    namespaces: namespaces::Namespaces,
    prefix_check: Option<Box<homes::PrefixCheck>>,
    scans: scans::Scans,
    sessions: sessions::SessionReviews,
    segments: segments::Segments,
    key_counter: earlier_keys::KeyCounter,
}

/// A [`Service`] with all that it needs to handle one input.
pub(crate) struct Server<'a> {
    pub service: &'a mut Service,
    pub state: &'a mut ShardState,
    pub log: LogHandle<'a>,
    pub context: &'a Context<'a>,
    pub environment: &'a mut Environment,
}

impl Service {
    pub fn poll_timeout(&self) -> Option<Time> {
        let deadlines = [
            self.clock.deadline,
            self.namespaces.deadline,
            self.prefix_check.as_ref().map(|check| check.deadline),
            self.calls.paced.poll_time,
            self.restores.retry_time,
            self.page_reader.retry_time,
            self.removal_space.retry_time,
            self.archive_views.expiry_time,
            self.key_counter.retry_time,
            self.decommissions.deadline,
            self.absent_backlog.deadline,
            self.scans.poll_timeout(),
            self.sessions.poll_timeout(),
            self.segments.poll_timeout(),
        ];
        deadlines.into_iter().flatten().chain(self.reconciler.poll_timeout()).chain(self.notices.poll_timeout()).min()
    }
}

impl Server<'_> {
    /// Moves the last sequences of the deleted names out of their rows, which are about to be given up.
    pub fn handle_accepted_loss(&mut self) {
        self.append_entry(Entry::FoldNames);
        self.give_up_missing_segments();
    }

    pub fn handle_activation(&mut self) {
        self.state.follow_namespaces(self.context.directory);
        self.service.member_queries.change_index = self.log.get_last_index();
        self.follow_homes();
        self.activate_segments();
        if !self.state.header.is_upgraded() {
            self.append_untimed_entry(Entry::Upgrade);
        }
        if self.state.header.span_boundaries.is_empty() {
            self.append_untimed_entry(Entry::AddSpanBoundary(0, 0));
        }
        self.adopt_active_rules();
        self.start_scan(Scan::WatchGroups);
        self.start_clock();
        self.schedule_all_reviews();
        self.start_scan(Scan::RestoreLivePeers);
        self.restore_outdated_recipients();
        self.start_scan(Scan::ScheduleNotices);
        self.start_device_scan();
        self.start_scan(Scan::RemoveLeasedKeys);
        self.schedule_absent_backlog();
        self.schedule_decommissions();
    }

    /// Makes the later entries follow the rules of the active protocol version.
    fn adopt_active_rules(&mut self) {
        if !self.state.header.has_version_6_rules() && self.context.directory.is_version_6_active() {
            self.append_untimed_entry(Entry::AdoptVersion6Rules);
        }
    }

    pub fn handle_directory_update(&mut self, update: &DirectoryUpdate) {
        self.adopt_active_rules();
        self.state.follow_namespaces(self.context.directory);
        self.follow_homes();
        self.notify_arrivals(update);
        self.drop_departed_edges();
        self.follow_session_owners();
        self.restore_arrivals(update);
        self.schedule_arrival_notices(update);
        self.schedule_decommissions();
        if self.state.header.retention_millis != self.get_cluster_retention_millis() {
            self.arm_tick();
        }
    }

    /// `first_home` is the home that the group of a call had at the call's first transmission.
    pub fn handle_member_message(
        &mut self,
        (from, from_id): (Endpoint, PeerId),
        mut message: ToShard,
        first_home: Option<HomeIndex>,
    ) {
        if !self.remove_fenced_names(&mut message) {
            return;
        }
        match message {
            ToShard::Call(call) if self.service.is_stalled(self.context.now) || self.has_undone_removals() => {
                self.reject_call(from, &call)
            }
            ToShard::Probe(group) => self.handle_probe(from, group),
            ToShard::Call(call) => self.handle_call(from, from_id, call, first_home),
            // The peer repeats these, as for an unavailable shard.
            _ if self.get_live_members().has_pending_removal(from, from_id) => {}
            ToShard::Fetches(fetches) => self.queue_fetches((from, from_id), fetches),
            ToShard::Reports(reports) => {
                reports.iter().for_each(|report| self.record_report((from, from_id), report));
            }
            ToShard::Edge(hash, message) => self.handle_edge_message(from, hash, message),
            ToShard::QueryMembers(query) => self.handle_member_query((from, from_id), query),
            ToShard::AckAbsence(id) => self.handle_absence_ack((from, from_id), id),
            ToShard::ConfirmFanOut(group, sequence) => self.confirm_fan_out(&group, sequence),
            ToShard::GetDestinations { token, group } => self.handle_get_destinations(from, token, &group),
        }
    }

    /// Does all work that is due.
    pub fn run_timers(&mut self) {
        self.run_tick();
        self.resume_paced_sends();
        self.limit_session_results();
        self.run_decommissions();
        self.run_absent_backlog();
        self.review_removal_space();
        self.run_scans();
        self.resume_removal_waiters();
        self.run_session_reviews();
        self.count_earlier_keys();
        self.run_segments();
        self.run_restores();
        self.send_notices();
        self.report_namespace_usage();
        self.run_prefix_check();
        self.run_reconciler();
        self.run_archive_views();
        self.run_restores();
        self.run_archive_views();
        self.read_unrecorded_page();
    }

    fn start_read(&mut self, read: Read, max_bytes: usize) -> ReadId {
        self.environment.storage.start_read(read, max_bytes)
    }

    /// Passes the result of [`Self::start_read`] to the part that waits for it.
    pub fn handle_read(&mut self, id: ReadId, result: ReadResult) {
        if let Some(result) = self.handle_segment_read(id, result) {
            self.deliver_read(id, result);
        }
    }

    fn deliver_read(&mut self, id: ReadId, mut result: ReadResult) {
        self.remove_deleted_rows(&mut result);
        self.handle_batch_read(id, result)
            .and_then(|result| self.handle_call_read(id, result))
            .and_then(|result| self.handle_prefix_read(id, result))
            .and_then(|result| self.handle_view_read(id, result))
            .and_then(|result| self.handle_key_read(id, result))
            .and_then(|result| self.handle_unrecorded_page_read(id, result))
            .and_then(|result| self.handle_restore_read(id, result));
    }
}

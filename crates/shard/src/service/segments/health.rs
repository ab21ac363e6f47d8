//! Tells the controllers how safe the segments are, and gives up the missing ones when an operator accepts their loss.
//!
//! Nothing else gives up a segment. Until then its readers wait, and its absent holders stay listed.

use super::copies::{ListedCopy, Status, has_usable_copy, list_counted_holders};
use crate::service::Server;
use crate::state::segments::{Segment, SegmentEntry, SegmentIndex};
use itertools::Itertools;
use listcast_directory::{SegmentSummary, ShardReport};
use listcast_group::GroupName;
use listcast_holder::SegmentId;
use listcast_wire::{PeerId, Time};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// A segment is missing once it has had no usable copy for this long, as a hole is once no replica has supplied it.
const MISSING_TIMEOUT: Duration = Duration::from_secs(10);
/// An unchanged summary is repeated at this interval, and a changed one waits for the second.
const REPEAT_INTERVAL: Duration = Duration::from_secs(3);
const MIN_REPORT_INTERVAL: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(super) struct Health {
    /// Since when each of these segments has had no usable copy.
    unreadable_since: BTreeMap<SegmentId, Time>,
    /// Those of them whose loss is accepted. A damaged copy or an unlisted segment may still supply a part.
    given_up_ids: BTreeSet<SegmentId>,
    /// Whether every listed holder has answered or timed out, at some time since the activation.
    is_surveyed: bool,
    last_report: Option<(Time, SegmentSummary)>,
}

/// What a [survey](super::survey) has found so far.
#[derive(Default)]
pub(super) struct HealthSurvey {
    summary: SegmentSummary,
    copy_target: usize,
    unreadable_since: BTreeMap<SegmentId, Time>,
    missing_indexes: Vec<SegmentIndex>,
    has_expected_copy: bool,
}

fn add_peers<'a>(peers: &mut Vec<PeerId>, copies: impl Iterator<Item = &'a ListedCopy>) {
    for peer in copies.map(|copy| copy.placement.peer) {
        peers.extend((peers.len() < SegmentSummary::MAX_PEER_COUNT && !peers.contains(&peer)).then_some(peer));
    }
}

impl Server<'_> {
    pub(super) fn start_health_survey(&self) -> HealthSurvey {
        let summary = SegmentSummary { version: self.context.directory.version(), ..Default::default() };
        HealthSurvey { summary, copy_target: self.get_copy_target(), ..Default::default() }
    }

    /// Adds the listed segment with `copies` to `survey`.
    pub(super) fn survey_health(
        &self,
        survey: &mut HealthSurvey,
        (index, id): (SegmentIndex, SegmentId),
        copies: &[ListedCopy],
    ) {
        let (now, summary) = (self.context.now, &mut survey.summary);
        let holders = list_counted_holders(copies, &[Status::Intact]);
        summary.add_segment(id.data_bytes, holders.len(), survey.copy_target);
        summary.critical_sites.extend(holders.iter().map(|holder| holder.site).all_equal_value().ok());
        let is_needed = |copy: &&ListedCopy| holders.iter().all(|holder| holder.peer == copy.placement.peer);
        add_peers(
            &mut summary.needed_peers,
            copies.iter().filter(|copy| copy.status != Status::Gone).filter(is_needed),
        );
        survey.has_expected_copy |= copies.iter().any(|copy| copy.status == Status::Expected);
        if has_usable_copy(copies) || self.has_untried_spare(id) {
            return;
        }
        let health = &self.service.segments.health;
        let since = *survey.unreadable_since.entry(id).or_insert(*health.unreadable_since.get(&id).unwrap_or(&now));
        if now - since >= MISSING_TIMEOUT && !health.given_up_ids.contains(&id) && !self.is_replaceable(index) {
            summary.missing_count += 1;
            survey.missing_indexes.push(index);
            add_peers(&mut summary.awaited_peers, copies.iter());
        }
    }

    /// Notes the missing segments of `survey`, and reports its summary.
    pub(super) fn finish_health_survey(&mut self, survey: HealthSurvey) {
        let HealthSurvey { summary, unreadable_since, missing_indexes, has_expected_copy, .. } = survey;
        let (now, health) = (self.context.now, &mut self.service.segments.health);
        health.given_up_ids.retain(|id| unreadable_since.contains_key(id));
        health.unreadable_since = unreadable_since;
        health.is_surveyed |= !has_expected_copy;
        let is_due = health.last_report.as_ref().is_none_or(|(time, last)| {
            now - *time >= if *last == summary { REPEAT_INTERVAL } else { MIN_REPORT_INTERVAL }
        });
        if is_due && health.is_surveyed && self.context.directory.is_version_5_active() {
            health.last_report = Some((now, summary.clone()));
            let (shard, epoch) = (self.state.shard, self.log.get_assignment().epoch);
            self.environment.send_report(ShardReport::Segments { shard, epoch, summary: summary.into() });
        }
        self.review_missing_segments(missing_indexes);
        if self.service.segments.health.given_up_ids.is_empty() {
            self.end_unlisted_search();
        }
    }

    /// Returns the index up to which a segment must be added again, because an accepted loss may have taken its location
    /// rows. A primary of release 0.4.0 would then take its rows for complete.
    pub(super) fn get_loss_index(&self) -> u64 {
        if self.context.directory.is_version_5_active() { self.state.header.sealing.loss_index } else { 0 }
    }

    /// Returns whether a segment may have messages of `name` to which no location row points.
    pub(super) fn may_lack_locations(&self, name: &GroupName) -> bool {
        let (loss_index, table) = (self.get_loss_index(), &self.state.segments);
        table.iter_segments().next().is_some_and(|(index, _)| index <= loss_index)
            && table.iter_group_segments(name).next().is_some_and(|index| index <= loss_index)
    }

    /// Returns whether the segment at `index` has no usable copy, and its rows may replace it. If rows have been given up,
    /// an absent holder may have the only copy of some messages, so that needs the operator's consent too.
    pub(super) fn is_replaceable(&self, index: SegmentIndex) -> bool {
        let segment = self.state.segments.get_segment(index);
        segment.is_some_and(|segment| self.has_all_rows_of(segment) && !has_usable_copy(&self.list_copies(segment)))
    }

    /// Returns whether the rows have everything that `segment` has, or an operator has given up the rest.
    pub(super) fn has_all_rows_of(&self, segment: &Segment) -> bool {
        let sealing = &self.state.header.sealing;
        !sealing.has_dropped_rows_of(segment)
            && (sealing.loss_index < *segment.region.indexes.start() || segment.placements.is_empty())
    }

    /// Returns whether the last survey has found no usable copy of the segment `id`.
    pub(super) fn is_unreadable(&self, id: SegmentId) -> bool {
        self.service.segments.health.unreadable_since.contains_key(&id)
    }

    pub(super) fn is_given_up(&self, index: SegmentIndex) -> bool {
        self.state.segments.get_segment(index).is_some_and(|segment| {
            self.service.segments.health.given_up_ids.contains(&segment.id)
                && !has_usable_copy(&self.list_copies(segment))
        })
    }

    pub(super) fn list_given_up_segments(&self) -> Vec<SegmentIndex> {
        let ids = self.service.segments.health.given_up_ids.iter();
        let indexes = ids.filter_map(|&id| Some(self.state.segments.find_segment(id)?.0));
        indexes.filter(|&index| self.is_given_up(index)).collect()
    }

    /// Gives up the missing segments, together with the rows that no live replica has. What is left of them is kept: their
    /// rows, or the readable extents of damaged copies and of unlisted segments.
    pub(in crate::service) fn give_up_missing_segments(&mut self) {
        if self.state.segments.len() == 0 {
            return;
        }
        self.append_segment_entry(SegmentEntry::RecordLoss);
        let unreadable = self.service.segments.health.unreadable_since.iter();
        let missing = unreadable.filter(|(_, since)| self.context.now - **since >= MISSING_TIMEOUT);
        for id in missing.map(|(id, _)| *id).collect_vec() {
            let Some((index, segment)) = self.state.segments.find_segment(id) else { continue };
            if has_usable_copy(&self.list_copies(segment)) {
                continue;
            }
            tracing::error!(shard = %self.state.shard, %id, "giving up a sealed segment that no live holder has intact");
            if !self.state.header.sealing.has_dropped_rows_of(segment) {
                self.set_holders(index, Vec::new());
            } else {
                self.service.segments.unlisted_search.get_or_insert_default();
                self.service.segments.health.given_up_ids.insert(id);
            }
        }
        self.service.segments.review_time = Some(self.context.now);
    }
}

//! Moves copies to other sites while one site has most of those that a segment needs, as after the addition of a site.
//!
//! A move is a repair whose end releases one copy in that site. See `journal/segment-spread.md`.

use super::copies::{ListedCopy, REPAIR_BYTES_PER_SECOND};
use super::orders::FillLimit;
use super::placement::Holder;
use crate::service::Server;
use crate::state::segments::SegmentIndex;
use itertools::Itertools;
use listcast_directory::SiteId;
use listcast_wire::Time;
use std::collections::VecDeque;
use std::time::Duration;

/// A move starts only while fewer repairs and moves are running, so that a later repair need not wait.
const MAX_MOVE_COUNT: usize = 2;
/// The search for candidates may visit the whole directory, so the reviews of this interval share one.
const SEARCH_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(super) struct Moves {
    /// The segments that one of `candidates` would have spread at the last review.
    pub queue: VecDeque<SegmentIndex>,
    candidates: Vec<Holder>,
    next_search_time: Time,
}

impl Moves {
    /// Returns whether a segment with `holders` belongs in the queue.
    pub fn has_destination(&self, holders: &[Holder], copy_target: usize) -> bool {
        iter_destinations(&self.candidates, holders, copy_target).next().is_some()
    }
}

fn count_site_copies(holders: &[Holder], site: SiteId) -> usize {
    holders.iter().filter(|holder| holder.site == site).count()
}

/// Returns the site that must supply over half of `copy_target`, and that number. Its surplus copies do not count.
fn find_majority_site(holders: &[Holder], copy_target: usize) -> Option<(SiteId, usize)> {
    let site = holders.iter().map(|holder| holder.site).max_by_key(|&site| count_site_copies(holders, site))?;
    let copy_count = copy_target.saturating_sub(holders.len() - count_site_copies(holders, site));
    (2 * copy_count > copy_target && holders.len() >= copy_target).then_some((site, copy_count))
}

/// Returns those `candidates` whose copy, in place of one in the majority site of `holders`, spreads a segment more evenly.
fn iter_destinations(candidates: &[Holder], holders: &[Holder], copy_target: usize) -> impl Iterator<Item = Holder> {
    find_majority_site(holders, copy_target).into_iter().flat_map(move |(majority_site, majority_count)| {
        candidates.iter().copied().filter(move |candidate| {
            candidate.site != majority_site
                && count_site_copies(holders, candidate.site) + 1 < majority_count
                && holders.iter().all(|holder| holder.host != candidate.host)
        })
    })
}

impl Server<'_> {
    /// Returns whether a copy on `holder` spreads a segment that has all its copies in `others`.
    pub(super) fn improves_spread(&self, holder: Holder, others: &[ListedCopy]) -> bool {
        let holders = self.list_lasting_holders(others);
        !holder.is_draining && iter_destinations(&[holder], &holders, self.get_copy_target()).next().is_some()
    }

    pub(super) fn refresh_move_candidates(&mut self) {
        if self.context.directory.site_count() > 1 && self.service.segments.moves.next_search_time <= self.context.now {
            self.service.segments.moves.candidates = self.list_candidates(FillLimit::NewData);
            self.service.segments.moves.next_search_time = self.context.now + SEARCH_INTERVAL;
        }
    }

    /// Orders a copy in another site for each of the first segments in the queue.
    pub(super) fn start_moves(&mut self) {
        let mut candidates = std::mem::take(&mut self.service.segments.moves.candidates);
        candidates.retain(|candidate| {
            Holder::find_live(self.context.directory, candidate.endpoint)
                .is_some_and(|holder| self.can_order_from(&holder, FillLimit::NewData))
        });
        while let repaired_ids = self.list_repaired_ids()
            && let Some(index) = self.service.segments.moves.queue.pop_front_if(|_| repaired_ids.len() < MAX_MOVE_COUNT)
        {
            let segment = self.state.segments.get_segment(index);
            let Some(segment) = segment.filter(|segment| !repaired_ids.contains(&segment.id)) else { continue };
            let holders = self.list_lasting_holders(&self.list_copies(segment));
            let destinations = iter_destinations(&candidates, &holders, self.get_copy_target()).collect_vec();
            if let Some(holder) = self.choose_holder(&destinations, &holders) {
                // The next move gets other candidates first.
                candidates.sort_by_key(|candidate| *candidate == holder);
                let (id, sources) = (segment.id, self.list_sources(segment));
                self.start_order(holder, id, sources, (REPAIR_BYTES_PER_SECOND, true), FillLimit::NewData);
            }
        }
        self.service.segments.moves.candidates = candidates;
    }

    /// Removes the one of `copies` that the new copy on `holder` replaces, if that is the end of a move.
    pub(super) fn remove_moved_copy(&self, copies: &mut Vec<ListedCopy>, holder: Holder) {
        if self.service.segments.removals.is_leaving(self.context.now, &holder) || !self.improves_spread(holder, copies)
        {
            return;
        }
        let holders = self.list_lasting_holders(copies);
        let majority_site = find_majority_site(&holders, self.get_copy_target()).map(|(site, _)| site);
        let sources = holders.iter().filter(|source| Some(source.site) == majority_site);
        let replica_hosts = self.list_replica_hosts();
        let source =
            sources.max_by_key(|source| (replica_hosts.contains(&source.host), self.draw_number(source.host.0.into())));
        copies.retain(|copy| source.is_none_or(|source| source.peer != copy.placement.peer));
    }
}

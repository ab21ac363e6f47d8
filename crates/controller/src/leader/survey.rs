//! Measures the round-trip times between sites with witness probes, for replica placement.

use super::draft::find_recipient;
use super::load_index::LoadIndex;
use crate::ControllerOutput;
use crate::output::OutputQueue;
use crate::state::SiteDistances;
use listcast_directory::Directory;
use listcast_directory::control::FromController;
use listcast_wire::{Endpoint, Time};
use std::time::Duration;

/// Distances between further sites are not measured and count as zero.
const MAX_SITE_COUNT: usize = 16;
const MIN_INTERVAL: Duration = Duration::from_millis(200);
const MAX_INTERVAL: Duration = Duration::from_secs(300);
/// Distances are rounded to this many milliseconds, so that noise moves no replica.
const RESOLUTION_MS: u32 = 10;
/// The shortest samples of this many rounds replace the distances after [`SiteSurvey::measure_again`].
const REMEASURED_ROUND_COUNT: u32 = 4;
/// No investigation has this probe ID.
const SURVEY_PROBE_ID: u64 = 0;

#[derive(Default)]
pub(super) struct SiteSurvey {
    site_count: usize,
    next_time: Option<Time>,
    interval: Duration,
    /// The shortest times since the last batch.
    samples: SiteDistances,
    /// The number of rounds since [`Self::measure_again`], and their shortest times.
    remeasurement: Option<(u32, SiteDistances)>,
}

impl SiteSurvey {
    /// Lets the next rounds also lengthen the distances, because a route may have changed since they were measured.
    pub fn measure_again(&mut self, now: Time) {
        (self.next_time, self.interval) = ((self.site_count > 1).then_some(now), MIN_INTERVAL);
        self.remeasurement = Some(Default::default());
    }

    pub fn send_probes(&mut self, now: Time, directory: &Directory, loads: &LoadIndex, outputs: &mut OutputQueue) {
        if self.site_count != loads.site_count() {
            (self.site_count, self.interval) = (loads.site_count(), MIN_INTERVAL);
            self.next_time = (self.site_count > 1).then_some(now + MIN_INTERVAL);
        }
        if self.next_time.is_none_or(|time| now < time) {
            return;
        }
        self.interval = MAX_INTERVAL.min(2 * self.interval);
        self.next_time = Some(now + self.interval);
        self.remeasurement.iter_mut().for_each(|(round_count, _)| *round_count += 1);
        let sites = loads.iter_sites().take(MAX_SITE_COUNT);
        let peers: Vec<_> = sites.filter_map(|site| loads.find_least_loaded(site, &[], |_| true)).collect();
        for (position, witness) in peers.iter().enumerate() {
            let Some(to) = find_recipient(directory, witness.endpoint.index) else { continue };
            for target in &peers[..position] {
                let message = FromController::Probe { probe_id: SURVEY_PROBE_ID, target: target.endpoint };
                outputs.push_back(ControllerOutput::ToPeer { to, message });
            }
        }
    }

    pub fn record_probe(&mut self, directory: &Directory, witness: Endpoint, target: Endpoint, time: Option<Duration>) {
        let get_site = |endpoint: Endpoint| directory.get_peer(endpoint.index).map(|record| record.site);
        let (Some(first), Some(second), Some(time)) = (get_site(witness), get_site(target), time) else { return };
        if first != second {
            let distance = (time.as_millis().min(10_000) as u32 + RESOLUTION_MS / 2) / RESOLUTION_MS * RESOLUTION_MS;
            for samples in self.remeasurement.iter_mut().map(|(_, samples)| samples).chain([&mut self.samples]) {
                let sample = samples.entry((first.min(second), first.max(second))).or_insert(distance);
                *sample = distance.min(*sample);
            }
        }
    }

    /// Returns the distances that are new or clearly shorter. Load only lengthens a round trip, so the minimum is kept,
    /// except at the end of a remeasurement.
    pub fn take_changes(&mut self, committed: &SiteDistances) -> SiteDistances {
        let mut changes = std::mem::take(&mut self.samples);
        changes.retain(|sites, distance| committed.get(sites).is_none_or(|known| *distance * 5 < known * 4));
        if let Some((_, mut samples)) =
            self.remeasurement.take_if(|(round_count, _)| *round_count >= REMEASURED_ROUND_COUNT)
        {
            samples.retain(|sites, distance| committed.get(sites).is_some_and(|known| *distance * 4 > known * 5));
            changes.extend(samples);
        }
        changes
    }

    pub fn poll_timeout(&self) -> Option<Time> {
        self.next_time
    }
}

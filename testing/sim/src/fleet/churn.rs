//! Departures and arrivals at a steady rate.

use crate::fleet::experiment::Experiment;
use crate::worker::Command;
use anyhow::Result;
use rand::RngExt;
use std::time::Duration;

const KILLED_SHARE: f64 = 0.75;
/// These peers never return, and a new peer with an empty disk replaces each.
const PERMANENT_SHARE: f64 = 0.25;
const DOWNTIME_SECONDS: std::ops::Range<f64> = 2.0..12.0;

/// Chooses among all original peers, controllers included. The replacements take the spare machines.
pub struct Churn {
    next_spare: u32,
    pub departure_count: u32,
}

impl Churn {
    pub fn new(first_spare: u32) -> Self {
        Self { next_spare: first_spare, departure_count: 0 }
    }

    /// Runs for `duration` while `percent_per_minute` of the peers leave or join, half of them each.
    pub fn run_for(&mut self, experiment: &mut Experiment, percent_per_minute: f64, duration: Duration) -> Result<()> {
        self.schedule_departures(experiment, percent_per_minute, duration);
        experiment.run_for(duration)
    }

    /// Schedules the departures and arrivals of [`Self::run_for`].
    pub fn schedule_departures(&mut self, experiment: &mut Experiment, percent_per_minute: f64, duration: Duration) {
        let peer_count = experiment.options.peer_count;
        let departure_rate = f64::from(peer_count) * percent_per_minute / 100.0 / 2.0 / 60.0;
        for _ in 0..(departure_rate * duration.as_secs_f64()).round() as u32 {
            let (peer, share) = (experiment.random.random_range(0..peer_count), experiment.random.random());
            self.schedule_departure(experiment, peer, duration.mul_f64(share));
        }
    }

    fn schedule_departure(&mut self, experiment: &mut Experiment, mut peer: u32, delay: Duration) {
        let Experiment { fleet, random, options, .. } = experiment;
        let time = fleet.now() + delay;
        fleet.schedule_command(
            time,
            peer,
            if random.random_bool(KILLED_SHARE) { Command::Kill } else { Command::Drain },
        );
        if random.random_bool(PERMANENT_SHARE) && self.next_spare < fleet.machine_count() {
            peer = self.next_spare;
            self.next_spare += 1;
        }
        let seeds = [(); 3].map(|()| random.random_range(0..options.peer_count));
        let downtime = Duration::from_secs_f64(random.random_range(DOWNTIME_SECONDS));
        fleet.schedule_start(time + downtime, peer, &seeds);
        self.departure_count += 1;
    }
}

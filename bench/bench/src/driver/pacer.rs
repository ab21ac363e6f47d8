//! Hands each send to its application at its scheduled time.

use super::{
    Applications, Driver,
    application::{Action, Call},
};
use crate::{clock::Clock, phase::ScheduledPhase};
use anyhow::Result;
use listcast_workload::Traffic;
use std::{sync::Arc, thread};

/// An offline peer calls nothing, so another send is drawn. After this many draws the send is skipped.
const MAX_DRAW_COUNT: usize = 64;

struct Pacer {
    clock: Arc<Clock>,
    applications: Applications,
    first_peer: u32,
    /// Shifts this machine's sends by a fraction of their interval, so that machines do not send in step.
    offset: f64,
    /// A machine that is late for its phases skips the sends before this time.
    start_us: u64,
    /// Whether it may block its thread, which is more precise than tokio's timers with their resolution of 1 ms.
    has_own_thread: bool,
}

impl Driver {
    /// Sends at fixed intervals.
    pub(super) async fn pace_sends(&self, phases: Vec<(ScheduledPhase, Traffic)>) -> Result<()> {
        let start_us = self.shared.clock.get_time_us();
        for (scheduled, traffic) in &phases {
            let missed_us = start_us.min(scheduled.get_time_us(1.0)).saturating_sub(scheduled.get_time_us(0.0));
            let skipped_count = (traffic.get_rate() * missed_us as f64 / 1e6).ceil() as u64;
            self.measurements.lock().get_phase(scheduled.index).skipped_send_count = skipped_count;
        }
        let pacer = Pacer {
            start_us,
            clock: self.shared.clock.clone(),
            applications: self.applications.clone(),
            first_peer: self.machine.get_peers().start,
            offset: f64::from(self.machine.index) / f64::from(self.machine.count),
            has_own_thread: self.pacer_worker.is_some(),
        };
        let run_phases = async move {
            for (phase, traffic) in phases {
                pacer.run_phase(&phase, traffic).await;
            }
        };
        Ok(self.pacer_worker.as_ref().unwrap_or(self.get_worker(0)).runtime.spawn(run_phases).await?)
    }
}

impl Pacer {
    async fn run_phase(&self, phase: &ScheduledPhase, mut traffic: Traffic) {
        let send_count = traffic.get_rate() * f64::from(phase.phase.seconds);
        for index in 0..(send_count - self.offset - 1e-6).ceil() as u64 {
            let scheduled_us = phase.get_time_us((index as f64 + self.offset) / send_count);
            if scheduled_us < self.start_us {
                continue;
            }
            if self.has_own_thread {
                thread::sleep(self.clock.get_duration_until(scheduled_us));
            } else {
                self.clock.sleep_until(scheduled_us).await;
            }
            for send in traffic.by_ref().take(MAX_DRAW_COUNT) {
                let application = self.applications[(send.sender - self.first_peer) as usize].read().clone();
                if application.is_online() {
                    if phase.phase.window.is_none_or(|window| application.count_unfinished_calls() < window.get()) {
                        let call = Call { action: Action::Send(send), phase: phase.index, scheduled_us };
                        application.queue_call(call).await;
                    }
                    break;
                }
            }
        }
    }
}

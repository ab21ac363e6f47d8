//! Sends a backlog before the load, as fast as the cluster acknowledges it.

use super::{
    Driver,
    application::{Action, Call},
};
use crate::{
    arguments::CommonArguments,
    measure::{MessageTotal, Transfer},
    phase::{PRELOAD_PHASE, Phase},
};
use anyhow::{Context, Result, bail, ensure};
use listcast_group::ErrorCode;
use listcast_workload::{Load, Traffic};
use serde::Serialize;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// The most unresolved sends of one machine.
const WINDOW: usize = 1024;
const POLL_INTERVAL: Duration = Duration::from_millis(1);
const PROGRESS_INTERVAL: Duration = Duration::from_secs(5);

/// The preload of the whole cluster.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Preload {
    payload_bytes: u64,
    /// Decides the groups, senders and lengths of the sends, but not their rate.
    load: Load,
}

fn get_total_rate(load: &Load) -> f64 {
    load.rate + load.large_group_rate
}

impl Preload {
    /// Returns the preload that `arguments` ask for, with the traffic of the one of `phases` that has the highest rate.
    pub fn plan(arguments: &CommonArguments, phases: &[Phase], machine_count: u32) -> Result<Option<Self>> {
        let Some(payload_bytes) = arguments.preload_backlog else { return Ok(None) };
        let load = (phases.iter().map(|phase| phase.load))
            .filter(|load| get_total_rate(load) > 0.0)
            .max_by(|left, right| get_total_rate(left).total_cmp(&get_total_rate(right)))
            .context("--preload-backlog copies the traffic of the busiest phase, but every phase has the rate 0")?;
        let load = Load { payload_bytes: arguments.preload_payload_bytes.or(load.payload_bytes), ..load };
        load.validate(&arguments.create_workload(machine_count)?).context("--preload-payload-bytes")?;
        Ok(Some(Self { payload_bytes, load }))
    }
}

impl Driver {
    /// Returns once this machine's share of `preload` is acknowledged. Another send replaces each one that fails.
    pub async fn preload_backlog(&self, preload: &Preload) -> Result<()> {
        let stream = u64::from(self.machine.index) << 8 | u64::from(PRELOAD_PHASE);
        let mut traffic = Traffic::new(self.senders.clone(), &preload.load, stream)?;
        let share = traffic.get_rate() / get_total_rate(&preload.load);
        let target_bytes = (preload.payload_bytes as f64 * share).ceil() as u64;
        let (applications, start) = (self.list_all_applications(), Instant::now());
        let (mut saved, mut queued_bytes, mut last_error) = (MessageTotal::default(), 0, None);
        let (mut progress_time, mut print_time) = (start, start);
        loop {
            // This is read first, so that `saved` includes every send that it does not count.
            let unfinished_count: usize = applications.iter().map(|next| next.count_unfinished_calls()).sum();
            for application in &applications {
                let progress = std::mem::take(&mut *application.preload_progress.lock());
                if progress.saved.message_count > 0 {
                    progress_time = Instant::now();
                }
                saved.merge(progress.saved);
                last_error = progress.last_error.or(last_error);
            }
            let format_progress = || format!("{} of {target_bytes} bytes", saved.bytes);
            if let Some(error) = last_error.as_ref().filter(|error| error.code == ErrorCode::StorageFull) {
                bail!("--preload-backlog does not fit: after {}, a send got: {error}", format_progress());
            }
            ensure!(
                progress_time.elapsed() < self.setup_timeout,
                "the preload has stayed at {} for --setup-timeout; the last error: {last_error:?}",
                format_progress()
            );
            if print_time.elapsed() >= PROGRESS_INTERVAL {
                eprintln!("preloaded {}", format_progress());
                print_time = Instant::now();
            }
            if unfinished_count == 0 {
                if saved.bytes >= target_bytes {
                    break;
                }
                queued_bytes = saved.bytes;
            }
            for _ in unfinished_count..WINDOW {
                let Some(send) = (queued_bytes < target_bytes).then(|| traffic.next()).flatten() else { break };
                queued_bytes += send.payload_bytes as u64;
                let scheduled_us = self.shared.clock.get_time_us();
                let application = self.get_application((send.sender - self.machine.get_peers().start) as usize);
                application.queue_call(Call { action: Action::Send(send), phase: PRELOAD_PHASE, scheduled_us }).await;
            }
            sleep(POLL_INTERVAL).await;
        }
        eprintln!("preloaded {} messages in {:.1?}", saved.message_count, start.elapsed());
        self.backlog_figures.lock().preload =
            Some(Transfer { payloads: saved, seconds: start.elapsed().as_secs_f64() });
        Ok(())
    }
}

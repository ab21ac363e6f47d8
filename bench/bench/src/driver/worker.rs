//! The threads that run the applications.

use crate::{check::Completion, measure::Measurements};
use anyhow::Result;
use listcast_group::Sequence;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use std::{sync::Arc, thread, time::Duration};
use tokio::{runtime, sync::oneshot};

/// What the applications of one thread have measured. Other threads lock it only to read totals.
#[derive(Debug, Default)]
pub struct Recorder {
    pub measurements: Measurements,
    /// The highest latency of each message of a large group, by group, sequence, phase and [`Completion::is_undisturbed`].
    pub completions: FxHashMap<(u32, Sequence, u8, bool), u64>,
}

impl Recorder {
    /// This machine has been healthy in `healthy_phases`.
    pub fn iter_completions(&self, healthy_phases: &[u8]) -> impl Iterator<Item = Completion> {
        self.completions.iter().map(|(&(group, sequence, phase, is_undisturbed), &latency_us)| Completion {
            group,
            sequence,
            is_undisturbed,
            is_machine_healthy: healthy_phases.contains(&phase),
            latency_us,
        })
    }
}

/// A thread with a single-threaded runtime, so that a delivery never crosses threads. It ends when this is dropped.
pub struct Worker {
    pub runtime: runtime::Handle,
    pub recorder: Arc<Mutex<Recorder>>,
    _stop_signal: oneshot::Sender<()>,
}

impl Worker {
    /// With a `poll_interval`, the thread pauses before it waits, so that one wake-up serves many sockets.
    pub fn start(name: String, poll_interval: Option<Duration>) -> Result<Self> {
        let mut builder = runtime::Builder::new_current_thread();
        if let Some(interval) = poll_interval {
            builder.on_thread_park(move || thread::sleep(interval));
        }
        let runtime = builder.enable_all().build()?;
        let (stop_signal, stopped) = oneshot::channel();
        let worker = Self { runtime: runtime.handle().clone(), recorder: Arc::default(), _stop_signal: stop_signal };
        thread::Builder::new().name(name).spawn(move || runtime.block_on(stopped))?;
        Ok(worker)
    }
}

//! The signals that ask a command to stop.

use anyhow::Context;
use signal_hook::consts::{SIGINT, SIGTERM};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use tokio::signal::unix::{Signal, SignalKind, signal};

/// Handlers for SIGTERM and SIGINT. A signal is remembered from the time of [`StopSignal::install`].
pub struct StopSignal {
    terminate: Signal,
    interrupt: Signal,
    is_received: Arc<AtomicBool>,
}

impl StopSignal {
    pub fn install() -> anyhow::Result<Self> {
        let is_received = Arc::new(AtomicBool::new(false));
        for number in [SIGTERM, SIGINT] {
            signal_hook::flag::register(number, is_received.clone()).context("cannot handle a stop signal")?;
        }
        Ok(Self {
            is_received,
            terminate: signal(SignalKind::terminate()).context("cannot handle SIGTERM")?,
            interrupt: signal(SignalKind::interrupt()).context("cannot handle SIGINT")?,
        })
    }

    /// Returns whether a signal has arrived. The runtime may notice that only after other events that the signal has caused.
    pub fn is_received(&self) -> bool {
        self.is_received.load(Ordering::SeqCst)
    }

    pub async fn wait(&mut self) {
        tokio::select! {
            _ = self.terminate.recv() => {}
            _ = self.interrupt.recv() => {}
        }
    }
}

//! Stamps `tracing` output with the simulated time and the peer that is running.

use std::cell::Cell;
use std::fmt;

use listcast_wire::Time;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::fmt::format::Writer;
use tracing_subscriber::fmt::time::FormatTime;

use crate::history::{PeerNumber, format_time};

thread_local! {
    static CONTEXT: Cell<(Time, Option<PeerNumber>)> = const { Cell::new((Time(0), None)) };
}

pub(crate) fn set_context(now: Time, peer: Option<PeerNumber>) {
    CONTEXT.set((now, peer));
}

/// Returns the time of the last event of this thread.
pub(crate) fn get_time() -> Time {
    CONTEXT.get().0
}

struct ContextFormat;

impl FormatTime for ContextFormat {
    fn format_time(&self, writer: &mut Writer<'_>) -> fmt::Result {
        let (now, peer) = CONTEXT.get();
        let peer = peer.map_or_else(|| "-".to_owned(), |peer| format!("p{peer}"));
        write!(writer, "{:>10} {peer:<3}", format_time(now))
    }
}

/// Prints the events that match `filter`, in the syntax of `RUST_LOG`, to standard output. Later calls have no effect.
pub fn install_subscriber(filter: &str) {
    let builder = tracing_subscriber::fmt().with_env_filter(EnvFilter::new(filter)).with_timer(ContextFormat);
    let _ = builder.with_ansi(false).log_internal_errors(false).try_init();
}

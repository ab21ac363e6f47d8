//! A node's path to standard error. It drops lines instead of blocking, so a full pipe stops nothing.

use std::io::{self, Write};
use std::sync::mpsc::{SyncSender, TrySendError, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

const MAX_LINE_COUNT: usize = 1024;
const MAX_LINE_BYTES: usize = 8 << 10;
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);
const SEND_RETRY_INTERVAL: Duration = Duration::from_millis(1);

enum Entry {
    Line(Vec<u8>),
    /// Runs after the earlier lines are written.
    Finish(Box<dyn FnOnce() + Send>),
}

/// Each `write` is one line.
#[derive(Clone)]
pub struct LogQueue(SyncSender<Entry>);

impl LogQueue {
    /// Starts the thread that writes the lines, and makes panics use the log.
    pub fn start() -> Self {
        let (sender, receiver) = sync_channel(MAX_LINE_COUNT);
        let write_entry = |entry| match entry {
            Entry::Line(line) => drop(io::stderr().write_all(&line)),
            Entry::Finish(finish) => finish(),
        };
        let thread = thread::Builder::new().name("listcast-stderr".into());
        thread.spawn(move || receiver.into_iter().for_each(write_entry)).expect("cannot start the log thread");
        let queue = Self(sender);
        let panic_queue = queue.clone();
        std::panic::set_hook(Box::new(move |panic| {
            drop(panic_queue.clone().write(format!("{panic}\n{}\n", std::backtrace::Backtrace::capture()).as_bytes()));
        }));
        queue
    }

    /// Runs `finish` after the queued lines are written. Returns `None` if standard error blocks either of them.
    pub fn finish_with<T: Send + 'static>(self, finish: impl FnOnce() -> T + Send + 'static) -> Option<T> {
        let (sender, receiver) = sync_channel(1);
        let mut entry = Entry::Finish(Box::new(move || drop(sender.send(finish()))));
        let deadline = Instant::now() + EXIT_TIMEOUT;
        // A blocking send would need another thread, and the host may be at its limit on threads.
        while let Err(TrySendError::Full(unsent_entry)) = self.0.try_send(entry) {
            (Instant::now() < deadline).then(|| thread::sleep(SEND_RETRY_INTERVAL))?;
            entry = unsent_entry;
        }
        receiver.recv_timeout(deadline.saturating_duration_since(Instant::now())).ok()
    }
}

impl Write for LogQueue {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let truncated = line.get(..MAX_LINE_BYTES).map_or_else(|| line.to_vec(), |prefix| [prefix, b"\n"].concat());
        if self.0.try_send(Entry::Line(truncated)).is_err() {
            listcast_node::count_dropped_log_line();
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

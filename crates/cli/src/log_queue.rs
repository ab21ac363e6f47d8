//! A node's path to standard error. It drops lines instead of blocking, so a full pipe stops nothing.

use std::io::{self, Write};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::mpsc::{SyncSender, TrySendError, sync_channel};
use std::thread;
use std::time::{Duration, Instant};

const MAX_LINE_COUNT: usize = 1024;
const MAX_LINE_BYTES: usize = 8 << 10;
const EXIT_TIMEOUT: Duration = Duration::from_secs(1);
const SEND_RETRY_INTERVAL: Duration = Duration::from_millis(1);

/// That of a Rust program whose main thread panics.
const PANIC_EXIT_CODE: i32 = 101;

/// Once it is set, the runtime may end before the threads that use it.
pub static IS_NODE_STOPPED: AtomicBool = AtomicBool::new(false);

enum Entry {
    Line(Vec<u8>),
    /// Runs after the earlier lines are written.
    Finish(Box<dyn FnOnce() + Send>),
}

/// Each `write` is one line.
#[derive(Clone)]
pub struct LogQueue(SyncSender<Entry>);

impl LogQueue {
    /// Starts the thread that writes the lines, and makes panics use the log. One outside a connection ends the process.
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
            if !listcast_node::is_panic_isolated() && !IS_NODE_STOPPED.load(Ordering::Relaxed) {
                panic_queue.clone().finish_with(|| ());
                std::process::exit(PANIC_EXIT_CODE);
            }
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

#[cfg(test)]
mod tests {
    use super::*;
    use std::process::Command;

    const LOCATION_VARIABLE: &str = "LISTCAST_TEST_PANIC_LOCATION";

    /// The hook belongs to the process, so each case runs this test in a child.
    #[tokio::test]
    async fn only_a_panic_outside_a_connection_ends_the_process() {
        if let Ok(location) = std::env::var(LOCATION_VARIABLE) {
            let queue = LogQueue::start();
            match location.as_str() {
                "thread" => drop(thread::spawn(|| panic!("planted")).join()),
                "task" => drop(tokio::spawn(async { panic!("planted") }).await),
                _ => drop(tokio::spawn(listcast_node::isolate_panics(async { panic!("planted") })).await),
            }
            queue.finish_with(|| ());
            return;
        }
        for (location, expected_code) in [("thread", PANIC_EXIT_CODE), ("task", PANIC_EXIT_CODE), ("connection", 0)] {
            let mut command = Command::new(std::env::current_exe().unwrap());
            let output = command.arg("only_a_panic_outside").env(LOCATION_VARIABLE, location).output().unwrap();
            assert_eq!(output.status.code(), Some(expected_code), "{location}");
            assert!(String::from_utf8_lossy(&output.stderr).contains("planted"), "{location}");
        }
    }
}

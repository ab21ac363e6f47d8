//! A thread that drives a current-thread runtime while its own thread is blocked for too long.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, Scope};
use std::time::Duration;
use tokio::runtime::Runtime;
use tokio::sync::Notify;

/// Dropping it ends the thread.
pub(crate) struct Standby(Arc<Shared>);

struct Shared {
    /// A timer that another thread can set and cancel without waking the standby thread.
    timer: BlockingTimer,
    is_blocked: AtomicBool,
    is_dropped: AtomicBool,
    unblocked: Notify,
}

impl Standby {
    pub(crate) fn start<'scope>(scope: &'scope Scope<'scope, '_>, runtime: &'scope Runtime) -> io::Result<Self> {
        let shared = Arc::new(Shared {
            timer: BlockingTimer::new()?,
            is_blocked: AtomicBool::new(false),
            is_dropped: AtomicBool::new(false),
            unblocked: Notify::new(),
        });
        let standby = Self(shared.clone());
        thread::Builder::new().name("listcast-standby".into()).spawn_scoped(scope, move || {
            while !shared.is_dropped.load(Ordering::Acquire) {
                shared.timer.wait_until_expired();
                runtime.block_on(async {
                    while shared.is_blocked.load(Ordering::Acquire) {
                        shared.unblocked.notified().await;
                    }
                });
            }
        })?;
        Ok(standby)
    }

    /// Calls `function`, outside the runtime. From `takeover_delay` on, the standby thread runs the runtime's tasks.
    pub(crate) fn run_blocking(&self, takeover_delay: Duration, function: impl FnOnce()) {
        self.0.is_blocked.store(true, Ordering::Release);
        self.0.timer.set_delay(Some(takeover_delay));
        function();
        self.end_takeover(None);
    }

    fn end_takeover(&self, timer_delay: Option<Duration>) {
        self.0.is_blocked.store(false, Ordering::Release);
        self.0.unblocked.notify_one();
        self.0.timer.set_delay(timer_delay);
    }
}

impl Drop for Standby {
    fn drop(&mut self) {
        self.0.is_dropped.store(true, Ordering::Release);
        self.end_takeover(Some(Duration::ZERO));
    }
}

#[cfg(target_os = "linux")]
struct BlockingTimer(std::os::fd::OwnedFd);

#[cfg(target_os = "linux")]
impl BlockingTimer {
    fn new() -> io::Result<Self> {
        use rustix::time::{TimerfdClockId, TimerfdFlags, timerfd_create};
        Ok(Self(timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::CLOEXEC)?))
    }

    fn set_delay(&self, delay: Option<Duration>) {
        crate::timer::set_timer_descriptor(&self.0, delay);
    }

    /// It may return early, when a signal interrupts it.
    fn wait_until_expired(&self) {
        _ = rustix::io::read(&self.0, &mut [0; 8]);
    }
}

#[cfg(not(target_os = "linux"))]
struct BlockingTimer;

#[cfg(not(target_os = "linux"))]
impl BlockingTimer {
    fn new() -> io::Result<Self> {
        Err(io::ErrorKind::Unsupported.into())
    }

    fn set_delay(&self, _: Option<Duration>) {}

    fn wait_until_expired(&self) {}
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use super::*;

    #[test]
    fn tasks_run_while_the_runtime_thread_is_blocked_and_return_to_it_afterwards() {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let own_thread = thread::current().id();
        thread::scope(|scope| {
            let standby = Standby::start(scope, &runtime).unwrap();
            for _ in 0..3 {
                let (sender, receiver) = std::sync::mpsc::channel();
                runtime.spawn(async move {
                    tokio::time::sleep(Duration::from_millis(1)).await;
                    sender.send(thread::current().id())
                });
                standby.run_blocking(Duration::from_millis(1), || assert_ne!(receiver.recv().unwrap(), own_thread));
                while runtime.block_on(runtime.spawn(async { thread::current().id() })).unwrap() != own_thread {}
            }
        });
    }
}

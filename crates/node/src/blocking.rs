//! Runs blocking calls outside the event loop. `tokio::task::spawn_blocking` panics at the host's limit on threads.

use parking_lot::Mutex;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use tokio::sync::oneshot;

/// A blocking call, which goes on if this is dropped.
pub(crate) struct BlockingTask<T>(oneshot::Receiver<Option<T>>);

impl<T: Send + 'static> BlockingTask<T> {
    /// Calls `function` on a new thread, or on this one if no thread can be started.
    pub(crate) fn start(function: impl FnOnce() -> T + Send + 'static) -> Self {
        let function = Arc::new(Mutex::new(Some(function)));
        let call = move || function.lock().take().map(|function| function()).expect("only one thread calls function");
        Self::spawn_thread(call.clone()).unwrap_or_else(|error| {
            tracing::debug!(%error, "cannot start a thread, so the event loop waits for a blocking call");
            let (task, run) = Self::create(call);
            run();
            task
        })
    }

    fn spawn_thread(function: impl FnOnce() -> T + Send + 'static) -> io::Result<Self> {
        let (task, run) = Self::create(function);
        std::thread::Builder::new().name("listcast-io".into()).spawn(run).map(|_| task)
    }

    /// Returns the task, and the closure that completes it.
    fn create(function: impl FnOnce() -> T + Send + 'static) -> (Self, impl FnOnce() + Send + 'static) {
        let (sender, receiver) = oneshot::channel();
        (Self(receiver), move || drop(sender.send(catch_unwind(AssertUnwindSafe(function)).ok())))
    }

    pub(crate) fn is_finished(&self) -> bool {
        !self.0.is_empty()
    }

    /// Returns the result, or `None` if the call has panicked.
    pub(crate) async fn join(self) -> Option<T> {
        self.0.await.ok().flatten()
    }
}

/// Resolves `HOST:PORT`. A lookup can take many seconds, so it fails if no thread can be started.
pub(crate) async fn lookup_host(name: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = name.parse() {
        return Ok(vec![address]);
    }
    let name = name.to_owned();
    let task = BlockingTask::spawn_thread(move || name.to_socket_addrs().map(Vec::from_iter))?;
    task.join().await.unwrap_or_else(|| Err(io::Error::other("the lookup panicked")))
}

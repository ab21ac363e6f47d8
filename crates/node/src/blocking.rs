//! Runs blocking calls outside the event loop. `tokio::task::spawn_blocking` panics at the host's limit on threads.

use parking_lot::Mutex;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::mpsc::{Sender, channel};
use tokio::sync::oneshot;

type Job = Box<dyn FnOnce() + Send>;
type Spawner = fn(Job) -> io::Result<()>;

fn spawn_job(job: Job) -> io::Result<()> {
    std::thread::Builder::new().name("listcast-io".into()).spawn(job).map(drop)
}

/// Returns the queue of the process's standby thread. A node's first blocking call starts it, before the event loop runs.
fn get_standby_queue(spawn: Spawner) -> Option<Sender<Job>> {
    static QUEUE: Mutex<Option<Sender<Job>>> = Mutex::new(None);
    let mut queue = QUEUE.lock();
    if queue.is_none() {
        let (sender, receiver) = channel::<Job>();
        *queue = spawn(Box::new(move || receiver.into_iter().for_each(|job| job()))).ok().map(|()| sender);
    }
    queue.clone()
}

/// A blocking call, which goes on if this is dropped.
pub(crate) struct BlockingTask<T>(oneshot::Receiver<Option<T>>);

impl<T: Send + 'static> BlockingTask<T> {
    /// Calls `function` on a new thread, or on the standby thread if no thread can be started.
    pub(crate) fn start(function: impl FnOnce() -> T + Send + 'static) -> Self {
        Self::start_with_spawner(spawn_job, function)
    }

    fn start_with_spawner(spawn: Spawner, function: impl FnOnce() -> T + Send + 'static) -> Self {
        let standby_queue = get_standby_queue(spawn);
        let function = Arc::new(Mutex::new(Some(function)));
        let call = move || function.lock().take().map(|function| function()).expect("only one thread calls function");
        Self::spawn_thread(spawn, call.clone()).unwrap_or_else(|error| {
            tracing::debug!(%error, "cannot start a thread, so blocking calls run one at a time");
            let (task, run) = Self::create(call);
            match standby_queue {
                Some(queue) => drop(queue.send(Box::new(run))),
                None => run(),
            }
            task
        })
    }

    fn spawn_thread(spawn: Spawner, function: impl FnOnce() -> T + Send + 'static) -> io::Result<Self> {
        let (task, run) = Self::create(function);
        spawn(Box::new(run)).map(|()| task)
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
    let task = BlockingTask::spawn_thread(spawn_job, move || name.to_socket_addrs().map(Vec::from_iter))?;
    task.join().await.unwrap_or_else(|| Err(io::Error::other("the lookup panicked")))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn call_at_the_thread_limit_does_not_run_on_the_calling_thread() {
        BlockingTask::start(|| ()).join().await.unwrap();
        let refuse_thread: Spawner = |_| Err(io::ErrorKind::WouldBlock.into());
        let failing_task = BlockingTask::<()>::start_with_spawner(refuse_thread, || panic!("the call fails"));
        let task = BlockingTask::start_with_spawner(refuse_thread, || std::thread::current().id());
        assert_eq!(failing_task.join().await, None);
        assert_ne!(task.join().await.unwrap(), std::thread::current().id());
    }
}

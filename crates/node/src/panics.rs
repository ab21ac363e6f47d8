//! Tells a panic that ends only one connection from one that leaves the node without a thread or a long-lived task.

tokio::task_local! {
    static CONNECTION: ();
}

/// Marks `future` as the work of one connection or request.
pub fn isolate_panics<F: Future>(future: F) -> impl Future<Output = F::Output> {
    CONNECTION.scope((), future)
}

/// Returns whether the calling code runs within [`isolate_panics`], or handles its panics as errors.
pub fn is_panic_isolated() -> bool {
    CONNECTION.try_with(|()| ()).is_ok() || listcast_storage::is_panic_caught()
}

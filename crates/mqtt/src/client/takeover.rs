//! Orders the connections of one session on one node.

use futures_util::FutureExt;
use listcast_group::GroupName;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::task::{Context, Poll, ready};
use tokio::sync::oneshot;

/// Tells a connection that its session has a successor, which waits until this is dropped.
struct TakeoverRequest {
    /// Whether the successor's client may have closed it, and opened the receiving connection afterwards.
    is_yielding: bool,
    _completion: oneshot::Sender<()>,
}

/// The last connection of each session on one node.
#[derive(Default)]
pub struct SessionRegistry(Mutex<HashMap<GroupName, oneshot::Sender<TakeoverRequest>>>);

/// The entry of one connection. Dropping it lets the successor start.
pub(super) struct Registration {
    predecessor: Option<oneshot::Receiver<()>>,
    request: Option<oneshot::Receiver<TakeoverRequest>>,
    successor: Option<TakeoverRequest>,
}

impl SessionRegistry {
    /// Asks the previous connection of `session` to end.
    pub(super) fn take_session(&self, session: GroupName, is_yielding: bool) -> Registration {
        let (request_sender, request_receiver) = oneshot::channel();
        let (sender, completion) = oneshot::channel();
        if let Some(predecessor) = self.0.lock().insert(session, request_sender) {
            drop(predecessor.send(TakeoverRequest { is_yielding, _completion: sender }));
        }
        Registration { predecessor: Some(completion), request: Some(request_receiver), successor: None }
    }

    pub(crate) fn remove_unused_entries(&self) {
        self.0.lock().retain(|_, connection| !connection.is_closed());
    }
}

impl Registration {
    /// Waits for the previous connection. It may have an unread DISCONNECT or unsaved publications, which a claim would
    /// overtake.
    pub fn poll_predecessor(&mut self, context: &mut Context) -> Poll<()> {
        if let Some(completion) = &mut self.predecessor {
            drop(ready!(completion.poll_unpin(context)));
        }
        self.predecessor = None;
        Poll::Ready(())
    }

    /// Returns true once, when a successor starts to wait. `is_closed` tests the socket of this connection.
    pub fn poll_successor(&mut self, context: &mut Context, is_closed: impl FnOnce() -> bool) -> bool {
        let Some(Poll::Ready(request)) = self.request.as_mut().map(|request| request.poll_unpin(context)) else {
            return false;
        };
        // The session's shard decides whether a yielding successor ends an open connection.
        (self.request, self.successor) = (None, request.ok().filter(|request| !request.is_yielding || is_closed()));
        self.successor.is_some()
    }
}

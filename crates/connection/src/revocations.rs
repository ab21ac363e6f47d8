//! Ends the connections of tokens that are no longer valid.

use crate::{Dispatcher, Stream};
use listcast_peer::Peer;
use listcast_wire::Time;
use tungstenite::protocol::frame::coding::CloseCode;

impl<S: Stream> Dispatcher<S> {
    /// Must follow each revocation. It drops the events that the stream has not accepted, so a slow reader gains nothing.
    pub fn close_revoked_connections(&mut self, peer: &mut Peer, now: Time) {
        for id in self.find_connections(|connection| connection.identity.is_revoked()) {
            let connection = self.clients.get_connection(id);
            connection.begin_close(now, CloseCode::Policy, "the token has been revoked, or has expired");
            connection.write_stream(now);
            self.sessions.handle_disconnect(peer, id);
            self.remove_connection(now, id);
        }
    }
}

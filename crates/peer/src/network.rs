//! Addressing and encoding on top of the transport, with a loopback for messages to the local process.

use crate::message::Message;
use bytes::Bytes;
use listcast_directory::control::{Recipient, Sender};
use listcast_directory::{Context, Directory};
use listcast_forward::Forwarder;
use listcast_group::protocol::ToShard;
use listcast_transport::{Destination, Source, Transport};
use listcast_wire::{DestinationSet, Endpoint, Lane, Time};
use serde::Serialize;
use std::collections::VecDeque;
use std::net::SocketAddr;

/// A larger encoding gives its buffer away instead of being copied out of it.
const MAX_RETAINED_BUFFER_BYTES: usize = 8 * 1024;

/// The path between the local roles and those of any peer.
pub(crate) struct Network {
    pub transport: Transport,
    pub report_frame_count: u64,
    local_address: SocketAddr,
    /// Messages to the local process. Each flush empties it.
    loopback: VecDeque<Message>,
    /// The bodies of local multicasts that list the local process. Each flush empties it.
    local_multicasts: VecDeque<Bytes>,
    buffer: Vec<u8>,
}

impl Network {
    pub fn new(mut transport: Transport, local_address: SocketAddr) -> Self {
        transport.set_local_ip(local_address.ip());
        Self {
            transport,
            report_frame_count: 0,
            local_address,
            loopback: VecDeque::new(),
            local_multicasts: VecDeque::new(),
            buffer: Vec::new(),
        }
    }

    /// Encodes `value` with one allocation of the exact size.
    pub fn encode_value(&mut self, value: &impl Serialize) -> Bytes {
        self.buffer.clear();
        listcast_wire::encode_into(value, &mut self.buffer);
        if self.buffer.capacity() > MAX_RETAINED_BUFFER_BYTES {
            return std::mem::take(&mut self.buffer).into();
        }
        Bytes::copy_from_slice(&self.buffer)
    }

    /// Returns false if the transport's queue is full.
    pub fn send_to_endpoint(&mut self, context: &Context, to: Endpoint, lane: Lane, message: Message) -> bool {
        if to == context.local {
            self.loopback.push_back(message);
            return true;
        }
        let is_report = matches!(
            message,
            Message::ToShard(ToShard::Reports(_)) | Message::ReportsToRelay(_) | Message::MergedReports(_)
        );
        self.report_frame_count += u64::from(is_report);
        self.send_message(context.now, Some(context.directory), Destination::Admitted(to), lane, &message)
    }

    /// Uses the admitted link if `directory` has the recipient's process as live, and its address otherwise. An
    /// unreliable message needs no retransmission, so it takes that link to a process that is marked down too.
    pub fn send_to_recipient(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        to: Recipient,
        lane: Lane,
        message: Message,
    ) {
        if to.address == self.local_address {
            return self.loopback.push_back(message);
        }
        let endpoint = to.endpoint.filter(|&endpoint| {
            directory.is_some_and(|directory| {
                directory.is_live(endpoint) || (lane == Lane::Unreliable && is_listed(directory, endpoint))
            })
        });
        let destination = endpoint.map_or(Destination::Address(to.address), Destination::Admitted);
        self.send_message(now, directory, destination, lane, &message);
    }

    /// Sends `body` to `destinations`, which may include the local process.
    pub fn send_multicast(
        &mut self,
        context: &Context,
        forwarder: &mut Forwarder,
        destinations: &DestinationSet,
        lane: Lane,
        body: Bytes,
    ) {
        if forwarder.send_multicast(context, destinations, lane, &body) {
            self.local_multicasts.push_back(body);
        }
    }

    pub fn poll_local_multicast(&mut self) -> Option<Bytes> {
        self.local_multicasts.pop_front()
    }

    pub fn poll_loopback(&mut self) -> Option<Message> {
        self.loopback.pop_front()
    }

    /// Returns the source of a looped-back message.
    pub fn get_local_source(&self, local: Option<Endpoint>) -> Source {
        let (peer_id, exchange_key) = (self.transport.peer_id(), self.transport.exchange_key());
        let introduced = Source::Introduced { peer_id, exchange_key, address: self.local_address };
        local.map_or(introduced, |endpoint| Source::Admitted { endpoint })
    }

    /// Describes `source` for the cluster and controller roles. Returns `None` if its process has been replaced.
    pub fn resolve_sender(&self, context: Option<Context>, source: Source) -> Option<Sender> {
        match source {
            Source::Introduced { peer_id, exchange_key, address } => {
                Some(Sender { peer_id, exchange_key, address, endpoint: None })
            }
            Source::Admitted { endpoint } => {
                let context = context?;
                let (peer_id, exchange_key, address) = if endpoint == context.local {
                    (context.local_id, self.transport.exchange_key(), self.local_address)
                } else {
                    let record = context
                        .directory
                        .get_peer(endpoint.index)
                        .filter(|record| record.incarnation == endpoint.incarnation)?;
                    (record.peer_id, record.exchange_key, record.address)
                };
                Some(Sender { peer_id, exchange_key, address, endpoint: Some(endpoint) })
            }
        }
    }

    /// A full queue drops the message, which every role treats like a loss on the network. The transport counts it.
    fn send_message(
        &mut self,
        now: Time,
        directory: Option<&Directory>,
        to: Destination,
        lane: Lane,
        message: &Message,
    ) -> bool {
        let result =
            self.transport.write_frame(now, directory, to, lane, |buffer| listcast_wire::encode_into(message, buffer));
        result.inspect_err(|error| tracing::debug!(?to, ?lane, %error, "dropped a message")).is_ok()
    }
}

fn is_listed(directory: &Directory, endpoint: Endpoint) -> bool {
    directory.get_peer(endpoint.index).is_some_and(|record| record.incarnation == endpoint.incarnation)
}

//! Links to introduced neighbors, which authenticate without the directory.
//!
//! A link belongs to a process, identified by its exchange key. Addresses only lead to links, so a process that is
//! known under several addresses has one link, and a restart at the same address gives a new one.

use super::Transport;
use super::receive::Rejection;
use crate::hello::{Challenge, FINAL_STEP, HELLO_SIZE, Hello};
use crate::link::{Channel, Link, Neighbor};
use crate::link_table::LinkId;
use crate::packet::{Header, KeyId};
use crate::replay::HighWaterMark;
use crate::{QueueFull, Source};
use bytes::Bytes;
use listcast_wire::{Lane, Time};
use std::net::SocketAddr;
use std::time::Duration;

/// Unreliable frames cause no timeout that would reveal a restart, so they repeat the handshake after this silence.
pub(super) const REVALIDATION_INTERVAL: Duration = Duration::from_secs(1);

impl Transport {
    pub(super) fn send_to_address(
        &mut self,
        now: Time,
        address: SocketAddr,
        lane: Lane,
        frame: Bytes,
    ) -> Result<(), QueueFull> {
        let Some(id) = self.find_link_at(address) else {
            if self.dialer.push_frame(now, address, lane, frame, &mut self.queued_bytes)? {
                self.send_hello(now, address, None);
            }
            return Ok(());
        };
        let link = &mut self.links[id];
        let is_silent = link.last_heard_at.is_none_or(|time| now - time >= REVALIDATION_INTERVAL);
        if lane == Lane::Unreliable && is_silent && now >= link.next_hello_at {
            link.next_hello_at = now + REVALIDATION_INTERVAL;
            self.send_hello(now, address, None);
        }
        self.push_frame(now, id, lane, frame)
    }

    fn find_link_at(&self, address: SocketAddr) -> Option<LinkId> {
        self.links.find_introduced(self.links.find_occupant(address)?)
    }

    /// Opens a handshake with `address`, or answers `previous`.
    pub(super) fn send_hello(&mut self, now: Time, address: SocketAddr, previous: Option<&Hello>) {
        let challenge = Challenge::new(&self.cookie_key, now, address, self.links.find_occupant(address));
        let key_id = previous.map(|hello| KeyId::from_exchange_key(&hello.credentials.exchange_key));
        let link = key_id.and_then(|key_id| self.links.find_introduced(key_id)).map(|id| &self.links[id]);
        let hello = Hello {
            step: previous.map_or(0, |hello| hello.step + 1),
            credentials: self.credentials,
            next_packet_number: link.map_or(self.protector.packet_counter, |link| link.channel.next_packet_number),
            challenge,
            echo: previous.map_or(challenge, |hello| hello.challenge),
        };
        self.queue_datagram(address, hello.encode(&self.protector.secret));
    }

    pub(super) fn handle_hello(&mut self, now: Time, from: SocketAddr, datagram: &[u8]) -> Result<(), Rejection> {
        if datagram.len() != HELLO_SIZE {
            return Err(Rejection::Invalid);
        }
        let hello = Hello::decode(&self.protector.secret, datagram).ok_or(Rejection::WrongSecret)?;
        let address = hello.echo.address;
        let is_fresh = hello.echo.is_valid(&self.cookie_key, now, self.links.find_occupant(address));
        if hello.credentials.exchange_key == self.exchange_key() {
            if is_fresh {
                self.deliver_to_own_address(address);
            }
            return Ok(());
        }
        if is_fresh {
            self.complete_handshake(now, address, &hello).ok_or(Rejection::Invalid)?;
        }
        if hello.step < FINAL_STEP {
            self.send_hello(now, from, Some(&hello));
        }
        Ok(())
    }

    /// Our own hello came back, so `address` is ours. That is not remembered, because a reflected hello would then
    /// cut off the real owner of the address.
    fn deliver_to_own_address(&mut self, address: SocketAddr) {
        let source = Source::Introduced { peer_id: self.peer_id, exchange_key: self.exchange_key(), address };
        for (_, frame) in self.take_frames_for(address) {
            self.deliver_locally(source, frame);
        }
    }

    /// Assigns `address` to the author of `hello`, along with the frames that wait for that address.
    fn complete_handshake(&mut self, now: Time, address: SocketAddr, hello: &Hello) -> Option<()> {
        let key_id = KeyId::from_exchange_key(&hello.credentials.exchange_key);
        let id = self.links.find_introduced(key_id).or_else(|| self.open_introduced_link(now, address, hello))?;
        let link = &mut self.links[id];
        (link.last_used_at, link.last_heard_at) = (now, Some(now));
        if self.links.find_occupant(address) != Some(key_id) {
            let predecessor = self.find_link_at(address);
            for (lane, frame) in self.take_frames_for(address) {
                if self.push_frame(now, id, lane, frame).is_err() {
                    self.statistics.frames_undelivered += 1;
                }
            }
            if let Some(predecessor) = predecessor {
                self.links.reschedule_link(now, predecessor);
            }
        }
        self.links.assign_address(address, key_id, id);
        self.unconfirmed_neighbors.remove(&key_id);
        Some(())
    }

    /// Removes the frames that wait for a handshake with `address`, or for its previous occupant.
    fn take_frames_for(&mut self, address: SocketAddr) -> Vec<(Lane, Bytes)> {
        match self.find_link_at(address).filter(|&id| self.links[id].address == address) {
            Some(id) => self.links[id].sender.take_frames(&mut self.queued_bytes),
            None => self.dialer.take_frames(address, &mut self.queued_bytes),
        }
    }

    fn open_introduced_link(&mut self, now: Time, address: SocketAddr, hello: &Hello) -> Option<LinkId> {
        if !self.links.can_insert_introduced() {
            return None;
        }
        let peer_id = hello.credentials.verify_signature()?;
        let (local_key, exchange_key) = (self.exchange_key(), hello.credentials.exchange_key);
        self.statistics.key_agreements += 1;
        let key = self.exchange_secret.derive_pair_key(&exchange_key, &local_key, &exchange_key)?;
        let header = Header::Introduced { sender: KeyId::from_exchange_key(&local_key) };
        let channel = Channel { header, key, next_packet_number: self.protector.packet_counter };
        let mark = HighWaterMark { next_packet_number: hello.next_packet_number, next_sequence: 0 };
        let neighbor = Neighbor::Introduced { peer_id, exchange_key };
        let link = Link::new(now, neighbor, address, channel, mark, Default::default());
        Some(self.links.insert_introduced(now, KeyId::from_exchange_key(&exchange_key), link))
    }
}

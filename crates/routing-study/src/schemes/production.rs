//! The production forwarder, with the production directory and wire format.

use super::{Actions, Scheme, Transmission};
use crate::fleet::{Fleet, hash_pair};
use crate::traffic::GroupSend;
use bytes::Bytes;
use listcast_directory::{Change, ClusterSettings, Context, Delta, Directory, HostId, PeerState};
use listcast_forward::{ForwardOptions, ForwardOutput, Forwarder};
use listcast_wire::{Endpoint, Lane, PeerId, PeerIndex, Time};
use rustc_hash::FxHashMap;

pub struct Production {
    pub directory: Directory,
    options: ForwardOptions,
    /// The forwarders that the current send has reached.
    forwarders: FxHashMap<u32, Forwarder>,
}

impl Production {
    pub fn new(fleet: &Fleet, options: ForwardOptions) -> Self {
        let mut directory = Directory::new([0; 16], ClusterSettings::default());
        let changes = (0..fleet.peer_count()).map(|peer| create_admission(fleet, peer)).collect();
        directory.apply_delta(&Delta { version: 1, changes }).expect("the peer count is within the directory's limit");
        Self { directory, options, forwarders: FxHashMap::default() }
    }

    /// Returns the delta bytes for one peer's departure and another's arrival.
    pub fn get_replacement_bytes(fleet: &Fleet) -> usize {
        let peer = fleet.peer_count() - 1;
        let mark_down = Change::SetState { index: PeerIndex(peer), state: PeerState::Down };
        listcast_wire::encode(&[mark_down, Change::Remove { index: PeerIndex(peer) }, create_admission(fleet, peer)])
            .len()
    }

    fn call_forwarder(
        &mut self,
        send: &GroupSend,
        peer: u32,
        call: impl FnOnce(&mut Forwarder, &Context),
    ) -> Actions<Bytes> {
        let (directory, local) = (&self.directory, get_endpoint(peer));
        let create_forwarder = || Forwarder::with_options(0, hash_pair(peer.into(), send.seed), self.options.clone());
        let forwarder = self.forwarders.entry(peer).or_insert_with(create_forwarder);
        call(forwarder, &Context { now: Time(0), directory, local, local_id: PeerId::default() });
        let mut actions = Actions { is_delivered: false, transmissions: Vec::new() };
        while let Some(output) = forwarder.poll_output() {
            actions.is_delivered |= matches!(output, ForwardOutput::Deliver { .. });
            if let ForwardOutput::Send { to, frame, .. } = output {
                let header_bytes = frame.len() - send.payload_bytes;
                actions.transmissions.push(Transmission { to: to.index.0, header_bytes, packet: frame });
            }
        }
        actions
    }
}

fn get_endpoint(peer: u32) -> Endpoint {
    Endpoint { index: PeerIndex(peer), incarnation: 1 }
}

fn create_admission(fleet: &Fleet, peer: u32) -> Change {
    Change::Admit {
        index: PeerIndex(peer),
        peer_id: PeerId(u128::from(fleet.overlay_ids[peer as usize]).to_le_bytes()),
        address: (peer.to_be_bytes(), 7000).into(),
        site_name: format!("site-{}", fleet.get_site(peer)),
        host: HostId(peer),
        exchange_key: [0; 32],
        is_storage: true,
    }
}

impl Scheme for Production {
    type Packet = Bytes;

    fn start_send(&mut self, send: &GroupSend) -> Actions<Bytes> {
        self.forwarders = FxHashMap::default();
        let destinations = send.group.members.iter().copied().map(get_endpoint).collect();
        self.call_forwarder(send, send.sender, |forwarder, context| {
            forwarder.send_multicast(context, &destinations, Lane::Data, vec![0; send.payload_bytes].into());
        })
    }

    fn handle_packet(&mut self, send: &GroupSend, from: u32, to: u32, frame: Bytes) -> Actions<Bytes> {
        self.call_forwarder(send, to, |forwarder, context| forwarder.handle_frame(context, get_endpoint(from), frame))
    }

    fn handle_timeout(&mut self, send: &GroupSend, from: u32, to: u32, frame: Bytes) -> Actions<Bytes> {
        self.call_forwarder(send, from, |forwarder, context| {
            forwarder.handle_unresponsive(context, get_endpoint(to), [frame])
        })
    }
}

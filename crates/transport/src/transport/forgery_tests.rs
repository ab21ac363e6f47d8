//! Inputs that only a process with altered state produces.

use super::Transport;
use crate::hello::{FINAL_STEP, Hello};
use crate::neighbor::Name;
use crate::packet::Header;
use crate::{ClusterSecret, Destination, Identity};
use listcast_directory::{Change, ClusterSettings, Directory, HostId};
use listcast_wire::{Endpoint, Lane, PeerIndex, Time};
use std::net::SocketAddr;

const NOW: Time = Time(1_000_000);

fn create_transport(index: u8) -> Transport {
    Transport::new(Identity::from_seed([index; 32]), ClusterSecret::from_bytes(b"old"), [index; 32])
}

fn get_address(index: u16) -> SocketAddr {
    ([192, 0, 2, 1], 1000 + index).into()
}

fn deliver_hello(now: Time, from: u16, receiver: &mut Transport, mut hello: Vec<u8>) -> Option<Vec<u8>> {
    receiver.handle_datagram(now, None, get_address(from), &mut hello);
    receiver.outgoing.pop_front().map(|(_, answer)| answer)
}

fn create_first_hello(sender: &mut Transport, to: u16) -> Vec<u8> {
    sender.send_hello(NOW, get_address(to));
    sender.outgoing.pop_front().unwrap().1
}

fn run_handshake((from, sender): (u16, &mut Transport), (to, receiver): (u16, &mut Transport)) {
    let second = deliver_hello(NOW, from, receiver, create_first_hello(sender, to)).unwrap();
    let third = deliver_hello(NOW, to, sender, second).unwrap();
    assert_eq!(Hello::decode(&third).unwrap().step, FINAL_STEP);
    deliver_hello(NOW, from, receiver, third);
}

#[test]
fn hello_cannot_claim_the_exchange_key_of_another_process() {
    for has_link in [false, true] {
        let [mut receiver, mut owner, mut forger] = [0, 1, 2].map(create_transport);
        if has_link {
            run_handshake((1, &mut owner), (0, &mut receiver));
        }
        forger.keys.credentials = Identity::from_seed([2; 32]).sign_exchange_key(owner.exchange_key());
        let answer = deliver_hello(NOW, 2, &mut receiver, create_first_hello(&mut forger, 0)).unwrap();
        let forged = forger.create_hello(NOW, get_address(0), Hello::decode(&answer).as_ref());
        let remote_key = receiver.exchange_key();
        let key = forger.keys.exchange_secret.derive_pair_key(&remote_key, &owner.exchange_key(), &remote_key).unwrap();
        deliver_hello(NOW, 2, &mut receiver, forged.encode(&forger.protector.secret, Some((&remote_key, &key))));
        assert!(receiver.neighbors.find_occupant(get_address(2)).is_none());
        assert_eq!(receiver.neighbors.neighbor_count(), usize::from(has_link));
    }
}

#[test]
fn expired_hello_starts_no_handshake_through_an_outsider() {
    let [mut first, mut second] = [0, 1].map(create_transport);
    let (captured, later) = (create_first_hello(&mut first, 1), Time(60_000_000));
    deliver_hello(later, 2, &mut second, captured)
        .and_then(|answer| deliver_hello(later, 2, &mut first, answer))
        .and_then(|answer| deliver_hello(later, 2, &mut second, answer));
    assert_eq!([first, second].map(|transport| transport.neighbors.neighbor_count()), [0, 0]);
}

#[test]
fn token_of_a_received_packet_does_not_replace_a_withdrawn_secret() {
    let mut directory = Directory::new([1; 16], ClusterSettings::default());
    let [mut receiver, mut forger] = [0, 1].map(|number| {
        let (mut transport, index) = (create_transport(number), PeerIndex(number.into()));
        let change = Change::Admit {
            index,
            peer_id: transport.peer_id(),
            address: get_address(number.into()),
            site_name: "site".into(),
            host: HostId(number.into()),
            exchange_key: transport.exchange_key(),
            is_storage: true,
        };
        directory.apply_changes(vec![change]).unwrap();
        transport.set_local_endpoint(Endpoint { index, incarnation: directory.version() });
        transport
    });
    let create_packet = |sender: &mut Transport, receiver: &Transport| {
        let (destination, mut packet) = (Destination::Admitted(receiver.protector.local.unwrap()), Vec::new());
        sender.send_frame(NOW, Some(&directory), destination, Lane::Unreliable, "frame".into()).unwrap();
        sender.poll_transmit(NOW, Some(&directory), &mut packet).unwrap();
        packet
    };
    let mut packet = create_packet(&mut forger, &receiver);
    assert!(receiver.handle_datagram(NOW, Some(&directory), get_address(1), &mut packet).is_some());
    receiver.set_secret(ClusterSecret::from_bytes(b"new"));
    let header = Header::decode(&create_packet(&mut receiver, &forger)).unwrap().0;
    match (header, &mut forger.neighbors.iter_sessions_mut().next().unwrap().name) {
        (Header::Admitted { token: received, .. }, Name::Admitted { token, .. }) => *token = received,
        _ => panic!("expected an admitted header and neighbor"),
    }
    let mut packet = create_packet(&mut forger, &receiver);
    assert!(receiver.handle_datagram(NOW, Some(&directory), get_address(1), &mut packet).is_none());
    assert_eq!(receiver.statistics().wrong_secret_datagrams, 1);
}

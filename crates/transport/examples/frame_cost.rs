//! Measures the CPU time of a frame and its acknowledgment, without sockets.
//!
//! `cargo run --release -p listcast-transport --example frame_cost`

use bytes::Bytes;
use listcast_directory::{Change, ClusterSettings, Directory, HostId};
use listcast_transport::{ACK_DELAY, ClusterSecret, Destination, Identity, Transport};
use listcast_wire::{Endpoint, Lane, PeerIndex, Time};
use std::net::SocketAddr;
use std::time::{Duration, Instant};

/// Only labels the datagrams.
const ADDRESS: SocketAddr = SocketAddr::new(std::net::IpAddr::V4(std::net::Ipv4Addr::LOCALHOST), 1);

fn get_endpoint(index: usize) -> Endpoint {
    Endpoint { index: PeerIndex(index as u32), incarnation: 1 }
}

fn create_peers(peer_count: usize) -> (Directory, Vec<Transport>) {
    let (mut changes, mut transports) = (Vec::new(), Vec::new());
    for index in 0..peer_count {
        let seed = std::array::from_fn(|position| index.to_le_bytes()[position % 8]);
        let mut transport = Transport::new(Identity::from_seed(seed), ClusterSecret::from_bytes(b"secret"), seed);
        transport.set_local_endpoint(get_endpoint(index));
        changes.push(Change::Admit {
            index: get_endpoint(index).index,
            peer_id: transport.peer_id(),
            address: ADDRESS,
            site_name: "site".into(),
            host: HostId(0),
            exchange_key: transport.exchange_key(),
            is_storage: false,
        });
        transports.push(transport);
    }
    let mut directory = Directory::new([0; 16], ClusterSettings::default());
    directory.apply_changes(changes).expect("the delta follows version 0");
    (directory, transports)
}

/// Returns the mean time to send, to receive, and to write and process the acknowledgment. The sender rotates over
/// `neighbor_count` neighbors, after an untimed round that derives the keys.
fn measure_frames(lane: Lane, neighbor_count: usize, frame_size: usize) -> [Duration; 3] {
    const FRAME_COUNT: usize = 200_000;
    let (directory, mut transports) = create_peers(neighbor_count + 1);
    let (sender, receivers) = transports.split_last_mut().expect("there are at least two peers");
    let (directory, frame) = (Some(&directory), Bytes::from(vec![0; frame_size]));
    let (mut now, mut buffer, mut totals) = (Time(0), Vec::new(), [Duration::ZERO; 3]);
    let mut batches = vec![(Vec::new(), 0); 8];
    for number in 0..neighbor_count + FRAME_COUNT {
        let index = number % neighbor_count;
        let receiver = &mut receivers[index];
        batches.iter_mut().for_each(|(bytes, _)| bytes.clear());
        let start = Instant::now();
        let destination = Destination::Admitted(get_endpoint(index));
        sender.send_frame(now, directory, destination, lane, frame.clone()).expect("the queue is empty");
        let mut transmit_count = 0;
        // A link's probe of the path's MTU is a transmit of its own.
        while let Some(transmit) = sender.poll_transmit(now, directory, &mut batches[transmit_count].0) {
            batches[transmit_count].1 = transmit.segment_size.unwrap_or(usize::MAX);
            transmit_count += 1;
        }
        let sent = Instant::now();
        let datagrams = batches[..transmit_count].iter_mut().flat_map(|(bytes, size)| bytes.chunks_mut(*size));
        let received_frames =
            datagrams.filter_map(|datagram| receiver.handle_datagram(now, directory, ADDRESS, datagram));
        assert_eq!(received_frames.map(|received| received.frames.len()).sum::<usize>(), 1);
        let received = Instant::now();
        now = now + ACK_DELAY;
        receiver.handle_timeout(now, directory);
        buffer.clear();
        if receiver.poll_transmit(now, directory, &mut buffer).is_some() {
            sender.handle_datagram(now, directory, ADDRESS, &mut buffer);
        }
        let times = [sent - start, received - sent, received.elapsed()];
        if number >= neighbor_count {
            totals = std::array::from_fn(|phase| totals[phase] + times[phase]);
        }
    }
    totals.map(|total| total / FRAME_COUNT as u32)
}

fn main() {
    println!("neighbors  frame bytes  send ns  receive ns  ack ns  lane");
    for lane in [Lane::Recoverable, Lane::Data] {
        for (neighbor_count, frame_size) in [(1, 300), (1, 4096), (100, 300), (3000, 300)] {
            let [send, receive, ack] = measure_frames(lane, neighbor_count, frame_size).map(|time| time.as_nanos());
            println!("{neighbor_count:9} {frame_size:12} {send:8} {receive:11} {ack:7}  {lane:?}");
        }
    }
}

//! The bytes of the parts of a packet.

use crate::crypto::ClusterSecret;
use crate::detour::Path;
use crate::packet::{ADDRESS_SIZE, ENVELOPE_SIZE, Header, KeyId, Token, write_envelope};
use crate::payload::{Ack, Chunk, LANES, PayloadHeader, ProbeReply, SegmentHeader};
use crate::redundancy::LossSignal;
use listcast_golden::{Line, assert_unchanged};
use listcast_wire::{Endpoint, PeerIndex};

fn create_line(name: &str, encode: impl FnOnce(&mut Vec<u8>)) -> Line {
    let mut buffer = Vec::new();
    encode(&mut buffer);
    Line::new(name, &[&buffer])
}

fn create_lines() -> Vec<Line> {
    let secret = ClusterSecret::from_bytes(b"the secret of the golden files");
    let [sender, receiver] =
        [1001, 1002].map(|number| Endpoint { index: PeerIndex(number), incarnation: 7 * u64::from(number) });
    let admitted = Header::Admitted { sender, receiver, token: Token::new(&secret, sender, receiver) };
    let data = PayloadHeader {
        timestamp: 1004,
        echoed_timestamp: Some(1005),
        loss_signal: Some(LossSignal { hop_count: 2, rate_per_mille: 3 }),
        ack: Some(Ack { next_sequence: 1006, has_duplicate: true, bitmap: &[6, 1] }),
        segment: Some(SegmentHeader { sequence: 1008, base_sequence: 1007, is_urgent: true }),
        ..PayloadHeader::default()
    };
    let probe = PayloadHeader { is_probe: true, is_stall_probe: true, ..PayloadHeader::default() };
    let mut lines = vec![
        create_line("admitted", |buffer| admitted.encode(1003, buffer)),
        create_line("introduced", |buffer| Header::Introduced { sender: KeyId([9; 8]) }.encode(1003, buffer)),
        create_line("envelope", |buffer| {
            buffer.resize(ENVELOPE_SIZE + 64, 5);
            write_envelope(&secret, PeerIndex(1009), buffer);
        }),
        create_line("data", |buffer| data.encode(buffer)),
        create_line("probe", |buffer| probe.encode(buffer)),
    ];
    for path in [Path::Direct, Path::Routed, Path::Detour(PeerIndex(1010))] {
        let probe_reply = Some(ProbeReply { path, size: 1400 });
        let reply = PayloadHeader { probe_reply, probe_route: &[4; ADDRESS_SIZE], ..PayloadHeader::default() };
        lines.push(create_line("reply", |buffer| reply.encode(buffer)));
    }
    for (index, lane) in LANES.into_iter().enumerate() {
        let chunk = Chunk { lane, is_first: index % 2 == 0, is_last: index < 2, bytes: b"frame" };
        lines.push(create_line("chunk", |buffer| chunk.encode(buffer)));
    }
    lines
}

#[test]
fn packets_keep_their_bytes() {
    assert_unchanged("golden", create_lines);
}

//! The bytes of a copy's file.

use crate::{SegmentId, UniqueId};
use listcast_directory::{LogPosition, ShardId};
use listcast_golden::{Line, assert_unchanged};

fn create_lines() -> Vec<Line> {
    let data = Vec::from_iter((0..16_400u32).map(|index| (index % 251) as u8));
    let origin = UniqueId { shard: ShardId::ROOT, position: LogPosition { epoch: 1001, index: 1002 }, counter: 1003 };
    let id = SegmentId { origin, data_bytes: data.len() as u32 };
    let file = id.seal_blocks(&data, &id.get_blocks());
    // The checksum of the first block covers the omitted data.
    vec![Line::new("blocks", &[&file[..16], &file[16_360..]]), Line::new("name", &[id.to_string().as_bytes()])]
}

#[test]
fn file_keeps_its_bytes() {
    assert_unchanged("golden", create_lines);
}

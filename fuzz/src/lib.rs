//! What the fuzz targets share.

#[path = "../../crates/peer/tests/rogue/harness.rs"]
pub mod harness;
pub mod restart;

use listcast_directory::testing::create_admission;
use listcast_directory::{Change, ClusterSettings, Context, Directory, ShardId};
use listcast_wire::{Endpoint, PeerId, PeerIndex, Time};
use std::sync::LazyLock;

/// Separates the messages of one input. The fuzzer learns it from the comparison.
const SEPARATOR: u8 = 0xfe;

/// Eight peers on two sites, and one shard whose primary is peer 0.
static DIRECTORY: LazyLock<Directory> = LazyLock::new(|| {
    let admit_peer = |number: u8| create_admission(number, &format!("site-{}", number % 2), number / 2);
    let set_primary = Change::SetPrimary { shard: ShardId::ROOT, primary: Some(PeerIndex(0)) };
    let settings = ClusterSettings { replica_count: 1, write_quorum: 1, initial_shard_count: 1, ..Default::default() };
    let mut directory = Directory::new([0; 16], settings);
    directory.apply_changes((0..8).map(admit_peer).chain([set_primary]).collect()).unwrap();
    directory
});

pub fn get_endpoint(number: u8) -> Endpoint {
    Endpoint { index: PeerIndex(u32::from(number % 8)), incarnation: 1 }
}

/// Returns the context of peer 0.
pub fn create_context(now: Time) -> Context<'static> {
    Context {
        now,
        directory: &DIRECTORY,
        local: get_endpoint(0),
        local_id: PeerId([0; 16]),
        network: &listcast_directory::NetworkConditions::UNMEASURED,
    }
}

/// Splits `input` into steps: a byte that selects the action, and the message.
pub fn iter_steps(input: &[u8]) -> impl Iterator<Item = (u8, &[u8])> {
    input.split(|&byte| byte == SEPARATOR).filter_map(|step| step.split_first().map(|(&action, rest)| (action, rest)))
}

/// Replaces the byte of `value` at the offset that starts `edit` by the rest of `edit`.
pub fn apply_edit(value: &mut Vec<u8>, edit: &[u8]) {
    if let Some((&offset, bytes)) = edit.split_first() {
        let offset = usize::from(offset).min(value.len());
        value.splice(offset..(offset + 1).min(value.len()), bytes.iter().copied());
    }
}

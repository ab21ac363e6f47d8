//! Replica messages, assignments and members' messages at one shard host, which may restart on what it has stored.
#![no_main]

use listcast_directory::{Assignment, ShardDirective, ShardId, ShardReport};
use listcast_fuzz::{create_context, get_endpoint, iter_steps};
use listcast_shard::{ShardHost, ShardOutput};
use listcast_storage::{CrashOutcome, MemoryStorage};
use listcast_wire::{PeerId, Time, decode};

/// Appoints the local process for the first epoch of a shard that has never served.
fn create_assignment() -> Assignment {
    Assignment {
        shard: ShardId::ROOT,
        revision: 1,
        directory_version: 1,
        epoch: 2,
        primary: get_endpoint(0),
        active: None,
        activation_count: 0,
        sealed_since: None,
        target: vec![get_endpoint(0), get_endpoint(1)],
    }
}

libfuzzer_sys::fuzz_target!(|input: &[u8]| {
    let mut storage = MemoryStorage::new();
    let (mut disk, mut context) = (storage.get_disk(), create_context(Time(0)));
    let mut host = ShardHost::open(Box::new(storage)).unwrap();
    for (action, bytes) in iter_steps(input) {
        let from = get_endpoint(action / 8 % 2 + 1);
        match action % 8 {
            0 => _ = decode(bytes).map(|directive| host.handle_directive(&context, directive)),
            1 => _ = decode(bytes).map(|message| host.handle_member_message(&context, from, PeerId([1; 16]), message)),
            2 => host.handle_directive(
                &context,
                ShardDirective { assignments: vec![create_assignment()], ..Default::default() },
            ),
            3 => {
                storage = MemoryStorage::open_automatic(disk.capture_image(CrashOutcome::KEEP_ALL));
                disk = storage.get_disk();
                let Ok(reopened) = ShardHost::open(Box::new(storage)) else { return };
                host = reopened;
            }
            _ => _ = decode(bytes).map(|message| host.handle_replica_message(&context, from, message)),
        }
        context.now.0 += (1 << (action / 16)) * 4000;
        host.flush(&context);
        while let Some(output) = host.poll_output() {
            if let ShardOutput::ToController(ShardReport::Activate { configuration, .. }) = output {
                let active = Some(configuration);
                let assignment = Assignment { revision: 2, active, activation_count: 1, ..create_assignment() };
                host.handle_directive(&context, ShardDirective { assignments: vec![assignment], ..Default::default() });
            }
        }
        host.statistics();
    }
});

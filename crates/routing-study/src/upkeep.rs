//! What each rule costs a peer between sends: state, and the traffic that keeps it current under churn.

use crate::fleet::{CHURN_PER_SECOND, Fleet, hash_pair};
use crate::schemes::{PrefixRouting, Production, ScribeTrees};
use crate::traffic::{GROUPS_PER_PEER, create_group};
use listcast_forward::ForwardOptions;

/// A peer ID, an address and a key.
const TABLE_ENTRY_BYTES: f64 = 54.0;
/// A datagram with one table entry or one tree join.
const CONTROL_DATAGRAM_BYTES: f64 = 70.0 + TABLE_ENTRY_BYTES;

/// Prints means per peer. Tree figures are extrapolated from `sample_count` groups. Failure detection is left out,
/// and so is the snapshot or table that an arriving peer downloads.
pub fn print_upkeep(fleet: &Fleet, sample_count: usize, seed: u64) {
    println!("\n### State and repair traffic per peer\n");
    println!("| rule | per-peer state, kB | per-group entries | per-group state, kB | repair bytes/s |");
    println!("|---|---|---|---|---|");
    let print_row = |name: &str, peer_bytes: f64, entry_count: f64, repair_bytes: f64| {
        let group_kilobytes = entry_count * ScribeTrees::ENTRY_BYTES as f64 / 1000.0;
        println!(
            "| {name} | {:.1} | {entry_count:.0} | {group_kilobytes:.1} | {repair_bytes:.0} |",
            peer_bytes / 1000.0
        );
    };

    let directory_bytes = Production::new(fleet, ForwardOptions::default()).directory.get_heap_bytes() as f64;
    let delta_bytes =
        CHURN_PER_SECOND * f64::from(fleet.peer_count()) * Production::get_replacement_bytes(fleet) as f64;
    print_row("listcast; unicast and chunks need the same directory", directory_bytes, 0.0, delta_bytes);

    // An entry whose peer departs costs a query and its answer, and an arrival announces itself to each of its entries.
    let table_length = PrefixRouting::new(fleet).get_table_length();
    let table_repair_bytes = CHURN_PER_SECOND * table_length * 3.0 * CONTROL_DATAGRAM_BYTES;
    print_row("prefix routing", table_length * TABLE_ENTRY_BYTES, 0.0, table_repair_bytes);

    let scribe = ScribeTrees::new(fleet);
    let (mut parent_count, mut edge_count) = (0, 0);
    for number in 0..sample_count as u64 {
        let tree = scribe.build_tree(&create_group(fleet, hash_pair(number, seed), None));
        parent_count += tree.len();
        edge_count += tree.values().map(Vec::len).sum::<usize>();
    }
    let scale = GROUPS_PER_PEER as f64 / sample_count as f64;
    // A lower bound: one datagram for each edge that loses its parent or its child.
    let tree_repair_bytes = CHURN_PER_SECOND * 2.0 * edge_count as f64 * scale * CONTROL_DATAGRAM_BYTES;
    let entry_count = (parent_count + edge_count) as f64 * scale;
    print_row("Scribe trees", table_length * TABLE_ENTRY_BYTES, entry_count, table_repair_bytes + tree_repair_bytes);
}

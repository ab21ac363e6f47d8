//! A stateful tree per group as in Scribe: the union of the members' prefix routes to the group's root.

use super::{Actions, ID_BYTES, PrefixRouting, Scheme, Transmission};
use crate::fleet::Fleet;
use crate::traffic::{Group, GroupSend};
use rustc_hash::{FxHashMap, FxHashSet};

/// The children of each peer that has any.
type Tree = FxHashMap<u32, Vec<u32>>;

pub struct ScribeTrees<'a> {
    routing: PrefixRouting<'a>,
    current_tree: Tree,
}

impl<'a> ScribeTrees<'a> {
    /// The least that a relay stores per tree, and again per child: one ID.
    pub const ENTRY_BYTES: usize = ID_BYTES;

    pub fn new(fleet: &'a Fleet) -> Self {
        Self { routing: PrefixRouting::new(fleet), current_tree: Tree::default() }
    }

    /// Routes each member's join toward the root until it meets the tree.
    pub fn build_tree(&self, group: &Group) -> Tree {
        let mut tree = Tree::default();
        let mut attached_peers = FxHashSet::from_iter([group.root]);
        for &member in &group.members {
            let mut child = member;
            while attached_peers.insert(child) {
                let parent = self.routing.find_next_hop(child, group.root);
                tree.entry(parent).or_default().push(child);
                child = parent;
            }
        }
        tree
    }

    fn send_to_children(&self, send: &GroupSend, peer: u32) -> Actions<()> {
        let children = self.current_tree.get(&peer).into_iter().flatten();
        let is_delivered = send.group.members.binary_search(&peer).is_ok();
        Actions { is_delivered, transmissions: children.copied().map(create_transmission).collect() }
    }
}

fn create_transmission(to: u32) -> Transmission<()> {
    Transmission { to, header_bytes: ID_BYTES, packet: () }
}

impl Scheme for ScribeTrees<'_> {
    type Packet = ();

    /// The tree exists before the send, and the sender has cached the root's address.
    fn start_send(&mut self, send: &GroupSend) -> Actions<()> {
        self.current_tree = self.build_tree(&send.group);
        if send.sender == send.group.root {
            return self.send_to_children(send, send.sender);
        }
        Actions { is_delivered: false, transmissions: vec![create_transmission(send.group.root)] }
    }

    fn handle_packet(&mut self, send: &GroupSend, _from: u32, to: u32, (): ()) -> Actions<()> {
        self.send_to_children(send, to)
    }

    /// Only the crashed peer knew its children. They rejoin when they miss its heartbeats, after this send.
    fn handle_timeout(&mut self, _send: &GroupSend, _from: u32, _to: u32, (): ()) -> Actions<()> {
        Actions { is_delivered: false, transmissions: Vec::new() }
    }
}

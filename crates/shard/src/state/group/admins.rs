//! A group's admins.

use indexmap::IndexSet;
use listcast_wire::PeerId;
use rustc_hash::FxBuildHasher;
use serde::{Deserialize, Serialize};

/// In the order of their grants, except that the last takes the place of one that is removed. Most groups have one.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) enum Admins {
    #[default]
    None,
    One(PeerId),
    Many(Box<IndexSet<PeerId, FxBuildHasher>>),
}

impl Admins {
    pub fn len(&self) -> usize {
        match self {
            Self::None => 0,
            Self::One(_) => 1,
            Self::Many(peers) => peers.len(),
        }
    }

    pub fn contains(&self, peer: PeerId) -> bool {
        match self {
            Self::None => false,
            Self::One(admin) => *admin == peer,
            Self::Many(peers) => peers.contains(&peer),
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = PeerId> {
        let (one, many) = match self {
            Self::None => (None, None),
            Self::One(admin) => (Some(admin), None),
            Self::Many(peers) => (None, Some(peers.iter())),
        };
        one.into_iter().chain(many.into_iter().flatten()).copied()
    }

    pub fn set_role(&mut self, peer: PeerId, is_admin: bool) {
        match self {
            _ if self.contains(peer) == is_admin => {}
            Self::Many(peers) if is_admin => _ = peers.insert(peer),
            Self::Many(peers) => _ = peers.swap_remove(&peer),
            Self::One(admin) if is_admin => *self = Self::Many(Box::new([*admin, peer].into_iter().collect())),
            Self::One(_) => *self = Self::None,
            Self::None => *self = Self::One(peer),
        }
    }
}

impl FromIterator<PeerId> for Admins {
    fn from_iter<I: IntoIterator<Item = PeerId>>(peers: I) -> Self {
        let mut admins = Self::None;
        peers.into_iter().for_each(|peer| admins.set_role(peer, true));
        admins
    }
}

//! The identity of a successor cluster, which continues from the disks of its predecessor and never meets it.
//! See `journal/successor-clusters.md`.

use crate::{Directory, FinalId};

/// Returns the final ID of the successor whose secret has the hash `secret_hash`. Its second half is zero.
pub fn create_successor_id(secret_hash: [u8; 8]) -> FinalId {
    u128::from(u64::from_le_bytes(secret_hash)).to_le_bytes()
}

impl Directory {
    /// Returns the argument of [`create_successor_id`] for this cluster, if it is a successor.
    pub fn get_successor_hash(&self) -> Option<[u8; 8]> {
        u64::try_from(u128::from_le_bytes(self.final_id()?)).ok().map(u64::to_le_bytes)
    }

    /// Returns the final ID, with the restored version as the second half of a successor's. That separates two successors
    /// that were started with one secret.
    pub fn get_handshake_id(&self) -> Option<[u8; 16]> {
        let final_id = u128::from_le_bytes(self.final_id()?);
        let is_successor = self.get_successor_hash().is_some();
        let restored_version = if is_successor { u128::from(self.restored_version()) } else { 0 };
        Some((final_id | restored_version << u64::BITS).to_le_bytes())
    }
}

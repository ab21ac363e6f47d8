//! A fixture for the tests and fuzz targets of the crates that read a directory.

use crate::{Change, HostId};
use listcast_wire::{PeerId, PeerIndex};

/// Returns the admission of a storage peer whose index, ID, address and key derive from `number`.
pub fn create_admission(number: u8, site_name: &str, host_number: u8) -> Change {
    Change::Admit {
        index: PeerIndex(number.into()),
        peer_id: PeerId([number; 16]),
        address: ([192, 0, 2, number], 7000).into(),
        site_name: site_name.into(),
        host: HostId(host_number.into()),
        exchange_key: [number; 32],
        is_storage: true,
    }
}

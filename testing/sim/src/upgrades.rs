//! Rolling upgrades to a next release, which differs only in what it announces.

use listcast_directory::control::OperatorCommand;
use listcast_directory::{Directory, ProtocolRange, Release};

use crate::check::{Promise, Violation};
use crate::history::PeerNumber;
use crate::{Fault, Simulation};

/// Supports the protocol versions of this release, and one more.
pub const NEXT_RELEASE: Release = Release {
    number: [u8::MAX; 3],
    protocols: ProtocolRange { max: Release::CURRENT.protocols.max + 1, ..Release::CURRENT.protocols },
};

impl Simulation {
    /// Installs `release` on `peer`, and sends SIGTERM to its process. [`Fault::Start`] then starts that release.
    pub fn install_release(&mut self, peer: PeerNumber, release: Release) -> Result<(), Violation> {
        self.cluster.machines[peer].release = release;
        self.apply_fault(Fault::Drain(peer))
    }

    /// Makes one attempt, through `peer`, to activate the version of [`NEXT_RELEASE`]. Returns whether it has succeeded.
    pub fn activate_next_version(&mut self, peer: PeerNumber) -> Result<bool, Violation> {
        self.complete_command_through(peer, OperatorCommand::ActivateVersion { version: NEXT_RELEASE.protocols.max })
    }
}

/// Fails if `directory` lists a live peer that does not support its active version.
pub(crate) fn check_active_version(directory: &Directory) -> Result<(), Violation> {
    let version = directory.active_version();
    // Every release supports the first version, and a fleet's directory is too large to scan at each step.
    match (version > Release::CURRENT.protocols.max).then(|| directory.iter_outdated_peers(version).next()).flatten() {
        Some((_, record)) => Promise::NoCrash.fail(format!("{record:?} is live without protocol version {version}")),
        None => Ok(()),
    }
}

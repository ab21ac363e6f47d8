//! Rolling upgrades from earlier releases and to a next one. All run the current code, and differ in what they announce.
//! Until the first attempt to activate the current version, no peer may receive or log a variant that is new in it.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use listcast_directory::control::OperatorCommand;
use listcast_directory::{Directory, ProtocolRange, ProtocolVersion, Release};

use crate::check::{Promise, Violation};
use crate::history::PeerNumber;
use crate::{Fault, Simulation};

const MAX_CHECKED_PEER_COUNT: usize = 32;

/// Supports the protocol versions of this release, and one more.
pub const NEXT_RELEASE: Release = Release {
    number: [u8::MAX; 3],
    protocols: ProtocolRange { max: Release::CURRENT.protocols.max + 1, ..Release::CURRENT.protocols },
};

/// Returns a release whose newest protocol version is `version`.
fn create_earlier_release(version: ProtocolVersion) -> Release {
    Release { number: [0, 0, version], protocols: ProtocolRange { max: version, ..Release::CURRENT.protocols } }
}

/// The variants of the serialized enums of one protocol version, by the enum's name, which several may share.
type KnownVariants = BTreeMap<&'static str, Vec<Vec<&'static str>>>;

static VERSION_4_VARIANTS: LazyLock<KnownVariants> = LazyLock::new(|| parse_enums(include_str!("version_4_enums.txt")));
static VERSION_5_VARIANTS: LazyLock<KnownVariants> = LazyLock::new(|| parse_enums(include_str!("version_5_enums.txt")));

fn parse_enums(text: &'static str) -> KnownVariants {
    let mut enums = KnownVariants::new();
    for (name, variants) in text.lines().filter_map(|line| line.split_once(' ')) {
        enums.entry(name).or_default().push(variants.split(' ').collect());
    }
    enums
}

fn assert_known_variant(known_variants: &KnownVariants, name: &str, index: u32, variant: &str) {
    // A variant may have been renamed. A new enum is reached only through a new variant or an ignored field.
    let is_known = known_variants.get(name).is_none_or(|enums| {
        enums.iter().all(|variants| (index as usize) < variants.len())
            || enums.iter().any(|variants| variants.get(index as usize) == Some(&variant))
    });
    assert!(is_known, "{name}::{variant} was sent or logged although its protocol version is not active");
}

/// Makes a variant that protocol version `version` lacks cause a panic on this thread.
pub(crate) fn forbid_variants_after(version: ProtocolVersion) {
    listcast_wire::set_variant_auditor(match version {
        4 => Some(|name, index, variant| assert_known_variant(&VERSION_4_VARIANTS, name, index, variant)),
        5 => Some(|name, index, variant| assert_known_variant(&VERSION_5_VARIANTS, name, index, variant)),
        _ => None,
    });
}

impl Simulation {
    /// Installs `release` on `peer`, and sends SIGTERM to its process. [`Fault::Start`] then starts that release.
    pub fn install_release(&mut self, peer: PeerNumber, release: Release) -> Result<(), Violation> {
        self.cluster.machines[peer].release = release;
        self.apply_fault(Fault::Drain(peer))
    }

    /// Returns the releases between which the next rolling upgrade moves.
    pub fn get_upgrade_releases(&self) -> [Release; 2] {
        match self.find_newest_directory().map(Directory::active_version) {
            Some(version) if version < Release::CURRENT.protocols.max => {
                [create_earlier_release(version), Release::CURRENT]
            }
            _ => [Release::CURRENT, NEXT_RELEASE],
        }
    }

    /// Makes one attempt, through `peer`, to activate the version of the newer of those. Returns whether it has succeeded.
    pub fn activate_next_version(&mut self, peer: PeerNumber) -> Result<bool, Violation> {
        let version = self.get_upgrade_releases()[1].protocols.max;
        forbid_variants_after(version);
        self.complete_command_through(peer, OperatorCommand::ActivateVersion { version })
    }
}

/// Fails if `directory` lists a live peer that does not support its active version.
pub(crate) fn check_active_version(directory: &Directory) -> Result<(), Violation> {
    let version = directory.active_version();
    // A fleet's directory is too large to scan at each step.
    match (directory.peer_count() <= MAX_CHECKED_PEER_COUNT)
        .then(|| directory.iter_outdated_peers(version).next())
        .flatten()
    {
        Some((_, record)) => Promise::NoCrash.fail(format!("{record:?} is live without protocol version {version}")),
        None => Ok(()),
    }
}

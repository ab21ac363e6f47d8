//! Why a node cannot start or has stopped.

use crate::secret::{MAX_SECRET_FILE_BYTES, MIN_SECRET_BYTES};
use listcast_peer::FatalError;
use std::io;
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::sync::Arc;

/// Why a node cannot start or has stopped. The message includes the cause.
#[derive(Clone, Debug, thiserror::Error)]
#[non_exhaustive]
#[allow(missing_docs, reason = "the messages document the variants and their fields")]
pub enum NodeError {
    #[error("cannot {action} {path:?}: {cause}")]
    File { action: &'static str, path: PathBuf, cause: Arc<io::Error> },
    #[error("cannot {action}: {cause}")]
    System { action: &'static str, cause: Arc<io::Error> },
    #[error("data directory {0:?} is in use by another node")]
    DirectoryInUse(PathBuf),
    #[error("data directory {0:?} is already initialized; `init` runs once per cluster, on an unused directory")]
    AlreadyInitialized(PathBuf),
    #[error(
        "data directory {0:?} has an identity or a storage, but belongs to no cluster: start its node with --seed to \
         join one, or empty it before `init`"
    )]
    DirectoryUsed(PathBuf),
    #[error("secret file {path:?} holds {length} bytes, but a secret needs at least {MIN_SECRET_BYTES}")]
    SecretTooShort { path: PathBuf, length: usize },
    #[error("{0:?} exists; each successor cluster needs a new secret, so name a new file")]
    SecretExists(PathBuf),
    #[error("secret file {0:?} is that of a successor cluster; `init` needs a secret of its own")]
    SuccessorSecret(PathBuf),
    #[error(
        "secret file {0:?} is not from part 1 of a restore of this backup with this number of parts; copy the file that \
         part 1 has generated, and pass the same --id and COUNT"
    )]
    SecretOfOtherRestore(PathBuf),
    #[error(
        "data directory {0:?} belongs to a cluster or has a storage; a restore needs a new one, with at most an identity.key"
    )]
    RestoreOverData(PathBuf),
    #[error(
        "the restore into data directory {0:?} has not finished; repeat `listcast cluster restore`, or empty the directory"
    )]
    RestoreUnfinished(PathBuf),
    #[error(
        "data directory {0:?} was restored from a backup, and the secret is not that of its restore; \
         pass the --secret-file of that `listcast cluster restore` or a rotation of it, or empty the directory"
    )]
    RestoreSecretMismatch(PathBuf),
    #[error(
        "data directory {0:?} belongs to a restored or other successor cluster, and the secret is not that of its \
         restore or recovery; pass that secret, or a rotation of it with the prefix that `listcast secret reload` \
         prints in step 1. To move the node to the original cluster instead, delete all but its identity.key"
    )]
    PredecessorSecret(PathBuf),
    #[error(
        "this cluster is a successor, so the secret in <secret file>.accepted must start with {0} to let the absent \
         peers of its predecessor join"
    )]
    MissingSecretPrefix(String),
    #[error("{0:?} exceeds the limit of {MAX_SECRET_FILE_BYTES} bytes")]
    FileTooLarge(PathBuf),
    #[error("token file {0:?} must hold one non-empty line of visible ASCII; delete it to generate a new token")]
    InvalidToken(PathBuf),
    #[error("identity file {0:?} is damaged; restore it, or empty the data directory to join as a new peer")]
    InvalidIdentity(PathBuf),
    #[error("invalid {name}: {reason}")]
    InvalidOption { name: &'static str, reason: String },
    #[error("cannot listen on UDP address {address}: {cause}")]
    Bind { address: SocketAddr, cause: Arc<io::Error> },
    #[error(
        "data directory {0:?} belongs to no cluster: pass --seed to join one, or run `listcast init` to create one"
    )]
    NoSeeds(PathBuf),
    #[error("{0}")]
    Storage(String),
    #[error(transparent)]
    Fatal(#[from] FatalError),
    #[error("the node has stopped")]
    Stopped,
    #[error("no shard has confirmed the last acks, so their messages may be delivered again")]
    UnsavedAcks,
    #[error("the node's task panicked or its runtime shut down")]
    TaskFailed,
}

impl NodeError {
    /// Returns the `map_err` argument for a failed `action` on `path`.
    pub(crate) fn for_file(action: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File { action, path: path.into(), cause: cause.into() }
    }

    /// Returns the `map_err` argument for a failed system call.
    pub(crate) fn for_system(action: &'static str) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::System { action, cause: cause.into() }
    }
}

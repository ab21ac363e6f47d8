//! Why a backup cannot be taken or used.

use crate::BackupId;
use listcast_group::OperationError;
use std::io;

/// Why a backup cannot be taken or used. The message includes the cause.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages document the variants and their fields")]
pub enum BackupError {
    #[error("cannot {action} {name:?}: {cause}")]
    Store { action: &'static str, name: String, cause: io::Error },
    /// The node has refused a read, and a retry cannot help.
    #[error(transparent)]
    Refused(OperationError),
    /// A retry may help.
    #[error("cannot read {subject}: {cause}")]
    Unavailable { subject: String, cause: String },
    #[error("it holds backups of cluster {stored}, and this is cluster {current}; choose another destination")]
    OtherCluster { stored: String, current: String },
    #[error("the cluster was replaced by a successor during the backup; run the command again")]
    ClusterReplaced,
    #[error("{subject} has {kind} version {version}, which needs a later release of listcast")]
    LaterVersion { subject: String, kind: &'static str, version: u64 },
    #[error("it holds no backup")]
    NoBackup,
    #[error("it holds no backup {0}")]
    UnknownBackup(BackupId),
    #[error("backup {0} is incomplete: it was interrupted, or is still running")]
    Incomplete(BackupId),
    #[error("backup {id} is damaged: {name:?} {problem}")]
    Damaged { id: BackupId, name: String, problem: String },
    #[error("the secret is that of the cluster of backup {0}; each successor needs a new secret, so name a new file")]
    UsedSecret(BackupId),
    #[error("cannot write the data directory: {0}")]
    Target(String),
}

impl BackupError {
    /// Returns the `map_err` argument for a failed `action` on the file `name`.
    pub(crate) fn for_store(action: &'static str, name: &str) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Store { action, name: name.into(), cause }
    }

    pub(crate) fn from_damage(id: BackupId, name: &str, problem: impl ToString) -> Self {
        Self::Damaged { id, name: name.into(), problem: problem.to_string() }
    }
}

//! Why a backup cannot be taken or used.

use crate::BackupId;
use listcast_group::OperationError;
use std::collections::BTreeMap;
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
    #[error(
        "its backup {0} is of another history: a restore or a recovery separates that cluster from this one; choose \
         another destination"
    )]
    OtherHistory(BackupId),
    #[error("backup {id} is abandoned, because another command has meanwhile completed the later backup {later_id}")]
    Superseded { id: BackupId, later_id: BackupId },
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
    /// `problems` has the problem of each damaged file, by its name.
    #[error("backup {id} is damaged: {}", format_problems(problems))]
    Damaged { id: BackupId, problems: BTreeMap<String, String> },
    #[error("cannot write the data directory: {0}")]
    Target(String),
}

impl BackupError {
    /// Returns the `map_err` argument for a failed `action` on the file `name`.
    pub(crate) fn for_store(action: &'static str, name: &str) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Store { action, name: name.into(), cause }
    }

    pub(crate) fn is_not_found(&self) -> bool {
        matches!(self, Self::Store { cause, .. } if cause.kind() == io::ErrorKind::NotFound)
    }

    pub(crate) fn from_damage(id: BackupId, name: &str, problem: impl ToString) -> Self {
        Self::Damaged { id, problems: [(name.into(), problem.to_string())].into() }
    }

    /// Fails if `problems` names a file of the backup `id`.
    pub(crate) fn check_problems(id: BackupId, problems: BTreeMap<String, String>) -> Result<(), Self> {
        problems.is_empty().then_some(()).ok_or(Self::Damaged { id, problems })
    }
}

fn format_problems(problems: &BTreeMap<String, String>) -> String {
    Vec::from_iter(problems.iter().map(|(name, problem)| format!("{name:?} {problem}"))).join("; ")
}

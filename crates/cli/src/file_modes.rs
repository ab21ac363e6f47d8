//! Lets the node's Unix group reach `api.token` and `addresses.json` in a new data directory, and nothing else.

use listcast_auth::Role;
use std::fs::{Permissions, set_permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

/// The paths that the command is about to create, with their modes. An existing one keeps the mode that it has.
pub struct ClientPaths(Vec<(PathBuf, u32)>);

impl ClientPaths {
    /// Must precede the first write to `data_directory`. It makes every later file of this process private.
    pub fn find_absent(data_directory: &Path) -> Self {
        rustix::process::umask(rustix::fs::Mode::from_raw_mode(0o077));
        let paths = [(data_directory.join(Role::Application.token_file_name()), 0o640), (data_directory.into(), 0o710)];
        Self(paths.into_iter().filter(|(path, _)| !path.exists()).collect())
    }

    /// Must follow their creation.
    pub fn set_modes(self) {
        for (path, mode) in self.0.into_iter().filter(|(path, _)| path.exists()) {
            // Some file systems have no modes.
            if let Err(error) = set_permissions(&path, Permissions::from_mode(mode)) {
                tracing::warn!(?path, %error, "cannot let the node's group read api.token");
            }
        }
    }
}

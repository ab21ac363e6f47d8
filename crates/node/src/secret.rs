//! The cluster secret and the API tokens.

use crate::NodeError;
use crate::data_directory::{create_file_if_absent, create_private_directory};
use listcast_auth::{Role, Tokens};
use listcast_peer::ClusterSecret;
use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

pub(crate) const MIN_SECRET_BYTES: usize = 16;
pub(crate) const MAX_SECRET_FILE_BYTES: usize = 64 * 1024;
const TOKEN_FILE: &str = Role::Application.token_file_name();
const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();

/// Returns the bearer token of the local API. Creates `data_directory` and its `api.token` if they are absent.
pub fn load_api_token(data_directory: impl AsRef<Path>) -> Result<String, NodeError> {
    let data_directory = data_directory.as_ref();
    create_private_directory(data_directory)?;
    create_secret_if_absent(&data_directory.join(TOKEN_FILE))?;
    read_api_token(data_directory)
}

/// Returns the tokens of all roles. Creates `data_directory` and their files if they are absent.
pub fn load_tokens(data_directory: impl AsRef<Path>) -> Result<Tokens, NodeError> {
    let mut tokens = Tokens::from([(Role::Application, load_api_token(&data_directory)?)]);
    for role in [Role::Monitor, Role::Dashboard, Role::Operator] {
        let path = data_directory.as_ref().join(role.token_file_name());
        match create_secret_if_absent(&path) {
            Ok(_) => tokens.extend([(role, read_token(path)?)]),
            // A node on a full disk still has data to serve.
            Err(error) => tracing::warn!(%error, "the API has no token for the role {role:?}"),
        }
    }
    Ok(tokens)
}

/// Returns the bearer token in `data_directory`, and creates nothing.
pub fn read_api_token(data_directory: impl AsRef<Path>) -> Result<String, NodeError> {
    read_token(data_directory.as_ref().join(TOKEN_FILE))
}

fn read_token(path: PathBuf) -> Result<String, NodeError> {
    String::from_utf8(read_trimmed_file(&path)?)
        .ok()
        .filter(|token| !token.is_empty() && token.bytes().all(|byte| byte.is_ascii_graphic()))
        .ok_or(NodeError::InvalidToken(path))
}

pub(crate) fn read_secret(path: &Path) -> Result<Vec<u8>, NodeError> {
    let secret = read_trimmed_file(path)?;
    let length = ClusterSecret::count_secret_bytes(&secret);
    if length < MIN_SECRET_BYTES {
        return Err(NodeError::SecretTooShort { path: path.into(), length });
    }
    Ok(secret)
}

/// Writes the secret of a new successor cluster to `path`, which must not exist, and returns its fingerprint. A node
/// that gets this secret leaves its cluster, and joins the successor once [`crate::Node::recover_cluster`] has started it.
pub fn create_successor_secret(path: &Path) -> Result<String, NodeError> {
    let secret = generate_successor_secret()?;
    write_new_secret(path, &secret).map(|()| format_fingerprint(secret.as_bytes()))
}

pub(crate) fn generate_successor_secret() -> Result<String, NodeError> {
    Ok(format!("{}{}", ClusterSecret::SUCCESSOR_PREFIX, hex::encode(generate_random_bytes::<32>()?)))
}

/// Fails if `path` exists.
pub(crate) fn write_new_secret(path: &Path, secret: &str) -> Result<(), NodeError> {
    let is_created = create_file_if_absent(path, &format!("{secret}\n"))?;
    is_created.then_some(()).ok_or_else(|| NodeError::SecretExists(path.into()))
}

pub(crate) fn format_fingerprint(secret: &[u8]) -> String {
    hex::encode(ClusterSecret::from_bytes(secret).compute_fingerprint())
}

/// Writes 256 random bits as hex digits to `path` unless it exists. Returns whether it created the file.
pub(crate) fn create_secret_if_absent(path: &Path) -> Result<bool, NodeError> {
    create_file_if_absent(path, &format!("{}\n", hex::encode(generate_random_bytes::<32>()?)))
}

/// Returns the contents of a small file without a byte order mark and without surrounding white space.
pub(crate) fn read_trimmed_file(path: &Path) -> Result<Vec<u8>, NodeError> {
    let mut contents = Vec::new();
    File::open(path)
        .and_then(|file| file.take(MAX_SECRET_FILE_BYTES as u64 + 1).read_to_end(&mut contents))
        .map_err(NodeError::for_file("read", path))?;
    if contents.len() > MAX_SECRET_FILE_BYTES {
        return Err(NodeError::FileTooLarge(path.into()));
    }
    Ok(contents.strip_prefix(BYTE_ORDER_MARK).unwrap_or(&contents).trim_ascii().to_vec())
}

pub(crate) fn generate_random_bytes<const LENGTH: usize>() -> Result<[u8; LENGTH], NodeError> {
    let mut bytes = [0; LENGTH];
    getrandom::fill(&mut bytes)
        .map_err(std::io::Error::other)
        .map_err(NodeError::for_system("read the system's random source"))?;
    Ok(bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::fs;
    use std::os::unix::fs::PermissionsExt;

    #[test]
    fn line_endings_and_byte_order_mark_are_ignored() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(TOKEN_FILE);
        for contents in ["0123456789abcdef", "0123456789abcdef\n", "\u{feff}0123456789abcdef\r\n\r\n"] {
            fs::write(&path, contents).unwrap();
            assert_eq!(read_secret(&path).unwrap(), b"0123456789abcdef");
            assert_eq!(load_api_token(&directory).unwrap(), "0123456789abcdef");
        }
    }

    #[test]
    fn empty_and_oversized_files_are_rejected() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join(TOKEN_FILE);
        fs::write(&path, "\n").unwrap();
        assert!(matches!(read_secret(&path), Err(NodeError::SecretTooShort { length: 0, .. })));
        assert!(matches!(load_api_token(&directory), Err(NodeError::InvalidToken(_))));
        fs::write(&path, vec![b'x'; MAX_SECRET_FILE_BYTES + 1]).unwrap();
        assert!(matches!(read_secret(&path), Err(NodeError::FileTooLarge(_))));
    }

    #[test]
    fn generated_token_is_private_and_stable() {
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("data");
        assert!(read_api_token(&directory).is_err());
        assert_eq!(load_api_token(&directory).unwrap(), load_api_token(&directory).unwrap());
        assert_eq!(fs::metadata(directory.join(TOKEN_FILE)).unwrap().permissions().mode() & 0o777, 0o600);
    }
}

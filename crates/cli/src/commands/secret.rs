//! `listcast secret`.

use crate::{connection::ConnectionArguments, output::Output};
use listcast_frames::json::SecretBody;
use reqwest::Method;
use std::path::PathBuf;

#[derive(clap::Subcommand)]
pub enum SecretCommand {
    /// Make the node read its secret file again, and FILE.accepted if that exists; print their fingerprints
    Reload(ConnectionArguments),
    /// Write the secret of a successor cluster, for a recovery that may lose data. It needs no node
    CreateSuccessor {
        /// The file to create
        file: PathBuf,
    },
}

pub async fn run_secret(command: SecretCommand, output: Output) -> anyhow::Result<()> {
    let (secret, text) = match command {
        SecretCommand::Reload(connection) => {
            let secret: SecretBody = connection.call_route(Method::POST, "/v1/secret/reload").await?;
            let accepted = secret.accepted_fingerprint.as_deref().unwrap_or("no other");
            let text = format!("sends with {}, and accepts {accepted}", secret.fingerprint);
            (secret, text)
        }
        SecretCommand::CreateSuccessor { file } => {
            let fingerprint = listcast_node::create_successor_secret(&file)?;
            let text = format!(
                "created {file:?} with fingerprint {fingerprint}. Make it the secret of every storage node that is to \
                 continue, start those, and run `listcast cluster recover --accept-data-loss`"
            );
            (SecretBody { fingerprint, accepted_fingerprint: None }, text)
        }
    };
    Ok(output.print_result(&secret, text)?)
}

//! `listcast secret`.

use crate::{connection::ConnectionArguments, output::Output};
use listcast_frames::json::SecretBody;
use reqwest::Method;

#[derive(clap::Subcommand)]
pub enum SecretCommand {
    /// Make the node read its secret file again, and FILE.accepted if that exists; print their fingerprints
    Reload(ConnectionArguments),
}

pub async fn run_secret(SecretCommand::Reload(connection): SecretCommand, output: Output) -> anyhow::Result<()> {
    let secret: SecretBody = connection.call_route(Method::POST, "/v1/secret/reload").await?;
    let accepted = secret.accepted_fingerprint.as_deref().unwrap_or("no other");
    Ok(output.print_result(&secret, format!("sends with {}, and accepts {accepted}", secret.fingerprint))?)
}

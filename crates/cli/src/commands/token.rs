//! `listcast token`.

use crate::{connection::ConnectionArguments, output::Output};
use anyhow::Context;
use listcast_frames::json::{TokenBody, TokenListBody};
use listcast_local_cluster::duration::parse_duration;
use reqwest::Method;
use serde_json::{Value, json};
use std::time::Duration;

#[derive(clap::Subcommand)]
pub enum TokenCommand {
    /// Print a new token that every node accepts; it cannot be shown again
    Create {
        /// The token covers the groups whose names start with this, such as team-a/
        #[arg(long)]
        prefix: String,
        /// Some of send, read, join and admin, separated by commas; no right includes another
        #[arg(long, required = true, value_delimiter = ',')]
        rights: Vec<String>,
        /// The time after which the token is refused, such as 30d [default: never]
        #[arg(long, value_name = "DURATION", value_parser = parse_duration)]
        expires: Option<Duration>,
        #[command(flatten)]
        connection: ConnectionArguments,
    },
    /// List the tokens, without their secrets
    List(ConnectionArguments),
    /// Revoke a token; every node ends its connections within 5 s
    Revoke {
        /// The token's ID, or the token itself
        #[arg(value_parser = parse_id)]
        id: (u64, Option<String>),
        #[command(flatten)]
        connection: ConnectionArguments,
    },
}

/// Returns the ID, and the fingerprint if `text` is the token itself. Other clusters have tokens with that ID too.
fn parse_id(text: &str) -> anyhow::Result<(u64, Option<String>)> {
    let text = text.trim();
    Ok(match listcast_auth::parse_token_id(text) {
        Some(id) => (id, Some(listcast_auth::compute_token_fingerprint(&text.to_ascii_lowercase()))),
        None => {
            (text.parse().ok().context("expected an ID from `token list`, or a token that starts with lct_")?, None)
        }
    })
}

pub(super) fn format_time(time_ms: u64) -> String {
    let time = jiff::Timestamp::from_second((time_ms / 1000) as i64);
    time.map_or_else(|_| "never".to_owned(), |time| time.to_string())
}

pub async fn run_token(command: TokenCommand, output: Output) -> anyhow::Result<()> {
    match command {
        TokenCommand::Create { prefix, rights, expires, connection } => {
            let rights = Vec::from_iter(rights.iter().map(|right| right.trim().to_lowercase()));
            let expires_in_ms = expires.map(|lifetime| u64::try_from(lifetime.as_millis())).transpose()?;
            let body = json!({ "prefix": prefix, "rights": rights, "expires_in_ms": expires_in_ms });
            let token: TokenBody = connection.call_route_with_body(Method::POST, "/v1/tokens", &body).await?;
            output.print_result(&token, token.token.as_deref().context("the node's answer has no token")?)?;
        }
        TokenCommand::List(connection) => {
            let TokenListBody { tokens } = connection.call_route(Method::GET, "/v1/tokens").await?;
            output.print_progress(format!(
                "{:<12}  {:<20}  {:<20}  {:<20}  PREFIX",
                "ID", "RIGHTS", "CREATED", "EXPIRES"
            ))?;
            for token @ TokenBody { id, prefix, rights, .. } in &tokens {
                let [creation, expiry] =
                    [token.created_at_ms, token.expires_at_ms.unwrap_or(u64::MAX)].map(format_time);
                let rights = rights.join(",");
                output
                    .print_result(token, format!("{id:<12}  {rights:<20}  {creation:<20}  {expiry:<20}  {prefix:?}"))?;
            }
        }
        TokenCommand::Revoke { id: (id, fingerprint), connection } => {
            let query = fingerprint.map(|fingerprint| format!("?fingerprint={fingerprint}")).unwrap_or_default();
            let result: Value = connection.call_route(Method::DELETE, &format!("/v1/tokens/{id}{query}")).await?;
            output.print_result(&result, format!("revoked token {id}"))?;
        }
    }
    Ok(())
}

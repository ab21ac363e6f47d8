//! `listcast user`.

use super::token::format_time;
use crate::{connection::ConnectionArguments, output::Output};
use clap::builder::NonEmptyStringValueParser;
use listcast_frames::json::{KickBody, KickListBody};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use serde_json::Value;

#[derive(clap::Subcommand)]
pub enum UserCommand {
    /// Refuse the JWTs that a user has now; every node ends their MQTT connections within 5 s
    Kick(Target),
    /// List the kicked users
    List(ConnectionArguments),
    /// Forget a kick, so that the user's earlier JWTs are accepted until they expire
    Forget(Target),
}

#[derive(clap::Args)]
pub struct Target {
    /// The claim `sub` of the user's JWTs
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    user: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl Target {
    fn format_path(&self) -> String {
        format!("/v1/kicks/{}", utf8_percent_encode(&self.user, NON_ALPHANUMERIC))
    }
}

pub async fn run_user(command: UserCommand, output: Output) -> anyhow::Result<()> {
    let kicks = match command {
        UserCommand::Kick(target) => vec![target.connection.call_route(Method::PUT, &target.format_path()).await?],
        UserCommand::List(connection) => connection.call_route::<KickListBody>(Method::GET, "/v1/kicks").await?.kicks,
        UserCommand::Forget(target) => {
            let result: Value = target.connection.call_route(Method::DELETE, &target.format_path()).await?;
            return Ok(output.print_result(&result, format!("forgot the kick of {:?}", target.user))?);
        }
    };
    output.print_progress(format!("{:<20}  USER", "KICKED"))?;
    for kick @ KickBody { user, kicked_at_ms } in &kicks {
        output.print_result(kick, format!("{:<20}  {user:?}", format_time(*kicked_at_ms)))?;
    }
    Ok(())
}

//! `listcast namespace`.

use crate::{
    connection::ConnectionArguments,
    output::{CommandError, Output},
};
use bytesize::ByteSize;
use clap::builder::NonEmptyStringValueParser;
use listcast_frames::json::{NamespaceBody, NamespaceListBody};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use serde::Serialize;
use serde_json::Value;
use std::str::FromStr;
use std::time::Duration;

/// The node waits up to a minute for the shards to confirm that no group has the prefix.
const MIN_HOME_SITE_TIMEOUT: Duration = Duration::from_secs(75);

#[derive(clap::Subcommand)]
pub enum NamespaceCommand {
    /// Create a namespace, which has all groups whose names start with its prefix
    Create(CreateArguments),
    /// List the namespaces
    List(ConnectionArguments),
    /// Change the settings of a namespace
    Update(SettingsArguments),
    /// Delete a namespace; its groups stay
    Delete(Target),
}

#[derive(clap::Args)]
pub struct Target {
    /// The start of its groups' names, such as team-a/
    #[arg(value_parser = NonEmptyStringValueParser::new())]
    prefix: String,
    #[command(flatten)]
    connection: ConnectionArguments,
}

#[derive(clap::Args, Serialize)]
pub struct SettingsArguments {
    /// The retained bytes of all its groups, such as 20GiB, at which their sends are refused; `default` is no limit
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    #[serde(skip_serializing_if = "Option::is_none")]
    max_bytes: Option<Setting<u64>>,
    /// How many levels of an MQTT topic name its group, or `default`
    #[arg(long, value_name = "N", value_parser = parse_setting::<u8>)]
    #[serde(skip_serializing_if = "Option::is_none")]
    group_levels: Option<Setting<u8>>,
    #[command(flatten)]
    #[serde(skip)]
    target: Target,
}

#[derive(clap::Args, Serialize)]
pub struct CreateArguments {
    /// The site of its groups' primaries. It cannot be changed, and no group may have the prefix yet
    #[arg(long, value_name = "NAME", value_parser = NonEmptyStringValueParser::new())]
    #[serde(skip_serializing_if = "Option::is_none")]
    site: Option<String>,
    #[command(flatten)]
    #[serde(flatten)]
    settings: SettingsArguments,
}

/// A value, or `None` for the default.
type Setting<T> = Option<T>;

fn parse_setting<T: FromStr>(text: &str) -> Result<Setting<T>, T::Err> {
    (text != "default").then(|| text.parse()).transpose()
}

fn parse_size(text: &str) -> Result<Setting<u64>, String> {
    Ok(parse_setting::<ByteSize>(text)?.map(|size| size.as_u64()))
}

impl Target {
    async fn send_body(&self, method: Method, body: &impl Serialize) -> anyhow::Result<NamespaceBody> {
        self.connection.call_route_with_body(method, &self.format_path(), body).await
    }

    fn format_path(&self) -> String {
        format!("/v1/namespaces/{}", utf8_percent_encode(&self.prefix, NON_ALPHANUMERIC))
    }
}

pub async fn run_namespace(command: NamespaceCommand, output: Output) -> anyhow::Result<()> {
    let namespaces = match command {
        NamespaceCommand::Create(mut body) => {
            if body.site.is_some() {
                let connection = &mut body.settings.target.connection;
                *connection = connection.with_answer_timeout(connection.timeout.max(MIN_HOME_SITE_TIMEOUT));
            }
            vec![body.settings.target.send_body(Method::PUT, &body).await?]
        }
        NamespaceCommand::Update(body) => {
            let has_setting = body.max_bytes.is_some() || body.group_levels.is_some();
            anyhow::ensure!(has_setting, CommandError::Usage("expected --max-bytes or --group-levels"));
            vec![body.target.send_body(Method::PATCH, &body).await?]
        }
        NamespaceCommand::List(connection) => {
            connection.call_route::<NamespaceListBody>(Method::GET, "/v1/namespaces").await?.namespaces
        }
        NamespaceCommand::Delete(target) => {
            let result: Value = target.connection.call_route(Method::DELETE, &target.format_path()).await?;
            return Ok(output.print_result(&result, format!("deleted namespace {:?}", target.prefix))?);
        }
    };
    output.print_progress("MAX BYTES   GROUP LEVELS  SITE          PREFIX")?;
    for namespace @ NamespaceBody { prefix, max_bytes, group_levels, site } in &namespaces {
        let max_bytes = max_bytes.map_or("-".to_owned(), |byte_count| ByteSize(byte_count).to_string());
        let group_levels = group_levels.map_or("-".to_owned(), |count| count.to_string());
        let site = site.as_ref().map_or("-".to_owned(), |name| format!("{name:?}"));
        output.print_result(namespace, format!("{max_bytes:<10}  {group_levels:<12}  {site:<12}  {prefix:?}"))?;
    }
    Ok(())
}

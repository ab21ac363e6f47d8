//! The options that select a node.

use anyhow::{Context, bail};
use listcast_client::{Client, ClientOptions, Credentials, ErrorCode, OperationError, Outcome};
use listcast_frames::TOKEN_FILE_NAME;
use reqwest::Method;
use serde::de::DeserializeOwned;
use std::{fs, path::PathBuf, time::Duration};

/// Long enough for a node that was started a moment ago.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
#[command(next_help_heading = "Node")]
pub struct ConnectionArguments {
    /// The data directory of a node on this machine, which holds its API address and token
    #[arg(long = "data-dir", env = "LISTCAST_DATA_DIR", value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// The node's API address, if not that of --data-dir
    #[arg(long, env = "LISTCAST_API", value_name = "HOST:PORT")]
    api: Option<String>,
    /// The API token, with --api
    #[arg(long, env = "LISTCAST_TOKEN", hide_env_values = true, requires = "api")]
    token: Option<String>,
    /// A file that holds the API token, with --api [default: DIR/api.token]
    #[arg(long, env = "LISTCAST_TOKEN_FILE", value_name = "FILE", requires = "api", conflicts_with = "token")]
    token_file: Option<PathBuf>,
    /// The timeout of each operation
    #[arg(long, env = "LISTCAST_TIMEOUT", default_value = "10s", value_parser = humantime::parse_duration)]
    timeout: Duration,
}

impl ConnectionArguments {
    pub async fn connect(&self) -> anyhow::Result<Client> {
        Ok(Client::connect(self.create_options()?).await.map_err(OperationError::from)?)
    }

    pub fn load_credentials(&self) -> anyhow::Result<Credentials> {
        Ok(self.create_options()?.load_credentials().map_err(OperationError::from)?)
    }

    /// Sends one HTTP request without a body. It is never retried: a repeated drain could stop a restarted node.
    pub async fn call_route<T: DeserializeOwned>(&self, method: Method, path: &str) -> anyhow::Result<T> {
        let Credentials { address, token, .. } = self.load_credentials()?;
        let has_effect = !method.is_safe();
        let convert_error = |error: reqwest::Error| {
            let is_unknown = has_effect && !error.is_connect() && !error.is_builder();
            let outcome = if is_unknown { Outcome::Unknown } else { Outcome::Refused };
            let message = format!("no answer from the node at {address}: {}", anyhow::Error::new(error).root_cause());
            OperationError { code: ErrorCode::Unavailable, outcome, message }
        };
        let client = reqwest::Client::builder().no_proxy().timeout(self.timeout).build()?;
        let request = client.request(method, format!("http://{address}{path}")).bearer_auth(token);
        let response = request.send().await.map_err(convert_error)?;
        let (status, body) = (response.status(), response.bytes().await.map_err(convert_error)?);
        let describe_answer = || format!("cannot read the answer from {address}, which has status {status}");
        if !status.is_success() {
            return Err(serde_json::from_slice::<OperationError>(&body).with_context(describe_answer)?.into());
        }
        serde_json::from_slice(&body).with_context(describe_answer)
    }

    fn create_options(&self) -> anyhow::Result<ClientOptions> {
        let mut options = match (&self.api, &self.data_directory) {
            (Some(address), _) => ClientOptions::new(address, self.load_token()?),
            (None, Some(directory)) => ClientOptions::from_data_directory(directory),
            (None, None) => bail!("no node is selected: pass --data-dir, or --api with --token or --token-file"),
        };
        options.timeout = self.timeout;
        options.connect_timeout = CONNECT_TIMEOUT;
        Ok(options)
    }

    fn load_token(&self) -> anyhow::Result<String> {
        let path = match (&self.token, &self.token_file, &self.data_directory) {
            (Some(token), _, _) => return Ok(token.clone()),
            (None, Some(path), _) => path.clone(),
            (None, None, Some(directory)) => directory.join(TOKEN_FILE_NAME),
            (None, None, None) => bail!("--api needs --token, --token-file or --data-dir"),
        };
        fs::read_to_string(&path).with_context(|| format!("cannot read the token file {path:?}"))
    }
}

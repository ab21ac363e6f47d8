//! The options that select a node.

use crate::duration::parse_duration;
use crate::http_client::{HttpConnection, create_unanswered_error, exchange_request};
use anyhow::{Context, bail};
use hyper::{Method, Request, Response, StatusCode, body::Bytes, header::AUTHORIZATION, http::request::Builder};
use listcast_auth::{CHALLENGE_HEADER, ChallengeAnswer, PROOF_HEADER, Role};
use listcast_client::{Client, ClientOptions, ConnectError, Credentials, ErrorCode, OperationError, Outcome};
use listcast_node::has_identity;
use serde::{Serialize, de::DeserializeOwned};
use std::{
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

/// For a data directory that no node has used. It is long enough for one that was started a moment ago.
const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const CONNECT_RETRY_INTERVAL: Duration = Duration::from_millis(50);

#[derive(Clone, clap::Args)]
#[command(next_help_heading = "Node")]
pub struct ConnectionArguments {
    /// The data directory of a node on this machine, which holds its API address and tokens
    #[arg(long = "data-dir", env = "LISTCAST_DATA_DIR", value_name = "DIR")]
    data_directory: Option<PathBuf>,
    /// The node's API address, if not that of --data-dir; https://HOST:PORT selects TLS
    #[arg(long, env = "LISTCAST_API", value_name = "HOST:PORT")]
    api: Option<String>,
    /// A token of the node or of the cluster, with --api
    #[arg(long, env = "LISTCAST_TOKEN", hide_env_values = true, requires = "api")]
    token: Option<String>,
    /// A file that holds a token, with --api [default: the one in --data-dir that the command needs]
    #[arg(long, env = "LISTCAST_TOKEN_FILE", value_name = "FILE", requires = "api", conflicts_with = "token")]
    token_file: Option<PathBuf>,
    /// A PEM file of the certificates to trust with an https:// address [default: those of the system]
    #[arg(long, env = "LISTCAST_CA_FILE", value_name = "FILE", requires = "api")]
    ca_file: Option<PathBuf>,
    /// The timeout of each operation
    #[arg(long, env = "LISTCAST_TIMEOUT", default_value = "10s", value_parser = parse_duration)]
    pub timeout: Duration,
    /// Replaces `timeout` for the answer to an HTTP request, but not for reaching the node.
    #[arg(skip)]
    answer_timeout: Option<Duration>,
    /// Whether the refusal of a node that is running but not ready is final.
    #[arg(skip)]
    skips_readiness_wait: bool,
}

impl ConnectionArguments {
    pub fn with_answer_timeout(&self, timeout: Duration) -> Self {
        Self { answer_timeout: Some(timeout), ..self.clone() }
    }

    pub fn without_readiness_wait(&self) -> Self {
        Self { skips_readiness_wait: true, ..self.clone() }
    }

    /// Connects as the node's peer.
    pub async fn connect(&self) -> anyhow::Result<Client> {
        self.connect_as(Role::Application).await
    }

    pub async fn connect_as(&self, role: Role) -> anyhow::Result<Client> {
        Ok(Client::connect(self.create_options(role)?).await.map_err(OperationError::from)?)
    }

    pub fn load_credentials(&self, role: Role) -> anyhow::Result<Credentials> {
        Ok(self.create_options(role)?.load_credentials().map_err(OperationError::from)?)
    }

    /// Waits until the node's API answers, whether or not its peer is admitted.
    pub async fn wait_until_listening(&self, role: Role) -> anyhow::Result<()> {
        self.call_through_restart(role, async |_| Ok(())).await
    }

    /// Calls `send` with the node's challenge. If the node is down or not ready, repeats each attempt that has had no
    /// effect for as long as [`Self::connect_as`] would, because a node listens before it is admitted.
    async fn call_through_restart<T>(
        &self,
        role: Role,
        send: impl AsyncFn(String) -> anyhow::Result<T>,
    ) -> anyhow::Result<T> {
        let (options, start_time) = (self.create_options(role)?, Instant::now());
        let is_retryable =
            |error: &OperationError| error.code == ErrorCode::Unavailable && error.outcome == Outcome::Refused;
        let mut should_retry = false;
        loop {
            let challenge = self.fetch_challenge(&mut HttpConnection::default(), &options).await;
            should_retry = should_retry
                || challenge.is_err()
                || !(self.skips_readiness_wait || self.is_node_ready(&options).await);
            match async { send(challenge?).await }.await {
                Err(error)
                    if should_retry
                        && error.downcast_ref().is_some_and(is_retryable)
                        && start_time.elapsed() < options.connect_timeout => {}
                result => {
                    return result.map_err(|error| error.downcast().map_or_else(|error| error, convert_connect_error));
                }
            }
            tokio::time::sleep(CONNECT_RETRY_INTERVAL).await;
        }
    }

    async fn probe_path(
        &self,
        connection: &mut HttpConnection,
        options: &ClientOptions,
        request: Builder,
    ) -> anyhow::Result<Response<Bytes>> {
        let credentials = options.load_credentials().map_err(convert_connect_error)?;
        exchange_request(connection, &credentials, self.ca_file.as_deref(), request, Vec::new(), self.timeout).await
    }

    async fn is_node_ready(&self, options: &ClientOptions) -> bool {
        let response = self.probe_path(&mut HttpConnection::default(), options, Request::get("/healthz")).await;
        response.is_ok_and(|response| response.status().is_success())
    }

    async fn fetch_challenge(
        &self,
        connection: &mut HttpConnection,
        options: &ClientOptions,
    ) -> anyhow::Result<String> {
        let response = self.probe_path(connection, options, Request::head("/v1/status")).await?;
        match response.headers().get(CHALLENGE_HEADER).and_then(|value| value.to_str().ok()) {
            Some(challenge) => Ok(challenge.to_owned()),
            None => Err(convert_connect_error(ConnectError::Unverified(options.load_credentials()?.address))),
        }
    }

    /// Sends one HTTP request without fields. It takes effect at most once: a repeated drain could stop a restarted node.
    pub async fn call_route<T: DeserializeOwned>(&self, method: Method, path: &str) -> anyhow::Result<T> {
        self.send_request(method, path, Vec::new()).await
    }

    /// Like [`Self::call_route`], with a JSON body.
    pub async fn call_route_with_body<T: DeserializeOwned>(
        &self,
        method: Method,
        path: &str,
        body: &impl Serialize,
    ) -> anyhow::Result<T> {
        self.send_request(method, path, serde_json::to_vec(body)?).await
    }

    async fn send_request<T: DeserializeOwned>(&self, method: Method, path: &str, body: Vec<u8>) -> anyhow::Result<T> {
        let role = Role::required_for(method.as_str(), path);
        let send = async |challenge| {
            self.send_attempt(&mut HttpConnection::default(), method.clone(), path, body.clone(), role, challenge).await
        };
        serde_json::from_slice(&self.call_through_restart(role, send).await?).context("cannot read the node's answer")
    }

    /// Makes one attempt to post a binary `body`, and returns that of the response.
    pub async fn post_bytes(
        &self,
        connection: &mut HttpConnection,
        path: &str,
        body: Vec<u8>,
    ) -> anyhow::Result<Bytes> {
        let role = Role::required_for(Method::POST.as_str(), path);
        let send = async {
            let challenge = self.fetch_challenge(connection, &self.create_options(role)?).await?;
            self.send_attempt(connection, Method::POST, path, body, role, challenge).await
        };
        send.await.map_err(|error| error.downcast().map_or_else(|error| error, convert_connect_error))
    }

    async fn send_attempt(
        &self,
        connection: &mut HttpConnection,
        method: Method,
        path: &str,
        body: Vec<u8>,
        role: Role,
        challenge: String,
    ) -> anyhow::Result<Bytes> {
        let has_effect = !method.is_safe();
        // The node may have moved, and a process at its old address may have relayed the challenge.
        let credentials = self.load_credentials(role)?;
        let answer = ChallengeAnswer::new(&credentials.token, &challenge);
        let request = Request::builder().method(method).uri(path).header(AUTHORIZATION, &answer.authorization);
        let timeout = self.answer_timeout.unwrap_or(self.timeout);
        let response =
            exchange_request(connection, &credentials, self.ca_file.as_deref(), request, body, timeout).await?;
        let address = credentials.address;
        let (proof, status) = (response.headers().get(PROOF_HEADER), response.status());
        if proof.is_none() && status != StatusCode::UNAUTHORIZED {
            // A proxy may have forwarded the request before it answered by itself.
            let message = format!("the server at {address} answered {status}, and did not prove that it is the node");
            return Err(create_unanswered_error(message, has_effect).into());
        }
        if !proof.is_some_and(|proof| answer.is_valid_proof(proof.as_bytes())) {
            let create_error =
                if status == StatusCode::UNAUTHORIZED { ConnectError::Unauthorized } else { ConnectError::Unverified };
            return Err(OperationError::from(create_error(address)).into());
        }
        let body = response.into_body();
        let describe_answer = || format!("cannot read the answer from {address}, which has status {status}");
        if !status.is_success() {
            return Err(serde_json::from_slice::<OperationError>(&body).with_context(describe_answer)?.into());
        }
        Ok(body)
    }

    pub fn create_options(&self, role: Role) -> anyhow::Result<ClientOptions> {
        let mut options = match (&self.api, &self.data_directory) {
            (Some(address), _) => ClientOptions::new(address, self.load_token(role)?),
            (None, Some(directory)) => ClientOptions::from_data_directory(directory),
            (None, None) => bail!("no node is selected: pass --data-dir, or --api with --token or --token-file"),
        };
        options.role = role;
        options.ca_file = self.ca_file.clone();
        options.timeout = self.timeout;
        let is_unused = |directory: &PathBuf| {
            self.api.is_none() && !directory.join(role.token_file_name()).exists() && !has_identity(directory)
        };
        options.connect_timeout =
            if self.data_directory.as_ref().is_some_and(is_unused) { CONNECT_TIMEOUT } else { self.timeout };
        Ok(options)
    }

    fn load_token(&self, role: Role) -> anyhow::Result<String> {
        let path = match (&self.token, &self.token_file, &self.data_directory) {
            (Some(token), _, _) => return Ok(token.clone()),
            (None, Some(path), _) => path.clone(),
            (None, None, Some(directory)) => directory.join(role.token_file_name()),
            (None, None, None) => bail!("--api needs --token, --token-file or --data-dir"),
        };
        fs::read_to_string(&path).with_context(|| format!("cannot read the token file {path:?}"))
    }
}

fn convert_connect_error(error: ConnectError) -> anyhow::Error {
    OperationError::from(error).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn restored_directory_without_a_token_gets_the_whole_connect_timeout() {
        let (directory, timeout) = (tempfile::tempdir().unwrap(), Duration::from_secs(30));
        let [data_directory, secret_file] = ["data", "secret"].map(|name| directory.path().join(name));
        let token_file = data_directory.join(Role::Operator.token_file_name());
        let arguments = ConnectionArguments {
            data_directory: Some(data_directory.clone()),
            api: None,
            token: None,
            token_file: None,
            ca_file: None,
            timeout,
            answer_timeout: None,
            skips_readiness_wait: false,
        };
        assert_eq!(arguments.create_options(Role::Operator).unwrap().connect_timeout, CONNECT_TIMEOUT);
        let options = listcast_node::InitOptions { data_directory, secret_file, settings: Default::default() };
        listcast_node::init_cluster(options).unwrap();
        fs::remove_file(token_file).unwrap();
        assert_eq!(arguments.create_options(Role::Operator).unwrap().connect_timeout, timeout);
    }
}

//! HTTP/1.1 with persistent connections.

use super::{Answer, Call, json::convert_call};
use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use listcast_client::Credentials;
use listcast_group::Operation;
use serde_json::{Value, json};

/// Each connection has one unanswered request.
const CONNECTION_COUNT: usize = 64;

pub struct HttpInterface {
    client: reqwest::Client,
    credentials: Credentials,
}

impl HttpInterface {
    pub fn new(credentials: Credentials) -> Result<Self> {
        Ok(Self { client: reqwest::Client::builder().no_proxy().tls_certs_only([]).build()?, credentials })
    }

    pub async fn run_calls(&self, calls: Vec<Call>) -> Result<Vec<Answer>> {
        stream::iter(calls).map(|call| self.run_call(call)).buffered(CONNECTION_COUNT).try_collect().await
    }

    async fn run_call(&self, (group, operation): Call) -> Result<Answer> {
        let base_url = format!("http://{}/v1/groups", self.credentials.address);
        let url = format!("{base_url}/{group}");
        let build_read = |url: String| {
            anyhow::Ok(self.client.get(url + &format_query(&convert_call((group.clone(), operation.clone()))?)))
        };
        let request = match &operation {
            Operation::Create { members, is_open } => {
                self.client.put(url).json(&json!({"members": members, "open": is_open}))
            }
            Operation::Delete => self.client.delete(url),
            Operation::Join { peer: Some(peer) } => self.client.put(format!("{url}/members/{peer}")),
            Operation::Leave { peer: Some(peer) } => self.client.delete(format!("{url}/members/{peer}")),
            Operation::ReplaceAdmins { admins, expected_admins } => {
                self.client.put(url + "/admins").json(&json!({"admins": admins, "expected_admins": expected_admins}))
            }
            Operation::Describe => self.client.get(url),
            Operation::ListMembers { .. } => build_read(url + "/members")?,
            Operation::ReadMessages { .. } => build_read(url + "/messages")?,
            Operation::ReadState { .. } => build_read(url + "/state")?,
            Operation::GetReceipts { sequence, .. } => build_read(format!("{url}/receipts/{sequence}"))?,
            Operation::ListGroups(_) => build_read(base_url)?,
            _ if let Some(send) = operation.as_send() => {
                let query = format_query(&json!({"key": send.key, "expected_sequence": send.expected_sequence}));
                let request = self.client.post(format!("{url}/messages{query}")).body(send.payload.clone());
                send.idempotency_key.into_iter().fold(request, |request, key| request.header("idempotency-key", key))
            }
            other => bail!("{other:?} is not measured through HTTP"),
        };
        let response = request.bearer_auth(&self.credentials.token).send().await?;
        let (status, body) = (response.status(), response.bytes().await?);
        ensure!(status.is_success(), "status {status}: {}", String::from_utf8_lossy(&body));
        Ok(serde_json::from_slice(&body)?)
    }
}

/// Returns the query string of the fields that are not part of the path. The benchmark's values need no escaping.
fn format_query(fields: &Value) -> String {
    let parameters: Vec<_> = (fields.as_object().into_iter().flatten())
        .filter(|(name, value)| !value.is_null() && !["op", "group", "sequence"].contains(&name.as_str()))
        .map(|(name, value)| format!("{name}={}", value.to_string().trim_matches('"')))
        .collect();
    format!("?{}", parameters.join("&"))
}

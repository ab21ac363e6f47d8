//! HTTP/1.1 with persistent connections.

use super::{Answer, Call};
use anyhow::{Result, bail, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use listcast_group::Operation;
use listcast_local_cluster::NodeInfo;
use serde_json::json;

/// Each connection has one unanswered request.
const CONNECTION_COUNT: usize = 64;

pub struct HttpInterface {
    client: reqwest::Client,
    node: NodeInfo,
}

impl HttpInterface {
    pub fn new(node: NodeInfo) -> Result<Self> {
        Ok(Self { client: reqwest::Client::builder().no_proxy().build()?, node })
    }

    pub async fn run_calls(&self, calls: Vec<Call>) -> Result<Vec<Answer>> {
        stream::iter(calls).map(|call| self.run_call(call)).buffered(CONNECTION_COUNT).try_collect().await
    }

    async fn run_call(&self, (group, operation): Call) -> Result<Answer> {
        let url = format!("http://{}/v1/groups/{group}", self.node.api_address);
        let request = match operation {
            Operation::Create { members, is_open } => {
                self.client.put(url).body(json!({"members": members, "open": is_open}).to_string())
            }
            Operation::Delete => self.client.delete(url),
            Operation::Join { peer: Some(peer) } => self.client.put(format!("{url}/members/{peer}")),
            Operation::Leave { peer: Some(peer) } => self.client.delete(format!("{url}/members/{peer}")),
            Operation::Send { payload, idempotency_key } => {
                let request = self.client.post(url + "/messages").body(payload);
                idempotency_key.into_iter().fold(request, |request, key| request.header("idempotency-key", key))
            }
            Operation::Describe => self.client.get(url),
            Operation::ListMembers { after, limit } => {
                let after = after.map(|peer| format!("&after={peer}")).unwrap_or_default();
                self.client.get(format!("{url}/members?limit={limit}{after}"))
            }
            other => bail!("{other:?} is not measured through HTTP"),
        };
        let response = request.bearer_auth(&self.node.api_token).send().await?;
        let (status, body) = (response.status(), response.bytes().await?);
        ensure!(status.is_success(), "status {status}: {}", String::from_utf8_lossy(&body));
        Ok(serde_json::from_slice(&body)?)
    }
}

//! Clusters, and plain HTTP, WebSocket and command-line clients that share no code with the product.

use futures_util::{SinkExt, StreamExt};
use listcast_local_cluster::{LocalCluster, LocalClusterOptions, NodeInfo};
use serde_json::{Value, json};
use std::{process::Output, time::Duration};
use tokio::{net::TcpStream, process::Command, time};
use tokio_tungstenite::{
    MaybeTlsStream, WebSocketStream, connect_async_with_config,
    tungstenite::{ClientRequestBuilder, Message},
};

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_listcast");
/// Ends a test that would hang. No test depends on being faster.
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub fn create_options(node_count: u8) -> LocalClusterOptions {
    LocalClusterOptions {
        replica_count: Some(node_count.min(3)),
        write_quorum: Some(node_count.min(2)),
        timeout: TIMEOUT,
        ..LocalClusterOptions::new(EXECUTABLE, node_count.into())
    }
}

pub async fn start_cluster(node_count: u8) -> LocalCluster {
    LocalCluster::start(create_options(node_count)).await.unwrap()
}

pub async fn await_in_time<T>(future: impl Future<Output = T>) -> T {
    time::timeout(TIMEOUT, future).await.expect("the test timed out")
}

pub async fn wait_until(mut condition: impl AsyncFnMut() -> bool) {
    await_in_time(async {
        while !condition().await {
            time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

pub fn create_command(arguments: &[&str]) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command.args(arguments).env_clear().kill_on_drop(true);
    command
}

pub async fn run_command(command: &mut Command) -> Output {
    await_in_time(command.output()).await.unwrap()
}

#[track_caller]
pub fn assert_failure(output: &Output, exit_code: i32, expected_text: &str) {
    let stderr = String::from_utf8_lossy(&output.stderr);
    assert!(stderr.contains(expected_text), "expected {expected_text:?} in {stderr:?}");
    assert_eq!(output.status.code(), Some(exit_code), "{stderr}");
}

#[track_caller]
pub fn assert_refused(body: &Value, code: &str) {
    assert_eq!((&body["code"], &body["outcome"]), (&json!(code), &json!("refused")), "{body}");
    assert!(body["message"].as_str().is_some_and(|message| !message.is_empty()), "{body}");
}

pub struct HttpClient {
    pub node: NodeInfo,
    client: reqwest::Client,
}

impl HttpClient {
    pub fn new(cluster: &LocalCluster, index: usize) -> Self {
        let client = reqwest::Client::builder().no_proxy().timeout(TIMEOUT).build().unwrap();
        Self { node: cluster.get_node(index).unwrap(), client }
    }

    /// Uses the token in the node's file `file_name`.
    pub fn with_token_file(cluster: &LocalCluster, index: usize, file_name: &str) -> Self {
        let mut http = Self::new(cluster, index);
        let token = std::fs::read_to_string(cluster.get_data_directory(index).join(file_name)).unwrap();
        http.node.api_token = token.trim().to_owned();
        http
    }

    /// `route` is a method and a path.
    pub fn build_request(&self, route: &str) -> reqwest::RequestBuilder {
        let (method, path) = route.split_once(' ').unwrap();
        let url = format!("http://{}{path}", self.node.api_address);
        self.client.request(method.parse().unwrap(), url).bearer_auth(&self.node.api_token)
    }

    pub async fn call(&self, route: &str, body: impl Into<reqwest::Body>) -> (u16, Value) {
        send_request(self.build_request(route).body(body)).await
    }

    pub async fn call_ok(&self, route: &str, body: impl Into<reqwest::Body>) -> Value {
        let (status, body) = self.call(route, body).await;
        assert_eq!(status, 200, "{route}: {body}");
        body
    }
}

pub async fn send_request(request: reqwest::RequestBuilder) -> (u16, Value) {
    let response = request.send().await.unwrap();
    (response.status().as_u16(), serde_json::from_slice(&response.bytes().await.unwrap()).unwrap())
}

pub struct JsonSocket(pub WebSocketStream<MaybeTlsStream<TcpStream>>);

impl JsonSocket {
    pub async fn connect(cluster: &LocalCluster, index: usize) -> Self {
        Self::connect_to(&cluster.get_node(index).unwrap()).await
    }

    pub async fn connect_to(node: &NodeInfo) -> Self {
        let request = ClientRequestBuilder::new(format!("ws://{}/v1/stream", node.api_address).parse().unwrap())
            .with_header("Authorization", format!("Bearer {}", node.api_token));
        Self(connect_async_with_config(request, None, true).await.unwrap().0)
    }

    pub async fn write_frame(&mut self, frame: impl ToString) {
        await_in_time(self.0.send(Message::text(frame.to_string()))).await.unwrap();
    }

    pub async fn read_frame(&mut self) -> Value {
        loop {
            let message = await_in_time(self.0.next()).await.unwrap().unwrap();
            if !message.is_pong() {
                return serde_json::from_str(message.to_text().unwrap()).unwrap();
            }
        }
    }

    /// Returns the next message, after any membership events.
    pub async fn read_message(&mut self) -> Value {
        loop {
            let frame = self.read_frame().await;
            if frame["type"] != "joined" && frame["type"] != "left" {
                assert_eq!(frame["type"], "message", "{frame}");
                return frame;
            }
        }
    }

    /// Writes a request and returns the next frame.
    pub async fn call(&mut self, frame: impl ToString) -> Value {
        self.write_frame(frame).await;
        self.read_frame().await
    }

    pub async fn call_ok(&mut self, mut frame: Value) -> Value {
        frame["id"] = json!(1);
        let answer = self.call(&frame).await;
        assert_eq!((&answer["type"], &answer["id"]), (&json!("result"), &json!(1)), "{answer}");
        answer
    }
}

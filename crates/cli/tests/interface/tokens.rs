//! The rights of the three tokens, and what a command tells a server that is not its node.

use crate::support::{HttpClient, assert_failure, assert_refused, create_command, run_command, start_cluster};
use serde_json::json;
use std::{
    fs,
    sync::{Arc, Mutex},
};
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    net::{TcpListener, UnixListener},
};

const TOKEN_FILES: [&str; 3] = ["monitor.token", "api.token", "operator.token"];

#[tokio::test]
async fn each_token_has_only_its_own_rights() {
    let cluster = start_cluster(1).await;
    let [monitor, application, operator] = TOKEN_FILES.map(|name| HttpClient::with_token_file(&cluster, 0, name));
    application.call_ok("PUT /v1/groups/messages", "").await;
    operator.call_ok("POST /v1/groups/messages/messages", "a").await;
    for path in ["/metrics", "/v1/status", "/v1/cluster", "/v1/peers", "/v1/groups/messages"] {
        assert_eq!(monitor.build_request(&format!("GET {path}")).send().await.unwrap().status(), 200, "{path}");
    }

    for path in ["/v1/kicks", "/v1/tokens", "/v1/namespaces"] {
        assert_eq!(monitor.call(&format!("GET {path}"), "").await.0, 403, "{path}");
    }

    let description = monitor.call_ok("GET /v1/openapi.json", "").await;
    let mut operator_route_count = 0;
    for (path, methods) in description["paths"].as_object().unwrap() {
        let has_payloads = path.ends_with("/messages") || path.ends_with("/state");
        for method in methods.as_object().unwrap().keys().filter(|method| *method != "get" || has_payloads) {
            let route = format!("{} {}", method.to_uppercase(), path.replace("{name}", "messages"));
            let is_operator_route = !path.starts_with("/v1/groups") && path != "/v1/unread-counts";
            operator_route_count += usize::from(is_operator_route);
            for http in [&monitor].into_iter().chain(is_operator_route.then_some(&application)) {
                let (status, body) = http.call(&route, "").await;
                assert_eq!(status, 403, "{route}: {body}");
                assert_refused(&body, "forbidden");
            }
        }
    }
    assert!(operator_route_count >= 4);
    operator.call_ok("POST /v1/secret/reload", "").await;
    assert_eq!(monitor.call_ok("GET /v1/groups/messages", "").await["last_sequence"], 1);
}

#[tokio::test]
async fn token_file_may_have_a_byte_order_mark() {
    let cluster = start_cluster(1).await;
    let (node, path) = (cluster.get_node(0).unwrap(), cluster.directory().join("token.txt"));
    fs::write(&path, format!("\u{feff}{}\r\n", node.api_token)).unwrap();
    let mut command = create_command(&["status", "--api", &node.api_address.to_string(), "--token-file"]);
    assert!(run_command(command.arg(path)).await.status.success());
}

/// Records a request, and answers with a challenge and a success, but without a valid proof.
async fn serve_mock_request(mut stream: impl AsyncRead + AsyncWrite + Unpin, requests: &Mutex<String>) {
    let mut buffer = [0; 4096];
    let length = stream.read(&mut buffer).await.unwrap_or(0);
    requests.lock().unwrap().push_str(&String::from_utf8_lossy(&buffer[..length]));
    let headers = "listcast-challenge: 0.0\r\nlistcast-proof: 00\r\nconnection: close\r\ncontent-length: 2";
    let _ = stream.write_all(format!("HTTP/1.1 200 OK\r\n{headers}\r\n\r\n{{}}").as_bytes()).await;
}

#[cfg(target_os = "linux")]
#[tokio::test]
async fn other_server_on_the_addresses_of_a_stopped_node_gets_no_token() {
    let directory = tempfile::tempdir().unwrap();
    let socket_name = format!("listcast-test-{}", std::process::id());
    let tcp_listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let unix_listener = UnixListener::bind(format!("\0{socket_name}")).unwrap();
    let address = tcp_listener.local_addr().unwrap();
    let addresses = json!({ "listen": address, "api": address, "api_socket": socket_name });
    fs::write(directory.path().join("addresses.json"), addresses.to_string()).unwrap();
    TOKEN_FILES.iter().for_each(|name| fs::write(directory.path().join(name), "private-token").unwrap());
    let requests = Arc::new(Mutex::new(String::new()));
    let recorded_requests = requests.clone();
    tokio::spawn(async move {
        loop {
            tokio::select! {
                Ok((stream, _)) = tcp_listener.accept() => serve_mock_request(stream, &requests).await,
                Ok((stream, _)) = unix_listener.accept() => serve_mock_request(stream, &requests).await,
            }
        }
    });
    // `send` uses the abstract socket, and `peer drain` uses TCP.
    for arguments in [&["send", "room", "a"][..], &["peer", "drain"]] {
        let output = run_command(create_command(arguments).env("LISTCAST_DATA_DIR", directory.path())).await;
        let text = std::mem::take(&mut *recorded_requests.lock().unwrap());
        assert!(text.contains("/v1/") && !text.contains("private-token"), "{text}");
        assert_failure(&output, 3, "did not prove");
    }
}

#[tokio::test]
async fn error_of_a_proxy_leaves_the_outcome_of_a_change_unknown() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = listener.local_addr().unwrap().to_string();
    tokio::spawn(async move {
        while let Ok((mut stream, _)) = listener.accept().await {
            let _ = stream.read(&mut [0; 4096]).await;
            let headers = "listcast-challenge: 0.0\r\nconnection: close\r\ncontent-length: 0";
            let _ = stream.write_all(format!("HTTP/1.1 504 Gateway Timeout\r\n{headers}\r\n\r\n").as_bytes()).await;
        }
    });
    for (arguments, exit_code) in [(["secret", "reload"], 4), (["peer", "drain"], 4), (["peer", "list"], 3)] {
        let options = ["--api", &address, "--token", "token", "--timeout", "2s"];
        assert_failure(&run_command(create_command(&arguments).args(options)).await, exit_code, "504");
    }
}

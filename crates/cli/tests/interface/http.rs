//! The HTTP routes.

use crate::support::{HttpClient, JsonSocket, assert_refused, send_request, start_cluster};
use serde_json::json;
use std::net::UdpSocket;

#[tokio::test]
async fn group_lifecycle_follows_the_membership_rules() {
    let cluster = start_cluster(3).await;
    let (admin, other) = (HttpClient::new(&cluster, 0), HttpClient::new(&cluster, 1));
    let other_id = cluster.get_peer_id(1).await.unwrap();
    admin.call_ok("PUT /v1/groups/room", r#"{"members": [], "open": false}"#).await;
    assert_refused(&other.call("PUT /v1/groups/room", "{}").await.1, "group_exists");
    assert_refused(&other.call("POST /v1/groups/room/messages", "a").await.1, "not_member");
    assert_refused(&other.call("PUT /v1/groups/room/members/self", "").await.1, "forbidden");
    assert_eq!(admin.call_ok("POST /v1/groups/room/messages", "").await, json!({"sequence": 1}));

    let join = format!("PUT /v1/groups/room/members/{}", other_id.to_string().to_uppercase());
    for _ in 0..2 {
        assert_eq!(admin.call_ok(&join, "").await, json!({"first_sequence": 2}));
        let send = other.build_request("POST /v1/groups/room/messages").header("Idempotency-Key", "key");
        assert_eq!(send_request(send.body(vec![0; 4096])).await, (200, json!({"sequence": 2})));
    }
    let group = other.call_ok("GET /v1/groups/room", "").await;
    assert_eq!((&group["member_count"], &group["last_sequence"]), (&json!(1), &json!(2)));
    for _ in 0..2 {
        assert_eq!(other.call_ok("DELETE /v1/groups/room/members/self", "").await, json!({"last_sequence": 2}));
    }

    assert_refused(&other.call("DELETE /v1/groups/room", "").await.1, "forbidden");
    admin.call_ok(&format!("PUT /v1/groups/room/admins/{other_id}"), "").await;
    other.call_ok("DELETE /v1/groups/room", "").await;
    assert_refused(&admin.call("GET /v1/groups/room", "").await.1, "group_not_found");
    admin.call_ok("PUT /v1/groups/room", "").await;
    assert_eq!(admin.call_ok("POST /v1/groups/room/messages", "").await, json!({"sequence": 3}));
}

#[tokio::test]
async fn percent_encoded_names_match_the_names_in_frames() {
    let cluster = start_cluster(1).await;
    let (http, mut socket) = (HttpClient::new(&cluster, 0), JsonSocket::connect(&cluster, 0).await);
    for name in ["a/b", "a%2Fb", "a/members", "100% + ?#", "caf\u{e9} \u{1f600}", "\0\n", &"x".repeat(255)] {
        let encoded: String = name.bytes().map(|byte| format!("%{byte:02X}")).collect();
        socket.call_ok(json!({"op": "create", "group": name})).await;
        assert_eq!(http.call_ok(&format!("POST /v1/groups/{encoded}/messages"), "").await, json!({"sequence": 1}));
    }
}

#[tokio::test]
async fn members_of_a_large_group_are_listed_in_pages() {
    let cluster = start_cluster(3).await;
    let http = HttpClient::new(&cluster, 2);
    let members: Vec<_> = (1..=45_000).map(|index| format!("{index:032x}")).collect();
    http.call_ok("PUT /v1/groups/large", json!({"members": members}).to_string()).await;
    let (mut listed, mut after) = (Vec::new(), Some(String::new()));
    while let Some(query) = after {
        let page = http.call_ok(&format!("GET /v1/groups/large/members?limit=10000{query}"), "").await;
        for member in page["members"].as_array().unwrap() {
            assert_eq!(member["cursor"], 0);
            listed.push(member["peer_id"].as_str().unwrap().to_owned());
        }
        after = page["next_after"].as_str().map(|peer| format!("&after={peer}"));
    }
    assert!(listed == members);
}

#[tokio::test]
async fn bad_requests_are_refused_in_the_documented_shape() {
    let cluster = start_cluster(1).await;
    let http = HttpClient::new(&cluster, 0);
    http.call_ok("PUT /v1/groups/room", "").await;
    let long_name = format!("GET /v1/groups/{}", "x".repeat(256));
    let cases = [
        ("POST /v1/groups/room/messages", "x".repeat(4097), 413, "payload_too_large"),
        ("POST /v1/groups/room/messages", "x".repeat(20 << 20), 413, "payload_too_large"),
        ("POST /v1/groups/absent/messages", String::new(), 404, "group_not_found"),
        ("POST /v1/groups/room/messages?timeout_ms=0", String::new(), 400, "invalid_request"),
        ("PUT /v1/groups/new", "{\"members\": [".into(), 400, "invalid_request"),
        ("PUT /v1/groups/new", "{\"members\": [\"abc\"]}".into(), 400, "invalid_request"),
        ("PUT /v1/groups/new", "[]".into(), 400, "invalid_request"),
        ("PUT /v1/groups/room/members/abc", String::new(), 400, "invalid_request"),
        ("GET /v1/groups/room/members?limit=x", String::new(), 400, "invalid_request"),
        ("GET /v1/groups/room/members?limit=0", String::new(), 400, "invalid_request"),
        ("GET /v1/groups/%zz", String::new(), 400, "invalid_request"),
        ("GET /v1/groups/%ff", String::new(), 400, "invalid_request"),
        (&long_name, String::new(), 400, "invalid_request"),
        ("GET /v1/stream", String::new(), 400, "invalid_request"),
        ("GET /v1/absent", String::new(), 404, "invalid_request"),
        ("POST /v1/status", String::new(), 405, "invalid_request"),
    ];
    for (route, request_body, expected_status, code) in cases {
        let (status, body) = http.call(route, request_body).await;
        assert_eq!(status, expected_status, "{route}: {body}");
        assert_refused(&body, code);
    }
    assert_eq!(http.call_ok("POST /v1/groups/room/messages", "").await, json!({"sequence": 1}));
}

#[tokio::test]
async fn every_route_but_the_health_check_needs_the_token() {
    let cluster = start_cluster(1).await;
    let mut http = HttpClient::new(&cluster, 0);
    let token = http.node.api_token.clone();
    for wrong_token in [String::new(), token[1..].to_owned(), format!("{token}0")] {
        http.node.api_token = wrong_token;
        http.call_ok("GET /healthz", "").await;
        for route in ["GET /metrics", "GET /v1/status", "PUT /v1/groups/room", "GET /v1/stream", "GET /absent"] {
            let (status, body) = http.call(route, "").await;
            assert_eq!(status, 401, "{route}");
            assert_refused(&body, "unauthorized");
        }
    }
}

#[tokio::test]
async fn metrics_and_description_cover_the_api() {
    let cluster = start_cluster(1).await;
    let http = HttpClient::new(&cluster, 0);
    http.call("POST /v1/groups/private-name/messages", "").await;
    let metrics = cluster.get_text(0, "/metrics").await.unwrap();
    assert!(metrics.contains("listcast_request_duration_seconds_count{operation=\"send\"} 1\n"), "{metrics}");
    assert!(metrics.contains("code=\"group_not_found\"") && !metrics.contains("private-name"), "{metrics}");
    for line in metrics.lines().filter(|line| !line.starts_with('#')) {
        let (name, value) = line.split_once(' ').unwrap();
        let name = name.split('{').next().unwrap();
        assert!(name.bytes().all(|byte| byte.is_ascii_alphanumeric() || byte == b'_'), "{line}");
        assert!(value.parse::<f64>().is_ok(), "{line}");
    }

    let description = http.call_ok("GET /v1/openapi.json", "").await;
    // A drain would stop the node. The operations tests call that route.
    for (path, methods) in description["paths"].as_object().unwrap().iter().filter(|(path, _)| *path != "/v1/drain") {
        for (method, operation) in methods.as_object().unwrap() {
            let parameters = operation["parameters"].as_array().into_iter().flatten();
            assert_eq!(parameters.filter(|parameter| parameter["in"] == "path").count(), path.matches('{').count());
            let route = format!("{} {}", method.to_uppercase(), path.replace("{name}", "a").replace("{peer}", "self"));
            let response = http.build_request(&route).send().await.unwrap();
            assert!(response.status() != 405 && !response.text().await.unwrap().contains("no route"), "{route}");
        }
    }
}

#[tokio::test]
async fn malformed_datagrams_do_not_disturb_a_node() {
    let cluster = start_cluster(1).await;
    let http = HttpClient::new(&cluster, 0);
    http.call_ok("PUT /v1/groups/room", "").await;
    let socket = UdpSocket::bind("127.0.0.1:0").unwrap();
    for byte in 0..=u8::MAX {
        for length in [0, 1, 17, 200, 1400, 3000] {
            socket.send_to(&vec![byte; length], http.node.listen_address).unwrap();
        }
    }
    assert_eq!(http.call_ok("POST /v1/groups/room/messages", "").await, json!({"sequence": 1}));
}

#[tokio::test]
async fn unknown_fields_and_query_parameters_are_refused_by_name() {
    let cluster = start_cluster(1).await;
    let http = HttpClient::new(&cluster, 0);
    http.call_ok("PUT /v1/groups/room?timeout_ms=60000", "").await;
    for (route, request_body, name) in [
        ("PUT /v1/groups/new", r#"{"is_open": true}"#, "is_open"),
        ("PUT /v1/groups/new?open=true", "", "open"),
        ("POST /v1/groups/room/messages?idempotency_key=1", "a", "idempotency_key"),
        ("GET /v1/groups/room/members?limit=1&offset=1", "", "offset"),
        ("GET /v1/peers?site=east", "", "site"),
    ] {
        let (_, body) = http.call(route, request_body).await;
        assert_refused(&body, "invalid_request");
        assert!(body["message"].as_str().unwrap().contains(name), "{route}: {body}");
    }
    assert_refused(&http.call("GET /v1/groups/new", "").await.1, "group_not_found");
    assert_eq!(http.call_ok("GET /v1/groups/room", "").await["last_sequence"], 0);
}

#[tokio::test]
async fn route_without_a_body_refuses_any_field_and_has_no_effect() {
    let cluster = start_cluster(1).await;
    let http = HttpClient::with_token_file(&cluster, 0, "operator.token");
    http.call_ok("PUT /v1/groups/room", "").await;
    http.call_ok("PUT /v1/groups/room/members/self", "{}").await;
    http.call_ok("POST /v1/groups/room/messages", "hi").await;

    let description = http.call_ok("GET /v1/openapi.json", "").await;
    let mut routes = Vec::new();
    for (path, methods) in description["paths"].as_object().unwrap() {
        let path = path.replace("{name}", "room").replace("{peer}", "self");
        let operations = methods.as_object().unwrap().iter().filter(|(_, value)| value["requestBody"].is_null());
        routes.extend(operations.map(|(method, _)| format!("{} {path}", method.to_uppercase())));
    }
    assert!(routes.contains(&"POST /v1/groups/room/purge".to_owned()), "{routes:?}");
    for route in &routes {
        let (_, body) = http.call(route, r#"{"through": 1}"#).await;
        assert_refused(&body, "invalid_request");
        assert!(body["message"].as_str().unwrap().contains("`through`"), "{route}: {body}");
        assert_refused(&http.call(route, "through=1").await.1, "invalid_request");
    }

    let group = http.call_ok("GET /v1/groups/room", "").await;
    assert_eq!(json!([group["member_count"], group["retained_message_count"]]), json!([1, 1]));
    assert_eq!(http.call_ok("POST /v1/groups/room/purge", " {}\n").await, json!({"last_sequence": 1}));
}

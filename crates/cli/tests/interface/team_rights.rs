//! Every operation against every right of a cluster's token, inside and outside its prefix.
//!
//! The operations come from the node itself: from its OpenAPI description, and from its error for an unknown `op`. So the
//! tests fail if one has no row here.

use crate::support::{HttpClient, JsonSocket, start_cluster};
use crate::teams::{create_token, read_peer_id, use_token};
use listcast_local_cluster::LocalCluster;
use serde_json::{Value, json};
use std::collections::BTreeSet;

const ALL_RIGHTS: &str = "send read join admin";

/// A route, its body, and the rights of which it needs one. `OTHER` is another peer. Other routes take no team's token.
const ROUTES: &[(&str, &str, &str)] = &[
    ("PUT /v1/groups/{name}", "", "admin"),
    ("GET /v1/groups/{name}", "", "read admin"),
    ("PATCH /v1/groups/{name}", r#"{"history_ms":1}"#, "admin"),
    ("DELETE /v1/groups/{name}", "", "admin"),
    ("GET /v1/groups/{name}/backlog", "", "read admin"),
    ("GET /v1/groups/{name}/members", "", "read admin"),
    ("PUT /v1/groups/{name}/members/self", "", "join admin"),
    ("PUT /v1/groups/{name}/members/OTHER", "", "admin"),
    ("DELETE /v1/groups/{name}/members/self", "", "join admin"),
    ("DELETE /v1/groups/{name}/members/OTHER", "", "admin"),
    ("PUT /v1/groups/{name}/admins/self", "", "admin"),
    ("DELETE /v1/groups/{name}/admins/self", "", "admin"),
    ("PUT /v1/groups/{name}/admins", r#"{"admins":["OTHER"]}"#, "admin"),
    ("POST /v1/groups/{name}/messages?key=key", "payload", "send"),
    ("GET /v1/groups/{name}/messages", "", "read"),
    ("GET /v1/groups/{name}/messages?before=latest", "", "read"),
    ("POST /v1/unread-counts", r#"{"groups":["{name}"]}"#, "read"),
    ("DELETE /v1/groups/{name}/messages/1", "", "admin"),
    ("GET /v1/groups/{name}/state", "", "read"),
    ("GET /v1/groups/{name}/receipts/1", "", "read"),
    ("POST /v1/groups/{name}/purge", "", "admin"),
    ("GET /v1/groups/{name}/trace", "", "read admin"),
    ("GET /v1/groups?prefix={name}", "", "read admin"),
    ("GET /v1/groups?prefix={name}&member=OTHER", "", "read admin"),
    ("GET /v1/status", "", ALL_RIGHTS),
];

/// A frame, and the rights of which it needs one. A frame with an `id` is answered.
const FRAMES: &[(&str, &str)] = &[
    (r#""op":"create","id":1,"group":"{name}""#, "admin"),
    (r#""op":"show","id":1,"group":"{name}""#, "read admin"),
    (r#""op":"update","id":1,"group":"{name}","history_ms":1"#, "admin"),
    (r#""op":"delete","id":1,"group":"{name}""#, "admin"),
    (r#""op":"backlog","id":1,"group":"{name}""#, "read admin"),
    (r#""op":"members","id":1,"group":"{name}""#, "read admin"),
    (r#""op":"join","id":1,"group":"{name}""#, "join admin"),
    (r#""op":"join","id":1,"group":"{name}","peer":"OTHER""#, "admin"),
    (r#""op":"join","id":1,"group":"{name}","create":true"#, "admin"),
    (r#""op":"leave","id":1,"group":"{name}""#, "join admin"),
    (r#""op":"leave","id":1,"group":"{name}","peer":"OTHER""#, "admin"),
    (r#""op":"set_admin","id":1,"group":"{name}","peer":"self","admin":true"#, "admin"),
    (r#""op":"replace_admins","id":1,"group":"{name}","admins":["OTHER"]"#, "admin"),
    (r#""op":"send","id":1,"group":"{name}","key":"key","payload":"AA==""#, "send"),
    (r#""op":"messages","id":1,"group":"{name}""#, "read"),
    (r#""op":"unread_counts","id":1,"cursors":{"team-a/other":0,"{name}":0}"#, "read"),
    (r#""op":"delete_message","id":1,"group":"{name}","sequence":1"#, "admin"),
    (r#""op":"state","id":1,"group":"{name}""#, "read"),
    (r#""op":"receipts","id":1,"group":"{name}","sequence":1"#, "read"),
    (r#""op":"purge","id":1,"group":"{name}""#, "admin"),
    (r#""op":"trace","id":1,"group":"{name}""#, "read admin"),
    (r#""op":"groups","id":1,"prefix":"{name}""#, "read admin"),
    (r#""op":"ack","id":1,"group":"{name}","sequence":1"#, "read"),
    (r#""op":"ack","group":"{name}","sequence":1"#, "read"),
    (r#""op":"flush_acks","id":1"#, "read"),
    (r#""op":"flush_acks","id":1,"groups":["{name}"]"#, "read"),
    (r#""op":"cursors","cursors":{"team-a/room":0}"#, "read"),
    (r#""op":"release","group":"{name}""#, "read"),
    (r#""op":"credit","credit":1"#, "read"),
    (r#""op":"subscribe","id":1,"takeover":true"#, "read"),
    (r#""op":"subscribe","id":1,"takeover":true,"prefix":"{name}","shared":true"#, "read"),
    (r#""op":"subscribe","id":1,"takeover":true,"cursors":{"{name}":0}"#, "read"),
    (r#""op":"unsubscribe","id":1"#, "read"),
    (r#""op":"hello","id":1"#, ALL_RIGHTS),
    (r#""op":"session","id":1"#, ALL_RIGHTS),
    (r#""op":"clock","id":1"#, ALL_RIGHTS),
    (r#""op":"heartbeat","id":1"#, ALL_RIGHTS),
    (r#""op":"status","id":1"#, ALL_RIGHTS),
    (r#""op":"cluster","id":1"#, ""),
];

/// A token, and the prefix of the groups that it is tried on.
struct Column {
    rights: &'static str,
    http: HttpClient,
    group_prefix: &'static str,
}

/// The tokens are used on node 0. Node 1 creates the groups, so node 0 is a member but no admin.
struct Matrix {
    cluster: LocalCluster,
    owner: HttpClient,
    peer_ids: [Value; 2],
    columns: Vec<Column>,
}

impl Matrix {
    async fn start() -> Self {
        let (cluster, mut columns) = (start_cluster(2).await, Vec::new());
        let complements = ["read join admin", "send join admin", "send read admin", "send read join"];
        let inside = ALL_RIGHTS.split(' ').chain(complements).map(|rights| (rights, "team-a/"));
        for (rights, group_prefix) in
            inside.chain(["team-b/", "team-a", "other/team-a/"].map(|prefix| (ALL_RIGHTS, prefix)))
        {
            let token = create_token(&cluster, "team-a/", rights).await;
            columns.push(Column { rights, http: use_token(&cluster, 0, &token), group_prefix });
        }
        let peer_ids = [read_peer_id(&cluster, 0).await, read_peer_id(&cluster, 1).await];
        Self { peer_ids, owner: HttpClient::new(&cluster, 1), cluster, columns }
    }

    /// Returns `template` for a new group, and whether the token of `column` may use it.
    async fn prepare_cell(&self, column: &Column, template: &str, required_rights: &str) -> (String, bool) {
        let name = format!("{}{}", column.group_prefix, take_group_number());
        let path = format!("/v1/groups/{}", name.replace('/', "%2F"));
        if !template.starts_with("PUT /v1/groups/{name} ") && !template.contains(r#""create""#) {
            let settings = json!({"members": [self.peer_ids[0]], "compact": true});
            self.owner.call_ok(&format!("PUT {path}"), settings.to_string()).await;
            self.owner.call_ok(&format!("POST {path}/messages?key=key"), "payload").await;
        }
        let is_inside = column.group_prefix == "team-a/" || !template.contains("{name}");
        let has_right = column.rights.split(' ').any(|right| required_rights.split(' ').any(|other| other == right));
        let text = template.replace("/v1/groups/{name}", &path).replace("{name}", &name);
        (text.replace("OTHER", self.peer_ids[1].as_str().unwrap()), is_inside && has_right)
    }
}

fn take_group_number() -> usize {
    static GROUP_COUNT: std::sync::atomic::AtomicUsize = std::sync::atomic::AtomicUsize::new(0);
    GROUP_COUNT.fetch_add(1, std::sync::atomic::Ordering::Relaxed)
}

#[tokio::test]
async fn each_route_needs_its_right_and_a_name_in_the_prefix() {
    let matrix = Matrix::start().await;
    for column in &matrix.columns {
        for (route, body, required_rights) in ROUTES {
            let (request, is_allowed) = matrix.prepare_cell(column, &format!("{route} {body}"), required_rights).await;
            let (route, body) = request.rsplit_once(' ').unwrap();
            let (status, answer) = column.http.call(route, body.to_owned()).await;
            assert_eq!(status, if is_allowed { 200 } else { 403 }, "{route} with {:?}: {answer}", column.rights);
        }
    }

    let http = &matrix.columns.last().unwrap().http;
    let normalize =
        |route: &str| route.split('?').next().unwrap().replace("self", "{peer}").replace("/1", "/{sequence}");
    let listed_routes = BTreeSet::from_iter(ROUTES.iter().map(|(route, ..)| normalize(route)));
    for (path, methods) in http.call_ok("GET /v1/openapi.json", "").await["paths"].as_object().unwrap() {
        for route in methods.as_object().unwrap().keys().map(|method| format!("{} {path}", method.to_uppercase())) {
            if !listed_routes.contains(&route) && !["/livez", "/healthz", "/v1/stream"].contains(&path.as_str()) {
                assert!(!path.starts_with("/v1/groups"), "{route} has no row in ROUTES");
                assert_eq!(http.call(&route, "").await.0, 403, "{route}");
            }
        }
    }
}

#[tokio::test]
async fn each_frame_needs_its_right_and_a_name_in_the_prefix() {
    let matrix = Matrix::start().await;
    let error = JsonSocket::connect(&matrix.cluster, 0).await.call(json!({"op": "unknown"})).await;
    let names = error["message"].as_str().unwrap().split_once("expected one of").unwrap().1.split('`');
    let names = BTreeSet::from_iter(names.skip(1).step_by(2));
    assert_eq!(names, FRAMES.iter().map(|(fields, _)| fields.split('"').nth(3).unwrap()).collect());

    for column in &matrix.columns {
        for (fields, required_rights) in FRAMES {
            let (fields, is_allowed) = matrix.prepare_cell(column, fields, required_rights).await;
            let mut socket = JsonSocket::connect_to(&column.http.node).await;
            socket.write_frame(format!("{{{fields}}}")).await;
            // An authorized frame without an `id` has no answer, so the first answer is that of the heartbeat.
            if !fields.contains(r#""id""#) {
                socket.write_frame(json!({"op": "heartbeat", "id": 2})).await;
            }
            let answer = socket.read_frame().await;
            let expected = if is_allowed { ("result", Value::Null) } else { ("error", json!("forbidden")) };
            let kind = answer["type"].as_str().unwrap().trim_start_matches("ack_");
            assert_eq!((kind, answer["code"].clone()), expected, "{fields} with {:?}: {answer}", column.rights);
        }
    }
}

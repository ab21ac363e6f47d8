//! All clients compete to replace the admins of one group. Each list keeps the peers of its predecessor.

use std::collections::BTreeSet;

use futures_util::future::join_all;
use reqwest::Method;
use serde_json::{Value, json};

use super::Client;
use super::api::format_group_path;
use crate::check::Promise;
use crate::history::{AdminMarker, Entry, Outcome};

const GROUP: &str = "admins/0";
const MARKER_PREFIX: &str = "ffffffff";

fn format_marker(marker: AdminMarker) -> String {
    format!("{MARKER_PREFIX}{:08x}{:016x}", marker.version, marker.nonce)
}

fn parse_marker(admin: &str) -> Option<AdminMarker> {
    let value = u128::from_str_radix(admin.strip_prefix(MARKER_PREFIX)?, 16).ok()?;
    Some(AdminMarker { version: (value >> 64) as u32, nonce: value as u64 })
}

impl Client {
    /// Reads the admins, and then concurrently requests a successor for each of `nonces`. Requests the group's creation
    /// if the read fails.
    pub(super) async fn replace_admins(&self, nonces: [u64; 2]) -> Option<()> {
        let mut peers: BTreeSet<_> = self.peer_ids.lock().unwrap().values().cloned().collect();
        let call_time = self.history.get_time();
        let Some(answer) = self.read_json(&format_group_path(GROUP, "")).await else {
            let marker = AdminMarker { version: 0, nonce: nonces[0] };
            return self.write_admins("", json!({"members": []}), &peers, marker).await;
        };
        let admins = answer["admins"].as_array().into_iter().flatten().filter_map(Value::as_str);
        let [marker] = admins.clone().filter_map(parse_marker).collect::<Vec<_>>()[..] else {
            self.history.report_anomaly(&self.peer, Promise::Admins, format!("{answer} lacks exactly one marker"));
            return None;
        };
        self.record(Entry::AdminRead { call_time, marker });
        admins.clone().find(|admin| admin.starts_with(self.peer.as_str()))?;
        peers.extend(admins.filter(|admin| parse_marker(admin).is_none()).map(String::from));
        let successors = nonces.map(|nonce| AdminMarker { version: marker.version + 1, nonce });
        let body = json!({"expected_admins": answer["admins"]});
        join_all(successors.map(|successor| self.write_admins("/admins", body.clone(), &peers, successor))).await;
        Some(())
    }

    async fn write_admins(
        &self,
        suffix: &str,
        mut body: Value,
        peers: &BTreeSet<String>,
        marker: AdminMarker,
    ) -> Option<()> {
        body["admins"] = peers.iter().cloned().chain([format_marker(marker)]).collect();
        let request = self.api.build_request(Method::PUT, &format_group_path(GROUP, suffix)).ok()?.json(&body);
        self.record(Entry::AdminCall { marker });
        self.history.flush();
        let answer: Value = request.send().await.ok()?.json().await.ok()?;
        let outcome = match answer["code"].as_str() {
            None => Outcome::Acknowledged(marker.version.into()),
            Some(code) if answer["outcome"] == "refused" => Outcome::Refused(code.into()),
            Some(code) => Outcome::Unknown(code.into()),
        };
        self.record(Entry::AdminReturn { marker, outcome });
        Some(())
    }
}

//! Reads of a history, of a compact group's state and of receipts.

use reqwest::Method;
use serde_json::Value;

use super::Client;
use super::api::format_group_path;
use crate::check::Promise;
use crate::history::{Entry, GroupKind, Name, Page, PageRange, Receipts};

impl Client {
    /// Returns the body of a successful GET of `path`.
    pub(super) async fn read_json(&self, path: &str) -> Option<Value> {
        let response = self.api.build_request(Method::GET, path).ok()?.send().await.ok()?;
        response.error_for_status().ok()?.json().await.ok()
    }

    /// Records the receipts of `sequence`, unless the read fails.
    pub(super) async fn read_receipts(&self, group: &Name, sequence: u64, wait_milliseconds: u32) -> Option<()> {
        let path = format_group_path(group, &format!("/receipts/{sequence}"));
        let call_time = self.history.get_time();
        let answer = self.read_json(&format!("{path}&wait_ms={wait_milliseconds}")).await?;
        let decode_peer = |peer: &Value| Some(self.register_peer(peer.as_str()?));
        match answer["pending"].as_array().and_then(|peers| peers.iter().map(decode_peer).collect()) {
            Some(pending) => self
                .record(Entry::Receipts { group: group.clone(), receipts: Receipts { call_time, sequence, pending } }),
            None => self.history.report_anomaly(&self.peer, Promise::Protocol, format!("{path} returned {answer}")),
        }
        Some(())
    }

    /// Records the state of a compact `group`, or up to `limit` messages after `after`, unless the read fails.
    pub(super) async fn read_page(&self, group: &Name, after: u64, limit: u32) -> Option<()> {
        let is_state = GroupKind::from_name(group) == GroupKind::Compact;
        let path = match is_state {
            true => format_group_path(group, "/state"),
            false => format!("{}&after={after}&limit={limit}", format_group_path(group, "/messages")),
        };
        let call_time = self.history.get_time();
        let answer = self.read_json(&path).await?;
        let decode_page = || {
            let (field, range) = if is_state {
                ("entries", PageRange::State { last_sequence: answer["last_sequence"].as_u64()? })
            } else {
                let first_available_sequence = answer["first_available_sequence"].as_u64()?;
                let next_after = answer["next_after"].as_u64();
                ("messages", PageRange::History { after, first_available_sequence, next_after })
            };
            let messages = answer[field].as_array()?.iter().map(|message| self.decode_message(group, message));
            Some(Page { call_time, messages: messages.collect::<Option<_>>()?, range })
        };
        match decode_page() {
            Some(page) => self.record(Entry::Page { group: group.clone(), page }),
            None => self.history.report_anomaly(&self.peer, Promise::Protocol, format!("{path} returned {answer}")),
        }
        Some(())
    }
}

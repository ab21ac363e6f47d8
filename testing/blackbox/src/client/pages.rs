//! Reads of a history, of a compact group's state and of receipts.

use reqwest::Method;
use serde_json::{Value, json};
use tokio::time::sleep;

use super::api::format_group_path;
use super::workload::LASTING_GROUPS;
use super::{Api, Client, RECONNECT_INTERVAL};
use crate::check::Promise;
use crate::history::{Entry, GroupKind, Microseconds, Name, Page, PageRange, Receipts, Record};

const RESTORED_PAGE_LIMIT: u32 = 200;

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

    /// Records and returns the state of a compact `group`, or up to `limit` messages after `after`, unless the read fails.
    pub(super) async fn read_page(&self, group: &Name, after: u64, limit: u32) -> Option<Page> {
        let call_time = self.history.get_time();
        let answer = self.read_json(&format_page_path(group, after, limit)).await?;
        let page = self.decode_page(group, after, call_time, &answer)?;
        self.record(Entry::Page { group: group.clone(), page: page.clone() });
        self.read_further_state_pages(group, page.range).await;
        Some(page)
    }

    /// Records the pages of a state that follow `range`, until a read fails.
    async fn read_further_state_pages(&self, group: &Name, mut range: PageRange) -> Option<()> {
        while let PageRange::State { next_after: Some(last_key), .. } = range {
            let call_time = self.history.get_time();
            let answer = self.read_json(&format!("{}&after={last_key}", format_group_path(group, "/state"))).await?;
            let mut page = self.decode_page(group, 0, call_time, &answer)?;
            if let PageRange::State { after, .. } = &mut page.range {
                *after = Some(last_key);
            }
            range = page.range;
            self.record(Entry::Page { group: group.clone(), page });
        }
        Some(())
    }

    /// Records all pages of [`LASTING_GROUPS`]. `api` belongs to the restore of a backup that ran from `call_time` to
    /// `time`. A read that fails is repeated.
    pub async fn read_restored_groups(&self, api: &Api, (call_time, time): (Microseconds, Microseconds)) {
        for group in LASTING_GROUPS.map(Name::const_new) {
            let mut next_after = Some(0);
            while let Some(after) = next_after {
                let Some(page) = self.read_restored_page(api, &group, after, call_time).await else {
                    sleep(RECONNECT_INTERVAL).await;
                    continue;
                };
                next_after = if let PageRange::History { next_after, .. } = page.range { next_after } else { None };
                let entry = Entry::Page { group: group.clone(), page };
                self.history.write_record(&Record { time, peer: self.peer.clone(), entry });
            }
        }
    }

    /// A missing group counts as empty. The page omits the restore's skip of sequences, which the original cluster lacks.
    async fn read_restored_page(&self, api: &Api, group: &Name, after: u64, call_time: Microseconds) -> Option<Page> {
        let request = api.build_request(Method::GET, &format_page_path(group, after, RESTORED_PAGE_LIMIT)).ok()?;
        let mut answer: Value = request.send().await.ok()?.json().await.ok()?;
        match answer["code"].as_str() {
            None => {}
            Some("group_not_found") => {
                answer = json!({"entries": [], "last_sequence": 0, "messages": [], "first_available_sequence": 0})
            }
            Some(_) => return None,
        }
        let mut page = Page { is_restored: true, ..self.decode_page(group, after, call_time, &answer)? };
        match (&mut page.range, page.messages.iter().map(|message| message.get_position().0).max()) {
            // Nothing replaces a value in the restored cluster, so one page must have all of them.
            (range @ PageRange::State { .. }, highest_sequence) => {
                *range =
                    PageRange::State { after: None, last_sequence: highest_sequence.unwrap_or(0), next_after: None }
            }
            (PageRange::History { first_available_sequence, .. }, None) => *first_available_sequence = 0,
            (PageRange::History { .. }, Some(_)) => {}
        }
        Some(page)
    }

    /// Reports an `answer` that is malformed.
    fn decode_page(&self, group: &Name, after: u64, call_time: Microseconds, answer: &Value) -> Option<Page> {
        let decode_fields = || {
            let (field, range) = if GroupKind::from_name(group) == GroupKind::Compact {
                let next_after = answer["next_after"].as_str().map(str::parse).transpose().ok()?;
                (
                    "entries",
                    PageRange::State { after: None, last_sequence: answer["last_sequence"].as_u64()?, next_after },
                )
            } else {
                let first_available_sequence = answer["first_available_sequence"].as_u64()?;
                let next_after = answer["next_after"].as_u64();
                ("messages", PageRange::History { after, first_available_sequence, next_after })
            };
            let messages = answer[field].as_array()?.iter().map(|message| self.decode_message(group, message));
            Some(Page { call_time, is_restored: false, messages: messages.collect::<Option<_>>()?, range })
        };
        decode_fields().or_else(|| {
            let description = format!("the page of {group:?} after {after} is {answer}");
            self.history.report_anomaly(&self.peer, Promise::Protocol, description);
            None
        })
    }
}

fn format_page_path(group: &str, after: u64, limit: u32) -> String {
    match GroupKind::from_name(group) {
        GroupKind::Compact => format_group_path(group, "/state"),
        _ => format!("{}&after={after}&limit={limit}", format_group_path(group, "/messages")),
    }
}

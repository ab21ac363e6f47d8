//! The creation of a namespace with a home site.

use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use reqwest::Method;
use serde_json::{Value, json};

use super::Client;
use crate::history::{Entry, Name, Outcome};

impl Client {
    /// Records the answer, if there is one.
    pub async fn create_namespace(&self, prefix: &Name, site: &str) -> Option<()> {
        let path = format!("/v1/namespaces/{}", utf8_percent_encode(prefix, NON_ALPHANUMERIC));
        let request = self.api.to_operator().build_request(Method::PUT, &path).ok()?.json(&json!({"site": site}));
        let call_time = self.history.get_time();
        let answer: Value = request.send().await.ok()?.json().await.ok()?;
        let outcome = match answer["code"].as_str() {
            None => Outcome::Acknowledged(0),
            Some(code) if answer["outcome"] == "refused" => Outcome::Refused(code.into()),
            Some(code) => Outcome::Unknown(code.into()),
        };
        self.record(Entry::HomeCreation { call_time, prefix: prefix.clone(), outcome });
        Some(())
    }
}

//! `listcast dashboard`.

use crate::{connection::ConnectionArguments, output::Output};
use reqwest::{Method, Url};
use serde_json::{Value, json};

/// Prints the page's URL, after checking that the node accepts the token. The token is in the fragment, which a browser
/// sends to no server.
pub async fn run_dashboard(connection: ConnectionArguments, output: Output) -> anyhow::Result<()> {
    connection.call_route::<Value>(Method::GET, "/v1/status").await?;
    let credentials = connection.load_credentials(listcast_auth::Role::Dashboard)?;
    let scheme = if credentials.is_tls { "https" } else { "http" };
    let mut url =
        Url::parse_with_params(&format!("{scheme}://{}/", credentials.address), [("token", credentials.token)])?;
    let parameters = url.query().map(str::to_owned);
    url.set_query(None);
    url.set_fragment(parameters.as_deref());
    Ok(output.print_result(&json!({ "url": url.as_str() }), &url)?)
}

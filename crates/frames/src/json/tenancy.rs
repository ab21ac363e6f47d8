//! The JSON objects of the routes for tokens and namespaces.

use serde::{Deserialize, Serialize};

/// A token of the cluster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TokenBody {
    /// The number by which it is revoked. It is also the second part of its text.
    pub id: u64,
    /// Its text, only in the answer to its creation.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token: Option<String>,
    /// It covers the groups whose names start with this.
    pub prefix: String,
    /// Some of `send`, `read`, `join` and `admin`.
    pub rights: Vec<String>,
    /// The Unix time of its creation.
    pub created_at_ms: u64,
    /// The Unix time from which it is refused, or null.
    pub expires_at_ms: Option<u64>,
}

/// All tokens that have not been revoked.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct TokenListBody {
    /// The tokens, oldest first.
    pub tokens: Vec<TokenBody>,
}

/// A kicked user of MQTT clients.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct KickBody {
    /// The claim `sub`.
    pub user: String,
    /// A JWT without an `iat`, or with one before this Unix time, is refused.
    pub kicked_at_ms: u64,
}

/// All kicked users.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct KickListBody {
    /// The kicks, by their users.
    pub kicks: Vec<KickBody>,
}

/// A namespace.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NamespaceBody {
    /// It has the groups whose names start with this.
    pub prefix: String,
    /// The retained bytes of all its groups at which their sends are refused, or null.
    pub max_bytes: Option<u64>,
    /// How many levels of an MQTT topic name its group, or null for the default.
    pub group_levels: Option<u8>,
    /// The site of its groups' primaries, or null.
    pub site: Option<String>,
}

/// All namespaces.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "openapi", derive(utoipa::ToSchema))]
pub struct NamespaceListBody {
    /// The namespaces, in the order of their prefixes.
    pub namespaces: Vec<NamespaceBody>,
}

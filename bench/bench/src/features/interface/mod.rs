//! The five interfaces behind one type.

mod cli;
mod http;
mod json;
mod native;

pub use native::NativeInterface;

use anyhow::{Result, bail};
use listcast_group::{Event, GroupName, Operation, Sequence};
use listcast_local_cluster::LocalCluster;
use listcast_wire::PeerId;
use serde::Deserialize;
use std::path::Path;

pub type Call = (GroupName, Operation);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum InterfaceKind {
    Library,
    Binary,
    Json,
    Http,
    Cli,
}

impl InterfaceKind {
    pub fn get_title(self) -> &'static str {
        match self {
            Self::Library => "library",
            Self::Binary => "binary WebSocket",
            Self::Json => "JSON WebSocket",
            Self::Http => "HTTP",
            Self::Cli => "CLI",
        }
    }
}

/// The checked fields of any result.
#[derive(Debug, Default, Deserialize)]
#[serde(default)]
pub struct Answer {
    #[serde(alias = "first_sequence", alias = "last_sequence")]
    pub sequence: Sequence,
    pub member_count: usize,
    pub members: Vec<ListedMember>,
    pub next_after: Option<PeerId>,
}

#[derive(Debug, Deserialize)]
pub struct ListedMember {
    pub peer_id: PeerId,
}

pub enum Interface {
    Native(NativeInterface),
    Json(Box<json::JsonInterface>),
    Http(http::HttpInterface),
    Cli(Box<cli::CliInterface>),
}

impl Interface {
    /// Connects to the only node of `application`.
    pub async fn connect(kind: InterfaceKind, executable: &Path, application: &LocalCluster) -> Result<Self> {
        let (node, data_directory) = (application.get_node(0)?, application.get_data_directory(0));
        Ok(match kind {
            InterfaceKind::Library => bail!("the library needs an embedded node"),
            InterfaceKind::Binary => Self::Native(NativeInterface::connect(&data_directory).await?),
            InterfaceKind::Json => Self::Json(Box::new(json::JsonInterface::connect(&node).await?)),
            InterfaceKind::Http => Self::Http(http::HttpInterface::new(node)?),
            InterfaceKind::Cli => Self::Cli(Box::new(cli::CliInterface::new(executable, data_directory))),
        })
    }

    /// Runs `calls` with as much overlap as the interface allows, and returns their answers in call order.
    pub async fn run_calls(&mut self, calls: Vec<Call>) -> Result<Vec<Answer>> {
        match self {
            Self::Native(interface) => interface.run_calls(calls).await,
            Self::Json(interface) => interface.run_calls(calls).await,
            Self::Http(interface) => interface.run_calls(calls).await,
            Self::Cli(interface) => interface.run_calls(calls).await,
        }
    }

    pub async fn subscribe(&mut self) -> Result<()> {
        match self {
            Self::Native(interface) => interface.subscribe().await,
            Self::Json(interface) => interface.subscribe().await,
            Self::Http(_) => bail!("HTTP has no subscription"),
            Self::Cli(interface) => interface.subscribe(),
        }
    }

    pub async fn unsubscribe(&mut self) -> Result<()> {
        match self {
            Self::Native(interface) => interface.unsubscribe().await,
            Self::Json(interface) => interface.unsubscribe().await,
            Self::Http(_) => bail!("HTTP has no subscription"),
            Self::Cli(interface) => interface.unsubscribe().await,
        }
    }

    /// Appends the next events to `events`. It may omit membership events.
    pub async fn receive_events(&mut self, events: &mut Vec<Event>) -> Result<()> {
        match self {
            Self::Native(interface) => interface.receive_events(events).await,
            Self::Json(interface) => interface.receive_events(events).await,
            Self::Http(_) => bail!("HTTP has no subscription"),
            Self::Cli(interface) => interface.receive_events(events).await,
        }
    }
}

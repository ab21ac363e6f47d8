//! All interfaces behind one type.

mod answer;
mod cli;
mod http;
mod json;
mod native;
mod sdk;

pub use answer::{Answer, Item};
pub use cli::CliInterface;
pub use native::NativeInterface;

use anyhow::{Context, Result, bail};
use listcast_group::{GroupName, Operation};
use std::{
    path::Path,
    time::{Duration, Instant},
};

pub type Call = (GroupName, Operation);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum InterfaceKind {
    Library,
    Binary,
    Json,
    Http,
    Python,
    Typescript,
    Cli,
}

impl InterfaceKind {
    pub fn get_title(self) -> &'static str {
        match self {
            Self::Library => "library",
            Self::Binary => "Rust client",
            Self::Json => "JSON WebSocket",
            Self::Http => "HTTP",
            Self::Python => "Python",
            Self::Typescript => "TypeScript",
            Self::Cli => "CLI",
        }
    }

    pub fn needs_sdk(self) -> bool {
        matches!(self, Self::Python | Self::Typescript)
    }
}

pub enum Interface {
    Native(NativeInterface),
    Json(Box<json::JsonInterface>),
    Http(http::HttpInterface),
    Sdk(Box<sdk::SdkInterface>),
    Cli(Box<CliInterface>),
}

impl Interface {
    /// Connects to the node of `data_directory`.
    pub async fn connect(
        kind: InterfaceKind,
        executable: &Path,
        sdk_directory: Option<&Path>,
        data_directory: &Path,
    ) -> Result<Self> {
        let credentials = listcast_client::ClientOptions::from_data_directory(data_directory).load_credentials()?;
        let start_driver = async |interpreter, script| {
            let script = sdk_directory.context("this interface needs --sdk-directory")?.join(script);
            anyhow::Ok(Self::Sdk(Box::new(sdk::SdkInterface::start(interpreter, &script, data_directory).await?)))
        };
        Ok(match kind {
            InterfaceKind::Library => bail!("the library needs an embedded node"),
            InterfaceKind::Binary => Self::Native(NativeInterface::connect(data_directory).await?),
            InterfaceKind::Json => Self::Json(Box::new(json::JsonInterface::connect(&credentials).await?)),
            InterfaceKind::Http => Self::Http(http::HttpInterface::new(credentials)?),
            InterfaceKind::Python => start_driver("python3", "python/tools/driver.py").await?,
            InterfaceKind::Typescript => start_driver("node", "typescript/build/tools/driver.js").await?,
            InterfaceKind::Cli => Self::Cli(Box::new(CliInterface::new(executable, data_directory))),
        })
    }

    /// Returns the time on a clock that stops while the benchmark exchanges data with a client's driver process.
    pub fn read_clock(&self) -> Instant {
        Instant::now() - if let Self::Sdk(interface) = self { interface.overhead } else { Duration::ZERO }
    }

    /// Runs `calls` with as much overlap as the interface allows, and returns their answers in call order.
    pub async fn run_calls(&mut self, calls: Vec<Call>) -> Result<Vec<Answer>> {
        match self {
            Self::Native(interface) => interface.run_calls(calls).await,
            Self::Json(interface) => interface.run_calls(calls).await,
            Self::Http(interface) => interface.run_calls(calls).await,
            Self::Sdk(interface) => interface.run_calls(calls).await,
            Self::Cli(interface) => interface.run_calls(calls).await,
        }
    }

    pub async fn subscribe(&mut self, is_shared: bool) -> Result<()> {
        match self {
            Self::Native(interface) => interface.subscribe(is_shared).await,
            Self::Json(interface) => interface.subscribe(is_shared).await,
            Self::Http(_) => bail!("HTTP has no subscription"),
            Self::Sdk(interface) => interface.subscribe(is_shared).await,
            Self::Cli(interface) => {
                interface.follow_output(&["listen", if is_shared { "--shared" } else { "--takeover" }])
            }
        }
    }

    pub async fn unsubscribe(&mut self) -> Result<()> {
        match self {
            Self::Native(interface) => interface.unsubscribe().await,
            Self::Json(interface) => interface.unsubscribe().await,
            Self::Http(_) => bail!("HTTP has no subscription"),
            Self::Sdk(interface) => interface.unsubscribe().await,
            Self::Cli(interface) => interface.kill_follower().await,
        }
    }

    /// Appends the next messages to `messages`, and waits for at most `expected_count`.
    pub async fn receive_messages(&mut self, messages: &mut Vec<Item>, expected_count: usize) -> Result<()> {
        match self {
            Self::Native(interface) => interface.receive_messages(messages).await,
            Self::Json(interface) => interface.receive_messages(messages).await,
            Self::Http(_) => bail!("HTTP has no subscription"),
            Self::Sdk(interface) => interface.receive_messages(messages, expected_count).await,
            Self::Cli(interface) => interface.receive_messages(messages).await,
        }
    }
}

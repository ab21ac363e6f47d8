//! One module per subcommand.

mod backup;
pub mod cluster;
pub mod dashboard;
pub mod demo;
mod drain;
pub mod group;
pub mod init;
pub mod listen;
mod mqtt;
pub mod namespace;
pub mod node;
pub mod peer;
pub mod recover;
mod restore;
pub mod secret;
pub mod send;
pub mod settings;
pub mod shard;
pub mod status;
pub mod tail;
pub mod token;
pub mod trace;
mod upgrade;
pub mod user;

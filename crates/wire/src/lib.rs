//! Identifiers, time and encodings shared by all listcast crates. This crate knows no group type.

mod codec;
mod destination_set;
mod identifiers;
mod rate_budget;
mod rice_code;
mod time;
mod timers;

pub use codec::{DecodeError, decode, encode, encode_into, get_encoded_length, take_decoded};
pub use destination_set::{DestinationSet, RelaySeed};
pub use identifiers::{DirectoryVersion, Endpoint, Incarnation, Lane, ParsePeerIdError, PeerId, PeerIndex};
pub use rate_budget::RateBudget;
pub use time::Time;
pub use timers::{TimerBatches, Timers};

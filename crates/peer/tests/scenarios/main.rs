//! Whole peers on a deterministic in-memory network. Set `RUST_LOG` to see their logs.

mod delivery;
mod membership;
mod network;

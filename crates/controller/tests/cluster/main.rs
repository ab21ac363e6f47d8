//! Tests of real controllers among model peers, on a seeded network.

mod consensus;
mod harness;
mod membership;
mod model_peer;
mod placement;
mod sole_voter;
mod votes;

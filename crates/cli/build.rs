//! Links the executable at a fixed address on Linux, as Go does by default.
//!
//! Branch predictors are indexed by virtual address, so node processes that share a core also share their predictions
//! only if their code is at the same address. The stack, the heap and shared libraries stay randomized. Set
//! `LISTCAST_PIE=1` at build time where policy requires a position-independent executable; see
//! `journal/sparse-wake-ups.md` for what that costs.

use std::env::var;

fn main() {
    println!("cargo::rerun-if-env-changed=LISTCAST_PIE");
    let is_linux_gnu = var("TARGET").is_ok_and(|target| target.ends_with("-linux-gnu"));
    let is_static = var("CARGO_CFG_TARGET_FEATURE").is_ok_and(|features| features.contains("crt-static"));
    if is_linux_gnu && !is_static && var("LISTCAST_PIE").is_err() {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
}

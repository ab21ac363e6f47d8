//! Links the executable at a fixed address on Linux, if `LISTCAST_FIXED_ADDRESS` is set at build time.
//!
//! Node processes that share a core share their branch predictions only if their code is at the same address. That saves a
//! quarter of the CPU time with hundreds of nodes on one machine, so set it for such a benchmark. It is off by default,
//! because a known address helps an exploit. See `journal/sparse-wake-ups.md`.

use std::env::var;

fn main() {
    println!("cargo::rerun-if-env-changed=LISTCAST_FIXED_ADDRESS");
    let is_linux_gnu = var("TARGET").is_ok_and(|target| target.ends_with("-linux-gnu"));
    let is_static = var("CARGO_CFG_TARGET_FEATURE").is_ok_and(|features| features.contains("crt-static"));
    if is_linux_gnu && !is_static && var("LISTCAST_FIXED_ADDRESS").is_ok() {
        println!("cargo::rustc-link-arg-bins=-no-pie");
    }
}

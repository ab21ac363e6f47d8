//! The distributed audit: each remaining machine audits a share of the groups, with every machine's records of them.

use super::mesh::Mesh;
use crate::{
    check::{Audit, Auditor, Evidence},
    driver::{Driver, Machine},
};
use anyhow::{Result, ensure};
use std::time::Duration;
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

/// While deliveries are missing, the audit is repeated this many times within the drain timeout.
const RETRY_COUNT: u32 = 3;

/// Waits for the remaining deliveries and audits. Returns when every machine has finished, so the nodes may stop.
pub async fn audit_fleet(
    driver: &Driver,
    mesh: &mut Mesh,
    machine: Machine,
    drain_timeout: Duration,
    exchange_timeout: Duration,
) -> Result<Audit> {
    driver.wait_until_quiet(Instant::now() + drain_timeout.min(exchange_timeout / 2)).await;
    mesh.exchange_value(&(), exchange_timeout).await?;
    let mut retry_count = 0;
    loop {
        driver.wait_until_quiet(Instant::now() + (drain_timeout / RETRY_COUNT).min(exchange_timeout / 2)).await;
        let audit = audit_share(driver, mesh, machine, exchange_timeout).await;
        let is_complete = audit.as_ref().is_ok_and(|audit| audit.verdict.undelivered_count == 0);
        let answers = mesh.exchange_value(&is_complete, exchange_timeout).await?;
        if retry_count == RETRY_COUNT || answers.values().all(|&is_complete| is_complete) {
            return audit;
        }
        eprintln!("waiting for missing deliveries");
        retry_count += 1;
        sleep(drain_timeout / RETRY_COUNT).await;
    }
}

async fn audit_share(driver: &Driver, mesh: &mut Mesh, machine: Machine, timeout: Duration) -> Result<Audit> {
    // The list of live machines decides which machine audits a group, so all must have used the same.
    let live_machines = mesh.live_machines().to_vec();
    let view_hash = xxh3_64(&listcast_wire::encode(&live_machines));
    let (own_evidence, verdict) = driver.collect_evidence();
    let parts = own_evidence.partition(live_machines.len()).into_iter().map(|part| (view_hash, part)).collect();
    let received = mesh.exchange_parts(parts, timeout).await?;
    let is_same_view = received.len() == live_machines.len() && received.values().all(|(hash, _)| *hash == view_hash);
    ensure!(is_same_view, "the machines disagree about which of them remain, so the audit is impossible");

    let mut evidence = Evidence::default();
    received.into_values().for_each(|(_, part)| evidence.append(part));
    for index in (0..machine.count).filter(|index| live_machines.binary_search(index).is_err()) {
        evidence.departed_peers.extend(Machine { index, ..machine }.get_peers());
    }
    let has_all_senders = live_machines.len() == machine.count as usize;
    let auditor = Auditor { workload: &driver.shared.workload, has_consecutive_sequences: true, has_all_senders };
    let mut audit = auditor.audit_evidence(evidence);
    audit.verdict.merge(&verdict);
    Ok(audit)
}

//! The distributed audit: each remaining machine audits a share of the groups, with every machine's records of them.

use super::{
    barrier::{Barriers, Decision},
    mesh::{Mesh, Topic},
    result_file::ResultFile,
};
use crate::{
    check::{Audit, Auditor, Evidence},
    driver::{Driver, Machine},
    report::AuditSummary,
};
use anyhow::Result;
use std::time::Duration;
use tokio::time::{Instant, sleep};

/// While deliveries are missing, the pause between attempts starts at this, and doubles.
const FIRST_RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// Audits the phases that have run, which ended at `end_us`, and repeats that while deliveries are missing, for up to
/// `drain_timeout`. Every machine stores the sum of all shares. Returns the time at which the fleet had finished.
pub async fn audit_fleet(
    driver: &Driver,
    barriers: &mut Barriers,
    result_file: &ResultFile,
    (end_us, drain_timeout): (u64, Duration),
    exchange_timeout: Duration,
) -> Result<u64> {
    let (deadline_us, mut retry_interval) = (end_us + drain_timeout.as_micros() as u64, FIRST_RETRY_INTERVAL);
    driver.wait_until_quiet(Instant::now() + drain_timeout.min(exchange_timeout / 4)).await;
    loop {
        let start = barriers.wait_for_machines(exchange_timeout).await?;
        let mut audit = Audit::default();
        if start.machines.contains(&driver.machine.index) {
            audit = audit_share(driver, &barriers.mesh, &start, exchange_timeout * 2).await;
        }
        let end = barriers.merge_audits(audit, exchange_timeout * 2).await?;
        let is_timed_out = start.time_us >= deadline_us;
        let is_complete = start.machines.iter().all(|machine| end.machines.contains(machine));
        let summary = AuditSummary {
            seconds: end.time_us.saturating_sub(end_us) as f64 / 1e6,
            covers_backlog: driver.has_absent_member_returned(),
            absent_machines: (0..driver.machine.count).filter(|index| !start.machines.contains(index)).collect(),
            ..AuditSummary::new(driver.list_phases().len(), &end.audit, is_complete, is_timed_out)
        };
        eprintln!("audit {summary}");
        let is_final = is_timed_out || summary.is_finished();
        result_file.update_result(|result| result.record_audit(summary, end.audit.measurements));
        if is_final {
            return Ok(end.time_us);
        }
        sleep(retry_interval.min(driver.shared.clock.get_duration_until(deadline_us))).await;
        retry_interval *= 2;
    }
}

async fn audit_share(driver: &Driver, mesh: &Mesh, decision: &Decision, timeout: Duration) -> Audit {
    let (machine, machines, topic) = (driver.machine, &decision.machines, Topic::Evidence(decision.number));
    // A call that has not started may still become a message that this machine's evidence does not explain.
    let is_idle = !driver.has_unfinished_calls();
    let (own_evidence, mut verdict) = driver.collect_evidence();
    for (&auditor, part) in machines.iter().zip(own_evidence.partition(machines.len())) {
        mesh.post_message(topic, auditor, listcast_wire::encode(&(is_idle, part)));
    }
    let parts: Vec<(bool, Evidence)> = match mesh.collect_messages(topic, machines, timeout).await {
        Ok(parts) => parts,
        Err(error) => {
            verdict.add_example(format_args!("machine {}: {error:#}", machine.index));
            return Audit { verdict, is_partial: true, ..Audit::default() };
        }
    };
    let has_all_senders = machines.len() == machine.count as usize && parts.iter().all(|(is_idle, _)| *is_idle);
    let mut evidence = Evidence::default();
    parts.into_iter().for_each(|(_, part)| evidence.append(part));
    for index in (0..machine.count).filter(|index| !machines.contains(index)) {
        evidence.departed_peers.extend(Machine { index, ..machine }.get_peers());
    }
    let auditor = Auditor { workload: &driver.shared.workload, has_consecutive_sequences: true, has_all_senders };
    let mut audit = Audit { verdict, is_partial: !is_idle, ..Audit::default() };
    audit.merge(&auditor.audit_evidence(evidence));
    audit
}

//! The steps of a fleet with absent members, before and after the load.

use super::{audit::audit_fleet, barrier::Barriers, result_file::ResultFile};
use crate::{
    arguments::FleetRunArguments,
    driver::{Driver, Preload},
};
use anyhow::Result;

pub struct BacklogSteps<'a> {
    pub arguments: &'a FleetRunArguments,
    pub driver: &'a Driver,
    pub result_file: &'a ResultFile,
}

impl BacklogSteps<'_> {
    /// Sends `preload`, and records what is retained. Returns the time at which the fleet had finished.
    pub async fn prepare_backlog(&self, preload: Option<&Preload>, barriers: &mut Barriers) -> Result<u64> {
        if let Some(preload) = preload {
            self.result_file.record_step("preloading the backlog".into());
            self.driver.preload_backlog(preload).await?;
            self.audit_transfer(barriers).await?;
        }
        self.result_file.record_step("waiting for the sealing of the backlog".into());
        self.driver.record_backlog_before_load().await?;
        Ok(barriers.wait_for_machines(self.arguments.exchange_timeout).await?.time_us)
    }

    /// Records what is retained, starts the absent members, and audits what they receive.
    pub async fn verify_backlog(&self, barriers: &mut Barriers) -> Result<()> {
        self.result_file.record_step("delivering the backlog to the absent member".into());
        let owed_count = self.driver.record_backlog_after_load().await?;
        // An absent member's acks would change what a later machine records.
        barriers.wait_for_machines(self.arguments.exchange_timeout).await?;
        self.driver.return_absent_member(owed_count, self.arguments.common.drain_timeout).await?;
        self.audit_transfer(barriers).await
    }

    /// Waits for the other machines, whose transfers have no schedule and may take much longer, and then audits.
    async fn audit_transfer(&self, barriers: &mut Barriers) -> Result<()> {
        let FleetRunArguments { common, exchange_timeout, .. } = self.arguments;
        self.result_file.record_step("waiting for the other machines' transfers".into());
        let end_us = barriers.wait_for_machines(common.setup_timeout).await?.time_us;
        self.result_file.record_step("auditing".into());
        audit_fleet(self.driver, barriers, self.result_file, (end_us, common.drain_timeout), *exchange_timeout).await?;
        Ok(())
    }
}

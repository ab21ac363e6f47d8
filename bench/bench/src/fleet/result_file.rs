//! One machine's result file, which is replaced throughout the run, so that a run that is cut short has a report.

use super::clock_sync::ClockSync;
use crate::{
    driver::Driver,
    measure::{LogReader, MachineLoad, StepUsage},
    report::MachineResult,
};
use anyhow::{Context, Result};
use std::{
    cell::{Cell, OnceCell, RefCell},
    convert::Infallible,
    fs,
    path::PathBuf,
    rc::Rc,
    time::{Duration, Instant},
};

const WRITE_INTERVAL: Duration = Duration::from_secs(5);

pub struct ResultFile {
    path: PathBuf,
    result: RefCell<MachineResult>,
    /// The source of the measurements, once the nodes have started.
    pub driver: OnceCell<Rc<Driver>>,
    pub log_reader: RefCell<LogReader>,
    /// The time and the counters at the start of the current step.
    step_start: Cell<Option<(Instant, MachineLoad)>>,
}

impl ResultFile {
    /// Fails if `path` cannot be written.
    pub fn create(path: PathBuf, result: MachineResult) -> Result<Self> {
        let file = Self {
            path,
            result: result.into(),
            driver: OnceCell::new(),
            log_reader: RefCell::default(),
            step_start: Cell::new(None),
        };
        file.write_result()?;
        Ok(file)
    }

    /// Applies `change` and writes the file. The run goes on if that fails, because a later write may succeed.
    pub fn update_result(&self, change: impl FnOnce(&mut MachineResult)) {
        change(&mut self.result.borrow_mut());
        if let Err(error) = self.write_result() {
            eprintln!("{error:#}");
        }
    }

    /// Prints `step`, and stores it and the usage of the previous step for the report.
    pub fn record_step(&self, step: String) {
        eprintln!("{step}");
        let counters = MachineLoad::read_counters().unwrap_or_default();
        let previous_start = self.step_start.replace(Some((Instant::now(), counters)));
        self.update_result(|result| {
            let name = std::mem::replace(&mut result.step, step);
            result.finished_steps.extend(previous_start.map(|(time, start_counters)| StepUsage {
                name,
                seconds: time.elapsed().as_secs_f64(),
                load: counters.combine_counters(start_counters, u64::saturating_sub),
            }));
        });
    }

    pub fn get_result(&self) -> MachineResult {
        self.result.borrow().clone()
    }

    pub async fn write_periodically(&self, clock_sync: &ClockSync) -> Infallible {
        loop {
            tokio::time::sleep(WRITE_INTERVAL).await;
            self.update_result(|result| result.clock_error_us = clock_sync.get_max_error_us());
        }
    }

    fn write_result(&self) -> Result<()> {
        let mut result = self.result.borrow_mut();
        let take_line = |index, line: &str| self.driver.get().is_some_and(|driver| driver.take_stage_line(index, line));
        self.log_reader.borrow_mut().read_new_lines(&mut result.logs, take_line);
        if let Some(driver) = self.driver.get() {
            result.copy_measurements(driver);
        }
        let temporary_path = self.path.with_added_extension("tmp");
        fs::write(&temporary_path, result.encode()?)
            .and_then(|()| fs::rename(&temporary_path, &self.path))
            .with_context(|| format!("cannot write {}", self.path.display()))
    }
}

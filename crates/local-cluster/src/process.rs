//! Child processes that end with their parent.

use anyhow::{Context, Result};
pub use rustix::process::Signal;
use rustix::process::{Pid, WaitId, WaitIdOptions, kill_process, kill_process_group, waitid};
use std::{
    ffi::OsStr,
    fs::File,
    os::unix::process::CommandExt,
    path::Path,
    process::{Child, Command, ExitStatus, Stdio},
};

/// A process group whose processes get SIGKILL when this value is dropped or this process ends in any way.
///
/// The group's leader is a shell that reads a pipe from this process and kills the group at end of file. Unlike
/// `PR_SET_PDEATHSIG`, this is portable, does not depend on the lifetime of the spawning thread, and needs no `fork`,
/// which would stall a large benchmark driver.
#[derive(Debug)]
pub struct ProcessGroup {
    watchdog: Child,
}

impl ProcessGroup {
    /// Creates an empty group.
    pub fn new() -> Result<Self> {
        let watchdog = Command::new("sh")
            .args(["-c", "trap '' HUP INT TERM; read -r line; kill -s KILL 0"])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .context("cannot start `sh` as the watchdog of the child processes")?;
        Ok(Self { watchdog })
    }

    /// Returns a command that runs `executable` in this group, on the CPUs in `cpu_list` (`taskset -c` syntax).
    pub fn create_command(&self, executable: impl AsRef<OsStr>, cpu_list: Option<&str>) -> Command {
        let mut command = Command::new(cpu_list.map_or(executable.as_ref(), |_| "taskset".as_ref()));
        if let Some(cpu_list) = cpu_list {
            command.args(["-c", cpu_list]).arg(executable);
        }
        command.process_group(Pid::from_child(&self.watchdog).as_raw_pid()).stdin(Stdio::null());
        command
    }
}

impl Drop for ProcessGroup {
    fn drop(&mut self) {
        // The watchdog has not been reaped, so its ID still names this group.
        let _ = kill_process_group(Pid::from_child(&self.watchdog), Signal::KILL);
        let _ = self.watchdog.wait();
    }
}

/// A child process that is killed and reaped on drop.
#[derive(Debug)]
pub struct ChildProcess(Child);

impl ChildProcess {
    /// Starts `command`, and appends its output to `log_file`.
    pub fn spawn(mut command: Command, log_file: &Path) -> Result<Self> {
        let log = File::options().create(true).append(true).open(log_file);
        let log = log.with_context(|| format!("cannot open {}", log_file.display()))?;
        let child = command.stdout(log.try_clone()?).stderr(log).spawn();
        Ok(Self(child.with_context(|| format!("cannot start {:?}", command.get_program()))?))
    }

    /// Returns the process ID.
    pub fn process_id(&self) -> u32 {
        self.0.id()
    }

    /// Returns the exit status if the process has ended.
    pub fn get_exit_status(&mut self) -> Option<ExitStatus> {
        self.0.try_wait().ok().flatten()
    }

    /// Sends `signal`, unless the process has ended. After SIGSTOP, it waits until every thread has stopped.
    pub fn send_signal(&mut self, signal: Signal) -> Result<()> {
        if self.get_exit_status().is_none() {
            kill_process(Pid::from_child(&self.0), signal)
                .with_context(|| format!("cannot send {signal:?} to process {}", self.0.id()))?;
            if signal == Signal::STOP {
                // The other threads keep running until the thread that receives the signal is scheduled.
                let options = WaitIdOptions::STOPPED | WaitIdOptions::EXITED | WaitIdOptions::NOWAIT;
                rustix::io::retry_on_intr(|| waitid(WaitId::Pid(Pid::from_child(&self.0)), options))
                    .with_context(|| format!("cannot wait for process {} to stop", self.0.id()))?;
            }
        }
        Ok(())
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::os::unix::process::ExitStatusExt;

    #[test]
    fn children_are_killed_when_the_parent_closes_its_descriptors() {
        let mut group = ProcessGroup::new().unwrap();
        let mut child = group.create_command("sleep", None).arg("60").spawn().unwrap();
        drop(group.watchdog.stdin.take());
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
    }

    #[test]
    fn process_has_stopped_when_the_signal_call_returns() {
        let group = ProcessGroup::new().unwrap();
        let mut process = ChildProcess(group.create_command("sleep", None).arg("600").spawn().unwrap());
        for _ in 0..100 {
            process.send_signal(Signal::STOP).unwrap();
            let options = WaitIdOptions::STOPPED | WaitIdOptions::NOHANG | WaitIdOptions::NOWAIT;
            assert!(waitid(WaitId::Pid(Pid::from_child(&process.0)), options).unwrap().is_some());
            [Signal::STOP, Signal::CONT].into_iter().for_each(|signal| process.send_signal(signal).unwrap());
        }
    }

    #[test]
    fn children_are_killed_when_the_group_is_dropped() {
        let group = ProcessGroup::new().unwrap();
        let mut child = group.create_command("sleep", None).arg("60").spawn().unwrap();
        drop(group);
        assert_eq!(child.wait().unwrap().signal(), Some(Signal::KILL.as_raw()));
    }
}

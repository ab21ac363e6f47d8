//! The `listcast` command with `--json`: one process per call.

use super::{Answer, Call, json::Frame};
use anyhow::{Context, Result, bail, ensure};
use listcast_group::{Event, Operation};
use std::{
    path::{Path, PathBuf},
    process::Stdio,
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{Child, ChildStdout, Command},
};

const READ_BUFFER_BYTES: usize = 64 << 10;

pub struct CliInterface {
    executable: PathBuf,
    data_directory: PathBuf,
    listener: Option<(Child, BufReader<ChildStdout>)>,
}

impl CliInterface {
    pub fn new(executable: &Path, data_directory: PathBuf) -> Self {
        Self { executable: executable.to_owned(), data_directory, listener: None }
    }

    pub async fn run_calls(&self, calls: Vec<Call>) -> Result<Vec<Answer>> {
        let mut answers = Vec::new();
        for call in calls {
            answers.push(self.run_call(call).await?);
        }
        Ok(answers)
    }

    async fn run_call(&self, (group, operation): Call) -> Result<Answer> {
        let (arguments, input) = match &operation {
            Operation::Create { members, is_open: false } => {
                let lines: String = members.iter().map(|peer| format!("{peer}\n")).collect();
                ("group create --members-file=-".to_owned(), lines.into())
            }
            Operation::Delete => ("group delete".to_owned(), Vec::new()),
            Operation::Join { peer: Some(peer) } => (format!("group join --peer={peer}"), Vec::new()),
            Operation::Leave { peer: Some(peer) } => (format!("group leave --peer={peer}"), Vec::new()),
            Operation::Send { payload, idempotency_key } => {
                let option = idempotency_key.as_ref().map(|key| format!(" --idempotency-key={key}"));
                (format!("send{}", option.unwrap_or_default()), payload.to_vec())
            }
            Operation::Describe => ("group show".to_owned(), Vec::new()),
            Operation::ListMembers { after: None, .. } => ("group members".to_owned(), Vec::new()),
            other => bail!("{other:?} is not measured through the CLI"),
        };
        let mut child = self.create_command(&format!("{arguments} {group}")).stdin(Stdio::piped()).spawn()?;
        child.stdin.take().context("no standard input")?.write_all(&input).await?;
        let output = child.wait_with_output().await?;
        ensure!(output.status.success(), "`listcast {arguments}` ended with {}", output.status);
        if !matches!(operation, Operation::ListMembers { .. }) {
            return Ok(serde_json::from_slice(&output.stdout)?);
        }
        let members = serde_json::Deserializer::from_slice(&output.stdout).into_iter().collect::<Result<_, _>>()?;
        Ok(Answer { members, ..Answer::default() })
    }

    pub fn subscribe(&mut self) -> Result<()> {
        let mut child = self.create_command("listen --takeover").spawn()?;
        let output = child.stdout.take().context("no standard output")?;
        self.listener = Some((child, BufReader::with_capacity(READ_BUFFER_BYTES, output)));
        Ok(())
    }

    pub async fn unsubscribe(&mut self) -> Result<()> {
        Ok(self.listener.take().context("no subscription")?.0.kill().await?)
    }

    pub async fn receive_events(&mut self, events: &mut Vec<Event>) -> Result<()> {
        let (_, output) = self.listener.as_mut().context("no subscription")?;
        let mut line = String::new();
        loop {
            line.clear();
            ensure!(output.read_line(&mut line).await? > 0, "`listcast listen` has ended");
            events.extend(Frame::parse(&line)?.into_message()?);
            if !output.buffer().contains(&b'\n') {
                return Ok(());
            }
        }
    }

    fn create_command(&self, arguments: &str) -> Command {
        let mut command = Command::new(&self.executable);
        command.args(arguments.split(' ')).arg("--json").arg("--data-dir").arg(&self.data_directory);
        command.stdout(Stdio::piped()).kill_on_drop(true);
        command
    }
}

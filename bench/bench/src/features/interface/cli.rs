//! The `listcast` command with `--json`: one process per call.

use super::{Answer, Call, Item};
use anyhow::{Context, Result, bail, ensure};
use listcast_group::{MAX_PAGE_LENGTH, Operation};
use listcast_wire::PeerId;
use serde::de::DeserializeOwned;
use std::{
    fmt::Display,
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
    /// A running `listen` or `tail`.
    follower: Option<(Child, BufReader<ChildStdout>)>,
}

impl CliInterface {
    pub fn new(executable: &Path, data_directory: &Path) -> Self {
        Self { executable: executable.into(), data_directory: data_directory.into(), follower: None }
    }

    /// Returns whether `send --lines` can run `calls`. No other command has a pipeline.
    pub fn can_pipeline(calls: &[Call]) -> bool {
        let is_plain_send = |operation| matches!(operation, &Operation::Send { idempotency_key: None, .. });
        calls.iter().all(|(group, operation)| *group == calls[0].0 && is_plain_send(operation))
    }

    pub async fn run_calls(&self, calls: Vec<Call>) -> Result<Vec<Answer>> {
        if let [call] = &calls[..] {
            return Ok(vec![self.run_call(call).await?]);
        }
        ensure!(Self::can_pipeline(&calls), "the CLI pipelines only plain sends to one group");
        let sends = calls.iter().filter_map(|(_, operation)| operation.as_send());
        let lines: Vec<&[u8]> = sends.flat_map(|send| [&send.payload[..], b"\n"]).collect();
        self.run_command(&format!("send --lines {}", calls[0].0), &lines.concat()).await
    }

    pub async fn run_with_member_file(&self, arguments: &str, members: &[PeerId]) -> Result<Answer> {
        let lines: String = members.iter().map(|peer| format!("{peer}\n")).collect();
        let arguments = format!("{arguments} --members-file=-");
        self.run_command(&arguments, lines.as_bytes()).await?.pop().context("no output")
    }

    /// A command prints all pages, unless the call's limit is below the largest.
    async fn run_call(&self, (group, operation): &Call) -> Result<Answer> {
        let format_limit = |limit: u32| format_options("limit", (limit < MAX_PAGE_LENGTH).then_some(limit));
        let list_items = async |arguments: String| {
            Ok(Answer { items: self.run_command(&arguments, &[]).await?, ..Answer::default() })
        };
        let arguments = match operation {
            Operation::Create { members, is_open: false } => {
                return self.run_with_member_file(&format!("group create {group}"), members).await;
            }
            Operation::ListMembers { after: None, .. } => return list_items(format!("group members {group}")).await,
            Operation::ReadState { after: None, .. } => return list_items(format!("group state {group}")).await,
            Operation::ReadMessages { after, limit } => {
                return list_items(format!("group history {group} --after={after}{}", format_limit(*limit))).await;
            }
            Operation::ListGroups(query) => {
                let (prefix, order) = (&query.prefix, format!("{:?}", query.order).to_lowercase());
                let options = format_options("member", query.member) + &format_limit(query.limit);
                return list_items(format!("group list --prefix={prefix} --sort={order}{options}")).await;
            }
            Operation::Delete => format!("group delete {group}"),
            Operation::Join { peer: Some(peer) } => format!("group join {group} --peer={peer}"),
            Operation::Leave { peer: Some(peer) } => format!("group leave {group} --peer={peer}"),
            Operation::Describe => format!("group show {group}"),
            Operation::ReplaceAdmins { admins, expected_admins } => {
                let expected = format_options("expected-admin", expected_admins.iter().flatten());
                format!("group admins {group}{}{expected}", format_options("admin", admins))
            }
            Operation::GetReceipts { sequence, wait, .. } => {
                let wait = format_options("wait", (!wait.is_zero()).then(|| format!("{}ms", wait.as_millis())));
                format!("group receipts {group} {sequence}{wait}")
            }
            _ if let Some(send) = operation.as_send() => {
                let keys = format_options("idempotency-key", send.idempotency_key) + &format_options("key", send.key);
                format!("send {group}{keys}{}", format_options("expected-sequence", send.expected_sequence))
            }
            other => bail!("{other:?} is not measured through the CLI"),
        };
        let input = operation.as_send().map_or(&[][..], |send| send.payload);
        self.run_command(&arguments, input).await?.pop().context("no output")
    }

    async fn run_command<T: DeserializeOwned>(&self, arguments: &str, input: &[u8]) -> Result<Vec<T>> {
        let arguments: Vec<_> = arguments.split(' ').collect();
        let mut child = self.create_command(&arguments).stdin(Stdio::piped()).spawn()?;
        let mut stdin = child.stdin.take().context("no standard input")?;
        let ((), output) = tokio::try_join!(async move { stdin.write_all(input).await }, child.wait_with_output())?;
        ensure!(output.status.success(), "`listcast {}` ended with {}", arguments[..2].join(" "), output.status);
        Ok(serde_json::Deserializer::from_slice(&output.stdout).into_iter().collect::<Result<_, _>>()?)
    }

    pub fn follow_output(&mut self, arguments: &[&str]) -> Result<()> {
        let mut child = self.create_command(arguments).spawn()?;
        let output = child.stdout.take().context("no standard output")?;
        self.follower = Some((child, BufReader::with_capacity(READ_BUFFER_BYTES, output)));
        Ok(())
    }

    pub async fn kill_follower(&mut self) -> Result<()> {
        Ok(self.follower.take().context("no subscription")?.0.kill().await?)
    }

    pub async fn receive_messages(&mut self, messages: &mut Vec<Item>) -> Result<()> {
        let (_, output) = self.follower.as_mut().context("no subscription")?;
        let mut line = String::new();
        loop {
            line.clear();
            ensure!(output.read_line(&mut line).await? > 0, "the command has ended");
            messages.extend(serde_json::from_str::<Item>(&line)?.into_message()?);
            if !output.buffer().contains(&b'\n') {
                return Ok(());
            }
        }
    }

    fn create_command(&self, arguments: &[&str]) -> Command {
        let mut command = Command::new(&self.executable);
        command.args(arguments).arg("--json").arg("--data-dir").arg(&self.data_directory);
        command.stdout(Stdio::piped()).kill_on_drop(true);
        command
    }
}

/// Returns ` --NAME=VALUE` for each of `values`.
fn format_options(name: &str, values: impl IntoIterator<Item: Display>) -> String {
    values.into_iter().map(|value| format!(" --{name}={value}")).collect()
}

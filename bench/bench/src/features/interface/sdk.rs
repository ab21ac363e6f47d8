//! The Python and TypeScript clients, through their drivers of the conformance suite (tests/harness/driver.py).
//!
//! A driver times each `batch` itself, so the figures exclude the pipe to it.

use super::{Answer, Call, Item, json::convert_call};
use crate::features::fixture::PIPELINE_DEPTH;
use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::{Value, json, value::RawValue};
use std::{
    path::Path,
    process::Stdio,
    time::{Duration, Instant},
};
use tokio::{
    io::{AsyncBufReadExt, AsyncWriteExt, BufReader},
    process::{Child, ChildStdout, Command},
};

pub struct SdkInterface {
    process: Child,
    output: BufReader<ChildStdout>,
    /// The total time of all batches that the driver did not spend in the client.
    pub overhead: Duration,
}

#[derive(Deserialize)]
struct DriverAnswer<'a> {
    #[serde(borrow)]
    result: Option<Batch<'a>>,
}

#[derive(Deserialize)]
struct Batch<'a> {
    seconds: f64,
    #[serde(borrow)]
    results: Vec<&'a RawValue>,
}

impl SdkInterface {
    pub async fn start(interpreter: &str, script: &Path, data_directory: &Path) -> Result<Self> {
        let mut command = Command::new(interpreter);
        command.arg(script).stdin(Stdio::piped()).stdout(Stdio::piped()).kill_on_drop(true);
        let mut process = command.spawn().with_context(|| format!("cannot run {interpreter}"))?;
        let output = BufReader::new(process.stdout.take().context("no standard output")?);
        let mut interface = Self { process, output, overhead: Duration::ZERO };
        interface.run_command(json!({"op": "connect", "data_directory": data_directory})).await?;
        Ok(interface)
    }

    pub async fn run_calls(&mut self, calls: Vec<Call>) -> Result<Vec<Answer>> {
        let parse_answer = |text: &str| match serde_json::from_str::<Option<u64>>(text) {
            Ok(sequence) => Ok(Answer { sequence: sequence.unwrap_or_default(), ..Answer::default() }),
            Err(_) => serde_json::from_str(text),
        };
        let convert_command = |call| {
            let mut command = convert_call(call)?;
            // A driver's `ack` has no result.
            if command["op"] == "ack" {
                command["op"] = json!("ack_durably");
            }
            Ok(command)
        };
        self.run_batch(calls.into_iter().map(convert_command), parse_answer).await
    }

    pub async fn subscribe(&mut self, is_shared: bool) -> Result<()> {
        self.run_command(json!({"op": "subscribe", "takeover": !is_shared, "shared": is_shared})).await
    }

    pub async fn unsubscribe(&mut self) -> Result<()> {
        self.run_command(json!({"op": "unsubscribe"})).await?;
        self.run_command(json!({"op": "status"})).await
    }

    pub async fn receive_messages(&mut self, messages: &mut Vec<Item>, count: usize) -> Result<()> {
        let commands = [Ok(json!({"op": "receive_messages", "count": count}))];
        messages.append(&mut self.run_batch(commands, |text| serde_json::from_str(text)).await?.remove(0));
        Ok(())
    }

    async fn run_command(&mut self, command: Value) -> Result<()> {
        self.run_batch([Ok(command)], |_| Ok(())).await.map(drop)
    }

    async fn run_batch<T>(
        &mut self,
        commands: impl IntoIterator<Item = Result<Value>>,
        parse_result: impl Fn(&str) -> serde_json::Result<T>,
    ) -> Result<Vec<T>> {
        let start = Instant::now();
        let (seconds, results) = {
            let commands = commands.into_iter().collect::<Result<Vec<_>>>()?;
            let line = self
                .exchange_line(json!({"id": 0, "op": "batch", "depth": PIPELINE_DEPTH, "commands": commands}))
                .await?;
            let batch = serde_json::from_str::<DriverAnswer>(&line)?.result.with_context(|| line.clone())?;
            ensure!(batch.results.len() == commands.len(), "expected {} results, got {line}", commands.len());
            (batch.seconds, batch.results.iter().map(|result| parse_result(result.get())).collect::<Result<_, _>>()?)
        };
        self.overhead += start.elapsed().saturating_sub(Duration::try_from_secs_f64(seconds)?);
        Ok(results)
    }

    async fn exchange_line(&mut self, command: Value) -> Result<String> {
        let input = self.process.stdin.as_mut().context("no standard input")?;
        input.write_all(format!("{command}\n").as_bytes()).await?;
        let mut line = String::new();
        ensure!(self.output.read_line(&mut line).await? > 0, "the driver process has ended");
        Ok(line)
    }
}

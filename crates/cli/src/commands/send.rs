//! `listcast send`.

use crate::{
    connection::ConnectionArguments,
    output::{Output, mark_partial_effect},
    signal::StopSignal,
};
use anyhow::{Context, anyhow};
use clap::builder::FalseyValueParser;
use futures_util::{FutureExt, StreamExt, stream::FuturesOrdered};
use listcast_client::{
    Client, ErrorCode, GroupName, Operation, OperationError, Outcome, Response, SendOptions, Sequence,
};
use listcast_frames::json::{EmptyBody, SequenceBody, create_send};
use std::{
    ffi::OsString,
    fs::File,
    io::{self, BufRead, BufReader, Read, Write},
    os::unix::ffi::OsStringExt,
    path::PathBuf,
};
use tokio::{io::AsyncWriteExt, sync::mpsc};

/// Above any cluster's payload limit. It keeps an endless input from exhausting memory.
const MAX_INPUT_BYTES: u64 = 2 << 20;
const MAX_PIPELINED_LINES: usize = 512;
const MAX_PIPELINED_BYTES: usize = 16 << 20;
const OUTPUT_BUFFER_BYTES: usize = 8 << 10;
const STOP_MESSAGE: &str = "a signal has stopped the command";

#[derive(clap::Args)]
pub struct SendArguments {
    /// The group's name
    group: GroupName,
    /// The payload [default: standard input]
    #[arg(conflicts_with_all = ["file", "lines"])]
    message: Option<OsString>,
    /// Read the payload from this file
    #[arg(long, env = "LISTCAST_FILE")]
    file: Option<PathBuf>,
    /// Send each line of the input as one message, pipelined, and stop at the first failure
    #[arg(long, env = "LISTCAST_LINES", value_parser = FalseyValueParser::new())]
    lines: bool,
    /// Sends with the same key take effect once, so that an unknown outcome can be retried
    #[arg(long, env = "LISTCAST_IDEMPOTENCY_KEY", value_name = "KEY", conflicts_with = "lines")]
    idempotency_key: Option<String>,
    /// The key whose value the payload replaces, in a compact group; an empty payload removes it
    #[arg(long, env = "LISTCAST_KEY", conflicts_with = "lines")]
    key: Option<String>,
    /// Remove the key when this peer's membership of the group ends
    #[arg(long, env = "LISTCAST_LEASED", value_parser = FalseyValueParser::new(), requires = "key")]
    leased: bool,
    /// Save the message only if this is the group's last sequence plus 1
    #[arg(long, env = "LISTCAST_EXPECTED_SEQUENCE", value_name = "SEQUENCE", conflicts_with = "lines")]
    expected_sequence: Option<Sequence>,
    /// With false, the live members get the message at most once, and nothing is saved
    #[arg(long, env = "LISTCAST_DURABLE", default_value_t = true, action = clap::ArgAction::Set, value_name = "BOOLEAN")]
    durable: bool,
    #[command(flatten)]
    connection: ConnectionArguments,
}

impl SendArguments {
    fn create_operation(&self, payload: Vec<u8>) -> Result<Operation, OperationError> {
        let options = SendOptions {
            idempotency_key: self.idempotency_key.clone(),
            key: self.key.clone(),
            expected_sequence: self.expected_sequence,
        };
        create_send(payload.into(), options, self.leased, self.durable)
    }
}

pub async fn run_send(arguments: SendArguments, output: Output) -> anyhow::Result<()> {
    let client = arguments.connection.connect().await?;
    if let Some(message) = &arguments.message {
        return send_payload(&client, &arguments, message.clone().into_vec(), output).await;
    }
    let input: Box<dyn Read + Send> = match &arguments.file {
        Some(path) => Box::new(File::open(path).with_context(|| format!("cannot open {path:?}"))?),
        None => Box::new(io::stdin()),
    };
    if arguments.lines {
        return send_lines(&client, &arguments, read_lines(input), output).await;
    }
    let mut payload = Vec::new();
    input.take(MAX_INPUT_BYTES).read_to_end(&mut payload).context("cannot read the payload")?;
    send_payload(&client, &arguments, payload, output).await
}

/// Pipelines the sends. After a failure or a stop signal it sends no further line, and reports each outcome of those in flight.
async fn send_lines(
    client: &Client,
    arguments: &SendArguments,
    mut lines: mpsc::Receiver<io::Result<Vec<u8>>>,
    output: Output,
) -> anyhow::Result<()> {
    let (mut stdout, mut text, mut is_output_open) = (tokio::io::stdout(), Vec::new(), true);
    let (group, mut sends) = (&arguments.group, FuturesOrdered::new());
    let (mut line_count, mut max_saved_bytes, mut max_sent_bytes, mut pipelined_bytes) = (0u64, None, None, 0);
    let (mut failure, mut later_saved_lines, mut later_unknown_lines) = (None, Vec::new(), Vec::new());
    let (mut saved_prefix_count, mut is_input_open, mut stop_signal) = (0, true, StopSignal::install()?);
    loop {
        let is_idle = lines.is_empty() || (failure.is_some() && sends.is_empty());
        // After a signal, only the error names the saved lines, because the output may block.
        if is_output_open
            && !stop_signal.is_received()
            && !text.is_empty()
            && (is_idle || text.len() >= OUTPUT_BUFFER_BYTES)
        {
            // A blocking write would stop the client's task, which runs on this thread.
            let write = async { stdout.write_all(&std::mem::take(&mut text)).await.and(stdout.flush().await) };
            let result = tokio::select! {
                result = write => result.map_err(|error| anyhow!("cannot write the output: {error}")),
                () = stop_signal.wait() => Err(anyhow!(STOP_MESSAGE)),
            };
            if let Err(error) = result {
                is_output_open = false;
                failure.get_or_insert(error);
            }
        }
        // A line that is longer than all saved ones may exceed the payload limit, so nothing is pipelined behind it.
        let has_room = failure.is_none()
            && sends.len() < MAX_PIPELINED_LINES
            && pipelined_bytes < MAX_PIPELINED_BYTES
            && max_sent_bytes <= max_saved_bytes;
        tokio::select! {
            biased;
            () = stop_signal.wait(), if is_input_open && failure.is_none() => failure = Some(anyhow!(STOP_MESSAGE)),
            line = lines.recv(), if is_input_open && has_room => match line.transpose().context("cannot read the input") {
                // The signal may also have ended the producer, in the middle of a line.
                _ if stop_signal.is_received() => failure = Some(anyhow!(STOP_MESSAGE)),
                Ok(None) => is_input_open = false,
                Ok(Some(line)) => {
                    line_count += 1;
                    let (line_number, byte_count) = (line_count, line.len());
                    max_sent_bytes = max_sent_bytes.max(Some(byte_count));
                    pipelined_bytes += byte_count;
                    let response = client.submit(group.clone(), arguments.create_operation(line)?);
                    sends.push_back(response.map(move |result| (line_number, byte_count, result)));
                }
                Err(error) => failure = Some(error),
            },
            Some((line_number, byte_count, result)) = sends.next() => {
                pipelined_bytes -= byte_count;
                match result {
                    Ok(response) => {
                        max_saved_bytes = max_saved_bytes.max(Some(byte_count));
                        if line_number == saved_prefix_count + 1 {
                            saved_prefix_count = line_number;
                        } else {
                            later_saved_lines.push(line_number);
                        }
                        write_response(&mut text, group, response, output)?;
                    }
                    Err(error) if failure.is_none() => {
                        failure = Some(anyhow!(error).context(format!("line {line_number}")));
                    }
                    Err(error) => later_unknown_lines.extend((error.outcome == Outcome::Unknown).then_some(line_number)),
                }
            }
            else => break,
        }
    }
    let has_unprinted_results = !text.is_empty() && stop_signal.is_received();
    let Some(mut error) = failure.or_else(|| has_unprinted_results.then(|| anyhow!(STOP_MESSAGE))) else {
        return Ok(());
    };
    let verb = if arguments.durable { "saved" } else { "multicast" };
    if saved_prefix_count > 0 {
        error = mark_partial_effect(error, format!("lines 1 to {saved_prefix_count} are {verb}"));
    }
    if !later_saved_lines.is_empty() || !later_unknown_lines.is_empty() {
        let effect = format!(
            "after the failure, lines {later_saved_lines:?} are {verb}, and lines {later_unknown_lines:?} may be"
        );
        error = mark_partial_effect(error, effect);
    }
    Err(error)
}

/// Reads on a thread of its own, so that results are printed while the input blocks.
fn read_lines(input: impl Read + Send + 'static) -> mpsc::Receiver<io::Result<Vec<u8>>> {
    let (sender, receiver) = mpsc::channel(MAX_PIPELINED_LINES);
    let mut input = BufReader::new(input);
    std::thread::spawn(move || {
        while let Some(line) = read_line(&mut input).transpose() {
            let is_last = !line.as_ref().is_ok_and(|line| (line.len() as u64) < MAX_INPUT_BYTES);
            if sender.blocking_send(line).is_err() || is_last {
                break;
            }
        }
    });
    receiver
}

fn write_response(writer: &mut impl Write, group: &GroupName, response: Response, output: Output) -> io::Result<()> {
    match response {
        Response::Sent { sequence } => output.write_result(
            writer,
            &SequenceBody { sequence },
            format_args!("saved in {group:?} as sequence {sequence}"),
        ),
        _ => output.write_result(writer, &EmptyBody {}, format_args!("multicast to the live members of {group:?}")),
    }
}

/// Returns the next line without its LF or CRLF.
fn read_line(input: &mut impl BufRead) -> io::Result<Option<Vec<u8>>> {
    let mut line = Vec::new();
    if input.take(MAX_INPUT_BYTES).read_until(b'\n', &mut line)? == 0 {
        return Ok(None);
    }
    if line.pop_if(|byte| *byte == b'\n').is_some() {
        line.pop_if(|byte| *byte == b'\r');
    }
    Ok(Some(line))
}

async fn send_payload(
    client: &Client,
    arguments: &SendArguments,
    payload: Vec<u8>,
    output: Output,
) -> anyhow::Result<()> {
    if payload.len() as u64 >= MAX_INPUT_BYTES {
        let message = format!("the payload has at least {MAX_INPUT_BYTES} bytes");
        return Err(OperationError::refused(ErrorCode::PayloadTooLarge, message).into());
    }
    let response = client.submit(arguments.group.clone(), arguments.create_operation(payload)?).await?;
    Ok(write_response(&mut io::stdout(), &arguments.group, response, output)?)
}

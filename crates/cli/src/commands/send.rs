//! `listcast send`.

use crate::{connection::ConnectionArguments, output::Output};
use anyhow::Context;
use clap::builder::FalseyValueParser;
use listcast_client::{Client, ErrorCode, GroupName, OperationError};
use listcast_frames::json::SequenceBody;
use std::{
    ffi::OsString,
    fs::File,
    io::{self, BufRead, BufReader, Read},
    os::unix::ffi::OsStringExt,
    path::PathBuf,
};

/// Above any cluster's payload limit. It keeps an endless input from exhausting memory.
const MAX_INPUT_BYTES: u64 = 16 << 20;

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
    /// Send each line of the input as one message, and stop at the first failure
    #[arg(long, env = "LISTCAST_LINES", value_parser = FalseyValueParser::new())]
    lines: bool,
    /// Sends with the same key take effect once, so that an unknown outcome can be retried
    #[arg(long, env = "LISTCAST_IDEMPOTENCY_KEY", value_name = "KEY", conflicts_with = "lines")]
    idempotency_key: Option<String>,
    #[command(flatten)]
    connection: ConnectionArguments,
}

pub async fn run_send(arguments: SendArguments, output: Output) -> anyhow::Result<()> {
    let client = arguments.connection.connect().await?;
    if let Some(message) = &arguments.message {
        return send_payload(&client, &arguments, message.clone().into_vec(), output).await;
    }
    let mut input: Box<dyn BufRead> = match &arguments.file {
        Some(path) => Box::new(BufReader::new(File::open(path).with_context(|| format!("cannot open {path:?}"))?)),
        None => Box::new(io::stdin().lock()),
    };
    if !arguments.lines {
        let mut payload = Vec::new();
        input.take(MAX_INPUT_BYTES).read_to_end(&mut payload).context("cannot read the payload")?;
        return send_payload(&client, &arguments, payload, output).await;
    }
    // Each send is resolved before the next, so that a failure leaves exactly a prefix of the lines saved.
    for line_number in 1u64.. {
        let Some(line) = read_line(&mut input).context("cannot read the input")? else { break };
        send_payload(&client, &arguments, line, output).await.with_context(|| format!("line {line_number}"))?;
    }
    Ok(())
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
    let group = &arguments.group;
    let sequence = match &arguments.idempotency_key {
        Some(key) => client.send_with_key(group, payload, key).await?,
        None => client.send(group, payload).await?,
    };
    Ok(output.print_result(&SequenceBody { sequence }, format_args!("saved in {group:?} as sequence {sequence}"))?)
}

//! Prints the lines of events, and acknowledges each event once its line has left the pipe.

use crate::{output::ignore_broken_pipe, unread_output::measure_unread_output};
use anyhow::ensure;
use listcast_client::{Client, Event};
use rustix::net::{SendFlags, send};
use std::{collections::VecDeque, io, time::Duration};
use tokio::{
    io::{AsyncWriteExt, Stdout},
    time::{self, Instant},
};

/// A pipe takes a write of this size whole or not at all, so the written size is known while a write blocks.
const ATOMIC_WRITE_BYTES: usize = 4096;
/// The kernel does not signal that a pipe has been read. The interval grows with the time since the last progress.
const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(10);
const RATE_INTERVAL: Duration = Duration::from_millis(100);
const MAX_UNREAD_LINE_COUNT: usize = 32;

/// A reader may exit without reading a line, so a write alone acknowledges nothing.
pub struct LinePrinter {
    client: Client,
    stdout: Stdout,
    max_write_bytes: usize,
    unwritten_bytes: VecDeque<u8>,
    /// The size of the write that has started and not completed.
    writing_byte_count: u64,
    is_line_incomplete: bool,
    is_line_break_deferred: bool,
    written_byte_count: u64,
    read_byte_count: u64,
    /// The unacknowledged events, each with the output offset of the end of its line.
    unread_events: VecDeque<(u64, Event)>,
    /// When a write last completed, or the reader last read.
    progress_time: Instant,
    /// When the latest lines were read, up to [`MAX_UNREAD_LINE_COUNT`].
    read_times: VecDeque<Instant>,
}

impl LinePrinter {
    pub fn new(client: Client) -> io::Result<Self> {
        Ok(Self {
            client,
            stdout: tokio::io::stdout(),
            max_write_bytes: if measure_unread_output()?.is_buffered { ATOMIC_WRITE_BYTES } else { usize::MAX },
            unwritten_bytes: VecDeque::new(),
            writing_byte_count: 0,
            is_line_incomplete: false,
            is_line_break_deferred: false,
            written_byte_count: 0,
            read_byte_count: 0,
            unread_events: VecDeque::new(),
            progress_time: Instant::now(),
            read_times: VecDeque::new(),
        })
    }

    pub fn is_written(&self) -> bool {
        self.unwritten_bytes.is_empty() && self.writing_byte_count == 0
    }

    /// Returns the number of further lines that the reader takes soon, at its recent rate. A printed line cannot be
    /// withdrawn, so a shared subscriber that printed more could not release its groups in time.
    pub fn get_room(&self) -> usize {
        let recent_count = self.read_times.iter().filter(|time| time.elapsed() < RATE_INTERVAL).count();
        (recent_count + 1).saturating_sub(self.unread_events.len())
    }

    pub fn push_line(&mut self, line: &str, event: Option<Event>) {
        self.unwritten_bytes.extend(line.as_bytes());
        self.unwritten_bytes.push_back(b'\n');
        let offset = self.get_end_offset();
        self.unread_events.extend(event.map(|event| (offset, event)));
    }

    /// Must directly follow the last [`Self::push_line`]. A socket gets its line break from [`Self::finish`], so that a
    /// reader of lines does not close before the empty socket has shown that it has read them.
    pub fn defer_last_line_break(&mut self) -> io::Result<()> {
        if let Some((offset, _)) = self.unread_events.back_mut()
            && measure_unread_output()?.is_socket
        {
            self.unwritten_bytes.pop_back();
            (*offset, self.is_line_break_deferred) = (*offset - 1, true);
        }
        Ok(())
    }

    /// Discards the lines of which no byte has been written.
    pub fn discard_unwritten_lines(&mut self) {
        self.unwritten_bytes.extend(std::mem::take(&mut self.is_line_break_deferred).then_some(b'\n'));
        let line_end = self.unwritten_bytes.iter().position(|&byte| byte == b'\n').filter(|_| self.is_line_incomplete);
        self.unwritten_bytes.truncate(line_end.map_or(0, |index| index + 1));
        let end_offset = self.get_end_offset();
        self.unread_events.retain(|(offset, _)| *offset <= end_offset);
    }

    /// Returns once a write has completed or the reader may have read. It is cancel safe.
    pub async fn advance(&mut self) -> io::Result<()> {
        if self.writing_byte_count == 0 && !self.unwritten_bytes.is_empty() {
            let bytes = self.unwritten_bytes.make_contiguous();
            let bytes = &bytes[..bytes.len().min(self.max_write_bytes)];
            let length = bytes.iter().rposition(|&byte| byte == b'\n').map_or(bytes.len(), |index| index + 1);
            // It only hands the bytes to a thread, because the previous write has been flushed.
            let length = self.stdout.write(&bytes[..length]).await?;
            self.is_line_incomplete = self.unwritten_bytes.drain(..length).next_back() != Some(b'\n');
            self.writing_byte_count = length as u64;
        }
        if self.writing_byte_count == 0 && self.unread_events.is_empty() {
            return std::future::pending().await;
        }
        let poll_interval = self.progress_time.elapsed().clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL);
        tokio::select! {
            result = self.stdout.flush(), if self.writing_byte_count > 0 => {
                let byte_count = std::mem::take(&mut self.writing_byte_count);
                result?;
                self.written_byte_count += byte_count;
                self.progress_time = Instant::now();
            }
            () = time::sleep(poll_interval) => {}
        }
        Ok(())
    }

    /// Fails with `BrokenPipe` if the reader has exited.
    pub fn ack_read_events(&mut self) -> anyhow::Result<()> {
        let unread = measure_unread_output()?;
        let read_byte_count = self.written_byte_count.saturating_sub(unread.byte_count);
        if read_byte_count > self.read_byte_count {
            (self.read_byte_count, self.progress_time) = (read_byte_count, Instant::now());
        }
        while let Some((_, event)) = self.unread_events.pop_front_if(|(offset, _)| *offset <= read_byte_count) {
            self.client.ack_message(&event);
            self.read_times.truncate(MAX_UNREAD_LINE_COUNT - 1);
            self.read_times.push_front(self.progress_time);
        }
        ensure!(!unread.is_reader_closed, io::Error::from(io::ErrorKind::BrokenPipe));
        Ok(())
    }

    /// Waits until the reader has read everything, or has made no progress for `timeout`. Returns the number of events
    /// that stay unacknowledged.
    pub async fn wait_for_reader(&mut self, timeout: Duration) -> anyhow::Result<usize> {
        self.progress_time = Instant::now();
        loop {
            self.ack_read_events()?;
            if (self.is_written() && self.unread_events.is_empty()) || self.progress_time.elapsed() >= timeout {
                return Ok(self.unread_events.len());
            }
            self.advance().await?;
        }
    }

    /// Acknowledges the last lines that have been read, also if the reader has exited.
    pub async fn finish(&mut self) -> anyhow::Result<()> {
        // The reader may have read a part of the last write. Without a reader, that write does not block.
        if measure_unread_output()?.is_reader_closed && self.stdout.flush().await.is_ok() {
            self.written_byte_count += std::mem::take(&mut self.writing_byte_count);
        }
        let result = ignore_broken_pipe(self.ack_read_events());
        if self.is_line_break_deferred && self.is_written() {
            // It fails only if the reader has exited or stalled.
            send(io::stdout(), b"\n", SendFlags::DONTWAIT).ok();
        }
        result
    }

    fn get_end_offset(&self) -> u64 {
        self.written_byte_count + self.writing_byte_count + self.unwritten_bytes.len() as u64
    }
}

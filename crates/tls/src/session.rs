//! The records of an established connection, for an event loop that makes its own system calls.

use crate::ServerStream;
use rustls::ServerConnection;
use std::io::{self, BufRead, ErrorKind, Write};

/// Only the pages that a read has filled are resident.
const INPUT_BYTES: usize = 64 << 10;

/// The keys and the buffers of one connection. Its methods behave like those of a non-blocking socket, so there is nothing
/// to flush.
pub struct TlsSession {
    connection: ServerConnection,
    input: Vec<u8>,
    /// The length of the prefix of `input` that `connection` has taken.
    input_offset: usize,
    /// Whether the last read has ended before the buffers were empty.
    has_buffered_input: bool,
    /// The length of the plaintext whose records the socket has not accepted completely.
    pending_byte_count: usize,
}

impl TlsSession {
    /// Splits `stream`, which must be flushed, into its non-blocking socket and its session.
    pub fn take_stream(stream: ServerStream) -> io::Result<(std::net::TcpStream, Box<Self>)> {
        let ((socket, connection), input) = (stream.into_inner(), Vec::with_capacity(INPUT_BYTES));
        let session = Self { connection, input, input_offset: 0, has_buffered_input: true, pending_byte_count: 0 };
        Ok((socket.into_std()?, session.into()))
    }

    /// Returns whether [`Self::read_into`] may return bytes although the socket has none.
    pub fn has_buffered_input(&self) -> bool {
        self.has_buffered_input
    }

    /// Appends at most the spare capacity of `buffer`, and returns the number of bytes, or 0 at the end of the stream.
    /// `read_socket` does the same with the socket's bytes.
    pub fn read_into(
        &mut self,
        buffer: &mut Vec<u8>,
        read_socket: impl FnMut(&mut Vec<u8>) -> io::Result<usize>,
    ) -> io::Result<usize> {
        let previous_length = buffer.len();
        let result = self.fill_buffer(buffer, read_socket);
        self.has_buffered_input = !result.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock);
        match buffer.len() - previous_length {
            0 => result.map(|()| 0),
            byte_count => Ok(byte_count),
        }
    }

    /// Succeeds when `buffer` is full or the stream has ended.
    fn fill_buffer(
        &mut self,
        buffer: &mut Vec<u8>,
        mut read_socket: impl FnMut(&mut Vec<u8>) -> io::Result<usize>,
    ) -> io::Result<()> {
        while buffer.len() < buffer.capacity() {
            let mut reader = self.connection.reader();
            match reader.fill_buf() {
                Ok([]) => break,
                Ok(plaintext) => {
                    let byte_count = plaintext.len().min(buffer.capacity() - buffer.len());
                    buffer.extend_from_slice(&plaintext[..byte_count]);
                    reader.consume(byte_count);
                }
                Err(error) if error.kind() != ErrorKind::WouldBlock => return Err(error),
                Err(_) if self.input_offset < self.input.len() => {
                    self.input_offset += self.connection.read_tls(&mut &self.input[self.input_offset..])?;
                    self.connection.process_new_packets().map_err(io::Error::other)?;
                }
                Err(_) => {
                    self.input.clear();
                    self.input_offset = 0;
                    if read_socket(&mut self.input)? == 0 {
                        break;
                    }
                }
            }
        }
        Ok(())
    }

    /// Writes a prefix of `bytes`, and returns its length once `socket` has accepted its records. After `WouldBlock`, the
    /// next call must start with the same bytes.
    pub fn write_from(&mut self, bytes: &[u8], socket: &mut impl Write) -> io::Result<usize> {
        if self.pending_byte_count == 0 {
            self.write_records(socket)?;
            self.pending_byte_count = self.connection.writer().write(bytes)?;
        }
        assert!(self.pending_byte_count <= bytes.len(), "the bytes of a blocked write have changed");
        self.write_records(socket)?;
        Ok(std::mem::take(&mut self.pending_byte_count))
    }

    /// Announces the end of the stream, if `socket` has room for that.
    pub fn write_close_notify(&mut self, socket: &mut impl Write) {
        self.connection.send_close_notify();
        drop(self.write_records(socket));
    }

    fn write_records(&mut self, socket: &mut impl Write) -> io::Result<()> {
        while self.connection.wants_write() {
            self.connection.write_tls(socket)?;
        }
        Ok(())
    }
}

//! How much of the standard output its reader has not read yet.

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    fs::{FileType, fstat},
    io::retry_on_intr,
};
use std::io;

pub struct UnreadOutput {
    /// An upper bound on the bytes that are still in the kernel's buffer. It is 0 for a file or a terminal.
    pub byte_count: u64,
    /// Whether the output is a pipe or a socket.
    pub is_buffered: bool,
    /// Whether it is a socket, which does not show how much its reader had read when it closed.
    pub is_socket: bool,
    /// Whether the reader has closed its end, and so will never read them.
    pub is_reader_closed: bool,
}

pub fn measure_unread_output() -> io::Result<UnreadOutput> {
    let stdout = io::stdout();
    let file_type = FileType::from_raw_mode(fstat(&stdout)?.st_mode);
    let poll_status = || {
        let mut descriptors = [PollFd::new(&stdout, PollFlags::empty())];
        retry_on_intr(|| poll(&mut descriptors, Some(&Timespec::default()))).map(|_| descriptors[0].revents())
    };
    let is_reader_closed = poll_status()?.intersects(PollFlags::ERR | PollFlags::HUP);
    let byte_count = match file_type {
        FileType::Fifo => rustix::io::ioctl_fionread(&stdout)?,
        #[cfg(target_os = "linux")]
        FileType::Socket => {
            let byte_count = get_send_queue_bytes()?;
            // Closing a socket discards its unread bytes. Any writer may have consumed the error that reports that.
            if poll_status()?.intersects(PollFlags::ERR | PollFlags::HUP) { u64::MAX } else { byte_count }
        }
        _ => 0,
    };
    Ok(UnreadOutput {
        byte_count,
        is_buffered: matches!(file_type, FileType::Fifo | FileType::Socket),
        is_socket: file_type == FileType::Socket,
        is_reader_closed,
    })
}

#[cfg(target_os = "linux")]
#[allow(unsafe_code, reason = "rustix has no wrapper for this ioctl")]
fn get_send_queue_bytes() -> io::Result<u64> {
    let mut byte_count: libc::c_int = 0;
    // SAFETY: The ioctl writes one `int`, to a variable that outlives the call.
    let status = unsafe { libc::ioctl(libc::STDOUT_FILENO, libc::TIOCOUTQ, &raw mut byte_count) };
    if status == 0 { Ok(byte_count.unsigned_abs().into()) } else { Err(io::Error::last_os_error()) }
}

//! The epoll instance through which an event loop waits for its sockets, its deadline and other threads.

use listcast_connection::ConnectionId;
use listcast_group::SubscriberId;
use listcast_wire::Time;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::event::{EventfdFlags, eventfd};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create, timerfd_settime,
};
use std::io;
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, OwnedFd};
use std::sync::Arc;
use std::task::{Wake, Waker};
use std::time::Duration;

/// Deadlines are rounded up to a multiple of this, so that close ones share a wake-up and a system call.
const GRANULARITY_MICROSECONDS: u64 = 250;
const MAX_EVENT_COUNT: usize = 64;
/// Lower tokens are connection IDs.
const SOCKET_TOKEN: u64 = 1 << 32;
const TIMER_TOKEN: u64 = SOCKET_TOKEN + 1;
const WAKER_TOKEN: u64 = SOCKET_TOKEN + 2;
/// Every source is edge-triggered. Write interest would report each read by the other end, so it is the exception.
const READ_FLAGS: EventFlags = EventFlags::IN.union(EventFlags::RDHUP).union(EventFlags::ET);

pub(crate) enum Readiness {
    Socket,
    /// The timer or the waker.
    Signal,
    Connection {
        id: ConnectionId,
        has_input: bool,
        has_ended: bool,
    },
}

pub(crate) struct Poller {
    origin: Duration,
    deadline: Option<Time>,
    pub(crate) epoll: Arc<OwnedFd>,
    /// A duplicate of `epoll`, whose allocation would be one more cold page in each wait.
    wait_descriptor: OwnedFd,
    /// A delivery leaves it alone, whereas a timeout would start and cancel a kernel timer in each wait.
    timer: OwnedFd,
}

impl Poller {
    pub(crate) fn new(socket: impl AsFd) -> io::Result<Self> {
        let epoll = Arc::new(epoll::create(CreateFlags::CLOEXEC)?);
        let timer = timerfd_create(TimerfdClockId::Monotonic, TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC)?;
        epoll::add(&epoll, socket, EventData::new_u64(SOCKET_TOKEN), READ_FLAGS)?;
        epoll::add(&epoll, &timer, EventData::new_u64(TIMER_TOKEN), READ_FLAGS)?;
        Ok(Self { origin: read_clock(), deadline: None, wait_descriptor: epoll.try_clone()?, epoll, timer })
    }

    /// Returns a poller of `socket` for another thread, with the same clock.
    pub(crate) fn create_sibling(&self, socket: impl AsFd) -> io::Result<Self> {
        Ok(Self { origin: self.origin, ..Self::new(socket)? })
    }

    pub(crate) fn set_socket_interest(&self, socket: impl AsFd, is_interested: bool) {
        let flags = if is_interested { READ_FLAGS } else { EventFlags::ET };
        epoll::modify(&self.epoll, socket, EventData::new_u64(SOCKET_TOKEN), flags).expect("the socket is registered");
    }

    pub(crate) fn get_time(&self) -> Time {
        Time::default() + (read_clock() - self.origin)
    }

    /// Returns a waker that ends a blocking [`Self::poll_events`].
    pub(crate) fn create_waker(&self) -> io::Result<Waker> {
        let descriptor = eventfd(0, EventfdFlags::NONBLOCK | EventfdFlags::CLOEXEC)?;
        epoll::add(&self.epoll, &descriptor, EventData::new_u64(WAKER_TOKEN), READ_FLAGS)?;
        Ok(Arc::new(EventWaker(descriptor)).into())
    }

    pub(crate) fn register_connection(&self, socket: OwnedFd, id: ConnectionId) -> io::Result<Registration> {
        let token = EventData::new_u64(id.0.into());
        epoll::add(&self.epoll, &socket, token, READ_FLAGS)?;
        Ok(Registration { socket, id, epoll: self.epoll.clone() })
    }

    /// Replaces the deadline. This is free if the rounded deadline is unchanged.
    pub(crate) fn set_deadline(&mut self, deadline: Option<Time>) {
        let deadline = deadline.and_then(|time| time.0.checked_next_multiple_of(GRANULARITY_MICROSECONDS)).map(Time);
        if std::mem::replace(&mut self.deadline, deadline) == deadline {
            return;
        }
        // A zero value disarms the timer. Setting it also resets its counter, so it need not be read.
        let clock_time = deadline.map(|deadline| self.origin + (deadline - Time::default()));
        let it_value = clock_time.and_then(|time| Timespec::try_from(time).ok()).unwrap_or_default();
        let setting = Itimerspec { it_interval: Timespec::default(), it_value };
        timerfd_settime(&self.timer, TimerfdTimerFlags::ABSTIME, &setting)
            .expect("the descriptor and the time are valid");
    }

    /// Passes the ready sockets to `visit`, after waiting for any event if `may_block`. Returns whether more are ready.
    pub(crate) fn poll_events(&mut self, may_block: bool, mut visit: impl FnMut(Readiness)) -> bool {
        let mut buffer = [MaybeUninit::uninit(); MAX_EVENT_COUNT];
        let mut timeout = (!may_block).then(Timespec::default);
        let events = loop {
            match epoll::wait(&self.wait_descriptor, &mut buffer, timeout.as_ref()) {
                // After a pause of the process, its inputs must be read before its timeouts expire.
                Err(rustix::io::Errno::INTR) => timeout = Some(Timespec::default()),
                result => break result.expect("the descriptor and the buffer are valid").0,
            }
        };
        for &epoll::Event { flags, data, .. } in &*events {
            match data.u64() {
                SOCKET_TOKEN => visit(Readiness::Socket),
                token @ (TIMER_TOKEN | WAKER_TOKEN) => {
                    self.deadline.take_if(|_| token == TIMER_TOKEN);
                    visit(Readiness::Signal);
                }
                token => visit(Readiness::Connection {
                    id: SubscriberId(token as u32),
                    has_input: flags.contains(EventFlags::IN),
                    has_ended: flags.intersects(EventFlags::RDHUP | EventFlags::HUP | EventFlags::ERR),
                }),
            }
        }
        events.len() == MAX_EVENT_COUNT
    }
}

/// Calls the vDSO directly. The way through the C library touches three more cold pages.
fn read_clock() -> Duration {
    let Timespec { tv_sec, tv_nsec } = rustix::time::clock_gettime(rustix::time::ClockId::Monotonic);
    Duration::new(tv_sec as u64, tv_nsec as u32)
}

/// A connection's socket, which is watched until it is dropped.
pub(crate) struct Registration {
    pub(crate) socket: OwnedFd,
    id: ConnectionId,
    epoll: Arc<OwnedFd>,
}

impl Registration {
    pub(crate) fn set_write_interest(&self, is_interested: bool) -> io::Result<()> {
        let flags = if is_interested { READ_FLAGS | EventFlags::OUT } else { READ_FLAGS };
        Ok(epoll::modify(&self.epoll, &self.socket, EventData::new_u64(self.id.0.into()), flags)?)
    }
}

/// An eventfd that is never read: each write is a new edge.
struct EventWaker(OwnedFd);

impl Wake for EventWaker {
    fn wake(self: Arc<Self>) {
        rustix::io::write(&self.0, &1u64.to_ne_bytes()).expect("a 64-bit counter does not overflow");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn timer_expires_at_each_new_deadline() {
        let socket = std::net::UdpSocket::bind("127.0.0.1:0").unwrap();
        let mut poller = Poller::new(&socket).unwrap();
        for delay_milliseconds in [2, 0, 0, 5] {
            poller.set_deadline(Some(Time(u64::MAX / 2)));
            let deadline = poller.get_time() + Duration::from_millis(delay_milliseconds);
            poller.set_deadline(Some(deadline));
            poller.poll_events(true, |_| {});
            assert!(poller.get_time() >= deadline);
        }
    }
}

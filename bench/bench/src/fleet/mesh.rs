//! Messages between the drivers, over TCP. They are sent only while there is no load.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, stream};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpSocket, TcpStream},
    sync::Notify,
    task::JoinSet,
    time::{sleep, timeout},
};

/// The limit of one message. A longer one is dropped.
const MAX_MESSAGE_BYTES: u64 = 4 << 30;
/// As many further connections wait in the listener's backlog.
const MAX_INCOMING_COUNT: u32 = 1024;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);
const PROBE_COUNT: u32 = 3;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// What a message is about. A machine sends another at most one message per topic. The numbers are those of barriers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize)]
pub enum Topic {
    PeerIds,
    Vote(u32),
    Decision(u32),
    Evidence(u32),
}

/// The messages that have arrived, by topic and sender.
pub type Inbox = BTreeMap<Topic, BTreeMap<u32, Vec<u8>>>;

pub struct Mesh {
    /// A hash of the arguments that all machines share. It keeps runs apart, and is no authentication.
    run_id: u64,
    pub index: u32,
    pub addresses: Vec<SocketAddr>,
    inbox: Mutex<Inbox>,
    arrival: Notify,
    transfers: Mutex<JoinSet<()>>,
}

pub fn bind_listener(address: SocketAddr) -> std::io::Result<TcpListener> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(address)?;
    socket.listen(MAX_INCOMING_COUNT)
}

impl Mesh {
    pub fn new(run_id: u64, index: u32, addresses: Vec<SocketAddr>) -> Arc<Self> {
        let (inbox, arrival, transfers) = Default::default();
        Arc::new(Self { run_id, index, addresses, inbox, arrival, transfers })
    }

    /// Sends `body` to `machine` in the background, and retries until it is confirmed or the mesh is dropped.
    pub fn post_message(&self, topic: Topic, machine: u32, body: Bytes) {
        let address = self.addresses[machine as usize];
        let header = listcast_wire::encode(&(topic, self.index, body.len() as u64));
        let header = [&self.run_id.to_be_bytes()[..], &[header.len() as u8], &header].concat();
        self.transfers.lock().spawn(async move {
            while send_message(address, &header, &body).await.is_err() {
                sleep(RETRY_INTERVAL).await;
            }
        });
    }

    /// Waits until the posted messages are confirmed, and drops those that are not after `limit`.
    pub async fn flush_messages(&self, limit: Duration) {
        let transfers = std::mem::take(&mut *self.transfers.lock());
        drop(timeout(limit, transfers.join_all()).await);
    }

    /// Waits until `inspect` returns a value.
    pub async fn wait_for_inbox<T>(&self, mut inspect: impl FnMut(&mut Inbox) -> Option<T>) -> T {
        loop {
            let arrival = self.arrival.notified();
            if let Some(value) = inspect(&mut self.inbox.lock()) {
                return value;
            }
            arrival.await;
        }
    }

    /// Returns the machines whose message about `topic` has arrived.
    pub fn list_senders(&self, topic: Topic) -> Vec<u32> {
        self.inbox.lock().entry(topic).or_default().keys().copied().collect()
    }

    /// Returns the message of each of `machines`. Fails if one is still missing after `limit`.
    pub async fn collect_messages<T: DeserializeOwned>(
        &self,
        topic: Topic,
        machines: &[u32],
        limit: Duration,
    ) -> Result<Vec<T>> {
        let list_missing = |inbox: &mut Inbox| -> Vec<_> {
            let messages = inbox.entry(topic).or_default();
            machines.iter().filter(|machine| !messages.contains_key(machine)).collect()
        };
        drop(timeout(limit, self.wait_for_inbox(|inbox| list_missing(inbox).is_empty().then_some(()))).await);
        let mut inbox = self.inbox.lock();
        let missing = list_missing(&mut inbox);
        ensure!(missing.is_empty(), "{topic:?} of the machines {missing:?} did not arrive within {limit:?}");
        // The emptied entries remain, for `list_senders`.
        let messages = inbox.entry(topic).or_default();
        let decode = |&machine: &u32| {
            let body = std::mem::take(messages.entry(machine).or_default());
            listcast_wire::decode(&body).with_context(|| format!("cannot decode {topic:?} of machine {machine}"))
        };
        machines.iter().map(decode).collect()
    }

    /// Returns once every connection to `machine` has failed for `duration`.
    pub async fn wait_until_unreachable(&self, machine: u32, duration: Duration) {
        let (interval, mut failure_count) = (duration / PROBE_COUNT, 0);
        // Most callers stop waiting before the first probe.
        sleep(interval).await;
        while failure_count < PROBE_COUNT {
            let probe = timeout(interval, TcpStream::connect(self.addresses[machine as usize]));
            let is_reachable = async { probe.await.is_ok_and(|connection| connection.is_ok()) };
            failure_count = if tokio::join!(is_reachable, sleep(interval)).0 { 0 } else { failure_count + 1 };
        }
    }

    /// Fills the inbox, and never returns.
    pub async fn accept_messages(self: Arc<Self>, listener: TcpListener) {
        let connections = stream::repeat(()).then(|()| listener.accept());
        let receive = |connection: std::io::Result<(TcpStream, SocketAddr)>| async {
            let Ok((stream, address)) = connection else { return sleep(RETRY_INTERVAL).await };
            if let Ok(Err(error)) = timeout(TRANSFER_TIMEOUT, self.receive_message(stream)).await {
                eprintln!("dropped a message from {address}: {error:#}");
            }
        };
        connections.for_each_concurrent(MAX_INCOMING_COUNT as usize, receive).await;
    }

    async fn receive_message(&self, mut stream: TcpStream) -> Result<()> {
        // A probe closes its connection at once.
        let Ok(run_id) = stream.read_u64().await else { return Ok(()) };
        ensure!(run_id == self.run_id, "its machine has other arguments or another version of listcast");
        let mut header = vec![0; stream.read_u8().await?.into()];
        stream.read_exact(&mut header).await?;
        let (topic, sender, length): (Topic, u32, u64) = listcast_wire::decode(&header)?;
        ensure!((sender as usize) < self.addresses.len(), "there is no machine {sender}");
        ensure!(length <= MAX_MESSAGE_BYTES, "it has {length} bytes, and the limit is {MAX_MESSAGE_BYTES}");
        let mut body = Vec::new();
        (&mut stream).take(length).read_to_end(&mut body).await?;
        ensure!(body.len() as u64 == length, "it ended after {} of {length} bytes", body.len());
        // The confirmation comes first, because this process may exit as soon as it has the last message.
        stream.write_u8(0).await?;
        self.inbox.lock().entry(topic).or_default().entry(sender).or_insert(body);
        self.arrival.notify_waiters();
        Ok(())
    }
}

async fn send_message(address: SocketAddr, header: &[u8], body: &[u8]) -> Result<()> {
    let mut stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(address)).await??;
    stream.set_nodelay(true)?;
    stream.write_all_buf(&mut bytes::Buf::chain(header, body)).await?;
    stream.read_u8().await?;
    Ok(())
}

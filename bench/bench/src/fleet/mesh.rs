//! All-to-all exchanges between the drivers, over TCP. They happen only before and after the load.

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use futures_util::{StreamExt, future::join_all, stream};
use parking_lot::Mutex;
use serde::{Serialize, de::DeserializeOwned};
use std::{collections::BTreeMap, net::SocketAddr, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{TcpListener, TcpStream},
    sync::{Notify, Semaphore},
    task::JoinSet,
    time::{Instant, sleep, timeout, timeout_at},
};

/// The limit of one message. A longer one is dropped, so its sender counts as lost.
const MAX_MESSAGE_BYTES: u64 = 4 << 30;
const MAX_CONNECTING_COUNT: usize = 64;
/// Further connections wait in the listener's backlog.
const MAX_INCOMING_COUNT: usize = 1024;
const CONNECT_TIMEOUT: Duration = Duration::from_secs(5);
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);
const PROBE_COUNT: u32 = 3;
const RETRY_INTERVAL: Duration = Duration::from_secs(1);

/// The messages that have arrived, by round and sender.
#[derive(Default)]
struct Inbox {
    rounds: Mutex<BTreeMap<u8, BTreeMap<u32, Vec<u8>>>>,
    arrival: Notify,
}

pub struct Mesh {
    /// A hash of the arguments that all machines share. It keeps runs apart, and is no authentication.
    run_id: u64,
    index: u32,
    addresses: Vec<SocketAddr>,
    /// The machines that have answered in every round.
    live_machines: Vec<u32>,
    round: u8,
    /// The time after which a machine that refuses or ignores connections is lost. It applies from the second round on,
    /// because before that the machine may not have started.
    unreachable_timeout: Duration,
    inbox: Arc<Inbox>,
    _listener_task: JoinSet<()>,
}

impl Mesh {
    pub fn start(
        listener: TcpListener,
        run_id: u64,
        index: u32,
        addresses: Vec<SocketAddr>,
        unreachable_timeout: Duration,
    ) -> Self {
        let (inbox, mut listener_task) = (Arc::<Inbox>::default(), JoinSet::new());
        listener_task.spawn(accept_messages(listener, run_id, inbox.clone()));
        let live_machines = (0..addresses.len() as u32).collect();
        Self {
            run_id,
            index,
            addresses,
            live_machines,
            round: 0,
            unreachable_timeout,
            inbox,
            _listener_task: listener_task,
        }
    }

    pub fn live_machines(&self) -> &[u32] {
        &self.live_machines
    }

    /// Sends `value` to every live machine, this one included. See [`Self::exchange_parts`].
    pub async fn exchange_value<T: Serialize + DeserializeOwned>(
        &mut self,
        value: &T,
        timeout: Duration,
    ) -> Result<BTreeMap<u32, T>> {
        self.exchange_bytes(vec![listcast_wire::encode(value); self.live_machines.len()], timeout).await
    }

    /// Sends each of `parts` to the live machine at the same position, and returns what each sent to this one. A machine
    /// that becomes unreachable, or whose message does not arrive within `timeout`, is no longer live.
    pub async fn exchange_parts<T: Serialize + DeserializeOwned>(
        &mut self,
        parts: Vec<T>,
        timeout: Duration,
    ) -> Result<BTreeMap<u32, T>> {
        self.exchange_bytes(parts.into_iter().map(|part| listcast_wire::encode(&part)).collect(), timeout).await
    }

    async fn exchange_bytes<T: DeserializeOwned>(
        &mut self,
        parts: Vec<Bytes>,
        timeout: Duration,
    ) -> Result<BTreeMap<u32, T>> {
        let connect_permits = Semaphore::new(MAX_CONNECTING_COUNT);
        let mut targets: Vec<_> = self.live_machines.iter().copied().zip(parts).collect();
        // Each machine starts with itself, so that they do not all connect to the same one first.
        let own_position = targets.partition_point(|(machine, _)| *machine < self.index);
        targets.rotate_left(own_position);
        let (mesh, connect_permits) = (&*self, &connect_permits);
        let exchanges = targets.iter().map(|(machine, part)| async move {
            let exchange = async {
                tokio::join!(mesh.send_message(*machine, part, connect_permits), mesh.wait_for_message(*machine))
            };
            tokio::select! {
                _ = exchange => {}
                () = mesh.wait_until_unreachable(*machine), if mesh.round > 0 => {}
            }
        });
        let _ = timeout_at(Instant::now() + timeout, join_all(exchanges)).await;

        let messages = self.inbox.rounds.lock().remove(&self.round).unwrap_or_default();
        self.round += 1;
        self.live_machines.retain(|machine| {
            let has_answered = messages.contains_key(machine);
            if !has_answered {
                eprintln!("machine {machine} is unreachable or did not answer within {timeout:?}");
            }
            has_answered
        });
        ensure!(self.live_machines.contains(&self.index), "this machine cannot reach its own address in --machines");
        let decode = |machine: &u32| {
            let value =
                listcast_wire::decode(&messages[machine]).with_context(|| format!("message of machine {machine}"))?;
            Ok((*machine, value))
        };
        self.live_machines.iter().map(decode).collect()
    }

    async fn wait_for_message(&self, machine: u32) {
        loop {
            let arrival = self.inbox.arrival.notified();
            if self.inbox.rounds.lock().get(&self.round).is_some_and(|messages| messages.contains_key(&machine)) {
                return;
            }
            arrival.await;
        }
    }

    /// Returns once every connection to `machine` has failed for `unreachable_timeout`.
    async fn wait_until_unreachable(&self, machine: u32) {
        let (interval, mut failure_count) = (self.unreachable_timeout / PROBE_COUNT, 0);
        // Most exchanges end before the first probe.
        sleep(interval).await;
        while failure_count < PROBE_COUNT {
            let probe = timeout(interval, TcpStream::connect(self.addresses[machine as usize]));
            let is_reachable = async { probe.await.is_ok_and(|connection| connection.is_ok()) };
            failure_count = if tokio::join!(is_reachable, sleep(interval)).0 { 0 } else { failure_count + 1 };
        }
    }

    /// Retries until the message is confirmed.
    async fn send_message(&self, machine: u32, body: &[u8], connect_permits: &Semaphore) {
        let attempt = || async {
            let permit = connect_permits.acquire().await?;
            let mut stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(self.addresses[machine as usize])).await??;
            drop(permit);
            stream.set_nodelay(true)?;
            let length = body.len() as u64;
            let header =
                [&self.run_id.to_be_bytes()[..], &[self.round], &self.index.to_be_bytes(), &length.to_be_bytes()];
            stream.write_all(&header.concat()).await?;
            stream.write_all(body).await?;
            anyhow::Ok(stream.read_u8().await?)
        };
        while attempt().await.is_err() {
            sleep(RETRY_INTERVAL).await;
        }
    }
}

async fn accept_messages(listener: TcpListener, run_id: u64, inbox: Arc<Inbox>) {
    let connections = stream::repeat(()).then(|()| listener.accept());
    let receive = |connection: std::io::Result<(TcpStream, SocketAddr)>| async {
        let Ok((stream, address)) = connection else { return sleep(RETRY_INTERVAL).await };
        if let Ok(Err(error)) = timeout(TRANSFER_TIMEOUT, receive_message(stream, run_id, &inbox)).await {
            eprintln!("dropped a message from {address}: {error:#}");
        }
    };
    connections.for_each_concurrent(MAX_INCOMING_COUNT, receive).await;
}

async fn receive_message(mut stream: TcpStream, run_id: u64, inbox: &Inbox) -> Result<()> {
    // A probe closes its connection at once.
    let Ok(sender_run_id) = stream.read_u64().await else { return Ok(()) };
    ensure!(sender_run_id == run_id, "its machine has other arguments or another version of listcast");
    let (round, sender, length) = (stream.read_u8().await?, stream.read_u32().await?, stream.read_u64().await?);
    ensure!(length <= MAX_MESSAGE_BYTES, "it has {length} bytes, and the limit is {MAX_MESSAGE_BYTES}");
    let mut body = Vec::new();
    (&mut stream).take(length).read_to_end(&mut body).await?;
    ensure!(body.len() as u64 == length, "it ended after {} of {length} bytes", body.len());
    // The confirmation comes first, because this process may exit as soon as it has the last round's messages.
    stream.write_u8(0).await?;
    inbox.rounds.lock().entry(round).or_default().insert(sender, body);
    inbox.arrival.notify_waiters();
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn start_meshes(run_ids: [u64; 3]) -> Vec<Mesh> {
        let listeners = join_all([(); 3].map(|()| async { TcpListener::bind("127.0.0.1:0").await.unwrap() })).await;
        let addresses: Vec<_> = listeners.iter().map(|listener| listener.local_addr().unwrap()).collect();
        let start_mesh = |(index, listener)| {
            Mesh::start(listener, run_ids[index as usize], index, addresses.clone(), Duration::from_secs(3))
        };
        (0..).zip(listeners).map(start_mesh).collect()
    }

    #[tokio::test]
    async fn unreachable_machine_is_dropped_and_a_late_one_is_awaited() {
        let (mut meshes, timeout) = (start_meshes([0; 3]).await, Duration::from_secs(1 << 20));
        join_all(meshes.iter_mut().map(|mesh| async { mesh.exchange_value(&(), timeout).await.unwrap() })).await;
        meshes.remove(1);
        join_all(meshes.iter_mut().map(|mesh| async {
            let index = mesh.index;
            sleep(mesh.unreachable_timeout * index).await;
            assert_eq!(mesh.exchange_value(&index, timeout).await.unwrap(), [(0, 0), (2, 2)].into());
        }))
        .await;
    }

    #[tokio::test]
    async fn machines_exchange_parts_and_drop_one_with_other_arguments() {
        let mut meshes = start_meshes([0, 1, 0]).await;
        let _other_run = meshes.remove(1);
        join_all(meshes.iter_mut().map(|mesh| async {
            let index = mesh.index;
            assert_eq!(mesh.exchange_value(&index, Duration::from_secs(3)).await.unwrap(), [(0, 0), (2, 2)].into());
            let received = mesh.exchange_parts(vec![(index, 0), (index, 2)], Duration::from_secs(60)).await.unwrap();
            assert_eq!(received, [(0, (0, index)), (2, (2, index))].into());
        }))
        .await;
    }
}

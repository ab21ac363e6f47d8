//! Shared subscribers that come and go. Each acks what it has read before a group moves, so nothing may repeat, and the
//! history has all of them as one subscription.

use anyhow::{Context, Result, ensure};
use futures_util::future::select_all;
use rand::RngExt;
use serde_json::{Value, json};
use tokio::time::interval;

use super::api::{Socket, read_frame, write_frame};
use super::subscriber::{ACK_INTERVAL, Cursors, Subscriber};
use crate::history::{Entry, Operation};

const MAXIMUM_WORKER_COUNT: usize = 4;

struct Worker {
    socket: Socket,
    pending_acks: Cursors,
}

impl Subscriber {
    /// Reads for a random time, starting with the shared subscriber `socket`. Returns one that is still subscribed.
    pub(super) async fn read_shared_events(&mut self, socket: Socket) -> Result<Socket> {
        let mut workers = vec![Worker { socket, pending_acks: Cursors::new() }];
        let mut ticks = interval(ACK_INTERVAL);
        loop {
            let reads = workers.iter_mut().map(|worker| Box::pin(read_frame(&mut worker.socket)));
            let received = tokio::select! {
                (frame, index, _) = select_all(reads) => Some((frame, index)),
                _ = ticks.tick() => None,
            };
            if let Some((frame, index)) = received {
                self.handle_worker_frame(&mut workers[index], &frame.context("the connection ended")?).await?;
                continue;
            }
            // `select_all` prefers the first worker.
            workers.rotate_left(1);
            self.write_acks(&mut workers[0]).await?;
            match self.random.random_range(0..50) {
                _ if self.client.has_workload_ended() => {}
                0 => return Ok(workers.remove(0).socket),
                1..8 if workers.len() > 1 => {
                    let mut socket = workers.remove(0).socket;
                    write_frame(&mut socket, &json!({"op": "unsubscribe", "id": 2})).await?;
                    while read_frame(&mut socket).await.context("the connection ended")?["id"] != 2 {}
                }
                8..18 if workers.len() < MAXIMUM_WORKER_COUNT => {
                    let mut socket = self.client.api.connect_stream().await?;
                    // An answer on an earlier connection shows that the node has not restarted.
                    write_frame(&mut workers[0].socket, &json!({"op": "status", "id": 3})).await?;
                    while let frame = read_frame(&mut workers[0].socket).await.context("the connection ended")?
                        && frame["id"] != 3
                    {
                        self.handle_worker_frame(&mut workers[0], &frame).await?;
                    }
                    write_frame(&mut socket, &json!({"op": "subscribe", "id": 1, "shared": true})).await?;
                    let answer = read_frame(&mut socket).await;
                    ensure!(answer.is_some_and(|answer| answer["type"] == "result"), "subscribe failed");
                    workers.push(Worker { socket, pending_acks: Cursors::new() });
                }
                _ => {}
            }
        }
    }

    async fn handle_worker_frame(&mut self, worker: &mut Worker, frame: &Value) -> Result<()> {
        if frame["type"] == "release" {
            self.client.record(Entry::Release);
            self.write_acks(worker).await?;
            return write_frame(&mut worker.socket, &json!({"op": "release", "group": frame["group"]})).await;
        }
        worker.pending_acks.extend(self.handle_frame(&mut worker.socket, frame, true).await?);
        Ok(())
    }

    async fn write_acks(&mut self, worker: &mut Worker) -> Result<()> {
        for (group, sequence) in std::mem::take(&mut worker.pending_acks) {
            let (id, operation) = (self.client.allocate_number(), Operation::Ack { sequence, has_id: false });
            let frame = self.client.encode_frame(id, &group, &operation);
            self.client.record(Entry::Call { id, connection: None, group, operation });
            self.client.history.flush();
            write_frame(&mut worker.socket, &frame).await?;
        }
        Ok(())
    }
}

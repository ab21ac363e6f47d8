//! Traffic that runs during a procedure, and the check that none of it was lost.

use crate::{
    connect_client,
    support::{await_in_time, wait_until},
};
use futures_util::{StreamExt, future::try_join_all, stream};
use listcast_client::{Client, Event, GroupName, PeerId, Sequence, SubscribeOptions};
use listcast_local_cluster::LocalCluster;
use std::{
    collections::BTreeMap,
    sync::{Arc, Mutex},
    time::Duration,
};
use tokio::{sync::watch, task::JoinHandle, time::sleep};

/// Enough groups to use most shards.
const GROUP_COUNT: usize = 16;
const PIPELINE_DEPTH: usize = 32;
const SEND_INTERVAL: Duration = Duration::from_millis(4);

/// The sequence, sender and payload of each group's messages.
type History = BTreeMap<GroupName, Vec<(Sequence, PeerId, u64)>>;

/// Clients that all send to, and receive from, the same groups.
pub struct Load {
    is_stopped: watch::Sender<bool>,
    senders: Vec<JoinHandle<History>>,
    received: Vec<Arc<Mutex<History>>>,
}

impl Load {
    /// Starts a client on each of the first `node_count` nodes.
    pub async fn start(cluster: &LocalCluster, node_count: usize) -> Self {
        let clients: Vec<_> = stream::iter(0..node_count).then(|index| connect_client(cluster, index)).collect().await;
        let members: Vec<_> = clients.iter().map(Client::peer_id).collect();
        let groups: Vec<GroupName> = (0..GROUP_COUNT).map(|index| format!("load-{index}").parse().unwrap()).collect();
        try_join_all(groups.iter().map(|group| clients[0].create_group(group, members.clone(), false))).await.unwrap();
        let mut load = Self { is_stopped: watch::Sender::new(false), senders: Vec::new(), received: Vec::new() };
        for client in clients {
            let history = Arc::default();
            load.received.push(Arc::clone(&history));
            tokio::spawn(receive_messages(client.clone(), history));
            load.senders.push(tokio::spawn(send_messages(client, groups.clone(), load.is_stopped.subscribe())));
        }
        load.wait_for_progress().await;
        load
    }

    /// Waits until every client has received more messages in every group.
    pub async fn wait_for_progress(&self) {
        for history in &self.received {
            let before = history.lock().unwrap().clone();
            let has_grown =
                |(group, messages): (&GroupName, &Vec<_>)| messages.len() > before.get(group).map_or(0, Vec::len);
            wait_until(async || {
                history.lock().unwrap().iter().filter(|&entry| has_grown(entry)).count() == GROUP_COUNT
            })
            .await;
        }
    }

    /// Asserts that every send was acknowledged, and that every client received exactly those messages, in order.
    pub async fn assert_complete(self) {
        self.wait_for_progress().await;
        self.is_stopped.send_replace(true);
        let mut expected = History::new();
        for (group, messages) in await_in_time(try_join_all(self.senders)).await.unwrap().into_iter().flatten() {
            assert!(messages.is_sorted(), "the sequences of one sender in {group:?} are not in send order");
            expected.entry(group).or_default().extend(messages);
        }
        expected.values_mut().for_each(|messages| messages.sort());
        for history in self.received {
            wait_until(async || count_messages(&history.lock().unwrap()) >= count_messages(&expected)).await;
            assert!(*history.lock().unwrap() == expected, "the received messages differ from the acknowledged ones");
        }
    }
}

fn count_messages(history: &History) -> usize {
    history.values().map(Vec::len).sum()
}

async fn send_messages(client: Client, groups: Vec<GroupName>, is_stopped: watch::Receiver<bool>) -> History {
    let numbers = stream::iter((0u64..).zip(groups.into_iter().cycle()).take_while(|_| !*is_stopped.borrow()));
    let paced = numbers.then(|item| async { (sleep(SEND_INTERVAL).await, item).1 });
    let sends = paced.map(|(number, group)| {
        let result = client.send(&group, number.to_be_bytes().to_vec());
        async move { (group, result.await.unwrap(), number) }
    });
    let mut history = History::new();
    for (group, sequence, number) in sends.buffered(PIPELINE_DEPTH).collect::<Vec<_>>().await {
        history.entry(group).or_default().push((sequence, client.peer_id(), number));
    }
    history
}

async fn receive_messages(client: Client, history: Arc<Mutex<History>>) {
    let mut subscription = client.subscribe(SubscribeOptions::default()).await.unwrap();
    loop {
        match subscription.recv().await.unwrap() {
            Event::Message { group, sequence, sender, payload, .. } => {
                client.ack(&group, sequence);
                let number = u64::from_be_bytes(payload[..].try_into().unwrap());
                history.lock().unwrap().entry(group).or_default().push((sequence, sender, number));
            }
            event => assert!(matches!(event, Event::Joined { .. }), "{event:?}"),
        }
    }
}

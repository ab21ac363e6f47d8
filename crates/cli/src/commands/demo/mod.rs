//! `listcast demo`: every node sends to one group and listens to it, while one node is killed and restarted.

mod check;

use super::cluster::create_cluster_options;
use crate::{output::Output, signal::StopSignal};
use anyhow::{Context, bail, ensure};
use check::{Delivery, SendRecord, check_history};
use futures_util::future::{join_all, try_join_all};
use listcast_client::{Client, ClientOptions, Event, GroupName, Sequence, SubscribeOptions};
use listcast_local_cluster::LocalCluster;
use std::time::Duration;
use tokio::time::{self, Instant};

const SEND_PERIOD: Duration = Duration::from_secs(4);
const KILL_DELAY: Duration = Duration::from_millis(1500);
const DOWNTIME: Duration = Duration::from_millis(1500);
/// The timeout of each send and of each wait for a message. It includes the downtime, also on a loaded machine.
const TIMEOUT: Duration = Duration::from_secs(60);
/// The node that `init` created: the first seed and the first controller.
const KILLED_NODE: usize = 0;
const END_PAYLOAD: &str = "end";

#[derive(clap::Args)]
pub struct DemoArguments {
    /// The number of nodes
    #[arg(long, env = "LISTCAST_NODES", default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..=256))]
    nodes: u16,
    /// The number of messages that each node sends
    #[arg(long, env = "LISTCAST_MESSAGES", default_value_t = 200, value_parser = clap::value_parser!(u16).range(1..))]
    messages: u16,
}

pub async fn run_demo(arguments: DemoArguments, output: Output) -> anyhow::Result<()> {
    let mut stop_signal = StopSignal::install()?;
    tokio::select! {
        result = run_scenario(arguments, output) => result,
        () = stop_signal.wait() => bail!("the demo was interrupted"),
    }
}

async fn run_scenario(DemoArguments { nodes, messages }: DemoArguments, output: Output) -> anyhow::Result<()> {
    output.print_progress(format_args!("Starting {nodes} node processes."))?;
    let cluster = LocalCluster::start(create_cluster_options(nodes.into())?).await?;
    let clients = try_join_all((0..nodes.into()).map(|index| connect_client(&cluster, index))).await?;
    let group: GroupName = "demo".parse()?;
    clients[0].create_group(&group, clients.iter().map(Client::peer_id).collect(), false).await?;
    output.print_progress(format_args!("Each node sends {messages} messages to a group of all {nodes}."))?;

    let send_all = async {
        let sends = join_all(clients.iter().map(|client| send_messages(client, &group, messages)));
        let (sends, restart_result) = tokio::join!(sends, kill_and_restart(&cluster, output));
        restart_result?;
        clients[0].send(&group, END_PAYLOAD).await.context("cannot send the last message")?;
        anyhow::Ok(sends)
    };
    let receive_all = try_join_all(clients.iter().map(receive_messages));
    let (sends, deliveries) = tokio::try_join!(send_all, receive_all)?;

    let report = check_history(&sends, &deliveries);
    output.print_result(&report, &report)?;
    ensure!(report.violations.is_empty(), "the check found {} violations", report.violations.len());
    Ok(())
}

async fn connect_client(cluster: &LocalCluster, index: usize) -> anyhow::Result<Client> {
    let mut options = ClientOptions::from_data_directory(cluster.get_data_directory(index));
    options.timeout = TIMEOUT;
    Ok(Client::connect(options).await?)
}

async fn kill_and_restart(cluster: &LocalCluster, output: Output) -> anyhow::Result<()> {
    time::sleep(KILL_DELAY).await;
    output.print_progress(format_args!("Killing node {KILLED_NODE} with SIGKILL."))?;
    cluster.kill_node(KILLED_NODE).await?;
    time::sleep(DOWNTIME).await;
    output.print_progress(format_args!("Restarting node {KILLED_NODE}."))?;
    cluster.restart_node(KILLED_NODE).await
}

/// Sends on a fixed schedule, without waiting for earlier sends.
async fn send_messages(client: &Client, group: &GroupName, message_count: u16) -> Vec<SendRecord> {
    let start = Instant::now();
    let mut sends = Vec::new();
    for index in 0..message_count {
        time::sleep_until(start + SEND_PERIOD * index.into() / message_count.into()).await;
        let (sender, payload) = (client.peer_id(), format!("message {index}"));
        let result = client.send(group, payload.clone());
        sends.push(async move { SendRecord { sender, payload: payload.into(), result: result.await } });
    }
    join_all(sends).await
}

/// Returns the messages that precede `END_PAYLOAD`.
async fn receive_messages(client: &Client) -> anyhow::Result<Vec<Delivery>> {
    let mut subscription = client.subscribe(SubscribeOptions::default()).await?;
    let mut deliveries: Vec<Delivery> = Vec::new();
    loop {
        let last_sequence: Sequence = deliveries.last().map_or(0, |delivery| delivery.sequence);
        let event = time::timeout(TIMEOUT, subscription.recv()).await.with_context(|| {
            format!("peer {} received nothing for {TIMEOUT:?} after sequence {last_sequence}", client.peer_id())
        })?;
        match event? {
            Event::Message { payload, .. } if payload == END_PAYLOAD => return Ok(deliveries),
            Event::Message { group, sequence, sender, payload, .. } => {
                deliveries.push(Delivery { sequence, sender, payload: payload.into() });
                client.ack(&group, sequence);
            }
            Event::Joined { .. } => {}
            event => bail!("peer {} received the unexpected event {event:?}", client.peer_id()),
        }
    }
}

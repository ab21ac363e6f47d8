//! Exposes the client to the conformance suite. The protocol is described in tests/harness/driver.py.

use anyhow::{Context, bail};
use base64::{Engine, engine::general_purpose::STANDARD};
use futures_util::{
    FutureExt, TryFutureExt,
    future::{BoxFuture, try_join_all},
};
use listcast_client::{
    Client, ClientOptions, ConnectionState, Event, GroupName, Operation, OperationError, PeerId, Response,
    SubscribeOptions, Subscription,
};
use listcast_frames::json::{ErrorBody, ResponseBody, decode_command, encode_event};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use std::{collections::BTreeMap, future::ready, sync::Arc, time::Duration};
use tokio::{
    io::{AsyncBufReadExt, BufReader, stdin},
    sync::Mutex,
};

type Answer = BoxFuture<'static, Result<Value, OperationError>>;
type SharedSubscription = Arc<Mutex<Option<Subscription>>>;

static RECEIVED_EVENTS: std::sync::Mutex<Vec<Event>> = std::sync::Mutex::new(Vec::new());

/// The fields of all commands.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Command {
    id: u64,
    op: String,
    data_directory: Option<String>,
    address: String,
    token: String,
    ca_file: Option<std::path::PathBuf>,
    timeout_ms: Option<u64>,
    max_pending_operations: usize,
    window_bytes: u64,
    acks_membership_events: Option<bool>,
    group: Option<GroupName>,
    members: listcast_frames::json::PeerList,
    open: bool,
    peer: Option<PeerId>,
    admin: bool,
    after: Value,
    limit: u32,
    payload: String,
    idempotency_key: Option<String>,
    sequence: u64,
    cursors: BTreeMap<GroupName, u64>,
    prefix: String,
    takeover: bool,
    shared: bool,
    count: usize,
    index: usize,
    work_ms: u64,
    target: Option<GroupName>,
}

#[tokio::main(flavor = "current_thread")]
async fn main() -> anyhow::Result<()> {
    let mut lines = BufReader::new(stdin()).lines();
    let mut client = None;
    let subscription = SharedSubscription::default();
    while let Some(line) = lines.next_line().await? {
        let command: Command = serde_json::from_str(&line)?;
        let id = command.id;
        let answer = match &client {
            None => {
                let result = connect_client(command).await;
                client = result.as_ref().ok().cloned();
                box_answer(ready(result.map(|client| client.peer_id())))
            }
            Some(_) if command.op == "exit" => break,
            Some(client) if let Some(request) = decode_generic_request(&line, client.peer_id()) => {
                start_request(client, request)
            }
            Some(client) if command.group.is_some() => start_group_command(client, command)?,
            Some(client) => start_client_command(client.clone(), subscription.clone(), command)?,
        };
        tokio::spawn(answer.map(move |result| match result {
            Ok(result) => println!("{}", json!({ "id": id, "result": result })),
            Err(error) => println!("{}", json!({ "id": id, "error": ErrorBody::from(error) })),
        }));
    }
    Ok(())
}

async fn connect_client(command: Command) -> Result<Client, OperationError> {
    let mut options = match command.data_directory {
        Some(data_directory) => ClientOptions::from_data_directory(data_directory),
        None => ClientOptions::new(command.address, command.token),
    };
    options.timeout = command.timeout_ms.map_or(options.timeout, Duration::from_millis);
    options.ca_file = command.ca_file;
    options.max_pending_operations = command.max_pending_operations;
    options.subscription_window_bytes = command.window_bytes;
    options.acks_membership_events = command.acks_membership_events.unwrap_or(true);
    Ok(Client::connect(options).await?)
}

/// Returns the request of a command whose fields [`Command`] does not have.
fn decode_generic_request(line: &str, local_id: PeerId) -> Option<(GroupName, Operation)> {
    use Operation::*;
    let (_, listcast_frames::Command::Request { request, .. }) = decode_command(line, local_id).ok()? else {
        return None;
    };
    let has_typed_command = matches!(
        request.operation,
        Create { .. }
            | Delete
            | Join { .. }
            | Leave { .. }
            | SetAdmin { .. }
            | Send { .. }
            | Ack { .. }
            | Describe
            | ListMembers { .. }
    );
    (!has_typed_command).then_some((request.group, request.operation))
}

fn start_request(client: &Client, (group, operation): (GroupName, Operation)) -> Answer {
    box_answer(client.submit(group, operation).map_ok(|response| match json!(ResponseBody::from(response)) {
        Value::Object(fields) if fields.len() <= 1 => fields.into_values().next().unwrap_or_default(),
        body => body,
    }))
}

fn start_group_command(client: &Client, command: Command) -> anyhow::Result<Answer> {
    let group = command.group.context("the field \"group\" is missing")?;
    let payload = STANDARD.decode(command.payload)?;
    Ok(match (command.op.as_str(), command.idempotency_key, command.timeout_ms) {
        ("send", None, None) => box_answer(client.send(&group, payload)),
        ("send", Some(key), None) => box_answer(client.send_with_key(&group, payload, &key)),
        ("send", idempotency_key, Some(timeout_ms)) => {
            let operation = Operation::Send { payload: payload.into(), idempotency_key };
            let response = client.submit_with_timeout(group, operation, Duration::from_millis(timeout_ms));
            box_answer(response.map_ok(|response| json!(ResponseBody::from(response))["sequence"].take()))
        }
        ("create", ..) => {
            box_answer(client.create_group(&group, command.members.resolve(client.peer_id()), command.open))
        }
        ("delete", ..) => box_answer(client.delete_group(&group)),
        ("join", ..) => box_answer(client.join(&group, command.peer)),
        ("leave", ..) => box_answer(client.leave(&group, command.peer)),
        ("set_admin", ..) => {
            let peer = command.peer.context("the field \"peer\" is missing")?;
            box_answer(client.set_admin(&group, peer, command.admin))
        }
        ("show", ..) => {
            box_answer(client.describe_group(&group).map_ok(|info| ResponseBody::from(Response::Group(info.into()))))
        }
        ("members", ..) => {
            let page = client.list_members(&group, serde_json::from_value(command.after)?, command.limit);
            box_answer(page.map_ok(|page| ResponseBody::from(Response::Members(page.into()))))
        }
        ("ack", ..) => {
            client.ack(&group, command.sequence);
            box_answer(ready(Ok(())))
        }
        ("ack_durably", ..) => box_answer(client.ack_durably(&group, command.sequence)),
        (op, ..) => bail!("unknown op {op:?}"),
    })
}

fn start_client_command(client: Client, subscription: SharedSubscription, command: Command) -> anyhow::Result<Answer> {
    Ok(match command.op.as_str() {
        "status" => box_answer(async move { client.get_status().await }),
        "subscribe" => box_answer(async move {
            let cursors = command.cursors.into_iter().collect();
            let options = SubscribeOptions { cursors, takeover: command.takeover };
            let started = if command.shared {
                client.subscribe_shared_prefix(&command.prefix).await
            } else {
                client.subscribe_prefix(&command.prefix, options).await
            }?;
            *subscription.lock().await = Some(started);
            Ok(())
        }),
        "receive" => box_answer(receive_events(subscription, command.count)),
        "consume" => box_answer(consume_messages(client, subscription, command.count)),
        "unsubscribe" => box_answer(async move {
            *subscription.lock().await = None;
            Ok(())
        }),
        "close" => box_answer(async move { client.close().await }),
        "ack_message" => {
            client.ack_message(&RECEIVED_EVENTS.lock().expect("no holder panics")[command.index]);
            box_answer(ready(Ok(())))
        }
        "echo" => box_answer(echo_messages(client, subscription, command)),
        "connection_state" => box_answer(ready(Ok(match *client.watch_connection_state().borrow() {
            ConnectionState::Connecting(_) => "connecting",
            ConnectionState::Connected => "connected",
            ConnectionState::Failed(_) => "failed",
            ConnectionState::Closed => "closed",
        }))),
        op => bail!("unknown op {op:?}"),
    })
}

async fn receive_events(subscription: SharedSubscription, count: usize) -> Result<Vec<Value>, OperationError> {
    let mut guard = subscription.lock().await;
    let subscription = guard.as_mut().expect("receive follows subscribe");
    let mut events = Vec::new();
    while events.len() < count {
        let event = subscription.recv().await?;
        events.push(serde_json::from_str(&encode_event(&event)).expect("an event is JSON"));
        RECEIVED_EVENTS.lock().expect("no holder panics").push(event);
    }
    Ok(events)
}

async fn consume_messages(
    client: Client,
    subscription: SharedSubscription,
    mut count: usize,
) -> Result<u64, OperationError> {
    let mut guard = subscription.lock().await;
    let subscription = guard.as_mut().expect("consume follows subscribe");
    let mut sequence_sum = 0;
    while count > 0 {
        if let Event::Message { group, sequence, .. } = subscription.recv().await? {
            client.ack(&group, sequence);
            sequence_sum += sequence;
            count -= 1;
        }
    }
    Ok(sequence_sum)
}

async fn echo_messages(
    client: Client,
    subscription: SharedSubscription,
    command: Command,
) -> Result<Vec<u64>, OperationError> {
    let mut subscription = subscription.lock().await.take().expect("echo follows subscribe");
    let (target, mut sends) = (command.target.expect("echo has a target"), Vec::new());
    while sends.len() < command.count {
        if let Event::Message { payload, .. } = subscription.recv().await? {
            std::thread::sleep(Duration::from_millis(command.work_ms));
            sends.push(client.send(&target, payload));
        }
    }
    try_join_all(sends).await
}

fn box_answer<T: Serialize>(future: impl Future<Output = Result<T, OperationError>> + Send + 'static) -> Answer {
    future.map_ok(|result| json!(result)).boxed()
}

//! The client against a scripted node, which controls exactly what a broken connection loses.

use bytes::Bytes;
use futures_util::{SinkExt, StreamExt};
use listcast_auth::{Authenticator, CHALLENGE_HEADER, PROOF_HEADER, Role};
use listcast_client::{
    Client, ClientOptions, ErrorCode, Event, GapReason, GroupName, Operation, OperationError, Outcome, PeerId,
    Response, SubscribeOptions, Subscription,
};
use listcast_frames::{Command, PEER_ID_HEADER, Reply, ServerItem, Subscribe, binary};
use listcast_group::{SessionId, SessionTag};
use std::time::{Duration, Instant};
use tokio::net::{TcpListener, TcpStream};
use tokio_tungstenite::{
    WebSocketStream, accept_hdr_async,
    tungstenite::{
        Message, WebSocket,
        handshake::server,
        protocol::{
            self,
            frame::{
                Frame,
                coding::{Data, OpCode},
            },
        },
    },
};

struct MockConnection {
    socket: WebSocketStream<TcpStream>,
    input: Bytes,
}

impl MockConnection {
    #[allow(clippy::result_large_err, reason = "the library defines the callback's type")]
    async fn accept(listener: &TcpListener) -> Self {
        let authenticator = Authenticator::new(Instant::now(), [(Role::Application, "token".into())].into());
        let authenticate = |request: &server::Request, _| {
            let response = server::Response::builder();
            let Some(authorization) = request.headers().get("authorization") else {
                let challenge = authenticator.issue_challenge(Instant::now());
                return Err(response.status(401).header(CHALLENGE_HEADER, challenge).body(None).unwrap());
            };
            let grant = authenticator.authenticate(Instant::now(), authorization.to_str().unwrap()).unwrap();
            let mut response = server::create_response(request).unwrap();
            response.headers_mut().insert(PROOF_HEADER, grant.proof.unwrap().parse().unwrap());
            response.headers_mut().insert(PEER_ID_HEADER, PeerId::default().to_string().parse().unwrap());
            response.headers_mut().insert("sec-websocket-protocol", binary::SUBPROTOCOL.parse().unwrap());
            Ok(response)
        };
        loop {
            if let Ok(socket) = accept_hdr_async(listener.accept().await.unwrap().0, authenticate).await {
                return Self { socket, input: Bytes::new() };
            }
        }
    }

    async fn read_command(&mut self) -> (u64, Command) {
        if self.input.is_empty() {
            self.input = self.socket.next().await.unwrap().unwrap().into_data();
        }
        binary::take_command(&mut self.input).unwrap()
    }

    async fn read_session_tag(&mut self) -> (u64, SessionTag) {
        let (id, Command::Request { request, .. }) = self.read_command().await else { panic!("expected a request") };
        (id, request.session.unwrap())
    }

    async fn write_items(&mut self, items: impl IntoIterator<Item = ServerItem<u64>>) {
        let mut frame = Vec::new();
        items.into_iter().for_each(|item| binary::encode_server_item(&item, &mut frame));
        self.socket.send(Message::binary(frame)).await.unwrap();
    }

    async fn write_error(&mut self, id: u64, code: ErrorCode) {
        self.write_items([ServerItem::Error { id, error: OperationError::refused(code, "scripted") }]).await;
    }

    async fn issue_session(&mut self, incarnation: u64) {
        let (id, Command::Hello) = self.read_command().await else { panic!("expected a hello") };
        self.write_items([ServerItem::Result {
            id,
            reply: Reply::Hello {
                session: SessionId { incarnation, number: 0 },
                cluster_id: String::new(),
                clock_us: 0,
            },
        }])
        .await;
    }

    async fn reconnect(self, listener: &TcpListener) -> Self {
        drop(self);
        let mut connection = Self::accept(listener).await;
        connection.issue_session(2).await;
        connection
    }

    async fn accept_subscription(&mut self, events: Vec<Event>) -> (SubscribeOptions, Option<u64>) {
        let (id, Command::Subscribe(subscribe)) = self.read_command().await else {
            panic!("expected a subscribe command")
        };
        let Subscribe { cursors, takeover, subscriber_id, .. } = *subscribe;
        let result = ServerItem::Result { id, reply: Reply::Subscribed { start_id: SessionId::default() } };
        self.write_items([result].into_iter().chain(events.into_iter().map(ServerItem::Event))).await;
        (SubscribeOptions { cursors, takeover }, subscriber_id)
    }
}

async fn connect_client() -> (TcpListener, Client, MockConnection) {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let options = ClientOptions::new(listener.local_addr().unwrap(), "token");
    let (client, connection) = tokio::join!(Client::connect(options), MockConnection::accept(&listener));
    (listener, client.unwrap(), connection)
}

async fn subscribe(
    client: &Client,
    connection: &mut MockConnection,
    events: Vec<Event>,
) -> (Subscription, Option<u64>) {
    connection.issue_session(1).await;
    let options = SubscribeOptions { cursors: Vec::new(), takeover: true };
    let (subscription, (_, id)) = tokio::join!(client.subscribe(options), connection.accept_subscription(events));
    (subscription.unwrap(), id)
}

fn get_room() -> GroupName {
    "room".parse().unwrap()
}

fn create_message(sequence: u64) -> Event {
    listcast_client::MessageInfo { sequence, ..Default::default() }.into_event(get_room())
}

#[tokio::test]
async fn unresolved_sends_are_retried_in_order_under_the_first_session() {
    let (listener, client, mut connection) = connect_client().await;
    let sends = [client.send(&get_room(), "a"), client.send(&get_room(), "b")];
    let (probe_id, _) = connection.read_command().await;
    connection.write_error(probe_id, ErrorCode::Unavailable).await;
    connection.issue_session(1).await;
    let first_attempts = [connection.read_session_tag().await, connection.read_session_tag().await];
    assert!(first_attempts.iter().all(|(_, tag)| !tag.is_retry && tag.floor == first_attempts[0].1.counter));

    let mut connection = connection.reconnect(&listener).await;
    for (id, tag) in first_attempts {
        assert_eq!(connection.read_session_tag().await, (id, SessionTag { is_retry: true, ..tag }));
    }
    let reply = Reply::Response(Response::Sent { sequence: 7 });
    connection.write_items([ServerItem::Result { id: first_attempts[0].0, reply }]).await;
    connection.write_error(first_attempts[1].0, ErrorCode::Overloaded).await;
    let [first, second] = sends;
    assert_eq!(first.await, Ok(7));
    assert_eq!(second.await.unwrap_err().outcome, Outcome::Unknown, "the first attempt may have taken effect");
}

#[tokio::test]
async fn timeout_is_refused_only_if_the_request_was_never_written() {
    let (_listener, client, mut connection) = connect_client().await;
    let unwritten = client.submit_with_timeout(get_room(), Operation::Delete, Duration::from_millis(20));
    assert_eq!(unwritten.await.unwrap_err().outcome, Outcome::Refused);
    connection.issue_session(1).await;
    let written = client.submit_with_timeout(get_room(), Operation::Delete, Duration::from_secs(1));
    connection.read_session_tag().await;
    assert_eq!(written.await.unwrap_err().outcome, Outcome::Unknown);
}

#[tokio::test]
async fn subscription_resumes_after_the_received_events_and_repeats_acks() {
    let (listener, client, mut connection) = connect_client().await;
    let joined = Event::Joined { group: get_room(), first_sequence: 1, event_id: 1 };
    let gap = Event::Gap { group: get_room(), first_sequence: 2, last_sequence: 5, reason: GapReason::Expired };
    let events = vec![joined.clone(), create_message(1), gap, create_message(6)];
    let (mut subscription, subscriber_id) = subscribe(&client, &mut connection, events.clone()).await;
    for expected in &events[..3] {
        assert_eq!(&subscription.recv().await.unwrap(), expected);
    }
    client.ack(&get_room(), 1);
    client.ack(&get_room(), 5);
    let ack = Command::Ack { group: get_room(), sequence: 5, event_id: 1 };
    assert_eq!(connection.read_command().await.1, ack);

    let mut connection = connection.reconnect(&listener).await;
    assert_eq!(connection.read_command().await.1, ack);
    let resubscription = connection.accept_subscription(vec![joined, create_message(6), create_message(7)]).await;
    assert_eq!(resubscription, (SubscribeOptions { cursors: vec![(get_room(), 5)], takeover: false }, subscriber_id));
    assert_eq!(subscription.recv().await.unwrap(), create_message(6));
    assert_eq!(subscription.recv().await.unwrap(), create_message(7));
}

#[tokio::test]
async fn subscription_ends_if_another_subscriber_started_during_a_reconnect() {
    let (listener, client, mut connection) = connect_client().await;
    let (mut subscription, _) = subscribe(&client, &mut connection, Vec::new()).await;
    let mut connection = connection.reconnect(&listener).await;
    let (id, _) = connection.read_command().await;
    connection.write_error(id, ErrorCode::SubscriberExists).await;
    assert_eq!(subscription.recv().await.unwrap_err().code, ErrorCode::TakenOver);
}

#[tokio::test]
async fn fragments_large_frames_and_pings_of_a_proxy_are_handled() {
    let (_listener, client, mut connection) = connect_client().await;
    let (mut subscription, _) = subscribe(&client, &mut connection, vec![Event::LongAbsence]).await;
    let mut message = Vec::new();
    (1..=20_000)
        .for_each(|sequence| binary::encode_server_item(&ServerItem::Event(create_message(sequence)), &mut message));
    let frames = [
        Frame::message(message[..7].to_vec(), OpCode::Data(Data::Binary), false),
        Frame::ping("ping"),
        Frame::message(message[7..].to_vec(), OpCode::Data(Data::Continue), true),
    ];
    for frame in frames {
        connection.socket.send(Message::Frame(frame)).await.unwrap();
    }
    assert_eq!(connection.socket.next().await.unwrap().unwrap(), Message::Pong("ping".into()));
    for expected in [Event::LongAbsence].into_iter().chain((1..=20_000).map(create_message)) {
        assert_eq!(subscription.recv().await.unwrap(), expected);
    }
}

#[tokio::test]
async fn ack_after_a_long_handler_is_written_before_the_next_event_is_returned() {
    let (_listener, client, mut connection) = connect_client().await;
    let (mut subscription, _) = subscribe(&client, &mut connection, vec![create_message(1), create_message(2)]).await;
    subscription.recv().await.unwrap();
    // Both handlers block the runtime's only thread.
    std::thread::sleep(ClientOptions::new("", "").ack_delay);
    client.ack(&get_room(), 1);
    subscription.recv().await.unwrap();
    let stream = connection.socket.into_inner().into_std().unwrap();
    stream.set_nonblocking(false).unwrap();
    stream.set_read_timeout(Some(Duration::from_secs(10))).unwrap();
    let mut socket = WebSocket::from_raw_socket(stream, protocol::Role::Server, None);
    let (_, command) = binary::take_command(&mut socket.read().unwrap().into_data()).unwrap();
    assert!(matches!(command, Command::Ack { sequence: 1, .. }), "{command:?}");
}

#[tokio::test]
async fn buffered_event_is_returned_during_an_outage_with_zero_ack_delay() {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut options = ClientOptions::new(listener.local_addr().unwrap(), "token");
    options.ack_delay = Duration::ZERO;
    let (client, mut connection) = tokio::join!(Client::connect(options), MockConnection::accept(&listener));
    let client = client.unwrap();
    let (mut subscription, _) = subscribe(&client, &mut connection, vec![create_message(1), create_message(2)]).await;
    subscription.recv().await.unwrap();
    drop(connection);
    let _unanswered_socket = listener.accept().await.unwrap();
    client.ack(&get_room(), 1);
    let event = tokio::time::timeout(Duration::from_secs(10), subscription.recv()).await.unwrap();
    assert_eq!(event.unwrap(), create_message(2));
}

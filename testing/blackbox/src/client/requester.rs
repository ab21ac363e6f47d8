//! The pipelined request connection. Only the node ends it, so a request never outlives it in a socket buffer.
//!
//! With a session, changes that are unanswered when the connection ends are repeated in order on the next one, and
//! remain one call in the history. Without, their outcome is unknown.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use anyhow::{Context, Result};
use futures_util::{Sink, SinkExt, StreamExt};
use serde_json::{Value, json};
use tokio::sync::{mpsc, oneshot};
use tokio_tungstenite::tungstenite::{Error, Message};

use super::api::{Socket, read_frame, write_frame};
use super::{Client, RECONNECT_INTERVAL};
use crate::check::Promise;
use crate::history::{Entry, Name, Operation, Outcome};

pub struct Request {
    group: Name,
    operation: Operation,
    answer: oneshot::Sender<Outcome>,
}

impl Request {
    fn is_change(&self) -> bool {
        !matches!(self.operation, Operation::Ack { .. } | Operation::Show)
    }
}

impl Client {
    /// Queues a request at once. The future gives `None` if the request was not sent or has no answer.
    pub fn call(&self, group: &Name, operation: Operation) -> impl Future<Output = Option<Outcome>> + use<> {
        let (answer, receiver) = oneshot::channel();
        let _ = self.requests.try_send(Request { group: group.clone(), operation, answer });
        async { receiver.await.ok() }
    }
}

struct Requester {
    client: Arc<Client>,
    /// The node's session ID, and its connection number in the history.
    session: Option<(Value, u64)>,
    /// By call ID, which is also the session counter.
    unanswered: Mutex<BTreeMap<u64, Request>>,
}

pub async fn run_requester(client: Arc<Client>, mut requests: mpsc::Receiver<Request>, uses_session: bool) {
    let mut requester = Requester { client, session: None, unanswered: Mutex::default() };
    loop {
        if let Ok(socket) = requester.connect(uses_session).await {
            let (sink, mut stream) = socket.split();
            // After a write error, the answers that have already arrived are still read.
            let writer = async {
                let _ = requester.write_requests(sink, &mut requests).await;
                std::future::pending().await
            };
            let reader = async {
                while let Some(answer) = read_frame(&mut stream).await {
                    requester.handle_answer(&answer);
                }
            };
            tokio::select! { () = writer => {}, () = reader => {} }
            requester.handle_disconnection();
        }
        tokio::time::sleep(RECONNECT_INTERVAL).await;
        while requests.try_recv().is_ok() {}
    }
}

impl Requester {
    async fn connect(&mut self, uses_session: bool) -> Result<Socket> {
        let mut socket = self.client.api.connect_stream().await?;
        if uses_session {
            write_frame(&mut socket, &json!({"op": "session", "id": 0})).await?;
            let answer = read_frame(&mut socket).await.context("the connection ended")?;
            let id = answer.get("session").context("the peer is not admitted")?;
            self.session.get_or_insert_with(|| (id.clone(), self.client.allocate_number()));
        }
        Ok(socket)
    }

    async fn write_requests(
        &self,
        mut sink: impl Sink<Message, Error = Error> + Unpin,
        requests: &mut mpsc::Receiver<Request>,
    ) -> Result<()> {
        let connection = self.session.as_ref().map_or_else(|| self.client.allocate_number(), |session| session.1);
        let mut frames = self.encode_retries();
        let mut batch = Vec::new();
        loop {
            self.client.history.flush();
            for frame in frames.drain(..) {
                sink.feed(frame).await?;
            }
            sink.flush().await?;
            requests.recv_many(&mut batch, 64).await;
            frames.extend(batch.drain(..).map(|request| self.begin_call(request, connection)));
        }
    }

    fn encode_retries(&self) -> Vec<Message> {
        let unanswered = self.unanswered.lock().unwrap();
        let floor = unanswered.keys().next().copied().unwrap_or(0);
        let encode_retry = |(id, request): (&u64, &Request)| {
            self.client.record(Entry::Retry { id: *id });
            self.encode_request(*id, request, floor, true)
        };
        unanswered.iter().map(encode_retry).collect()
    }

    fn begin_call(&self, request: Request, connection: u64) -> Message {
        let id = self.client.allocate_number();
        let (group, operation) = (request.group.clone(), request.operation.clone());
        self.client.record(Entry::Call { id, connection: Some(connection), group, operation });
        let mut unanswered = self.unanswered.lock().unwrap();
        let frame = self.encode_request(id, &request, unanswered.keys().next().copied().unwrap_or(id), false);
        if !matches!(request.operation, Operation::Ack { has_id: false, .. }) {
            unanswered.insert(id, request);
        }
        frame
    }

    fn encode_request(&self, id: u64, request: &Request, floor: u64, is_retry: bool) -> Message {
        let mut frame = self.client.encode_frame(id, &request.group, &request.operation);
        if let Some((session, _)) = self.session.as_ref().filter(|_| request.is_change()) {
            frame["session"] = json!({"id": session, "counter": id, "floor": floor, "retry": is_retry});
        }
        Message::text(frame.to_string())
    }

    fn handle_answer(&self, answer: &Value) {
        // An ack without an ID may arrive after a shared subscriber has taken its group, or before the admission.
        if answer["id"].is_null()
            && answer["op"] == "ack"
            && matches!(answer["code"].as_str(), Some("taken_over" | "unavailable"))
        {
            return;
        }
        let call = answer["id"].as_u64().and_then(|id| self.unanswered.lock().unwrap().remove_entry(&id));
        let Some((id, request)) = call else {
            let description = format!("{answer} answers no pending request");
            return self.client.history.report_anomaly(&self.client.peer, Promise::Protocol, description);
        };
        let outcome = self.client.decode_outcome(&request.operation, answer);
        self.end_call(id, request, outcome);
    }

    fn handle_disconnection(&self) {
        let mut unanswered = self.unanswered.lock().unwrap();
        for (id, request) in unanswered.extract_if(.., |_, request| self.session.is_none() || !request.is_change()) {
            self.end_call(id, request, Outcome::Unknown("disconnected".into()));
        }
    }

    fn end_call(&self, id: u64, request: Request, outcome: Outcome) {
        self.client.record(Entry::Return { id, outcome: outcome.clone() });
        let _ = request.answer.send(outcome);
    }
}

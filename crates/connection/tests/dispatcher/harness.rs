//! The node and its clients.

use listcast_auth::Role;
use listcast_connection::{ConnectionId, Dispatcher, HandoverRecord, Protocol, Stream, StreamState};
use listcast_directory::ClusterSettings;
use listcast_peer::{Peer, PeerOptions, create_cluster};
use listcast_storage::{CrashOutcome, DiskImage, MemoryDisk, MemoryStorage};
use listcast_wire::Time;
use serde_json::{Value, json};
use std::io::{self, Cursor, ErrorKind};
use std::{cell::RefCell, collections::VecDeque, rc::Rc, time::Duration};
use tungstenite::protocol::frame::coding::{Control, Data, OpCode};
use tungstenite::protocol::frame::{Frame, FrameHeader};

pub const SECOND: Duration = Duration::from_secs(1);
const STEP_DURATION: Duration = Duration::from_millis(5);

#[derive(Default)]
pub struct Socket {
    pub to_node: VecDeque<u8>,
    to_client: Vec<u8>,
    /// Whether the node can see the end of the stream.
    pub has_ended: bool,
    /// Whether the client has closed its end, which the node learns from its next write.
    pub resets_on_write: bool,
    pub is_full: bool,
    /// Whether writes fail.
    pub is_broken: bool,
    pub is_silent: bool,
    /// `Some` for a path on which the test acknowledges the node's writes.
    pub unacknowledged_byte_count: Option<u64>,
}

#[derive(Clone)]
pub struct Client {
    pub id: ConnectionId,
    pub socket: Rc<RefCell<Socket>>,
}

impl Stream for Client {
    fn read_into(&mut self, buffer: &mut Vec<u8>) -> io::Result<usize> {
        let socket = &mut *self.socket.borrow_mut();
        let byte_count = socket.to_node.len().min(buffer.capacity() - buffer.len());
        let length = buffer.len();
        buffer.append(&mut vec![0; byte_count]);
        io::Read::read_exact(&mut socket.to_node, &mut buffer[length..])?;
        if byte_count > 0 || socket.has_ended { Ok(byte_count) } else { Err(ErrorKind::WouldBlock.into()) }
    }

    fn write_from(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let socket = &mut *self.socket.borrow_mut();
        if socket.is_broken {
            return Err(ErrorKind::BrokenPipe.into());
        }
        if socket.is_full {
            return Err(ErrorKind::WouldBlock.into());
        }
        socket.has_ended |= socket.resets_on_write;
        socket.unacknowledged_byte_count.iter_mut().for_each(|count| *count += bytes.len() as u64);
        socket.to_client.extend_from_slice(bytes);
        Ok(bytes.len())
    }

    fn is_dead(&mut self) -> bool {
        false
    }

    fn is_silent(&mut self, _: Duration) -> bool {
        self.socket.borrow().is_silent
    }

    fn count_unacknowledged_bytes(&self) -> Option<u64> {
        self.socket.borrow().unacknowledged_byte_count
    }

    fn poll_state(&mut self) -> StreamState {
        let socket = self.socket.borrow();
        StreamState { has_input: socket.has_ended || !socket.to_node.is_empty(), has_ended: socket.has_ended }
    }
}

impl Client {
    pub fn write_frame(&self, mut frame: Frame) {
        frame.header_mut().mask = Some([0; 4]);
        frame.format(&mut self.socket.borrow_mut().to_node).unwrap();
    }

    pub fn write_command(&self, command: Value) {
        self.write_frame(Frame::message(command.to_string(), OpCode::Data(Data::Text), true));
    }

    pub fn take_frames(&self) -> Vec<(OpCode, Vec<u8>)> {
        let (mut cursor, mut frames) = (Cursor::new(std::mem::take(&mut self.socket.borrow_mut().to_client)), vec![]);
        while let Some((header, length)) = FrameHeader::parse(&mut cursor).unwrap() {
            let mut payload = vec![0; length as usize];
            io::Read::read_exact(&mut cursor, &mut payload).unwrap();
            frames.push((header.opcode, payload));
        }
        frames
    }

    /// Returns the text frames, and a close frame as an item of the type `close`.
    pub fn take_items(&self) -> Vec<Value> {
        let convert = |(opcode, payload): (OpCode, Vec<u8>)| match opcode {
            OpCode::Data(_) => Some(serde_json::from_slice(&payload).unwrap()),
            OpCode::Control(Control::Close) => {
                Some(json!({"type": "close", "code": u16::from_be_bytes([payload[0], payload[1]])}))
            }
            OpCode::Control(_) => None,
        };
        self.take_frames().into_iter().filter_map(convert).collect()
    }

    /// Drops all items, and returns `field` of those of the type `kind`.
    pub fn take_fields(&self, kind: &str, field: &str) -> Vec<Value> {
        self.take_items().into_iter().filter(|item| item["type"] == kind).map(|item| item[field].clone()).collect()
    }
}

pub struct Node {
    pub dispatcher: Dispatcher<Client>,
    pub peer: Peer,
    pub now: Time,
    /// While it is set, the shard answers nothing.
    pub is_disk_stalled: bool,
    disk: MemoryDisk,
    controller_disk: MemoryDisk,
    options: PeerOptions,
    clients: Vec<Client>,
}

impl Node {
    pub fn start() -> Self {
        Self::start_with_identity(0)
    }

    pub fn start_with_identity(seed: u8) -> Self {
        let settings =
            ClusterSettings { replica_count: 1, write_quorum: 1, initial_shard_count: 1, ..Default::default() };
        let options = PeerOptions {
            identity_seed: [seed; 32],
            secret: b"the secret of the test cluster".to_vec(),
            advertised_address: ([192, 0, 2, 1], 7000).into(),
            site: "main".into(),
            host: "peer".into(),
            is_storage: true,
            seeds: Vec::new(),
            expected_cluster_id: None,
            random_seed: [0; 32],
            release: listcast_directory::Release::CURRENT,
        };
        let mut controller = MemoryStorage::new();
        create_cluster(&mut controller, options.identity_seed, [0; 16], settings);
        let controller = controller.get_disk().capture_image(CrashOutcome::KEEP_ALL);
        Self::open(Time(0), options, Default::default(), controller, None)
    }

    fn open(
        now: Time,
        options: PeerOptions,
        shards: DiskImage,
        controller: DiskImage,
        record: Option<HandoverRecord>,
    ) -> Self {
        let (shards, controller) = (MemoryStorage::open(shards), MemoryStorage::open_automatic(controller));
        let (disk, controller_disk) = (shards.get_disk(), controller.get_disk());
        let peer = Peer::new(now, options.clone(), Box::new(shards), Box::new(controller)).unwrap();
        let (dispatcher, is_disk_stalled, clients) = Default::default();
        let mut node = Self { dispatcher, peer, now, is_disk_stalled, disk, controller_disk, options, clients };
        record.into_iter().for_each(|record| node.dispatcher.restore_handover_record(record));
        node.run_for(10 * SECOND);
        assert!(node.peer.is_ready());
        node
    }

    /// Stops the node with what its disks have synced, and starts it again with its handover record.
    pub fn restart(&mut self) {
        self.dispatcher.handle_peer_stopped(&mut self.peer, self.now);
        let record = self.dispatcher.take_handover_record();
        let [shards, controller] =
            [&self.disk, &self.controller_disk].map(|disk| disk.capture_image(CrashOutcome::default()));
        let random_seed = [self.now.0 as u8 | 1; 32];
        *self = Self::open(self.now, PeerOptions { random_seed, ..self.options.clone() }, shards, controller, record);
    }

    /// Replaces the peer with one that has what the disks have synced, and is not admitted yet. The dispatcher stays.
    pub fn restart_peer(&mut self) {
        self.dispatcher.handle_peer_stopped(&mut self.peer, self.now);
        let shards = MemoryStorage::open(self.disk.capture_image(CrashOutcome::default()));
        let controller = MemoryStorage::open_automatic(self.controller_disk.capture_image(CrashOutcome::default()));
        (self.disk, self.controller_disk, self.is_disk_stalled) = (shards.get_disk(), controller.get_disk(), false);
        self.options.random_seed[0] += 1;
        self.peer = Peer::new(self.now, self.options.clone(), Box::new(shards), Box::new(controller)).unwrap();
    }

    pub fn connect(&mut self) -> Client {
        self.connect_with(Protocol::Json, Role::Application)
    }

    pub fn connect_with(&mut self, protocol: Protocol, role: Role) -> Client {
        let client = Client { id: self.dispatcher.allocate_id(), socket: Rc::default() };
        self.dispatcher.add_connection(self.now, client.id, client.clone(), protocol, role, &[]);
        self.clients.push(client.clone());
        client
    }

    /// Runs one iteration, in which no stream is reported as ready.
    pub fn flush(&mut self) {
        if !self.is_disk_stalled {
            self.disk.complete_writes();
        }
        self.dispatcher.flush(&mut self.peer, self.now);
        self.dispatcher.write_streams(self.now);
        self.dispatcher.check_invariants();
        self.peer.check_member_invariants();
    }

    /// Lets the peer handle its shard's answers before the dispatcher's next turn, as it does with a datagram.
    pub fn complete_writes_without_dispatcher(&mut self) {
        self.disk.complete_writes();
        self.peer.flush(self.now, &mut self.dispatcher);
    }

    pub fn run_step(&mut self) {
        self.clients.iter().for_each(|client| self.dispatcher.handle_ready(client.id));
        self.flush();
        self.now = self.now + STEP_DURATION;
    }

    pub fn run_for(&mut self, duration: Duration) {
        (0..duration.div_duration_f32(STEP_DURATION) as usize).for_each(|_| self.run_step());
    }

    /// Returns the answer to `command`, and drops the other items.
    pub fn call(&mut self, client: &Client, mut command: Value) -> Value {
        command["id"] = json!("call");
        client.write_command(command);
        for _ in 0..10_000 {
            self.run_step();
            if let Some(answer) = client.take_items().into_iter().find(|item| item["id"] == "call") {
                return answer;
            }
        }
        panic!("the command was not answered");
    }

    /// Runs `command` on a connection of its own, and returns its result.
    pub fn call_ok(&mut self, command: Value) -> Value {
        let client = self.connect();
        let answer = self.call(&client, command);
        assert_eq!(answer["type"], "result", "{answer}");
        client.socket.borrow_mut().has_ended = true;
        self.run_step();
        answer
    }

    /// Creates a group of this peer with `message_count` messages.
    pub fn create_group(&mut self, group: &str, message_count: usize) {
        self.call_ok(json!({"op": "create", "group": group, "members": [self.peer.peer_id()]}));
        (0..message_count).for_each(|_| _ = self.call_ok(create_send(group)));
    }

    /// Connects, subscribes with the fields of `command`, and waits for the events.
    pub fn subscribe(&mut self, mut command: Value) -> Client {
        let client = self.connect();
        command["op"] = json!("subscribe");
        client.write_command(command);
        self.run_for(SECOND / 2);
        client
    }
}

pub fn create_send(group: &str) -> Value {
    json!({"op": "send", "group": group, "payload": ""})
}

pub fn create_ack(group: &str, sequence: u64) -> Value {
    json!({"op": "ack", "group": group, "sequence": sequence})
}

pub fn create_ack_with_id(group: &str, sequence: u64) -> Value {
    json!({"op": "ack", "id": "ack", "group": group, "sequence": sequence, "timeout_ms": 20_000})
}

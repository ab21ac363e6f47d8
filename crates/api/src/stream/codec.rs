//! Adapts the two codecs to WebSocket messages.

use axum::extract::ws::Message;
use bytes::Bytes;
use listcast_frames::{Command, MalformedCommand, ServerItem, binary, binary_v1, json, refuse_invalid};
use std::collections::VecDeque;

/// A binary frame is closed once it has this size.
const TARGET_FRAME_BYTES: usize = 256 << 10;

pub(super) type Decoded<Id> = Result<(Id, Command), MalformedCommand<Id>>;

/// Holds at most one received message, and the output that the socket has not accepted yet.
pub(super) trait Codec: Default + Send + 'static {
    type Id: Clone + Default + Send + 'static;

    /// Accepts a text or binary message. The commands of the previous one must have been taken.
    fn push_input(&mut self, message: Message);
    fn has_input(&self) -> bool;
    fn take_command(&mut self) -> Option<Decoded<Self::Id>>;
    fn push_item(&mut self, item: ServerItem<Self::Id>);
    fn has_output(&self) -> bool;
    fn take_output(&mut self) -> Option<Message>;
}

#[derive(Default)]
pub(super) struct JsonCodec {
    input: Option<Message>,
    output: VecDeque<String>,
}

impl Codec for JsonCodec {
    type Id = json::JsonId;

    fn push_input(&mut self, message: Message) {
        self.input = Some(message);
    }

    fn has_input(&self) -> bool {
        self.input.is_some()
    }

    fn take_command(&mut self) -> Option<Decoded<Self::Id>> {
        let refuse_frame = |message: String| Some(Err(MalformedCommand { id: None, error: refuse_invalid(message) }));
        let Message::Text(text) = self.input.take()? else {
            return refuse_frame(format!("binary frames need the subprotocol {}", binary::SUBPROTOCOL));
        };
        Some(json::decode_command(&text))
    }

    fn push_item(&mut self, item: ServerItem<Self::Id>) {
        self.output.push_back(json::encode_server_item(item));
    }

    fn has_output(&self) -> bool {
        !self.output.is_empty()
    }

    fn take_output(&mut self) -> Option<Message> {
        self.output.pop_front().map(Message::text)
    }
}

#[derive(Default)]
pub(super) struct BinaryCodec<const IS_V1: bool> {
    input: Bytes,
    full_frames: VecDeque<Vec<u8>>,
    open_frame: Vec<u8>,
}

impl<const IS_V1: bool> Codec for BinaryCodec<IS_V1> {
    type Id = u64;

    fn push_input(&mut self, message: Message) {
        self.input = message.into_data();
    }

    fn has_input(&self) -> bool {
        !self.input.is_empty()
    }

    fn take_command(&mut self) -> Option<Decoded<u64>> {
        let take_command = if IS_V1 { binary_v1::take_command } else { binary::take_command };
        let command = self.has_input().then(|| take_command(&mut self.input));
        if self.input.is_empty() {
            // An empty slice could still pin the socket's read buffer.
            self.input = Bytes::new();
        }
        command
    }

    fn push_item(&mut self, item: ServerItem<u64>) {
        let encode_item = if IS_V1 { binary_v1::encode_server_item } else { binary::encode_server_item };
        encode_item(&item, &mut self.open_frame);
        if self.open_frame.len() >= TARGET_FRAME_BYTES {
            self.full_frames.push_back(std::mem::take(&mut self.open_frame));
        }
    }

    fn has_output(&self) -> bool {
        !self.open_frame.is_empty() || !self.full_frames.is_empty()
    }

    fn take_output(&mut self) -> Option<Message> {
        let frame = self.full_frames.pop_front().unwrap_or_else(|| std::mem::take(&mut self.open_frame));
        (!frame.is_empty()).then(|| Message::binary(frame))
    }
}

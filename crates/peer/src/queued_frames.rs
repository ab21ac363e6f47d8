//! Keeps a repetition out of the transport while its first copy is still there. On a saturated link, the copies would delay
//! the answers further, and so cause more repetitions.

use crate::message::Message;
use bytes::Bytes;
use listcast_group::protocol::{ToMember, ToShard};
use listcast_wire::Endpoint;
use rustc_hash::FxHashMap;
use std::sync::Arc;

/// Delivered frames are forgotten once they exceed the queued ones by this size.
const MAX_DELIVERED_BYTES: usize = 256 << 10;

/// What makes two messages to one process copies of each other.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum MessageId {
    Call(u64),
    Reply(u64),
    Answer(u64),
}

/// The recent reliable frames by the messages in them. The transport shares a frame's buffer until the frame is
/// acknowledged or given up.
#[derive(Default)]
pub(crate) struct QueuedFrames {
    frames: FxHashMap<(Endpoint, MessageId), Arc<Bytes>>,
    /// The size of the frames that were queued at the last cleanup or have been added since.
    byte_count: usize,
}

impl QueuedFrames {
    fn is_queued(&self, to: Endpoint, id: MessageId) -> bool {
        self.frames.get(&(to, id)).is_some_and(|frame| !frame.is_unique())
    }

    /// Returns the reply to the call `counter`, if it is still on its way to `to`.
    pub fn find_reply(&self, to: Endpoint, counter: u64) -> Option<&Bytes> {
        self.frames.get(&(to, MessageId::Reply(counter))).map(Arc::as_ref).filter(|frame| !frame.is_unique())
    }

    /// Returns the size of the replies that are on their way.
    pub fn count_reply_bytes(&self) -> usize {
        let replies =
            self.frames.iter().filter(|((_, id), frame)| matches!(id, MessageId::Reply(_)) && !frame.is_unique());
        replies.map(|(_, frame)| frame.len()).sum()
    }

    /// Removes the parts of `message` that are still on their way to `to`. Returns whether anything is left.
    pub fn remove_copies(&self, to: Endpoint, message: &mut Message) -> bool {
        match message {
            _ if self.frames.is_empty() => true,
            Message::ToMember(ToMember::Answers(answers)) => {
                answers.retain(|answer| !self.is_queued(to, MessageId::Answer(answer.id)));
                !answers.is_empty()
            }
            _ => list_ids(message).all(|id| !self.is_queued(to, id)),
        }
    }

    /// Returns whether `message` may be repeated by its sender.
    pub fn is_repeatable(message: &Message) -> bool {
        list_ids(message).next().is_some()
    }

    /// Remembers `frame`, the encoding of `message`.
    pub fn add_frame(&mut self, to: Endpoint, message: &Message, frame: Bytes) {
        self.byte_count += frame.len();
        let frame = Arc::new(frame);
        self.frames.extend(list_ids(message).map(|id| ((to, id), frame.clone())));
    }

    /// Forgets delivered frames. `queued_bytes` is the size of the transport's queues.
    pub fn release_frames(&mut self, queued_bytes: usize) {
        if self.byte_count > 0 && queued_bytes == 0 {
            *self = Self::default();
        } else if self.byte_count > 2 * queued_bytes + MAX_DELIVERED_BYTES {
            self.frames.retain(|_, frame| !frame.is_unique());
            self.byte_count = queued_bytes;
        }
    }
}

fn list_ids(message: &Message) -> impl Iterator<Item = MessageId> {
    let (id, answers) = match message {
        Message::ToShard(ToShard::Call(call)) => (Some(MessageId::Call(call.counter)), &[][..]),
        Message::ToMember(ToMember::Reply { counter, .. }) => (Some(MessageId::Reply(*counter)), &[][..]),
        Message::ToMember(ToMember::Answers(answers)) => (None, &answers[..]),
        _ => (None, &[][..]),
    };
    id.into_iter().chain(answers.iter().map(|answer| MessageId::Answer(answer.id)))
}

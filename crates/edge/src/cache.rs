//! The messages of one group that some local device has yet to get.

use crate::DeviceMessage;
use listcast_group::Sequence;
use listcast_group::delivery::MessageBatch;
use std::collections::BTreeMap;
use std::sync::Arc;

/// What a range of sequences holds.
#[derive(Clone)]
pub(crate) enum Content {
    /// The message with its last sequence. The others are skipped or replaced.
    Message(Arc<DeviceMessage>),
    Nothing,
    Lost,
}

/// Ranges by their last sequence, each with the sequence before it.
#[derive(Default)]
pub(crate) struct MessageCache(BTreeMap<Sequence, (Sequence, Content)>);

impl MessageCache {
    pub fn insert_range(&mut self, after: Sequence, through: Sequence, content: Content) {
        if after < through {
            self.0.extract_if(after + 1..through, |_, _| true).for_each(drop);
            self.0.insert(through, (after, content));
        }
    }

    pub fn insert_batch(&mut self, MessageBatch { mut after, through, messages }: MessageBatch) {
        for message in messages {
            let sequence = message.sequence;
            self.insert_range(after, sequence, Content::Message(Arc::new(message.into())));
            after = sequence;
        }
        self.insert_range(after, through, Content::Nothing);
    }

    /// Returns the last sequence and the content of the range that continues after `after`.
    pub fn find_next(&self, after: Sequence) -> Option<(Sequence, &Content)> {
        let (&through, (start, content)) = self.0.range(after.checked_add(1)?..).next()?;
        (*start <= after).then_some((through, content))
    }

    /// Returns the sequence after which the first range beyond `after` starts.
    pub fn find_next_start(&self, after: Sequence) -> Option<Sequence> {
        self.0.range(after.checked_add(1)?..).next().map(|(_, (start, _))| *start)
    }

    /// Drops the ranges that end after `after` and up to `through`.
    pub fn remove_ranges(&mut self, after: Sequence, through: Sequence) {
        if after < through {
            self.0.extract_if(after + 1..=through, |_, _| true).for_each(drop);
        }
    }

    pub fn has_range_after(&self, after: Sequence) -> bool {
        self.0.last_key_value().is_some_and(|(&through, _)| through > after)
    }
}
